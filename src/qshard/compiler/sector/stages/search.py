"""A best-first search for the cheapest sequence of stages.

A partial plan is extended by hill climbs over the next stage's global axes. Some climbs keep to a
cone, in which the state is small and remaps are nearly free. Plans are taken in order of price, and
one is dropped if enough cheaper ones have run as many gates with as small a state. Effort is
counted in gates looked at, never in seconds, so the answer is reproducible.
"""

import heapq
import math
from bisect import bisect_left, insort
from collections.abc import Iterator, Sequence
from itertools import count
from random import Random
from typing import NamedTuple

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.compiler.sector.stages import climbing as c
from qshard.compiler.sector.stages.graph import GateGraph
from qshard.numerics.gf2 import union, units
from qshard.state.layout import Side

_GRAIN = 0.125
"""Plans whose prices differ by less are taken in order of the gates that they have run."""
_SMALLEST_STATE = 5
"""After so many halvings, a remap's price is its trip through memory."""
_RATES = 0.3, 0.6, 1.0, 1.0, 1.5
_MOST_DIRECT = 0, 6, 20, c.MOST_DIRECTS
_DEAREST = 0.15, 0.3, 0.6
_FEWEST_CLIMBS, _MOST_CLIMBS, _WIDEST_BEAM = 3, 60, 16
_WORK_PER_CLIMB = 8000
"""What the Python around one climb costs, in gates looked at."""
_WORK_PER_START = 50_000
_FEWEST_IDLEST = 8


class Prices(NamedTuple):
    """In vectors sent: of a remap and a direct exchange beside their bytes, and of a gate."""

    remap: float
    direct: float
    gate: float
    spin_swap: float = 0.0
    """Beyond a remap's."""


class Path(NamedTuple):
    """A partial plan, as its last stage and the plan before that."""

    price: float
    weight: float
    signature: int
    top: int
    """The global axes. Before the first stage, 0 leaves them to the search."""
    unbroken: int
    halvings: int = 0
    gates: Ints = np.zeros(0, np.int64)
    before: "Path | None" = None

    def stages(self) -> list["Path"]:
        found, path = [], self
        while path.before is not None:
            found.append(path)
            path = path.before
        return found[::-1]


class StageSearch:
    """Each stage takes one of the `splits`. `shares` has the states that meet each constraint.

    A second split is the first one transposed. A plan that ends in it pays for one more swap.
    """

    def __init__(
        self,
        graph: GateGraph,
        splits: Sequence[tuple[Side, ...]],
        prices: Prices,
        shares: Sequence[float],
    ) -> None:
        self._graph, self._splits, self._shares = graph, splits, shares
        self._arrays = (
            graph.starts, graph.edges, graph.flips, graph.breaks, graph.weights, graph.touched
        )  # fmt: skip
        self._prices = np.array([0.0, 0.0, prices.remap, prices.direct, prices.gate, *shares])
        self._swap_price = prices.spin_swap
        self._usual = sum(side.axes for side in splits[0] if side.global_bits)
        self._random, self._work = Random(0), 0
        self._weight, self._rate = float(graph.weights.sum()), 1.0

    def cheapest(self, top: int, unbroken: int, effort: int) -> Path:
        """Beyond a first search with remaps alone, about `effort` gates are looked at."""
        start = Path(0.0, 0.0, 0, top, unbroken)
        plain = self._search(start, 1, _FEWEST_CLIMBS, is_plain=True)
        if not plain.price:
            return plain
        self._rate = self._weight / len(plain.stages())
        self._work = 0
        found = [plain, self._search(start, 1, _FEWEST_CLIMBS, is_plain=False)]
        if (more := effort // self._work) >= 2:
            beam = min(_WIDEST_BEAM, math.isqrt(more))
            climbs = min(_MOST_CLIMBS, _FEWEST_CLIMBS * more // beam)
            found.append(self._search(start, beam, climbs, is_plain=False))
        return min(found, key=lambda path: path.price)

    def _search(self, start: Path, beam: int, climbs: int, is_plain: bool) -> Path:
        order, seen, best = count(1), set(), start._replace(price=math.inf)
        queue: list[tuple[int, float, float, int, Path]] = [(0, 0.0, 0.0, 0, start)]
        passed: list[list[float]] = [[] for _ in range(_SMALLEST_STATE + 1)]
        while queue:
            path = heapq.heappop(queue)[-1]
            ahead = passed[path.halvings]
            is_behind = len(ahead) - bisect_left(ahead, path.weight) >= beam
            if path.price >= best.price or is_behind or path.signature in seen:
                continue
            seen.add(path.signature)
            for weights in passed[: path.halvings + 1]:
                insort(weights, path.weight)
            for each in self._extended(path, climbs * (1 if path.before else 4), is_plain):
                if each.weight == self._weight:
                    best = each if each.price < best.price else best
                else:
                    key = math.ceil(each.price / _GRAIN), -each.weight, each.price, next(order)
                    heapq.heappush(queue, (*key, each))
        return best

    def _extended(self, path: Path, climbs: int, is_plain: bool) -> Iterator[Path]:
        graph, is_done = self._graph, np.zeros(len(self._graph), bool)
        for stage in path.stages():
            is_done[stage.gates] = True
        cones = [] if is_plain else graph.cones(path.unbroken)
        options = [0, *(kept for kept, weight in cones if weight > path.weight)]
        found, ran = np.zeros(c.MOST_DIRECTS + 1), np.zeros(len(graph), np.int64)
        climbs = max(_FEWEST_CLIMBS, climbs // math.isqrt(len(options) + 2))
        for kept in options:
            pending, waits = graph.within(kept), np.zeros(len(graph), np.int64)
            pending = pending[~is_done[pending]]
            self._work += _WORK_PER_START
            for top, allowed, rows in self._starts(path, kept, pending, climbs):
                most = 0 if is_plain else self._random.choice(_MOST_DIRECT)
                rule = np.array([path.top, path.unbroken, kept, rows, allowed, most, top])
                prices = self._drawn_prices(kept)
                arguments = self._arrays, pending, rule, prices, waits, found
                self._work += _WORK_PER_CLIMB + c.climb(*arguments)
                length, signature, unbroken = c.run_stage(*arguments, ran)
                if length:
                    weight = path.weight + float(found[c.WEIGHT])
                    swaps = self._price_of_swaps(path.top, int(rule[c.TOP]), weight)
                    yield Path(
                        path.price + float(found[c.PRICE]) + swaps,
                        weight,
                        (path.signature + signature) % (1 << 64),
                        int(rule[c.TOP]),
                        unbroken,
                        min(_SMALLEST_STATE, -math.frexp(found[c.LIVE] / 1.5)[1]),
                        ran[:length].copy(),
                        path,
                    )

    def _price_of_swaps(self, before: int, top: int, weight: float) -> float:
        is_transposed = not top & self._usual
        price = self._swap_price * bool(before and is_transposed == bool(before & self._usual))
        return price + (1 + self._swap_price) * (is_transposed and weight == self._weight)

    def _starts(
        self, path: Path, kept: int, pending: Ints, climbs: int
    ) -> Iterator[tuple[int, int, int]]:
        """Global axes to climb from, the axes that may replace them, and the row axes.

        Free climbs mostly end at one optimum, so the others may only keep axes global.
        """
        for sides in self._splits:
            choices = [
                axes & ~kept if (axes & ~kept).bit_count() >= bits else axes
                for axes, bits in sides
                for _ in range(bits)
            ]
            allowed, rows = union(choices), sides[1].axes
            idlest = self._graph.idlest(pending, choices, max(_FEWEST_IDLEST, climbs))
            for number in range(climbs):
                top = self._random.choice(idlest) if number else idlest[0]
                match number % 5:
                    case 0:
                        yield top, allowed, rows
                    case 1:
                        needed = int(self._graph.flips[pending[0]])
                        yield self._nearest(choices, path.top, needed), allowed, rows
                    case _:
                        yield top, top | (path.top & allowed), rows

    def _nearest(self, choices: Sequence[int], before: int, needed: int) -> int:
        """The axes `before`, with random ones for those `needed`, so that the next gate can run."""
        top = 0
        for axes in choices:
            free = axes & ~top & ~needed or axes & ~top
            top |= self._random.choice(units(free & before or free))
        return top

    def _drawn_prices(self, kept: int) -> Floats:
        prices, choose = self._prices.copy(), self._random.choice
        live = math.prod(self._shares[each.bit_length() - 1] for each in units(kept))
        prices[c.RATE] = self._rate * choose(_RATES) / (live + prices[c.REMAP_PRICE])
        prices[c.DEAREST] = choose(_DEAREST)
        return prices
