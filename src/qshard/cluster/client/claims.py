"""The run directories that a private cluster works on, each for as long as some call needs it."""

import os
import threading
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import IO

from qshard.cluster.client import live
from qshard.cluster.client.leader import Leader
from qshard.cluster.protocol import calls, records
from qshard.cluster.protocol.calls import RunRef
from qshard.errors import QshardError
from qshard.storage.directory import RunFolder
from qshard.storage.ledger import FencedError
from qshard.storage.view import RunView
from qshard.wire.cluster_file import ClusterFile


@dataclass
class _SharedClaim:
    """A run's directory that this process has locked, and how many calls use it."""

    run: RunRef
    lock: IO[bytes]
    calls: int = 0


class RunClaims:
    """Threads share the claim on a run. No job outlasts the last of their calls."""

    def __init__(self, cluster: ClusterFile, leader: Leader) -> None:
        self._cluster, self._leader, self._owner_pid = cluster, leader, os.getpid()
        self._held: dict[str, _SharedClaim] = {}
        self._changing = threading.Lock()

    def take(self, run: RunRef) -> Callable[[], None]:
        """Returns what ends this call's part."""
        # Another command gives this one only a few seconds to answer.
        self._leader.ask(calls.Identify(run.name), calls.Identified)
        with self._changing:
            if (claim := self._held.get(run.name)) is None:
                lock = live.claim(run.name, self._cluster)
                claim = self._held[run.name] = _SharedClaim(run, lock)
            claim.run, claim.calls = run, claim.calls + 1
        return partial(self._leave, claim)

    def confirm(self, run: RunRef) -> None:
        """Confirm the claim after a submission.

        That has shut out any command that took the directory meanwhile.
        """
        with self._changing:
            claim = self._of(run.name)
            claim.run = run
            if not live.is_claimed(run.name, claim.lock):
                self._take_again(claim)

    def before_repeating(self, call: calls.Call) -> None:
        """A command that another has replaced must not take its run back."""
        if not isinstance(call, calls.Submit | calls.Simulate | calls.Propose):
            return
        with self._changing:
            claim = self._of(call.run.name)
            if not live.is_claimed(claim.run.name, claim.lock):
                view = records.open_run(RunView, RunFolder(Path(claim.run.name)), claim.run)
                if [each.request for each in view.entry.receipts.recent[-1:]] != [call.request]:
                    raise FencedError("another coordinator has taken this run over")
                self._take_again(claim)

    def stop(self, name: str) -> None:
        """The run's job, if this cluster has one."""
        if os.getpid() == self._owner_pid and (claim := self._held.get(name)):
            with suppress(OSError, QshardError):  # A coordinator that has ended has no jobs.
                self._leader.ask_once(calls.Stop(claim.run), calls.Done)

    def close(self) -> None:
        """Give up all claims, once the cluster has ended. A forked child only closes its copies."""
        while self._held:
            name, claim = self._held.popitem()
            if os.getpid() == self._owner_pid:
                live.give_up(name, claim.lock)
            claim.lock.close()

    def _of(self, name: str) -> _SharedClaim:
        if (claim := self._held.get(name)) is None:
            raise QshardError(f"{name} was stopped")
        return claim

    def _take_again(self, claim: _SharedClaim) -> None:
        try:
            lost, claim.lock = claim.lock, live.claim(claim.run.name, self._cluster)
        except live.RunInUseError:
            raise FencedError("another coordinator has taken this run over") from None
        lost.close()

    def _leave(self, claim: _SharedClaim) -> None:
        """The lock keeps another thread's new submission from meeting this call's stop."""
        name = claim.run.name
        if os.getpid() != self._owner_pid:
            return
        with self._changing:
            claim.calls -= 1
            if not claim.calls and self._held.get(name) is claim:
                try:
                    self.stop(name)
                finally:
                    self._held.pop(name, None)
                    live.give_up(name, claim.lock)
