"""Runs a sector's gate passes on pretend ranks, with splits, layouts and slices drawn at random."""

from functools import cache
from itertools import accumulate, takewhile

import numpy as np

from qshard.arithmetic.gate_passes import DropPass
from qshard.arithmetic.operations import LoweredCircuit
from qshard.arithmetic.sector_gates import SectorDirectPass, SectorStripPass
from qshard.compiler.sector.detection import find_sector
from qshard.kernels.state.digest import checksum_of
from qshard.kernels.team import Team, allocate
from qshard.numerics.exact import zero_sums
from qshard.numerics.gf2 import combine, union, units
from qshard.placement.dealing import deal, most_shards, split
from qshard.placement.planned_rates import PLANNED_RATES
from qshard.placement.sector_walk import sector_layout
from qshard.state.layout import Shape, bits_of, members_of
from qshard.state.slices import Slice
from qshard.sweeps.binding import Binding
from qshard.sweeps.dispatch import bind
from qshard.sweeps.workspace import Workspace
from tests.support.sectors import logical_indices, put, take

team_of = cache(Team)


def circuit_and_shape(qubits, operations, initial, charges, real):
    angles = (0.0,) * len(operations)
    circuit = LoweredCircuit(
        qubits, initial, tuple(operations), angles, real, tuple(range(qubits)), tuple(charges)
    )
    return circuit, Shape(qubits, real, 0, find_sector(circuit, qubits, np.zeros(1, np.int64)))


def bare_workspace(threads, vectors, angles, sums, rank=0):
    psi, lam = (*vectors, None)[:2]
    return Workspace(team_of(threads), psi, lam, 0, angles, sums, zero_sums(), None, rank=rank)


def run_gate_passes(passes, shape, vectors, angles, rng):
    """`vectors` are psi, or psi and lam, as doubles by axis. Returns them, and the angles' sums.

    Nothing is dropped, and a direct pass finds all shards on one rank.
    """
    vectors, sums = [each.copy() for each in vectors], zero_sums(len(angles))
    passes = [each for each in passes if not isinstance(each, DropPass)]
    while passes:
        run = _run_from(passes[: rng.integers(1, 4)], shape)
        passes, oriented = passes[len(run) :], shape.oriented(run[0].transposed)
        tile = union(each.tile for each in run)
        is_direct = any(isinstance(each, SectorDirectPass) for each in run)
        lowest = run[0].lowest if _needs_its_lowest(run[0], shape) else ()
        binding = _random_binding(
            rng, oriented, tile, lowest, len(vectors) == 2, 1 if is_direct else 3
        )
        *_, after = accumulate(
            run, lambda now, each: each.layout_after(now), initial=binding.layout
        )
        free = units(binding.format.row_mask & ~bits_of(tile, binding.layout))
        fixed = [bit for bit in free if rng.random() < 0.3 and not is_direct]
        sweep, old = bind(run, binding), [each.copy() for each in vectors]
        for rank in range(binding.ownership.ranks):
            own = [allocate(binding.ownership.doubles_of(rank)) for _ in vectors]
            for stored, vector in zip(own, old, strict=True):
                put(vector, stored, binding.ownership, rank, binding.layout)
            work = bare_workspace(int(rng.integers(1, 4)), own, angles, sums, rank)
            work.checksum[0] = checksum_of(own[0])
            for value in rng.permutation(1 << len(fixed)).tolist():
                sweep.run(work, part=Slice(sum(fixed), combine(fixed, value)))
            assert len(own) == 2 or work.checksum[0] == checksum_of(own[0])
            for stored, vector in zip(own, vectors, strict=True):
                take(vector, stored, binding.ownership, rank, after)
                assert not stored[len(logical_indices(binding.ownership, rank, after)) :].any()
    return vectors, sums


def _needs_its_lowest(one, shape):
    return isinstance(one, SectorStripPass) or bool(shape.sector.labels and one.lowest)


def _run_from(passes, shape):
    """Those at the front between which nothing must be moved."""
    first = passes[0]

    def follows(one):
        if isinstance(first, SectorStripPass):
            return type(one) is SectorStripPass and set(one.lowest) == set(first.lowest)
        needs_shuffle = _needs_its_lowest(first, shape) or _needs_its_lowest(one, shape)
        return one.transposed == first.transposed and not needs_shuffle

    return [first, *takewhile(follows, passes[1:])]


def use_strips(monkeypatch, longest=40):
    """Let small sectors take strips of about this length, for all gates that can."""
    for name, value in {
        "sizes._FEWEST_DOUBLES": 0,
        "sizes._FEWEST_DOUBLES_A_KEY": 0,
        "sizes._FEWEST_TILES": 2,
        "sizes._FEWEST_STRIPS": 1,
        "sizes._LONGEST_STRIP": longest,
        "sizes._SHORTEST_LIVE_PART": 1,
        "sizes._TILE_DOUBLES": 24 * longest,
        "choice._FEWEST_ROTATIONS": 8,
        "choice._LEAST_GAIN": 1e9,
    }.items():
        monkeypatch.setattr(f"qshard.compiler.sector.strips.{name}", value)
    monkeypatch.setitem(PLANNED_RATES, "sector strip permutations", 0.0)


def use_shears(monkeypatch, set_bytes=1024):
    """Let small sectors take shears for all gates that can, in windows of a few qubits."""
    monkeypatch.setattr("qshard.compiler.sector.gate_tiles._IN_PLACE_STATES", range(0))
    for name, value in {
        "FEWEST_ROTATIONS": 1,
        "FEWEST_ELEMENTS": 0,
        "SET_BYTES": set_bytes,
    }.items():
        monkeypatch.setattr(f"qshard.compiler.sector.shears._{name}", value)
    monkeypatch.setattr("qshard.compiler.sector.shears._price", _price_of_plain_turns)


def _price_of_plain_turns(rotations, shape, is_sheared):
    return 0 if is_sheared else len(rotations)


def _random_binding(rng, shape, tile, lowest, is_adjoint, most_ranks):
    outside = rng.permutation(members_of(((1 << shape.qubits) - 1) & ~tile)).tolist()
    top = outside[: rng.integers(min(len(outside), 5) + 1)]
    row_bits = sum((shape.sector.row_axes >> axis) & 1 for axis in top)
    placed = split(shape, row_bits, len(top) - row_bits)
    local = [axis for axis in rng.permutation(shape.qubits).tolist() if axis not in top]
    if rng.random() < 0.5:
        local.sort(key=lambda axis: not (tile >> axis) & 1)
    local = [*lowest, *(axis for axis in local if axis not in lowest)]
    ownership = deal(placed, int(rng.integers(1, min(most_ranks, most_shards(placed)) + 1)))
    return Binding(sector_layout(placed, local + top), shape, ownership, is_adjoint)
