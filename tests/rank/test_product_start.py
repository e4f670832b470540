"""A circuit whose first gates keep the spins apart starts at their product."""

from functools import cache

import numpy as np
import pytest
from msgspec.structs import replace

from qshard.chemistry import build_ansatz, jordan_wigner
from qshard.compiler.planner import Planner, make_plan
from qshard.compiler.sector import product_start
from qshard.compiler.space_planner import planner_for
from qshard.errors import CorruptionError
from qshard.kernels.sector import products
from qshard.kernels.team import Team
from qshard.model import reference
from qshard.model.builder import CircuitBuilder
from qshard.model.loss import LossForm
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.placement.dealing import split
from qshard.placement.placement import place
from qshard.rank.loss_terms import LossTerms, TargetState
from qshard.rank.program import Program
from qshard.rank.queries import AllAmplitudes
from qshard.rank.requests import Evaluate, Prepare
from qshard.sweeps.sector.product import FactorSweeps
from tests.compiler.pinned import coupled_cluster, jastrow
from tests.rank.test_spin_swaps import answers
from tests.support import damage
from tests.support.molecules import random_molecule
from tests.support.ranks import outcome_of, run_ranks


def separate_spins(fermionic, between=lambda builder: None):
    """Real singles and a double within each spin, then `between`, more singles, and a join."""
    builder, single = CircuitBuilder(12), "fermionic_single" if fermionic else "single_excitation"
    for qubit in 0, 1, 2, 3, 5:
        builder.x(qubit)
    for hops in [(1, 2), (2, 3), (0, 4), (1, 5)], [(3, 4), (0, 1), (2, 5)]:
        for spin in 0, 1:
            for p, q in hops:
                builder.add(single, [2 * p + spin, 2 * q + spin], [builder.parameter()])
        between(builder)
    if fermionic:
        builder.fermionic_double(builder.parameter(), 0, 2, 6, 10)
    builder.fermionic_double(builder.parameter(), 0, 1, 8, 9)
    builder.fermionic_single(builder.parameter(), 1, 9)
    return builder.build()


@cache
def problem_of(kind):
    rng = np.random.default_rng(len(kind))
    molecule = random_molecule(rng, 6, (2, 3) if kind != "lucj" else (3, 3))
    order = "blocked" if kind == "blocked open shell" else "interleaved"
    if kind in ("fermionic", "without strings"):
        circuit = separate_spins(kind == "fermionic")
    elif kind == "nothing but a product":
        circuit = jastrow(6, layers=1, electrons=5).circuit
    else:
        circuit = build_ansatz("lucj", molecule, spin_order=order).circuit
    problem = Problem(circuit, 0.1 * jordan_wigner(molecule, order))
    return problem, rng.uniform(-3, 3, len(circuit.parameters))


def factored(problem, bits=(0, 0), gradient=True):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(product_start, "_pays", lambda *_: True)
        planner = Planner(problem, gradient=gradient, storage="sector")
        return planner._make_plan(split(planner.shapes(1)[0], *bits))


@cache
def planned(kind, bits=(2, 0)):
    return factored(problem_of(kind)[0], bits)


@pytest.mark.parametrize(
    ("kind", "bits"),
    [
        ("lucj", (2, 0)),
        ("lucj", (1, 1)),
        ("blocked open shell", (1, 1)),
        ("fermionic", (1, 1)),
        ("without strings", (2, 0)),
        ("nothing but a product", (1, 1)),
    ],
)
def test_answers_are_right_and_have_the_same_bits_on_any_ranks(kind, bits):
    (problem, params), plan = problem_of(kind), planned(kind, bits)
    assert all(len(factor.passes[0].rotations) for factor in plan.product.factors)
    assert any(plan.product.signs) == (kind not in ("blocked open shell", "without strings"))
    found = answers(plan, 4, params)
    energy, gradient = reference.energy_and_gradient(problem.circuit, problem.hamiltonian, params)
    variance = answers(make_plan(problem, 1), 1, params)[0]
    np.testing.assert_allclose(found, [variance, energy, *gradient], rtol=0, atol=1e-12)
    for ranks, threads in (1, 3), (3, 2):
        other = answers(plan, ranks, params, threads=threads, transport="tcp")
        assert other.tobytes() == found.tobytes()


def test_the_state_has_the_right_signs_and_phase():
    problem, params = problem_of("lucj")
    plan = factored(Problem(problem.circuit), (1, 1))
    (found,) = outcome_of(plan, 3, Prepare(params, queries=(AllAmplitudes(),))).answers
    assert plan.product
    wanted = reference.state(problem.circuit, params)
    np.testing.assert_allclose(found.values, wanted, rtol=0, atol=1e-14)


@pytest.mark.parametrize("scale", [1e-12, 1e9])
def test_the_contraction_keeps_its_digits_in_any_unit(scale):
    problem, params = problem_of("fermionic")
    plan = factored(Problem(problem.circuit, scale * problem.hamiltonian))
    wanted = reference.energy_and_gradient(problem.circuit, problem.hamiltonian, params)[1]
    found = outcome_of(plan, 1, Evaluate(params, True)).gradient / scale
    np.testing.assert_allclose(found, wanted, rtol=0, atol=1e-13)


def test_rows_that_are_longer_than_a_ticket(monkeypatch):
    hops = [(1 + p / 8, f"{a}{p} Z{p + 1} {a}{p + 2}") for p in range(24) for a in "XY"]
    problem = Problem(jastrow(13).circuit, PauliSum.from_terms(hops))
    plan, params = factored(problem), np.linspace(-3, 3, len(problem.circuit.parameters))
    assert plan.product.factors[0].shape.sector.size > products.TICKET_COLUMNS
    monkeypatch.setattr(product_start, "_pays", lambda *_: False)
    found, wanted = (
        outcome_of(own, 1, Evaluate(params, True), threads=2)
        for own in (plan, make_plan(problem, 1, storage="sector"))
    )
    np.testing.assert_allclose(found.gradient, wanted.gradient, rtol=0, atol=1e-13)
    assert np.abs(wanted.gradient[:100]).max() > 0.01


def test_signs_that_no_cz_gates_account_for_get_no_product():
    circuit = separate_spins(True, lambda builder: builder.cz(2, 5))
    assert not factored(Problem(circuit, problem_of("fermionic")[0].hamiltonian)).product


def test_the_planner_takes_a_product_only_where_it_pays():
    assert make_plan(Problem(jastrow(15).circuit), 1, storage="auto").product
    assert not make_plan(Problem(jastrow(9).circuit), 1, storage="sector").product
    assert not make_plan(Problem(coupled_cluster(15, 7).circuit), 1, storage="auto").product


@pytest.mark.parametrize("struck", [damage.lam_by(1e-7), damage.psi_by(1e-8)], ids=["lam", "psi"])
def test_damage_between_any_two_passes_is_detected(struck, tmp_path):
    plan, request = planned("fermionic", (0, 0)), Evaluate(problem_of("fermionic")[1], True)
    found = damage.strike_at_each_moment(Program(plan, place(plan, 1)), [request], struck, tmp_path)
    assert not damage.missed(found)


@pytest.mark.parametrize(
    ("kernel", "array"),
    [
        (products.write_product, lambda given: given[3][0]),
        (products.contract_product, lambda given: given[3][1]),
        (products.contract_product, lambda given: given[-1]),
    ],
    ids=["a factor", "a factor in the adjoint", "a sum"],
)
def test_the_last_bit_of_a_factor_or_of_a_sum_is_checked(kernel, array, monkeypatch):
    run = Team.run

    def damaging(self, called, *arguments, **options):
        run(self, called, *arguments, **options)
        if called is kernel:
            array(arguments).view(np.int64)[1] ^= 1

    monkeypatch.setattr(Team, "run", damaging)
    with pytest.raises(CorruptionError):
        outcome_of(planned("fermionic", (0, 0)), 1, Evaluate(problem_of("fermionic")[1], True))


@pytest.mark.parametrize("vector", ["psi", "lam"])
def test_damage_to_a_factor_that_is_being_undone_is_detected(vector, monkeypatch):
    undo = FactorSweeps.undo

    def damaging(self, own, lam):
        struck = lam if vector == "lam" else own.psi
        struck[np.argmax(abs(struck))] += 1e-8
        undo(self, own, lam)

    monkeypatch.setattr(FactorSweeps, "undo", damaging)
    with pytest.raises(CorruptionError):
        outcome_of(planned("fermionic", (0, 0)), 1, Evaluate(problem_of("fermionic")[1], True))


def test_a_loss_its_target_and_the_metric_start_at_products_too(monkeypatch):
    problem, params = problem_of("lucj")
    other, angles = jastrow(6).circuit, np.linspace(-1, 1, len(jastrow(6).circuit.parameters))
    problem = replace(problem, loss=LossForm(1, (other,), has_variance=True))
    terms = LossTerms(0.7, 0.3, (30.0,), (TargetState(angles, 0),))
    requests = [Evaluate(params, True, loss=terms), Evaluate(params, True, directions=params[None])]

    def numbers(pays):
        monkeypatch.setattr(product_start, "_pays", lambda *_: pays)
        plan = planner_for(problem, None, gradient=True, storage="sector").plan(2)
        assert len(plan.products) == 2 * pays and not plan.doubles_own_terms
        loss, metric = (reports[0].outcome for reports in run_ranks(plan, 2, requests))
        return np.concatenate([[loss.energy], loss.gradient, metric.products.ravel()])

    np.testing.assert_allclose(numbers(True), numbers(False), rtol=0, atol=1e-10)
