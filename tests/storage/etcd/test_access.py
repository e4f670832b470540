"""Who gets in, and what the ledger leaves in etcd."""

import os
import ssl
from contextlib import closing, suppress
from http.client import HTTPException, HTTPSConnection
from types import SimpleNamespace

import psutil
import pytest
from msgspec.structs import replace

from qshard.cluster.etcd import launch
from qshard.cluster.etcd.maintenance import Maintenance
from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.errors import InputError, RefusedError
from qshard.storage.backends import open_ledger
from qshard.storage.etcd.access import peer_urls, url
from qshard.storage.etcd.client import RejectedError
from qshard.storage.etcd.ledger import OWN_PREFIX, keys_under
from qshard.storage.ledger import KEPT_ENTRIES, UnavailableError
from qshard.wire.certificates import authority_pem, holder_pem
from qshard.wire.cluster_file import SiteEtcd, Timeouts
from tests.support.etcd import EtcdCluster, eventually
from tests.support.runs import begun_run, commit_step, create_run, delete_run


@pytest.mark.parametrize("port", ["etcd_client_port", "etcd_peer_port"])
def test_both_ports_want_a_certificate_made_from_the_secret(shared_etcd, tmp_path, port):
    right, wrong = shared_etcd.file.key, b"another secret"
    if port == "etcd_peer_port":
        generation = MemberDisk(shared_etcd.folders[0]).generation
        right, wrong = (generation.peer_key(k, peer_urls(shared_etcd.file)) for k in (right, wrong))

    def status_with(key):
        tls = ssl.create_default_context(cadata=authority_pem(right).decode())
        if key:
            (tmp_path / "holder.pem").write_bytes(holder_pem(key, ["127.0.0.1"]))
            tls.load_cert_chain(tmp_path / "holder.pem")
        number = getattr(shared_etcd.file.coordinators[0], port)
        connection = HTTPSConnection("127.0.0.1", number, context=tls, timeout=30)
        try:
            connection.request("GET", "/version")
            return connection.getresponse().status
        finally:
            connection.close()

    assert status_with(right) == 200
    for key in (None, wrong):
        with pytest.raises((ssl.SSLError, ConnectionError, HTTPException)):
            status_with(key)


def test_members_listen_on_their_two_loopback_ports_only(shared_etcd):
    me = shared_etcd.file.coordinators[0]
    connections = psutil.Process(shared_etcd.members[0].pid).net_connections()
    listening = {tuple(one.laddr) for one in connections if one.status == psutil.CONN_LISTEN}
    assert listening == {("127.0.0.1", me.etcd_client_port), ("127.0.0.1", me.etcd_peer_port)}


def test_a_client_with_another_secret_gives_up_and_says_why(shared_etcd):
    other = replace(shared_etcd.file, secret="0" * 64, timeouts=Timeouts(ledger_s=2))
    with pytest.raises(UnavailableError, match="certificate"):
        open_ledger(other).run_logs()


def test_a_site_etcd_is_used_under_its_prefix(shared_etcd):
    authority, holder = (str(shared_etcd.folders[0] / f) for f in ("authority.pem", "holder.pem"))
    endpoints = (url("127.0.0.1", shared_etcd.file.coordinators[1].etcd_client_port) + "/",)
    site = SiteEtcd(endpoints, authority, holder, holder, prefix="/group/qshard/")
    ledger = open_ledger(replace(shared_etcd.file, ledger=site, secret="0" * 64))
    assert ledger.run_log("on-site").append(0, b"")
    assert ledger.run_logs() == {"on-site": 0}
    assert "on-site" not in shared_etcd.ledger.run_logs()
    ledger.close()
    with pytest.raises(InputError, match=r"absent\.pem"):
        open_ledger(replace(shared_etcd.file, ledger=replace(site, key_file="absent.pem")))


def test_old_entries_leave_no_keys_and_their_space_comes_back(tmp_path):
    def status(field):
        return int(cluster.client.call("maintenance/status", {})[field])

    with EtcdCluster(tmp_path, size=1) as cluster:
        log = cluster.ledger.run_log("run")
        for number in range(130):
            log.append(number, os.urandom(600_000 if number < 20 else 10))
        log.put("filler", os.urandom(10_000_000))
        log.discard("filler")
        keys = cluster.client.call("kv/range", keys_under(OWN_PREFIX) | {"count_only": True})
        assert int(keys["count"]) == KEPT_ENTRIES + 1
        numbers = iter(range(130, 10**6))
        eventually(lambda: log.append(next(numbers), b"") and status("dbSizeInUse") < 1 << 20)
        assert status("dbSize") > 10 << 20
        Maintenance(cluster.client, 0, limit_bytes=1 << 20).tidy()
        assert status("dbSize") < 1 << 20


@pytest.mark.parametrize(("errors", "starts"), [([], [0, 60, 120]), (["alarm:NOSPACE"], [0, 0, 0])])
def test_members_defragment_in_turn_unless_the_ledger_is_full(monkeypatch, errors, starts):
    def call_member(member, method, *_):
        if method == "maintenance/defragment":
            begun.setdefault(member, second)
        header = {"revision": "1", "member_id": str(member)}
        return {"header": header, "dbSize": 8 << 30, "dbSizeInUse": 1 << 30, "errors": errors}

    begun, client = {}, SimpleNamespace(call_member=call_member)
    members = [Maintenance(client, member) for member in range(3)]
    clock = SimpleNamespace(monotonic=lambda: 1000 + second)
    monkeypatch.setattr("qshard.cluster.etcd.maintenance.time", clock, raising=False)
    for second in range(200):  # noqa: B007
        for member in members:
            member.tidy()
    assert [begun[member] for member in range(3)] == starts


def test_a_database_over_its_quota_is_named_without_a_wait(tmp_path, monkeypatch):
    monkeypatch.setitem(launch._SETTINGS, "quota-backend-bytes", 1 << 20)
    with (
        EtcdCluster(tmp_path, size=1, ledger_s=86400) as cluster,
        pytest.raises(UnavailableError, match=r"database at \S+ is full.*alarm disarm"),
    ):
        for number in range(100):
            cluster.ledger.run_log("run").put(f"filler{number}", os.urandom(400_000))


@pytest.mark.xfail(
    strict=True, raises=RejectedError, reason="a deletion is a write, and a full etcd takes none"
)
def test_a_run_is_deleted_from_a_sites_etcd_that_is_full(tmp_path, monkeypatch):
    monkeypatch.setitem(launch._SETTINGS, "quota-backend-bytes", 1 << 20)
    monkeypatch.setattr(Maintenance, "tidy", lambda _: None)  # That is the site's to do.
    with EtcdCluster(tmp_path, size=1, ledger_s=90) as cluster:
        run = begun_run(log := cluster.ledger.run_log("run"))
        commit_step(run)
        with pytest.raises(UnavailableError, match="is full"):
            for number in range(100):
                cluster.ledger.run_log("other").put(f"filler{number}", os.urandom(400_000))
        delete_run(log)


def test_only_its_administrator_can_make_a_full_etcd_take_a_deletion(tmp_path, monkeypatch):
    """So no way of deleting would help. The steps that the message names do."""
    monkeypatch.setitem(launch._SETTINGS, "quota-backend-bytes", 1 << 20)
    monkeypatch.setattr(Maintenance, "tidy", lambda _: None)
    with EtcdCluster(tmp_path, size=1, ledger_s=90) as cluster:
        commit_step(begun_run(log := cluster.ledger.run_log("run")))
        with pytest.raises(UnavailableError, match="is full"):
            for number in range(100):
                cluster.ledger.run_log("other").put(f"filler{number}", os.urandom(400_000))
        cluster.ledger.run_log("other").discard_objects()
        header = cluster.client.call("maintenance/status", {})["header"]
        alarm = {"action": "DEACTIVATE", "alarm": "NOSPACE", "memberID": header["member_id"]}
        for method, request in (
            ("kv/compaction", {"revision": header["revision"], "physical": True}),
            ("maintenance/defragment", {}),
            ("maintenance/alarm", alarm),
        ):
            with pytest.raises(RejectedError, match="is full"):
                cluster.ledger.cluster_log("leader").append(0, b"")
            cluster.client.call_member(0, method, request, 90)
        delete_run(log)
        assert not log.nested_identities()


def test_the_secret_can_be_changed(tmp_path):
    with EtcdCluster(tmp_path, size=1) as cluster:
        cluster.ledger.run_log("run").append(0, b"kept")
        cluster.stop(0)
        cluster.file = replace(cluster.file, secret="1" * 64)
        cluster.start(0)
        with closing(open_ledger(cluster.file)) as ledger:
            assert ledger.run_log("run").entries() == {0: b"kept"}


def test_a_new_run_is_refused_while_there_is_room_to_delete_an_old_one(tmp_path, monkeypatch):
    monkeypatch.setattr("qshard.storage.etcd.ledger.QUOTA_BYTES", 8 << 20)

    def is_created(name):
        with suppress(RefusedError):
            return create_run(cluster.ledger.run_log(name))

    with EtcdCluster(tmp_path, size=1) as cluster:
        old = begun_run(cluster.ledger.run_log("old"), plan=os.urandom(6_400_000))
        eventually(
            lambda: int(cluster.client.call("maintenance/status", {})["dbSizeInUse"]) > 6.3e6
        )
        assert not is_created("new")
        commit_step(old)
        delete_run(cluster.ledger.run_log("old"))
        numbers, lease = iter(range(10**6)), cluster.ledger.cluster_log("lease")
        eventually(lambda: lease.append(next(numbers), b"") and is_created("new"))
