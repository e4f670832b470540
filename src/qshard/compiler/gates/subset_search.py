"""Cuts a list of operations into few batches, each of which flips only a small set of qubits.

This is list scheduling with a beam search over sequences of sets, and hill climbing proposes each
next set. It finds stages, and the tiles of sector passes. With sets of two qubits, rotations on the
pairs 01, 23, 01, 23, 12 take five batches in order, but three once commuting ones pass each other.
Effort is counted in operations looked at, never in seconds, so the answer is reproducible.
"""

from collections import defaultdict
from collections.abc import Sequence
from itertools import islice
from math import isqrt
from typing import NamedTuple

import numpy as np
from msgspec import Struct

from qshard.arrays import Ints
from qshard.compiler.gates.footprints import NEEDS
from qshard.compiler.gates.hill_climbing import SCRATCH_LENGTH, SEED, WORK, climb, list_runnable
from qshard.compiler.gates.pending import Pending

_ATTEMPTS = 6
_MOST_ATTEMPTS = 48
_WIDEST_BEAM = 400
_WORK_PER_CALL = 4000
"""What the Python around one climb costs, in operations looked at."""


class SubsetRules(NamedTuple):
    """The sets that a search may choose: `size` of the `allowed` qubits, with all `forced` ones.

    Where possible, they keep `shared` qubits of the set before, which at first is `previous`.
    For a sector, `rows` divides the qubits into two sides, and only columns count as shared.
    """

    size: int
    allowed: int
    forced: int = 0
    previous: int = 0
    shared: int = 0
    rows: int = 0
    most_rows: int = 64
    most_columns: int = 64
    may_grow: bool = False
    """Whether an operation that does not fit gets a larger set."""
    cost: int = 1
    """Of a set. The search seeks the least total."""
    run: int = 0
    shuffle_cost: int = 0
    """A set costs so much more, unless it has `run` of the columns that all sets since the last
    shuffle have had. With a `run`, those take the place of `previous`."""

    @property
    def limits(self) -> tuple[int, int, int, int, int, int, int, int]:
        """The fields that `climb` takes."""
        return self[:8]

    def holding(self, qubits: int) -> "SubsetRules":
        """The same rules with these qubits forced as well."""
        forced = self.forced | qubits
        grown = self._replace(
            size=max(self.size, forced.bit_count()),
            most_rows=max(self.most_rows, (forced & self.rows).bit_count()),
            most_columns=max(self.most_columns, (forced & ~self.rows).bit_count()),
        )
        if forced & ~self.allowed or not (self.may_grow or grown == self):
            raise ValueError(f"an operation needs the qubits {forced:#b}, against {self}")
        return grown._replace(forced=forced)


class Batch(Struct, frozen=True):
    """A set of qubits, and the operations that run while they are `inside` the shard or tile."""

    inside: int
    operations: Ints
    """Row numbers, ascending."""


class _SubsetPath(Struct, frozen=True, gc=False):
    """A candidate in the beam: a linked list of sets, with the weight and a hash of what ran."""

    inside: int
    previous: int
    """The set, with what earlier ones had of the qubits that its rules did not allow."""
    before: "_SubsetPath | None" = None
    gain: int = 0
    signature: int = 0
    traffic: float = 0.0
    cost: int = 0

    def then(self, rules: SubsetRules, inside: int, gain: int, signature: int) -> "_SubsetPath":
        total, moved = (self.signature + signature) % (1 << 64), traffic(self.inside, inside)
        previous, cost = inside | (self.previous & ~rules.allowed), self.cost + rules.cost
        if rules.run and (self.previous & inside & ~rules.rows).bit_count() >= rules.run:
            previous &= self.previous
        else:
            cost += rules.shuffle_cost
        gain += self.gain
        return _SubsetPath(inside, previous, self, gain, total, self.traffic + moved, cost)


def runnable(table: Ints, pending: Pending, inside: int) -> Ints:
    """The rows of `pending` that can run first with only the qubits `inside`."""
    ran, scratch = np.empty(len(pending), np.int64), np.zeros(SCRATCH_LENGTH, np.int64)
    return ran[: list_runnable(table, pending.front, inside, scratch, ran)].copy()


def search_subsets(
    table: Ints,
    rules: SubsetRules | list[SubsetRules],
    effort: int = 0,
    pending: Pending | None = None,
    first: SubsetRules | None = None,
) -> list[Batch]:
    """Few batches that together run every row (of `pending`) of a table of `footprints`.

    Beyond a first greedy search, about `effort` operations are looked at; each takes some 3 ns.
    Every row's needs must fit in a set, beside the forced qubits. Given several rules, each set
    follows one of them, and the first must suit every row. The first set may have rules of its own.
    """
    rules = rules if isinstance(rules, list) else [rules]
    pending = Pending.all_of(len(table)) if pending is None else pending
    scratch = np.zeros(SCRATCH_LENGTH, np.int64)
    best = _search(table, pending, rules, first, 1, _ATTEMPTS, scratch)
    climbs = _ATTEMPTS * effort // max(1, int(scratch[WORK]))
    if len(best) > 2 and climbs >= 2 * _ATTEMPTS:
        attempts = min(_MOST_ATTEMPTS, max(_ATTEMPTS, isqrt(climbs // 4)))
        width = min(_WIDEST_BEAM, climbs // attempts)
        wide = _search(table, pending, rules, first, width, attempts, scratch)
        best = min(best, wide, key=lambda paths: (paths[-1].cost, paths[-1].traffic))
    batches = []
    for path in best[1:]:
        batches.append(Batch(path.inside, runnable(table, pending, path.inside)))
        pending = pending.without(batches[-1].operations)
    return batches


def traffic(before: int, after: int) -> float:
    """The share of a state that moves when the set of local qubits changes."""
    return 1 - 1 / (1 << (before & ~after).bit_count())


def _search(
    table: Ints,
    pending: Pending,
    rules: Sequence[SubsetRules],
    first: SubsetRules | None,
    width: int,
    attempts: int,
    scratch: Ints,
) -> list[_SubsetPath]:
    beam = [(_SubsetPath(rules[0].previous, rules[0].previous), pending)]
    now = [first] if first else rules
    by_cost: dict[int, list[tuple[_SubsetPath, Pending]]] = defaultdict(list)
    while all(left for _, left in beam):
        for path, left in beam:
            for option in _options(table, path, left, now, attempts, scratch):
                by_cost[option.cost].append((option, left))
        now, options = rules, by_cost.pop(min(by_cost))
        options.sort(key=lambda option: (-option[0].gain, option[0].traffic))
        distinct: dict[int, tuple[_SubsetPath, Pending]] = {}
        for path, left in options:
            distinct.setdefault(path.signature, (path, left))
        beam = [
            (path, left.without(runnable(table, left, path.inside)))
            for path, left in islice(distinct.values(), width)
        ]
    chain = [next(path for path, left in beam if not left)]
    while (before := chain[-1].before) is not None:
        chain.append(before)
    return chain[::-1]


def _options(
    table: Ints,
    path: _SubsetPath,
    pending: Pending,
    rules: Sequence[SubsetRules],
    tries: int,
    scratch: Ints,
) -> list[_SubsetPath]:
    """Ways to go on from `path`, each of which runs something."""
    scratch[SEED] += 1

    def climbed(own: SubsetRules) -> list[_SubsetPath]:
        found = np.empty((tries, 3), np.int64)
        scratch[WORK] += _WORK_PER_CALL
        climb(table, pending.front, own._replace(previous=path.previous).limits, scratch, found)
        distinct = dict.fromkeys(map(tuple, found.tolist()))
        return [path.then(own, *row) for row in distinct if row[2]]

    options = [option for own in rules for option in climbed(own)]
    return options or climbed(rules[0].holding(int(table[pending.front[0], NEEDS])))
