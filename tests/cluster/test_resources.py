import os

import pytest

from qshard.cluster.node.resources import available_memory_bytes, memory_size_bytes, usable_cores


def mock_cgroups(root, membership, files):
    for name, text in {"membership": membership, **files}.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_text(f"{text}\n")
    return root, root / "membership"


def test_the_tightest_enclosing_cgroup_counts_and_its_file_cache_is_free(tmp_path):
    files = {
        "job/memory.max": 9000,
        "job/memory.current": 5000,
        "job/memory.stat": "anon 4700\nactive_file 100\ninactive_file 200",
        "job/step/memory.max": "max",
    }
    assert available_memory_bytes(*mock_cgroups(tmp_path, "0::/job/step", files)) == 4300


def test_the_mark_at_which_a_cgroup_is_throttled_counts_as_a_limit(tmp_path):
    files = {
        "job/memory.max": 9000,
        "job/memory.high": 6000,
        "job/memory.current": 5000,
        "job/memory.stat": "active_file 100\ninactive_file 200",
    }
    assert available_memory_bytes(*mock_cgroups(tmp_path, "0::/job", files)) == 1300


def test_a_container_of_the_first_cgroup_version_sees_only_the_top(tmp_path):
    files = {
        "memory/memory.limit_in_bytes": 9000,
        "memory/memory.usage_in_bytes": 1000,
        "memory/memory.stat": "total_active_file 0\ntotal_inactive_file 50",
    }
    assert available_memory_bytes(*mock_cgroups(tmp_path, "4:memory:/docker/ab", files)) == 8050


@pytest.mark.parametrize(("quota", "cores"), [("max 100000", 24), ("250000 100000", 3)])
def test_cores_follow_the_affinity_mask_and_the_quota(tmp_path, monkeypatch, quota, cores):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(24)))
    assert usable_cores(*mock_cgroups(tmp_path, "0::/", {"cpu.max": quota})) == cores


@pytest.mark.parametrize("mount", ["cpu", "cpu,cpuacct"])
@pytest.mark.parametrize(("quota", "cores"), [(-1, 24), (150000, 3)])
def test_cores_follow_an_enclosing_quota_of_the_first_cgroup_version(
    tmp_path, monkeypatch, mount, quota, cores
):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(24)))
    files = {
        f"{mount}/job/cpu.cfs_quota_us": quota,
        f"{mount}/job/cpu.cfs_period_us": 50000,
        f"{mount}/job/step/cpu.cfs_quota_us": -1,
        f"{mount}/job/step/cpu.cfs_period_us": 100000,
    }
    assert usable_cores(*mock_cgroups(tmp_path, "3:cpu,cpuacct:/job/step", files)) == cores


def test_the_size_of_the_memory_is_the_lowest_limit_whatever_is_in_use(tmp_path):
    files = {"job/memory.max": "5000", "job/memory.current": "900", "job/step/memory.max": "max"}
    assert memory_size_bytes(*mock_cgroups(tmp_path, "0::/job/step", files)) == 5000
