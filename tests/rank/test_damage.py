"""One value changes in a rank's memory, at every moment of every kind of request."""

import itertools
import threading
import time
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

from qshard.chemistry import jordan_wigner
from qshard.compiler.planner import make_plan
from qshard.errors import CorruptionError
from qshard.kernels.gates.passes import run_passes
from qshard.kernels.hamiltonian.electrons import apply_excitations
from qshard.kernels.hamiltonian.paulis import apply_paulis
from qshard.kernels.rotated.trips import run_trips
from qshard.kernels.sector.gates.passes import run_gate_passes
from qshard.kernels.sector.molecular.opposite_spins import apply_opposite_spins
from qshard.kernels.state.digest import checksum_of
from qshard.kernels.team import _FINISHED, Team
from qshard.model.builder import CircuitBuilder
from qshard.model.problem import Problem
from qshard.placement.placement import place
from qshard.rank import outside_sector
from qshard.rank.program import Program
from qshard.rank.queries import DensityMatrices, Largest
from qshard.rank.requests import Evaluate, Prepare
from qshard.rank.worker import Worker
from qshard.sweeps.gates.launch import GateSweep
from qshard.sweeps.sector.molecular.rotated import RotatedSweep
from tests.rank import test_rotated_vector as rotated_vector
from tests.support.damage import (
    DAMAGE,
    KINDS,
    PARAMS,
    SUMS,
    case,
    missed,
    negate_an_amplitude,
    psi_by,
    strike_at_each_moment,
)
from tests.support.meshes import run_on_mesh
from tests.support.operators import random_molecule
from tests.support.random_problems import random_circuit, random_params, random_pauli_sum
from tests.support.ranks import outcome_of
from tests.support.sectors import conserving_circuit, spin_qubits

each_storage = pytest.mark.parametrize("storage", ["full", "sector", "rotated"])


@each_storage
@pytest.mark.parametrize("kind", KINDS)
def test_a_changed_amplitude_is_detected_or_harmless(storage, kind, tmp_path):
    found = strike_at_each_moment(*case(storage, kind), psi_by(1e-4), tmp_path)
    assert len(found) > 2
    assert missed(found) == []


@each_storage
@pytest.mark.parametrize("kind", [each for each in KINDS if each not in ("gradient", "later step")])
def test_without_an_adjoint_sweep_the_least_change_is_detected(storage, kind, tmp_path):
    found = strike_at_each_moment(*case(storage, kind), psi_by(1e-15), tmp_path)
    names = set(missed(found))
    if kind == "saved step":  # The adjoint sweep has a bound of its own.
        names = {name for name in names if name.endswith(("write_shards", "forward"))}
    assert not names


def test_a_sign_that_flips_while_a_full_vector_changes_its_basis_is_detected(tmp_path):
    found = dict(strike_at_each_moment(*case("full", "energy"), negate_an_amplitude, tmp_path))
    assert found["before basis"] and found["after basis"]


@each_storage
@pytest.mark.parametrize("what", DAMAGE)
def test_damage_to_what_a_step_computes_from_is_detected_or_harmless(storage, what, tmp_path):
    found = strike_at_each_moment(*case(storage, "later step"), DAMAGE[what], tmp_path)
    assert missed(found) == []


def test_a_state_that_is_damaged_between_two_stages_is_detected(tmp_path):
    program, _ = case("full", "energy")
    end = len(program.plan.phases["forward"].passes)
    requests = [Prepare(PARAMS), Prepare(PARAMS, start_pass=end, queries=(Largest(3),))]
    assert dict(strike_at_each_moment(program, requests, negate_an_amplitude, tmp_path))["at rest"]


@each_storage
@pytest.mark.parametrize("kind", KINDS)
def test_a_flipped_sign_is_detected_or_harmless(storage, kind, tmp_path):
    found = strike_at_each_moment(*case(storage, kind), negate_an_amplitude, tmp_path)
    assert missed(found) == []


@each_storage
@pytest.mark.parametrize("kind", ["energy", "gradient", "analysis", "later step", "growth"])
@pytest.mark.parametrize("what", SUMS)
def test_damage_to_a_sum_is_detected_or_harmless(storage, kind, what, tmp_path):
    assert missed(strike_at_each_moment(*case(storage, kind), SUMS[what], tmp_path)) == []


@each_storage
def test_a_sign_of_h_psi_that_flips_while_a_pool_is_measured_is_detected(storage, tmp_path):
    def negate(worker):
        worker.vectors[1][np.argmax(abs(worker.vectors[1]))] *= -1

    assert missed(strike_at_each_moment(*case(storage, "growth"), negate, tmp_path)) == []


def test_damage_to_the_sums_of_a_sector_s_density_matrices_is_detected(tmp_path):
    rng = np.random.default_rng(0)
    circuit = conserving_circuit(rng, spin_qubits(4), [2, 2], 30, 9)
    plan = make_plan(Problem(circuit, None, (), "interleaved"), 1, storage="sector")
    request = Prepare(random_params(rng, circuit), queries=(DensityMatrices(),))
    program = Program(plan, place(plan, 1))
    assert missed(strike_at_each_moment(program, [request], SUMS["density"], tmp_path)) == []


@each_storage
def test_damage_to_a_table_that_was_built_on_first_use_is_detected(storage, tmp_path):
    def negate_the_start(worker):
        worker._state.start_of("forward")[1][:] *= -1

    found = strike_at_each_moment(*case(storage, "reading on"), negate_the_start, tmp_path)
    assert missed(found) == []
    program, (reading,) = case(storage, "reading")
    largest = Prepare(PARAMS / 2, queries=(Largest(3),))
    found = strike_at_each_moment(program, [reading, largest], negate_the_start, tmp_path / "b")
    assert missed(found) == []


@each_storage
def test_damage_to_the_sines_and_cosines_of_a_sweep_is_detected(storage, monkeypatch):
    def run_after_damage(team, kernel, *arguments, run=Team.run, **options):
        if kernel in (run_passes, run_gate_passes):
            factors = next(a for a in arguments if np.ndim(a) == 2 and a.dtype == float)
            factors[:, 1] *= -1
        run(team, kernel, *arguments, **options)

    monkeypatch.setattr(Team, "run", run_after_damage)
    with pytest.raises(CorruptionError, match="sines"):
        outcome_of(case(storage, "energy")[0].plan, 1, Evaluate(PARAMS))


@pytest.mark.parametrize(
    ("factor", "kind", "work"),
    [
        (-1, "gradient", Evaluate(PARAMS, gradient=True)),
        (1 + 1e-4, "reading", Prepare(PARAMS, queries=(Largest(3),))),
    ],
)
def test_damage_in_the_tile_of_a_thread_is_detected_by_a_gradient_or_the_norm(
    monkeypatch, factor, kind, work
):
    """No test can reach into the kernel, so this makes the change that it would write and sum."""
    factors = [factor]

    def run_then_damage(sweep, vectors, *arguments, run=GateSweep.run):
        result = run(sweep, vectors, *arguments)
        if factors:
            largest = vectors.psi[np.argmax(abs(vectors.psi)) :][:1]
            damaged = factors.pop() * largest
            vectors.checksum[:] += checksum_of(damaged) - checksum_of(largest)
            largest[:] = damaged
        return result

    plan = case("full", kind)[0].plan
    monkeypatch.setattr(GateSweep, "run", run_then_damage)
    with pytest.raises(CorruptionError):
        outcome_of(plan, 1, work)


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="only doing all work twice would show it"
)
@pytest.mark.parametrize("factors", [(-1.0, 1.0), (1.0, 0.0)], ids=["sign", "small value"])
def test_damage_in_the_tile_of_a_thread_that_keeps_the_norm_is_detected(factors, monkeypatch):
    builder = CircuitBuilder(6)
    plan = make_plan(Problem(builder.ry(builder.parameter(), 0).build()), 1)

    def run_then_damage(sweep, work, *arguments, run=GateSweep.run):
        run(sweep, work, *arguments)
        places = np.argsort(-abs(work.psi))[:2]
        work.checksum[:] -= checksum_of(work.psi[places])
        work.psi[places] *= factors
        work.checksum[:] += checksum_of(work.psi[places])

    monkeypatch.setattr(GateSweep, "run", run_then_damage)
    with pytest.raises(CorruptionError):
        (found,) = outcome_of(plan, 1, Prepare(np.array([2e-6]), queries=(Largest(2),))).answers
        assert abs(found.amplitudes - [1, 1e-6]).max() > 1e-7


@pytest.mark.parametrize(
    ("storage", "vector"), [*itertools.product(["sector", "sector's tour"], [0, 1]), ("full", 1)]
)
def test_values_of_h_psi_that_change_places_in_a_rotated_basis_are_detected(
    storage, vector, monkeypatch
):
    """Within a sector's stop, H psi lies in the memory of psi."""
    if storage == "full":
        plan, params = rotated_vector.planned(1), rotated_vector.PARAMS
    else:
        plan, params = case("rotated", "gradient", 1 if storage == "sector" else 2)[0].plan, PARAMS
    program = Program(plan, place(plan, 1))

    def gradient(mesh, due):
        """Swap two values before the trip with this number, and count the trips."""
        worker, counter = Worker(program, mesh, 1, Path()), itertools.count()

        def run(team, kernel, *arguments, run=Team.run, **options):
            if kernel is not run_trips:
                return run(team, kernel, *arguments, **options)
            for trip in arguments[1]:
                if next(counter) == due:
                    lam = worker.vectors[vector]
                    lam[[lam.argmax(), lam.argmin()]] = lam.min(), lam.max()
                run(team, kernel, arguments[0], trip[None], *arguments[2:], **options)
            return None

        with monkeypatch.context() as patch, suppress(CorruptionError):
            patch.setattr(Team, "run", run)
            return worker.handle(Evaluate(params, True)).outcome.gradient.tobytes(), next(counter)
        return None

    def strike(mesh):
        clean = gradient(mesh, -1)
        return {gradient(mesh, due) for due in range(0, clean[1], 1 + clean[1] // 60)} - {clean}

    assert run_on_mesh(strike, [1], deadline_s=600) == [{None}]


@pytest.mark.parametrize("kind", ["energy", "analysis", "growth"])
@pytest.mark.parametrize(
    "change", [np.flip, np.negative, lambda values: np.add(values, [3e-11, 0])]
)
def test_damage_that_keeps_the_checksum_of_a_turned_state_is_detected(kind, change, monkeypatch):
    """Two values change places, or change in the panel that a thread is turning."""
    changes = [change]

    def run_then_damage(sweep, work, *arguments, run=RotatedSweep.run):
        run(sweep, work, *arguments)
        if changes:
            places = np.array([np.argmax(abs(work.psi)), 0])
            damaged = changes.pop()(work.psi[places]).copy()
            work.checksum[:] += checksum_of(damaged)
            work.checksum[:] -= checksum_of(work.psi[places])
            work.psi[places] = damaged

    program, (request,) = case("rotated", kind)
    monkeypatch.setattr(RotatedSweep, "run", run_then_damage)
    with pytest.raises(CorruptionError, match="it changed while it was measured"):
        outcome_of(program.plan, 1, request)


@pytest.mark.parametrize("kernel", [apply_paulis, apply_excitations, apply_opposite_spins])
def test_damage_to_a_block_that_a_thread_has_gathered_is_detected(kernel, monkeypatch):
    """The kernel is made to wait for its turn, which it does once it holds a block."""
    rng = np.random.default_rng(0)
    if kernel is apply_opposite_spins:
        circuit = conserving_circuit(rng, spin_qubits(10), [5, 5], 400, 9, True)
    else:
        circuit = random_circuit(rng, 14, 200, 9, real=True)
    if kernel is apply_paulis:
        operator = random_pauli_sum(rng, 14, 30, True, 4)
    else:
        operator = jordan_wigner(random_molecule(rng, circuit.qubits // 2), "interleaved")
    struck = []

    def run(team, function, *arguments, run=Team.run, **options):
        if function is not kernel or struck:
            run(team, function, *arguments, **options)
            return
        tickets, scratch = np.zeros(2 * _FINISHED, np.int64), arguments[0][0]
        tickets[_FINISHED], scratch[:] = -1, 0.0
        thread = threading.Thread(target=kernel, args=(tickets, 0, *arguments))
        thread.start()
        while time.clock_gettime(time.pthread_getcpuclockid(thread.ident)) < 0.1:
            thread.join(0.01)
        amplitudes = abs(arguments[3 if kernel is apply_excitations else 7])
        struck.append(np.flatnonzero(np.isin(abs(scratch), amplitudes[amplitudes > 0]))[0])
        scratch.view(np.int64)[struck[0]] ^= 1
        tickets[_FINISHED] = 0
        thread.join()

    plan = make_plan(
        Problem(circuit, operator), 1, storage="sector" if circuit.qubits == 20 else "full"
    )
    monkeypatch.setattr(Team, "run", run)
    with pytest.raises(CorruptionError, match="a copy of it"):
        outcome_of(plan, 1, Evaluate(random_params(rng, circuit), True))


@pytest.mark.parametrize("storage", ["auto", "sector"])
def test_damage_to_the_part_of_h_psi_that_is_not_stored_is_detected(storage, monkeypatch):
    rng = np.random.default_rng(0)
    if storage == "sector":
        circuit = conserving_circuit(rng, spin_qubits(6), [3, 3], 60, 9)
    else:
        builder = CircuitBuilder(20)
        for qubit in [*range(19)] * 2:
            builder.rxx(builder.parameter(), qubit, qubit + 1).rz(builder.parameter(), qubit)
        circuit = builder.build()
    operator = random_pauli_sum(rng, circuit.qubits, 20, True, 3)
    plan = make_plan(Problem(circuit, operator), 1, storage=storage)
    request = Evaluate(random_params(rng, circuit), variance=True)
    assert plan.phases["hamiltonian"].leaving and outcome_of(plan, 1, request).variance

    changes = [1e-8]

    def square_after_damage(state, values, square=outside_sector.exact_square):
        values[np.argmax(abs(values))] += changes.pop() if changes else 0.0
        return square(state, values)

    monkeypatch.setattr(outside_sector, "exact_square", square_after_damage)
    with pytest.raises(CorruptionError, match="outside the stored states"):
        outcome_of(plan, 1, request)
