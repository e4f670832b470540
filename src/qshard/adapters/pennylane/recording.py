"""Keeps the operators that the device makes out of every thread's quantum function."""

from collections.abc import Iterator
from contextlib import contextmanager

import pennylane as qml


@contextmanager
def unrecorded() -> Iterator[None]:
    """Stop PennyLane's recording, once no other thread records. Never wait for a cluster inside.

    All threads share the list of queues that `stop_recording` swaps, and it takes no lock.
    """
    with qml.queuing.AnnotatedQueue._lock, qml.QueuingManager.stop_recording():
        yield
