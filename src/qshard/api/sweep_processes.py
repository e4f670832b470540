"""Shares a sweep's points between forked processes, since preparing a small one outlasts its run.

That only saves time. If it cannot be done or does not end well, the caller does the sweep itself.
"""

import logging
import multiprocessing
import os
import signal
import threading
from collections.abc import Callable, Sequence
from contextlib import ExitStack, suppress
from logging.handlers import QueueHandler
from multiprocessing.connection import Connection as Pipe
from multiprocessing.connection import wait
from typing import Any, TypeVar, cast

from qshard.api.connection import log
from qshard.chemistry.blas import one_blas_thread
from qshard.lifeline import die_with

T = TypeVar("T")

_READY, _DONE = "ready", "done"


class Parent:
    """A forked process's line to the caller."""

    def __init__(self, pipe: Pipe) -> None:
        self._pipe, self._sending = pipe, threading.Lock()

    def put_nowait(self, message: object) -> None:
        """Send a message, from any thread. The name is the one that a `QueueHandler` calls."""
        with self._sending:
            self._pipe.send(message)

    def await_the_others(self) -> None:
        """Return once every process has called this."""
        self.put_nowait(_READY)
        self._pipe.recv()


def can_fork() -> bool:
    """Tell whether this process may have children, which the worker of a pool may not."""
    return not multiprocessing.current_process().daemon


def in_processes(
    shares: Sequence[T], work: Callable[[T, Parent], None], hear: Callable[[Any], None]
) -> bool:
    """Do the `work` on each share, and `hear` what it sends. Tell whether all have finished.

    Messages that come before all have awaited the others are held back until then.
    """
    context, pipes = multiprocessing.get_context("fork"), list[Pipe]()
    with ExitStack() as ending:
        for share in shares:
            own, theirs = map(ending.enter_context, context.Pipe())
            child = context.Process(target=_serve, args=(work, share, theirs, os.getpid()))
            try:
                child.start()
            except OSError:  # A limit on processes or memory.
                return False
            ending.callback(child.join)
            ending.callback(child.kill)
            theirs.close()
            pipes.append(own)
        early = list[object]()
        if not _hear_until(_READY, pipes, early.append):
            return False
        for pipe in pipes:
            with suppress(OSError):
                pipe.send(None)

        def pass_on(message: object) -> None:
            (log.handle if isinstance(message, logging.LogRecord) else hear)(cast(Any, message))

        for message in early:
            pass_on(message)
        return _hear_until(_DONE, pipes, pass_on)


def _hear_until(word: str, pipes: Sequence[Pipe], hear: Callable[[object], None]) -> bool:
    """Listen until each process has said the word. Return False as soon as one has ended first."""
    awaited = [*pipes]
    while awaited:
        for pipe in cast(list[Pipe], wait(awaited)):
            try:
                message = pipe.recv()
            except (EOFError, OSError):
                return False
            if isinstance(message, str) and message == word:
                awaited.remove(pipe)
            else:
                hear(message)
    return True


def _serve(work: Callable[[T, Parent], None], share: T, pipe: Pipe, parent_pid: int) -> None:
    die_with(parent_pid)
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The caller decides what Ctrl-C means.
    parent = Parent(pipe)
    log.handlers, log.propagate = [QueueHandler(cast(Any, parent))], False
    try:
        with one_blas_thread():
            work(share, parent)
        parent.put_nowait(_DONE)
    finally:
        os._exit(0)  # The caller meets any error again, and reports it.
