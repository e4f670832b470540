"""Starts on empty or restored folders, which wait for an operator."""

import math
import os
import re
import shutil
from contextlib import closing
from pathlib import Path
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

import qshard
from qshard.cluster.admin import backups
from qshard.cluster.admin import standing as admin
from qshard.cluster.client import Client
from qshard.cluster.client.trouble import LedgerTrouble
from qshard.cluster.etcd.permit import Permit
from qshard.cluster.protocol import calls
from qshard.cluster.protocol.status import ClusterStatus
from qshard.errors import QshardError
from qshard.storage.ledger import UnavailableError
from qshard.wire.cluster_file import OwnEtcd, as_toml
from tests.support.clusters import logged, train
from tests.support.etcd import eventually, free_ports


@pytest.fixture
def stopped(standing):
    """A cluster of one etcd member that has had a run."""
    cluster = standing(1, "etcd")
    cluster.start(0, slots=4)
    list(train(cluster.client, "a", 1))
    eventually(lambda: any(cluster.folder.glob("cluster.toml.folders/*.copy")))
    cluster.kill(0)
    return cluster


def runs_of(cluster):
    with Client(cluster.path) as stranger:
        return stranger.cluster_status().runs


@pytest.mark.parametrize("is_meant", [False, True])
def test_a_start_on_the_wrong_empty_folder_founds_no_ledger(stopped, tmp_path, capfd, is_meant):
    stopped.start(0, data_folder=str(tmp_path / "wrong"))
    advice = r"kept them in \S+/nodes/n0/etcd.*To begin an empty ledger, create (\S+)"
    word = eventually(lambda: logged(advice))
    assert not (tmp_path / "wrong/n0/etcd/data").exists()
    if is_meant:
        Path(word[1]).touch()
        assert not runs_of(stopped)
    else:
        stopped.kill(0)
        stopped.start(0)
        assert stopped.client.status("a").step == 1


def test_a_ledger_that_never_had_a_run_does_not_hide_the_real_one(standing, tmp_path, capfd):
    cluster, wrong = standing(1, "etcd"), tmp_path / "wrong"
    cluster.start(0, data_folder=str(wrong))
    eventually((wrong / "n0/etcd/unused").exists)
    cluster.kill(0)
    cluster.start(0, slots=4)
    list(train(cluster.client, "a", 1))
    eventually(lambda: any(cluster.folder.glob("cluster.toml.folders/*.copy")))
    eventually(lambda: not (tmp_path / "nodes/n0/etcd/unused").exists())
    cluster.kill(0)
    cluster.start(0, data_folder=str(wrong))
    advice = r"kept them in \S+/nodes/n0/etcd.*To begin an empty ledger, create (\S+)"
    Path(eventually(lambda: logged(advice))[1]).touch()
    assert not runs_of(cluster)
    eventually(lambda: not (wrong / "n0/etcd/unused").exists())


def test_removing_every_nodes_folder_and_the_notes_starts_afresh(stopped, tmp_path):
    shutil.rmtree(tmp_path / "nodes")
    shutil.rmtree(f"{stopped.path}.folders")
    stopped.start(0)
    assert not runs_of(stopped)


@pytest.mark.parametrize("needs_permit", [False, True])
def test_a_note_of_the_emptied_folder_outranks_a_stray_permit(
    stopped, tmp_path, capfd, needs_permit
):
    ledger = OwnEtcd(needs_permit=needs_permit)
    stopped.path.write_bytes(as_toml(replace(stopped.file, ledger=ledger)))
    Permit.beside(stopped.path).give()
    shutil.rmtree(tmp_path / "nodes")
    stopped.start(0)
    word = eventually(lambda: logged(r"To begin an empty ledger, create (\S+)"))
    assert not (tmp_path / "nodes/n0/etcd/data").exists()
    Path(word[1]).touch()
    assert not runs_of(stopped)


@pytest.mark.parametrize("user_of_original", ["node", "client"])
def test_replaced_machines_wait_though_the_first_ones_needed_no_word(
    standing, tmp_path, capfd, user_of_original
):
    def boot(image):
        (tmp_path / image).mkdir()
        return Path(shutil.copy(original, tmp_path / image))

    cluster, original = standing(1, "etcd"), tmp_path / "laptop/cluster.toml"
    written = admin.init_cluster(original, ledger="etcd")
    original.write_bytes(as_toml(replace(cluster.file, ledger=written.ledger)))
    cluster.path, of_client = original, boot("first")
    if user_of_original == "client":
        cluster.path, of_client = of_client, original
    cluster.start(0)
    assert not qshard.cluster_status(of_client).runs
    eventually(lambda: not any(tmp_path.glob("**/*permit")))
    cluster.kill(0)
    shutil.rmtree(tmp_path / "nodes")
    cluster.path = boot("second")
    cluster.start(0)
    eventually(lambda: logged("give: qshard cluster found"))
    with closing(Client(original)) as client, pytest.raises(OSError):
        client._backend.leader().ask_once(calls.Survey(), ClusterStatus)
    assert not [*tmp_path.glob("nodes/n0/etcd/[dp]*")]
    assert qshard.cluster_found(cluster.path).ledger


def test_an_import_passes_the_permit_on_and_names_a_wait(standing, tmp_path, monkeypatch):
    def import_folders(*_):
        if not (tmp_path / "nodes/n0/etcd/data").exists():
            raise UnavailableError("etcd gave no answer")

    monkeypatch.setattr(backups, "import_folders", import_folders)
    cluster = standing(1, "etcd")
    cluster.path.write_bytes(as_toml(replace(cluster.file, ledger=OwnEtcd(needs_permit=True))))
    cluster.start(0)
    original = Path(shutil.copy(cluster.path, tmp_path / "original.toml"))
    with pytest.raises(UnavailableError, match="cluster status says what they wait for"):
        qshard.cluster_import(tmp_path, original)
    Permit.beside(original).give()
    qshard.cluster_import(tmp_path, original)
    assert not Permit.beside(original).is_given()


def test_a_permit_that_cannot_be_used_up_does_not_count(tmp_path, monkeypatch):
    (permit := Permit.beside(tmp_path / "cluster.toml")).give()
    assert permit.is_given()
    monkeypatch.setattr(os, "access", lambda _, mode: mode != os.W_OK)
    assert not permit.is_given()


def test_cluster_up_leaves_the_nodes_running_while_they_wait_for_an_operator(tmp_path, monkeypatch):
    """Its time runs out as soon as it has heard what they wait for."""

    def hear_and_run_out_of_time(self, trouble, **options):
        hear(self, trouble, **options)
        if "sole-survivor" in trouble:
            patch.setattr(admin, "time", Mock(monotonic=lambda: math.inf))

    path, hear = tmp_path / "cluster.toml", LedgerTrouble.hear
    ledger = Path(admin.init_cluster(path, port=free_ports(1)[0]).ledger.path)
    try:
        for steps in 1, 2:
            admin.cluster_up(path, nodes=1)
            with Client(path) as client:
                list(train(client, "a", steps, ranks=1))
            admin.cluster_down(path)
            shutil.copytree(ledger, tmp_path / f"backup{steps}")
        shutil.rmtree(ledger)
        (tmp_path / "backup1").rename(ledger)
        with monkeypatch.context() as patch, pytest.raises(QshardError) as waiting:
            patch.setattr(LedgerTrouble, "hear", hear_and_run_out_of_time)
            admin.cluster_up(path, nodes=1)
        Path(re.search(r"create (\S+)", str(waiting.value))[1]).touch()
        with Client(path) as client:
            assert client.status("a").step == 1
    finally:
        admin.cluster_down(path)
