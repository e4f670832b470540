"""Five coordinators share two cores with 200 busy loops. Once those end, every job must finish."""

import os
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from itertools import count

import pytest
from msgspec.structs import replace
from pyscf import gto

import qshard
from qshard.adapters.pyscf import FciSolver
from qshard.cli.app import build_app
from qshard.cluster.client.leader import Leader
from qshard.wire.cluster_file import Timeouts, write_cluster_file
from tests.support.clusters import StandingCluster, reference_run, small_problem

LOOPS, LOAD_S, RECOVERY_S, MEMBERS = 200, 240, 240, 5


@pytest.fixture
def two_cores():
    reference_run(1)
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cores)[-2:])
    yield
    os.sched_setaffinity(0, cores)


@contextmanager
def busy_loops(flag, have_sessions):
    """Yield a function that sets all loops going at once, since this process starves too.

    With a session each, one loop gets as much time as all members together.
    """
    command = "sh", "-c", f"read line; while [ -e {flag} ] && kill -0 {os.getpid()}; do :; done"
    awaited, go = os.pipe()
    flag.touch()
    with ExitStack() as stack, os.fdopen(awaited) as lines, os.fdopen(go, "w") as starter:
        try:
            for _ in range(LOOPS):
                loop = subprocess.Popen(command, stdin=lines, start_new_session=have_sessions)
                stack.enter_context(loop)
            yield starter.close
        finally:
            flag.unlink()


def train(name, **where):
    problem, params = small_problem()
    inputs = problem.circuit, problem.hamiltonian, params
    return qshard.train(*inputs, run=name, steps=30, save_state=5, **where).params.tobytes()


def search(name, **where):
    return qshard.exact("hubbard 6 u=4", run=name, **where).energies[0]


def simulate(name, **where):
    problem, params = small_problem()
    found = qshard.simulate(problem.circuit, params, amplitudes=[3], run=name, **where)
    return repr(found.amplitudes)


def evaluate(_, **where):
    problem, params = small_problem()
    inputs = problem.circuit, problem.hamiltonian, params
    return qshard.evaluate(*inputs, gradient=True, **where).gradient.tobytes()


def analyze_training(_, **where):
    return qshard.analyze(run="train", variance=True, **where).variance


def analyze_search(_, **where):
    return qshard.analyze(run="search", variance=True, **where).variance


def resume_command(_, cluster, threads):
    with pytest.raises(SystemExit, match="0"):
        build_app("resume")(
            ["resume", "train", "--cluster", str(cluster), "--threads", str(threads)]
        )


def pyscf_solver(_, **where):
    cas = gto.M(atom="H 0 0 0; H 0 0 0.8", verbose=0).RHF().run().CASCI(2, 2)
    with FciSolver(**where) as cas.fcisolver:
        assert cas.run().converged


KINDS = train, search, simulate, evaluate, analyze_training, analyze_search


def test_no_job_gives_up_on_the_ledger_as_soon_as_a_question_does(standing, tmp_path, monkeypatch):
    """Each kind of call finds the ledger out of use once, for longer than `status` waits."""

    def exchange(leader, call):
        if time.monotonic() < first_asked.setdefault(type(call), time.monotonic()) + outage_s:
            leader._trouble.hear("etcd gives no answer")
            raise ConnectionError
        return (yield from real_exchange(leader, call))

    cluster, real_exchange, hasty = standing(), Leader.exchange, tmp_path / "hasty.toml"
    cluster.start(0, slots=2)
    timeouts = replace(cluster.file.timeouts, ledger_s=0.01)
    write_cluster_file(hasty, replace(cluster.file, timeouts=timeouts))
    monkeypatch.setattr(Leader, "exchange", exchange)
    for kind in *KINDS, resume_command, pyscf_solver:
        first_asked, outage_s = {}, 0.2
        kind(kind.__name__, cluster=hasty, threads=1)
    first_asked, outage_s = {}, 60
    with pytest.raises(qshard.QshardError, match="out of use"):
        qshard.status("train", cluster=hasty)


@pytest.mark.slow
@pytest.mark.parametrize("restarts", [False, True], ids=["running", "restarted"])
@pytest.mark.parametrize("have_sessions", [False, True], ids=["one-session", "many-sessions"])
def test_every_job_finishes_once_the_load_ends(two_cores, tmp_path, have_sessions, restarts):
    cluster, is_over = StandingCluster(tmp_path, MEMBERS, "etcd", Timeouts()), threading.Event()
    options = {"ranks": 2, "min_ranks": 2, "threads": 1}
    has_begun = threading.Barrier(len(KINDS) + 1, timeout=RECOVERY_S)

    def keep_asking(kind):
        with qshard.Connection(cluster.path) as connection:
            connection.client.cluster_status()
            has_begun.wait()
            for number in count():
                is_last = is_over.is_set()
                found = kind(f"{kind.__name__}-{number}", cluster=connection, **options)
                assert found == calm[kind]
                if is_last:
                    return

    with ThreadPoolExecutor(len(KINDS)) as pool, closing(cluster):
        cluster.start(*range(MEMBERS), slots=2)
        calm = {kind: kind(kind.__name__, cluster=cluster.path, **options) for kind in KINDS}
        clients = [pool.submit(keep_asking, kind) for kind in KINDS]
        with busy_loops(tmp_path / "load", have_sessions) as begin_load:
            has_begun.wait()
            if restarts:
                cluster.kill(*range(MEMBERS))
                cluster.launch(*range(MEMBERS), slots=2)
            begin_load()
            time.sleep(LOAD_S)
        is_over.set()
        deadline = time.monotonic() + RECOVERY_S
        for client in clients:
            client.result(deadline - time.monotonic())
        print(f"All jobs ended {RECOVERY_S - deadline + time.monotonic():.0f} s after the load")
