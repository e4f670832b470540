"""On a standing cluster too, a call answers for one step of a run that changes while it reads."""

import contextlib
import itertools
from pathlib import Path

import pytest

import qshard
from qshard.cluster.client.standing import StandingBackend
from qshard.cluster.protocol.records import goal_of
from tests.api.test_one_step import CASES, LIH, LONGER, READERS, agree, before_read, begin

QUICK = [
    ("plain", "is replaced", "transition"),
    ("search", "is replaced", "analyze"),
    ("growing", "goes on", "export"),
    ("relaxing", "goes on", "overlap"),
]


@pytest.mark.parametrize(
    ("kind", "fate", "name"),
    [pytest.param(*case, marks=[] if case in QUICK else pytest.mark.slow) for case in CASES],
)
def test_an_answer_belongs_to_one_step(standing, tmp_path, monkeypatch, kind, fate, name):
    def begun(label):
        begin(kind, LIH, run=label, steps=2, cluster=cluster)
        return Path(label)

    def change(run):
        if fate == "goes on":
            qshard.resume(run, steps=20 if kind == "growing" else 3, cluster=cluster)
        else:
            qshard.delete(run, cluster=cluster)
            begin(kind, LONGER, run=run, steps=1, cluster=cluster)
        return run

    def goal(run):
        stored = goal_of(cluster.client.snapshot(str(run)).entry)
        return stored.steps, stored.save_state, stored.options

    (nodes := standing()).start(0, slots=2)
    monkeypatch.chdir(tmp_path)
    with qshard.Connection(nodes.path) as cluster:
        monkeypatch.setattr(qshard, "Connection", lambda *_, **__: contextlib.nullcontext(cluster))
        read, twin = READERS[name], begun("before")
        options = goal(twin)
        before, after = read(twin, cluster), read(change(begun("after")), cluster)
        assert goal(twin) == options
        for number in itertools.count(2):
            run, refusals = begun(f"run{number}"), [qshard.InputError] * (fate == "is replaced")
            reading = before_read(number, run, change, StandingBackend)
            with reading as reads, contextlib.suppress(*refusals):
                found = read(run, cluster)
                assert agree(found, before) or agree(found, after), f"changed before read {number}"
            if len(reads) < number:
                assert number > 2
                break
