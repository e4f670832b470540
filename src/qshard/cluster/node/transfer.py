"""Sending a rank's checkpoint and vectors to its successor, over a mesh of just those two."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from qshard import codec
from qshard.arrays import Floats
from qshard.errors import AttemptError, CorruptionError
from qshard.exchange.fabric import Address, Fabric
from qshard.exchange.mesh import Mesh
from qshard.faults import fault_point, memory_fault_point
from qshard.rank.checkpoint import RankCheckpoint
from qshard.rank.worker import Worker
from qshard.wire.cluster_file import ClusterFile

_SENDER, _RECEIVER = 0, 1
_MOST_PIECE_DOUBLES = 1 << 25


class RankTransfer:
    """One end of it. The sender is given its `successor`, who listens at its own `fabric`."""

    def __init__(
        self,
        worker: Worker,
        cluster: ClusterFile,
        ticket: int,
        fabric: Fabric,
        successor: Address | None = None,
    ) -> None:
        self._worker, self._rank, (own,) = worker, worker.timeline.rank, fabric.addresses
        self.mesh = Mesh(
            fabric,
            _SENDER if successor else _RECEIVER,
            [own, successor or own],
            0,
            cluster.key,
            f"handover {ticket} of rank {self._rank}",
            "tcp",
            encrypt=cluster.encrypt_chunks,
            silence_s=cluster.timeouts.silence_s,
        )

    def send(self) -> None:
        checkpoint = self._worker.checkpoint()
        with self._naming_the_rank():
            self.mesh.all_gather(codec.encode(checkpoint))
            self._move(self._worker.vectors[: checkpoint.vectors])
        self._compare(checkpoint)

    def receive_checkpoint(self) -> RankCheckpoint:
        with self._naming_the_rank():
            return codec.decode(self.mesh.all_gather(b"")[_SENDER], RankCheckpoint)

    def receive_vectors(self, checkpoint: RankCheckpoint) -> None:
        with self._naming_the_rank():
            self._move(self._worker.vectors[: checkpoint.vectors])
        memory_fault_point("handover.received", self._worker.vectors[0])
        self._compare(checkpoint)

    def _move(self, vectors: Sequence[Floats]) -> None:
        size = min(-(-len(vectors[0]) * len(vectors) // 2), _MOST_PIECE_DOUBLES)
        pieces = [
            vector[at : at + size] for vector in vectors for at in range(0, len(vector), size)
        ]
        for number, piece in enumerate(pieces):
            if number == len(pieces) // 2:
                fault_point("handover.rank", stage="transfer")
            if self.mesh.rank == _SENDER:
                self.mesh.exchange_buffers(self._worker.team, {_RECEIVER: piece}, {})
            else:
                self.mesh.exchange_buffers(self._worker.team, {}, {_SENDER: piece})

    def _compare(self, checkpoint: RankCheckpoint) -> None:
        fingerprint = self._worker.fingerprint(checkpoint.vectors)
        with self._naming_the_rank():
            if len(set(self.mesh.all_gather(fingerprint))) > 1:
                raise CorruptionError("the successor holds other values than the rank that leaves")

    @contextmanager
    def _naming_the_rank(self) -> Iterator[None]:
        """Keep this mesh's rank numbers from being taken for the job's."""
        try:
            yield
        except AttemptError as error:
            raise type(error)(f"its handover failed: {error}", (self._rank,)) from error
