"""A request that was sent ahead answers only the very ask that was expected."""

import asyncio
from pathlib import Path
from types import SimpleNamespace

import pytest

from qshard.cluster.coordinator.durable_job import DurableJob
from qshard.cluster.protocol.calls import Goal
from qshard.cluster.protocol.options import DEFAULTS
from qshard.procedures.procedure import Ask
from qshard.rank.requests import Operate
from qshard.storage.directory import DirectoryLedger
from tests.support.clusters import descendant, train
from tests.support.etcd import eventually
from tests.support.runs import begun_run


class EchoingRanks:
    def begin(self, request, is_like_last):
        return request

    async def finish(self, request):
        return request


@pytest.mark.parametrize(("expected", "asked"), [((), ("psi",)), (("psi",), ())])
def test_an_ask_that_saves_other_vectors_is_sent_again(tmp_path, expected, asked):
    run = begun_run(DirectoryLedger(tmp_path).run_log("a"))
    request = Operate("any", 1, b"", ("psi",))

    async def ask():
        context = SimpleNamespace(store=SimpleNamespace(homes=None))
        job, ranks = DurableJob("a", Goal(9, "final", DEFAULTS), run, context), EchoingRanks()
        job.new_attempt = run.new_attempt
        job._begin(ranks, Ask(request, expected))
        return await job._ask(ranks, Ask(request, asked))

    assert tuple(asyncio.run(ask()).save_as) == asked


@pytest.mark.parametrize(("every", "most_states"), [(1, 4), (3, 2)])
def test_the_disk_holds_no_more_states_than_the_manual_says(client, run, arm, every, most_states):
    """The leader is held when step 12 has saved its state, and is not yet committed."""
    committing = arm("commit.before", "pause", step=12)
    early = arm("rank.request", "damage", step=12 + every)  # It only counts.
    train(client, run, 60, save_state=every, ranks=1)
    leader = descendant(eventually(lambda: committing.firings)[0].pid)
    eventually(lambda: len([*Path(run).glob("shards/*/")]) == most_states, 20)
    assert not early.firings
    leader.resume()
