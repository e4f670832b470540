"""A plan with a grid stays within its bound, and keeps its bits and its checks for damage."""

from itertools import product

import numpy as np
import pytest
from msgspec.structs import replace

from qshard import codec
from qshard.arithmetic.grid_steps import BUDGET
from qshard.compiler.planner import make_plan
from qshard.errors import CorruptionError
from qshard.model import reference
from qshard.model.builder import CircuitBuilder
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.numerics.exact import to_float
from qshard.optimizers.noise import without_noise
from qshard.optimizers.settings import OptimizerSettings
from qshard.placement.passes import sector_gates
from qshard.placement.placement import most_ranks, place
from qshard.rank import evaluation
from qshard.rank.program import Program
from qshard.rank.requests import Evaluate, Prepare
from qshard.rank.worker import Worker
from qshard.sweeps import rounding
from qshard.sweeps.sector.gates import direct
from tests.rank.test_noise import point_after, steps
from tests.rank.test_take_over import Relay
from tests.support import damage
from tests.support.grids import PLANS, RANKS, case, coarsen, rounded
from tests.support.instruction_sets import output_with_avx2
from tests.support.meshes import run_on_mesh
from tests.support.ranks import outcome_of, run_ranks, state_digest
from tests.support.resting import strike_each_number
from tests.support.schedules import allow_tiny_pieces


@pytest.fixture(autouse=True)
def as_if_large(monkeypatch):
    allow_tiny_pieces(monkeypatch)
    monkeypatch.setattr(sector_gates, "_DIRECT_ROUND_DOUBLES", 400)


def numbers_in(outcome):
    return np.array([outcome.energy, *outcome.gradient])


def fingerprint(plan, params, ranks, **options):
    results = run_ranks(plan, ranks, [Evaluate(params, True), Evaluate(params)], **options)
    found = [(own[0].outcome, state_digest(own)) for own in results]
    numbers = [(own.energy, own.gradient, own.rounding_bound, digest) for own, digest in found]
    return codec.content_hash(codec.encode(numbers))


@pytest.mark.parametrize("kind", PLANS)
def test_answers_are_right_and_have_the_same_bits_on_any_ranks(kind):
    problem, params, plain, plan = case(kind)
    found = outcome_of(plan, RANKS, Evaluate(params, True), transport="tcp")
    energy, gradient = reference.energy_and_gradient(problem.circuit, problem.hamiltonian, params)
    assert BUDGET / 1000 < found.rounding_bound <= BUDGET
    np.testing.assert_allclose(numbers_in(found), [energy, *gradient], rtol=0, atol=BUDGET)
    unrounded = outcome_of(plain, RANKS, Evaluate(params, True))
    assert unrounded.rounding_bound == 0
    assert 0 < abs(numbers_in(found) - numbers_in(unrounded)).max() <= found.rounding_bound
    wanted = fingerprint(plan, params, RANKS, transport="tcp")
    for ranks, options in [
        (1, {"threads": 3}),
        (3, {"transport": "tcp"}),
        (7, {"machines": [4, 3]} if most_ranks(plan) >= 7 else {}),
        (16, {}),
    ]:
        assert fingerprint(plan, params, ranks, **options) == wanted


def test_the_cases_round_at_every_kind_of_place():
    places = set()
    for kind in PLANS:
        for name, phase in case(kind)[3].phases.items():
            for own in phase.roundings or ():
                stored = phase.passes[own.index]
                places.add((name, own.is_inside, bool(stored.exchanged_axes), own.vectors))
                places.add(type(stored).__name__)
    assert places >= {
        *[("forward", is_inside, is_inside, (0,)) for is_inside in (False, True)],
        *[("backward", is_inside, True, (0, 1)) for is_inside in (False, True)],
        *[("hamiltonian", False, False, vectors) for vectors in ((1,), (0, 1))],
        ("hamiltonian", True, False, (1,)),
        *("DropPass", "BandPass", "RotatedPass", "RotatedRowsPass", "LentPass", "TilePass"),
    }


def test_the_bits_are_the_same_without_avx512():
    assert output_with_avx2(__name__) == fingerprints()


def fingerprints():
    return [fingerprint(case(kind)[3], case(kind)[1], 2) for kind in ("layers", "uccsd")]


@pytest.mark.parametrize("kind", ["layers", "uccsd", "late terms", "lent"])
def test_a_step_goes_on_from_every_pause_point(kind, tmp_path):
    _, params, _, plan = case(kind)
    program, request = Program(plan, place(plan, 2)), Evaluate(params, True)

    def serve(mesh):
        relay = Relay(program, mesh, tmp_path)
        return relay.handle(request).outcome, relay.handovers

    (outcome, handovers), _ = run_on_mesh(serve, [2], deadline_s=600, transport="tcp")
    unbroken = outcome_of(plan, RANKS, request)
    assert handovers > 5 and outcome.rounding_bound == unbroken.rounding_bound
    assert numbers_in(outcome).tobytes() == numbers_in(unbroken).tobytes()


@pytest.mark.parametrize("kind", ["layers", "late terms", "doubled"])
def test_a_variance_is_measured_with_no_grid_and_changes_no_bit_of_the_rest(kind):
    _, params, plain, plan = case(kind)
    both, alone = (outcome_of(plan, 2, Evaluate(params, True, asked)) for asked in (True, False))
    assert both.variance == outcome_of(plain, 2, Evaluate(params, True, True)).variance
    assert codec.encode(replace(both, variance=None)) == codec.encode(alone)


@pytest.mark.parametrize("kind", ["layers", "uccsd", "even"])
def test_a_state_has_one_digest_whatever_is_asked_of_it(kind):
    _, params, _, plan = case(kind)
    requests = [Prepare(params), Evaluate(params), Evaluate(params, True)]
    assert len(set(map(state_digest, run_ranks(plan, 2, requests)))) == 1


def strikes(plan, request, change, folder):
    """Change the largest value before each rounding in turn. Count what is detected, and missed."""
    program = Program(plan, place(plan, 1))

    def attempt(due, mesh):
        worker, seen, round_rows = Worker(program, mesh, 1, folder), [], rounding._round_rows

        def struck(work, values, *others):
            seen.append(values)
            if len(seen) == due:
                change(values, int(abs(values).argmax()), worker._state)
            return round_rows(work, values, *others)

        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(rounding, "_round_rows", struck)
            try:
                return codec.encode(worker.handle(request).outcome), len(seen)
            except CorruptionError:
                return None, 0

    def serve(mesh):
        clean, count = attempt(0, mesh)
        found = [attempt(due, mesh)[0] for due in range(1, count + 1, -(-count // 30))]
        return found.count(None), len(found) - found.count(None) - found.count(clean)

    return run_on_mesh(serve, [1], deadline_s=600)[0]


def by_the_promised_size(length, values, index, state):
    """Each case is a row of the promises' table. H psi will have this `length`."""
    work = state.work
    if np.shares_memory(values, work.psi):
        values[index] += 1.01e-10
    elif state.timeline.entered[-1][0] == "hamiltonian":
        values[index] += 1.01e-10 * length
    else:
        whole = work.lam + to_float(work.energy_sum) * work.psi
        index = abs(whole).argmax()
        values[index] += 1.01e-10 * length**2 / (2 * whole[index])


@pytest.mark.parametrize("kind", ["layers", "uccsd", "even", "product"])
def test_damage_of_the_promised_size_just_before_a_rounding_is_detected(
    kind, tmp_path, monkeypatch
):
    (_, params, _, plan), lengths = case(kind), []

    def centre_lam(state, mean, spread, centre=evaluation.centre_lam):
        lengths.append(np.hypot(mean, spread))
        centre(state, mean, spread)

    def change(*arguments):
        by_the_promised_size(lengths[0], *arguments)

    monkeypatch.setattr(evaluation, "centre_lam", centre_lam)
    detected, missed = strikes(plan, Evaluate(params, True), change, tmp_path)
    assert detected >= 5 and not missed


@pytest.mark.parametrize("kind", ["layers", "uccsd", "visits"])
def test_a_last_bit_of_psi_that_rounding_would_erase_is_still_detected(kind, tmp_path):
    def last_bit(values, index, _):
        values[index] = np.nextafter(values[index], 2)

    _, params, _, plan = case(kind)
    detected, missed = strikes(plan, Evaluate(params), last_bit, tmp_path)
    assert detected >= 2 and not missed


@pytest.mark.parametrize("times", [-2, 1], ids=["forward", "adjoint"])
def test_a_last_bit_of_a_rounded_copy_is_detected(times, monkeypatch):
    (_, params, _, plan), struck = case("uccsd"), []

    def pack_half(*arguments, pack=direct.pack_half):
        pack(*arguments)
        *_, copies, step, own, _ = arguments
        if step and own == times and copies.any() and not struck:
            struck.append(index := abs(copies).argmax())
            copies[index] = np.nextafter(copies[index], 2)

    monkeypatch.setattr(direct, "pack_half", pack_half)
    with pytest.raises(CorruptionError):
        outcome_of(plan, 1, Evaluate(params, True))


@pytest.mark.parametrize("kind", ["layers", "late terms"])
def test_damage_at_any_moment_is_detected(kind, tmp_path):
    _, params, _, plan = case(kind)
    program, requests = Program(plan, place(plan, 1)), [Evaluate(params, True)]
    for change in damage.psi_by(1.01e-10), damage.lam_by(1e-7):
        assert not damage.missed(damage.strike_at_each_moment(program, requests, change, tmp_path))


@pytest.mark.parametrize("moves", [None, "handover"])
def test_no_number_of_a_grid_rests_without_a_checksum(moves, tmp_path):
    problem, params = damage.problem("sector"), damage.PARAMS
    plan = rounded(problem := Problem(problem.circuit, problem.hamiltonian), make_plan(problem, 2))
    requests = steps(OptimizerSettings("adam"), params, 2)
    missed, detected = strike_each_number(Program(plan, place(plan, 1)), requests, tmp_path, moves)
    assert detected > 5 and not missed, missed


def test_a_watch_for_damage_sees_none_in_roundings(monkeypatch, tmp_path):
    coarsen(monkeypatch)
    _, params, _, plan = case("layers")
    program = Program(plan, place(plan, RANKS))

    def serve(mesh):
        worker = Worker(program, mesh, 1, tmp_path, is_watched=True)
        worker.handle(Evaluate(params, True))
        return worker._state.watch._has_changed

    assert not any(run_on_mesh(serve, [RANKS], transport="tcp"))


@pytest.mark.parametrize("name", ["adam", "lbfgs"])
def test_an_angle_that_a_symmetry_holds_stays_at_0(name, monkeypatch):
    """H and the last gates conserve the total Z, so the derivatives of a turn about it cancel."""
    builder = CircuitBuilder(qubits := 12)
    held = builder.parameter()
    for qubit in range(qubits):
        builder.ry(builder.parameter(), qubit).rx(builder.parameter(), qubit).rz(held, qubit)
    for reach, qubit in product((1, 5), range(qubits)):
        builder.givens(builder.parameter(), qubit, (qubit + reach) % qubits)
    bonds = [(1.0, f"{p}{k} {p}{(k + 1) % qubits}") for k in range(qubits) for p in "XYZ"]
    problem = Problem(builder.build(), PauliSum.from_terms(bonds))
    plan = rounded(problem, make_plan(problem, RANKS))
    params = np.linspace(0, 2, plan.parameter_count)
    coarsen(monkeypatch)
    noise = outcome_of(plan, 2, Evaluate(params, True)).gradient[:1]
    assert without_noise(noise, 36.0, qubits, 0.0).all(), "ordinary rounding would explain it"
    point = point_after(plan, 2, steps(OptimizerSettings(name, gradient_tolerance=0.0), params))
    assert point[0] == 0 and (point != params)[1:].all()


@pytest.mark.parametrize("history", [None, 10])
def test_lbfgs_converges_as_far_and_as_soon_as_without_a_grid(history, tmp_path):
    """The variance stays large and the energy small, so the grid's noise hides the last falls."""
    builder, terms = CircuitBuilder(qubits := 10), []
    for one, other in ((qubit, (qubit + 1) % qubits) for qubit in range(qubits)):
        builder.ry(builder.parameter(), one)
        terms += [(-0.01, f"Z{one}"), (-0.02, f"X{one}")]
        terms += [(1.0, f"Y{one} Y{other}"), (0.005, f"Z{one} Z{other}")]
    problem = Problem(builder.build(), PauliSum.from_terms(terms))
    settings = OptimizerSettings("lbfgs", gradient_tolerance=1e-10, history=history)

    def steps_until_converged(plan):
        def serve(mesh):
            worker = Worker(Program(plan, place(plan, 1)), mesh, 1, tmp_path)
            for request in steps(settings, np.linspace(0.1, 0.5, qubits), 60):
                if (outcome := worker.handle(request).outcome).converged:
                    break
            return request.step, outcome

        count, outcome = run_on_mesh(serve, [1], deadline_s=600)[0]
        assert outcome.converged and outcome.gradient_norm < settings.gradient_tolerance
        return count

    plain = make_plan(problem, 2)
    assert steps_until_converged(rounded(problem, plain)) <= steps_until_converged(plain) + 3


if __name__ == "__main__":
    print(*fingerprints())
