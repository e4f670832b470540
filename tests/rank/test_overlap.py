"""Remaps that go in pieces, while passes run on slices, change no bit."""

import multiprocessing
import threading
from functools import cache

import numpy as np
import pytest

from qshard.chemistry import build_ansatz, jordan_wigner
from qshard.errors import AttemptError
from qshard.exchange.background import Background
from qshard.model.problem import Problem
from qshard.planning import overlap, slices
from qshard.planning.hamiltonian import planner
from qshard.planning.moves import Run
from qshard.planning.pipeline import Overlap
from qshard.planning.placement import place
from qshard.planning.planner import make_plan
from qshard.rank.requests import Evaluate, Prepare
from qshard.rank.state import LocalState
from tests.support import random_problems as random
from tests.support.molecules import random_molecule
from tests.support.ranks import DEADLINE_S, run_ranks, state_digest

QUBITS = 18
KINDS = {
    "real": {"TilePass", "PauliPass"},
    "complex": {"TilePass", "PauliPass"},
    "molecule": {"ElectronPass", "Shuffle"},
    "packed": {"ElectronPass"},
    "uccsd": {"SectorPass", "ElectronPass"},
    "lucj": {"SectorPass"},
}
"""With what each must run in slices."""


@cache
def planned(kind, seed=0):
    """Plans for many ranks have small tiles, which leave bits for slices on a few ranks."""
    rng = np.random.default_rng([seed, len(kind)])
    molecule = random_molecule(rng, QUBITS // 2, (1, 2))
    if kind in ("real", "complex", "lucj"):
        hamiltonian = random.random_pauli_sum(rng, QUBITS, 30, kind == "real", max_weight=5)
    else:
        hamiltonian = jordan_wigner(molecule, "interleaved")
    if kind in ("uccsd", "lucj"):
        circuit = build_ansatz(kind, molecule).circuit
    else:
        gates = 80 if kind in ("real", "complex") else 20
        circuit = random.random_circuit(rng, QUBITS, gates, 9, real=kind != "complex")
    with pytest.MonkeyPatch.context() as patch:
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
    monkeypatch.setattr(overlap, "LEAST_PIECE_BYTES", 1)
    monkeypatch.setattr(overlap, "LEAST_TRANSFER_BYTES", 1)
    monkeypatch.setattr(slices, "MAX_COLUMN_BITS", 5)


@pytest.fixture
def sliced(monkeypatch):
    """Gives the kinds of work that some rank has done on a slice."""
    names = sorted({"ClearPass", "Shuffle"}.union(*KINDS.values()))
    seen, compute = multiprocessing.RawArray("b", len(names)), LocalState._compute

    def noting(self, action, phase, part):
        passes = self.program.plan.phases[phase].passes
        for each in passes[action.start : action.stop] if isinstance(action, Run) else [action]:
            if part.fixed:
                seen[names.index(type(each).__name__)] = 1
        compute(self, action, phase, part)

    monkeypatch.setattr(LocalState, "_compute", noting)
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
    assert fingerprint(kind, 0, sum(machines), threads=2, machines=machines) == plain(kind)
    assert sliced()


def test_one_machine_has_nothing_to_hide(sliced):
    assert fingerprint("real", 0, 4) == plain("real")
    assert not sliced()


@pytest.mark.parametrize("wire", ["instant", "late"])
@pytest.mark.parametrize("kind", KINDS)
def test_a_piece_may_move_at_any_time_until_it_is_awaited(kind, wire, monkeypatch, sliced):
    jobs = []

    def wait(self, count):
        for number, job in enumerate(jobs[:count]):
            jobs[number] = job and job(self.team)

    def start(self, job):
        jobs.append(job)
        wait(self, len(jobs) * (wire == "instant"))

    monkeypatch.setattr(Background, "start", start)
    monkeypatch.setattr(Background, "wait", wait)
    monkeypatch.setattr(Background, "finish", lambda self: jobs.clear())
    assert fingerprint(kind, 0, 4, transport="tcp") == plain(kind)
    assert sliced()


def test_passes_run_while_a_piece_is_on_the_wire(monkeypatch):
    """The first piece stays on the wire until a pass has been run from start to end."""
    on_the_wire, computed = threading.Event(), threading.Event()
    remap, compute, start = LocalState._remap, LocalState._compute, Background.start
    started = []

    def slow_remap(self, remaps, piece, is_middle, team):
        if piece.fixed:
            on_the_wire.set()
            assert computed.wait(DEADLINE_S / 10)
        remap(self, remaps, piece, is_middle, team)

    def waiting_compute(self, action, phase, part):
        is_behind = bool(started) and on_the_wire.wait(DEADLINE_S / 10)
        compute(self, action, phase, part)
        if is_behind:
            computed.set()

    monkeypatch.setattr(LocalState, "_remap", slow_remap)
    monkeypatch.setattr(LocalState, "_compute", waiting_compute)
    monkeypatch.setattr(Background, "start", lambda *both: (started.append(1), start(*both)))
    plan, _ = planned("real")
    placed = place(plan, 4)
    forward = overlap.overlapped(
        plan, "forward", placed.phases["forward"].actions, placed.ownership
    )
    assert any(isinstance(each, Overlap) for each in forward)
    assert fingerprint("real", 0, 4, transport="tcp") == plain("real")


def test_a_failure_in_the_background_is_raised_and_ends_the_sending(monkeypatch):
    calls, remap = multiprocessing.RawValue("i"), LocalState._remap

    def failing(self, remaps, piece, is_middle, team):
        if piece.fixed and self.mesh.rank == 1:
            calls.value += 1
            raise AttemptError("the link broke")
        remap(self, remaps, piece, is_middle, team)

    monkeypatch.setattr(LocalState, "_remap", failing)
    with pytest.raises(AttemptError, match="the link broke"):
        fingerprint("real", 0, 4, transport="tcp")
    assert calls.value == 1


@pytest.mark.parametrize("kind", ["real", "uccsd"])
def test_a_simulation_can_stop_between_overlapped_remaps(kind, sliced):
    plan, params = planned(kind)
    requests = [Prepare(params, stop_pass=stop) for stop in plan.phases["forward"].stops]
    found, wanted = (run_ranks(plan, 4, requests, transport=each) for each in ("tcp", "auto"))
    assert [*map(state_digest, found)] == [*map(state_digest, wanted)]
    assert sliced()
