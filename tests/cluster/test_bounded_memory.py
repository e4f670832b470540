"""What a leader and a node take beside the ranks' vectors is bounded, or counted."""

import asyncio
import os
import signal
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from qshard.cluster.coordinator.job import ComputeJob
from qshard.cluster.coordinator.sizing import Sizer
from qshard.cluster.node import children
from qshard.cluster.node.resources import kills_for_memory
from qshard.cluster.protocol import calls, orders
from qshard.cluster.protocol.options import DEFAULTS
from qshard.rank.requests import Evaluate
from qshard.wire.cluster_file import Timeouts
from tests.cluster.test_resources import mock_cgroups
from tests.support.clusters import descendant, train
from tests.support.etcd import eventually
from tests.support.linked_cache import use_linked_cache


def test_an_idle_leader_frees_its_ended_jobs(standing):
    """Each job holds a thread, for as long as it holds its plan and its requests."""
    cluster = standing()
    cluster.start(0, slots=4)
    leader = descendant(cluster.client.cluster_status().coordinator.pid)
    for steps in range(1, 31):
        list(train(cluster.client, "a", steps))
        if steps == 5:
            threads = leader.num_threads()
    eventually(lambda: leader.num_threads() <= threads + 5)


OLD_GARBAGE = """
import asyncio, gc, sys, weakref
from types import SimpleNamespace

from qshard.cluster.coordinator import main
from qshard.wire.many_connections import note_large_garbage


async def end_an_old_job(_):
    job = asyncio.Event()
    job.runner, left = job, weakref.ref(job)
    gc.collect()
    gc.disable()
    del job
    note_large_garbage()
    async with asyncio.timeout(60):
        while left():
            await asyncio.sleep(0.01)


main.CoordinatorProcess = lambda _: SimpleNamespace(run=end_an_old_job)
main.main(SimpleNamespace(private=sys.argv[1] == "private"), None)
"""


@pytest.mark.parametrize("kind", ["private", "standing"])
def test_every_leader_collects_the_garbage_that_a_job_leaves(kind):
    assert subprocess.run([sys.executable, "-c", OLD_GARBAGE, kind]).returncode == 0


HOLES = """
import asyncio, importlib, sys
from types import SimpleNamespace

import psutil


async def leave_holes(*_):
    bytearray(16 << 20)
    before = psutil.Process().memory_info().rss
    buffers = [b"x" * size for _ in range(16) for size in (6 << 20, 900 << 10)]
    del buffers[::2]
    print((psutil.Process().memory_info().rss - before) >> 20, flush=True)
    return 0


program = importlib.import_module(sys.argv[1])
setattr(program, sys.argv[2], lambda _: SimpleNamespace(run=leave_holes))
program.main(SimpleNamespace(private=False), None)
"""


@pytest.mark.parametrize(
    ("module", "service"), [("coordinator.main", "CoordinatorProcess"), ("node.agent", "Agent")]
)
def test_large_buffers_go_back_to_the_system_though_small_ones_stay(module, service):
    """It keeps 14 MiB, and frees 96 in between."""
    command = [sys.executable, "-c", HOLES, f"qshard.cluster.{module}", service]
    assert int(subprocess.check_output(command)) < 20


@pytest.mark.parametrize(("plans", "most_at_once"), [(1, 1), (32, 8)])
def test_waiting_requests_take_few_job_servers(plans, most_at_once):
    placing, counts = set(), []

    class CountingSizer(Sizer):
        async def _ask(self, job, machines, order):
            placing.add(job)
            counts.append(len(placing))
            await asyncio.sleep(0)
            placing.remove(job)
            return orders.Placed(0, b"", 1, 1, 1, 1, None, None, ())

    async def main():
        settings = SimpleNamespace(private=False, cluster=SimpleNamespace(timeouts=Timeouts()))
        sizer = CountingSizer(settings, None, None, None)
        call = calls.Compute("", DEFAULTS, Evaluate(np.zeros(1)))
        jobs = [ComputeJob(call, orders.Load(str(number % plans), b"")) for number in range(32)]
        await asyncio.gather(*(sizer._placed(job, [], orders.Place(0, 1, 1, ())) for job in jobs))

    asyncio.run(main())
    assert (len(counts), max(counts)) == (plans, most_at_once)


NOTE_COMPILERS = """
import os, sys
if "compile_listed" in " ".join(sys.orig_argv):
    open(os.path.join(os.path.dirname(__file__), f"{os.getpid()}.compiler"), "w").close()
"""


@pytest.mark.parametrize("limit", [{"cores": 1}, {"memory_bytes": 600 << 20}])
def test_compilers_keep_to_the_limits_of_their_node(standing, tmp_path, monkeypatch, limit):
    cache = use_linked_cache(tmp_path, monkeypatch, absent := ["*.kernels.state.digest.*"])
    (tmp_path / "sitecustomize.py").write_text(NOTE_COMPILERS)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    cluster = standing()
    cluster.start(0, **limit)
    list(train(cluster.client, "a", 1, ranks=1))
    assert len([*cache.rglob(*absent)]) > 1 and len([*tmp_path.glob("*.compiler")]) == 1


@pytest.mark.parametrize(
    ("membership", "name"),
    [("0::/job", "job/memory.events"), ("4:memory:/job", "memory/job/memory.oom_control")],
)
def test_a_kill_for_memory_is_named(tmp_path, monkeypatch, membership, name):
    groups = mock_cgroups(tmp_path, membership, {name: "oom_kill_disable 0\noom_kill 2"})
    monkeypatch.setattr(children, "kills_for_memory", lambda: kills_for_memory(*groups))
    monkeypatch.setattr(children, "_known_kills", 1)
    assert "memory" not in children.describe_exit(-signal.SIGSEGV)
    assert "for lack of memory" in children.describe_exit(-signal.SIGKILL)
    assert "memory" not in children.describe_exit(-signal.SIGKILL)


SHORT_OF_ADDRESSES = """
import resource, psutil
from qshard.cli import app

def command(*_, **__):
    exec({before!r}, globals())
    size = psutil.Process().memory_info().vms + (4 << 20)
    resource.setrlimit(resource.RLIMIT_AS, (size, size))
    {work}

resource.setrlimit(resource.RLIMIT_AS, (1 << 40, 1 << 40))
app.build_app = lambda _: command
app.main()
"""


@pytest.mark.parametrize(
    ("before", "work"),
    [
        ("", "import llvmlite.binding"),
        ("", "import cryptography.hazmat.bindings._rust"),
        ("import numpy; matrix = numpy.ones((300, 300))", "matrix @ matrix"),
        ("import ctypes", "ctypes.memset(ctypes.CDLL(None).malloc(1 << 30), 0, 1)"),
        ("import os", "os.abort()"),
    ],
)
def test_a_limit_on_addresses_is_named(before, work):
    program = SHORT_OF_ADDRESSES.format(before=before, work=work)
    done = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert done.returncode == 3 and "ulimit -v" in done.stderr, done.stderr


WAITING = """
import time

def wait():
    try:
        print("waiting", flush=True)
        while True:
            time.sleep(0.01)
    finally:
        print("cleaning up", flush=True)
        input()
"""


@pytest.mark.parametrize("send", [os.kill, os.killpg])
@pytest.mark.parametrize(("times", "code"), [(1, 1), (2, -signal.SIGTERM)])
def test_signals_act_as_usual_under_a_limit_on_addresses(send, times, code):
    command = sys.executable, "-c", SHORT_OF_ADDRESSES.format(before=WAITING, work="wait()")
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    with subprocess.Popen(command, text=True, process_group=0, **pipes) as process:
        status = Path(f"/proc/{process.pid}/status")
        for number in range(2):
            assert process.stdout.readline()
            if number < times:
                send(process.pid, signal.SIGTERM)
                # Linux merges a signal with one that is still pending.
                eventually(lambda: process.poll() or f"ShdPnd:\t{0:016x}" in status.read_text())
        if times == 2:
            process.wait(60)
        _, said = process.communicate("\n", 60)
    assert (process.returncode, "Interrupted" in said) == (code, times == 1)
