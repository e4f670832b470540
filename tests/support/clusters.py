"""Real clusters on loopback, and a small run to train on them."""

import functools
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from operator import itemgetter
from pathlib import Path

import numpy as np
import psutil
from msgspec.structs import replace

import qshard
from qshard.cluster.client import Client
from qshard.cluster.client.leader import Leader
from qshard.cluster.node.children import thread_states
from qshard.cluster.protocol import calls
from qshard.cluster.protocol.events import Committed, Notice
from qshard.cluster.protocol.options import Options
from qshard.cluster.protocol.status import ClusterStatus
from qshard.model.problem import Problem
from qshard.optimizers.settings import OptimizerSettings
from qshard.storage.shard_label import label_shard_folder
from qshard.wire.cluster_file import (
    ClusterFile,
    Coordinator,
    OwnEtcd,
    SharedDirectory,
    Timeouts,
    write_cluster_file,
)
from tests.support.etcd import eventually, free_ports
from tests.support.process_tree import Descendants
from tests.support.programs import require_programs
from tests.support.random_problems import random_circuit, random_params, random_pauli_sum

QUICK = Timeouts(
    heartbeat_s=0.2, silence_s=3, lease_s=2, pause_s=0.5, stall_s=2, settle_s=0.5, refuse_s=1.5
)
"""For a test that waits for these timeouts. A crowded machine can set them off by itself."""
LENIENT = replace(QUICK, silence_s=30, stall_s=30)
"""The tests' default. Nobody is given up for standing still a few seconds."""
ADAM = OptimizerSettings()
PLANNED_RANKS = 4
ENDLESS = 10**9


@functools.cache
def small_problem(qubits=10, gates=60):
    rng = np.random.default_rng(7)
    circuit = random_circuit(rng, qubits, gates, 12, real=True)
    operator = random_pauli_sum(rng, qubits, 12, real=True)
    return Problem(circuit, operator), random_params(rng, circuit)


def train(client, run, steps, optimizer=ADAM, save_state=None, **options):
    options = Options(**{"ranks": PLANNED_RANKS, "threads": 1} | options)
    return client.train(str(run), *small_problem(), optimizer, steps, save_state, options)


def steps_in(events):
    return [event for event in events if isinstance(event, Committed)]


def said(events, kind):
    return [event.message for event in events if isinstance(event, Notice) and event.kind == kind]


def logged(pattern):
    """Search all that the nodes have logged. `capfd` would lose a line that is being written."""
    return re.search(pattern, os.pread(2, 1 << 22, 0).decode(errors="replace"))


def until(events, condition):
    """The events up to and including the first that meets the condition."""
    seen = []
    for event in events:
        seen.append(event)
        if condition(event):
            return seen
    raise AssertionError(f"the run ended first, after {seen[-3:]}")


def until_step(events, **fields):
    def matches(event):
        return isinstance(event, Committed) and all(
            getattr(event, name) == value for name, value in fields.items()
        )

    return until(events, matches)


def fingerprint(client, run):
    """All that must be the same, to the bit, as in a run without faults."""
    status = client.status(str(run))
    energies = [(step.step, step.energy) for step in steps_in(client.history(str(run)))]
    return energies, status.params.tobytes(), status.manifest["optimizer"]


@functools.cache
def reference_run(steps, optimizer=ADAM, planned_ranks=PLANNED_RANKS):
    """The rank count at a run's start fixes its roundings."""
    with tempfile.TemporaryDirectory() as run, Client() as client:
        list(train(client, run, steps, optimizer, ranks=planned_ranks))
        return fingerprint(client, run)


def assert_matches_reference_run(client, run, events, optimizer=ADAM, planned_ranks=PLANNED_RANKS):
    """The run is bit-identical to it, and the client saw its last steps once each, in order."""
    found = fingerprint(client, run)
    assert found == reference_run(len(found[0]), optimizer, planned_ranks)
    told = [(step.step, step.energy) for step in steps_in(events)]
    assert told and told == found[0][-len(told) :]


def descendant(pid):
    """Tests signal only what they started."""
    process = psutil.Process(pid)
    assert psutil.Process() in process.parents()
    return process


def hold(process):
    """Stop a process, and wait for all its threads, which run on for a while after the signal."""
    process.suspend()
    eventually(lambda: thread_states(process.pid) == {"T"})


@contextmanager
def sleeping_leader(fault):
    """Keep the leader that `fault` pauses asleep in the block. Then wake it, and await its end.

    Its node is held meanwhile, since it would kill a coordinator that stays silent for long.
    """

    def hold_its_node():
        leader = descendant(eventually(lambda: fault.firings)[0].pid)
        hold(leader.parent())
        return leader, leader.parent()

    with ThreadPoolExecutor(1) as pool:
        holding = pool.submit(hold_its_node)
        yield
    leader, node = holding.result()
    assert leader.status() == psutil.STATUS_STOPPED
    leader.resume()
    node.resume()
    eventually(lambda: are_gone([leader]))


def role(root, module, descendants=None):
    """The oldest process under `root` that runs this module of the cluster.

    Job servers have the fork server's command line, and lower ids if those have wrapped round.
    """
    descendants = descendants or Descendants(root)

    def find():
        found = []
        for process in descendants():
            with suppress(psutil.Error):
                if module in process.cmdline():
                    found.append((process.create_time(), process))
        return min(found, key=itemgetter(0))[1] if found else None

    return eventually(find)


def service_of(client, module):
    """Of this client's private cluster. The adapters keep another one for as long as they can."""
    status = client.cluster_status()
    if module == "coordinator.main":
        return descendant(status.coordinator.pid)
    agent = descendant(status.nodes[0].pid)
    return agent if module == "node.agent" else role(agent, module)


def are_gone(processes):
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            if process.is_running() and process.status() != psutil.STATUS_ZOMBIE:
                return False
    return True


def _listens(coordinator):
    with socket.socket() as probe:
        return probe.connect_ex((coordinator.host, coordinator.port)) == 0


def has_dialled(node, descendants):
    with suppress(psutil.Error):
        return role(node, "node.agent", descendants).net_connections("tcp")
    return False


class StandingCluster:
    """Nodes named n0, n1, ..., each a `run_node` process. The first are the coordinators."""

    def __init__(self, folder, coordinators=1, ledger="directory", timeouts=LENIENT, **settings):
        if ledger == "etcd":
            require_programs("etcd")
        ports = free_ports(4 * coordinators)
        self.folder, self.path, self.nodes = folder, folder / "cluster.toml", {}
        self.file = ClusterFile(
            data_folder=str(folder / "nodes"),
            coordinators=tuple(
                Coordinator("127.0.0.1", *ports[i::coordinators]) for i in range(coordinators)
            ),
            ledger=OwnEtcd(needs_permit=False)
            if ledger == "etcd"
            else SharedDirectory(str(folder / "ledger"), "/"),
            timeouts=timeouts,
            **settings,
        )
        write_cluster_file(self.path, self.file)
        if (shards := self.file.shard_folder) and not shards.startswith("/proc/"):
            label_shard_folder(Path(shards))  # Each node has its own under /proc.
        self.client = Client(self.path)

    def launch(self, *indices, slots=1, **settings):
        for index in indices:
            coordinator = self._coordinator_option(index)
            program = (
                "import pathlib, sys; from qshard.lifeline import die_with; "
                f"die_with({psutil.Process().pid}); "
                "from qshard.cluster.node.main import run_node; "
                f"run_node(pathlib.Path(sys.argv[1]), 'n{index}', {slots}, {coordinator}, "
                f"**{settings!r})"
            )
            command = [sys.executable, "-c", program, str(self.path)]
            self.nodes[index] = psutil.Popen(command, stdin=subprocess.DEVNULL, process_group=0)

    def _coordinator_option(self, index):
        return index if index < len(self.file.coordinators) else -1

    def start(self, *indices, **settings):
        self.launch(*indices, **settings)
        # A client that has never heard of the cluster soon gives up, so let Python start first.
        for coordinator in (each for i, each in enumerate(self.file.coordinators) if i in indices):
            eventually(functools.partial(_listens, coordinator))
        # On a busy machine one node may start so much later than another that a job is refused.
        for index in indices if min(self.nodes) < len(self.file.coordinators) else ():
            node = self.nodes[index]
            eventually(functools.partial(has_dialled, node, Descendants(node)))
        # A leader waits for machines that it knows to be loading, but not for one that has dialled.
        if workers := {f"n{index}" for index in indices if index >= len(self.file.coordinators)}:
            eventually(lambda: not self._unknown_to_leader(workers))

    def _unknown_to_leader(self, names):
        """None are while nobody leads. `client` would wait for a leader, and remember it."""
        with closing(Leader(self.file)) as leader:
            for _ in self.file.coordinators:
                with suppress(OSError):
                    status = leader.ask_once(calls.Survey(with_runs=True), ClusterStatus)
                    return names - {node.name for node in status.nodes}
        return set()

    def processes(self, index):
        return [self.nodes[index], *self.nodes[index].children(recursive=True)]

    def signal(self, index, number):
        """The whole machine."""
        processes = self.processes(index)
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                process.send_signal(number)
        return processes

    def kill(self, *indices):
        for index in indices:
            processes = self.signal(index, signal.SIGKILL)
            self.nodes.pop(index).wait()
            eventually(functools.partial(are_gone, processes))

    def leader(self):
        return int(self.client.cluster_status().coordinator.host[1:])

    def close(self):
        self.client.close()
        self.kill(*self.nodes)


class StoreCluster(StandingCluster):
    """Nodes on loopback whose cluster lives in the store at `location`. `followers` never lead."""

    def __init__(self, folder, location, timeouts=LENIENT):
        self.folder, self.path, self.nodes, self.followers = folder, folder / "cluster.toml", {}, ()
        made = qshard.cluster_init(self.path, store=location, listen="127.0.0.1")
        self.file = replace(made, timeouts=timeouts)
        self.path.unlink()
        write_cluster_file(self.path, self.file)
        self.client = Client(self.path)

    def _coordinator_option(self, index):
        return -1 if index in self.followers else None

    def start(self, *indices, **settings):
        self.launch(*indices, **settings)
        eventually(lambda: self._joined() >= {f"n{index}" for index in self.nodes})

    def replace_all(self, *indices):
        """Lose every machine with its disk, and start these."""
        self.kill(*self.nodes)
        shutil.rmtree(self.file.data_folder)
        self.start(*indices)

    def _joined(self):
        with closing(Leader(self.file)) as leader, suppress(OSError):
            return {node.name for node in leader.ask_once(calls.Survey(), ClusterStatus).nodes}
        return set()
