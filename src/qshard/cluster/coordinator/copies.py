"""Which machines have a run's files on their own disks, and the orders that copy them.

The ledger names each file and its hash, but no place. Only the disks know that, so they are asked.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from functools import partial
from typing import Any, TypeAlias
from weakref import WeakKeyDictionary

from qshard.cluster.coordinator.membership import Machine, Membership, Round
from qshard.cluster.protocol import orders
from qshard.storage.saved_files import SavedFile, Writers
from qshard.wire import clock
from qshard.wire.cluster_file import Timeouts

Holders: TypeAlias = dict[SavedFile, list[Machine]]
CopyRoutes: TypeAlias = Mapping[tuple[Machine, Machine], list[SavedFile]]
"""The files that are to go from one machine to another."""

HUNG = "its shard folder does not answer"
_MOST_TRANSFERS = 4
"""That a machine sends at one time, and that it receives. This bounds its agent's memory."""
_PATIENT_SILENCES = 2
"""An agent gives a silent sender up after one, and has the second to say so."""


class Copies:
    """Finds, checks and copies files. It decides nothing about where they should be."""

    def __init__(self, membership: Membership, timeouts: Timeouts) -> None:
        self.runs_on: WeakKeyDictionary[Machine, set[str]] = WeakKeyDictionary()
        """The runs of which each machine may have files."""
        self.mended_run = ""
        """That whose lost copies are being made again, beside the work of any ranks."""
        self._listed: WeakKeyDictionary[Machine, bool] = WeakKeyDictionary()
        self._shunned_until: WeakKeyDictionary[Machine, float] = WeakKeyDictionary()
        self._sending: WeakKeyDictionary[Machine, asyncio.Semaphore] = WeakKeyDictionary()
        self._receiving: WeakKeyDictionary[Machine, asyncio.Semaphore] = WeakKeyDictionary()
        self._membership, self._timeouts = membership, timeouts

    def note_listing(self, machine: Machine, runs: Iterable[str]) -> None:
        """Take a machine's word on all the runs in its folder."""
        self._listed[machine] = True
        self.runs_on.setdefault(machine, set()).update(runs)

    def note_files(self, run: str, machines: Iterable[Machine]) -> None:
        for machine in machines:
            self.runs_on.setdefault(machine, set()).add(run)

    def machines_with(self, run: str, writers: Iterable[str] = ()) -> list[Machine]:
        """List the machines that may have files of the run."""
        named = {*writers}
        return [
            each
            for each in self._membership.machines.values()
            if each not in self._listed or run in self.runs_on[each] or each.name in named
        ]

    def is_listing(self, machine: Machine) -> bool:
        """Tell whether a machine that has just joined may yet say which runs it has."""
        patience_s = _PATIENT_SILENCES * self._timeouts.silence_s
        return machine not in self._listed and clock.now() < machine.joined_at + patience_s

    def is_shunned(self, machine: Machine) -> bool:
        """Tell whether it has lately kept a copy waiting, and then not taken it."""
        return clock.now() < self._shunned_until.get(machine, -1.0)

    async def stock_of(self, run: str, machine: Machine) -> dict[str, int]:
        """Ask for the names and sizes of the run's files on one machine. A hung disk has none."""
        stock = await self._ask(machine, "", lambda ticket: orders.TakeStock(ticket, run))
        if isinstance(stock, orders.Failed):
            return {}
        if not stock.sizes:
            self.runs_on.get(machine, set()).discard(run)
        return dict(stock.sizes)

    async def find(
        self,
        run: str,
        files: Writers,
        among: Iterable[Machine] | None = None,
        any_size: bool = False,
    ) -> Holders:
        """Ask which machines have each file, by default at its right size. A hung disk has none."""
        machines = self.machines_with(run, files.values()) if among is None else list(among)
        stocks = await asyncio.gather(*(self.stock_of(run, each) for each in machines))
        holders: Holders = {file: [] for file in files}
        by_name = {file.name: file for file in files}
        for machine, stock in zip(machines, stocks, strict=True):
            for name, size_bytes in stock.items():
                if (file := by_name.get(name)) and (any_size or file.size_bytes == size_bytes):
                    holders[file].append(machine)
        return holders

    async def drop_damaged(self, run: str, holders: Holders) -> Holders:
        """Read every copy. Move each machine whose copy is not intact to the result."""
        shares: defaultdict[Machine, list[SavedFile]] = defaultdict(list)
        for file, machines in holders.items():
            for machine in machines:
                shares[machine].append(file)
        found = await asyncio.gather(
            *(self._fetch(run, None, each, files, checks=True) for each, files in shares.items())
        )
        damaged: Holders = {}
        for machine, problems in zip(shares, found, strict=True):
            for file in problems:
                holders[file].remove(machine)
                damaged.setdefault(file, []).append(machine)
        return damaged

    async def discard(self, run: str, shares: Mapping[Machine, list[SavedFile]]) -> None:
        """Remove these machines' copies of these files."""

        async def ask(machine: Machine, files: list[SavedFile]) -> None:
            await self._ask(machine, "", lambda ticket: orders.Discard(ticket, run, (*files,)))

        await asyncio.gather(*(ask(*each) for each in shares.items()))

    async def transfer(
        self,
        run: str,
        routes: CopyRoutes,
        holders: Holders,
        spare_bytes: int = 0,
        checks: bool = False,
    ) -> dict[tuple[Machine, Machine], str]:
        """Copy the files, and add the new `holders`. Return why each route failed that did.

        A receiver keeps `spare_bytes` free. With `checks` it replaces a copy that is damaged.
        """

        async def follow(source: Machine, target: Machine, files: list[SavedFile]) -> str:
            self.note_files(run, [target])
            async with _turn_of(self._receiving, target), _turn_of(self._sending, source):
                began_at = clock.now()
                with _mending([source, target] if run == self.mended_run else []):
                    problems = await self._fetch(run, source, target, files, spare_bytes, checks)
            self.note_files(run, [target])  # Its folder may have been found empty meanwhile.
            for file in files:
                if file not in problems:
                    holders[file].append(target)
            was_slow = clock.now() - began_at >= self._timeouts.silence_s
            is_away = source.lost or self._membership.is_overdue(source)
            if was_slow and len(problems) == len(files) and not is_away:
                self._shunned_until[target] = clock.now() + self._timeouts.set_aside_s
            return next(
                (f"from {source.name} to {target.name}: {p}" for p in problems.values()), ""
            )

        problems = await asyncio.gather(*(follow(*ends, files) for ends, files in routes.items()))
        return {ends: problem for ends, problem in zip(routes, problems, strict=True) if problem}

    async def _fetch(
        self,
        run: str,
        source: Machine | None,
        target: Machine,
        files: list[SavedFile],
        spare_bytes: int = 0,
        checks: bool = False,
    ) -> dict[SavedFile, str]:
        """Return why the target lacks each file that it still lacks."""
        at = source.hello.relay if source else None
        order_for = partial(
            orders.FetchFiles,
            run=run,
            files=(*files,),
            source=at,
            spare_bytes=spare_bytes,
            checks=checks,
        )
        answer = await self._ask(target, run, order_for, source)
        if isinstance(answer, orders.Failed):
            return dict.fromkeys(files, answer.message)
        return {file: answer.problems[file.name] for file in files if file.name in answer.problems}

    async def _ask(
        self,
        machine: Machine,
        run: str,
        order_for: Callable[[int], object],
        source: Machine | None = None,
    ) -> Any:
        """Wait for one machine's answer, for as long as heartbeats show work on the `run`.

        The loss of the `source` ends the wait too.
        """
        round_ = Round([machine], run)
        if source:
            source.rounds[round_.ticket] = round_
        machine.channel.post(order_for(round_.ticket))
        while not await round_.wait(_PATIENT_SILENCES * self._timeouts.silence_s):
            if not round_.is_setting_up:
                return orders.Failed(round_.ticket, "stall", HUNG)
            round_.is_setting_up = False
        return round_.failures[0][1] if round_.failures else round_.answers[machine]


@contextmanager
def _mending(machines: list[Machine]) -> Iterator[None]:
    for machine in machines:
        machine.mendings += 1
    try:
        yield
    finally:
        for machine in machines:
            machine.mendings, machine.mended_at = machine.mendings - 1, clock.now()


def _turn_of(
    turns: WeakKeyDictionary[Machine, asyncio.Semaphore], machine: Machine
) -> asyncio.Semaphore:
    return turns.setdefault(machine, asyncio.Semaphore(_MOST_TRANSFERS))
