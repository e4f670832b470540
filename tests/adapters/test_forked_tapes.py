"""A child that is forked while another thread reads a tape can read its own."""

import multiprocessing
import threading

import pennylane as qml
import pytest

import qshard.adapters.pennylane  # noqa: F401


@pytest.mark.filterwarnings("ignore:.*fork.*")
@pytest.mark.parametrize(
    "read",
    [
        lambda op: qml.tape.QuantumScript([op]).wires,
        lambda op: qml.tape.make_qscript(lambda: op.wires)(),
    ],
)
def test_a_fork_while_another_thread_reads_or_records_a_tape(read):
    inside, forked = threading.Event(), threading.Event()

    class Slow:
        @property
        def wires(self):
            inside.set()
            forked.wait()
            return qml.wires.Wires(0)

    thread = threading.Thread(target=read, args=[Slow()])
    child = multiprocessing.get_context("fork").Process(target=read, args=[qml.X(0)])
    thread.start()
    try:
        assert inside.wait(60)
        child.start()
    finally:
        forked.set()
        thread.join()
    child.join(60)
    exitcode = child.exitcode
    child.kill()
    assert exitcode == 0
