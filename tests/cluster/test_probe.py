"""`cluster probe` measures a standing cluster, and `plan --cluster` describes that cluster."""

import qshard
from qshard.api import probing
from qshard.forecast.measured import RankProbe
from tests.support.commands import SmallProblem, qshard_json


def test_plan_takes_the_machines_from_the_probe(standing, tmp_path):
    cluster = standing()
    cluster.start(0, 1, slots=2, cores=2, memory_bytes=800 << 20)
    [probed] = qshard_json("cluster", "probe", cluster.path, "--seconds=1")
    hardware, unmeasured = probed["hardware"], qshard.Hardware()
    assert probed["machines"] == 2 and hardware["ranks_per_machine"] == 2
    for name in "core_speed", "network_bytes_per_s", "round_trip_s", "core_s_per_message":
        assert 0 < hardware[name] != getattr(unmeasured, name), name

    cluster.kill(0, 1)
    words = "plan", *SmallProblem(tmp_path).arguments[:2], "--cluster", cluster.path
    [whole] = qshard_json(*words)
    assert (whole["machines"], whole["active_ranks"], whole["hardware"]) == (2, 4, hardware)
    [changed] = qshard_json(*words, "--ranks=2", "--network-gbit=8")
    assert changed["hardware"] == hardware | {"network_bytes_per_s": 1e9}


def test_one_machine_has_no_network_to_measure(standing):
    cluster = standing()
    cluster.start(0, slots=2, cores=2, memory_bytes=600 << 20)
    found = qshard.probe(cluster.path, seconds=1)
    assert found.hardware.network_bytes_per_s == qshard.Hardware().network_bytes_per_s
    assert found.machines == 1 and found.hardware.core_speed != 1


def test_machines_with_an_old_openssl_are_counted(caplog):
    releases = [(0, 3, 0), (0, 3, 0), (1, 3, 6), (2, 1, 1)]
    rows = [RankProbe(at, 1, 1, openssl_major=a, openssl_minor=b) for at, a, b in releases]
    probing._name_old_openssl(rows[2:3])
    assert not caplog.records
    probing._name_old_openssl(rows)
    assert "2 of 3 machines encrypt with OpenSSL 3.0 or older" in caplog.text
