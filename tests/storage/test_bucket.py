"""A log in a real S3 server, whose requests are lost, late or repeated, and whose objects rot."""

import os
import secrets
import threading
from collections import Counter
from contextlib import contextmanager
from http.client import HTTPConnection

import pytest

import qshard
from faultlab.rig.s3 import MISHAPS, Proxy, suffer
from qshard.errors import InputError
from qshard.storage import envelope
from qshard.storage.ledger import DamagedError, FencedError, UnavailableError
from qshard.storage.names import RunName
from qshard.storage.register import Register
from qshard.storage.store import s3
from qshard.storage.store.bucket import Bucket
from qshard.storage.store.bucket_ledger import BucketStore
from qshard.storage.store.folder import FolderStore
from qshard.storage.store.head import COPY, HEAD
from qshard.storage.view import RunView
from tests.support.etcd import free_ports
from tests.support.minio import pointed_at

FOLDER = "names/run"
ROTS = {
    "flipped": lambda bucket, key: bucket.put(key, bucket.get(key).data[:-1] + b"?"),
    "emptied": lambda bucket, key: bucket.put(key, b""),
    "removed": Bucket.delete,
}


@pytest.fixture
def bucket(minio):
    return minio.new_bucket()


def log_in(bucket):
    if not (store := BucketStore(bucket, "identity")).read_label():
        store.write_label()
    return store.run_log("run")


def register_in(bucket, *values):
    """Of a process of its own, which has read the log and added these."""
    register = Register(log_in(bucket), str)
    register.load()
    for value in values:
        register.store(value)
    return register


@contextmanager
def through_proxy(minio, meddle):
    with Proxy(minio.port, meddle) as proxy, pointed_at(proxy.port):
        yield


def once(key, act):
    """Meddle with the first write of this key."""
    acts = [act]

    def meddle(request, forward):
        is_aimed_at = acts and request.command == "PUT" and request.path.endswith(key)
        return acts.pop()(forward) if is_aimed_at else forward()

    return meddle


@pytest.mark.parametrize("key", [HEAD, COPY])
@pytest.mark.parametrize("mishap", MISHAPS)
@pytest.mark.parametrize("before", [(), ("a", "b")])
def test_a_mistreated_write_lands_once_and_deposes_nobody(minio, bucket, key, mishap, before):
    writer, held = register_in(bucket, *before), []
    with through_proxy(minio, once(key, lambda forward: suffer(mishap, forward, held.append))):
        for value in "xyz":
            writer.store(value)
    assert [forward()[0] for forward in held] == [412] * mishap.endswith("late")
    reader = register_in(bucket)
    assert (reader.number, [*reader.kept.values()]) == (len(before) + 2, [*"xyz"])
    assert not reader.damaged
    bucket.delete(f"{FOLDER}/{HEAD}")
    assert register_in(bucket).value == "z"


def test_a_writer_whose_reply_is_lost_does_not_overwrite_its_successor(minio, bucket):
    writer = register_in(bucket, "a")

    def drop_and_take_over(_):
        register_in(bucket, "successor")

    with through_proxy(minio, once(HEAD, drop_and_take_over)), pytest.raises(FencedError):
        writer.store("stale")
    assert [*register_in(bucket).kept.values()] == ["a", "successor"]


def test_a_late_first_entry_does_not_revive_a_deleted_run(minio, bucket):
    name, held = log_in(bucket), []
    with through_proxy(minio, once(HEAD, lambda forward: suffer("late", forward, held.append))):
        assert name.nested("a").append(0, b"first")
    name.remove_nested("a")
    assert held[0]()[0] == 412
    assert name.nested("a").entries() == {} and name.nested_identities() == []


@pytest.mark.parametrize("rot", ROTS)
def test_a_damaged_head_is_named_and_loses_no_entry(bucket, rot):
    old = register_in(bucket, *"abcd")
    ROTS[rot](bucket, f"{FOLDER}/{HEAD}")
    new = register_in(bucket)
    assert new.value == "d" and f"{bucket.url}/{FOLDER}/{HEAD}" in new.damaged[4]
    new.store("e")
    with pytest.raises(FencedError):
        old.store("stale")
    register_in(bucket, *"fg")
    assert register_in(bucket).value == "g" and not register_in(bucket).damaged


def test_a_head_that_was_put_back_by_itself_is_overruled_by_its_copy(bucket):
    writer = register_in(bucket, *"ab")
    earlier = bucket.get(f"{FOLDER}/{HEAD}").data
    writer.store("c")
    bucket.put(f"{FOLDER}/{HEAD}", earlier)
    assert register_in(bucket).value == "c"


@pytest.mark.parametrize("rot", ROTS)
def test_a_damaged_copy_is_named_and_written_again(bucket, rot):
    register_in(bucket, *"ab")
    ROTS[rot](bucket, f"{FOLDER}/{COPY}")
    writer = register_in(bucket)
    assert writer.value == "b" and COPY in writer.damaged[1]
    writer.store("c")
    assert not register_in(bucket).damaged


def test_an_entry_that_only_a_damaged_head_had_is_not_reported(minio, bucket):
    """Its writer sleeps between the head and the copy, while another goes on from the copy."""
    writer = register_in(bucket, "a")

    def rot_and_take_over(forward):
        bucket.put(f"{FOLDER}/{HEAD}", b"")
        register_in(bucket, "successor")
        return forward()

    with through_proxy(minio, once(COPY, rot_and_take_over)), pytest.raises(FencedError):
        writer.store("lost")
    assert [*register_in(bucket).kept.values()] == ["a", "successor"]


def test_a_name_that_has_lost_both_is_refused_and_can_be_deleted(bucket):
    register_in(bucket, "a")
    for key in HEAD, COPY:
        bucket.put(f"{FOLDER}/{key}", b"")
    log = BucketStore(bucket, "identity").run_log("run")
    with pytest.raises(DamagedError, match="no intact entry"):
        RunView(log)
    RunName(log).deleter(None)()
    assert RunName(log).read().vacancy


@pytest.mark.parametrize("suffix", ["", ".copy"])
@pytest.mark.parametrize("rot", ROTS)
def test_an_object_outlasts_damage_to_one_copy(bucket, rot, suffix):
    log = BucketStore(bucket, "identity").run_log("run")
    name = envelope.put_blob(log, b"plan")
    ROTS[rot](bucket, f"runs/run/objects/{name}{suffix}")
    assert envelope.get_blob(log, name) == b"plan" and name in log.damaged_copy(name)
    envelope.put_blob(log, b"plan")
    assert log.damaged_copy(name) is None


def ignoring_conditions(request, forward):
    is_conditional = "If-Match" in request.headers or "If-None-Match" in request.headers
    return (200, {"ETag": secrets.token_hex(8)}, b"") if is_conditional else forward()


def letting_overlapping_writes_win():
    """A server that tests the condition first and writes later. It passes all tests in turn."""
    overlap = threading.Barrier(4)

    def meddle(request, forward):
        if request.command != "PUT" or "races/" not in request.path:
            return forward()
        try:
            overlap.wait(timeout=5)
        except threading.BrokenBarrierError:
            return forward()
        overlap_reply = forward()
        return 200, overlap_reply[1] | {"ETag": secrets.token_hex(8)}, b""

    return meddle


@pytest.mark.parametrize("server", [lambda: ignoring_conditions, letting_overlapping_writes_win])
def test_a_server_on_which_two_writers_win_is_refused(minio, bucket, tmp_path, server):
    with through_proxy(minio, server()), pytest.raises(InputError, match="conditional writes"):
        qshard.cluster_init(tmp_path / "cluster.toml", store=bucket.url)
    assert not list(tmp_path.iterdir()) and bucket.get("store") is None


@pytest.mark.parametrize("mishap", ["dropped", "unanswered", "failed", "repeated"])
def test_a_store_is_made_though_each_of_its_writes_is_mistreated_once(
    minio, bucket, tmp_path, mishap
):
    seen, lock = Counter(), threading.Lock()

    def mistreat_the_first_of_each_kind(request, forward):
        with lock:
            seen[kind := (request.command, request.path, request.headers["If-Match"])] += 1
            is_first = seen[kind] == 1
        return suffer(mishap, forward, None) if is_first else forward()

    with through_proxy(minio, mistreat_the_first_of_each_kind):
        made = qshard.cluster_init(tmp_path / "cluster.toml", store=bucket.url)
    assert bucket.get("store").data.decode().strip() == made.store.identity


def test_what_keeps_a_store_from_being_made_is_named(minio, bucket, tmp_path):
    def refusal(url, port=minio.port, **changes):
        with pointed_at(port, **changes), pytest.raises(InputError) as refused:
            qshard.cluster_init(tmp_path / "cluster.toml", store=url)
        return str(refused.value)

    assert "bucket does not exist" in refusal("s3://absent/prefix")
    assert "signature" in refusal(bucket.url, AWS_SECRET_ACCESS_KEY="another-one")
    assert "Could not connect" in refusal(bucket.url, *free_ports(1))


def test_versioning_and_rules_that_expire_the_store_are_warned_of(minio, tmp_path, caplog):
    def ask(method, **request):
        s3.send(60, method, {"Bucket": "careless", **request})

    def rule(prefix):
        when = {"Status": "Enabled", "Expiration": {"Days": 7}}
        return {"ID": f"clean {prefix}", "Filter": {"Prefix": prefix}, **when}

    ask("create_bucket")
    qshard.cluster_init(tmp_path / "first.toml", store="s3://careless/first")
    assert not caplog.text
    ask("put_bucket_versioning", VersioningConfiguration={"Status": "Enabled"})
    rules = {"Rules": [rule("logs/"), rule("runs/")]}
    ask("put_bucket_lifecycle_configuration", LifecycleConfiguration=rules)
    qshard.cluster_init(tmp_path / "second.toml", store="s3://careless/runs/second")
    assert "old versions" in caplog.text and "clean runs/" in caplog.text
    assert "clean logs/" not in caplog.text


def test_a_conditional_write_is_handed_to_the_kernel_in_one_piece(bucket, monkeypatch):
    """MinIO lets nobody read a key whose writer has fallen silent between headers and body."""
    sent, send = [], HTTPConnection.send
    monkeypatch.setattr(
        HTTPConnection, "send", lambda line, data: sent.append(data) or send(line, data)
    )
    bodies = os.urandom(100_000), os.urandom(10)
    assert bucket.swap("key", bodies[1], bucket.swap("key", bodies[0], None))
    assert tuple(request.partition(b"\r\n\r\n")[2] for request in sent) == bodies


def test_a_forked_child_makes_connections_of_its_own(minio, bucket):
    callers = []

    def note_caller(request, forward):
        callers.append(request.client_address)
        return forward()

    with through_proxy(minio, note_caller):
        bucket.put("key", b"parent")
        if not (child := os.fork()):
            os._exit(bucket.get("key").data != b"parent")
        assert os.waitpid(child, 0)[1] == 0
        bucket.get("key")
    assert callers[0] == callers[2] != callers[1]


def test_a_folder_that_has_lost_its_mount_is_neither_empty_nor_written_to(tmp_path):
    (store := FolderStore(folder := tmp_path / "store", "identity")).write_label()
    assert store.run_log("run").append(0, b"first")
    folder.rename(tmp_path / "elsewhere")
    folder.mkdir()
    log = store.run_log("run")
    uses = log.entries, store.run_logs, lambda: log.append(0, b""), lambda: log.put("plan", b"")
    for use in *uses, store.cluster_log("leader").entries, lambda: log.nested("a").get("plan"):
        with pytest.raises(UnavailableError, match="Is it mounted"):
            use()
    assert not list(folder.iterdir())
