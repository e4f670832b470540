"""An even tour gives the whole circuit's numbers, with the same bits on any ranks."""

import multiprocessing
from functools import cache

import numpy as np
import pytest

from qshard import codec
from qshard.api.several_states import with_starts
from qshard.chemistry import Molecule, jordan_wigner
from qshard.chemistry.states.configurations import StartVectors
from qshard.errors import CorruptionError
from qshard.forecast.forecast import forecast
from qshard.forecast.hardware import Hardware
from qshard.model import reference
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.model.starts import start_points
from qshard.numerics.gf2 import units
from qshard.placement.placement import place
from qshard.rank import last_singles, refilling
from qshard.rank.program import Program
from qshard.rank.queries import Amplitudes
from qshard.rank.requests import Evaluate, Prepare
from qshard.rank.state import LocalState
from qshard.rank.worker import Worker
from qshard.state.layout import mask_of
from tests.compiler import pinned
from tests.rank.test_overlap import sliced, tiny_pieces  # noqa: F401
from tests.support import damage
from tests.support.halves import doubles_then_singles
from tests.support.instruction_sets import output_with_avx2
from tests.support.meshes import run_on_mesh
from tests.support.operators import random_molecule
from tests.support.ranks import outcome_of, run_ranks, state_digest
from tests.support.rotating import even_plan, rotated_plan

CASES = {
    "closed": (7, (3, 3), "interleaved"),
    "open": (7, (4, 2), "blocked"),
    "in pieces": (7, (3, 4), "interleaved"),
}


@cache
def problem_of(kind):
    orbitals, electrons, order = CASES[kind]
    rng = np.random.default_rng(len(kind))
    circuit = doubles_then_singles(rng, orbitals, electrons, order, doubles=60)
    operator = 0.1 * jordan_wigner(random_molecule(rng, orbitals, restricted=False), order)
    params = rng.normal(size=len(circuit.parameters))
    params[::5] = 0.0
    return Problem(circuit, operator), params


@cache
def planned(kind, row_bits):
    return even_plan(problem_of(kind)[0], row_bits, 3, in_pieces=kind == "in pieces")


def assert_close(found, wanted):
    np.testing.assert_allclose(found, wanted, rtol=0, atol=1e-12)


def fingerprint(plan, ranks, params, **options):
    results = run_ranks(plan, ranks, [Evaluate(params, True), Evaluate(params)], **options)
    assert len(results[0]) == ranks
    found = [(own[0].outcome.energy, own[0].outcome.gradient, state_digest(own)) for own in results]
    return codec.content_hash(codec.encode(found))


@pytest.mark.parametrize(
    ("kind", "row_bits"),
    [("closed", 0), ("closed", 2), ("closed", 3), ("open", 1), ("in pieces", 2), ("in pieces", 0)],
)
def test_answers_are_right_and_the_same_on_fewer_ranks_and_on_more(kind, row_bits):
    (problem, params), plan, ranks = problem_of(kind), planned(kind, row_bits), 1 << row_bits
    circuit, operator, zeros = problem.circuit, problem.hamiltonian, np.zeros_like(params)
    psi = reference.state(circuit, params)
    reading = Prepare(params, queries=(Amplitudes(np.arange(len(psi))),))
    requests = [Evaluate(zeros, True), reading, Evaluate(params, True), Evaluate(params)]
    at_zero, read, found, alone = (own[0].outcome for own in run_ranks(plan, ranks, requests))
    energy, gradient = reference.energy_and_gradient(circuit, operator, params)
    assert_close([found.energy, alone.energy, *found.gradient], [energy, energy, *gradient])
    assert_close(read.answers[0].amplitudes, psi)
    assert_close(at_zero.gradient, reference.gradient(circuit, operator, zeros))
    expected = fingerprint(plan, ranks, params)
    for others, threads in (1, 3), (3, 2), (7, 1):
        assert fingerprint(plan, others, params, threads=threads) == expected


@pytest.mark.parametrize("row_bits", [0, 1])
def test_cores_with_too_many_members_to_unroll_are_measured_too(row_bits):
    rng = np.random.default_rng(0)
    problem = Problem(doubles_then_singles(rng, 17, (2, 2), doubles=40), pinned.molecule(17) * 0.01)
    request = Evaluate(rng.normal(size=len(problem.circuit.parameters)), True)
    plans = even_plan(problem, row_bits), rotated_plan(problem, 0)
    assert_close(*(outcome_of(plan, 1, request).gradient for plan in plans))


@pytest.mark.parametrize("row_bits", [0, 1])
def test_rounded_coefficients_beside_a_weak_repulsion_are_not_taken_for_damage(row_bits):
    (problem, params), strong = problem_of("closed"), random_molecule(np.random.default_rng(0), 7)
    weak = Molecule.from_integrals(0.0, strong.one_body[0], 1e-6 * strong.two_body[0], (3, 3))
    terms = jordan_wigner(weak)
    rounded = PauliSum(terms.constant, terms.x, terms.z, terms.coefficients.round(15))
    plan = even_plan(Problem(problem.circuit, rounded), row_bits)
    found = outcome_of(plan, 1, Evaluate(params, True))
    energy, gradient = reference.energy_and_gradient(problem.circuit, rounded, params)
    assert_close([found.energy, *found.gradient], [energy, *gradient])


def test_slices_send_half_and_what_was_forecast_with_the_same_bits(sliced):  # noqa: F811
    rng = np.random.default_rng(1)
    problem = Problem(doubles_then_singles(rng, 12, (6, 5), doubles=200), pinned.molecule(12) * 0.1)
    even, whole = even_plan(problem, 2), rotated_plan(problem, 2)
    found, usual = (forecast(plan, place(plan, 4), Hardware()) for plan in (even, whole))
    assert found.exchanged_shards["hamiltonian"] < 0.6 * usual.exchanged_shards["hamiltonian"]
    request = Evaluate(rng.normal(size=even.parameter_count), True)
    (reports,) = run_ranks(even, 4, [request], transport="tcp")
    sent = sum(report.bytes_sent for report in reports)
    assert 0.85 * found.bytes_sent < sent < 1.05 * found.bytes_sent
    assert "RotatedPass" in sliced()
    assert reports[0].outcome.gradient.tobytes() == outcome_of(even, 1, request).gradient.tobytes()


def test_a_whole_tour_on_more_ranks_sends_what_was_forecast(monkeypatch):
    """It borrows columns in rotated bases, where the odd half is not zero."""
    rng = np.random.default_rng(1)
    problem = Problem(doubles_then_singles(rng, 10, (5, 4), doubles=200), pinned.molecule(10) * 0.1)
    plan, sent, run = even_plan(problem, 0), multiprocessing.Value("q"), LocalState.run

    def counting(state, phase, *arguments, **options):
        before = state.mesh.bytes_sent
        run(state, phase, *arguments, **options)
        with sent.get_lock():
            sent.value += (state.mesh.bytes_sent - before) * (phase == "hamiltonian")

    monkeypatch.setattr(LocalState, "run", counting)
    run_ranks(plan, 2, [Evaluate(rng.normal(size=plan.parameter_count), True)], transport="tcp")
    vectors = forecast(plan, place(plan, 2), Hardware()).exchanged_shards["hamiltonian"]
    assert sent.value == pytest.approx(vectors * 8 * plan.shape.stored_doubles, rel=0.1)


@pytest.mark.parametrize("row_bits", [0, 2])
def test_several_starts_of_one_parity_are_averaged(row_bits):
    problem, params = problem_of("closed")
    first = mask_of(gate.qubits[0] for gate in problem.circuit.gates if gate.name == "x")
    empty = (1 << 14) - 1 & ~first
    moved = sum(units(own & spin)[0] for own in (first, empty) for spin in (0x1555, 0x2AAA))
    starts = StartVectors((first, first ^ moved), ((0.8, 0.6), (0.6, -0.8)))
    problem, params = with_starts(problem, params, starts)
    found = outcome_of(even_plan(problem, row_bits, 3), 1 << row_bits, Evaluate(params, True))
    energies, gradients = zip(
        *(
            reference.energy_and_gradient(problem.circuit, problem.hamiltonian, point)
            for point in start_points(params, problem.starts)
        ),
        strict=True,
    )
    assert_close(
        [found.energy, *found.gradient[1:]], [np.mean(energies), *np.mean(gradients, 0)[1:]]
    )


def planned_and_run():
    plan, (_, params) = even_plan(problem_of("open")[0], 1), problem_of("open")
    return [codec.content_hash(codec.encode(plan)), fingerprint(plan, 1, params)]


def test_avx2_makes_the_same_plan_and_gets_the_same_bits():
    assert output_with_avx2("tests.rank.test_even_tour") == planned_and_run()


def a_zero_of(vector):
    """Return what changes an amplitude of the odd half, which the tour's passes zero again."""

    def strike(worker):
        work = worker._state.work
        if (struck := getattr(work, vector)) is not None:
            struck[np.argmin(abs(work.psi[:1000]))] += 1e-7

    return strike


def a_measured_sum(worker):
    worker._state.work.density_sums[40, 3] ^= 1


@pytest.mark.parametrize(("row_bits", "gradient"), [(2, False), (2, True), (0, True)])
@pytest.mark.parametrize(
    "strike",
    [damage.psi_by(1e-8), damage.lam_by(1e-7), a_zero_of("psi"), a_zero_of("lam"), a_measured_sum],
    ids=["psi", "lam", "odd psi", "odd lam", "sum"],
)
def test_damage_between_any_two_passes_is_detected_or_harmless(
    strike, row_bits, gradient, tmp_path
):
    plan, request = planned("closed", row_bits), Evaluate(problem_of("closed")[1], gradient)
    found = damage.strike_at_each_moment(Program(plan, place(plan, 1)), [request], strike, tmp_path)
    assert "in hamiltonian" in dict(found) and not damage.missed(found)


@pytest.mark.parametrize("number", range(4))
def test_a_fit_that_one_rank_gets_wrong_is_detected(number, monkeypatch):
    plan, (_, params) = planned("closed", 2), problem_of("closed")

    def serve(mesh, fit_own=refilling.fit_own):
        def spoiled(*arguments):
            (fit := fit_own(*arguments)).blocks[0].bases[0].within[0, 1, 1] += 1e-13
            return fit

        if mesh.rank == number:
            monkeypatch.setattr(refilling, "fit_own", spoiled)
        Worker(program, mesh, 1, None).handle(Evaluate(params, True))

    program = Program(plan, place(plan, 4))
    with pytest.raises(CorruptionError, match="step's integrals"):
        run_on_mesh(serve, [4])


@pytest.mark.parametrize(("row_bits", "table"), [(2, 0), (2, 1), (2, 3), (0, 0), (0, 1)])
def test_measurements_that_disagree_with_the_energy_are_detected(row_bits, table, monkeypatch):
    def spoiled(sums, to_floats=last_singles.to_floats):
        (values := to_floats(sums))[28 * table] += 1e-6
        return values

    monkeypatch.setattr(last_singles, "to_floats", spoiled)
    with pytest.raises(CorruptionError, match="density matrices"):
        outcome_of(planned("closed", row_bits), 1, Evaluate(problem_of("closed")[1], True))


if __name__ == "__main__":
    print(*planned_and_run())
