"""How failures of a disk or a bucket are sorted, repeated and told from damage."""

import asyncio
import errno
import itertools
import os
import subprocess
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest
from botocore.response import StreamingBody
from urllib3.exceptions import SSLError

import qshard
from faultlab.rig.s3 import Proxy, environment_for
from qshard.cluster.coordinator.run_job import RunJob
from qshard.storage import places
from qshard.storage.disk import disk_access
from qshard.storage.failures import RequestError, sort_failure
from qshard.storage.history import PAGE_ROWS
from qshard.storage.ledger import FencedError, UnavailableError, UnsavedError
from qshard.storage.run import Run
from qshard.storage.shard_files import read_range, verify_shards
from qshard.storage.shard_label import SHARD_LABEL, require_shard_label
from qshard.storage.state_copies import copy_state
from qshard.storage.store import bucket_place
from qshard.storage.store.bucket import TRIES, Bucket
from qshard.storage.store.bucket_ledger import BucketStore
from qshard.storage.store.bucket_place import BucketPlace
from qshard.storage.store.folder import RESERVE_FILE, FolderStore
from qshard.storage.view import RunView
from tests.simulation.bucket import URL, Objects
from tests.support.minio import pointed_at
from tests.support.runs import begun_run, commit_step, make_state

STEPS = PAGE_ROWS + 2
SLOW_DOWN = RequestError("slow down", 503, "SlowDown")


@pytest.mark.parametrize(
    ("error", "kind"),
    [
        *((OSError(errno.ENOENT, ""), "absent"), (RequestError("", 404, "NoSuchKey"), "absent")),
        *((OSError(errno.EIO, ""), "bad"), (OSError(errno.EUCLEAN, ""), "bad")),
        *(
            (OSError(errno.EDQUOT, ""), "full"),
            (RequestError("", 507, "XMinioStorageFull"), "full"),
        ),
        (RequestError("cause(no space left on device)", 500, "InternalError"), "full"),
        *((OSError(errno.EACCES, ""), "refused"), (RequestError("", 403), "refused")),
        (RequestError("", 404, "NoSuchBucket"), "refused"),
        (RequestError("", 400, "ExpiredToken"), "refused"),
        *((OSError(code, ""), "unavailable") for code in (errno.ETIMEDOUT, errno.ESTALE)),
        *((RequestError("", status), "unavailable") for status in (0, 200, 409, 429, 500, 503)),
        (RequestError("", 400, "IncompleteBody"), "unavailable"),
    ],
)
def test_an_error_has_its_kind_also_as_a_cause(error, kind):
    with pytest.raises(UnavailableError) as raised, disk_access("read", "here"):
        raise error
    assert sort_failure(error) == sort_failure(raised.value) == kind


class FailingObjects(Objects):
    """`failure_of` is given each request's method and key, and returns the error for it, if any."""

    failure_of = staticmethod(lambda method, key: None)

    def bucket(self):
        return Bucket(URL, self._send, sleep=lambda _: None)

    def store(self):
        return BucketStore(self.bucket(), "identity")

    @property
    def content(self):
        return dict(self._objects)

    def _send(self, method, request):
        if error := self.failure_of(method, request.get("Key", "")):
            raise error
        if "status" in (reply := self.call(method, request)):
            raise RequestError("refused", reply["status"], reply.get("code", ""))
        return reply


@pytest.fixture
def objects():
    made = FailingObjects()
    run = begun_run(made.store().run_log("a"))
    for _ in range(STEPS):
        commit_step(run)
    begun_run(made.store().run_log("b"))
    return made


KEYS = {
    "name": lambda key: key == "names/a/log/head",
    "head": lambda key: key.startswith("runs/a/") and key.endswith("log/head"),
    "copy": lambda key: key.startswith("runs/a/") and key.endswith("log/head.copy"),
    "page": lambda key: key.endswith("steps-00000000"),
    "page's copy": lambda key: key.endswith("steps-00000000.copy"),
    "blobs": lambda key: key.startswith("runs/a/") and len(key.rpartition("/")[2]) == 64,
}


@pytest.mark.parametrize("struck", KEYS)
def test_a_key_that_fails_for_a_while_is_not_taken_for_damaged(objects, struck):
    tries, before = Counter(), objects.content

    def failure_of(method, key):
        tries[key] += KEYS[struck](key)
        return SLOW_DOWN if 0 < tries[key] <= 3 * TRIES else None

    objects.failure_of = failure_of
    run = Run(objects.store().run_log("a"))
    assert (run.step, run.verify(), run.restore_copies()) == (STEPS, [], [])
    assert max(tries.values()) > 3 * TRIES and objects.content == before


@pytest.mark.parametrize("struck", KEYS)
def test_a_rotten_key_gives_way_to_its_copy_and_is_written_again(objects, struck):
    rotten = set(filter(KEYS[struck], objects.content))
    objects.after_write = lambda request: rotten.discard(request["Key"])
    objects.failure_of = lambda method, key: method == "get_object" and key in rotten and SLOW_DOWN
    store = objects.store()
    assert store.run_logs().keys() == {"a", "b"}
    run = Run(store.run_log("a"))
    assert len(run.history()) == STEPS and run.verify()
    run.begin_epoch()
    run.restore_copies()
    for _ in range(3):
        commit_step(run)
    view = RunView(objects.store().run_log("a"))
    assert not rotten and (len(view.history()), view.verify()) == (STEPS + 3, [])


@pytest.mark.parametrize("struck", ["names/a/log", "run-"])
def test_a_log_of_which_neither_copy_answers_waits_and_holds_up_no_other(objects, struck):
    before = objects.content
    objects.failure_of = lambda _, key: struck in key and "/a/" in key and SLOW_DOWN
    store = objects.store()
    assert store.run_logs().keys() == {"a", "b"} and RunView(store.run_log("b")).step == 0
    with pytest.raises(UnavailableError, match="slow down"):
        Run(store.run_log("a"))
    assert objects.content == before


def saved_in(objects, patience_s):
    place = BucketPlace(objects.bucket(), "shards", patience_s)
    vector = np.random.default_rng(0).normal(size=1 << 11)
    return place, make_state(11, 1, 1, folder=place, attempt="a", vector=vector), vector


def test_a_bucket_that_takes_one_request_in_twenty_gets_and_gives_all_pieces(monkeypatch):
    monkeypatch.setattr(bucket_place, "PIECE_BYTES", 1000)
    objects, tries, lock = FailingObjects(), Counter(), threading.Lock()

    def failure_of(method, key):
        with lock:
            tries[method, key] += 1
            return SLOW_DOWN if key and tries[method, key] % 20 else None

    objects.failure_of = failure_of
    place, state, vector = saved_in(objects, patience_s=600)
    read_range(place, state, 0, found := np.zeros(len(vector)))
    assert found.tobytes() == vector.tobytes()


@pytest.mark.parametrize(
    ("error", "patience_s"),
    [
        (SLOW_DOWN, 0.01),
        (RequestError("", 403), 600),
        (RequestError("", 400, "QuotaExceeded"), 600),
    ],
)
def test_a_save_is_given_up_without_progress_or_hope(error, patience_s):
    objects = FailingObjects()
    objects.failure_of = lambda method, key: key.endswith("1.shard/000000") and error
    with pytest.raises(UnsavedError):
        saved_in(objects, patience_s)
    assert (len(objects.content) == 1) == (sort_failure(error) == "full")


@pytest.mark.parametrize("error", [RequestError("", 400, "MissingContentMD5"), SLOW_DOWN])
def test_a_removal_outlasts_a_server_that_refuses_its_first_requests(error):
    objects, tries = FailingObjects(), itertools.count()
    place, _, _ = saved_in(objects, patience_s=600)

    def failure_of(method, key):
        is_over = error is SLOW_DOWN and next(tries) > 10 * TRIES
        return method == "delete_objects" and not is_over and error

    objects.failure_of = failure_of
    place.remove()
    assert [*objects.content] == ["store"]


def test_a_removal_that_fails_says_so():
    place, _, _ = saved_in(objects := FailingObjects(), patience_s=0)
    objects.failure_of = lambda method, key: method.startswith("delete") and SLOW_DOWN
    with pytest.raises(UnavailableError, match="cannot remove"):
        place.remove()


def test_a_ledger_in_a_full_bucket_writes_in_the_room_of_its_reserve(objects):
    (store := objects.store()).keep_reserve()
    full = RequestError("", 507, "XMinioStorageFull")
    objects.failure_of = lambda method, _: (
        method == "put_object" and RESERVE_FILE in objects.content and full
    )
    assert Run(store.run_log("a")).begin_epoch() == 2


@pytest.mark.parametrize("identity", ["identity", "another"])
def test_a_rotten_label_is_written_again_only_by_its_own_cluster(objects, identity):
    rotten = {"store"}
    objects.after_write = lambda request: rotten.discard(request["Key"])
    objects.failure_of = lambda method, key: method == "get_object" and key in rotten and SLOW_DOWN
    is_own = identity == "identity"
    with nullcontext() if is_own else pytest.raises(UnavailableError, match="cannot read"):
        assert BucketStore(objects.bucket(), identity).read_label() == identity
    assert bool(rotten) != is_own


def test_an_outage_that_a_mount_reports_as_bad_data_loses_no_page(tmp_path, monkeypatch):
    (store := FolderStore(tmp_path, "identity")).write_label()
    run = begun_run(store.run_log("a"))
    for _ in range(STEPS):
        commit_step(run)
    with monkeypatch.context() as outage:
        outage.setattr(Path, "open", Mock(side_effect=OSError(errno.EIO, "Input/output error")))
        with pytest.raises(UnavailableError):
            run.history()
    assert not run.gaps


def test_an_import_passes_over_a_rotten_file(tmp_path):
    place, state, _ = saved_in(objects := FailingObjects(), patience_s=0)
    objects.failure_of = lambda _, key: "000000.shard" in key and SLOW_DOWN
    assert not copy_state(state, [place], places.DiskPlace(tmp_path), "a")
    assert [fault.shard for fault in verify_shards(tmp_path, state)] == [0]


def test_renewed_credentials_are_read(minio, tmp_path):
    bucket, file, variables = minio.new_bucket(), tmp_path / "keys", environment_for(minio.port)

    def write_keys(token):
        user, password = variables["AWS_ACCESS_KEY_ID"], variables["AWS_SECRET_ACCESS_KEY"]
        file.write_text(
            f"[default]\naws_access_key_id={token or user}\naws_secret_access_key={password}\n"
        )

    only_file = {"AWS_ACCESS_KEY_ID": "", "AWS_SHARED_CREDENTIALS_FILE": str(file)}
    with pointed_at(minio.port, **only_file):
        write_keys("expired")
        with pytest.raises(UnavailableError, match="Access Key"):
            bucket.get("key")
        write_keys("")
        assert bucket.get("key") is None


def test_any_error_inside_a_reply_is_that_of_a_request(minio, monkeypatch):
    (bucket := minio.new_bucket()).put("key", b"data")
    errors, read = [SSLError("bad record mac")], StreamingBody.read

    def read_after_error(body):
        if errors:
            raise errors.pop()
        return read(body)

    monkeypatch.setattr(StreamingBody, "read", read_after_error)
    assert bucket.get("key").data == b"data" and not errors


def test_pages_in_a_bucket_are_read_side_by_side(minio):
    (store := BucketStore(minio.new_bucket(), "identity")).write_label()
    log = store.run_log("a")
    run, meeting = begun_run(log), threading.Barrier(2)
    for _ in range(2 * PAGE_ROWS + 1):
        commit_step(run)

    def meet(request, forward):
        if "steps-" in request.path:
            meeting.wait(timeout=60)
        return forward()

    with Proxy(minio.port, meet) as proxy, pointed_at(proxy.port):
        assert [each.step for each in run.history()] == [*range(1, run.step + 1)]
    assert not meeting.broken


@pytest.mark.parametrize("moves", [True, False])
def test_an_access_to_many_objects_has_a_deadline_for_each(objects, monkeypatch, moves):
    """Each wait runs out, and meanwhile the reader gets through one more object, or none."""
    run, wait = Run(objects.store().run_log("a")), asyncio.wait
    turn, done = threading.Semaphore(0), threading.Semaphore(0)

    def go_through(run):
        for _ in run.going_through(lambda _: turn.acquire(), range(5)):
            done.release()
        return "whole"

    async def run_out(futures, timeout):
        if moves:
            turn.release()
            done.acquire()
        if run.progress == 5:
            await wait(futures)

    monkeypatch.setattr(asyncio, "wait", run_out)
    with ThreadPoolExecutor(1) as writer:
        job = SimpleNamespace(_writer=writer, _run=run, context=SimpleNamespace(ledger_s=600))
        with nullcontext() if moves else pytest.raises(FencedError, match="hangs"):
            try:
                assert asyncio.run(RunJob.read(job, go_through)) == "whole"
            finally:
                turn.release(5)


def test_a_name_that_is_remembered_as_missing_is_looked_up_again(tmp_path, monkeypatch):
    """As on NFS, the run's folder stays missing until the one above it is opened."""
    state = make_state(folder=(folder := tmp_path / "shards/run"), attempt="a")
    hidden, open_ = folder.rename(tmp_path / "hidden"), os.open

    def renewing_open(path, *flags):
        if path == folder.parent and hidden.exists():
            hidden.rename(folder)
        return open_(path, *flags)

    monkeypatch.setattr(places.os, "open", renewing_open)
    assert verify_shards(folder, state) == []
    folder.rename(hidden)
    assert len(places.DiskPlace(folder / "a").names()) == state.shards


def test_a_new_cluster_labels_its_shard_folder(tmp_path):
    qshard.cluster_init(tmp_path / "cluster.toml", shard_folder=tmp_path / "disk/shards")
    require_shard_label(tmp_path / "disk/shards")


@pytest.mark.parametrize(
    ("content", "is_in_use"),
    [
        ("run/epoch1-save1-0123abcd-ab/000000.shard", True),
        (".lease-0123abcd", True),
        ("lost+found/file", False),
        ("", False),
    ],
)
def test_only_a_shard_folder_that_was_in_use_gets_a_label(tmp_path, content, is_in_use):
    (tmp_path / content).parent.mkdir(parents=True, exist_ok=True)
    (tmp_path / content).touch()
    if is_in_use:
        require_shard_label(tmp_path)
    else:
        with pytest.raises(UnavailableError, match=f"Is it mounted.*touch .*{SHARD_LABEL}"):
            require_shard_label(tmp_path)
    assert (tmp_path / SHARD_LABEL).exists() == is_in_use


def test_the_advised_command_labels_a_shard_folder_that_was_never_made(tmp_path):
    with pytest.raises(UnavailableError) as refusal:
        require_shard_label(folder := tmp_path / "not yet/shards")
    subprocess.run(str(refusal.value).partition("give it its label: ")[2], shell=True, check=True)
    require_shard_label(folder)
