"""Names a limit on memory when native code, which has run into it, ends the command itself."""

import mmap
import os
import signal
import sys
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import NoReturn

from qshard.cli.output import say
from qshard.errors import RefusedError
from qshard.lifeline import die_with

_CRASHES = signal.SIGSEGV, signal.SIGABRT, signal.SIGBUS


@contextmanager
def in_watched_child(limit: str, stop_signals: Sequence[signal.Signals]) -> Iterator[None]:
    """Go on in a child, whose exit code this process takes unless the child ends inside the block.

    The first stop signal is passed on, so the child may get it twice. A second one kills both.
    """
    has_left, parent_pid = mmap.mmap(-1, 1), os.getpid()
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # If it is ignored, exit codes are lost.
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGCHLD, *stop_signals})
    if child := os.fork():
        code = _await_exit(child, stop_signals)
        if not has_left[0] and (code > 0 or -code in _CRASHES):
            say(f"error: a library ended the command, probably for lack of memory. {limit}")
            code = RefusedError.exit_code
        _exit_with(code)
    try:
        die_with(parent_pid)
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)
        yield
    finally:
        has_left[0] = 1


def _await_exit(child: int, stop_signals: Sequence[signal.Signals]) -> int:
    awaited = {signal.SIGCHLD, *stop_signals}
    while not (ended := os.waitpid(child, os.WNOHANG))[0]:
        if (number := signal.sigwait(awaited)) in stop_signals:
            os.kill(child, number)
            awaited = {signal.SIGCHLD}
            for each in stop_signals:
                _let_kill(each)
    return os.waitstatus_to_exitcode(ended[1])


def _let_kill(number: int) -> None:
    if number != signal.SIGKILL:
        signal.signal(number, signal.SIG_DFL)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, {number})


def _exit_with(code: int) -> NoReturn:
    if code < 0:
        _let_kill(-code)
        signal.raise_signal(-code)
    sys.exit(code)
