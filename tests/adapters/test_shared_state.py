"""An adapter's call takes nothing from another thread, folder or member of a batch."""

import _thread
import cProfile
import profile
import queue
import sys
import threading
import traceback
from pathlib import Path

import numpy as np
import pennylane as qml
import pytest
from pennylane.ops.functions import bind_new_parameters

from qshard import InputError
from qshard.adapters import backend
from qshard.adapters.pennylane import convert
from qshard.adapters.pennylane.recording import unrecorded


def test_recording_stops_only_under_its_lock_and_not_during_a_wait(monkeypatch):
    manager, lock, seen = qml.QueuingManager, qml.queuing.AnnotatedQueue._lock, set()
    queues, stop = manager._active_contexts, manager.stop_recording
    tallies = backend.AdapterBackend.tallies

    def stopping():
        if sys._getframe(1).f_globals["__name__"].startswith("qshard"):
            seen.add(("stop", lock._is_owned()))
        return stop()

    def waiting(*given):
        seen.add(("wait", manager._active_contexts is queues and not lock._is_owned()))
        return tallies(*given)

    monkeypatch.setattr(manager, "stop_recording", stopping)
    monkeypatch.setattr(backend.AdapterBackend, "tallies", waiting)
    tape = qml.tape.QuantumScript([qml.X(0)], [qml.counts(wires=[0])], shots=5)
    assert qml.execute([tape], qml.device("qshard.qubit", ranks=1)) == ({"1": 5},)
    assert seen == {("stop", True), ("wait", True)}


@pytest.mark.parametrize("shots", [None, 10])
@pytest.mark.parametrize("measure", [qml.expval, qml.var])
@pytest.mark.parametrize(
    "observable",
    [
        lambda t: qml.RY(t, 0) @ qml.Z(0) @ qml.RY(-t, 0),
        lambda t: qml.exp(qml.Z(0), t),
        lambda t: qml.Hamiltonian([t, t], [qml.H(0), qml.X(0)]),
        lambda t: qml.sum(qml.Hamiltonian([t], [qml.Z(0)]), qml.X(0)),
    ],
)
def test_a_batch_of_observables_is_refused(observable, measure, shots):
    @qml.qnode(qml.device("qshard.qubit", ranks=1), shots=shots)
    def turned(angles):
        return measure(observable(angles))

    with pytest.raises(InputError, match="batch of parameters"):
        turned(np.array([0.1, 0.2, 0.3]))


def test_a_cluster_file_is_known_by_its_place_and_content(tmp_path, monkeypatch):
    class Unconnected:
        def __init__(self, file):
            self.text = Path(file).read_text()

        def close(self):
            pass

    monkeypatch.setattr(backend, "Connection", Unconnected)
    monkeypatch.setattr(backend, "_connections", {})
    for folder, text in ("a", "first"), ("b", "second"), ("b", "third"), ("b", "third"):
        (tmp_path / folder).mkdir(exist_ok=True)
        monkeypatch.chdir(tmp_path / folder)
        Path("cluster.toml").write_text(text)
        assert backend.AdapterBackend({"cluster": "cluster.toml"})._connection().text == text
    assert len(backend._connections) == 3


def test_a_profiler_does_not_hide_a_branch_on_a_parameter():
    @qml.qnode(qml.device("default.qubit"))
    def branching(angle):
        qml.cond(angle, qml.X)(0)
        return qml.expval(qml.Z(0))

    with cProfile.Profile():
        profiler = sys.getprofile()
        with pytest.raises(InputError, match="plain value"):
            convert(branching, 0.3)
        assert sys.getprofile() is profiler


def test_a_callback_of_jax_neither_waits_for_a_quantum_function_nor_touches_it():
    tape = qml.tape.QuantumScript([qml.X(0)], [qml.counts(qml.Z(0))], shots=5)
    device, results = qml.device("qshard.qubit", ranks=1), queue.Queue()
    inside, recorded = threading.Event(), threading.Event()

    def callback():
        with unrecorded():
            qml.Y(0)
            with qml.QueuingManager.stop_recording():
                inside.set()
                recorded.wait()
        results.put(device.execute(tape))

    with qml.queuing.AnnotatedQueue() as gates:
        _thread.start_new_thread(callback, ())  # As with XLA's threads, `threading` is not told.
        assert inside.wait(60)
        qml.H(1)
        recorded.set()
        assert results.get(timeout=600) == {-1: 5}
    assert gates.queue == [qml.H(1)]


def test_such_a_callback_still_records_gates_of_its_own():
    inside, ended, results = threading.Event(), threading.Event(), queue.Queue()

    def callback():
        with unrecorded():
            inside.set()
            ended.wait()
            results.put(qml.tape.make_qscript(lambda: [qml.X(0), qml.adjoint(qml.S)(1)])())

    with qml.queuing.AnnotatedQueue():
        _thread.start_new_thread(callback, ())
        assert inside.wait(60)
    ended.set()
    assert results.get(timeout=60).operations == [qml.X(0), qml.adjoint(qml.S(1))]


def test_gates_that_pennylane_makes_in_a_callback_enter_no_other_quantum_function():
    gate, rebound = qml.RX(0.1, 0), queue.Queue()
    with qml.queuing.AnnotatedQueue() as gates:
        _thread.start_new_thread(lambda: rebound.put(bind_new_parameters(gate, [0.2])), ())
        assert rebound.get(timeout=60).data == (0.2,)
    assert not gates.queue


def measured_midway():
    qml.cond(qml.measure(0), qml.X)(1)
    return qml.probs(op=qml.Hermitian(np.array([[0, 1], [1, 2]]), 1))


@pytest.mark.parametrize(
    ("function", "method"),
    [
        (lambda x: [qml.RX(x, 0), measured_midway()][1], "parameter-shift"),
        (lambda x: [qml.RX(qml.math.stack([x]), 0), qml.expval(qml.Z(0))][1], "parameter-shift"),
        (lambda x: [qml.RX(x, 0), qml.expval(qml.measure(0))][1], "best"),
    ],
)
def test_the_device_makes_operators_only_under_the_lock(monkeypatch, function, method):
    lock, append, unlocked = qml.queuing.AnnotatedQueue._lock, qml.QueuingManager.append, set()

    def appending(op, **more):
        callers = [frame.f_code.co_name for frame, _ in traceback.walk_stack(None) if is_own(frame)]
        unlocked.update(() if lock._is_owned() else callers[:1])
        append(op, **more)

    def is_own(frame):
        return frame.f_globals["__name__"].startswith("qshard.")

    monkeypatch.setattr(qml.QueuingManager, "append", appending)
    node = qml.QNode(function, qml.device("qshard.qubit", ranks=1), diff_method=method)
    qml.jacobian(node)(qml.numpy.array(0.3))
    assert not unlocked


def test_a_profiler_that_keeps_a_stack_sees_every_call_and_return():
    @qml.qnode(qml.device("default.qubit"))
    def turned(angle):
        qml.RX(angle, 0)
        return qml.expval(qml.Z(0))

    assert [*profile.Profile().runcall(convert, turned, 0.3).params] == [0.3]
