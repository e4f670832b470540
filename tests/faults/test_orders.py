"""Orders hold while machines fail, and the checker finds errors that are planted in the record."""

import json
from functools import partial

import msgspec
import pytest

from faultlab.checker import check
from faultlab.record import Entry, Fired, only
from faultlab.trials.orders import FAULTS, under_faults
from tests.faults.test_checker import Copy, nudge
from tests.faults.test_trials import kept_promises

pytestmark = pytest.mark.timeout(7200)


def last(copy, role, subject):
    """The number of the last such command."""
    return copy.of("Started", role=role, subject=subject)[-1]["command"]


def deleted(copy):
    return copy.of("Started", role="delete")[-1]["subject"]


def fork(copy):
    return copy.of("Started", role="import")[-1]["subject"]


def change_answer(copy, command, **fields):
    (line,) = copy.of("Printed", command=command)
    line["text"] = json.dumps(json.loads(line["text"]) | fields)


def lose(copy, subject):
    """The run's last `status` finds nothing."""
    (line,) = copy.of("Printed", command=(command := last(copy, "status", subject)))
    line.update(type="Warned", text="error: there is no run at that name")
    copy.of("Exited", command=command)[0]["code"] = 2


def bring_back(copy):
    """A deleted run's last `status` is what its `stop` printed."""
    command, stop = (last(copy, role, deleted(copy)) for role in ("status", "stop"))
    (exited,) = copy.of("Exited", command=command)
    exited["code"] = 0
    copy.entries.append(copy.of("Printed", command=stop)[0] | {"command": command})


def go_on_after_the_stop(copy):
    (stop,) = copy.of("Exited", command=last(copy, "stop", "steady"))
    copy.found["steps"][-1]["time"] = stop["time"]


def confuse_two_lives(copy):
    ours, theirs = copy.of("Concluded")[-2:]
    ours["found"]["steps"][0] = theirs["found"]["steps"][0]


def falsify_an_energy(copy):
    copy.end["reference_energy"] += 2e-10


PLANTED = {
    "from the reference": falsify_an_energy,
    "leaves its reference run at step 1": confuse_two_lives,
    "ends with other params": lambda c: nudge(c.found["status"]["params"], 0),
    "of step 1 that is lost": lambda c: nudge(c.found["steps"][0], "time"),
    "and the ledger has": lambda c: nudge(c.found["steps"][0], "energy"),
    "steady went on after": go_on_after_the_stop,
    "saw [('running'": lambda c: change_answer(c, last(c, "status", "steady"), state="running"),
    "saw [('queued'": lambda c: change_answer(c, last(c, "stop", "steady"), state="queued"),
    "nobody had deleted it": lambda c: lose(c, "steady"),
    "saw [('stopped'": bring_back,
    "never ended": lambda c: c.entries.remove(
        c.of("Exited", command=last(c, "train", "steady"))[0]
    ),
    "steady was never finished": lambda c: c.entries.remove(c.end),
}
"""By the words of the complaint that each must draw."""
IN_A_FORK = {
    "saw no run after": lambda c: lose(c, fork(c)),
    "saw [('done'": lambda c: change_answer(c, last(c, "status", fork(c)), state="done"),
}


def assert_each_is_found(errors, record):
    for words, plant in errors.items():
        plant(copy := Copy(record, "steady"))
        complaints = check(msgspec.convert(copy.entries, list[Entry]))
        assert any(words in each.message for each in complaints), words


@pytest.mark.parametrize("ledger", ["directory", "etcd"])
def test_orders_hold_under_faults_and_planted_errors_are_found(ledger, tmp_path):
    record = kept_promises(partial(under_faults, ledger=ledger, rounds=1, seed=0), tmp_path, "full")
    assert {each.name for each in only(Fired, record)} == {each.name for each in FAULTS}
    assert_each_is_found(PLANTED | (IN_A_FORK if ledger == "etcd" else {}), record)
