"""Cold starts and offline reading, when the members' folders have got differently far."""

import shutil
from contextlib import suppress

import pytest

from qshard.cluster.etcd.advice import SOLE_SURVIVOR_FILE
from qshard.cluster.etcd.maintenance import replace_member
from qshard.storage.ledger import UnavailableError
from tests.storage.etcd.test_damaged_members import await_applied
from tests.storage.etcd.test_generations import (
    MODULES_BY_POINT,
    halting_at,
    label_as_released,
    restart,
)
from tests.storage.etcd.test_identity import PATIENT, await_voters, new_host
from tests.storage.etcd.test_member import back_up
from tests.storage.etcd.test_offline_copy import cluster_in_nodes, read_offline
from tests.storage.etcd.test_voting import sent_a_copy
from tests.support.etcd import EtcdCluster, await_news, commit_steps, eventually, saved_steps


def test_a_word_on_an_empty_member_empties_no_other_disk(tmp_path):
    with EtcdCluster(tmp_path, **PATIENT) as cluster:
        commit_steps(cluster, 3)
        await_applied(cluster, 0, 1, 2)
        cluster.stop(0, 1, 2)
        shutil.rmtree(cluster.folders[0])
        cluster.folders[0].mkdir()
        (cluster.folders[0] / SOLE_SURVIVOR_FILE).touch()
        cluster.start(0, 1)
        assert saved_steps(cluster) == 3


def test_three_old_folders_of_five_do_not_outvote_a_fourth(tmp_path):
    with EtcdCluster(tmp_path, 5, **PATIENT) as cluster:
        commit_steps(cluster, 2)
        await_applied(cluster, *cluster.everyone)
        restores = [back_up(cluster, index) for index in range(3)]
        commit_steps(cluster, 3)
        await_applied(cluster, *cluster.everyone)
        cluster.stop(*cluster.everyone)
        for restore in restores:
            restore(unnoticeably=True)
        since = len(cluster.news)
        cluster.start(0, 1, 2, 3)
        await_news(cluster, "3 waits: a missing member", since)
        (cluster.folders[3] / SOLE_SURVIVOR_FILE).touch()
        cluster.await_serving(0, 1, 2, 3)
        assert saved_steps(cluster) == 5


def has_added_a_member(cluster, address):
    """etcd refuses while its members have not been connected for long."""
    with suppress(UnavailableError):
        return replace_member(cluster.client, 0, address)


@pytest.mark.parametrize("has_seats", [True, False])
def test_members_start_though_their_etcd_had_one_more_than_the_cluster_file(tmp_path, has_seats):
    """As an early release left a cluster in which a host had been replaced."""
    address = f"https://127.0.0.1:{new_host().etcd_peer_port}"
    with EtcdCluster(tmp_path, **PATIENT) as cluster:
        commit_steps(cluster, 3)
        eventually(lambda: has_added_a_member(cluster, address))
        commit_steps(cluster, 1)
        cluster.stop(0, 1, 2)
        for folder in cluster.folders:
            label_as_released(folder)
            for seat in () if has_seats else folder.glob("data/seat*"):
                seat.unlink()
        cluster.start(0, 1, 2)
        assert saved_steps(cluster) == 4
        await_voters(cluster, 3)


def test_a_copy_that_an_earlier_release_went_on_with_holds_up_no_start(tmp_path, monkeypatch):
    """That release did not mark copies. The third member is too far behind to vouch for it."""
    with sent_a_copy(tmp_path, monkeypatch, 3) as cluster:
        cluster.stop(0, 1)
        for folder in cluster.folders:
            label_as_released(folder)
        cluster.start(0, 1, 2)
        cluster.await_serving(0, 1, 2)
        assert saved_steps(cluster) == 62


@pytest.mark.parametrize("point", MODULES_BY_POINT)
def test_offline_reading_loses_no_step_to_an_abandoned_generation(tmp_path, point):
    with cluster_in_nodes(tmp_path, 3) as cluster:
        commit_steps(cluster, 3)
        with halting_at(point) as reached:
            restart(cluster)
            assert reached.wait(90)
            cluster.stop(0, 1, 2)
    assert read_offline(cluster.file) == ([1, 2, 3], "")
