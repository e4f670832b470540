"""Direct exchanges and dropped parts give the reference's answers, with the same bits anywhere."""

import multiprocessing
from pathlib import Path

import numpy as np
import pytest

from qshard.arithmetic.gate_passes import DropPass
from qshard.arithmetic.sector_gates import SectorDirectPass
from qshard.compiler.planner import make_plan
from qshard.compiler.sector.stages import segments
from qshard.errors import CorruptionError
from qshard.model.circuit import Circuit, Gate
from qshard.model.expression import parameter
from qshard.model.gates import IMAGINARY
from qshard.model.problem import Problem
from qshard.placement.costs import Costs
from qshard.placement.passes import sector_gates
from qshard.placement.placement import place
from qshard.placement.traffic import Traffic
from qshard.rank.background import BackgroundPasses
from qshard.rank.program import Program
from qshard.rank.requests import Evaluate
from qshard.rank.worker import Worker
from qshard.state.layout import conditions_at
from qshard.sweeps.sector.gates import direct
from tests.support.meshes import run_on_mesh
from tests.support.random_problems import random_pauli_sum
from tests.support.ranks import outcome_of, run_ranks
from tests.support.schedules import allow_tiny_pieces, bridges_in
from tests.support.sectors import conserving_circuit, logical_indices, spin_qubits


@pytest.fixture(autouse=True)
def bytes_alone_count(monkeypatch):
    """So small states get the plans of large ones, and their exchanges take several rounds."""
    monkeypatch.setattr(segments, "PLANNED", Costs(450.0, 0.0, 0.0))
    monkeypatch.setattr(sector_gates, "_DIRECT_ROUND_DOUBLES", 200)


def doubles_then_singles(rng, orbitals, electrons, doubles, suffixes=("",)):
    """Each from occupied to empty orbitals, as in UCCSD."""

    def move(spin):
        return 2 * rng.integers([0, electrons], [electrons, orbitals]) + spin

    moves = [np.transpose([move(0), move(1)]).ravel() for _ in range(doubles)]
    moves += [move(number % 2) for number in range(4)]
    names = {2: "fermionic_single", 4: "fermionic_double"}
    gates = [
        Gate(names[len(on)] + str(rng.choice(suffixes)), tuple(on.tolist()), (parameter(number),))
        for number, on in enumerate(moves)
    ]
    start = [Gate("x", (qubit,)) for qubit in range(2 * electrons)]
    return Circuit(2 * orbitals, [f"t{each}" for each in range(len(moves))], start + gates)


def problem_of(kind, rng):
    if kind in {"uccsd", "complex"}:
        circuit = doubles_then_singles(rng, 7, 3, 40, ("", IMAGINARY * (kind == "complex")))
    else:
        groups, ones = ([range(13)], [6]) if kind == "total count" else (spin_qubits(7), [3, 4])
        circuit = conserving_circuit(rng, groups, ones, 60, 30)
    hamiltonian = random_pauli_sum(rng, circuit.qubits, 300, real=kind != "complex")
    params = rng.uniform(-2, 2, len(circuit.parameters))
    return Problem(circuit, hamiltonian), params * (rng.random(len(params)) < 0.8)


def kinds_in(plan):
    return {type(each) for each in plan.phases["backward"].passes}


@pytest.mark.parametrize("kind", ["uccsd", "real", "complex", "total count"])
def test_answers_are_those_of_the_full_vector_with_the_same_bits_on_any_ranks(kind):
    rng = np.random.default_rng(len(kind))
    problem, params = problem_of(kind, rng)
    plan = make_plan(problem, 8, rng.permutation(problem.circuit.qubits).tolist(), storage="sector")
    assert kinds_in(plan) >= {SectorDirectPass, DropPass}

    def answers(plan, ranks, **options):
        (reports,) = run_ranks(plan, ranks, [Evaluate(params, True, True)], **options)
        found = reports[0].outcome
        return np.array([found.variance, found.energy, *found.gradient])

    found = answers(plan, 8)
    np.testing.assert_allclose(found, answers(make_plan(problem, 1), 1), atol=1e-11, rtol=0)
    assert np.count_nonzero(found[2:][params == 0]) > 1
    for ranks, options in (1, {"threads": 3}), (3, {"transport": "tcp"}), (7, {}), (13, {}):
        assert answers(plan, ranks, **options)[1:].tobytes() == found[1:].tobytes()


@pytest.mark.parametrize("kind", ["real", "complex"])
def test_direct_exchanges_in_pieces_beside_passes_change_no_bit(kind, monkeypatch):
    monkeypatch.setattr(sector_gates, "_DIRECT_ROUND_DOUBLES", 1 << 13)
    allow_tiny_pieces(monkeypatch)
    rng = np.random.default_rng(1)
    circuit = doubles_then_singles(rng, 11, 5, 100, ("", IMAGINARY * (kind == "complex")))
    plan = make_plan(Problem(circuit, random_pauli_sum(rng, 22, 30)), 16, storage="sector")
    request = Evaluate(rng.uniform(-1, 1, len(circuit.parameters)), True)
    in_pieces, start = multiprocessing.RawValue("i"), BackgroundPasses.start

    def counting(self, sweep, work, run, piece):
        in_pieces.value += piece.fixed > 0
        return start(self, sweep, work, run, piece)

    monkeypatch.setattr(BackgroundPasses, "start", counting)
    wanted = outcome_of(plan, 1, request)
    for machines in (1, 1, 1), (2, 2), (1,) * 8:
        found = outcome_of(plan, sum(machines), request, threads=2, machines=machines)
        assert found.energy == wanted.energy
        assert found.gradient.tobytes() == wanted.gradient.tobytes()
    assert in_pieces.value
    assert any(bridges_in(plan, ranks, "backward") for ranks in (3, 8))


def test_rounds_between_machines_are_fewer_and_stay_within_the_counted_buffers(monkeypatch):
    monkeypatch.setattr(sector_gates, "_DIRECT_ROUND_DOUBLES", most := 1 << 12)
    monkeypatch.setattr(sector_gates, "_AMPLE_DIRECT_ROUNDS", 1)
    rng = np.random.default_rng(0)
    circuit = doubles_then_singles(rng, 11, 5, 150)
    plan = make_plan(Problem(circuit, random_pauli_sum(rng, 22, 30)), 4, storage="sector")
    request = Evaluate(rng.uniform(0.5, 1, len(circuit.parameters)), True)
    counts, borrow = multiprocessing.RawArray("i", 2), direct.borrow

    def checking(work, transfers, *arguments):
        assert max(transfer.doubles for transfer in transfers) < 1.1 * most
        if work.rank == 0:
            counts[work.overlaps] += len(transfers)
        borrow(work, transfers, *arguments)

    monkeypatch.setattr(direct, "borrow", checking)
    near, far = (outcome_of(plan, 4, request, transport=way) for way in ("auto", "tcp"))
    assert near.gradient.tobytes() == far.gradient.tobytes()
    assert 0 < 3 * counts[True] < counts[False]


def test_the_sweeps_send_what_the_placement_counts(monkeypatch):
    """So few gates leave more zeros than their span proves. The adjoint is given dense vectors."""
    monkeypatch.setattr(sector_gates, "_DIRECT_ROUND_DOUBLES", 1 << 22)
    rng = np.random.default_rng(0)
    circuit = doubles_then_singles(rng, 11, 5, 150)
    plan = make_plan(Problem(circuit, random_pauli_sum(rng, 22, 300)), 4, storage="sector")
    placement, params = place(plan, 4), rng.uniform(0.5, 1, len(circuit.parameters))
    program, traffic = Program(plan, placement), Traffic(placement.ownership)

    def serve(mesh):
        state, sent = Worker(program, mesh, 1, Path())._state, {}
        state.begin(params, with_lam=True)
        state.reset()
        for phase in plan.chains[0]:
            if phase == "backward":
                state.work.psi[:] = state.work.lam[:] = 1.0
            before = mesh.bytes_sent
            state.run(phase)
            sent[phase] = mesh.bytes_sent - before
        return sent

    by_rank = run_on_mesh(serve, [4], transport="tcp")
    for phase, least in ("forward", 0.1), ("backward", 0.95):
        volumes = (
            traffic.sent(each, plan.phases[phase]) for each in placement.phases[phase].actions
        )
        counted = 8 * placement.ownership.most_doubles * sum(volumes).sum()
        assert least < sum(each[phase] for each in by_rank) / counted < 1.05


@pytest.mark.parametrize("is_before", [True, False])
@pytest.mark.parametrize(("vector", "damage"), [("psi", 1e-9), ("lam", 1e-3)])
def test_damage_in_a_dropped_part_is_detected(vector, damage, is_before):
    problem, params = problem_of("uccsd", np.random.default_rng(0))
    plan = make_plan(problem, 4, storage="sector")
    passes, program = plan.phases["backward"].passes, Program(plan, place(plan, 1))
    at = next(number for number, each in enumerate(passes) if isinstance(each, DropPass))
    layout, sweep = program.layouts_after["backward"][at], program.sweeps["backward"]
    indices = logical_indices(program.placement.ownership, 0, range(len(layout)))
    mask, value = conditions_at(passes[at].kept, layout)[-1]
    place_dropped = np.flatnonzero(np.bitwise_count(indices & mask) % 2 != value)[5]

    class Damaging:
        scratch_doubles = sweep.scratch_doubles

        def run(self, work, some, part):
            for number in range(some.start, some.stop):
                if number == at + (not is_before):
                    getattr(work, vector)[place_dropped] += damage
                sweep.run(work, slice(number, number + 1), part)

    def serve(mesh):
        worker = Worker(program, mesh, 1, Path())
        worker.handle(Evaluate(params, True, False))
        program.sweeps["backward"] = Damaging()
        with pytest.raises(CorruptionError, match="after the adjoint"):
            worker.handle(Evaluate(params, True, False))

    run_on_mesh(serve, [1])
