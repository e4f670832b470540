"""Divides a sector's gates between strips and blocks, by their planned costs.

Strips need no copies, fewer passes, and no work where a parity proves zeros. But their vectors are
only partly filled. So blocks keep the long runs of gates on few qubits, such as orbital rotations.
"""

from collections.abc import Callable, Iterator, Sequence
from itertools import groupby, pairwise
from typing import NamedTuple

import numpy as np

from qshard.arithmetic.gate_passes import RealRotation
from qshard.arithmetic.reach import fixed_by, reached_by, reached_share, stored_parities
from qshard.arithmetic.sector_gates import SectorStripPass, fits_strips
from qshard.arrays import Ints
from qshard.compiler.gates.subspace_search import string_table
from qshard.compiler.sector.stages.segments import Segment
from qshard.compiler.sector.stages.spin_swaps import is_transposed
from qshard.compiler.sector.strips.orders import inner_axes
from qshard.compiler.sector.strips.search import cut_into_tiles
from qshard.compiler.sector.strips.sizes import StripSizes
from qshard.numerics.gf2 import Basis, dot, union, units
from qshard.placement.passes.sector_strips import short_strip_factor, window_turns
from qshard.placement.planned_rates import PLANNED_RATES
from qshard.state.layout import Parities, mask_of

_FEWEST_ROTATIONS = 24
"""Fewer repay neither a pass that is cut short, nor sorting the strips and restoring them."""
_HEAVY_TURNS = 5.0
"""A pass that turns the average amplitude so often is weighed apart from its light neighbours."""
_LEAST_GAIN = 0.9
"""Blocks are copied much more quickly on some processors, so strips must win clearly."""
_SMALL_DOUBLES, _SMALL_PENALTY = 1 << 21, 1.6
"""A smaller shard stays in the cache, where copies are cheap and each further pass is a wait."""
_LABELLED_COPIES = 1.5
"""Blocks with labels have shorter runs, and need shuffles."""
_MOST_PATHS, _DOUBLES_A_PATH = 8, 1 << 21
"""The search takes the square of its paths in time, and a larger state repays more of it."""


class _Option(NamedTuple):
    """Consecutive rotations, with their planned nanoseconds a double in blocks and in strips."""

    segment: Segment
    costs: tuple[float, float]
    epoch: int = -1
    """The first rotation of those with which they may share strip passes."""


class StripPlanner:
    """Plans for one circuit, which starts at `initial` and at sums of the masks in `spread`.

    Without an `initial` basis state, the rotations may meet any state.
    """

    def __init__(
        self,
        sizes: StripSizes,
        rotations: Sequence[RealRotation],
        initial: int | None,
        spread: Sequence[int],
    ) -> None:
        self._sizes, self._shape, self._rotations = sizes, sizes.shape, rotations
        self._initial = initial or 0
        everything = units((1 << sizes.shape.qubits) - 1)
        self._start = [sizes.shape.imaginary_mask, *(everything if initial is None else spread)]

    def divided(
        self, segments: Sequence[Segment], block_passes: Callable[[Segment], list[Ints]]
    ) -> Iterator[Segment]:
        """Yield the same rotations in finer segments, of which those with `inner` take strips."""
        spanned, inner = Basis(self._start), tuple[int, ...]()
        for top, alike in groupby(segments, lambda segment: segment.global_mask):
            stage = list(alike)
            members = self._members(np.concatenate([segment.rotations for segment in stage]))
            columns = self._shape.oriented(is_transposed(top, self._shape)).sides[0].axes & ~top
            inner = inner_axes(members, columns, self._sizes.inner, inner)
            options = [
                option
                for segment in stage
                for option in self._options(segment._replace(inner=inner), spanned, block_passes)
            ]
            chosen = list(_joined(_cheapest(options)))
            yield from chosen if any(segment.inner for segment in chosen) else stage

    def passes(self, segment: Segment, vectors: int, is_trained: bool) -> list[SectorStripPass]:
        doubles = is_trained * self._shape.stored_doubles >> self._shape.global_bits
        paths = min(_MOST_PATHS, 1 + (doubles // _DOUBLES_A_PATH).bit_length())
        batches = map(self._members, self._cut(segment, vectors, paths))
        inner, qubits = mask_of(segment.inner), (1 << self._shape.qubits) - 1
        return [
            SectorStripPass(
                tile=inner | union(rotation.x for rotation in members) & qubits,
                lowest=segment.inner,
                global_axes=segment.global_mask,
                transposed=is_transposed(segment.global_mask, self._shape),
                rotations=members,
                parities=segment.parities,
            )
            for members in batches
        ]

    def _members(self, numbers: Ints) -> tuple[RealRotation, ...]:
        return tuple(self._rotations[number] for number in numbers.tolist())

    def _cut(self, segment: Segment, vectors: int, paths: int) -> list[Ints]:
        limits = self._sizes.limits(mask_of(segment.inner), len(segment.parities), vectors)
        table = string_table(self._members(segment.rotations))
        return [segment.rotations[rows] for rows in cut_into_tiles(table, limits, paths)]

    def _options(
        self, segment: Segment, spanned: Basis, block_passes: Callable[[Segment], list[Ints]]
    ) -> Iterator[_Option]:
        """Cut a segment wherever the choice may change, and add its flips to the span."""
        flipped, imaginary = union(spanned.vectors), self._shape.imaginary_mask
        for fit, run in groupby(
            segment.rotations.tolist(), lambda k: fits_strips(self._rotations[k], imaginary)
        ):
            part = segment._replace(rotations=np.array(list(run)))
            is_long = len(part.rotations) >= min(_FEWEST_ROTATIONS, len(segment.rotations))
            if segment.is_direct or not (fit and is_long):
                spanned.extend(self._flips(part.rotations))
                flipped = union(spanned.vectors)
                yield _Option(part, (0.0, 0.0 if segment.is_direct else np.inf))
                continue
            for epoch in self._epochs(part, spanned):
                passes = self._cut(epoch, 2, 1)
                for _, alike in groupby(passes, lambda own: self._turns(own) >= _HEAVY_TURNS):
                    in_strips = list(alike)
                    piece = epoch._replace(rotations=np.sort(np.concatenate(in_strips)))
                    costs = self._costs(piece, block_passes(piece), in_strips, flipped)
                    yield _Option(piece, costs, int(epoch.rotations[0]))
                    flipped |= union(self._flips(piece.rotations))

    def _epochs(self, segment: Segment, spanned: Basis) -> list[Segment]:
        """Cut it where a rotation doubles a reach that has lasted, and name the parities kept."""
        ends, last_growth = {}, 0
        for place, rotation in enumerate(self._members(segment.rotations)):
            if spanned.add(rotation.x):
                if place - last_growth >= _FEWEST_ROTATIONS:
                    ends[place] = len(spanned) - 1
                last_growth = place
        ends[len(segment.rotations)] = len(spanned)
        epochs: list[Segment] = []
        kept: Parities = ()  # Those of a later epoch hold too, and save sorting the strips anew.
        for first, end in reversed(list(pairwise([0, *ends]))):
            if end - first >= _FEWEST_ROTATIONS:
                fixed, _, others = fixed_by(
                    reached_by(spanned.vectors[: ends[end]], 0, self._shape)
                )
                known = Basis([*units(fixed), *stored_parities(self._shape), *dict(kept)])
                more = [(mask, dot(mask, self._initial)) for mask in known.extend(others)]
                kept = (*kept, *more)[: self._sizes.most_parities]
            epochs.append(segment._replace(rotations=segment.rotations[first:end], parities=kept))
        return epochs[::-1]

    def _costs(
        self, piece: Segment, in_blocks: list[Ints], in_strips: list[Ints], flipped: int
    ) -> tuple[float, float]:
        """Price both cuts of the same rotations, for one vector."""
        rates, blocks, strips = PLANNED_RATES, 0.0, 0.0
        copies = rates["sector gate trips"] * (
            _LABELLED_COPIES if self._shape.group_order > 1 else 1
        )
        for numbers, share in self._with_shares(in_blocks, flipped):
            turns = self._turns(numbers) * rates["sector gate turns"]
            blocks += share * (copies + turns)
        for numbers, share in self._with_shares(in_strips, flipped):
            turns = window_turns(self._members(numbers), piece.inner) * rates["sector strip turns"]
            strips += share * (rates["sector strip trips"] + turns)
        halvings = len(piece.parities)
        strips *= short_strip_factor(self._sizes.length >> halvings) / (1 << halvings)
        if self._shape.stored_doubles >> self._shape.global_bits < _SMALL_DOUBLES:
            strips *= _SMALL_PENALTY
        return blocks, strips / _LEAST_GAIN

    def _with_shares(self, passes: list[Ints], flipped: int) -> Iterator[tuple[Ints, float]]:
        """Yield each with the share of the state in which the unflipped qubits are as at first."""
        for numbers in passes:
            flipped |= union(self._flips(numbers))
            unflipped = units(((1 << self._shape.qubits) - 1) & ~flipped)
            conditions = [(qubit, dot(qubit, self._initial)) for qubit in unflipped]
            yield numbers, reached_share(self._shape, conditions) if conditions else 1.0

    def _flips(self, numbers: Ints) -> dict[int, None]:
        return dict.fromkeys(rotation.x for rotation in self._members(numbers))

    def _turns(self, numbers: Ints) -> float:
        return sum(1 / (1 << len(rotation.conditions)) for rotation in self._members(numbers))


def _cheapest(options: Sequence[_Option]) -> list[_Option]:
    """Choose for a stage by dynamic programming, since each change of kernel takes a shuffle."""
    totals, came_from = [0.0, 0.0], []
    for option in options:
        changing = min(totals) + PLANNED_RATES["sector shuffles"]
        came_from.append([now if totals[now] <= changing else 1 - now for now in (0, 1)])
        totals = [min(totals[now], changing) + option.costs[now] for now in (0, 1)]
    takes_strips, chosen = int(totals[1] < totals[0]), []
    for option, before in zip(reversed(options), reversed(came_from), strict=True):
        plain = _Option(option.segment._replace(inner=(), parities=()), option.costs)
        chosen.append(option if takes_strips and not option.segment.is_direct else plain)
        takes_strips = before[takes_strips]
    return chosen[::-1]


def _joined(options: Sequence[_Option]) -> Iterator[Segment]:
    for _, alike in groupby(options, lambda option: (option.segment.is_direct, option.epoch)):
        parts = [option.segment for option in alike]
        yield parts[0]._replace(rotations=np.sort(np.concatenate([p.rotations for p in parts])))
