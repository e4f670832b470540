import os
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from qshard.kernels import numa
from qshard.kernels.numa import HUGE_PAGE_BYTES, nodes_of, pin_rank
from qshard.kernels.team import Team

FOUR = {node: {2 * node, 2 * node + 1} for node in (0, 1, 4, 5)}


@pytest.mark.parametrize(
    ("ranks", "expected"),
    [
        (1, [[0, 1, 4, 5]]),
        (2, [[0, 1], [4, 5]]),
        (3, [[0, 1, 4, 5]] * 3),
        (4, [[0], [1], [4], [5]]),
        (8, [[0], [0], [1], [1], [4], [4], [5], [5]]),
    ],
)
def test_ranks_get_equal_shares_of_the_nodes(ranks, expected):
    assert [nodes_of(slot, ranks, FOUR) for slot in range(ranks)] == expected


def test_unequal_nodes_are_shared_by_all():
    assert nodes_of(1, 2, {0: {0, 1, 2}, 1: {3}}) == [0, 1]


@pytest.fixture
def two_nodes(tmp_path, monkeypatch):
    """Pretend that the first two cores are nodes 0 and 1, and return them."""
    if len(os.sched_getaffinity(0)) < 2:
        pytest.skip("needs two cores")
    first, second = sorted(os.sched_getaffinity(0))[:2]
    for name in f"node0/cpu{first}", f"node1/cpu{second}", "node1/cpu9999", "node2/cpulist":
        (tmp_path / name).mkdir(parents=True)
    monkeypatch.setattr(numa, "_NODES", tmp_path)
    return first, second


def test_a_rank_keeps_to_the_allowed_cores_of_its_node(two_nodes):
    first, second = two_nodes

    def cores(slot, ranks):
        """Affinity and memory policy belong to a thread."""
        with ThreadPoolExecutor(1) as thread:
            thread.submit(pin_rank, slot, ranks).result()
            return thread.submit(os.sched_getaffinity, 0).result()

    assert [cores(0, 2), cores(1, 2), cores(0, 1)] == [{first}, {second}, {first, second}]


@pytest.mark.parametrize("threads", [2, 5])
def test_a_thread_number_always_runs_on_the_same_node(threads, two_nodes):
    team, together, seen = Team(5), threading.Barrier(threads), set()

    def note_cores(_, thread):
        seen.add((thread, *sorted(os.sched_getaffinity(0))))
        together.wait(60)

    for _ in range(5):
        team.run(note_cores, threads=threads)
    caller = 0, *sorted(os.sched_getaffinity(0))
    assert seen == {caller, *((thread, two_nodes[thread % 2]) for thread in range(1, threads))}


def test_a_threads_scratch_prefers_its_node(two_nodes):
    """Linux refuses a node that is not there, so only node 0's rows are sure to show a policy."""
    maps, rows = Path("/proc/self/numa_maps"), Team(3).scratch(5 * HUGE_PAGE_BYTES // 16)
    if not maps.exists():
        pytest.skip("needs a kernel with NUMA")
    lines = (line.split() for line in maps.read_text().splitlines())
    starts = [int(words[0], 16) - rows.ctypes.data for words in lines if words[1] == "prefer:0"]
    assert [start / HUGE_PAGE_BYTES for start in starts if 0 <= start < rows.nbytes] == [0, 5]
