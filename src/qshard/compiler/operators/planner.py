"""Turns a Pauli sum into the passes that apply it."""

from collections.abc import Iterator, Sequence
from itertools import groupby
from typing import Literal, NamedTuple, TypeAlias

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from qshard.arithmetic.lent import LentPass
from qshard.arithmetic.operations import Flip
from qshard.arithmetic.operator_passes import (
    ClearPass,
    ElectronPass,
    FramePass,
    HamiltonianPass,
    PauliPass,
)
from qshard.arithmetic.rotated_full import VisitPass
from qshard.arithmetic.terms import Moves, Terms, terms_of
from qshard.compiler.gates.stages import plan_stages
from qshard.compiler.operators import flip_tiles
from qshard.compiler.operators.column_order import keeping_column_order
from qshard.compiler.operators.electron_costs import CostModel
from qshard.compiler.operators.electron_tiles import plan_electron_tiles, plan_mixing_tiles
from qshard.compiler.operators.electron_tours import plan_electron_tour, tile_tour
from qshard.compiler.operators.encodings import to_jordan_wigner
from qshard.compiler.operators.excitations import Excitations, find_excitations, usual_spins
from qshard.compiler.operators.flip_tiles import FlipGroup, fill_layout, plan_groups
from qshard.compiler.operators.lent_stops import Lender, Lending, choose_lending, plan_lent_pass
from qshard.compiler.operators.parity_frames import ModePass, ParityAxes, in_parity_frames
from qshard.compiler.operators.rotated_tours import (
    choose_rotated_tour,
    is_large_enough,
    tour_nanoseconds,
)
from qshard.compiler.operators.rotated_visits import plan_visits
from qshard.compiler.operators.tile_order import PlacedTile
from qshard.compiler.recent import remembered
from qshard.model.pauli import PauliSum
from qshard.numerics.gf2 import units
from qshard.placement.costs import PLANNED
from qshard.placement.placement import smallest_turning_shard_bits
from qshard.state.layout import Shape, mask_of, members_of

_MOST_PACKED_AXES = 21
_MOST_PACKED_SHARD_BITS = 17
"""In a state or a shard this small, packing lanes costs less than the shuffles that it saves."""
_FEWEST_AXES = 13
_DOUBLES_A_QUBIT = 6
"""With fewer axes or double excitations, as in S^2 or a lattice, Pauli passes are quicker."""
_LEAST_HOME_GAIN = PLANNED.sent_nanoseconds / 4
"""A smaller one is not worth a second search for stages."""

Tour: TypeAlias = Literal["closed", "open"]
"""A closed tour ends in the layout that it is entered from, which suits an adjoint sweep. An open
one has the same passes, and starts there if it can."""
_Applying: TypeAlias = FramePass | PauliPass | ModePass


class HamiltonianPlan(Struct, frozen=True):
    """The passes of one operator, and the change of basis that they need first."""

    passes: tuple[HamiltonianPass | VisitPass | LentPass, ...]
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
    rotated: Sequence[tuple[int, list[VisitPass]]] = ()
    """Each stop in order, with the passes that apply further terms through rotated bases."""


class _Run(NamedTuple):
    """Passes with the same global axes and lanes. A tile without excitations has none."""

    global_mask: int
    lowest: tuple[int, ...]
    passes: list[ModePass]
    is_away: bool = False


@remembered
def plan_hamiltonian(
    operator: PauliSum,
    shape: Shape,
    *,
    entry_global_mask: int = 0,
    tour: Tour = "closed",
    unit: float = 1.0,
    is_filled: bool = True,
    keeps_basis: bool = False,
    lender: Lender | None = None,
) -> HamiltonianPlan:
    """Return passes for all terms but the constant, which start with `entry_global_mask` global.

    Unless the state `is_filled`, they are of the kinds that skip its blocks of zeros.
    With a `lender`, psi may be lent to the stops.
    """
    terms = terms_of(operator, shape)
    basis_change, terms = ((), terms) if keeps_basis else to_jordan_wigner(terms, shape)
    is_tour = shape.global_bits > 0
    if basis_change and is_tour:
        entry_global_mask = plan_stages(basis_change, shape)[-1].global_mask
    entry = flip_tiles.global_set((1 << shape.qubits) - 1, shape, entry_global_mask)
    if lender and is_filled and (lent := _lent(terms, shape, entry, unit, lender)):
        return HamiltonianPlan((lent[0],), basis_change, lent[1])
    passes: list[_Applying]
    if shares := list(_shares(terms, shape, entry, unit, is_filled)):
        passes = list(_molecular_passes(shares, shape))
    else:
        lowest = flip_tiles.lowest_outside(entry, shape)
        passes = [*_pauli_passes(plan_groups(terms, shape, entry, lowest))]
    if is_tour and not any(each.parities for each in shares):
        passes.sort(key=lambda each: _runs_at(each, entry) == (tour == "closed"))
    cleanup = sum((each.found.cleanup for each in shares), 0.0)
    return HamiltonianPlan(_clearing_lam(passes), basis_change, cleanup)


class HomeGain(NamedTuple):
    """What an operator gains if the circuit ends with one of these sets of qubits all local."""

    kept_local: tuple[int, ...] = ()
    nanoseconds: float = 0.0
    """For one double of a closed tour."""


def home_gain(
    operator: PauliSum, shape: Shape, home: int, unit: float, lender: Lender | None
) -> HomeGain:
    """Compare `home` with one that has a whole spin local, and so can be a stop of the tour."""
    if not (shape.global_bits and (lender or is_large_enough(shape))):
        return HomeGain()
    basis_change, terms = to_jordan_wigner(terms_of(operator, shape), shape)
    if basis_change or not (found := _real_molecule(terms, shape, unit)):
        return HomeGain()
    spins = found.spins
    if not all(home & spin for spin in spins) or spins[1].bit_count() < shape.global_bits:
        return HomeGain()
    aligned = sum(units(spins[1])[: shape.global_bits])
    lending = lender and _lending(found, shape, aligned, lender)
    if lender and lending and (usual := choose_lending(found, shape, home, lender)):
        gain = usual.nanoseconds - lending.nanoseconds
    elif tour := choose_rotated_tour(found, shape, aligned):
        gain = tour_nanoseconds(found, shape, home) - tour.nanoseconds
    else:
        return HomeGain()
    return HomeGain(tuple(spins), gain) if gain > _LEAST_HOME_GAIN else HomeGain()


def _real_molecule(terms: Terms, shape: Shape, unit: float) -> Excitations | None:
    """Return the excitations that keep each spin's count, if they are many and real."""
    if len(terms) <= _fewest_doubles(shape):
        return None
    found = find_excitations(terms, shape, usual_spins(terms), unit)
    return found if len(found.parts) == 1 and len(found.doubles) > _fewest_doubles(shape) else None


def _lending(found: Excitations, shape: Shape, home: int, lender: Lender) -> Lending | None:
    """Return the stops to lend psi to, if that is quicker than any tour."""
    if not (best := choose_lending(found, shape, home, lender)):
        return None
    return best if best.price(lender) < tour_nanoseconds(found, shape, home) else None


def _lent(
    terms: Terms, shape: Shape, home: int, unit: float, lender: Lender
) -> tuple[LentPass, float] | None:
    """Return the pass that lends psi, with its clean-up, if that is the quickest way."""
    found = _real_molecule(terms, shape, unit)
    if not (found and (lending := _lending(found, shape, home, lender))):
        return None
    return plan_lent_pass(found, lending, shape, home, unit)


def _fewest_doubles(shape: Shape) -> int:
    return _DOUBLES_A_QUBIT * shape.qubits


def _runs_at(each: _Applying, home: int) -> bool:
    return not each.global_axes and not (each.tile | each.partner) & home


def _shares(
    terms: Terms, shape: Shape, entry: int, unit: float, is_filled: bool
) -> Iterator[_Share]:
    """The excitations that keep each spin's count, and then those that keep only the total.

    If the second kind has more doubles, it takes in the first.
    """
    if shape.axes < _FEWEST_AXES or len(terms) <= _fewest_doubles(shape):
        return
    is_small = shape.axes <= _MOST_PACKED_AXES or shape.shard_bits <= _MOST_PACKED_SHARD_BITS
    costs, fewest = CostModel(shape, is_small), _fewest_doubles(shape)
    found = find_excitations(terms, shape, usual_spins(terms), unit)
    mixing = find_excitations(found.rest, shape, [0], unit)
    is_dense = len(found.doubles) > max(fewest, len(mixing.doubles))
    is_tour, may_rotate = shape.global_bits > 0, is_dense and is_filled and len(found.parts) == 1
    if may_rotate and (share := _rotated_share(found, shape, entry, unit)):
        yield share
    elif is_dense and (share := _spin_share(found, costs, entry, is_tour)):
        yield share
        entry = share.tiles[-1].global_mask if not share.parities else entry
    elif len(mixing.doubles) > fewest:
        mixing = find_excitations(terms, shape, [0], unit)
    else:
        return
    if len(mixing.flips) > fewest and (tiles := plan_mixing_tiles(mixing, costs, entry, is_tour)):
        yield _Share(mixing, tiles)


def _rotated_share(found: Excitations, shape: Shape, home: int, unit: float) -> _Share | None:
    tour = choose_rotated_tour(found, shape, home)
    if not (tour and (visits := plan_visits(found, tour, shape, unit))):
        return None
    rotated = list(zip(tour.stops, visits.passes, strict=True))
    busy = {stop: passes[-1].matrix.columns for stop, passes in rotated if passes}
    costs = CostModel(shape, packed=False, widest_tile=smallest_turning_shard_bits(shape.axes))
    tiled = tile_tour(visits.left, found.spins, tour.stops[:-1], tour.parities, home, costs, busy)
    if not tiled:
        return None
    return _Share(visits.left, tiled.away + tiled.at_home, len(tiled.away), tiled.parities, rotated)


def _spin_share(found: Excitations, costs: CostModel, entry: int, is_tour: bool) -> _Share | None:
    if is_tour and (tour := plan_electron_tour(found, costs, entry)):
        return _Share(found, tour.away + tour.at_home, len(tour.away), tour.parities)
    tiles = plan_electron_tiles(found, costs, entry)
    return _Share(found, tiles) if tiles else None


def _clearing_lam(passes: list[_Applying]) -> tuple[HamiltonianPass | VisitPass, ...]:
    for place in range(len(passes)):
        first = passes[place] = passes[place].before_any_terms()
        if not first.uses_lam:
            continue
        if len(first.lowest) > 1:
            return *passes[:place], replace(first, overwrites=True), *passes[place + 1 :]
        return ClearPass(tile=first.tile, global_axes=first.global_axes), *passes
    return (ClearPass(tile=0),)


def _molecular_passes(shares: list[_Share], shape: Shape) -> Iterator[_Applying]:
    """Each layout of plain qubits also takes the other terms that it is the first to hold."""
    rest, runs = shares[-1].found.rest, list[_Run]()
    for share in shares:
        own = _runs(share, shape)
        if share.parities:
            away = [member for run in own if run.is_away for member in run.passes]
            home, own = share.parities.home, [run for run in own if not run.is_away]
            own = own or [_Run(home, flip_tiles.lowest_outside(home, shape), [])]
            framed = list(in_parity_frames(away, share.parities, own[0].lowest))
            yield from keeping_column_order(framed)
        runs += own
    for global_mask, layout in groupby(runs, lambda run: run.global_mask):
        for run in layout:
            yield from run.passes
        lowest = run.lowest or flip_tiles.lowest_outside(global_mask, shape)
        groups, rest = fill_layout(rest, shape, global_mask, lowest, len(rest))
        yield from _pauli_passes(groups)
    yield from _pauli_passes(plan_groups(rest, shape, global_mask, lowest))


def _runs(share: _Share, shape: Shape) -> list[_Run]:
    """List the runs of passes, with those through rotated bases before the tiles at each stop."""
    if not share.rotated:
        return list(_tile_runs(share, shape))
    stops, plain = [stop for stop, _ in share.rotated], tuple(units((1 << shape.axes) - 1))
    runs = []
    for number, (stop, passes) in enumerate(share.rotated):
        swapped = stops[number - 1], stops[(number + 1) % len(stops)]
        framed = passes if share.parities else [own.in_frame(plain, swapped) for own in passes]
        if framed:
            runs.append(_Run(stop, (), [replace(own, global_axes=stop) for own in framed], True))
    return sorted([*runs, *_tile_runs(share, shape)], key=lambda run: stops.index(run.global_mask))


def _tile_runs(share: _Share, shape: Shape) -> Iterator[_Run]:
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
        yield _Run(global_mask, lowest, [each] if real or imaginary else [], number < share.away)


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
