"""Remaps that go in pieces, while passes run on slices, change no bit."""

import itertools
import multiprocessing
import os
import threading
from functools import cache

import numpy as np
import pytest
from msgspec.structs import replace

from qshard.chemistry import build_ansatz, jordan_wigner
from qshard.compiler import full_planner
from qshard.compiler.operators import planner
from qshard.compiler.planner import make_plan
from qshard.errors import AttemptError, InputError
from qshard.exchange import arena, exchanger
from qshard.exchange import mesh as meshes
from qshard.exchange.exchanger import Exchanger
from qshard.exchange.link_worker import LinkWorker
from qshard.exchange.mesh import Mesh
from qshard.model.problem import Problem
from qshard.placement import hops
from qshard.placement.costs import PLANNED
from qshard.placement.moves import PassRange
from qshard.placement.passes import sector_rotated
from qshard.placement.passes.table import TABLE
from qshard.placement.placement import place
from qshard.placement.schedule import phases as scheduling
from qshard.placement.schedule.tasks import ComputeSlice
from qshard.rank.executor import Executor
from qshard.rank.requests import Evaluate, Prepare
from qshard.rank.state import LocalState
from qshard.state.layout import members_of
from tests.support import random_problems as random
from tests.support.molecules import random_molecule
from tests.support.operators import force_rotated_bases
from tests.support.ranks import DEADLINE_S, run_ranks, state_digest
from tests.support.rotating import with_narrow_gates
from tests.support.schedules import allow_tiny_pieces, bridges_in, schedule_of
from tests.support.sectors import conserving_circuit, spin_qubits

QUBITS = 18
KINDS = {
    "real": {"TilePass", "PauliPass"},
    "complex": {"TilePass", "PauliPass"},
    "wide": {"TilePass"},
    "molecule": {"ElectronPass", "Shuffle"},
    "rotated": {"BandPass", "TurnPass"},
    "packed": {"ElectronPass"},
    "uccsd": {"TilePass", "ElectronPass"},
    "lucj": {"TilePass"},
    "real sector": {"SectorGatePass"},
    "rotated rows": {"RotatedPass"},
    "complex sector": {"SectorGatePass"},
}
"""With what each must run in slices."""


@cache
def planned(kind, seed=0):
    """Plans for many ranks have small tiles, which leave bits for slices on a few ranks."""
    rng = np.random.default_rng([seed, len(kind)])
    molecule = random_molecule(rng, QUBITS // 2, (1, 2))
    if kind == "rotated rows":
        circuit = conserving_circuit(rng, spin_qubits(9), [4, 3], 60, 9, real=seed % 2 == 1)
        problem = Problem(circuit, 0.1 * jordan_wigner(molecule, "interleaved"))
        return with_narrow_gates(problem, 2, 3), random.random_params(rng, circuit)
    if kind.endswith("sector"):
        real = kind == "real sector"
        circuit = conserving_circuit(rng, spin_qubits(11), [5, 3], 60, 9, real)
        problem = Problem(circuit, random.random_pauli_sum(rng, 22, 30, real, 4))
        return make_plan(problem, 8, storage="sector"), random.random_params(rng, circuit)
    if kind in ("real", "complex", "lucj", "wide"):
        weight = QUBITS if kind == "wide" else 5
        hamiltonian = random.random_pauli_sum(rng, QUBITS, 30, kind == "real", weight)
    else:
        hamiltonian = jordan_wigner(molecule, "interleaved")
    if kind in ("uccsd", "lucj"):
        circuit = build_ansatz(kind, molecule).circuit
    else:
        gates = 80 if kind in ("real", "complex") else 20
        circuit = random.random_circuit(rng, QUBITS, gates, 9, real=kind != "complex")
    with pytest.MonkeyPatch.context() as patch:
        if kind == "rotated":
            force_rotated_bases(patch)
            patch.setattr(full_planner, "_fills", lambda circuit: True)
        if kind == "molecule":  # as for a large state
            patch.setattr(planner, "_MOST_PACKED_AXES", 0)
            patch.setattr(planner, "_MOST_PACKED_SHARD_BITS", 0)
        return make_plan(Problem(circuit, hamiltonian), 16), random.random_params(rng, circuit)


def fingerprint(kind, seed, ranks, **options):
    plan, params = planned(kind, seed)
    requests = [Evaluate(params, gradient=True), Evaluate(params / 2)]
    with_gradient, without = run_ranks(plan, ranks, requests, **options)
    energies = [reports[0].outcome.energy for reports in (with_gradient, without)]
    return energies, with_gradient[0].outcome.gradient.tobytes(), state_digest(without)


@cache
def plain(kind, seed=0):
    return fingerprint(kind, seed, 1)


@pytest.fixture(autouse=True)
def tiny_pieces(monkeypatch):
    allow_tiny_pieces(monkeypatch)
    monkeypatch.setattr(sector_rotated, "_LOWEST_SLICED_ROW_BIT", 0)


@pytest.fixture
def sliced(monkeypatch):
    """Gives the kinds of work that some rank has done on a slice."""
    names = ["Shuffle", "Remap", "SpinSwap", *(kind.__name__ for kind in TABLE)]
    seen, compute = multiprocessing.RawArray("b", len(names)), Executor._compute

    def noting(self, action, phase, part):
        passes = self.state.program.plan.phases[phase].passes
        for each in (
            passes[action.start : action.stop] if isinstance(action, PassRange) else [action]
        ):
            if part.fixed:
                seen[names.index(type(each).__name__)] = 1
        compute(self, action, phase, part)

    monkeypatch.setattr(Executor, "_compute", noting)
    return lambda: {name for name, flag in zip(names, seen, strict=True) if flag}


@pytest.mark.parametrize("seed", [0, *(pytest.param(n, marks=pytest.mark.slow) for n in (1, 2, 3))])
@pytest.mark.parametrize("kind", KINDS)
def test_the_bits_are_those_of_one_rank(kind, seed, sliced):
    for ranks, threads in (2, 3), (3, 1), (4, 2), (7, 1):
        found = fingerprint(kind, seed, ranks, threads=threads, transport="tcp")
        assert found == plain(kind, seed)
    assert sliced() >= KINDS[kind]


@pytest.mark.parametrize("machines", [(2, 2), (1, 3, 1)])
@pytest.mark.parametrize("kind", ["complex", "uccsd"])
def test_machines_with_several_ranks(kind, machines, sliced):
    for seed in range(4):  # Which work is sliced depends on the plan.
        found = fingerprint(kind, seed, sum(machines), threads=2, machines=machines)
        assert found == plain(kind, seed)
    assert sliced() >= KINDS[kind]
    assert "Remap" in sliced() or (kind, machines) != ("complex", (2, 2))


@pytest.mark.parametrize("kind", ["complex", "uccsd"])
def test_remaps_in_hops_change_no_bit(kind, monkeypatch):
    split, further = hops.HopChooser.split, multiprocessing.RawValue("b")

    def noting_split(self, actions):
        found = list(split(self, actions := list(actions)))
        further.value |= len(found) > len(actions)
        return found

    chooser, dear_messages = hops.HopChooser, replace(PLANNED, message_nanoseconds=1e12)
    monkeypatch.setattr(scheduling, "HopChooser", lambda *each: chooser(*each[:2], dear_messages))
    monkeypatch.setattr(hops.HopChooser, "split", noting_split)
    assert fingerprint(kind, 0, 8, machines=(2, 2, 2, 2)) == plain(kind)
    assert further.value


@pytest.mark.parametrize(("cores", "is_busy"), [(1e-6, True), (1e6, False)])
@pytest.mark.parametrize("kind", ["complex", "uccsd"])
def test_remaps_go_whole_once_sending_fills_the_cores(kind, cores, is_busy, monkeypatch):
    counts, create, run = multiprocessing.RawArray("i", 4), Exchanger.__init__, Executor._send
    timed = set()  # the ranks that have begun a phase since they timed a remap

    def counting(self, *arguments):
        mesh = self.state.mesh
        counts[mesh.rank + 2 * (mesh.rank in timed)] += 1
        return run(self, *arguments)

    def noting(self, ask=LocalState._is_busy):
        timed.update([self.mesh.rank] if self.mesh.exchanger.core_share else [])
        return ask(self)

    # Only one rank is short of cores, and all must still choose alike.
    def creating(self, monitor, *others):
        create(self, monitor, *others[:-1], cores if monitor.rank else 1e5)

    monkeypatch.setattr(exchanger, "_MEASURED_ROWS", 0)
    monkeypatch.setattr(Exchanger, "__init__", creating)
    monkeypatch.setattr(Executor, "_send", counting)
    monkeypatch.setattr(LocalState, "_is_busy", noting)
    assert fingerprint(kind, 0, 2, transport="tcp") == plain(kind)
    overlapped_after_timing = [count > 0 for count in counts[2:]]
    assert overlapped_after_timing == [not is_busy] * 2


def test_stops_are_sliced_by_planes_by_shards_and_by_rows_that_lie_apart():
    plan, _ = planned("rotated rows")
    above_imaginary = set()
    for ranks in 2, 3, 4, 7:
        placement = place(plan, ranks)
        for each in schedule_of(plan, placement, "hamiltonian").instructions:
            bits = members_of(each.part.fixed) if isinstance(each, ComputeSlice) else ()
            above_imaginary |= {bit + 1 - placement.ownership.shard_bits for bit in bits}
    assert min(above_imaginary) < -1 and 0 in above_imaginary and max(above_imaginary) > 0


def test_one_machine_has_nothing_to_hide(sliced):
    assert fingerprint("real", 0, 4) == plain("real")
    assert not sliced()


@pytest.mark.parametrize("wire", ["instant", "late"])
@pytest.mark.parametrize("kind", KINDS)
def test_a_piece_may_move_at_any_time_until_it_is_awaited(kind, wire, monkeypatch, sliced):
    start = Mesh.start_remap

    def extreme(*arguments, **options):
        if wire == "late":
            return lambda: start(*arguments, **options)()
        start(*arguments, **options)()
        return lambda: None

    monkeypatch.setattr(Mesh, "start_remap", extreme)
    assert fingerprint(kind, 0, 4, transport="tcp") == plain(kind)
    assert sliced()


def test_passes_run_while_a_piece_is_on_the_wire(monkeypatch):
    """A link worker stops in the first piece until a whole slice has been computed beside it.

    That is in the first remap of a dense state. Earlier ones have next to nothing to hide.
    """
    started, on_the_wire, computed = (threading.Event() for _ in range(3))
    start, serve, compute = Executor._send, LinkWorker.serve, Executor._compute
    proofs = multiprocessing.RawArray("b", 4)

    def noting_start(self, remap, phase, piece, is_middle):
        if piece.fixed and not remap.reached:
            started.set()
        return start(self, remap, phase, piece, is_middle)

    def held_serve(*arguments):
        if started.is_set():
            on_the_wire.set()
            assert computed.wait(DEADLINE_S / 10)
        serve(*arguments)

    def noting_compute(self, action, phase, part):
        is_beside = started.is_set() and on_the_wire.wait(DEADLINE_S / 10)
        compute(self, action, phase, part)
        if is_beside:
            proofs[self.state.mesh.rank] = 1
            computed.set()

    monkeypatch.setattr(Executor, "_send", noting_start)
    monkeypatch.setattr(LinkWorker, "serve", held_serve)
    monkeypatch.setattr(Executor, "_compute", noting_compute)
    assert fingerprint("real", 0, 4, transport="tcp") == plain("real")
    assert list(proofs) == [1] * 4


def test_a_link_worker_s_failure_is_raised_before_more_is_computed(monkeypatch):
    start, compute = Mesh.start_remap, Executor._compute
    broken, late = threading.Event(), multiprocessing.RawValue("i")

    def failing_start(self, vectors, swaps, ownership, team, piece, **options):
        if piece.fixed and self.rank == 1:
            self.exchanger.tcp._links.to = lambda *_: os.close(-1)
        finish = start(self, vectors, swaps, ownership, team, piece, **options)
        if piece.fixed and self.rank == 1:
            self.exchanger.tcp.drain()
            broken.set()
        return finish

    def noting_compute(*arguments):
        late.value += broken.is_set()
        compute(*arguments)

    monkeypatch.setattr(Mesh, "start_remap", failing_start)
    monkeypatch.setattr(Executor, "_compute", noting_compute)
    with pytest.raises(AttemptError, match="the link from rank 1"):
        fingerprint("real", 0, 4, transport="tcp")
    assert late.value == 0


@pytest.mark.parametrize("kind", ["real", "complex"])
def test_a_simulation_can_stop_between_overlapped_remaps(kind, sliced):
    plan, params = planned(kind)
    requests = [Prepare(params, stop_pass=stop) for stop in plan.phases["forward"].stops]
    found, wanted = (run_ranks(plan, 4, requests, transport=each) for each in ("tcp", "auto"))
    assert [*map(state_digest, found)] == [*map(state_digest, wanted)]
    assert sliced()


def test_ranks_that_would_cut_differently_refuse_to_exchange(monkeypatch):
    arrange = LocalState.schedule

    def odd_one_out(self, *arguments):
        if self.mesh.rank == 2:
            scheduling._MOST_DEPTH = 1
        return arrange(self, *arguments)

    monkeypatch.setattr(LocalState, "schedule", odd_one_out)
    with pytest.raises(InputError, match="same release"):
        fingerprint("real", 0, 4, transport="tcp")


@pytest.mark.parametrize("begins_busy", [False, True])
def test_work_that_bridges_two_remaps_is_done_once_if_the_cores_fill_up_now_and_then(
    begins_busy, monkeypatch
):
    """The answer changes whenever it is asked, and each phase gets both."""
    kind = "rotated rows"
    assert bridges_in(planned(kind)[0], 4, "hamiltonian")
    answers = itertools.cycle([begins_busy, not begins_busy])
    monkeypatch.setattr(LocalState, "_is_busy", lambda _: next(answers))
    assert fingerprint(kind, 0, 4, transport="tcp") == plain(kind)


@pytest.mark.skipif(not arena.is_supported(), reason="needs the arena")
def test_remaps_inside_a_machine_are_direct_swaps(monkeypatch):
    counts, find = multiprocessing.RawArray("i", 2), arena.Arena.addresses_of

    def counting(*arguments):
        found = find(*arguments)
        counts[found is not None] += 1
        return found

    monkeypatch.setattr(meshes, "HUGE_PAGE_BYTES", 0)
    monkeypatch.setattr(arena.Arena, "addresses_of", counting)
    assert fingerprint("real", 0, 2) == plain("real")
    assert counts[1] and not counts[0]
