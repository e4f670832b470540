"""Keeps a node's agent and coordinator running. It does nothing else, so it has no way to fail."""

import logging
import math
import socket
import subprocess
import threading
import time
from contextlib import suppress

from qshard.cluster.node.children import DEADLINE, describe_exit, is_working, spawn
from qshard.cluster.node.limits import lasting_cause
from qshard.cluster.node.settings import NodeSettings
from qshard.errors import QshardError, RefusedError

_AGENT = "node.agent"
_ENDING_SHARE, _LONGEST_ENDING_S = 0.1, 2.0
"""This much of a notice is kept for ending the node's processes."""
_LONGEST_BACKOFF_S = 5.0
_UNCAUGHT_ERROR = 1
"""Python's exit code for one."""
_MOST_FALSE_STARTS = 3
_STANDBY_PATIENCE = 4
"""There is no hurry to replace a silent coordinator if another can lead."""

log = logging.getLogger(__name__)


class Supervisor:
    """Starts a node's agent, coordinator and etcd member, and restarts each when it ends."""

    def __init__(self, settings: NodeSettings) -> None:
        self.ended = threading.Event()
        """Set by `stop`, or when the agent is told to shut the node down."""
        self.failure: QshardError | None = None
        """Set if a private node has ended because its processes cannot start."""
        self._settings = settings
        self._lines: dict[str, socket.socket] = {}
        self._leaves_at = math.inf
        patience_s = {_AGENT: settings.cluster.timeouts.silence_s}
        if settings.own_coordinator:
            factor = 1 if len(settings.cluster.coordinators) == 1 else _STANDBY_PATIENCE
            patience_s["coordinator.main"] = factor * settings.cluster.timeouts.silence_s
        self._threads = [
            threading.Thread(target=self._keep_running, args=child, daemon=True)
            for child in patience_s.items()
        ]
        for count, thread in enumerate(self._threads):
            try:
                thread.start()
            except RuntimeError as error:
                del self._threads[count:]
                self.stop()
                raise RefusedError(f"refused: {error}. {lasting_cause(error)}") from error

    def give_notice(self) -> None:
        """End the node as soon as no job needs it, and in any case within its notice."""
        notice_s = self._settings.notice_s
        ending_s = min(_ENDING_SHARE * notice_s, _LONGEST_ENDING_S)
        self._leaves_at = time.monotonic() + notice_s - ending_s
        try:
            self._lines[_AGENT].sendall(DEADLINE.pack(self._leaves_at))
        except (KeyError, OSError):  # Without an agent there are no ranks.
            self._leaves_at = 0.0

    def stop(self) -> None:
        """Returns when every process of the node has been reaped."""
        self._end()
        for thread in set(self._threads) - {threading.current_thread()}:
            thread.join()

    def _end(self) -> None:
        self.ended.set()
        for line in list(self._lines.values()):
            with suppress(OSError):
                line.shutdown(socket.SHUT_RDWR)

    def _keep_running(self, module: str, patience_s: float) -> None:
        backoff_s, false_starts = 0.0, 0
        while not self.ended.wait(backoff_s):
            started = time.monotonic()
            try:
                code = self._run(module, patience_s)
            except Exception as error:  # Such as a lack of memory. Nothing would restart it.
                log.error("cannot start %s: %s", module, error)
                code, cause = _UNCAUGHT_ERROR, f"{error}. {lasting_cause(error) or ''}"
            else:
                cause = "its error is above. Check the limits that ulimit -a shows"
                # A private cluster's program may ignore SIGCHLD, and then every code is 0.
                if code == 0 and not self._settings.private:
                    self.ended.set()
                elif not self.ended.is_set():
                    log.warning("%s %s, and is started again", module, describe_exit(code))
            if module == _AGENT and self._leaves_at < math.inf:
                self.ended.set()
            is_false_start = code == _UNCAUGHT_ERROR and time.monotonic() - started < patience_s
            false_starts = false_starts + 1 if is_false_start else 0
            if self._settings.private and false_starts == _MOST_FALSE_STARTS:
                self.failure = RefusedError(f"refused: {module} cannot run here: {cause}".strip())
                self._end()
            short_lived = time.monotonic() - started < 1
            backoff_s = min(2 * backoff_s + 0.05, _LONGEST_BACKOFF_S) if short_lived else 0.0

    def _run(self, module: str, patience_s: float) -> int:
        process, line = spawn(module, self._settings)
        with line:
            self._lines[module] = line
            if not self._listen(process.pid, line, patience_s):
                process.kill()
        with suppress(subprocess.TimeoutExpired):
            left_s = self._leaves_at + _LONGEST_ENDING_S / 2 - time.monotonic()
            return process.wait(min(patience_s, left_s))
        process.kill()
        return process.wait()

    def _listen(self, pid: int, line: socket.socket, patience_s: float) -> bool:
        """False if the child is stuck. Counting ticks forgives a pause of the whole machine."""
        tick_s = self._settings.cluster.timeouts.heartbeat_s
        line.settimeout(tick_s)
        silent_s = 0.0
        while silent_s < patience_s:
            if time.monotonic() >= self._leaves_at:
                self._end()
            try:
                if self.ended.is_set() or not line.recv(4096):
                    return True
                silent_s = 0.0
            except TimeoutError:
                silent_s += tick_s / 10 if is_working(pid) else tick_s
            except ConnectionError:
                return True
        return False
