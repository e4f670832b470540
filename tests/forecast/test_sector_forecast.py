"""The forecast for a sector counts what its ranks really send, hold and compute."""

from functools import cache, partial
from itertools import combinations

import numpy as np
import pytest
from msgspec.structs import replace

import qshard
from qshard.arithmetic.rotated import RotatedRowsPass
from qshard.arithmetic.sector_molecular import SameSpinPass
from qshard.chemistry import build_ansatz, jordan_wigner
from qshard.chemistry.ansatz.builder import excitation
from qshard.compiler.planner import make_plan
from qshard.forecast import early_zeros
from qshard.forecast.forecast import forecast
from qshard.forecast.hardware import Hardware
from qshard.forecast.memory import scratch_bytes
from qshard.model.builder import CircuitBuilder
from qshard.model.problem import Problem
from qshard.placement.placement import place
from qshard.placement.timing import Workload
from qshard.rank.program import Program
from tests.support import commands
from tests.support.molecules import random_molecule
from tests.support.sectors import conserving_circuit, spin_qubits

GIB = 1 << 30


@cache
def problem_of(orbitals, electrons, gates=150):
    rng = np.random.default_rng([orbitals, *electrons])
    circuit = conserving_circuit(rng, spin_qubits(orbitals), electrons, gates, parameters=5)
    return Problem(circuit, jordan_wigner(random_molecule(rng, orbitals, electrons)))


def planned(problem, **keywords):
    return qshard.plan(problem.circuit, problem.hamiltonian, storage="sector", **keywords)


def symmetric_problem():
    """Gates and terms keep the parity of the odd orbitals, so half of the state stays zero."""
    molecule, odd = random_molecule(np.random.default_rng(1), 12, (6, 6)), np.arange(12) % 2
    pairs = odd[:, None] ^ odd
    one_body = molecule.one_body * (pairs == 0)
    two_body = molecule.two_body * (pairs[:, :, None, None] == pairs)
    molecule = replace(molecule, one_body=one_body, two_body=two_body)
    return Problem(build_ansatz("uccsd", molecule).circuit, jordan_wigner(molecule))


def young_problem():
    """UCCSD in PennyLane's order, in which the state stays sparse until the singles."""
    builder, holes = CircuitBuilder(24), combinations(range(12), 2)
    for qubit in range(12):
        builder.x(qubit)
    moves = [(*new, *old) for old in holes for new in combinations(range(12, 24), 2)]
    moves = [each for each in moves if sum(k % 2 for k in each[:2]) == sum(k % 2 for k in each[2:])]
    singles = [(new, old) for old in range(12) for new in range(12 + old % 2, 24, 2)]
    gates = [excitation(builder.parameter(), *each) for each in moves[::4] + singles]
    circuit = builder.build()
    circuit = replace(circuit, gates=[*circuit.gates, *gates])
    return Problem(circuit, problem_of(12, (6, 6), 400).hamiltonian)


@pytest.mark.parametrize(
    ("problem", "ranks"),
    [
        (partial(problem_of, 12, (5, 6), 400), 2),
        (partial(problem_of, 12, (6, 6), 400), 5),
        (symmetric_problem, 4),
        (young_problem, 4),
    ],
)
def test_the_bytes_are_those_that_ranks_send(problem, ranks):
    problem = problem()
    params = np.linspace(0.3, 1, len(problem.circuit.parameters))
    where = {"ranks": ranks, "threads": 1, "storage": "sector", "transport": "tcp"}
    found = qshard.evaluate(problem.circuit, problem.hamiltonian, params, gradient=True, **where)
    assert found.bytes_sent == pytest.approx(planned(problem, ranks=ranks).bytes_sent, rel=0.05)


def test_the_zeros_of_a_young_state_are_counted_if_its_states_are_too_many_to_list(monkeypatch):
    problem = young_problem()
    listed = planned(problem, ranks=4).bytes_sent
    monkeypatch.setattr(early_zeros, "_MOST_STRINGS", 1 << 12)
    assert planned(problem, ranks=4).bytes_sent == pytest.approx(listed, rel=0.01)
    monkeypatch.setattr(early_zeros, "_MOST_STRINGS", 0)
    assert planned(problem, ranks=4).bytes_sent > 1.03 * listed


@pytest.mark.parametrize(("orbitals", "electrons"), [(16, (8, 8)), (19, (5, 5))])
def test_memory_allows_for_the_scratch_of_the_sweeps(orbitals, electrons):
    plan = make_plan(problem_of(orbitals, electrons), 4, storage="sector")
    placement, threads = place(plan, 4), 64
    asked = 8 * threads * Program(plan, placement).scratch_doubles
    # Panels are not in that figure: a sweep asks for them when it runs.
    operator = plan.phases["hamiltonian"]
    others = tuple(
        each for each in operator.passes if not isinstance(each, SameSpinPass | RotatedRowsPass)
    )
    plan = replace(plan, phases=plan.phases | {"hamiltonian": replace(operator, passes=others)})
    assert 0.4 < asked / (scratch_bytes(plan, placement.ownership, threads) + (threads << 20)) <= 1


def test_the_fullest_rank_sets_the_memory():
    plan = make_plan(problem_of(19, (3, 3)), 24, storage="sector")
    placement = place(plan, 24)
    doubles = [placement.ownership.doubles_of(rank) for rank in range(24)]
    small, large = (forecast(plan, placement, Hardware(1, together)) for together in (1, 24))
    assert max(doubles) > 1.1 * min(doubles)
    assert small.memory_per_rank_bytes == large.memory_per_rank_bytes > 16 * max(doubles)
    assert small.disk_per_save_bytes == 8 * 969**2


def test_blocks_that_the_circuit_has_not_reached_cost_nothing():
    plan = make_plan(problem_of(16, (8, 8)), 1, storage="sector")
    placement = place(plan, 1)
    work = [
        work
        for part, work in Workload(plan, placement.ownership).of_step(placement.phases)
        if part == "forward"
    ]
    trips = [counts[0] for each in work for kind, counts in each if kind.endswith(" trips")]
    assert trips[0] < 0.01 * trips[-1] and 1 <= trips[-1] / plan.shape.stored_doubles < 1.1


def test_the_counted_machines_hold_the_state_and_a_few_less_do_not():
    problem, hardware = problem_of(17, (8, 9), 40), {"memory_bytes": GIB, "cores_per_rank": 2}
    found = planned(problem, hardware=hardware)
    assert (
        found.fits
        and found.machines == found.machines_needed > 9
        and found.machines_for_step is None
    )
    assert not planned(problem, hardware=hardware, ranks=found.machines_needed * 7 // 8).fits


def test_the_machines_for_a_step_time_reach_it_and_half_of_them_do_not():
    problem = problem_of(16, (8, 8), 40)
    wanted_s = planned(problem, ranks=1).step_seconds / 3
    found = planned(problem, step_seconds=wanted_s)
    assert found.machines_needed == 1 and found.machines == found.machines_for_step
    assert found.step_seconds <= wanted_s < planned(problem, ranks=found.machines // 2).step_seconds


def test_what_no_number_of_machines_gives_is_refused(tmp_path):
    (path := tmp_path / "c.qasm").write_text(qshard.write_qasm(problem_of(8, (4, 4)).circuit))
    assert "as short as" in commands.qshard("plan", path, "--step-seconds=1e-6", expect=3).stderr
    assert "no number" in commands.qshard("plan", path, "--memory-gib=0.1", expect=3).stderr
    commands.qshard("plan", path, "--step-seconds=1", "--ranks=2", expect=2)
    assert "cluster probe" in commands.qshard("plan", path, "--cluster=none.toml", expect=2).stderr


def test_a_lost_rank_adds_little_memory_and_little_traffic():
    plan = make_plan(problem_of(19, (9, 9), 30), 16, storage="sector")
    before, after = (forecast(plan, place(plan, ranks), Hardware()) for ranks in (16, 15))
    assert before.memory_per_rank_bytes < 10 * GIB and after.memory_per_rank_bytes < 11 * GIB
    assert after.step_seconds < 1.2 * before.step_seconds
