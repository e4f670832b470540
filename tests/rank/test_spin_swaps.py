"""Plans that transpose a sector give the reference's answers, with the same bits anywhere."""

from functools import cache
from itertools import cycle
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import astuple

from qshard import OptimizerSettings, build_pool
from qshard.adapters.ffsim import to_ansatz
from qshard.api.pools import with_pool
from qshard.arithmetic.sector_gates import SectorDirectPass
from qshard.chemistry import build_ansatz, jordan_wigner
from qshard.compiler.growth import grown_plan
from qshard.compiler.planner import Planner, make_plan
from qshard.compiler.sector.stages import segments
from qshard.model import reference
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.placement import placement as placing
from qshard.placement.costs import Costs
from qshard.placement.dealing import deal, split
from qshard.placement.moves import Remap, SpinSwap
from qshard.placement.placement import place
from qshard.placement.traffic import Traffic
from qshard.rank.program import Program
from qshard.rank.queries import AllAmplitudes, DensityMatrices, Expectations, Marginals, Samples
from qshard.rank.requests import Evaluate, Prepare
from qshard.rank.worker import Worker
from qshard.storage.state import StoredState
from tests.rank.test_screening import slopes_on
from tests.support.meshes import run_on_mesh
from tests.support.molecules import random_molecule
from tests.support.random_problems import random_pauli_sum
from tests.support.ranks import outcome_of, run_ranks, state_digest
from tests.support.schedules import allow_tiny_pieces, schedule_of, sent_in_pieces
from tests.support.sectors import conserving_circuit, spin_qubits

HOPS = PauliSum.from_terms([(1 + k / 7, f"X{k} X{k + 2}") for k in range(16)])


@pytest.fixture(autouse=True)
def bytes_alone_count(monkeypatch):
    """So small states get the plans of large ones."""
    monkeypatch.setattr(segments, "PLANNED", Costs(450.0, 0.0, 0.0))


@cache
def problem_of(kind, orbitals=8, electrons=(4, 4)):
    rng = np.random.default_rng(len(kind))
    molecule = random_molecule(rng, orbitals, electrons)
    if kind == "random":
        circuit = conserving_circuit(rng, spin_qubits(orbitals), electrons, 120, 40)
    else:
        circuit = build_ansatz(kind, molecule).circuit
    hamiltonian = jordan_wigner(molecule, "interleaved")
    if kind != "lucj":
        hamiltonian = random_pauli_sum(rng, circuit.qubits, 200, max_weight=4)
    params = rng.uniform(-2, 2, len(circuit.parameters))
    return Problem(circuit, hamiltonian), params * (rng.random(len(params)) < 0.9)


def plan_with_global_rows(problem, bits, layout=None):
    planner = Planner(problem, layout, storage="sector")
    return planner._plan(split(planner.shapes(1)[0], bits, 0))


def swaps_in(placement, phase):
    return [each for each in placement.phases[phase].actions if isinstance(each, SpinSwap)]


def answers(plan, ranks, params, **options):
    found = outcome_of(plan, ranks, Evaluate(params, True, True), **options)
    return np.array([found.variance, found.energy, *found.gradient])


@pytest.mark.parametrize("kind", ["lucj", "uccsd", "random"])
def test_answers_are_those_of_the_full_vector_with_the_same_bits_on_any_ranks(kind):
    problem, params = problem_of(kind)
    layout = None if kind == "lucj" else np.random.default_rng(1).permutation(16).tolist()
    plan = plan_with_global_rows(problem, 3, layout)
    assert swaps_in(place(plan, 8), "backward")
    passes = plan.phases["forward"].passes
    assert kind != "random" or any(p.transposed and isinstance(p, SectorDirectPass) for p in passes)
    found = answers(plan, 8, params)
    np.testing.assert_allclose(found, answers(make_plan(problem, 1), 1, params), 1e-12, 1e-10)
    wanted = reference.expectation(problem.circuit, problem.hamiltonian, params)
    assert found[1] == pytest.approx(wanted, abs=1e-10)
    for ranks, options in (1, {"threads": 3}), (2, {}), (3, {"transport": "tcp"}), (7, {}):
        assert answers(plan, ranks, params, **options)[1:].tobytes() == found[1:].tobytes()


@pytest.mark.parametrize("machines", [(1, 1, 1), (2, 2)])
def test_swaps_in_pieces_change_no_bit(machines, monkeypatch):
    allow_tiny_pieces(monkeypatch)
    problem, params = problem_of("lucj", 9, (4, 4))
    plan, ranks = plan_with_global_rows(Problem(problem.circuit, HOPS), 2), sum(machines)
    placement = place(plan, ranks)
    for name in "forward", "backward":
        sent = sent_in_pieces(schedule_of(plan, placement, name))
        assert any(isinstance(action, SpinSwap) and len(pieces) > 2 for action, pieces in sent)
    found = answers(plan, ranks, params, threads=2, machines=machines)
    assert found[1:].tobytes() == answers(plan, 1, params)[1:].tobytes()


def test_a_last_stage_within_one_spin_ends_where_the_hamiltonian_begins():
    plan = plan_with_global_rows(problem_of("lucj", 12, (6, 6))[0], 2)
    phases = place(plan, 4).phases
    remaps = [each for each in phases["hamiltonian"].actions if isinstance(each, Remap)]
    assert remaps
    assert all(each.vectors == 2 for each in remaps)
    assert len(swaps_in(place(plan, 4), "backward")) == 3
    assert not any(type(each) is Remap for each in phases["backward"].actions)


@pytest.mark.parametrize("bits", [(0, 1), (1, 1), (2, 1), (1, 0)])
def test_a_placement_may_cut_the_columns_too(bits):
    problem, params = problem_of("lucj")
    plan = plan_with_global_rows(problem, 2)
    placement = placing._place(plan, deal(split(plan.shape, *bits), 2), 0)
    assert swaps_in(placement, "forward")
    found = answers(plan, 2, params, placement=placement)
    assert found[1:].tobytes() == answers(plan, 4, params)[1:].tobytes()


@pytest.mark.parametrize(
    "ranks", [8, pytest.param(31, marks=pytest.mark.slow), pytest.param(64, marks=pytest.mark.slow)]
)
def test_lucj_gives_the_state_of_ffsim(ranks):
    ffsim, orbitals = pytest.importorskip("ffsim"), 8 if ranks == 8 else 11
    operator = ffsim.random.random_ucj_op_spin_unbalanced(
        orbitals, n_reps=2, with_final_orbital_rotation=True, seed=ranks
    )
    ansatz, electrons = to_ansatz(operator, (5, 5)), (5, 5)
    plan = plan_with_global_rows(Problem(ansatz.circuit), (ranks - 1).bit_length())
    assert len(swaps_in(place(plan, ranks), "forward")) >= 2
    (found,) = outcome_of(plan, ranks, Prepare(ansatz.params, queries=(AllAmplitudes(),))).answers
    start = ffsim.hartree_fock_state(orbitals, electrons)
    wanted = ffsim.apply_unitary(start, operator, orbitals, electrons)
    strings = ffsim.addresses_to_strings(range(len(start)), orbitals, electrons)
    bits = (np.array(strings)[:, None] >> np.arange(2 * orbitals)) & 1
    up, down = bits[:, :orbitals], bits[:, orbitals:]
    signs = (-1) ** (up * (down.cumsum(axis=1) - down)).sum(axis=1)
    found = signs * found.values[(up + 2 * down) @ 4 ** np.arange(orbitals)]
    assert min(abs(found - wanted).max(), abs(found + wanted).max()) < 1e-10


@pytest.mark.slow
@pytest.mark.parametrize("ranks", [31, 64])
def test_many_ranks_in_a_random_layout(ranks):
    problem, params = problem_of("lucj", 11, (5, 5))
    problem, layout = Problem(problem.circuit, HOPS), np.random.default_rng(ranks).permutation(22)
    plan = plan_with_global_rows(problem, (ranks - 1).bit_length(), layout.tolist())
    assert place(plan, ranks).ownership.ranks == ranks
    assert swaps_in(place(plan, ranks), "backward")
    found = answers(plan, ranks, params)
    np.testing.assert_allclose(found, answers(make_plan(problem, 1), 1, params), 0, 1e-10)
    wanted = reference.expectation(problem.circuit, HOPS, params)
    assert found[1] == pytest.approx(wanted, abs=1e-10)
    assert answers(plan, ranks - 1, params)[1:].tobytes() == found[1:].tobytes()


@pytest.mark.parametrize("pool", ["fermionic", "qubit-excitation"])
def test_a_pool_is_measured_after_a_circuit_that_swaps(pool):
    rng = np.random.default_rng(2)
    molecule = random_molecule(rng, 6, (3, 3))
    start = Problem(build_ansatz("lucj", molecule).circuit, jordan_wigner(molecule, "interleaved"))
    problem = with_pool(start, build_pool(pool, molecule), None, OptimizerSettings("lbfgs"))
    count = len(problem.adaptation.pool.parameters)
    chosen = rng.integers(count, size=6).tolist()
    plan = grown_plan(plan_with_global_rows(problem, 1), problem, chosen)
    assert swaps_in(place(plan, 2), "forward")
    params = rng.uniform(-1, 1, plan.parameter_count)
    alone, shared = (slopes_on(plan, ranks, problem, params) for ranks in (1, 2))
    assert alone.tobytes() == shared.tobytes()
    whole, zeros = problem.grown([*chosen, *range(count)]).circuit, np.zeros(count)
    _, wanted = reference.energy_and_gradient(whole, start.hamiltonian, np.append(params, zeros))
    owners, factors = map(np.array, zip(*problem.adaptation.terms, strict=True))
    np.testing.assert_allclose(np.bincount(owners, factors * alone), wanted[-count:], 0, 1e-10)


def test_a_simulation_is_saved_transposed_and_goes_on_with_other_ranks(tmp_path):
    whole, params = problem_of("lucj")
    problem = Problem(whole.circuit, None, (whole.hamiltonian,), density_matrices="interleaved")
    plan = plan_with_global_rows(problem, 2)
    forward = plan.phases["forward"]
    queries = AllAmplitudes(), Samples(50, 1), Marginals((3, 0)), Expectations(), DensityMatrices()
    wanted = outcome_of(make_plan(problem, 1, storage="sector"), 1, Prepare(params, None, queries))
    (at_once,) = run_ranks(plan, 4, [Prepare(params, queries=queries)])
    assert {forward.passes[stop - 1].transposed for stop in forward.stops} == {False, True}
    for stop, ranks in zip(forward.stops, cycle([1, 3, 2])):
        (saved,) = run_ranks(plan, 4, [Prepare(params, f"{stop}", stop_pass=stop)], folder=tmp_path)
        records = [shard for report in saved for shard in report.shards]
        layout, ownership = saved[0].outcome.layout, place(plan, 4).ownership
        stored = StoredState.from_records(plan.shape, layout, ownership, records)
        request = Prepare(params, queries=queries, start_pass=stop, start=stored)
        (resumed,) = run_ranks(plan, ranks, [request], folder=tmp_path)
        assert state_digest(resumed) == state_digest(at_once)
    for found, right in zip(resumed[0].outcome.answers, wanted.answers, strict=True):
        for values in zip(astuple(found), astuple(right), strict=True):
            np.testing.assert_allclose(*values, rtol=0, atol=1e-10)


def test_swaps_send_what_the_placement_counts():
    problem, params = problem_of("lucj", 11, (5, 5))
    plan = plan_with_global_rows(Problem(problem.circuit), 3)
    placement = place(plan, 5)
    program, traffic = Program(plan, placement), Traffic(placement.ownership)

    def serve(mesh):
        Worker(program, mesh, 1, Path()).handle(Prepare(params + 0.1))  # No angle is 0.
        return mesh.bytes_sent

    forward, actions = plan.phases["forward"], placement.phases["forward"].actions
    counted = sum(traffic.sent(each, forward) for each in actions)
    sent = np.array(run_on_mesh(serve, [5], transport="tcp")) / 8 / placement.ownership.most_doubles
    np.testing.assert_allclose(sent, counted, rtol=0.05)
    assert len(swaps_in(placement, "forward")) == 3
    assert counted.max() < 2


def test_unequal_spins_are_never_swapped():
    problem, params = problem_of("lucj", 7, (4, 3))
    plan = plan_with_global_rows(problem, 2)
    assert not any(each.transposed for phase in plan.phases.values() for each in phase.passes)
    wanted = reference.expectation(problem.circuit, problem.hamiltonian, params)
    assert answers(plan, 4, params)[1] == pytest.approx(wanted, abs=1e-10)
