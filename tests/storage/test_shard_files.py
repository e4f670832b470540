import tracemalloc
from io import FileIO
from itertools import product
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

import qshard
from qshard.errors import CorruptionError
from qshard.state.layout import Shape
from qshard.state.shard_format import Grid
from qshard.storage import shard_files
from qshard.storage.file_digests import digest_of_file
from qshard.storage.ledger import UnavailableError
from qshard.storage.retention import Retention, attempt_name, collect_garbage
from qshard.storage.shard_files import ShardsDamagedError, read_range, verify_shards
from qshard.storage.state import StoredState
from tests.compat import specification
from tests.support.runs import (
    even_ownership,
    fill_disk,
    make_state,
    shard_records,
)


@pytest.mark.parametrize("chunk_bytes", [13, 4 << 20])
def test_any_range_reads_back(tmp_path, monkeypatch, chunk_bytes):
    monkeypatch.setattr(shard_files, "_CHUNK_BYTES", chunk_bytes)
    rng = np.random.default_rng(1)
    vector = rng.normal(size=512)
    state = make_state(9, 3, 3, folder=tmp_path, attempt="a", vector=vector)
    assert (
        np.fromfile(tmp_path / state.record(2).file, "<f8").tobytes() == vector[128:192].tobytes()
    )
    for start, stop in [(0, 512), (64, 128), *np.sort(rng.integers(513, size=(40, 2))).tolist()]:
        part = np.full(stop - start, np.nan)
        read_range(tmp_path, state, start, part)
        assert part.tobytes() == vector[start:stop].tobytes()


def test_each_wrong_file_is_named(tmp_path):
    state = make_state(9, 3, 3, folder=tmp_path, attempt="a")
    earlier = make_state(9, 3, 3, folder=tmp_path, attempt="b", vector=np.ones(512))
    assert verify_shards(tmp_path, state) == []
    paths = [tmp_path / record.file for record in state.records()]
    data = [path.read_bytes() for path in paths]
    paths[0].unlink()
    paths[1].write_bytes(data[1][:-8])
    paths[2].write_bytes(data[2][:-1] + b"\x01")
    paths[3].write_bytes(data[4])
    paths[4].write_bytes(data[3])
    paths[5].write_bytes(data[5] + b"\0")
    (tmp_path / earlier.record(6).file).replace(paths[6])
    faults = verify_shards(tmp_path, state)
    kinds = ["missing", "short", "altered", "swapped", "swapped", "altered", "altered"]
    assert [(f.path, f.kind) for f in faults] == list(zip(map(str, paths), kinds, strict=False))
    assert "holds shard 4" in str(faults[3])
    with pytest.raises(ShardsDamagedError) as caught:
        read_range(tmp_path, state, 128, np.empty(4))
    assert caught.value.faults == [faults[2]]


def test_files_are_never_overwritten(tmp_path):
    state = make_state(folder=tmp_path, attempt="a")
    with pytest.raises(UnavailableError, match="exists"):
        make_state(folder=tmp_path, attempt="a", vector=np.zeros(256))
    assert verify_shards(tmp_path, state) == []


def test_a_full_disk_fails_the_attempt_and_gives_its_room_back(tmp_path, at_point):
    def fill_halfway():
        assert (tmp_path / "a/000001.shard").stat().st_size == 256
        fill_disk()

    earlier = make_state(folder=tmp_path, attempt="earlier")
    at_point("shard.writing", lambda: at_point("shard.writing", fill_halfway))
    with pytest.raises(UnavailableError, match="No space left"):
        make_state(folder=tmp_path, attempt="a")
    assert not list((tmp_path / "a").iterdir())
    assert verify_shards(tmp_path, earlier) == []


def test_records_hold_at_38_qubits():
    given = [record for own in shard_records(38, 12, 511) for record in own]
    state = StoredState.from_records(
        Shape(38, True, 9), tuple(range(38)), even_ownership(38, 12, 511), reversed(given)
    )
    assert state.record(4095) == replace(given[-1], start=2**38 - 2**26, digest=2**64 - 4095)
    assert state.digest == -sum(range(4096)) % 2**64


@pytest.mark.parametrize(
    "spoil",
    [
        lambda records: records[:-1],
        lambda records: records[1:],
        lambda records: [],
        lambda records: [*records, records[1]],
        lambda records: [*records[:-1], replace(records[-1], file="b/000003.shard")],
        lambda records: [*records[:-1], replace(records[-1], file=None, file_hash=None)],
        lambda records: [replace(records[0], owner=2), *records[1:]],
    ],
)
def test_missing_repeated_and_mixed_shards_make_no_manifest(tmp_path, spoil):
    state = make_state(folder=tmp_path, attempt="a")
    with pytest.raises(CorruptionError):
        StoredState.from_records(state.shape, state.layout, state.ownership, spoil(state.records()))


@pytest.mark.parametrize("qubits", [23, pytest.param(30, marks=pytest.mark.slow)])
def test_a_shard_is_streamed_without_a_copy(tmp_path, qubits):
    vector = np.zeros(1 << qubits)
    marks = np.arange(1.0, 1025.0)
    vector[:: len(vector) // 1024] = marks
    tracemalloc.start()
    state = make_state(qubits, 0, 1, folder=tmp_path, attempt="a", vector=vector)
    vector[:: len(vector) // 1024] = 0
    read_range(tmp_path, state, len(vector) // 4, vector[len(vector) // 4 :])
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    (tmp_path / state.record(0).file).unlink()
    assert peak_bytes < 6 << 20
    assert vector[:: len(vector) // 1024][256:].tolist() == marks[256:].tolist()


@pytest.mark.parametrize("is_tall", [True, False])
def test_a_digest_copies_no_whole_row_or_column(tmp_path, is_tall):
    """A sector with one spin is a single one."""
    state = make_state(20, 0, 1, folder=tmp_path, attempt="a")
    every, one = np.arange(1 << 20), np.zeros(1, np.int64)
    grid = Grid(every, every, one) if is_tall else Grid(one, one, every)
    reshaped = Mock(layout=state.layout, **{"ownership.format.grids.return_value": [grid]})
    with FileIO(tmp_path / state.record(0).file) as file:
        tracemalloc.start()
        digest = digest_of_file(file, reshaped, 0, lambda: None)
        peak_bytes = tracemalloc.get_traced_memory()[1]
        tracemalloc.stop()
    assert digest == specification.digest(every.astype(float)) and peak_bytes < every.nbytes / 2


def test_verifying_a_sector_with_one_spin_takes_less_than_three_times_its_size(tmp_path):
    builder = qshard.CircuitBuilder(44)
    for orbital in range(11):
        builder.x(2 * orbital)
    for orbital, leap in product(range(11), (10, 11)):
        builder.single_excitation(0.4, 2 * orbital, 2 * (orbital + leap))
    qshard.simulate(builder.build(), run=tmp_path, ranks=1, threads=1)
    tracemalloc.start()
    qshard.verify(tmp_path)
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak_bytes < 3 * sum(path.stat().st_size for path in tmp_path.glob("shards/*/*"))


def test_tidying_a_folder_that_cannot_be_listed_is_left_for_later(tmp_path, monkeypatch):
    def removed_by_another_machine(*_):
        raise FileNotFoundError

    (tmp_path / (name := attempt_name("ab", 1, 1))).mkdir()
    with monkeypatch.context() as patch:
        patch.setattr("os.scandir", removed_by_another_machine)
        patch.setattr("os.listdir", removed_by_another_machine)
        collect_garbage(tmp_path, Retention(("ab",), (), (2, 0)))
    assert (tmp_path / name).exists()
    collect_garbage(tmp_path, Retention(("ab",), (), (2, 0)))
    assert not (tmp_path / name).exists()
