"""Half storage gives the whole circuit's numbers, with the same bits on any ranks."""

import platform
import weakref
from functools import cache
from itertools import count

import numpy as np
import pytest

from qshard import codec
from qshard.chemistry import jordan_wigner
from qshard.compiler.planner import Planner, make_plan
from qshard.errors import CorruptionError
from qshard.model import reference
from qshard.model.problem import Problem
from qshard.numerics.checksums import arrays_in, hash_of
from qshard.optimizers.update import initial_state
from qshard.placement.dealing import split
from qshard.placement.placement import place
from qshard.rank import last_singles, orbital_rotation
from qshard.rank.program import Program
from qshard.rank.queries import Amplitudes, Expectations, Largest
from qshard.rank.requests import Evaluate, Prepare, Probe, Step
from qshard.rank.worker import Worker
from tests.compiler import pinned
from tests.support import damage
from tests.support.halves import doubles_then_singles
from tests.support.instruction_sets import output_with_avx2
from tests.support.integrals import random_operator
from tests.support.meshes import run_on_mesh
from tests.support.molecules import hubbard_chain
from tests.support.ranks import outcome_of, run_ranks
from tests.support.sectors import spin_qubits


def assert_close(found, wanted):
    np.testing.assert_allclose(found, wanted, rtol=0, atol=1e-12)


@cache
def problem_of(orbitals, electrons, spin_order="interleaved", repulsion=None):
    """The operator is dense and has no symmetry, or with a `repulsion` is a Hubbard chain's."""
    rng = np.random.default_rng(orbitals)
    circuit = doubles_then_singles(rng, orbitals, electrons, spin_order)
    if repulsion is None:
        operator = random_operator(rng, spin_qubits(orbitals, spin_order))
    else:
        operator = jordan_wigner(hubbard_chain(orbitals, repulsion, electrons), spin_order)
    params = rng.normal(size=len(circuit.parameters))
    params[::4] = 0.0
    return Problem(circuit, operator, (operator,)), params


@pytest.mark.parametrize(
    ("case", "ranks"),
    [
        ((5, (2, 2)), 1),
        ((5, (3, 1), "blocked"), 3),
        ((5, (2, 0)), 1),
        ((4, (4, 2)), 1),
        ((6, (3, 2), "interleaved", 4.0), 5),
        ((5, (2, 2), "blocked", 0.0), 2),
    ],
    ids=str,
)
def test_every_answer_is_that_of_the_whole_circuit(case, ranks):
    problem, params = problem_of(*case)
    circuit, operator = problem.circuit, problem.hamiltonian
    plan, zeros = make_plan(problem, ranks, storage="half"), np.zeros_like(params)
    assert plan.shape.sector.size < 0.7 * plan.whole.shape.sector.size
    psi = reference.state(circuit, params)
    reading = Prepare(params, queries=(Amplitudes(np.arange(len(psi))), Expectations()))
    requests = [Evaluate(zeros, True), reading, Evaluate(params, True, True), Evaluate(params)]
    at_zero, read, found, alone = (own[0].outcome for own in run_ranks(plan, ranks, requests))

    energy, gradient = reference.energy_and_gradient(circuit, operator, params)
    lam = reference.apply_terms(operator, psi)
    assert_close([found.energy, alone.energy, *read.answers[1].values], energy)
    assert_close(found.gradient, gradient)
    assert_close(found.variance, np.linalg.norm(lam - np.vdot(psi, lam) * psi) ** 2)
    assert_close(read.answers[0].amplitudes, psi)
    assert_close(at_zero.gradient, reference.gradient(circuit, operator, zeros))
    one_vector = make_plan(problem, ranks, gradient=False, storage="half")
    assert_close(outcome_of(one_vector, ranks, Evaluate(params)).energy, energy)


def test_a_tour_with_global_bits_on_both_spins_is_refilled_too():
    rng = np.random.default_rng(0)
    problem = Problem(doubles_then_singles(rng, 12, (2, 3)), pinned.molecule(12))
    planner = Planner(problem, storage="half")
    plan = planner._make_plan(split(planner.shapes(1)[0], 2, 2))
    request = Evaluate(rng.normal(size=plan.parameter_count), gradient=True)
    wanted = outcome_of(make_plan(problem, 1, storage="sector"), 1, request)
    assert_close(outcome_of(plan, 4, request).gradient, wanted.gradient)


def test_the_bits_are_the_same_on_any_ranks_and_threads():
    problem, params = problem_of(7, (3, 4))
    plan, request = make_plan(problem, 7, storage="half"), Evaluate(params, True, True)
    settings = (1, {"threads": 3}), (3, {"transport": "tcp"}), (7, {})
    outcomes = (outcome_of(plan, ranks, request, **options) for ranks, options in settings)
    assert len({codec.encode((own.energy, own.variance, own.gradient)) for own in outcomes}) == 1


def fingerprint():
    rng = np.random.default_rng(0)
    last = make_plan(pinned.coupled_cluster(9, 4), 1, storage="half").last_singles
    rotation = orbital_rotation.SinglesRotation(last, 9 * rng.random(80))
    integrals = orbital_rotation.turned(last.integrals, rotation.matrices)
    gradients = orbital_rotation.orbital_gradients(integrals, *last.integrals[1:])
    return hash_of([*integrals, rotation.derivatives(gradients)])


@pytest.mark.skipif(platform.machine() != "x86_64", reason="AVX2 is an x86 instruction set")
def test_avx2_turns_the_integrals_alike():
    assert output_with_avx2("tests.rank.test_half_storage") == [str(fingerprint())]


def test_a_probe_of_the_job_s_own_passes_changes_no_later_result():
    plan = make_plan(pinned.coupled_cluster(9, 4), 1, storage="half")
    request = Evaluate(np.full(plan.parameter_count, 0.3), gradient=True)
    (before,), _, (after,) = run_ranks(plan, 1, [request, Probe(b"", 1000.0), request])
    assert codec.encode(before.outcome) == codec.encode(after.outcome)


@cache
def struck_case(kind):
    problem, params = problem_of(5, (2, 2))
    plan, start = make_plan(problem, 1, storage="half"), initial_state(damage.LBFGS, params)
    requests = {
        "energy": [Evaluate(params)],
        "gradient": [Evaluate(params, True, True)],
        "reading": [Prepare(params, queries=(Largest(3), Expectations()))],
        "saving": [Prepare(params, "a")],
        "later step": [Step(1, damage.LBFGS, start), Step(2, damage.LBFGS)],
    }
    return Program(plan, place(plan, 1)), requests[kind]


@pytest.mark.parametrize("kind", ["energy", "gradient", "reading", "saving"])
@pytest.mark.parametrize(
    "strike", [damage.psi_by(1e-8), damage.negate_an_amplitude, *damage.SUMS.values()]
)
def test_damage_to_an_amplitude_or_a_sum_is_detected_or_harmless(kind, strike, tmp_path):
    assert damage.missed(damage.strike_at_each_moment(*struck_case(kind), strike, tmp_path)) == []


def test_the_last_point_s_tables_are_freed_before_the_next_are_made(tmp_path):
    program, (request,) = struck_case("energy")

    def serve(mesh):
        worker = Worker(program, mesh, 1, tmp_path)
        worker.handle(request)
        state, are_freed = worker._state, []
        tables, turned = weakref.ref(state.sweeps["hamiltonian"]), state.integrals

        def integrals():
            are_freed.append(tables() is None)
            return turned

        state.take_integrals(integrals)
        return are_freed

    assert run_on_mesh(serve, [1]) == [[True, True]]


def a_refilled_weight(worker):
    tables = arrays_in(worker._state.sweeps["hamiltonian"])
    max((table for table in tables if table.dtype.kind == "f"), key=np.size)[...] *= 1.001


def a_turned_integral(worker):
    worker._state.integrals.two_body[1] *= 1.001


def a_stored_integral(worker):
    stored = worker._state.program.plan.last_singles.integrals
    return damage.changed(stored.one_body, (0, 1, 1), 0.01)


def a_single(worker):
    return damage.changed(worker._state.program.plan.last_singles.gates, (-1, 3), -1)


@pytest.mark.parametrize(
    "strike",
    [*damage.DAMAGE.values(), a_refilled_weight, a_turned_integral, a_stored_integral, a_single],
)
def test_damage_to_what_a_step_computes_from_is_detected_or_harmless(strike, tmp_path):
    found = damage.strike_at_each_moment(*struck_case("later step"), strike, tmp_path)
    assert "in singles" in dict(found)
    assert damage.missed(found) == []


@pytest.mark.parametrize(("call", "what"), [(5, "integrals"), (33, "derivatives")])
def test_damage_to_a_half_finished_product_is_detected(call, what, monkeypatch):
    calls = count()

    def damaged_product(left, right, product=orbital_rotation._product):
        return product(left, right) * (1 + 1e-9 * (next(calls) == call))

    monkeypatch.setattr(orbital_rotation, "_product", damaged_product)
    program, (request,) = struck_case("gradient")
    with pytest.raises(CorruptionError, match=what):
        outcome_of(program.plan, 1, request)


def test_density_matrices_that_disagree_with_the_energy_are_detected(monkeypatch):
    def damaged_densities(state, phase, measure=last_singles.measure_densities):
        (densities := measure(state, phase)).two[1, 0, 0, 0, 0] += 1e-7
        return densities

    monkeypatch.setattr(last_singles, "measure_densities", damaged_densities)
    program, (request,) = struck_case("gradient")
    with pytest.raises(CorruptionError, match="density matrices"):
        outcome_of(program.plan, 1, request)


if __name__ == "__main__":
    print(fingerprint())
