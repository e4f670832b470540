"""A true record passes, and each doctored copy of it fails on the promise that was broken."""

import json
import math

import msgspec
import pytest

from faultlab.catalogue import run_trial
from faultlab.checker import check
from faultlab.faults import processes
from faultlab.record import Entry, read_record
from faultlab.rig.cluster import Setup
from faultlab.trials.scripts import on_a_cluster

pytestmark = pytest.mark.timeout(7200)


class Copy:
    """A record as plain JSON, with handles on its parts."""

    def __init__(self, record, run="first"):
        self.entries = json.loads(msgspec.json.encode(record))
        self.end = self.of("Concluded", run=run)[0]
        self.found, self.reference_run = self.end["found"], self.end["reference_run"]

    def of(self, kind, **fields):
        return [e for e in self.entries if e["type"] == kind and fields.items() <= e.items()]

    def said(self, role, kind="Printed"):
        commands = {each["command"] for each in self.of("Started", role=role)}
        commands -= {each["command"] for each in self.of("Started", subject="second")}
        return [each for each in self.of(kind) if each["command"] in commands]

    def rewrite(self, role, change):
        entry = self.said(role)[-1]
        line = json.loads(entry["text"])
        change(line)
        entry["text"] = json.dumps(line)

    def broken_promises(self):
        return {each.promise for each in check(msgspec.convert(self.entries, list[Entry]))}


def nudge(holder, key):
    holder[key] = math.nextafter(holder[key], math.inf)


def ask_after_the_end(copy):
    copy.said("status", "Started")[0]["time"] = copy.end["time"]


def drop_failures(copy):
    copy.found["notices"] = [each for each in copy.found["notices"] if each["kind"] != "failed"]


def adopt_instead_of_failing(copy):
    for each in copy.found["notices"]:
        each["kind"] = each["kind"].replace("failed", "adopted")


def fail_instead_of_stopping(copy):
    """Both end with exit code 1, so only the message tells them apart."""
    for line in copy.said("train", "Warned"):
        line["text"] = line["text"].replace("the run is stopped", "gave up")


def hide_fewer_ranks(copy):
    for started in copy.of("Started", role="train"):
        started["arguments"][started["arguments"].index("--min-ranks") + 1] = "1"
    copy.found["steps"][1].update(active_ranks=3)


DOCTORINGS = {
    "a wrong evaluation": (1, lambda c: c.rewrite("evaluate", lambda a: a["gradient"].reverse())),
    "a wrong final energy": (1, lambda c: c.end.update(reference_energy=0.0)),
    "a commit that was lost": (4, lambda c: nudge(c.found["steps"][1], "time")),
    "a status from the past": (5, ask_after_the_end),
    "a shard left out": (6, lambda c: c.found["status"]["manifest"]["shards"].pop()),
    "an energy of other parameters": (
        6,
        lambda c: c.rewrite("status", lambda s: nudge(s, "energy")),
    ),
    "a client that failed": (7, lambda c: c.said("train", "Exited")[0].update(code=2)),
    "a client that gave up": (7, fail_instead_of_stopping),
    "an unfinished run": (7, lambda c: c.entries.remove(c.end)),
    "a run that ends early": (7, lambda c: c.end.update(steps=c.end["steps"] + 1)),
    "one bit of a parameter": (8, lambda c: nudge(c.reference_run["status"]["params"], 0)),
    "one bit of a moment": (
        8,
        lambda c: nudge(c.reference_run["status"]["manifest"]["optimizer"]["vectors"][0], 0),
    ),
    "one bit of an energy": (8, lambda c: nudge(c.reference_run["steps"][1], "energy")),
    "a step told twice": (9, lambda c: c.entries.append(c.said("train")[1])),
    "a step not told": (9, lambda c: c.entries.remove(c.said("train")[1])),
    "a wrong energy told": (9, lambda c: c.rewrite("train", lambda step: nudge(step, "energy"))),
    "a step applied twice": (9, lambda c: c.found["steps"].append(c.found["steps"][-1])),
    "output that is no JSON": (9, lambda c: c.said("watch")[0].update(text="step 3")),
    "a hang": (10, lambda c: c.entries.remove(c.said("evaluate", "Exited")[0])),
    "a fault that nobody noticed": (10, drop_failures),
    "a rank's fault that only a new leader followed": (10, adopt_instead_of_failing),
    "fewer ranks in silence": (11, hide_fewer_ranks),
    "a process left behind": (13, lambda c: c.of("Observed", promise=13)[0].update(holds=False)),
}


def test_each_doctored_record_is_caught(tmp_path):
    record = run_trial(lambda lab: on_a_cluster(lab, processes.DEATHS[:3], Setup()), tmp_path)
    assert len(read_record(tmp_path / "record.jsonl")) == len(record)
    assert check(record) == []
    assert Copy(record).broken_promises() == set()
    for name, (promise, doctor) in DOCTORINGS.items():
        doctor(copy := Copy(record))
        assert promise in copy.broken_promises(), name
