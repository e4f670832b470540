"""Every kind of request, and ways to change one value in a rank's memory while it is served."""

from functools import cache, partial

import numpy as np
import pytest

import qshard
from qshard import codec
from qshard.api.pools import with_pool
from qshard.chemistry import jordan_wigner
from qshard.compiler.planner import make_plan
from qshard.errors import CorruptionError
from qshard.model.problem import Problem
from qshard.numerics.checksums import arrays_in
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
from qshard.rank.worker import Worker
from tests.support.meshes import run_on_mesh
from tests.support.operators import random_molecule
from tests.support.rotating import is_rotated, rotated_plan
from tests.sweeps.hamiltonian.test_encodings import encoded, parity_rows

QUBITS = 12
ADAM, SPSA, LBFGS = map(qshard.OptimizerSettings, ("adam", "spsa", "lbfgs"))


@cache
def problem(storage, in_order=False):
    """The full vector's Hamiltonian needs a change of basis, and the sector's one of signs."""
    rng = np.random.default_rng(0)
    operator = jordan_wigner(random_molecule(rng, QUBITS // 2), "blocked")
    places = rng.permutation(QUBITS).tolist() if storage == "sector" else list(range(QUBITS))
    places = sorted(places) if in_order else places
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
def case(storage, kind, ranks=1):
    """A program, and requests of which the last one is to be struck."""
    given = problem("sector", kind == "growth") if storage == "rotated" else problem(storage)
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
    if storage == "rotated":
        plan = rotated_plan(given, (ranks - 1).bit_length())
        assert is_rotated(plan)
    else:
        plan = make_plan(given, ranks, storage=storage)
    assert kind == "growth" or plan.phases["basis"].passes
    return Program(plan, place(plan, ranks)), requests


def attempt(program, requests, damage, folder, due, mesh):
    """The names of the last rank's moments, and this rank's report as bytes.

    The last rank is damaged at the moment with the number `due`.
    """
    worker = Worker(program, mesh, 1, folder / str(due))
    state, moments, undo = worker._state, [], []
    for request in requests[:-1]:
        worker.handle(request)

    def moment(name):
        if len(moments) == due and mesh.rank == mesh.ranks - 1:
            undo.append(damage(worker))
        moments.append(name)

    def between(owner, name, label=lambda *_: None):
        function = getattr(owner, name)

        def wrapped(*arguments, **options):
            moment(f"before {label(*arguments) or name}")
            result = function(*arguments, **options)
            moment(f"after {label(*arguments) or name}")
            return result

        patch.setattr(owner, name, wrapped)

    def one_at_a_time(phase, start, stop, *others, run_passes=state.executor._run_passes):
        for number in range(start, stop):
            moment(f"in {phase}")
            run_passes(phase, number, number + 1, *others)

    try:
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(state.executor, "_run_passes", one_at_a_time)
            between(state, "run", lambda phase, *_: phase)
            between(state.executor, "_start_remap", lambda *_: "remap")
            between(saving, "write_shards")
            between(answers, "_read")
            between(worker_module, "update")
            moment("at rest")
            report = worker.handle(requests[-1])
    finally:
        for each in filter(None, undo):
            each()
    return moments, codec.encode((report.outcome, report.shards, report.optimizer))


def strike_at_each_moment(program, requests, damage, folder):
    """For each moment of one rank: its name, and whether the damage was detected or harmless."""

    def serve(mesh):
        def is_safe(due):
            try:
                return attempt(program, requests, damage, folder, due, mesh)[1] == clean
            except CorruptionError:
                return True

        moments, clean = attempt(program, requests, damage, folder, -1, mesh)
        return [(name, is_safe(due)) for due, name in enumerate(moments)]

    return run_on_mesh(serve, [1], deadline_s=600)[0]


def strike_one_of_several(program, requests, damage, folder, machines, chosen):
    """Likewise for the last rank of these machines, at the moments that `chosen` picks by name."""

    def reports(due):
        serve = partial(attempt, program, requests, damage, folder, due)
        return zip(*run_on_mesh(serve, machines, deadline_s=600), strict=True)

    def is_safe(due):
        try:
            return [*reports(due)][1] == clean
        except CorruptionError:
            return True

    (*_, moments), clean = reports(-1)
    return [(moments[due], is_safe(due)) for due in chosen(moments)]


def missed(found):
    return [name for name, is_safe in found if not is_safe]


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


def negate_an_amplitude(worker):
    psi = worker._state.work.psi
    psi[np.argmax(abs(psi))] *= -1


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


def lam_by(change):
    def damage(worker):
        if (lam := worker._state.work.lam) is not None:
            lam[np.argmax(abs(lam))] += change

    return damage


def a_density(worker):
    work = worker._state.work
    if work.densities:
        work.densities.one[0, 0, 0, 0, 0, 0] += 1 << 40
    elif len(work.density_sums):
        work.density_sums[0, 4] += 1 << 8


def a_sum(name, limb=4):
    def damage(worker):
        sums = getattr(worker._state.work, name)
        sums.reshape(-1, sums.shape[-1])[-1, limb] ^= 1 << 8

    return damage


SUMS = {
    "derivative": a_sum("angle_sums"),
    "check word": a_sum("angle_sums", -1),
    "energy": a_sum("energy_sum"),
    "density": a_density,
}
