"""One value changes in a rank's memory, at every moment of every kind of request."""

from functools import cache
from itertools import count

import numpy as np
import pytest

import qshard
from qshard import codec
from qshard.api.pools import with_pool
from qshard.chemistry import jordan_wigner
from qshard.compiler.planner import make_plan
from qshard.errors import CorruptionError
from qshard.model.problem import Problem
from qshard.optimizers.update import initial_state
from qshard.placement.placement import place
from qshard.rank import answers, saving
from qshard.rank import worker as worker_module
from qshard.rank.program import Program
from qshard.rank.queries import (
    AmplitudeBlock,
    DensityMatrices,
    Expectations,
    Largest,
    Marginals,
    Samples,
)
from qshard.rank.requests import Evaluate, Grow, Prepare, Step
from qshard.rank.seals import arrays_in
from qshard.rank.worker import Worker
from tests.support.meshes import run_on_mesh
from tests.support.operators import random_molecule
from tests.sweeps.hamiltonian.test_encodings import encoded, parity_rows

QUBITS = 12
ADAM, SPSA, LBFGS = map(qshard.OptimizerSettings, ("adam", "spsa", "lbfgs"))


@cache
def problem(storage):
    """The full vector's Hamiltonian needs a change of basis, and the sector's one of signs."""
    rng = np.random.default_rng(0)
    operator = jordan_wigner(random_molecule(rng, QUBITS // 2), "blocked")
    places = rng.permutation(QUBITS).tolist() if storage == "sector" else list(range(QUBITS))
    if storage == "sector":
        masks = operator.x, operator.z
        x, z = (sum((m >> k & 1) << place for k, place in enumerate(places)) for m in masks)
        operator = qshard.PauliSum.from_masks(x, z, operator.coefficients, 0.5)
    else:
        operator = encoded(operator, parity_rows(QUBITS)) + 0.5
    builder = qshard.CircuitBuilder(QUBITS)
    for spin in places[:6], places[6:]:
        for qubit in spin[::2]:
            builder.x(qubit)
        for k in [0, 2, 4, 1, 3] * 3:
            builder.givens(builder.parameter(), spin[k], spin[k + 1])
    return Problem(builder.build(), operator, (operator,), "blocked" if storage == "full" else None)


PARAMS = np.random.default_rng(1).normal(size=30)


@cache
def case(storage, kind):
    """A program, and requests of which the last one is to be struck."""
    given = problem(storage)
    measured = (Expectations(), *[DensityMatrices()] * bool(given.density_matrices))
    block = AmplitudeBlock(np.arange(64), np.arange(64) << 6)
    requests = {
        "energy": [Evaluate(PARAMS)],
        "gradient": [Evaluate(PARAMS, True, True)],
        "analysis": [Prepare(PARAMS, queries=measured)],
        "reading": [Prepare(PARAMS, queries=(Largest(3), Marginals((0, 5)), Samples(9, 1)))],
        "reading on": [Prepare(PARAMS, queries=(block,), reads_on=k > 0) for k in range(2)],
        "saving": [Prepare(PARAMS, "a")],
        "saved step": [Step(1, ADAM, initial_state(ADAM, PARAMS), "a")],
        "probing step": [Step(1, SPSA, initial_state(SPSA, PARAMS)), Step(2, SPSA)],
        "later step": [Step(1, LBFGS, initial_state(LBFGS, PARAMS)), Step(2, LBFGS)],
    }.get(kind)
    if kind == "growth":
        pool = qshard.build_pool("qubit-excitation", qshard.heisenberg(QUBITS))
        given = with_pool(Problem(given.circuit, given.hamiltonian), pool, None, ADAM)
        none = np.zeros(0, np.int64)
        requests = [Grow(PARAMS, codec.encode(given), none, ADAM, initial_state(ADAM, PARAMS))]
    plan = make_plan(given, 1, storage=storage)
    assert kind == "growth" or plan.phases["basis"].passes
    return Program(plan, place(plan, 1)), requests


def strike_at_each_moment(program, requests, damage, folder):
    """For each moment: its name, and whether the damage was detected or changed nothing."""

    def serve(mesh):
        def attempt(due):
            worker = Worker(program, mesh, 1, folder / str(due))
            for request in requests[:-1]:
                worker.handle(request)
            moments, undo = [], []

            def moment(name):
                if len(moments) == due:
                    undo.append(damage(worker))
                moments.append(name)

            def between(patch, owner, name):
                function = getattr(owner, name)

                def wrapped(*arguments, **options):
                    label = arguments[0] if name == "run" else name
                    moment(f"before {label}")
                    result = function(*arguments, **options)
                    moment(f"after {label}")
                    return result

                patch.setattr(owner, name, wrapped)

            with pytest.MonkeyPatch.context() as patch:
                between(patch, worker._state, "run")
                between(patch, saving, "write_shards")
                between(patch, answers, "_read")
                between(patch, worker_module, "update")
                try:
                    moment("at rest")
                    report = worker.handle(requests[-1])
                    found = codec.encode((report.outcome, report.shards, report.optimizer))
                except CorruptionError:
                    found = None
            for each in filter(None, undo):
                each()
            return moments, found

        moments, clean = attempt(-1)
        assert clean
        return [(name, attempt(due)[1] in (None, clean)) for due, name in zip(count(), moments)]

    return run_on_mesh(serve, [1], deadline_s=600)[0]


def changed(array, index, change):
    """Returns what mends it, since tables outlive a worker."""
    before = array[index].copy()
    array[index] = before + change
    return lambda: array.__setitem__(index, before)


def psi_by(change):
    def damage(worker):
        psi = worker._state.work.psi
        psi[np.argmax(abs(psi))] += change

    return damage


KINDS = [
    "energy",
    "gradient",
    "analysis",
    "reading",
    "reading on",
    "saving",
    "saved step",
    "probing step",
    "later step",
    "growth",
]
each_storage = pytest.mark.parametrize("storage", ["full", "sector"])


@each_storage
@pytest.mark.parametrize("kind", KINDS)
def test_a_changed_amplitude_is_detected_or_harmless(storage, kind, tmp_path):
    found = strike_at_each_moment(*case(storage, kind), psi_by(1e-4), tmp_path)
    assert len(found) > 2
    assert [name for name, is_safe in found if not is_safe] == []


@each_storage
@pytest.mark.parametrize("kind", [each for each in KINDS if each not in ("gradient", "later step")])
def test_after_the_circuit_the_least_change_is_detected(storage, kind, tmp_path):
    found = strike_at_each_moment(*case(storage, kind), psi_by(1e-15), tmp_path)
    missed = {name for name, is_safe in found if not is_safe}
    if kind == "saved step":  # The adjoint sweep has a bound of its own.
        missed &= {"before write_shards", "after write_shards"}
    assert missed <= {"before forward", "after forward"}


def negate_an_amplitude(worker):
    psi = worker._state.work.psi
    psi[np.argmax(abs(psi))] *= -1


def test_a_sign_that_flips_while_a_full_vector_changes_its_basis_is_detected(tmp_path):
    found = dict(strike_at_each_moment(*case("full", "energy"), negate_an_amplitude, tmp_path))
    assert found["before basis"] and found["after basis"]


@pytest.mark.xfail(strict=True, reason="without an adjoint sweep, only the norm checks the circuit")
def test_a_sign_that_flips_in_a_forward_sweep_alone_is_detected(tmp_path):
    found = dict(strike_at_each_moment(*case("full", "energy"), negate_an_amplitude, tmp_path))
    assert found["after forward"]


def a_weight(worker):
    tables = arrays_in(worker._state.program.sweeps["hamiltonian"])
    table = max((each for each in tables if each.dtype.kind == "f"), key=np.size)
    return changed(table, np.unravel_index(np.argmax(abs(table)), table.shape), 0.01)


DAMAGE = {
    "parameter": lambda worker: changed(worker._point, 3, 0.01),
    "parameter that is no number": lambda worker: changed(worker._point, 3, np.nan),
    "moment": lambda worker: changed(worker._optimizer.vectors, (1, 3), 0.01),
    "curvature": lambda worker: changed(worker._optimizer.hessian.directions, (0, 0), 0.01),
    "angle": lambda worker: changed(worker._state.work.angles, 3, 0.01),
    "constant": lambda worker: changed(worker._state.program.constants["hamiltonian"], 0, 0.01),
    "weight": a_weight,
}


@each_storage
@pytest.mark.parametrize("what", DAMAGE)
def test_damage_to_what_a_step_computes_from_is_detected_or_harmless(storage, what, tmp_path):
    found = strike_at_each_moment(*case(storage, "later step"), DAMAGE[what], tmp_path)
    assert [name for name, is_safe in found if not is_safe] == []


@pytest.mark.xfail(strict=True, reason="sums are not checked while kernels add to them")
def test_damage_to_the_sum_of_a_derivative_is_detected(tmp_path):
    def damage(worker):
        worker._state.work.angle_sums[3, 4] += 1 << 8

    assert dict(strike_at_each_moment(*case("full", "gradient"), damage, tmp_path))[
        "after backward"
    ]


def test_a_state_that_is_damaged_between_two_stages_is_detected(tmp_path):
    program, _ = case("full", "energy")
    end = len(program.plan.phases["forward"].passes)
    requests = [Prepare(PARAMS), Prepare(PARAMS, start_pass=end, queries=(Largest(3),))]
    assert dict(strike_at_each_moment(program, requests, negate_an_amplitude, tmp_path))["at rest"]
