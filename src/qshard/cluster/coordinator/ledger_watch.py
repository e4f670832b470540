"""Telling the runs that their ledger has lost its redundancy."""

import asyncio
from collections.abc import Callable, Iterable, Mapping
from typing import NoReturn

from qshard.cluster.coordinator.job import Job
from qshard.cluster.protocol.redundancy import FRAGILE, spare_members
from qshard.wire import clock
from qshard.wire.cluster_file import Timeouts


async def keep_warning(
    members: Callable[[], Mapping[str, str]], jobs: Iterable[Job], timeouts: Timeouts
) -> NoReturn:
    """Give each run in the live view `jobs` one notice, once that has lasted for `silence_s`.

    A ledger of one member never had any redundancy, so it gives none.
    """
    told: set[Job] = set()
    sound_at = clock.now()
    while True:
        await asyncio.sleep(timeouts.heartbeat_s)
        if len(states := members()) < 2 or spare_members(states):
            told, sound_at = set(), clock.now()
        elif clock.now() - sound_at >= timeouts.silence_s:
            down = ", ".join(
                f"{at} is {state}" for at, state in states.items() if state != "running"
            )
            running = {job for job in jobs if job.run and job.state == "running"}
            for job in sorted(running - told, key=lambda job: job.run):
                job.announce(
                    "ledger", f"the ledger {FRAGILE}: {down}. Bring it back at its address"
                )
            told = {*jobs} & (told | running)
