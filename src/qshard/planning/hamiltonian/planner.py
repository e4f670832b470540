"""From a Pauli sum to the passes that apply it."""

from collections.abc import Iterator, Sequence

import numpy as np
from msgspec.structs import replace

from qshard.model.pauli import PauliSum
from qshard.planning.hamiltonian.electron_tiles import ROW_BITS, Station, Tile, plan_stations
from qshard.planning.hamiltonian.excitations import Excitations, find_excitations, usual_spins
from qshard.planning.hamiltonian.flip_tiles import (
    Group,
    fill_layout,
    global_set,
    grow_tile,
    lowest_outside,
    plan_groups,
)
from qshard.planning.hamiltonian.passes import (
    ElectronPass,
    HamiltonianPass,
    HamiltonianPlan,
    PauliPass,
)
from qshard.planning.hamiltonian.terms import Terms, is_real, terms_of
from qshard.planning.layout import Shape, mask_of, members_of

__all__ = ["is_real", "plan_hamiltonian"]


def plan_hamiltonian(
    operator: PauliSum, shape: Shape, *, entry_global_mask: int = 0, charges: Sequence[int] = ()
) -> HamiltonianPlan:
    """`entry_global_mask` is global when the passes start. The constant is left out."""
    terms = terms_of(operator, shape)
    entry = global_set((1 << shape.qubits) - 1, shape, entry_global_mask)
    found = find_excitations(terms, shape, usual_spins(terms))
    passes: list[HamiltonianPass]
    if len(found.doubles) > 4 * shape.qubits and (stations := plan_stations(found, shape)):
        passes, cleanup = _visit(stations, found, shape, entry), found.cleanup
    else:
        lowest = lowest_outside(entry, shape)
        passes, cleanup = _pauli_passes(plan_groups(terms, shape, entry, lowest)), 0.0
        if not passes:
            tile = grow_tile(terms.x, shape, entry, lowest)
            passes = [PauliPass(tile=tile, lowest=lowest, terms=terms)]
    return HamiltonianPlan((replace(passes[0], overwrites=True), *passes[1:]), cleanup=cleanup)


def _visit(
    stations: list[Station], found: Excitations, shape: Shape, global_mask: int
) -> list[HamiltonianPass]:
    """Each tile takes the excitations that it is the first to hold, and each layout the terms."""
    doubles, hops, rest = found.doubles, found.hops, found.rest
    passes: list[HamiltonianPass] = []
    lowest: tuple[int, ...] = ()
    while stations:
        station = max(stations, key=lambda each: (each.spare & global_mask).bit_count())
        stations = [each for each in stations if each is not station]
        if not station.tiles:
            continue
        global_mask = global_set(station.spare, shape, global_mask)
        for lowest, tile in _with_lanes(station.tiles, shape, global_mask):
            one_spin = tile.mask & found.spin_up in (0, tile.mask)
            inside = doubles.x & ~tile.mask == 0
            if not one_spin:
                inside &= (doubles.x & tile.side_a != 0) & (doubles.x & tile.side_b != 0)
            hopping = ((hops.x & ~tile.side_a == 0) | (hops.x & ~tile.side_b == 0)) & (not one_spin)
            if inside.any() or hopping.any():
                passes.append(
                    ElectronPass(
                        tile=tile.mask | mask_of(lowest),
                        lowest=lowest,
                        side_a=tile.side_a,
                        one_spin=one_spin,
                        doubles=doubles[inside],
                        hops=hops[hopping],
                    )
                )
                doubles, hops = doubles[~inside], hops[~hopping]
        tiled, rest = fill_layout(rest, shape, global_mask, lowest, len(rest))
        passes += _pauli_passes(tiled)
    assert not len(doubles) and not len(hops)
    return passes + _pauli_passes(plan_groups(rest, shape, global_mask, lowest))


def _pauli_passes(groups: list[Group[Terms]]) -> list[HamiltonianPass]:
    return [
        PauliPass(tile=tile, lowest=lowest, partner=partner, terms=terms)
        for tile, lowest, partner, terms in groups
    ]


def _with_lanes(
    tiles: list[Tile], shape: Shape, global_mask: int
) -> Iterator[tuple[tuple[int, ...], Tile]]:
    """The tiles with their lowest axes, in an order that changes those seldom."""
    local = members_of((1 << shape.qubits) - 1 & ~global_mask)
    while tiles:
        masks = np.array([tile.mask for tile in tiles])
        options = []
        for seed in masks.tolist():
            lanes = shape.imaginary_mask
            while lanes.bit_count() < ROW_BITS:
                free = [lanes | 1 << axis for axis in local if not (seed | lanes) >> axis & 1]
                lanes = max(free, key=lambda wider: np.count_nonzero(masks & wider == 0))
            options.append(lanes)
        lanes = max(options, key=lambda option: np.count_nonzero(masks & option == 0))
        lowest = (*members_of(shape.imaginary_mask), *members_of(lanes & ~shape.imaginary_mask))
        yield from ((lowest, tile) for tile in tiles if not tile.mask & lanes)
        tiles = [tile for tile in tiles if tile.mask & lanes]
