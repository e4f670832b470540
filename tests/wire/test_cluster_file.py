import pytest

from qshard.errors import InputError
from qshard.wire.cluster_file import (
    ClusterFile,
    Coordinator,
    OwnEtcd,
    SharedDirectory,
    SiteEtcd,
    read_cluster_file,
    write_cluster_file,
)

THREE = tuple(Coordinator(f"n{i}", 7000, 7001, 7002, 7003) for i in range(3))


@pytest.fixture
def path(tmp_path):
    path = tmp_path / "cluster.toml"
    write_cluster_file(path, ClusterFile(data_folder="/d", coordinators=THREE, ledger=OwnEtcd()))
    return path


@pytest.mark.parametrize(
    "ledger", [OwnEtcd(), SharedDirectory("/s"), SiteEtcd(("https://e:2379",), "ca", "crt", "key")]
)
def test_round_trip(tmp_path, ledger):
    cluster = ClusterFile(data_folder="/d", coordinators=THREE, ledger=ledger)
    write_cluster_file(tmp_path / "c.toml", cluster)
    assert read_cluster_file(tmp_path / "c.toml") == cluster


def test_defaults_are_private(path):
    cluster = read_cluster_file(path)
    other = ClusterFile(data_folder="/d", coordinators=THREE, ledger=OwnEtcd())
    assert path.stat().st_mode & 0o777 == 0o600
    assert cluster.listen == "127.0.0.1"
    assert len(cluster.key) == 32 and cluster.key != other.key
    assert cluster.secret not in repr(cluster)


def test_an_existing_secret_is_never_overwritten(path):
    before = path.read_bytes()
    with pytest.raises(InputError, match="exists"):
        write_cluster_file(path, ClusterFile(data_folder="/", coordinators=THREE, ledger=OwnEtcd()))
    assert path.read_bytes() == before


def test_a_file_open_to_all_is_refused(path):
    path.chmod(0o644)
    with pytest.raises(InputError, match="chmod 600"):
        read_cluster_file(path)


def test_byte_order_mark_and_crlf(path):
    cluster = read_cluster_file(path)
    path.write_bytes(b"\xef\xbb\xbf" + path.read_bytes().replace(b"\n", b"\r\n"))
    assert read_cluster_file(path) == cluster


@pytest.mark.parametrize(
    ("old", "new", "cause"),
    [
        ("silence_s", "silense_s", "silense_s"),
        ("secret =", "# secret =", "no secret"),
        ('secret = "', 'secret = "0', "secret"),
        ("7001", "7000", "the same"),
        ("7001", "70000", "65535"),
        ('"etcd"', '"redis"', "redis"),
        ("version = 1", "version = 2", "version"),
        ("version = 1", "version", "not a valid"),
    ],
)
def test_mistakes_are_named(path, old, new, cause):
    path.write_text(path.read_text().replace(old, new))
    with pytest.raises(InputError, match=cause):
        read_cluster_file(path)


def test_two_etcd_members_are_refused():
    with pytest.raises(InputError, match="1, 3 or 5"):
        ClusterFile(data_folder="/d", coordinators=THREE[:2], ledger=OwnEtcd())
