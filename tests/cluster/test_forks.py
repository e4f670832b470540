"""A forked child gets its own answers through every interface, and leaves its parent's alone."""

import math
import multiprocessing
import select
import subprocess
import sys
import threading
from contextlib import ExitStack

import numpy as np
import pytest

import qshard
from qshard.wire.blocking import BlockingChannel
from tests.support.commands import SmallProblem

WORKERS, CALLS = 3, 25
FORKING = multiprocessing.get_context("fork")

pytestmark = pytest.mark.filterwarnings("ignore:.*fork.*")


def with_python(cluster, stack):
    builder = qshard.CircuitBuilder(8)
    circuit = builder.ry(builder.parameter(), 0).build()
    operator = qshard.PauliSum.from_terms([(1.0, "Z0")])
    connection = stack.enter_context(qshard.Connection(cluster))
    return lambda angle: qshard.evaluate(circuit, operator, [angle], cluster=connection).energy


def with_pennylane(cluster, stack):
    qml = pytest.importorskip("pennylane")

    @qml.qnode(qml.device("qshard.qubit", wires=8, cluster=cluster))
    def circuit(angle):
        qml.RY(angle, 0)
        return qml.expval(qml.Z(0))

    return lambda angle: float(circuit(angle))


def with_qiskit(cluster, stack):
    qiskit = pytest.importorskip("qiskit")
    from qshard.adapters.qiskit import Estimator

    circuit, estimator = qiskit.QuantumCircuit(8), Estimator(cluster=cluster)
    circuit.ry(qiskit.circuit.Parameter("a"), 0)
    return lambda angle: float(estimator.run([(circuit, "IIIIIIIZ", [angle])]).result()[0].data.evs)


@pytest.fixture(params=["private", "standing"])
def cluster_file(request, standing):
    if request.param == "private":
        return None
    cluster = standing()
    cluster.start(0)
    return cluster.path


def in_children(work, count):
    """What `work(number)` returns or raises in each of `count` forked children."""
    results = FORKING.Queue()

    def report(number):
        try:
            results.put((number, work(number)))
        except Exception as error:
            results.put((number, repr(error)))

    children = [FORKING.Process(target=report, args=(number,)) for number in range(count)]
    try:
        for child in children:
            child.start()
        return [found for _, found in sorted(results.get(timeout=120) for _ in children)]
    finally:
        for child in children:
            child.kill()
            child.join()


@pytest.mark.parametrize("interface", [with_python, with_pennylane, with_qiskit])
def test_workers_that_are_forked_after_a_call_get_their_own_values(cluster_file, interface):
    angles = np.random.default_rng(1).uniform(0, 3, (WORKERS, CALLS))
    with ExitStack() as stack:
        energy_at = interface(cluster_file, stack)
        energy_at(0.1)
        answer_is_waiting, overtaken = FORKING.Event(), FORKING.Event()
        receive = BlockingChannel.receive

        def receive_late(channel, timeout_s):
            """The first worker leaves its answer unread until another has had one."""
            BlockingChannel.receive = receive
            select.select([channel._socket], [], [], 60)
            answer_is_waiting.set()
            assert overtaken.wait(60)
            return receive(channel, timeout_s)

        def work(number):
            if number == 0:
                BlockingChannel.receive = receive_late
            else:
                assert answer_is_waiting.wait(60)
            first = energy_at(angles[number, 0])
            overtaken.set()
            return [first, *map(energy_at, angles[number, 1:])]

        found = in_children(work, WORKERS)
        assert not [each for each in found if isinstance(each, str)]
        np.testing.assert_allclose(found, np.cos(angles), rtol=0, atol=1e-10)
        assert energy_at(0.7) == pytest.approx(math.cos(0.7), abs=1e-10, rel=0)


def test_no_thread_that_has_used_tls_ends_with_a_qiskit_job(monkeypatch):
    """OpenSSL takes a lock then, which a child that is forked after the result could inherit."""
    users, receive = set(), BlockingChannel.receive
    energy_at, before = with_qiskit(None, None), set(threading.enumerate())

    def receive_and_note(channel, timeout_s):
        users.add(threading.current_thread())
        return receive(channel, timeout_s)

    monkeypatch.setattr(BlockingChannel, "receive", receive_and_note)
    energy_at(0.1)
    for thread in set(threading.enumerate()) - before:
        thread.join(1)
    assert users and all(thread.is_alive() for thread in users)


def test_a_fork_beside_a_busy_thread_does_not_inherit_its_locks(arm):
    energy_at, errors, done = with_pennylane(None, None), [], threading.Event()
    energy_at(0.1)

    def keep_busy():
        while not done.is_set():
            errors.append(abs(energy_at(0.3) - math.cos(0.3)))

    thread = threading.Thread(target=keep_busy)
    thread.start()
    try:
        found = in_children(lambda number: energy_at(1.0 + number), WORKERS)
    finally:
        done.set()
        thread.join()
    np.testing.assert_allclose(found, np.cos(1.0 + np.arange(WORKERS)), rtol=0, atol=1e-10)
    assert errors and max(errors) < 1e-10


def test_a_child_that_closes_the_connection_leaves_the_parents_run_going(cluster_file, tmp_path):
    problem, steps = SmallProblem(tmp_path), []
    run = "a" if cluster_file else tmp_path / "a"
    with qshard.Connection(cluster_file) as connection:

        def look_and_close(_):
            step = qshard.status(run, cluster=connection).step
            connection.close()
            return step

        def on_step(step):
            steps.append(step)
            if step.step == 2:
                assert in_children(look_and_close, 1)[0] >= 2

        inputs = problem.circuit, problem.hamiltonian, problem.params
        status = qshard.train(*inputs, run=run, steps=200, on_step=on_step, cluster=connection)
    assert status.state == "done"
    assert [(step.step, step.retries) for step in steps] == [(n, 0) for n in range(1, 201)]


def test_a_child_goes_on_after_its_parent_has_closed_the_private_cluster(arm):
    closed, answer = FORKING.Event(), FORKING.Queue()
    with ExitStack() as stack:
        energy_at = with_python(None, stack)
        energy_at(0.1)
        child = FORKING.Process(target=lambda: closed.wait(60) and answer.put(energy_at(2.0)))
        child.start()
    closed.set()
    try:
        assert answer.get(timeout=100) == pytest.approx(math.cos(2.0), abs=1e-10, rel=0)
    finally:
        child.kill()
        child.join()


HELD_AT_THE_FORK = """
import os, signal, sys, threading
import qshard
import logging
from qshard.compiler.planner import Planner
from numba.core.compiler_lock import global_compiler_lock

inside, forking, parent, seconds = threading.Event(), threading.Event(), os.getpid(), 0.5

def linger(*_):
    if os.getpid() == parent:
        inside.set()
        forking.wait()
        threading.Event().wait(seconds)
        logging.getLogger("any")

def importing():
    import lingering

def importing_for_qshard():
    global seconds
    seconds = 2 * qshard.fork_guard._OTHERS_S
    exec("import lingering", {"__name__": "qshard.anything"})

def compiling():
    with global_compiler_lock:
        linger()

def planning():
    import functools
    name, member = next(e for e in vars(Planner).items() if type(e[1]) is functools.cached_property)
    member.func = linger
    getattr(object.__new__(Planner), name)

work = globals()[sys.argv[1]]
threading.Thread(target=work).start()
inside.wait()
os.register_at_fork(before=forking.set)
if os.fork() == 0:
    signal.alarm(30)
    work()
    os._exit(0)
sys.exit(os.wait()[1])
"""


@pytest.mark.parametrize("work", ["importing", "importing_for_qshard", "compiling", "planning"])
def test_a_child_can_do_what_another_thread_was_doing_at_the_fork(tmp_path, work):
    (tmp_path / "lingering.py").write_text("import __main__; __main__.linger()")
    (tmp_path / "program.py").write_text(HELD_AT_THE_FORK)
    subprocess.run([sys.executable, tmp_path / "program.py", work], check=True, timeout=100)


FORKS_WHILE_IT_IS_IMPORTED = """
import multiprocessing, qshard

with multiprocessing.get_context("fork").Pool(1, maxtasksperchild=1) as pool:
    assert [pool.apply(abs, [-k]) for k in range(40)] == list(range(40))
"""


def test_forks_do_not_keep_waiting_for_a_module_that_waits_for_them(tmp_path):
    """The pool's own thread forks each new worker."""
    (tmp_path / "program.py").write_text(FORKS_WHILE_IT_IS_IMPORTED)
    subprocess.run([sys.executable, "-c", "import program"], cwd=tmp_path, check=True, timeout=100)
