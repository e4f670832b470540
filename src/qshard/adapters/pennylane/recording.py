"""Keeps the operators that the device makes out of every thread's quantum function.

All threads share PennyLane's list of queues, and `stop_recording` swaps it without a lock. So the
device takes the lock that a recording thread holds. But that thread may be waiting for a callback
of JAX, which therefore cannot wait for the lock. Such a callback is a *bystander*: PennyLane is
told that it records nothing, also before the device is called, and the list is left alone.
"""

import threading
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext

import pennylane as qml

_is_recording, _stop_recording = qml.QueuingManager.recording, qml.QueuingManager.stop_recording


@contextmanager
def unrecorded() -> Iterator[None]:
    """Stop PennyLane's recording for this thread. Never wait for a cluster inside."""
    lock = qml.queuing.AnnotatedQueue._lock
    has_lock = lock.acquire(blocking=not _is_callback())
    try:
        with qml.QueuingManager.stop_recording():
            yield
    finally:
        if has_lock:
            lock.release()


def _is_callback() -> bool:
    """Tell whether this thread is one that Python did not start."""
    return isinstance(threading.current_thread(), threading._DummyThread)


def _is_bystander() -> bool:
    """Tell whether this is a callback with neither the lock nor a queue of its own."""
    locks = qml.queuing.AnnotatedQueue._lock, qml.tape.QuantumTape._lock
    return _is_callback() and not any(lock._is_owned() for lock in locks)


def _records_here() -> bool:
    return _is_recording() and not _is_bystander()


@contextmanager
def _stop_recording_here() -> Iterator[None]:
    with nullcontext() if _is_bystander() else _stop_recording():
        yield


qml.QueuingManager.recording = staticmethod(_records_here)
qml.QueuingManager.stop_recording = staticmethod(_stop_recording_here)
