"""Reading a sealed folder of another node, through its supervisor's port."""

import asyncio
import threading
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Any

from msgspec import Struct

from qshard.cluster.etcd.folder_copy import open_copy
from qshard.cluster.etcd.sources import Folder
from qshard.errors import QshardError
from qshard.storage.etcd.old_ledger import LedgerCopy, Listing
from qshard.storage.etcd.voters import call_supervisor
from qshard.storage.ledger import UnavailableError
from qshard.wire.channel import Channel
from qshard.wire.cluster_file import ClusterFile, Timeouts


class ListingQuery(Struct, frozen=True, tag=True):
    """Asks a supervisor to open a sealed folder, for as long as the connection lasts."""

    name: str


class ValuesQuery(Struct, frozen=True, tag=True):
    """Asks for values in the folder that was opened."""

    keys: list[bytes]


def open_remote_copy(cluster: ClusterFile, folder: Folder, stack: ExitStack) -> LedgerCopy:
    """`open_copy` on the folder's node. An `OSError` is the network's, and not the folder's."""
    timeout_s, lock = cluster.timeouts.ledger_s, threading.Lock()
    answers = Listing | list[bytes] | str | None
    channel = call_supervisor(cluster, folder.holder, answers, cluster.timeouts.connect_s)
    stack.enter_context(closing(channel))

    def ask(query: ListingQuery | ValuesQuery) -> Any:
        with lock:
            channel.send(query, timeout_s)
            while (answer := channel.receive(timeout_s)) is None:
                pass
        if isinstance(answer, str):
            raise UnavailableError(answer)
        return answer

    listing = ask(ListingQuery(Path(folder.path).name))
    return LedgerCopy(listing, lambda keys: ask(ValuesQuery(keys)))


async def serve_copy(channel: Channel[Any], data: Path, timeouts: Timeouts) -> None:
    """Answer a `ListingQuery` and what follows it. None is a heartbeat, and a text an error."""
    with ExitStack() as stack:
        opening = asyncio.create_task(asyncio.to_thread(open_copy, data, stack, timeouts))
        while not opening.done():
            channel.post(None)
            await asyncio.wait([opening], timeout=timeouts.heartbeat_s)
        try:
            copy = opening.result()
            await channel.send(copy.listing, timeouts.ledger_s)
            while True:
                query = await channel.receive(timeouts.setup_s)
                values = await asyncio.to_thread(copy.values, query.keys)
                await channel.send(values, timeouts.ledger_s)
        except QshardError as error:
            await channel.send(str(error), timeouts.ledger_s)
