"""Two agents pass a file between their disks, in bounded memory, and never keep a wrong one."""

import asyncio
import shutil
import threading
import tracemalloc
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
import xxhash

from qshard.cluster.node import file_copier
from qshard.cluster.node.file_copier import PIECE_BYTES, FileCopier
from qshard.cluster.node.relay import Relay
from qshard.cluster.node.settings import NodeSettings
from qshard.cluster.protocol import orders
from qshard.storage import hashed_files
from qshard.storage.retention import Retention, collect_garbage
from qshard.storage.saved_files import SavedFile
from qshard.wire.cluster_file import ClusterFile, Coordinator, SharedDirectory

ATTEMPT = "epoch1-save1-0123abcd-ff"


@pytest.fixture
def disks(tmp_path):
    return Disks(tmp_path)


class Disks:
    def __init__(self, folder):
        cluster = ClusterFile(
            data_folder=str(folder),
            coordinators=(Coordinator("127.0.0.1", 1),),
            ledger=SharedDirectory(str(folder)),
        )
        self.sender, self.receiver = (
            NodeSettings(
                cluster=cluster,
                name=n,
                instance=n,
                slots=1,
                coordinator=None,
                folder=f"{folder}/{n}",
            )
            for n in "ab"
        )
        self.here, self.there = (each.shard_folder("run") for each in (self.receiver, self.sender))

    def write(self, shard, content):
        file = SavedFile(f"{ATTEMPT}/{shard}.shard", len(content), xxhash.xxh3_128_digest(content))
        (self.there / ATTEMPT).mkdir(parents=True, exist_ok=True)
        (self.there / file.name).write_bytes(content)
        return file

    def fetch(self, *files, removal=None, **choices):
        async def collect(order):
            collect_garbage(self.here, order.retention)

        async def fetching():
            relay, copier = Relay(self.sender, print), FileCopier(self.receiver, len, collect)
            await relay.open_port(serve_files=FileCopier(self.sender, len, AsyncMock()).serve)
            if removal:
                copier.remember(orders.CollectGarbage(0, "run", removal))
            order = orders.FetchFiles(0, "run", files, ("127.0.0.1", relay.port), **choices)
            return (await copier.obey(order)).problems

        return asyncio.run(fetching())

    @property
    def arrived(self):
        """The files that are here. Each receipt must lie beside its whole copy."""
        found = {path.name: path.read_bytes() for path in self.here.glob("*/*")}
        shards = [name for name in found if name.endswith(".shard")]
        assert [found.pop(f"{name}.copied") for name in shards] == [b""] * len(shards)
        return found


def test_a_large_file_takes_the_memory_of_a_few_pieces(disks):
    file = disks.write(0, bytes(range(251)) * (PIECE_BYTES // 10))
    tracemalloc.start()
    problems = disks.fetch(file)
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert not problems and peak_bytes < 8 * PIECE_BYTES < file.size_bytes / 2
    assert disks.arrived == {"0.shard": (disks.there / file.name).read_bytes()}


@pytest.mark.parametrize("content", [b"x" * (PIECE_BYTES + 9), b"short", None])
def test_a_damaged_file_is_not_handed_out_and_holds_up_no_other(disks, content):
    bad, *sound = (disks.write(*each) for each in enumerate([bytes(PIECE_BYTES + 9), b"", b"two"]))
    path = disks.there / bad.name
    path.write_bytes(content) if content else path.unlink()
    assert disks.fetch(bad, *sound).keys() == {bad.name}
    assert disks.arrived == {"1.shard": b"", "2.shard": b"two"}


def test_a_copy_leaves_the_room_that_is_asked_for(disks):
    file = disks.write(0, b"data")
    problems = disks.fetch(file, spare_bytes=shutil.disk_usage(disks.there).total)
    assert "No space left" in problems[file.name] and not disks.arrived


@pytest.fixture
def side_by_side(monkeypatch):
    """Let no piece be written until three are about to be."""
    together = threading.Barrier(3, timeout=60)
    monkeypatch.setattr(file_copier, "_BYTES_PER_LINE", PIECE_BYTES)
    monkeypatch.setattr(hashed_files, "fault_point", lambda *_, **__: together.wait())


def test_large_files_move_side_by_side(disks, side_by_side):
    contents = {f"{shard}.shard": bytes([shard]) * 2 * PIECE_BYTES for shard in range(3)}
    assert not disks.fetch(*(disks.write(*each) for each in enumerate(contents.values())))
    assert disks.arrived == contents


def test_files_that_are_written_side_by_side_leave_the_last_of_a_disk(tmp_path, monkeypatch):
    def disk_usage(_):
        return SimpleNamespace(total=100, free=100 - sum(map(len, written())))

    def written():
        return [path.read_bytes() for path in tmp_path.iterdir()]

    monkeypatch.setattr(shutil, "disk_usage", disk_usage)
    writers = [hashed_files.HashedWriter(tmp_path / name, 50, int) for name in "ab"]
    for writer in writers * 50:
        writer.move(memoryview(b"x"))
    assert disk_usage(tmp_path).free >= 5 and "No space left" in writers[1].problem


def test_a_copy_that_lands_after_its_run_was_deleted_is_removed(disks):
    assert not disks.fetch(disks.write(0, b"data"), removal=Retention(("ff",)))
    assert not disks.here.exists()
