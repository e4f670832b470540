"""One log that goes back inside a store, and what a bucket's readers are shown."""

import shutil
from types import SimpleNamespace

import pytest

from qshard.storage.ledger import FencedError, UnavailableError, UnreadableError
from qshard.storage.register import Register
from qshard.storage.store.bucket_ledger import BucketStore
from qshard.storage.store.folder import FolderStore
from qshard.storage.store.head import COPY, HEAD


@pytest.fixture(params=["folder", "bucket"])
def place(request, tmp_path):
    """`open` gives a process's store, and `back_up` a function that puts run `a` back."""
    if request.param == "folder":

        def back_up():
            (run := tmp_path / "store/runs/a").mkdir(parents=True, exist_ok=True)
            copy = shutil.copytree(run, tmp_path / "backup")
            return lambda: (shutil.rmtree(run), copy.rename(run))

        made = SimpleNamespace(open=lambda: FolderStore(tmp_path / "store", "i"), back_up=back_up)
    else:
        bucket = request.getfixturevalue("minio").new_bucket()

        def keys():
            return [f"{top}/{key}" for top in ("names/a", "runs/a") for key in bucket.listing(top)]

        def back_up():
            kept = {key: bucket.get(key).data for key in keys()}
            return lambda: [*map(bucket.delete, keys()), *map(bucket.put, kept, kept.values())]

        made = SimpleNamespace(open=lambda: BucketStore(bucket, "i"), back_up=back_up)
    made.open().write_label()
    return made


def log_in(store, is_nested=False):
    return store.run_log("a").nested("x") if is_nested else store.run_log("a")


def add(store, values, is_nested=False):
    register = Register(log_in(store, is_nested), str)
    register.load()
    for value in values:
        register.store(value)
    store.confirm_writes()
    return register


@pytest.mark.parametrize(("before", "is_nested"), [("abc", False), ("abc", True), ("", False)])
def test_a_log_that_goes_back_alone_is_refused_until_that_is_accepted(place, before, is_nested):
    add(place.open(), before, is_nested)
    put_back = place.back_up()
    add(place.open(), "de", is_nested)
    put_back()
    with pytest.raises(UnreadableError, match="has gone back"):
        log_in(place.open(), is_nested).entries()
    assert not place.open().run_log("b").entries()
    place.open().lower_tallies()
    assert add(place.open(), "", is_nested).value == (before[-1:] or None)


def test_a_deleted_run_has_not_gone_back(place):
    add(store := place.open(), "abc", is_nested=True)
    store.run_log("a").remove_nested("x")
    assert not log_in(place.open(), is_nested=True).entries()


@pytest.fixture
def bucket(minio):
    BucketStore(made := minio.new_bucket(), "i").write_label()
    return made


def test_an_entry_is_shown_only_once_its_copy_has_it(bucket):
    writer = add(BucketStore(bucket, "i"), "ab")
    copy = bucket.get(key := f"names/a/{COPY}").data
    writer.store("c")
    bucket.put(key, copy)  # As if its writer had died between the two.
    successor = add(BucketStore(bucket, "i"), "")
    assert successor.value == "b"
    with pytest.raises(FencedError):
        successor.store("rival")
    assert successor.load() == "c"
    bucket.put(f"names/a/{HEAD}", b"")
    assert add(BucketStore(bucket, "i"), "").value == "c"


def test_a_reported_entry_is_shown_though_its_copy_was_put_back(bucket):
    add(BucketStore(bucket, "i"), "ab")
    copy = bucket.get(key := f"names/a/{COPY}").data
    add(BucketStore(bucket, "i"), "c")
    bucket.put(key, copy)
    assert add(BucketStore(bucket, "i"), "").value == "c"


def test_an_emptied_bucket_has_no_absent_runs_and_confirms_no_writes(minio):
    store = BucketStore(minio.new_bucket(), "i")
    with pytest.raises(UnavailableError, match="not the cluster's store"):
        store.run_log("a").entries()
    with pytest.raises(FencedError, match="not the cluster's store"):
        store.confirm_writes()
