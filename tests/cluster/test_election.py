import asyncio
import threading

import pytest

from qshard.cluster.coordinator.election import Lease, LedgerElection
from qshard.cluster.protocol.orders import KeepAlive
from qshard.storage.directory import DirectoryLog
from qshard.storage.ledger import FencedError
from qshard.storage.register import Register
from qshard.wire.cluster_file import Timeouts


def test_a_replaced_leader_stays_out_however_often_it_writes(tmp_path):
    timeouts = Timeouts(heartbeat_s=0.002, lease_s=0.002)
    old, new = (LedgerElection(DirectoryLog(tmp_path), i, 1, lambda: 3, timeouts) for i in (0, 1))

    async def change_leaders():
        await old.win()
        await old.set_queue(("a",))
        await new.win()
        await new.set_queue((*new.lease.queue, "b"))
        for _ in range(3):
            with pytest.raises(FencedError):
                await old.set_queue(("a",))

    asyncio.run(change_leaders())
    assert Register(DirectoryLog(tmp_path), Lease).load() == Lease(2, 1, 3, ("a", "b"))


@pytest.mark.parametrize(
    ("silent_terms", "takes_over"), [([1] * 5, True), ([1] * 4, False), ([2] * 8, False)]
)
def test_a_leader_that_renews_its_lease_gives_way_only_if_most_of_its_nodes_miss_it(
    tmp_path, silent_terms, takes_over
):
    """It had eight nodes, and has given up three of those that miss it."""
    timeouts = Timeouts(heartbeat_s=0.002, lease_s=1e6)
    looks, keep_alives = [], []
    old = LedgerElection(DirectoryLog(tmp_path), 0, 1, lambda: 5 if looks else 8, timeouts)
    new = LedgerElection(DirectoryLog(tmp_path), 1, 1, lambda: looks.append(0) or 5, timeouts)

    async def stand_by():
        await old.win()
        winning = asyncio.create_task(new.win(keep_alives))
        while not looks:
            await asyncio.sleep(0.001)
        await old.set_queue(())
        looks.clear()
        while len(looks) < 2:
            await asyncio.sleep(0.001)
        keep_alives.extend(KeepAlive(silent_term=term) for term in silent_terms)
        while len(looks) < 50 and not winning.done():
            await asyncio.sleep(0.001)
        return winning.done()

    assert asyncio.run(stand_by()) == takes_over


def test_calls_that_wait_together_share_one_write_of_the_queue(tmp_path):
    async def story():
        log = DirectoryLog(tmp_path)
        election, is_free = LedgerElection(log, 0, 0, lambda: 1, Timeouts()), threading.Event()
        await election.win()
        election._thread.submit(is_free.wait)
        calls = [asyncio.create_task(election.set_queue(tuple("abc"[:n]))) for n in (1, 2, 3)]
        await asyncio.sleep(0)
        is_free.set()
        await asyncio.gather(*calls)
        assert election.entry_number == 1 and Register(log, Lease).load().queue == ("a", "b", "c")

    asyncio.run(story())
