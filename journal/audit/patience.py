"""Silences late in a long step: patience.py NEW_FOLDER WORKLOAD

A step must take over 20 s on eight ranks. A silence of 11 s is longer than every default timeout,
and must be borne 17 s into a step. One that lasts must not be, and a death is acted on at once.
"""

import json
import sys
import time
from pathlib import Path

from commands import claim
from machines import isolate
from recorder import rows
from storm import recording

INTO_STEP_S, SILENCE_S = 17, 11


def late_in_a_step(storm):
    storm.catch_up()
    if time.time() > storm.committed + INTO_STEP_S - 5:
        storm.await_commit()
    begun = storm.committed
    time.sleep(begun + INTO_STEP_S - time.time())
    storm.catch_up()
    assert storm.committed == begun, "the steps are too short for this check"
    return time.time()


def complaints(storm, since):
    lines = map(json.loads, (storm.folder / "record.jsonl").read_text().splitlines())
    told = (line for line in lines if line["who"] == "train" and "err" in line)
    return [(round(line["t"] - since, 1), line["err"]) for line in told if line["t"] > since]


def main(storm):
    for kind in "node-cut", "leader-cut", "node-paused", "leader-paused", "node-mute":
        who, _, how = kind.partition("-")
        node = storm.find_leader() if who == "leader" else 5
        since = late_in_a_step(storm)
        storm.note(kind, node)
        with storm.fault(how, node, ()):
            time.sleep(SILENCE_S)
        storm.await_commit()
        said, step = complaints(storm, since), rows(storm.folder / "record.jsonl", "train")[-1]
        claim(not said and not step["retries"], f"{kind} for {SILENCE_S} s is borne: {said}")
    # Neither comes back: a machine that returns may make the step start again.
    for how, node, least_s, most_s in ("killed", 6, 0, 3), ("cut", 7, SILENCE_S, INTO_STEP_S + 10):
        since = late_in_a_step(storm)
        storm.note(f"node-{how}", node)
        if how == "killed":
            storm.machines.kill(node)
        else:
            storm.machines.drop("add", (node, None), (None, node))
        storm.await_commit()
        said = complaints(storm, since)
        claim(said and least_s <= said[0][0] < most_s, f"{how} for good ends the attempt: {said}")


if __name__ == "__main__":
    isolate()
    with recording(*(Path(each).resolve() for each in sys.argv[1:3]), 8) as storm:
        main(storm)
