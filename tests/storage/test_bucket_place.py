"""Shard files in a real S3 server."""

import tracemalloc

import numpy as np
import pytest

from faultlab.rig.s3 import Proxy
from qshard.storage.ledger import UnavailableError
from qshard.storage.retention import Retention, attempt_name, collect_garbage
from qshard.storage.shard_files import read_range, verify_shards
from qshard.storage.store import bucket_place
from qshard.storage.store.bucket_place import BucketPlace
from tests.support.minio import pointed_at
from tests.support.runs import make_state


@pytest.fixture
def bucket(minio):
    return minio.new_bucket()


@pytest.fixture
def folder(bucket):
    return BucketPlace(bucket, "shards") / "run"


@pytest.fixture
def small_pieces(monkeypatch):
    monkeypatch.setattr(bucket_place, "PIECE_BYTES", 1000)


def saved(folder, attempt="a", qubits=11):
    vector = np.random.default_rng(0).normal(size=1 << qubits)
    return make_state(qubits, 1, 2, folder=folder, attempt=attempt, vector=vector), vector


@pytest.mark.parametrize(("start", "stop"), [(0, 2048), (125, 250), (1000, 1100), (2047, 2048)])
def test_any_range_is_read_back(folder, small_pieces, start, stop):
    state, vector = saved(folder)
    read_range(folder, state, start, found := np.zeros(stop - start))
    assert found.tobytes() == vector[start:stop].tobytes()


def test_each_kind_of_damage_to_a_piece_is_named(bucket, folder, small_pieces):
    state, _ = saved(folder)
    key = f"shards/run/{state.record(1).file}/000003"
    piece = bucket.get(key).data

    def faults():
        return [(fault.shard, fault.kind) for fault in verify_shards(folder, state)]

    assert faults() == []
    for spoilt, kind in (piece[::-1], "altered"), (piece[:-8], "short"), (piece * 2, "altered"):
        bucket.put(key, spoilt)
        assert faults() == [(1, kind)]
    bucket.delete(key)
    assert faults() == [(1, "missing")]
    (folder / "a").remove()
    assert faults() == [(0, "missing"), (1, "missing")]


def test_a_server_that_fails_is_not_taken_for_damage(minio, folder):
    state, _ = saved(folder)

    def fail_reads(request, forward):
        return forward() if "list-type" in request.path else (503, {}, b"")

    with (
        Proxy(minio.port, fail_reads) as proxy,
        pointed_at(proxy.port),
        pytest.raises(UnavailableError, match="Unavailable"),
    ):
        verify_shards(folder, state)


def test_only_the_attempts_that_nothing_needs_are_removed(folder, small_pieces):
    old, named, live = (attempt_name("ab", 1, save) for save in (1, 2, 3))
    foreign = attempt_name("cd", 1, 1)
    states = [saved(folder, attempt)[0] for attempt in (old, named, live, foreign)]
    collect_garbage(folder, Retention(("ab",), (named,), (1, 3)))
    assert sorted(folder.names()) == sorted([named, live, foreign])
    assert not any(verify_shards(folder, state) for state in states[1:])


def test_a_file_takes_a_few_pieces_of_memory(folder, monkeypatch):
    monkeypatch.setattr(bucket_place, "PIECE_BYTES", 1 << 20)
    vector = np.arange(float(1 << 23))
    assert folder.names() == []  # The client is made now.
    tracemalloc.start()
    state = make_state(23, 0, 1, folder=folder, attempt="a", vector=vector)
    vector[:] = 0
    read_range(folder, state, 0, vector)
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak_bytes < vector.nbytes / 4 and vector[-1] == len(vector) - 1
