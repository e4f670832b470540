"""An agent's part in keeping saved files on two machines: it lists, sends and fetches them.

Files move in pieces, and each end compares the hash that the ledger has. A copy gets its name only
once it is whole and synced, so ranks never see a part of one.
"""

import asyncio
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any, TypeVar
from weakref import WeakValueDictionary

from qshard.cluster.node.settings import NodeSettings
from qshard.cluster.protocol import orders
from qshard.cluster.protocol.files import FilePiece, FileRequest
from qshard.faults import fault_point
from qshard.storage.hashed_files import HashedCopy, HashedReader, sizes_in
from qshard.storage.ledger import checked_name
from qshard.storage.saved_files import SavedFile
from qshard.wire.channel import Channel, connect

T = TypeVar("T")

PIECE_BYTES = 768 << 10
"""Just too small for pages of its own, which would have to be cleared for each piece."""
_THREADS = 16
_KEPT_REMOVALS = 256


class FileCopier:
    """Obeys each `CopyOrder`, and serves other agents.

    `on_progress` is given the run of each piece. `collect` carries out a removal.
    """

    def __init__(
        self,
        settings: NodeSettings,
        on_progress: Callable[[str], None],
        collect: Callable[[orders.CollectGarbage], Awaitable[object]],
    ) -> None:
        self.callers = 0
        """The machines that are fetching from this one now."""
        self.has_files = False
        """Whether this machine may have files of which the leader would want another copy."""
        self._settings, self._timeouts = settings, settings.cluster.timeouts
        self._on_progress, self._threads = on_progress, ThreadPoolExecutor(_THREADS)
        self._turns: WeakValueDictionary[Path, asyncio.Lock] = WeakValueDictionary()
        self._collect, self._removals = collect, dict[object, orders.CollectGarbage]()

    def remember(self, order: orders.CollectGarbage) -> None:
        """Keep a removal, and repeat it after each fetch. A copy may land after its file's end."""
        self._removals.pop(key := (order.run, order.retention.runs), None)
        self._removals[key] = order
        if len(self._removals) > _KEPT_REMOVALS:
            del self._removals[next(iter(self._removals))]

    def forget_removals(self) -> None:
        """Drop those of the last leader. The next one's ledger may be a restored backup."""
        self._removals.clear()

    async def obey(self, order: orders.CopyOrder) -> orders.Stock | orders.Fetched:
        for file in order.files if isinstance(order, orders.Discard) else ():
            await self._on_disk(partial(self._path_of(order.run, file).unlink, missing_ok=True))
        if not isinstance(order, orders.FetchFiles):
            return await self._take_stock(order)
        fetched = await self._fetch(order)
        for removal in [each for each in self._removals.values() if each.run == order.run]:
            await self._collect(removal)
        return fetched

    async def _take_stock(self, order: orders.TakeStock | orders.Discard) -> orders.Stock:
        folder = self._settings.shard_folder(checked_name(order.run))
        sizes = await self._on_disk(sizes_in, folder)
        self.has_files |= bool(sizes)
        return orders.Stock(order.ticket, sizes)

    async def serve(self, channel: Channel[Any], request: FileRequest) -> None:
        """Send each file that the caller asks for, until it hangs up."""
        self.callers, self.has_files = self.callers + 1, True
        try:
            while True:
                await self._send(channel, request.run, request.file)
                request = await channel.receive(self._timeouts.setup_s)
        finally:
            self.callers -= 1

    async def _fetch(self, order: orders.FetchFiles) -> orders.Fetched:
        """Get the files that this machine lacks. A full disk or a broken link ends the order."""
        problems, ending, channel, self.has_files = {}, "", None, True
        with ExitStack() as held:
            for file in order.files:
                path = self._path_of(order.run, file)
                async with self._turns.setdefault(path, asyncio.Lock()):
                    problem = ending or await self._on_disk(self._flaw_of, order, file)
                    if problem and order.source and not ending:
                        try:
                            if channel is None:
                                channel = await self._dial(order.source)
                                held.callback(channel.abort)
                            problem = await self._receive(channel, order, file)
                        except OSError as error:
                            problem = ending = str(error) or "the sender does not answer"
                if problem:
                    problems[file.name] = problem
        return orders.Fetched(order.ticket, problems)

    def _flaw_of(self, order: orders.FetchFiles, file: SavedFile) -> str:
        reader = self._reader_of(order.run, file)
        if order.checks:
            return reader.check(file)
        return "" if reader.has_size(file.size_bytes) else f"{reader.path} is missing"

    async def _dial(self, source: orders.Endpoint) -> Channel[FilePiece]:
        key, timeout_s = self._settings.cluster.key, self._timeouts.silence_s
        return await connect(
            *source, key=key, label=orders.LABEL, kind=FilePiece, timeout_s=timeout_s
        )

    async def _send(self, channel: Channel[Any], run: str, file: SavedFile) -> None:
        reader = self._reader_of(run, file)
        for at in range(0, file.size_bytes or 1, PIECE_BYTES):
            piece = bytearray(min(PIECE_BYTES, file.size_bytes - at))
            await self._on_disk(reader.move, memoryview(piece))
            if at + len(piece) == file.size_bytes:
                reader.require(file)
            if reader.problem:
                return channel.post(FilePiece(b"", reader.problem))
            fault_point("copy.sending", file=Path(file.name).name)
            await channel.send(FilePiece(bytes(piece)), self._timeouts.ledger_s)
        return None

    async def _receive(
        self, channel: Channel[FilePiece], order: orders.FetchFiles, file: SavedFile
    ) -> str:
        """Return why the sender has no intact copy, if so. Raise `OSError` for all else."""
        note = partial(self._on_progress, order.run)
        copy = HashedCopy(self._path_of(order.run, file), file, order.spare_bytes, note)
        note()
        channel.post(FileRequest(order.run, file))
        try:
            for _ in range(0, file.size_bytes or 1, PIECE_BYTES):
                if (piece := await channel.receive(self._timeouts.silence_s)).problem:
                    return piece.problem
                await self._on_disk(copy.move, memoryview(piece.data))
                if copy.problem:
                    break
        finally:
            await self._on_disk(copy.finish)
        if copy.problem:
            raise OSError(copy.problem)
        return ""

    def _reader_of(self, run: str, file: SavedFile) -> HashedReader:
        return HashedReader(self._path_of(run, file), partial(self._on_progress, run))

    def _path_of(self, run: str, file: SavedFile) -> Path:
        folder = self._settings.shard_folder(checked_name(run))
        return folder.joinpath(*map(checked_name, file.name.split("/")))

    async def _on_disk(self, work: Callable[..., T], *arguments: object) -> T:
        def enter() -> T:
            fault_point("shard.folder")
            return work(*arguments)

        return await asyncio.get_running_loop().run_in_executor(self._threads, enter)
