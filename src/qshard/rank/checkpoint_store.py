"""A rank's part in saving a checkpoint, and in going on from one.

A disk that fails, or a file that is lost, does not fail the request. The ranks report it, and go on
without the checkpoint.
"""

from collections.abc import Callable
from contextlib import closing

from msgspec import Struct, field

from qshard import codec
from qshard.errors import AttemptError, CorruptionError
from qshard.exchange.mesh import Mesh
from qshard.faults import fault_point, memory_fault_point
from qshard.numerics.custody import ValueChecksum, hash_on_arrival
from qshard.rank.checkpoint import RankCheckpoint
from qshard.rank.requests import CheckpointReply, Request, without_saves
from qshard.rank.worker import Worker
from qshard.storage.checkpoint import Checkpoint
from qshard.storage.checkpoint_files import CheckpointReader, write_checkpoint
from qshard.storage.ledger import UnavailableError
from qshard.storage.places import AnyPlace
from qshard.storage.saved_files import checkpoint_file_name


class _Header(Struct, frozen=True):
    """What a file holds before the vectors."""

    checkpoint: RankCheckpoint = field(name="position")
    fingerprint: bytes
    request: Request | None
    """Rank 0 keeps it. The record fits no other way of asking for the same work."""
    request_checksum: int


class CheckpointStore:
    """A rank's file of one checkpoint, on its machine or in the folder that all share.

    `require_place` raises `UnavailableError` if this machine does not find that.
    """

    def __init__(
        self,
        worker: Worker,
        mesh: Mesh,
        folder: AnyPlace,
        require_place: Callable[[], object] = lambda: None,
    ) -> None:
        self._require_place = require_place
        self._worker, self._mesh, self._rank = worker, mesh, mesh.rank
        self._path = folder / checkpoint_file_name(mesh.rank)

    def save(self, request: Request) -> CheckpointReply:
        """Write the paused rank's file."""
        worker = self._worker
        try:
            checkpoint = worker.checkpoint()
            self._require_place()
        except AttemptError as error:
            return CheckpointReply(str(error))
        memory_fault_point("position.saving", worker.vectors[0])
        kept, checksum = None if self._rank else request, _checksum_of(request)
        header = codec.encode(
            _Header(checkpoint, worker.fingerprint(checkpoint.vectors), kept, checksum)
        )
        vectors = worker.vectors[: checkpoint.vectors]
        of_header = ValueChecksum("position's values", header)
        own = write_checkpoint(self._path, header, vectors, worker.note_file_progress)
        of_header.check()
        return CheckpointReply(own.problem, own.so_far, worker.arrangement, worker.written_attempts)

    def restore(self, saved: Checkpoint) -> CheckpointReply:
        """Make the next request skip to the checkpoint, if every rank has its file intact."""
        self._mesh.replay.end()
        self._mesh.step = 0
        fits = saved.arrangement == self._worker.arrangement
        problem = self._first_of_all("" if fits else "another release or placement saved it")
        if problem:
            return CheckpointReply(problem)
        own, may_pass = self._check(saved)
        if problem := self._first_of_all(own):
            lasting = self._first_of_all("" if may_pass else own)
            return CheckpointReply(lasting or problem, may_pass=not lasting)
        worker, reader = self._worker, self._reader()
        header = codec.decode(reader.read_header(), _Header)

        def arrive() -> None:
            with worker.pausing(), closing(reader):
                fault_point("handover.rank", stage="load")
                reader.read_vectors(worker.vectors[: header.checkpoint.vectors])
                reader.require(saved.files[self._rank])
                memory_fault_point("position.loaded", worker.vectors[0])
                if reader.problem:
                    raise (UnavailableError if reader.failure else AttemptError)(reader.problem)
                if worker.fingerprint(header.checkpoint.vectors) != header.fingerprint:
                    raise CorruptionError("it holds other values than were saved", (self._rank,))

        def check_request(request: Request) -> None:
            if _checksum_of(request) != header.request_checksum:
                raise CorruptionError("the request of the position is damaged in memory")

        worker.stand_by()
        worker.take_over(header.checkpoint, arrive, check_request)
        return CheckpointReply(request=header.request)

    def _check(self, saved: Checkpoint) -> tuple[str, bool]:
        """Say what is wrong with the rank's file, and whether that may pass."""
        with closing(self._reader()) as checker:
            problem = checker.check(saved.files[self._rank])
        try:
            if checker.failure == "absent":
                self._require_place()
        except UnavailableError as error:
            return str(error), True
        return problem, checker.failure not in (None, "absent")

    def _reader(self) -> CheckpointReader:
        return CheckpointReader(self._path, self._worker.note_file_progress)

    def _first_of_all(self, problem: str) -> str:
        problems = self._mesh.all_gather(problem.encode(errors="replace"))
        return next(filter(None, problems), b"").decode()


def _checksum_of(request: Request) -> int:
    """Hash a request without its attempts' names, which the leader gives anew."""
    return hash_on_arrival(without_saves(request))
