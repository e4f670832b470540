"""Real members whose files belong to another ledger, seat or cluster file."""

import asyncio
import shutil
import socket
from base64 import b64decode
from contextlib import ExitStack, closing
from threading import Event

import pytest
from msgspec.structs import replace

from qshard.cluster.coordinator.sharing import SharingProof, UnsharedLedgerError
from qshard.cluster.etcd.advice import SOLE_SURVIVOR_FILE
from qshard.cluster.etcd.folder_import import FolderImport
from qshard.cluster.etcd.maintenance import up_to_date_members
from qshard.cluster.etcd.member import EtcdMember
from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.storage.backends import open_ledger
from qshard.storage.etcd.access import site_client, url
from qshard.storage.etcd.generation_record import read_record
from qshard.storage.ledger import UnavailableError
from qshard.wire.cluster_file import Coordinator, SiteEtcd, Timeouts
from tests.support.etcd import (
    EtcdCluster,
    await_news,
    commit_steps,
    eventually,
    free_ports,
    read_briefly,
    saved_steps,
    stored_values,
)

PATIENT = {"regroup_s": 600, "ledger_s": 90}


def new_host():
    return Coordinator("127.0.0.1", *free_ports(4))


def peer_url(host):
    return url(host.host, host.etcd_peer_port)


def change_hosts(cluster, kept, *added):
    """As the manual says."""
    eventually(lambda: all(MemberDisk(folder).seat for folder in cluster.folders))
    cluster.stop(*cluster.everyone)
    cluster.use(replace(cluster.file, coordinators=(*cluster.file.coordinators[:kept], *added)))
    cluster.folders[kept:] = [cluster.folders[0].with_name(f"new{each.port}") for each in added]
    cluster.start(*cluster.everyone)


def await_voters(cluster, count):
    eventually(lambda: len(up_to_date_members(cluster.client, 0) or ()) == count)


def test_a_start_on_empty_folders_costs_the_real_disks_nothing(tmp_path):
    with EtcdCluster(tmp_path, **PATIENT) as cluster:
        commit_steps(cluster, 5)
        cluster.stop(0, 1, 2)
        real, cluster.folders = cluster.folders, [tmp_path / f"empty{i}" for i in range(3)]
        cluster.start(0, 1, 2)
        commit_steps(cluster, 30)
        cluster.await_serving(0, 1, 2)
        for index in cluster.everyone:
            cluster.stop(index)
            since, cluster.folders[index] = len(cluster.news), real[index]
            cluster.start(index)
            if index < 2:
                await_news(cluster, f"{index} waits: the members hold different ledgers", since)
        cluster.await_serving(0, 1, 2)
        assert saved_steps(cluster) == 5
        assert not list(tmp_path.glob("*/superseded*"))


def test_a_member_joins_once_another_ledgers_folder_is_moved_away(tmp_path):
    with EtcdCluster(tmp_path, **PATIENT) as cluster:
        eventually(lambda: MemberDisk(cluster.folders[2]).record)
        cluster.stop(0, 1, 2)
        earlier, cluster.folders = cluster.folders, [tmp_path / f"later{i}" for i in range(3)]
        cluster.start(0, 1, 2)
        commit_steps(cluster, 3)
        cluster.await_serving(0, 1, 2)
        cluster.stop(2)
        cluster.folders[2] = earlier[2]
        cluster.start(2)
        await_news(cluster, "move this folder away")
        earlier[2].rename(tmp_path / "unwanted")
        cluster.await_serving(2)
        cluster.stop(0)
        assert saved_steps(cluster) == 3


def test_files_that_are_set_aside_are_never_overwritten(tmp_path):
    with EtcdCluster(tmp_path, **PATIENT) as cluster:
        for _ in range(2):
            commit_steps(cluster, 2)
            cluster.await_serving(1)
            cluster.stop(1)
            MemberDisk(cluster.folders[1]).disown()
            cluster.start(1)
            cluster.await_serving(1)
        kept = cluster.folders[1].glob("superseded*/member/wal/*.wal")
        assert sorted(path.parts[-4] for path in kept) == ["superseded", "superseded.2"]


def test_a_copy_at_other_addresses_goes_on_by_itself_beside_its_original(tmp_path):
    with EtcdCluster(tmp_path / "live", **PATIENT) as live:
        commit_steps(live, 3)
        owner = read_record(live.client).owner
        live.stop(0, 1, 2)
        shutil.copytree(tmp_path / "live", tmp_path / "copy")
        live.start(0, 1, 2)
        copy = EtcdCluster(tmp_path / "copy", **PATIENT)
        copy.use(replace(copy.file, secret=live.file.secret))
        with copy:
            commit_steps(copy, 2)
            commit_steps(live, 1)
            assert (saved_steps(live), saved_steps(copy)) == (4, 5)
            assert read_record(live.client).owner == owner != read_record(copy.client).owner


@pytest.mark.parametrize(("before", "kept", "added"), [(3, 2, 1), (5, 3, 0), (1, 1, 2)])
def test_etcds_members_follow_the_cluster_file(tmp_path, before, kept, added):
    """A host is replaced as the manual says, the file is shortened, or a lone member gets peers."""
    with EtcdCluster(tmp_path, before, **PATIENT) as cluster:
        commit_steps(cluster, 3)
        change_hosts(cluster, kept, *(new_host() for _ in range(added)))
        cluster.await_serving(0, 1, 2)
        await_voters(cluster, 3)
        cluster.stop(0)
        commit_steps(cluster, 2)
        assert saved_steps(cluster) == 5


@pytest.mark.parametrize(("before", "kept", "added"), [(5, 3, 0), (3, 2, 1), (3, 3, 2)])
def test_a_changed_cluster_serves_only_once_it_can_lose_a_member(
    tmp_path, monkeypatch, before, kept, added
):
    def enter_last(member, *arguments, **options):
        assert member._index < kept + added - 1 or may_enter.wait(600)
        enter(member, *arguments, **options)

    def found_noting(*arguments):
        was_early.append(not may_enter.is_set())
        found(*arguments)

    enter, may_enter = EtcdMember._enter, Event()
    found, was_early = FolderImport.found, []
    with EtcdCluster(tmp_path, before, **PATIENT) as cluster:
        commit_steps(cluster, 3)
        monkeypatch.setattr(EtcdMember, "_enter", enter_last)
        monkeypatch.setattr(FolderImport, "found", found_noting)
        change_hosts(cluster, kept, *(new_host() for _ in range(added)))
        try:
            assert read_record(cluster.client) is None
            with pytest.raises(UnavailableError):
                read_briefly(cluster)
        finally:
            may_enter.set()
        assert saved_steps(cluster) == 3
        assert set(was_early) == {False}, "only a slow import kept the ledger from serving"
        cluster.stop(*range(len(cluster.everyone) // 2))
        commit_steps(cluster, 2)
        assert saved_steps(cluster) == 5


def test_a_newcomer_that_cannot_join_delays_the_others_only_for_a_while(tmp_path):
    with EtcdCluster(tmp_path, regroup_s=2, ledger_s=90) as cluster:
        commit_steps(cluster, 3)
        with socket.create_server(("127.0.0.1", (host := new_host()).etcd_peer_port)):
            change_hosts(cluster, 2, host)
            assert saved_steps(cluster) == 3


def test_a_survivor_whose_log_has_removed_a_member_goes_on(tmp_path):
    """The power fails between a removal and an addition, and takes a second disk."""
    with EtcdCluster(tmp_path, regroup_s=2, ledger_s=20) as cluster:
        commit_steps(cluster, 3)
        removed = cluster.identity(2)
        cluster.stop(2)
        eventually(lambda: up_to_date_members(cluster.client, 0))
        cluster.client.call_member(0, "cluster/member/remove", {"ID": removed}, 30)
        commit_steps(cluster, 2)
        cluster.stop(0, 1)
        for index in 1, 2:
            shutil.rmtree(cluster.folders[index])
        (cluster.folders[0] / SOLE_SURVIVOR_FILE).touch()
        cluster.start(0, 1, 2)
        cluster.await_serving(0, 1, 2)
        assert saved_steps(cluster) == 5


@pytest.mark.parametrize("others", ["run", "restart", "have lost one"])
def test_a_member_that_is_rolled_back_to_when_it_was_alone_never_starts_from_that(tmp_path, others):
    """It would elect itself, and the next member that starts would take it for the quorum."""
    with EtcdCluster(tmp_path, size=1, **PATIENT) as cluster:
        commit_steps(cluster, 2)
        eventually(lambda: MemberDisk(cluster.folders[0]).seat)
        cluster.stop(0)
        shutil.copytree(data := cluster.folders[0] / "data", snapshot := tmp_path / "snapshot")
        cluster.start(0)
        change_hosts(cluster, 1, new_host(), new_host())
        commit_steps(cluster, 3)
        eventually(lambda: not any(MemberDisk(f).unchecked_copy() for f in cluster.folders))
        cluster.await_serving(0, 1, 2)
        stopped = (0,) if others == "run" else (0, 1, 2)
        cluster.stop(*stopped)
        shutil.rmtree(data)
        snapshot.rename(data)
        if others == "have lost one":
            stopped = 0, 1
            (cluster.folders[1] / SOLE_SURVIVOR_FILE).touch()
        since = len(cluster.news)
        cluster.start(*stopped)
        await_news(cluster, "member 0 (restarts|has moved its old files|seals its files)", since)
        assert not any("member 0 restarts" in line for line in cluster.news[since:])
        cluster.await_serving(*stopped)
        assert saved_steps(cluster) == 5


def test_a_lone_member_may_move(tmp_path):
    with EtcdCluster(tmp_path, size=1, **PATIENT) as cluster:
        commit_steps(cluster, 3)
        cluster.stop(0)
        cluster.use(replace(cluster.file, coordinators=(host := new_host(),)))
        cluster.start(0)
        assert saved_steps(cluster) == 3
        disk = MemberDisk(cluster.folders[0])
        eventually(lambda: disk.seat.address == peer_url(host))


def test_a_sites_etcd_is_told_from_another(shared_etcd, tmp_path):
    """Under a prefix of its own, since other tests leave marks in the shared etcd."""

    def as_site(cluster):
        files = (str(cluster.folders[0] / f) for f in ("authority.pem", "holder.pem", "holder.pem"))
        site = SiteEtcd(cluster.client.endpoints[:1], *files, prefix="/told/")
        return closing(open_ledger(replace(cluster.file, ledger=site)))

    with (
        EtcdCluster(tmp_path, size=1) as other,
        as_site(shared_etcd) as first,
        as_site(shared_etcd) as again,
        as_site(other) as second,
    ):
        assert first.fingerprint() == again.fingerprint() != second.fingerprint()
        file = replace(other.file, ledger=SiteEtcd((), "", "", ""))
        SharingProof(file, 0, first, tmp_path).require()
        (mark,) = stored_values(shared_etcd.client, 0, "/told/cluster/sharing/objects")
        second.cluster_log("sharing").put(b64decode(mark).decode().rpartition("/")[2], b"")
        with pytest.raises(UnsharedLedgerError, match="does not find the ledger that it knew"):
            SharingProof(file, 0, second, tmp_path).require()
        SharingProof(file, 0, again, tmp_path).require()


def test_a_site_member_without_a_quorum_is_not_preferred_to_a_restored_etcd(shared_etcd, tmp_path):
    def as_site(*endpoints):
        names = "authority.pem", "holder.pem", "holder.pem"
        site = SiteEtcd(endpoints, *(str(shared_etcd.folders[0] / name) for name in names))
        return closing(site_client(site, 60))

    lost = EtcdCluster(tmp_path, **PATIENT)
    lost.use(replace(lost.file, secret=shared_etcd.file.secret))
    with lost, as_site(lost.client.endpoints[0]) as before:
        known = before.identity()
        lost.stop(1, 2)
        with as_site(lost.client.endpoints[0], *shared_etcd.client.endpoints[:2]) as after:
            after.prefer(known)
            assert after.identity() != known
        with (
            as_site(shared_etcd.client.endpoints[0], *lost.client.endpoints[:2]) as tied,
            pytest.raises(UnavailableError, match="different etcd clusters"),
        ):
            tied.identity()


def test_a_running_coordinator_takes_a_restored_etcd_once_its_mark_is_removed(
    shared_etcd, tmp_path
):
    def proof_through(*endpoints):
        names = "authority.pem", "holder.pem", "holder.pem"
        site = SiteEtcd(endpoints, *(str(shared_etcd.folders[0] / name) for name in names))
        file = replace(lost.file, ledger=site, timeouts=Timeouts(ledger_s=5))
        return SharingProof(file, 0, stack.enter_context(closing(open_ledger(file))), tmp_path)

    lost = EtcdCluster(tmp_path, size=1)
    lost.use(replace(lost.file, secret=shared_etcd.file.secret))
    with lost, ExitStack() as stack:
        proof_through(*lost.client.endpoints).require()
        proof = proof_through(*lost.client.endpoints, *shared_etcd.client.endpoints[:2])
        proof.require()
        lost.stop(0)
        shutil.rmtree(tmp_path / "ledger-mark")
        with pytest.raises(UnsharedLedgerError, match="tried afresh"):
            asyncio.run(asyncio.wait_for(proof.keep_challenging(), 60))
        proof_through(*lost.client.endpoints, *shared_etcd.client.endpoints[:2]).require()


def test_a_sites_first_endpoint_is_not_believed_against_the_others(shared_etcd, tmp_path):
    """It leads to another etcd, as after a snapshot was restored on that machine alone."""

    def opened(*endpoints):
        names = "authority.pem", "holder.pem", "holder.pem"
        site = SiteEtcd(endpoints, *(str(shared_etcd.folders[0] / name) for name in names))
        file = replace(copy.file, ledger=site, timeouts=Timeouts(ledger_s=60))
        return file, stack.enter_context(closing(open_ledger(file)))

    copy = EtcdCluster(tmp_path, size=1)
    copy.use(replace(copy.file, secret=shared_etcd.file.secret))
    with copy, ExitStack() as stack:
        (stray,), (real, other, _) = copy.client.endpoints, shared_etcd.client.endpoints
        file, ledger = opened(real)
        assert ledger.run_log("later").append(0, b"")
        SharingProof(file, 0, ledger, tmp_path).require()
        assert "later" in opened(stray, real, other)[1].run_logs()
        assert "later" in opened(url("127.0.0.1", *free_ports(1)), real)[1].run_logs()
        with pytest.raises(UnavailableError, match="different etcd clusters"):
            opened(stray, real)[1].run_logs()
        for endpoints in (real, stray), (stray, real), (stray, stray, real):
            file, ledger = opened(*endpoints)
            SharingProof(file, 0, ledger, tmp_path).require()
            assert "later" in ledger.run_logs()
