"""A rank's part in saving a position, and in going on from one. All ranks make each call at once.

A disk that fails, or a file that is lost, does not fail the request. The ranks report it, and go on
without the position.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec import Struct

from qshard import codec
from qshard.errors import AttemptError, CorruptionError
from qshard.exchange.mesh import Mesh
from qshard.faults import fault_point, memory_fault_point
from qshard.numerics.custody import ValueSeal, hash_on_arrival
from qshard.rank.position import RankPosition
from qshard.rank.requests import PositionReply, Request, without_saves
from qshard.rank.worker import Worker
from qshard.storage.position_files import (
    PIECE_BYTES,
    PositionReader,
    PositionWriter,
    write_position,
)
from qshard.storage.saved_position import PositionFile, SavedPosition


class _Header(Struct, frozen=True):
    """What a file holds before the vectors."""

    position: RankPosition
    fingerprint: bytes
    request: Request | None
    """Rank 0 keeps it. The record fits no other way of asking for the same work."""
    request_checksum: int


class _Copy(NamedTuple):
    """The file of one rank, on its way between two ranks."""

    owner: int
    source: int
    target: int


class PositionStore:
    """The files of one position on this rank's machine, or in the folder that all share."""

    def __init__(self, worker: Worker, mesh: Mesh, folder: Path) -> None:
        self._worker, self._mesh, self._folder, self._rank = worker, mesh, folder, mesh.rank

    def save(self, request: Request, partners: Sequence[int]) -> PositionReply:
        """Write the paused rank's file, and have each rank's partner keep a copy."""
        worker = self._worker
        try:
            position = worker.position()
        except AttemptError as error:
            self._mesh.all_gather(b"")
            return PositionReply(str(error))
        memory_fault_point("position.saving", worker.vectors[0])
        kept, checksum = None if self._rank else request, _checksum_of(request)
        header = codec.encode(
            _Header(position, worker.fingerprint(position.vectors), kept, checksum)
        )
        vectors, seal = worker.vectors[: position.vectors], ValueSeal("position's values", header)
        own = write_position(self._path_of(self._rank), header, vectors, worker.note_file_progress)
        seal.check()
        written = self._mesh.all_gather(b"" if own.problem else codec.encode(own.so_far))
        if not all(written):
            return PositionReply(own.problem)
        files = [codec.decode(encoded, PositionFile) for encoded in written]
        copies = [_Copy(rank, rank, partner) for rank, partner in enumerate(partners)]
        problem = "; ".join(self._copy_all(copies, files, "copy").values())
        return PositionReply(problem, own.so_far, worker.arrangement, worker.written_attempts)

    def restore(self, saved: SavedPosition, partners: Sequence[int]) -> PositionReply:
        """Make the next request skip to the position, if every rank can have its file intact."""
        self._mesh.replay.end()
        self._mesh.step = 0
        fits = saved.arrangement == self._worker.arrangement
        problem = self._first_of_all("" if fits else "another release or placement saved it")
        if problem := problem or self._fetch_missing(saved, partners):
            return PositionReply(problem)
        worker, reader = self._worker, self._reader_of(self._rank)
        header = codec.decode(reader.read_header(), _Header)

        def arrive() -> None:
            with worker.pausing():
                fault_point("handover.rank", stage="load")
                reader.move_all(worker.vectors[: header.position.vectors])
                reader.require(saved.files[self._rank])
                memory_fault_point("position.loaded", worker.vectors[0])
                if reader.problem:
                    raise AttemptError(reader.problem)
                if worker.fingerprint(header.position.vectors) != header.fingerprint:
                    raise CorruptionError("it holds other values than were saved", (self._rank,))

        def check_request(request: Request) -> None:
            if _checksum_of(request) != header.request_checksum:
                raise CorruptionError("the request of the position is damaged in memory")

        worker.stand_by()
        worker.take_over(header.position, arrive, check_request)
        return PositionReply(request=header.request)

    def _fetch_missing(self, saved: SavedPosition, partners: Sequence[int]) -> str:
        """Give each rank its file, and each file a second copy. Return why a rank lacks its own."""
        files, counts = saved.files, list(saved.machines.values())
        machine_of = np.repeat(range(len(counts)), counts).tolist()
        problems = self._gather_text(self._reader_of(self._rank).check(files[self._rank]))
        missing = {rank for rank, problem in enumerate(problems) if problem}
        machine = machine_of[self._rank]
        sought = range(len(files)) if partners else sorted(missing)
        held = [
            owner
            for owner in sought[self._rank - machine_of.index(machine) :: counts[machine]]
            if machine_of[owner] != machine and self._path_of(owner).exists()
            if not (owner in missing and self._reader_of(owner).check(files[owner]))
        ]
        keepers = {
            owner: keeper
            for keeper, encoded in enumerate(self._mesh.all_gather(codec.encode(held)))
            for owner in codec.decode(encoded, list[int])
        }
        if lost := missing - keepers.keys():
            return f"{problems[min(lost)]}, and no other machine has an intact copy"
        copies = [_Copy(owner, keepers[owner], owner) for owner in sorted(missing)]
        lone = {owner: partner for owner, partner in enumerate(partners) if owner not in keepers}
        copies += _second_copies(lone, machine_of, missing)
        return self._first_of_all(self._copy_all(copies, files, "fetch").get(self._rank, ""))

    def _copy_all(
        self, copies: Iterable[_Copy], files: Sequence[PositionFile], stage: str
    ) -> dict[int, str]:
        """Return what went wrong with the files that this rank received, by their owners."""
        problems: dict[int, str] = {}
        for turn in _in_turns(copies):
            problems |= self._copy(turn, files, stage)
        return problems

    def _copy(
        self, turn: Sequence[_Copy], files: Sequence[PositionFile], stage: str
    ) -> dict[int, str]:
        note_progress = self._worker.note_file_progress
        readers = {copy: self._reader_of(copy.owner) for copy in turn if copy.source == self._rank}
        sizes = {copy: files[copy.owner].size_bytes for copy in turn}
        writers = {
            copy: PositionWriter(self._path_of(copy.owner), sizes[copy], note_progress)
            for copy in turn
            if copy.target == self._rank
        }
        outgoing, incoming = np.zeros((2, PIECE_BYTES // 8))
        for at in range(0, max(sizes.values()), PIECE_BYTES):
            fault_point("handover.rank", stage=stage)
            sends = {copy.target: outgoing[: max(sizes[copy] - at, 0) // 8] for copy in readers}
            receives = {copy.source: incoming[: max(sizes[copy] - at, 0) // 8] for copy in writers}
            for copy, reader in readers.items():
                reader.move_all([sends[copy.target]])
            self._mesh.exchange_buffers(self._worker.team, sends, receives)
            for copy, writer in writers.items():
                writer.move_all([receives[copy.source]])
        for copy, writer in writers.items():
            writer.require(files[copy.owner])
        return {copy.owner: writer.problem for copy, writer in writers.items() if writer.problem}

    def _path_of(self, rank: int) -> Path:
        return self._folder / f"{rank:06d}.position"

    def _reader_of(self, rank: int) -> PositionReader:
        return PositionReader(self._path_of(rank), self._worker.note_file_progress)

    def _gather_text(self, text: str) -> list[str]:
        return [given.decode() for given in self._mesh.all_gather(text.encode(errors="replace"))]

    def _first_of_all(self, problem: str) -> str:
        return next(filter(None, self._gather_text(problem)), "")


def _checksum_of(request: Request) -> int:
    """Hash a request without its attempts' names, which the leader gives anew."""
    return hash_on_arrival(without_saves(request))


def _second_copies(
    partners: Mapping[int, int], machine_of: Sequence[int], receiving: Iterable[int]
) -> Iterator[_Copy]:
    """Send these ranks' files to their partners, or past them to machines whose links are idle."""
    busy, ranks = {machine_of[rank] for rank in receiving}, len(machine_of)
    for owner, partner in partners.items():
        unfit = busy | {machine_of[owner]}
        following = ((partner + offset) % ranks for offset in range(ranks))
        target = next((rank for rank in following if machine_of[rank] not in unfit), partner)
        busy.add(machine_of[target])
        yield _Copy(owner, owner, target)


def _in_turns(copies: Iterable[_Copy]) -> Iterator[list[_Copy]]:
    """Group the copies so that a rank sends one and receives one at a time, in two buffers."""
    waiting = list(copies)
    while waiting:
        turn, later, sources, targets = [], [], set(), set()
        for copy in waiting:
            if copy.source in sources or copy.target in targets:
                later.append(copy)
            else:
                turn.append(copy)
                sources.add(copy.source)
                targets.add(copy.target)
        yield turn
        waiting = later
