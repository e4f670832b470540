import errno
import fcntl
import struct
import zlib

import pytest

from qshard.cluster.etcd.witness import HIGH_WATER_FILE, recall
from qshard.cluster.node.identity import lock_folder
from qshard.errors import InputError
from qshard.storage.ledger import NOWHERE
from qshard.wire.cluster_file import ClusterFile, Coordinator, OwnEtcd


@pytest.mark.parametrize("refusal", [None, errno.ENOSYS, errno.ENOLCK])
def test_a_folder_takes_one_node_even_where_the_file_system_has_no_locks(
    tmp_path, monkeypatch, refusal
):
    def refuse(*_):
        raise OSError(refusal, "no locks here")

    if refusal:
        monkeypatch.setattr(fcntl, "flock", refuse)
    (tmp_path / "n0").mkdir()
    (tmp_path / "n0" / "node.lock").write_text("1 an-earlier-boot 7\n")
    with lock_folder(tmp_path / "n0"), pytest.raises(InputError, match="already runs"):
        lock_folder(tmp_path / "n0")
    lock_folder(tmp_path / "n1").close()


def test_a_released_high_water_mark_is_dropped_only_in_a_folder_that_served_another_cluster(
    tmp_path,
):
    hosts = (Coordinator("127.0.0.1", 7340, 7341, 7342, 7343),)
    ours, other = (
        ClusterFile(data_folder=str(tmp_path), coordinators=hosts, ledger=OwnEtcd()) for _ in "ab"
    )
    record = struct.pack("<QQ?16s", 2, 50, True, b"a ledger")
    (high_water := tmp_path / HIGH_WATER_FILE).write_bytes(record + zlib.crc32(record).to_bytes(4))
    for cluster, left in (ours, (2, 50)), (ours, (2, 50)), (other, NOWHERE):
        lock_folder(tmp_path, cluster).close()
        assert recall(high_water).high_water == left
