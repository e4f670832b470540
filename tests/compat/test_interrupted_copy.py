"""A ledger that 0.4.0 served with the mark of an interrupted copy opens whole."""

import json
from pathlib import Path

from qshard.cluster.etcd.database import stored_values
from qshard.storage.etcd.generation_record import COPIER_KEY
from tests.compat import clusters
from tests.compat.store_interrupted_copy import ARCHIVE
from tests.support.commands import qshard, qshard_json


def read_offline_and_started(file):
    confirmed = json.loads(Path(file).with_name("history.json").read_text())
    assert len(confirmed) == 3

    def assert_whole(*options):
        rows = qshard_json("history", "lih", "--cluster", file, *options)
        assert all(row.items() >= old.items() for row, old in zip(rows, confirmed, strict=True))

    assert_whole("--offline")
    qshard("cluster", "up", file, "--nodes", 3)
    assert_whole()
    qshard("verify", "lih", "--cluster", file)


def test_a_served_ledger_that_still_has_the_mark_opens_whole(tmp_path, monkeypatch):
    monkeypatch.setattr(clusters, "archive_of", lambda *_: ARCHIVE)
    file = clusters.unpack(5, "etcd", tmp_path)
    databases = [*tmp_path.rglob("data/member/snap/db")]
    marks = [
        {key: value for key, _, value in stored_values(each)}[COPIER_KEY] for each in databases
    ]
    assert len(marks) == 3 and all(marks)
    clusters.call_in_namespaces(read_offline_and_started, file)
