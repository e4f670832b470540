"""More ranks must not make the planner drop what made a step cheap on fewer."""

import json

import pytest

from qshard.compiler.sector.molecular.rotated import can_rotate
from tests.compiler import rank_counts
from tests.compiler.rank_counts import RANKS, WORKLOADS
from tests.support.integrals import sector_shape
from tests.support.sectors import spin_qubits

RECORDED = json.loads(rank_counts.RECORD.read_text())
QUICK = {"uccsd-34": (256,), "lucj-38": (128, 512), "uccsd-44": (256,), "uccsd-44-d2h": (512,)}
"""Cliffs come on many ranks first. The other counts are planned only among the slow tests."""
MOST_GROWTH = {
    ("uccsd-34", 128): 1.4,
    ("uccsd-34", 256): 1.4,
    ("uccsd-34", 512): 1.75,
}
"""These even tours get one more stop, and are most of what their steps send. On 512 ranks, nine of
17 orbitals name only 511 shards, so that plan needs two more global bits, not one."""


@pytest.mark.parametrize(
    ("name", "ranks"),
    [
        pytest.param(name, ranks, marks=() if ranks in QUICK[name] else pytest.mark.slow)
        for name in WORKLOADS
        for ranks in RANKS
    ],
)
def test_a_plan_has_the_recorded_passes_size_and_bytes(name, ranks):
    recorded = RECORDED[name][str(ranks)]
    wanted = recorded | {"sent_bytes": pytest.approx(recorded["sent_bytes"], rel=0.03)}
    assert rank_counts.summary(name, ranks) == wanted, "Run python -m tests.compiler.rank_counts"


@pytest.mark.parametrize("name", WORKLOADS)
def test_twice_the_ranks_keep_the_passes_store_no_more_and_send_little_more(name):
    for ranks in RANKS[1:]:
        fewer, more = RECORDED[name][str(ranks // 2)], RECORDED[name][str(ranks)]
        assert more["passes"] == fewer["passes"]
        assert more["stored_bytes"] <= fewer["stored_bytes"]
        assert more["sent_bytes"] <= MOST_GROWTH.get((name, ranks), 1.3) * fewer["sent_bytes"]


@pytest.mark.parametrize(("orbitals", "electrons"), [(22, 9), (22, 11), (23, 8), (24, 12)])
def test_a_square_sector_may_rotate_on_any_ranks(orbitals, electrons):
    for bits in range(12):
        counts = [(electrons, electrons)]
        assert can_rotate(sector_shape(spin_qubits(orbitals), counts, global_bits=(bits, 0)))


def test_a_narrow_sector_does_not_take_more_scratch_than_it_stores():
    assert not can_rotate(sector_shape(spin_qubits(22), [(11, 1)]))
