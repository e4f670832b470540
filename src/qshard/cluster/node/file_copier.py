"""An agent's part in keeping saved files on two machines: it lists, sends and fetches them.

Files move in pieces, and each end compares the hash that the ledger has. A copy gets its name only
once it is whole and synced, so ranks never see a part of one.
"""

import asyncio
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from functools import partial
from pathlib import Path
from typing import TypeVar
from weakref import WeakValueDictionary

from qshard import codec
from qshard.cluster.node.settings import NodeSettings
from qshard.cluster.protocol import orders
from qshard.cluster.protocol.files import PIECE, PROBLEM, FileRequest
from qshard.faults import fault_point
from qshard.storage.hashed_files import HashedCopy, HashedReader, sizes_in
from qshard.storage.ledger import checked_name
from qshard.storage.saved_files import SavedFile, receipt_of
from qshard.wire.lines import Line, dial_line

T = TypeVar("T")

PIECE_BYTES = 2 << 20
_MOST_LINES, _BYTES_PER_LINE = 8, 32 << 20
"""A large order's files move side by side, since one thread cannot fill a quick link or disk."""
_THREADS = 32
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
        """The lines on which other machines are fetching from this one now."""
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
            for path in (
                self._path_of(order.run, each) for each in (receipt_of(file), file) if each
            ):
                await self._on_disk(partial(path.unlink, missing_ok=True))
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

    async def serve(self, line: Line) -> None:
        """Send each file that the caller asks for, until it hangs up."""
        self.callers, self.has_files = self.callers + 1, True
        buffer = memoryview(bytearray(1 + PIECE_BYTES))
        buffer[0] = PIECE
        try:
            while True:
                request = codec.decode(
                    bytes(await line.receive(self._timeouts.setup_s)), FileRequest
                )
                await self._send(line, request, buffer)
        finally:
            self.callers -= 1

    async def _fetch(self, order: orders.FetchFiles) -> orders.Fetched:
        """Get the files that this machine lacks. A full disk or a broken link ends the order."""
        problems, ending, files, self.has_files = {}, "", iter(order.files), True

        async def fetch_in_turn() -> None:
            nonlocal ending
            line = None
            with ExitStack() as held:
                for file in files:
                    path = self._path_of(order.run, file)
                    async with self._turns.setdefault(path, asyncio.Lock()):
                        problem = ending or await self._on_disk(self._flaw_of, order, file)
                        if problem and order.source and not ending:
                            try:
                                line = line or held.enter_context(
                                    closing(await self._dial(order.source))
                                )
                                problem = await self._receive(line, order, file)
                            except OSError as error:
                                problem = ending = (
                                    ending or str(error) or "the sender does not answer"
                                )
                    if problem:
                        problems[file.name] = problem

        lines = 1 + sum(file.size_bytes for file in order.files) // _BYTES_PER_LINE
        await asyncio.gather(*(fetch_in_turn() for _ in range(min(lines, _MOST_LINES))))
        return orders.Fetched(order.ticket, problems)

    def _flaw_of(self, order: orders.FetchFiles, file: SavedFile) -> str:
        reader = self._reader_of(order.run, file)
        if order.checks:
            return reader.check(file)
        return "" if reader.has_size(file.size_bytes) else f"{reader.path} is missing"

    async def _dial(self, source: orders.Endpoint) -> Line:
        key, timeout_s = self._settings.cluster.key, self._timeouts.silence_s
        return await dial_line(*source, key=key, label=orders.LABEL, timeout_s=timeout_s)

    async def _send(self, line: Line, request: FileRequest, buffer: memoryview) -> None:
        file, timeout_s = request.file, self._timeouts.ledger_s
        reader = self._reader_of(request.run, file)
        for at in range(0, file.size_bytes or 1, PIECE_BYTES):
            record = buffer[: 1 + min(PIECE_BYTES, file.size_bytes - at)]
            await self._on_disk(reader.move, record[1:])
            if at + PIECE_BYTES >= file.size_bytes:
                reader.require(file)
            if reader.problem:
                problem = reader.problem.encode(errors="replace")
                return await line.send(bytes([PROBLEM]) + problem, timeout_s)
            fault_point("copy.sending", file=Path(file.name).name)
            await line.send(record, timeout_s)
        return None

    async def _receive(self, line: Line, order: orders.FetchFiles, file: SavedFile) -> str:
        """Return why the sender has no intact copy, if so. Raise `OSError` for all else."""
        note, timeout_s = partial(self._on_progress, order.run), self._timeouts.silence_s
        copy = HashedCopy(self._path_of(order.run, file), file, order.spare_bytes, note)
        note()
        await line.send(codec.encode(FileRequest(order.run, file)), timeout_s)
        try:
            for _ in range(0, file.size_bytes or 1, PIECE_BYTES):
                if (record := await line.receive(timeout_s, note))[0] == PROBLEM:
                    return str(record[1:], "utf-8")
                await self._on_disk(copy.move, record[1:])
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
