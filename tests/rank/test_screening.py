"""A pool's gradient against the NumPy reference, by every way of measuring it."""

from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

import qshard
from benchmarks.workloads.spin_models import ising, xy
from faultlab.rig.workloads import random_molecule
from qshard import chemistry
from qshard.api.inputs import load_operator
from qshard.api.pools import with_pool
from qshard.compiler.growth import grown_plan
from qshard.compiler.planner import make_plan
from qshard.model import reference
from qshard.model.circuit import Circuit, Gate
from qshard.model.problem import Problem
from qshard.placement import placement
from qshard.placement.dealing import deal
from qshard.placement.placement import place
from qshard.rank.answers import answer_all
from qshard.rank.pool_model import LARGEST_AMPLITUDES
from qshard.rank.program import Program
from qshard.rank.queries import Amplitudes, Largest
from qshard.rank.requests import Evaluate, Prepare
from qshard.rank.screening import has_few_amplitudes, neglected_share_after, screen
from qshard.rank.worker import Worker
from tests.support.meshes import run_on_mesh
from tests.support.ranks import run_ranks

LBFGS = qshard.OptimizerSettings("lbfgs")


def molecular(pool, spin_order="interleaved", electrons=(2, 2)):
    molecule = replace(qshard.bundled_molecule("lih"), electrons=electrons)
    circuit = qshard.build_ansatz("adapt", molecule, spin_order).circuit
    problem = Problem(circuit, chemistry.jordan_wigner(molecule, spin_order))
    generators = qshard.build_pool(pool, molecule, spin_order)
    if pool == "pauli":
        generators = Circuit(12, generators.parameters[:150], generators.gates[:150])
    return with_pool(problem, generators, None, LBFGS)


def spin_chain(terms):
    """Its Hamiltonian is quickest in another basis, or complex."""
    hamiltonian = qshard.PauliSum.from_terms(
        (0.3 + 0.1 * k, term.format(k, k + 1)) for k in range(9) for term in terms
    )
    start = qshard.CircuitBuilder(10)
    for qubit in range(10):
        start.ry(0.2 * qubit + 0.1, qubit)
    pool = [
        each.format(k, k + 1) for k in range(9) for each in ("Y{}", "Z{} Y{}", "X{} X{}", "Z{}")
    ]
    pool.append(qshard.PauliSum.from_terms([(0.5, "X0 Y9"), (-0.25, "Y0 Z4 X9")]))
    return with_pool(Problem(start.build(), hamiltonian), pool, None, LBFGS)


def with_phases(problem):
    start = problem.grown(range(0, 60, 5)).circuit
    gates = [replace(gate, angles=(0.7,) * len(gate.angles)) for gate in start.gates]
    gates += [Gate("rz", (qubit,), (0.3 * qubit,)) for qubit in range(12)]
    return replace(problem, circuit=Circuit(12, [], gates))


def hopping(extra):
    """Only the total count is conserved. `extra` adds a phase, or a qubit outside the count."""
    start, pool = qshard.CircuitBuilder(12), qshard.CircuitBuilder(12)
    terms = [(0.4, "X11"), (0.3, "Z0 Z11"), (0.2, "Z3 X11")]
    for k in range(10):
        terms += [(1 + 0.1 * k, f"{p}{k} {p}{k + 1}") for p in "XYZ"]
        pool.single_excitation(pool.parameter(), k, k + 1)
        pool.fermionic_single(-0.5 * pool.parameter(), (k + 3) % 11, k)
        pool.add(extra, [11 if extra == "ry" else k], [pool.parameter()])
    start.x(0).x(3).x(4).x(7).x(10)
    problem = Problem(start.build(), qshard.PauliSum.from_terms(terms))
    return with_pool(problem, pool.build(), None, LBFGS)


def with_imaginary_gates():
    problem = with_phases(molecular("fermionic"))
    pool = problem.adaptation.pool
    gates = [replace(g, name=g.name + "_imag" * (k % 3 > 0)) for k, g in enumerate(pool.gates)]
    return with_pool(problem, replace(pool, gates=gates), None, LBFGS)


def after(start, pool):
    """A start of Clifford gates, which the lowering may mix with the generators."""
    lattice = qshard.heisenberg(8)
    problem = Problem(
        start(qshard.CircuitBuilder(8)).build(), load_operator(lattice, "interleaved")
    )
    return with_pool(problem, qshard.build_pool(pool, lattice), None, LBFGS)


def copied(start):
    return start.x(0).cx(0, 2).cx(2, 4).swap(4, 5).cx(5, 7)


def with_signs(start):
    return start.h(1).z(1).h(1).cx(1, 3).s(3).cz(1, 3).ccx(1, 3, 4).cy(4, 6)


def singlets(start):
    for qubit in range(0, 8, 2):
        start.x(qubit).x(qubit + 1).h(qubit).cx(qubit, qubit + 1)
    return start


def with_parities(model, strings):
    """The pool keeps them too, and the Hamiltonian does not."""
    circuit, hamiltonian = model(12, 1)
    start = circuit.bind(np.linspace(0.3, 1.1, len(circuit.parameters)))
    hamiltonian += qshard.PauliSum.from_terms([(0.3, "Z4"), (0.2, "X11")])
    pool = [
        each.format(k, (k + step) % 12) for k in range(12) for step in (1, 3) for each in strings
    ]
    return with_pool(Problem(start, hamiltonian), pool, None, LBFGS)


CASES = {
    "tapered x": (lambda: with_parities(ising, ["Y{} Z{}", "Y{} Y{}", "X{}"]), "auto", "adjoint"),
    "tapered z": (lambda: with_parities(xy, ["X{} Y{}", "Y{} Y{}", "Z{}"]), "auto", "adjoint"),
    "copied": (lambda: after(copied, "qubit-excitation"), "sector", "adjoint"),
    "copied, full": (lambda: after(copied, "qubit-excitation"), "full", "adjoint"),
    "signs": (lambda: after(with_signs, "qubit-excitation"), "auto", "adjoint"),
    "singlets": (lambda: after(singlets, "qubit-excitation"), "auto", "adjoint"),
    "imaginary": (with_imaginary_gates, "sector", "density"),
    "imaginary, full": (with_imaginary_gates, "full", "adjoint"),
    "complex sector": (lambda: hopping("rz"), "sector", "adjoint"),
    "free qubit": (lambda: hopping("ry"), "sector", "adjoint"),
    "complex densities": (lambda: with_phases(molecular("fermionic")), "sector", "density"),
    "fermionic": (lambda: molecular("fermionic"), "sector", "density"),
    "blocked": (lambda: molecular("fermionic", "blocked"), "sector", "density"),
    "open shell": (lambda: molecular("fermionic", electrons=(3, 1)), "sector", "density"),
    "irrep": (lambda: molecular("fermionic"), "irrep", "density"),
    "irrep, open shell": (lambda: molecular("fermionic", "blocked", (4, 1)), "irrep", "density"),
    "irrep, imaginary": (with_imaginary_gates, "irrep", "density"),
    "irrep, qubit excitations": (lambda: molecular("qubit-excitation"), "irrep", "adjoint"),
    "fermionic, full": (lambda: molecular("fermionic"), "full", "adjoint"),
    "qubit excitations": (lambda: molecular("qubit-excitation"), "sector", "adjoint"),
    "qubit excitations, full": (lambda: molecular("qubit-excitation"), "full", "adjoint"),
    "pauli": (lambda: molecular("pauli"), "auto", "adjoint"),
    "x basis": (lambda: spin_chain(["X{} X{}", "X{}"]), "auto", "adjoint"),
    "complex": (lambda: spin_chain(["X{} Y{}", "Z{} Z{}", "X{}"]), "auto", "adjoint"),
}


def test_a_plan_for_one_rank_has_room_for_more_and_keeps_its_bits():
    molecule = random_molecule("sector", 10, (3, 2))
    circuit = qshard.build_ansatz("adapt", molecule).circuit
    problem = Problem(circuit, chemistry.jordan_wigner(molecule, "interleaved"))
    problem = with_pool(problem, qshard.build_pool("fermionic", molecule), None, LBFGS)
    rng = np.random.default_rng(6)
    chosen = rng.integers(len(problem.adaptation.pool.parameters), size=300).tolist()
    plan = grown_plan(make_plan(problem, 1, storage="sector"), problem, chosen)
    assert place(plan, 3).ownership.ranks == 3
    params = rng.uniform(-1, 1, len(chosen))
    alone, shared = (slopes_on(plan, ranks, problem, params) for ranks in (1, 3))
    assert np.count_nonzero(alone) > len(alone) / 2
    assert alone.tobytes() == shared.tobytes()


def slopes_on(plan, ranks, problem, params, neglected_share=0.0):
    program = Program(plan, place(plan, ranks))

    def serve(mesh):
        worker = Worker(program, mesh, 1, Path())
        worker._forward(params, with_lam=True)
        screened = screen(worker._state, worker._prepared, neglected_share)
        return screened.slopes(problem.adaptation.pool.gates, plan.shape)

    return run_on_mesh(serve, [program.placement.ownership.ranks], threads=1, deadline_s=600)[0]


@pytest.mark.parametrize("case", CASES)
def test_the_pools_gradient_is_right_and_has_the_same_bits_on_any_ranks(case):
    build, storage, kind = CASES[case]
    problem, rng = build(), np.random.default_rng(5)
    count = len(problem.adaptation.pool.parameters)
    chosen, params = rng.integers(count, size=25).tolist(), rng.uniform(-1, 1, 25)
    order = rng.permutation(25)
    plan = make_plan(problem, 2, storage=storage)
    for length in 10, 25:
        plan = grown_plan(plan, problem, chosen[:length], (order[order < length],))
    assert plan.phases["pool"].kind == kind
    assert plan.screening.negated or not case.startswith("tapered")

    alone, *others = (slopes_on(plan, ranks, problem, params) for ranks in (1, 2, 3))
    assert all(each.tobytes() == alone.tobytes() for each in others)
    whole = problem.grown([*chosen, *range(count)], (order, 25 + np.arange(count))).circuit
    _, wanted = reference.energy_and_gradient(
        whole, problem.hamiltonian, np.append(params, np.zeros(count))
    )
    owners, factors = map(np.array, zip(*problem.adaptation.terms, strict=True))
    assert np.abs(wanted[25:]).max() > 0.05
    assert np.abs(np.bincount(owners, factors * alone) - wanted[25:]).max() < 1e-10


@pytest.mark.parametrize("storage", ["sector", "irrep"])
@pytest.mark.parametrize("electrons", [(3, 3), (3, 1), (2, 0)])
def test_an_estimate_is_as_close_as_asked_and_has_the_same_bits_on_any_ranks(electrons, storage):
    problem, rng = molecular("fermionic", electrons=electrons), np.random.default_rng(5)
    chosen = rng.integers(len(problem.adaptation.pool.parameters), size=200).tolist()
    plan = grown_plan(make_plan(problem, 4, storage=storage), problem, chosen)
    params = rng.uniform(-0.05, 0.05, 200)
    exact, errors = slopes_on(plan, 1, problem, params), []
    for share in 0.03, 1e-7:
        alone, *others = (slopes_on(plan, ranks, problem, params, share) for ranks in (1, 3, 4))
        assert all(other.tobytes() == alone.tobytes() for other in others)
        errors.append(np.linalg.norm(alone - exact) / np.linalg.norm(exact))
    assert errors[1] < 1e-4 < errors[0] < 0.3


@pytest.mark.parametrize("ranks", [1, 3])
@pytest.mark.parametrize("angle", [0.0, 1e-7, 1e-3])
def test_the_first_measurement_is_exact_however_light_a_part_of_psi_is(angle, ranks, monkeypatch):
    monkeypatch.setattr("qshard.rank.screening._FEWEST_ESTIMATED_DOUBLES", 0)
    problem, start = molecular("fermionic"), qshard.CircuitBuilder(12).x(0).x(1).x(2).x(3)
    problem = replace(problem, circuit=start.fermionic_double(angle, 10, 11, 0, 1).build())
    plan, params = make_plan(problem, ranks, storage="sector"), np.zeros(0)

    def judge(mesh):
        worker = Worker(Program(plan, place(plan, ranks)), mesh, 1, Path())
        norm = worker._forward(params, with_lam=True).norm
        (largest,) = answer_all(worker._state, norm, (Largest(LARGEST_AMPLITUDES),))
        return has_few_amplitudes(worker._state, largest)

    (is_sparse,) = set(run_on_mesh(judge, [ranks], threads=1, deadline_s=600))
    assert is_sparse == (angle != 1e-7)
    shares = neglected_share_after(np.inf, plan, is_sparse), 0.0
    found, exact = (slopes_on(plan, ranks, problem, params, share) for share in shares)
    np.testing.assert_allclose(found, exact, rtol=0, atol=1e-12)


@pytest.mark.parametrize(
    ("seed", "storage"),
    [(seed, ["auto", "full"][seed % 2]) for seed in range(12)]
    + [(seed, "irrep") for seed in (0, 1, 2, 3, 5, 6)],
)
def test_a_circuit_grows_from_any_clifford_start(seed, storage):
    rng, start = np.random.default_rng(seed), qshard.CircuitBuilder(12).x(0).x(1)
    for name in rng.choice(["x", "cx", "cx", "swap", "cz", "s", "cy", "h"][: 4 + seed % 5], 14):
        start.add(name, rng.permutation(12)[: 1 if len(name) == 1 else 2].tolist())
    problem = with_imaginary_gates() if seed % 3 else molecular("fermionic")
    problem = replace(problem, circuit=start.build())
    chosen = rng.integers(len(problem.adaptation.pool.parameters), size=60).tolist()
    plan = grown_plan(make_plan(problem, 2, storage=storage), problem, chosen)
    params, circuit = rng.uniform(-1, 1, 60), problem.grown(chosen).circuit
    requests = Evaluate(params, True), Prepare(params, queries=(Amplitudes(np.arange(4096)),))
    found, prepared = (each[0].outcome for each in run_ranks(plan, 2, requests))
    gradient = reference.energy_and_gradient(circuit, problem.hamiltonian, params)[1]
    assert np.abs(found.gradient - gradient).max() < 1e-10
    assert np.abs(prepared.answers[0].amplitudes - reference.state(circuit, params)).max() < 1e-10


@pytest.mark.parametrize("start", [copied, with_signs])
def test_the_grown_circuit_has_its_sector_when_it_is_planned_anew(start):
    problem, rng = after(start, "qubit-excitation"), np.random.default_rng(3)
    chosen = rng.integers(len(problem.adaptation.pool.parameters), size=30).tolist()
    circuit, params = problem.grown(chosen).circuit, rng.uniform(-1, 1, 30)
    plan = make_plan(Problem(circuit), 1, storage="sector")
    ((report,),) = run_ranks(plan, 1, [Prepare(params, queries=(Amplitudes(np.arange(256)),))])
    found = report.outcome.answers[0].amplitudes
    assert np.abs(found - reference.state(circuit, params)).max() < 1e-12


def test_a_sector_that_occupies_one_of_its_shards(monkeypatch):
    """One spin is full and the other empty, so there is a single determinant."""
    start, pool = qshard.CircuitBuilder(12), qshard.CircuitBuilder(12)
    for qubit in range(6):
        start.x(qubit)
    for qubit in *range(5), *range(6, 11):
        pool.fermionic_single(pool.parameter(), qubit, qubit + 1)
    for first in 0, 6:
        pool.fermionic_double(pool.parameter(), *range(first, first + 4))
    hamiltonian = qshard.PauliSum.from_terms([(1.0, "Z0"), (0.5, "X0 X1")])
    problem = with_pool(Problem(start.build(), hamiltonian), pool.build(), None, LBFGS)
    plan = make_plan(problem, 4, storage="sector")
    assert plan.phases["pool"].kind == "density" and plan.shape.global_bits
    monkeypatch.setattr(placement, "ownerships", lambda *_, **__: [deal(plan.shape, 1)])
    assert not slopes_on(plan, 1, problem, np.zeros(0)).any()
