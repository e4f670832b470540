"""Whom the leader blames when a request stalls while ranks are being handed over."""

import asyncio
from unittest.mock import Mock

import numpy as np

from qshard.cluster.coordinator.membership import Machine, Membership, Round
from qshard.cluster.coordinator.rank_group import RankGroup
from qshard.cluster.protocol import orders
from qshard.rank.requests import Evaluate
from qshard.wire.cluster_file import Timeouts

STALL_S = Timeouts().stall_s


def stall(handover_s, spare_silent_s=0.0):
    """Let a request on n0 and n1 stall, while a handover from n1 waits for the spare."""

    def machine(name, silent_s):
        line = Mock(silent_s=silent_s, has_spoken_within=lambda seconds: silent_s < seconds)
        made = Machine(orders.Hello(name, name, 0, 1, 1, {}, orders.Heartbeat()), line)
        made.heard_at -= silent_s
        return made

    async def main():
        *working, spare = machine("n0", 0), machine("n1", 0), machine("spare", spare_silent_s)
        membership = Membership(Timeouts())
        membership.machines.update({each.name: each for each in (*working, spare)})
        placed = orders.Placed(0, b"", 2, 1, 1, 1, None, None, ())
        group = RankGroup("a", dict.fromkeys(working, 1), placed, membership, Timeouts())
        request, stage = group.begin(Evaluate(np.zeros(1))), Round([working[1], spare], "a")
        stage.hear(working[1], orders.Complied(stage.ticket, ()))
        stage.began_at -= handover_s
        handover = asyncio.create_task(group.await_stage(stage))
        await asyncio.sleep(0)
        failure = group._stall(request, STALL_S)
        handover.cancel()
        return failure

    return asyncio.run(main())


def test_a_machine_that_holds_a_handover_up_is_blamed():
    failure = stall(handover_s=STALL_S)
    assert (failure.cause, tuple(failure.culprits)) == ("stall", ("spare",))


def test_a_silent_receiver_of_a_handover_is_lost_and_not_blamed_for_a_stall():
    failure = stall(handover_s=STALL_S, spare_silent_s=STALL_S)
    assert failure.cause == "crash" and "spare: the machine is lost (silent, and" in str(failure)


def test_a_stall_is_not_blamed_on_a_handover_that_began_near_its_end():
    failure = stall(handover_s=0.1)
    assert not failure.culprits and str(failure) == "no rank made progress for 8 s"
