"""From a Pauli sum to the passes that apply it."""

from collections.abc import Iterator
from itertools import groupby
from typing import Literal, NamedTuple, TypeAlias

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from qshard.arithmetic.operations import Flip
from qshard.arithmetic.operator_passes import (
    ClearPass,
    ElectronPass,
    FramePass,
    HamiltonianPass,
    PauliPass,
)
from qshard.arithmetic.terms import Moves, Terms, terms_of
from qshard.compiler.gates.stages import plan_stages
from qshard.compiler.operators import flip_tiles
from qshard.compiler.operators.electron_costs import CostModel
from qshard.compiler.operators.electron_tiles import plan_electron_tiles, plan_mixing_tiles
from qshard.compiler.operators.electron_tours import plan_electron_tour
from qshard.compiler.operators.encodings import to_jordan_wigner
from qshard.compiler.operators.excitations import Excitations, find_excitations, usual_spins
from qshard.compiler.operators.flip_tiles import FlipGroup, fill_layout, plan_groups
from qshard.compiler.operators.parity_frames import ParityAxes, in_parity_frames
from qshard.compiler.operators.tile_order import PlacedTile
from qshard.compiler.recent import remembered
from qshard.model.pauli import PauliSum
from qshard.state.layout import Shape, mask_of, members_of

_MOST_PACKED_AXES = 21
_MOST_PACKED_SHARD_BITS = 17
"""In a state or a shard this small, packing lanes costs less than the shuffles that it saves."""
_FEWEST_AXES = 13
_DOUBLES_A_QUBIT = 6
"""With fewer axes or double excitations, as in S^2 or a lattice, Pauli passes are quicker."""

Tour: TypeAlias = Literal["closed", "open"]
"""A closed tour ends in the layout that it is entered from, which suits an adjoint sweep. An open
one has the same passes, and starts there if it can."""
_Applying: TypeAlias = FramePass | PauliPass | ElectronPass


class HamiltonianPlan(Struct, frozen=True):
    """The passes of one operator, and the change of basis that they need first."""

    passes: tuple[HamiltonianPass, ...]
    basis_change: tuple[Flip, ...] = ()
    """The passes apply the operator to the state as it is after these operations."""
    cleanup: float = 0.0
    """A bound on the norm of the rounding residue that the passes leave out."""


class _Share(NamedTuple):
    """Some of an operator's excitations, and tiles that hold them all."""

    found: Excitations
    tiles: list[PlacedTile]
    away: int = 0
    """So many of the tiles lie at stops that the placement must keep to."""
    parities: ParityAxes | None = None


class _Visit(NamedTuple):
    """A tile's global axes and lanes, and its pass if any excitation is left for it."""

    global_mask: int
    lowest: tuple[int, ...]
    passes: list[ElectronPass]


@remembered
def plan_hamiltonian(
    operator: PauliSum,
    shape: Shape,
    *,
    entry_global_mask: int = 0,
    tour: Tour = "closed",
    unit: float = 1.0,
) -> HamiltonianPlan:
    """Passes for all terms but the constant. They start with `entry_global_mask` global."""
    basis_change, terms = to_jordan_wigner(terms_of(operator, shape), shape)
    is_tour = shape.global_bits > 0
    if basis_change and is_tour:
        entry_global_mask = plan_stages(basis_change, shape)[-1].global_mask
    entry = flip_tiles.global_set((1 << shape.qubits) - 1, shape, entry_global_mask)
    passes: list[_Applying]
    if shares := list(_shares(terms, shape, entry, is_tour, unit)):
        passes = list(_molecular_passes(shares, shape))
    else:
        lowest = flip_tiles.lowest_outside(entry, shape)
        passes = [*_pauli_passes(plan_groups(terms, shape, entry, lowest))]
    if is_tour and not any(each.parities for each in shares):
        passes.sort(key=lambda each: _runs_at(each, entry) == (tour == "closed"))
    cleanup = sum((each.found.cleanup for each in shares), 0.0)
    return HamiltonianPlan(_clearing_lam(passes), basis_change, cleanup)


def _runs_at(each: _Applying, home: int) -> bool:
    return not each.global_axes and not (each.tile | each.partner) & home


def _shares(terms: Terms, shape: Shape, entry: int, is_tour: bool, unit: float) -> Iterator[_Share]:
    """The excitations that keep each spin's count, and then those that keep only the total.

    If the second kind has more doubles, it takes in the first.
    """
    if shape.axes < _FEWEST_AXES or len(terms) <= _DOUBLES_A_QUBIT * shape.qubits:
        return
    is_small = shape.axes <= _MOST_PACKED_AXES or shape.shard_bits <= _MOST_PACKED_SHARD_BITS
    costs, fewest = CostModel(shape, is_small), _DOUBLES_A_QUBIT * shape.qubits
    found = find_excitations(terms, shape, usual_spins(terms), unit)
    mixing = find_excitations(found.rest, shape, [0], unit)
    is_dense = len(found.doubles) > max(fewest, len(mixing.doubles))
    if is_dense and (share := _spin_share(found, costs, entry, is_tour)):
        yield share
        entry = share.tiles[-1].global_mask if not share.parities else entry
    elif len(mixing.doubles) > fewest:
        mixing = find_excitations(terms, shape, [0], unit)
    else:
        return
    if len(mixing.flips) > fewest and (tiles := plan_mixing_tiles(mixing, costs, entry, is_tour)):
        yield _Share(mixing, tiles)


def _spin_share(found: Excitations, costs: CostModel, entry: int, is_tour: bool) -> _Share | None:
    if is_tour and (tour := plan_electron_tour(found, costs, entry)):
        return _Share(found, tour.away + tour.at_home, len(tour.away), tour.parities)
    tiles = plan_electron_tiles(found, costs, entry)
    return _Share(found, tiles) if tiles else None


def _clearing_lam(passes: list[_Applying]) -> tuple[HamiltonianPass, ...]:
    for place, first in enumerate(passes):
        if not first.uses_lam:
            continue
        if len(first.lowest) > 1:
            return *passes[:place], replace(first, overwrites=True), *passes[place + 1 :]
        return ClearPass(tile=first.tile, global_axes=first.global_axes), *passes
    return (ClearPass(tile=0),)


def _molecular_passes(shares: list[_Share], shape: Shape) -> Iterator[_Applying]:
    """Each layout of plain qubits also takes the other terms that it is the first to hold."""
    rest, visits = shares[-1].found.rest, list[_Visit]()
    for share in shares:
        own = list(_visits(share, shape))
        if share.parities:
            away = [each for visit in own[: share.away] for each in visit.passes]
            home = share.parities.home
            own = own[share.away :] or [_Visit(home, flip_tiles.lowest_outside(home, shape), [])]
            yield from in_parity_frames(away, share.parities, own[0].lowest)
        visits += own
    for global_mask, layout in groupby(visits, lambda each: each.global_mask):
        for visit in layout:
            yield from visit.passes
        lowest = visit.lowest or flip_tiles.lowest_outside(global_mask, shape)
        groups, rest = fill_layout(rest, shape, global_mask, lowest, len(rest))
        yield from _pauli_passes(groups)
    yield from _pauli_passes(plan_groups(rest, shape, global_mask, lowest))


def _visits(share: _Share, shape: Shape) -> Iterator[_Visit]:
    moves = (_by_tile(part, share.tiles) for part in share.found.parts)
    for number, (placed, real, *others) in enumerate(zip(share.tiles, *moves, strict=True)):
        global_mask, lowest, tile = placed
        imaginary = next(filter(len, others), None)
        lanes = lowest or (members_of(shape.imaginary_mask) if imaginary else ())
        each = ElectronPass(
            tile=tile.mask | mask_of(lanes),
            lowest=lanes,
            global_axes=global_mask if number < share.away else 0,
            side_a=tile.side_a,
            one_spin=tile.one_spin,
            doubles=real.doubles,
            hops=real.hops,
            imaginary=imaginary,
        )
        yield _Visit(global_mask, lowest, [each] if real or imaginary else [])


def _by_tile(moves: Moves, placed: list[PlacedTile]) -> Iterator[Moves]:
    """Each tile takes the excitations that it is the first to hold."""
    doubles, hops = moves.doubles, moves.hops
    # The kernel reads hops on side A from farther away, so those take only what no side B holds.
    on_a = np.ones(len(hops), bool)
    for each in placed:
        on_a &= each.tile.one_spin | (hops.x & ~each.tile.side_b != 0)
    for _, _, tile in placed:
        inside = doubles.x & ~tile.mask == 0
        hopping = hops.x & ~np.where(on_a, tile.side_a, tile.side_b) == 0
        if tile.one_spin:
            hopping[:] = False
        else:
            inside &= (doubles.x & tile.side_a != 0) & (doubles.x & tile.side_b != 0)
        yield Moves(doubles[inside], hops[hopping])
        doubles, hops, on_a = doubles[~inside], hops[~hopping], on_a[~hopping]
    assert not len(doubles) and not len(hops)


def _pauli_passes(groups: list[FlipGroup[Terms]]) -> list[PauliPass]:
    return [
        PauliPass(tile=tile, lowest=lowest, partner=partner, terms=terms)
        for tile, lowest, partner, terms in groups
    ]
