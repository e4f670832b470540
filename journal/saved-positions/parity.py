"""Parity across a group of machines, timed against the partner's copy that qshard keeps.

    PYTHONPATH=. python journal/saved-positions/parity.py MIB_PER_RANK GROUP

Each rank cuts its file into GROUP - 1 stripes and sends one to each other member, who stores their
XOR. A lost file is the XOR of the others' stripes and parities. Eight ranks run on loopback.
"""

import shutil
import sys
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np
from qshard.cluster.coordinator.positions import partners_of
from qshard.rank.position_store import PositionStore, _Copy
from qshard.storage.position_files import PIECE_BYTES, PositionWriter, write_position
from qshard.storage.saved_position import PositionFile

from qshard import codec
from qshard.kernels.team import Team
from tests.support.meshes import run_on_mesh

RANKS, LOST = 8, 0
PIECE = PIECE_BYTES // 8


class PartnerStore(PositionStore):
    def protect(self, files):
        copies = [_Copy(rank, rank, to) for rank, to in enumerate(partners_of([1] * RANKS))]
        assert not self._copy_all(copies, files, "copy")

    def rebuild(self, files):
        assert not self._fetch_missing(
            SimpleNamespace(files=files, machines=dict.fromkeys(range(RANKS), 1)), ()
        )


class ParityStore(PositionStore):
    group = 8

    @property
    def members(self):
        first = self._rank - self._rank % self.group
        return range(first, first + self.group)

    def protect(self, files):
        self.stripe = -(-max(file.size_bytes for file in files) // 8 // (self.group - 1))
        parity = PositionWriter(self._folder / "parity", 8 * self.stripe, int)
        for at in range(0, self.stripe, PIECE):
            total = np.zeros(size := min(PIECE, self.stripe - at), np.uint64)
            for shift in range(1, self.group):
                target, source = (
                    self.members[(self._rank + by) % self.group] for by in (shift, -shift)
                )
                total ^= self._trade(target, self._part_for(target, at, size), source, size)
            parity.move_all([total])
        assert not parity.problem

    def rebuild(self, files):
        """Pass each piece along the survivors, so that no link carries more than one file."""
        if self._rank != LOST:
            assert not self._reader_of(self._rank).check(files[self._rank])
        chain = [*range(LOST + 1, self.group), LOST]
        pieces = [(keeper, at) for keeper in chain[:-1] for at in range(0, self.stripe, PIECE)]
        place = chain.index(self._rank) if self._rank in chain else None
        left, outgoing = files[LOST].size_bytes // 8, None
        writer = PositionWriter(self._path_of(LOST), 8 * left, int)
        for turn in range(len(pieces) + len(chain)):
            is_due = place is not None and 0 <= turn - place < len(pieces)
            keeper, at = pieces[turn - place] if is_due else (0, 0)
            size = min(PIECE, self.stripe - at)
            target = None if outgoing is None else chain[place + 1]
            source = chain[place - 1] if is_due and place else None
            incoming, outgoing = self._trade(target, outgoing, source, size), None
            if is_due and self._rank == LOST:
                writer.move_all([incoming[:left]])
                left -= min(left, size)
            elif is_due:
                outgoing = incoming ^ self._part_for(keeper, at, size)
        if self._rank == LOST:
            writer.require(files[LOST])
            assert not writer.problem

    def _part_for(self, keeper, at, size):
        """Read a piece of the stripe that went to `keeper`, or of this rank's parity."""
        path = self._folder / "parity"
        if keeper != self._rank:
            path = self._path_of(self._rank)
            at += ((keeper - self._rank) % self.group - 1) * self.stripe
        found = np.fromfile(path, np.uint64, size, offset=8 * at)
        return np.pad(found, (0, size - len(found)))

    def _trade(self, target, outgoing, source, size):
        incoming = np.zeros(size, np.uint64)
        sends = {} if target is None else {target: outgoing}
        self._mesh.exchange_buffers(
            self._worker.team, sends, {} if source is None else {source: incoming}
        )
        return incoming


def measure(kind, mib, folder):
    def work(mesh):
        def timed(act):
            mesh.all_gather(b"")
            before = time.perf_counter(), time.process_time(), mesh.bytes_sent
            act(files)
            mesh.all_gather(b"")
            return np.subtract((time.perf_counter(), time.process_time(), mesh.bytes_sent), before)

        disk = folder / str(mesh.rank)
        store = kind(SimpleNamespace(team=Team(1), note_file_progress=int), mesh, disk)
        vector = np.random.default_rng(mesh.rank).random(mib << 17)
        own = write_position(store._path_of(mesh.rank), b"header", [vector], int).so_far
        files = [codec.decode(found, PositionFile) for found in mesh.all_gather(codec.encode(own))]
        saving = timed(store.protect)
        stored = sum(path.stat().st_size for path in disk.iterdir())
        if mesh.rank == LOST:
            shutil.rmtree(disk)
        return *saving, stored, *timed(store.rebuild)

    by_rank = run_on_mesh(work, [1] * RANKS)
    return np.max(by_rank, axis=0) / [1, 1, mib << 20, mib << 20, 1, 1, mib << 20]


if __name__ == "__main__":
    ParityStore.group = int(sys.argv[2])
    print("most of any rank: save s, CPU s, files sent, files stored; rebuild s, CPU s, files sent")
    for kind in 3 * [PartnerStore, ParityStore]:
        with tempfile.TemporaryDirectory() as scratch:
            print(kind.__name__, measure(kind, int(sys.argv[1]), Path(scratch)).round(2))
