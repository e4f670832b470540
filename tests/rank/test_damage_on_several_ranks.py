"""One value changes on one of four ranks, whose remaps go within a machine and between machines."""

import gc
from functools import cache

import numpy as np
import pytest

from qshard.arithmetic.gate_passes import StreamPass
from qshard.arithmetic.sector_gates import SectorDirectPass
from qshard.chemistry import jordan_wigner
from qshard.compiler.planner import make_plan
from qshard.compiler.sector.stages import segments
from qshard.errors import CorruptionError
from qshard.kernels.gates.streaming import stream_rotation
from qshard.kernels.sector.direct.halves import rotate_half
from qshard.kernels.team import Team
from qshard.model.builder import CircuitBuilder
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.numerics import checksums
from qshard.numerics.checksums import arrays_in
from qshard.placement.costs import Costs
from qshard.placement.moves import Remap
from qshard.placement.passes import sector_rotated
from qshard.placement.placement import place
from qshard.rank.program import Program
from qshard.rank.requests import Evaluate
from qshard.rank.worker import Worker
from qshard.sweeps.hamiltonian.paulis import PauliSweep
from qshard.sweeps.rotated import borrowed
from qshard.sweeps.sector import paulis
from qshard.sweeps.sector.borrowing import borrow
from qshard.sweeps.sector.molecular import pairs, rotated_rows, same_spin
from tests.rank.test_overlap import planned
from tests.rank.test_sector_sweeps import problem_of
from tests.support import random_problems as random
from tests.support.damage import (
    DAMAGE,
    KINDS,
    SUMS,
    case,
    lam_by,
    missed,
    negate_an_amplitude,
    psi_by,
    strike_one_of_several,
)
from tests.support.meshes import run_on_mesh
from tests.support.operators import random_molecule
from tests.support.ranks import outcome_of
from tests.support.rotating import is_rotated, with_narrow_gates
from tests.support.schedules import allow_tiny_pieces
from tests.support.sectors import conserving_circuit, spin_qubits

RANKS = 4
each_storage = pytest.mark.parametrize("storage", ["full", "sector", "rotated"])


def every(moments):
    return range(len(moments))


def one_of_each(moments):
    """The middle one of each name, but for those that directly follow another."""
    names = {name for name in moments if name == "before remap" or not name.startswith("before")}
    places = ([at for at, each in enumerate(moments) if each == name] for name in names)
    return sorted(each[len(each) // 2] for each in places)


sweeps = pytest.mark.parametrize(
    ("machines", "chosen"),
    [
        pytest.param((2, 2), one_of_each, id="two machines"),
        pytest.param((2, 2), every, id="two machines, all", marks=pytest.mark.slow),
        pytest.param((4,), every, id="one machine, all", marks=pytest.mark.slow),
        pytest.param((1, 1, 1, 1), every, id="four machines, all", marks=pytest.mark.slow),
    ],
)


@pytest.fixture
def strike(storage, machines, chosen, tmp_path):
    def strike(kind, damage):
        program, requests = case(storage, kind, RANKS)
        assert program.placement.ownership.ranks == RANKS
        return strike_one_of_several(program, requests, damage, tmp_path, machines, chosen)

    return strike


@sweeps
@each_storage
@pytest.mark.parametrize("kind", KINDS)
def test_a_flipped_sign_is_detected_or_harmless(kind, strike):
    found = strike(kind, negate_an_amplitude)
    assert kind == "reading on" or "after remap" in dict(found)
    assert missed(found) == []


@sweeps
@each_storage
@pytest.mark.parametrize("kind", ["energy", "saving"])
def test_without_an_adjoint_sweep_the_least_change_is_detected(kind, strike):
    assert missed(strike(kind, psi_by(1e-15))) == []


@sweeps
@each_storage
@pytest.mark.parametrize("kind", ["gradient", "growth"])
def test_damage_to_the_second_vector_is_detected_or_harmless(kind, strike):
    assert missed(strike(kind, lam_by(1e-4))) == []


@sweeps
@each_storage
@pytest.mark.parametrize("what", ["parameter", "moment", "angle", "weight", "derivative", "energy"])
def test_damage_to_what_a_step_computes_from_is_detected_or_harmless(what, strike):
    assert missed(strike("later step", (DAMAGE | SUMS)[what])) == []


@pytest.mark.parametrize("kind", ["complex", "real sector"])
def test_a_sign_that_flips_while_a_remap_overlaps_with_gates_is_detected(
    kind, tmp_path, monkeypatch
):
    allow_tiny_pieces(monkeypatch)
    plan, params = planned(kind)
    program, requests = Program(plan, place(plan, RANKS)), [Evaluate(params)]

    def while_pieces_travel(moments):
        forward = moments[: moments.index("after forward")]
        sent = [at for at, name in enumerate(forward) if name == "after remap"]
        actions = program.placement.phases["forward"].actions
        assert len(sent) > sum(isinstance(each, Remap) for each in actions) > 0
        return sent[:: -(-len(sent) // 8)]

    arguments = negate_an_amplitude, tmp_path, (1, 1, 1, 1), while_pieces_travel
    assert missed(strike_one_of_several(program, requests, *arguments)) == []


@pytest.mark.parametrize("gradient", [False, True])
def test_a_sign_that_flips_between_the_slices_of_stops_is_detected(gradient, tmp_path, monkeypatch):
    allow_tiny_pieces(monkeypatch)
    monkeypatch.setattr(sector_rotated, "_LOWEST_SLICED_ROW_BIT", 0)
    plan, params = planned("rotated rows")
    program, requests = Program(plan, place(plan, RANKS)), [Evaluate(params, gradient)]

    def while_pieces_travel(moments):
        tour = range(moments.index("before hamiltonian"), moments.index("after hamiltonian"))
        sent = [at for at in tour if moments[at] == "after remap"]
        actions = program.placement.phases["hamiltonian"].actions
        assert len(sent) > sum(isinstance(action, Remap) for action in actions) > 0
        return sent[:: -(-len(sent) // 4)]

    arguments = negate_an_amplitude, tmp_path, (1, 1, 1, 1), while_pieces_travel
    assert missed(strike_one_of_several(program, requests, *arguments)) == []


@cache
def with_copied_partners(kind):
    rng = np.random.default_rng(5)
    if kind is StreamPass:
        builder = CircuitBuilder(10)
        for qubit in range(10):
            builder.ry(builder.parameter(), qubit)
        builder.add("pauli_rotation", range(10), [builder.parameter()], paulis="XXXXXXXXXY")
        problem = Problem(builder.build(), random.random_pauli_sum(rng, 10, 9))
        return make_plan(problem, 16), rng.uniform(1, 2, 11)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(segments, "PLANNED", Costs(450.0, 0.0, 0.0))
        problem, params = problem_of("uccsd", rng)
        return make_plan(problem, 8, storage="sector"), params


@pytest.mark.parametrize("kind", [StreamPass, SectorDirectPass])
def test_a_sign_that_flips_in_the_copy_of_a_partner_is_detected(kind, monkeypatch):
    plan, params = with_copied_partners(kind)
    assert kind in map(type, plan.phases["forward"].passes)
    outcome_of(plan, RANKS, Evaluate(params))
    struck = []

    def run_after_damage(team, kernel, *arguments, run=Team.run, **options):
        if place := {stream_rotation: 4, rotate_half: 7}.get(kernel):
            copies = arguments[place].reshape(-1)
            if copies.any() and not struck:
                struck.append(np.argmax(abs(copies)))
                copies[struck[0]] *= -1
        run(team, kernel, *arguments, **options)

    monkeypatch.setattr(Team, "run", run_after_damage)
    with pytest.raises(CorruptionError, match="between two passes"):
        outcome_of(plan, RANKS, Evaluate(params))


@pytest.mark.parametrize("vector", [0, 1], ids=["psi", "lam"])
@pytest.mark.parametrize("kind", [StreamPass, SectorDirectPass])
def test_damage_to_the_adjoint_s_copy_is_detected_at_an_angle_of_0(kind, vector, monkeypatch):
    plan, params = with_copied_partners(kind)
    request = Evaluate(np.append(params[:-1], 0.0) if kind is StreamPass else 0 * params, True)
    outcome_of(plan, RANKS, request)
    changes = [0.25]

    def run_after_damage(team, kernel, *arguments, run=Team.run, **options):
        if kernel is stream_rotation and arguments[7] == 2 and changes:
            arguments[4 + 2 * vector][0] += changes.pop()
        if kernel is rotate_half and len(arguments[7]) == 2 and changes:
            arguments[7][vector, 0] += changes.pop()
        run(team, kernel, *arguments, **options)

    monkeypatch.setattr(Team, "run", run_after_damage)
    with pytest.raises(CorruptionError, match="a copy of it"):
        outcome_of(plan, RANKS, request)


@pytest.mark.parametrize("kind", ["molecule", "complex sector", "sector", "rotated"])
def test_every_cache_of_tables_that_a_rank_fills_is_checksummed(kind, tmp_path):
    if kind in ("sector", "rotated"):
        program, requests = case(kind, "gradient", RANKS)
    else:
        plan, params = planned(kind)
        program, requests = Program(plan, place(plan, RANKS)), [Evaluate(params, True, True)]

    def unchecksummed():
        caches = [each for each in gc.get_objects() if type(each) is type(with_copied_partners)]
        assert with_copied_partners in caches, "gc.freeze has hidden the caches"
        for each in caches:
            module = str(each.__module__)
            if module.startswith("qshard.") and module != checksums.__name__:
                tables = arrays_in(*gc.get_referents(each))
                yield from ((id(table), each.__qualname__) for table in tables)

    def serve(mesh):
        gc.unfreeze()
        before = set(unchecksummed())
        worker = Worker(program, mesh, 1, tmp_path)
        worker.handle(requests[0])
        return {name for _, name in set(unchecksummed()) - before}

    assert set().union(*run_on_mesh(serve, (2, 2))) == set()


def negate_the_largest(values):
    values = values.reshape(-1, copy=False)
    if values.any():
        values[np.argmax(abs(values))] *= -1


@pytest.mark.parametrize("gradient", [False, True])
def test_damage_to_a_streamed_block_of_psi_is_detected(gradient, monkeypatch):
    builder = CircuitBuilder(10)
    for qubit in range(10):
        builder.ry(builder.parameter(), qubit)
    plan = make_plan(Problem(builder.build(), PauliSum.from_masks([1023], [0], [1.0])), RANKS)
    request = Evaluate(np.linspace(1, 2, 10), gradient)
    outcome_of(plan, RANKS, request)

    def apply_after_damage(sweep, work, passes, part, source, block, apply=PauliSweep._apply):
        if work.rank == 1 and not np.shares_memory(source, work.psi):
            negate_the_largest(source)
        apply(sweep, work, passes, part, source, block)

    monkeypatch.setattr(PauliSweep, "_apply", apply_after_damage)
    with pytest.raises(CorruptionError, match="a copy of it"):
        outcome_of(plan, RANKS, request)


@pytest.mark.parametrize("stage", ["energy", "gradient", "results"])
@pytest.mark.parametrize(
    "module", [same_spin, rotated_rows, borrowed, pairs, paulis], ids=lambda each: each.__name__
)
def test_damage_to_what_a_sector_borrows_is_detected(module, stage, monkeypatch):
    rng = np.random.default_rng(0)
    circuit = conserving_circuit(rng, spin_qubits(9), [2, 2] if module is pairs else [4, 4], 90, 9)
    molecule = jordan_wigner(random_molecule(rng, 9), "interleaved")
    operator = random.random_pauli_sum(rng, 18, 300, True) if module is paulis else molecule
    if module in (rotated_rows, borrowed):
        plan = with_narrow_gates(Problem(circuit, operator), 0 if module is borrowed else 2, 2)
        module = same_spin if module is rotated_rows else module
        assert is_rotated(plan)
    else:
        plan = make_plan(Problem(circuit, operator), RANKS, storage="sector")
    request = Evaluate(random.random_params(rng, circuit), stage != "energy")
    outcome_of(plan, RANKS, request)

    bits = [1]

    def damaging(work, transfers, scratch, lend, compute, *results):
        def struck(each):
            parts = list(transfers[each.number].borrowed.values()) * (work.rank == 1)
            is_late = stage == "results" and results
            for part in [] if is_late else parts:
                if bits and each.buffer[part].any():
                    each.buffer[part].view(np.int64)[np.argmax(abs(each.buffer[part]))] ^= (
                        bits.pop()
                    )
            compute(each)
            for part in parts if is_late else []:
                negate_the_largest(each.buffer[each.results :][part])

        borrow(work, transfers, scratch, lend, struck, *results)

    monkeypatch.setattr(module, "borrow", damaging)
    with pytest.raises(CorruptionError):
        outcome_of(plan, RANKS, request)
