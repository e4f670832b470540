"""Open bugs of the audits."""

import pytest
from msgspec.structs import replace

import qshard
from tests.cluster.test_audits import LASTING, PATIENT, on
from tests.cluster.test_debts_and_doubts import stopped_after_two_steps
from tests.open.marks import expect, open_bug
from tests.support.clusters import said


@pytest.mark.slow
@open_bug("last-machine-is-set-aside-for-a-wrong-step")
def test_the_one_successor_of_several_machines_is_not_set_aside_for_their_step(standing, arm):
    cluster = standing(timeouts=replace(PATIENT, settle_s=0.01))
    cluster.start(0, 1)
    arm("defect.derivative", "damage", times=LASTING, node="n1")
    stopped_after_two_steps(cluster, arm, **on(2))
    cluster.start(2)
    for name in "n0", "n1":
        cluster.client.drain(name)
    with pytest.raises(qshard.QshardError, match="computing it again gave"):
        qshard.resume("a", ranks=1, min_ranks=1, cluster=cluster.path)
    notices = said(cluster.client.history("a"), "set_aside")
    expect(not notices, notices)
