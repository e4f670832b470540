"""A state of one irrep reads as it does from its plain sector, on any ranks and in any layout."""

import numpy as np
import pytest
from msgspec.structs import astuple, replace

from qshard.arithmetic.plan import Phase
from qshard.compiler.planner import make_plan
from qshard.errors import CorruptionError
from qshard.model.builder import CircuitBuilder
from qshard.model.problem import Problem
from qshard.placement.dealing import deal, split
from qshard.placement.placement import Placement
from qshard.placement.sector_walk import sector_layout
from qshard.placement.walk import PlacedPhase
from qshard.rank.answers import answer_all
from qshard.rank.padding import check_padding
from qshard.rank.program import Program
from qshard.rank.queries import AllAmplitudes, Amplitudes, Counts, Largest, Marginals, Samples
from qshard.rank.saving import load_state, shard_records
from qshard.rank.state import LocalState
from qshard.state.layout import Shape, mask_of
from qshard.state.sector import Sector
from qshard.storage.state import StoredState
from tests.support.meshes import run_on_mesh
from tests.support.sectors import logical_indices, put, random_sector_state, take

QUBITS = 15
COUNTS = {"one matrix": ((4, 3),), "many": ((2, 5), (3, 4), (4, 3), (7, 0))}


def labelled_shape(rng, order, counts, real):
    rows = mask_of(rng.permutation(QUBITS)[:8].tolist())
    labels = order - 1, *rng.integers(order, size=QUBITS - 1).tolist()
    sector = Sector(rows, (1 << QUBITS) - 1 - rows, counts, labels, int(rng.integers(order)))
    return Shape(QUBITS, real, 0, sector)


def on_ranks(rng, shape, ranks, serve, start=0):
    """Calls `serve` with each rank's state, for a plan without passes and a random placement."""
    plan = make_plan(Problem(CircuitBuilder(QUBITS).build()), 1)
    plan = replace(plan, shape=shape, phases={"forward": Phase("gates", basis_state=start)})
    shape = split(shape, int(rng.integers(3)) + 3 * (ranks > 1), int(rng.integers(3)))
    layout = sector_layout(shape, rng.permutation(QUBITS).tolist())
    placement = Placement(deal(shape, ranks), layout, {"forward": PlacedPhase((), layout)})
    program = Program(plan, placement)
    return run_on_mesh(lambda mesh: serve(LocalState(program, mesh, 2)), [ranks], threads=2)


def fill(state, psi):
    place = state.ownership, state.mesh.rank, state.layout
    put(np.concatenate([psi.real, psi.imag]), state.work.psi, *place)


def held(state):
    doubles = np.zeros(2 << QUBITS)
    take(doubles, state.work.psi, state.ownership, state.mesh.rank, state.layout)
    return doubles[: 1 << QUBITS] + 1j * doubles[1 << QUBITS :]


@pytest.mark.parametrize("real", [True, False])
@pytest.mark.parametrize("counts", COUNTS)
@pytest.mark.parametrize("order", [2, 4, 8])
def test_digests_and_answers_are_those_of_the_plain_sector(order, counts, real):
    rng = np.random.default_rng([order, real, len(counts)])
    shape = labelled_shape(rng, order, COUNTS[counts], real)
    psi, indices = random_sector_state(rng, shape), rng.integers(1 << QUBITS, size=5000)
    queries = AllAmplitudes(), Amplitudes(indices), Marginals((9, 2, 4)), Largest(3000)
    queries += Samples(4000, 1), Counts(4000, 1)

    def serve(state):
        fill(state, psi)
        every, *others = answer_all(state, 1.0, queries)
        answers = [each for answer in others for each in astuple(answer)]
        return state.whole_digest(), state.digest()[1], every.values, *answers

    plain = replace(shape, sector=replace(shape.sector, labels=(), irrep=0))
    wanted = on_ranks(rng, plain, 1, serve)[0]
    np.testing.assert_array_equal(wanted[2], psi)
    np.testing.assert_array_equal(wanted[4], psi[indices])
    for ranks in 1, 3, 7:
        for found, expected in zip(on_ranks(rng, shape, ranks, serve)[0], wanted, strict=True):
            np.testing.assert_array_equal(found, expected)


@pytest.mark.parametrize("real", [True, False])
@pytest.mark.parametrize(("order", "counts"), [(2, "many"), (4, "one matrix"), (8, "many")])
def test_a_saved_state_loads_over_any_other_on_any_ranks(order, counts, real, tmp_path):
    rng = np.random.default_rng([order, real])
    shape = labelled_shape(rng, order, COUNTS[counts], real)
    psi = random_sector_state(rng, shape)

    def save(state):
        fill(state, psi)
        return state.layout, state.ownership, shard_records(state, state.digest()[0], tmp_path, "a")

    saved = on_ranks(rng, shape, 3, save)
    records = [record for *_, own in saved for record in own]
    stored = StoredState.from_records(shape, *saved[0][:2], records)

    def load(state):
        state.work.psi[: state.ownership.doubles_of(state.mesh.rank) - 64] = 0.25
        load_state(state, tmp_path, stored, 0)
        return held(state)

    for ranks in 1, 5:
        np.testing.assert_array_equal(sum(on_ranks(rng, shape, ranks, load)), psi)


@pytest.mark.parametrize("ranks", [1, 4])
def test_the_initial_state_is_one_amplitude(ranks):
    rng = np.random.default_rng(ranks)
    shape = labelled_shape(rng, 8, COUNTS["many"], False)
    start = int(rng.choice(np.flatnonzero(random_sector_state(rng, shape))))

    def serve(state):
        state.reset()
        return held(state)

    found = sum(on_ranks(rng, shape, ranks, serve, start))
    assert (np.flatnonzero(found).tolist(), found[start]) == ([start], 1)


@pytest.mark.parametrize("place", [0, -1])
def test_any_damage_in_the_padding_is_found(place):
    rng = np.random.default_rng(3)
    shape = labelled_shape(rng, 8, COUNTS["many"], False)
    psi = random_sector_state(rng, shape)

    def serve(state):
        fill(state, psi)
        indices = logical_indices(state.ownership, state.mesh.rank, state.layout)
        check_padding(state)
        state.work.psi[np.flatnonzero(indices < 0)[place]] = 1e-300
        with pytest.raises(CorruptionError, match="padding"):
            check_padding(state)

    on_ranks(rng, shape, 3, serve)
