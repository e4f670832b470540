"""Deletions that race faults and a new run of the name: deletion.py NEW_FOLDER SEED etcd|directory

Two problems take turns under one name. Each new run must have its twin's steps and samples, and
whole files, after everybody who was held up in the deletion has woken.
"""

import json
import os
import random
import signal
import subprocess
import sys
import time
from itertools import cycle
from pathlib import Path

from checker import BITS
from commands import ask, claim
from machines import CLIENT, Machines, inside, isolate, send
from recorder import QUERIES, training
from storm import Storm
from workload import write

from qshard import faults

NODES, STEPS, NAME = 5, 6, "a"


def bits(rows):
    return [[row[key] for key in BITS] for row in rows]


class Race:
    def __init__(self, folder, seed, shared):
        self.points, twins = folder / "points", []
        self.points.mkdir(parents=True)
        os.environ["QSHARD_FAULTS"] = str(self.points)
        for number in range(2):
            write(problem := folder / f"problem{number}", 14, 3, "complex", seed + number)
            rows = ask(*training(problem, 4, problem / "twin", STEPS, "final"))
            counts = ask("analyze", problem / "twin", *QUERIES)[0]["counts"]
            twins.append((problem, bits(rows), counts))
        self.twins, self.machines = cycle(twins), Machines(folder, NODES, shared)
        self.record = (folder / "record.jsonl").open("x", buffering=1)
        self.machines.start_all()

    def begin(self, *arguments, on=CLIENT):
        command = [*inside(on), *self.machines.client(*arguments)[2:]]
        if arguments[0] == "delete":
            command.remove("--json")
        self.note(sent=list(map(str, arguments)), on=on)
        pipe = subprocess.PIPE
        return subprocess.Popen(command, stdout=pipe, stderr=pipe, text=True)

    def end(self, process):
        out, err = process.communicate(timeout=300)
        self.note(command=process.args[3], exit=process.returncode, out=out, err=err)
        return process.returncode, [json.loads(line) for line in out.splitlines()], err.strip()

    def ask(self, *arguments, on=CLIENT):
        return self.end(self.begin(*arguments, on=on))

    def note(self, **fields):
        print(json.dumps({"t": time.time(), **fields}), file=self.record)

    def leader(self):
        return Storm.find_leader(self)

    def new_run(self, on=CLIENT):
        problem, self.bits, self.counts = next(self.twins)
        code, rows, err = self.ask(*training(problem, 4, NAME, STEPS, 2), on=on)
        self.told = code == 0 and bits(rows) == self.bits, err

    def judge(self, title):
        self.ask("cluster", "status", "--wait-for", NODES, "--timeout", 120)
        time.sleep(3)
        asked = ("history", NAME), ("verify", NAME), ("analyze", NAME, *QUERIES)
        history, verdict, samples = [self.ask(*each) for each in asked]
        whole = verdict[0] == 0 and verdict[1][0]["files"] and verdict[1][0]["step"] == STEPS
        same = samples[0] == 0 and samples[1][0]["counts"] == self.counts
        holds = self.told[0] and bits(history[1]) == self.bits and whole and same
        claim(holds, title if holds else f"{title}: {self.told}, {history[2]}, {verdict}")

    def held_in_a_deletion(self, action):
        fault = faults.arm(self.points, "run.deleting", action)
        deleting, deadline = self.begin("delete", NAME), time.time() + 60
        while not fault.firings and time.time() < deadline:
            time.sleep(0.01)
        return deleting, fault.firings[0].pid

    def deleted(self, deleting, title):
        code, _, err = self.end(deleting)
        claim(code == 0 and self.ask("status", NAME)[0] == 2, f"{title}: it is gone. {err}")

    def leader_sleeps(self):
        pids = self.machines.processes(self.leader())
        deleting, _ = self.held_in_a_deletion("pause")
        send(pids, signal.SIGSTOP)
        self.deleted(deleting, "a leader's machine sleeps in the deletion")
        self.new_run()
        send(pids, signal.SIGCONT)

    def leader_dies(self):
        self.deleted(self.held_in_a_deletion("kill")[0], "a leader dies in the deletion")
        self.new_run()

    def somebody_sleeps(self, node, after_s):
        pids, deleting = self.machines.processes(node), self.begin("delete", NAME)
        time.sleep(after_s)
        send(pids, signal.SIGSTOP)
        self.deleted(deleting, f"m{node} sleeps from {after_s:.2f} s")
        self.new_run()
        send(pids, signal.SIGCONT)

    def answer_is_lost(self):
        """The deletion is done, but its client is cut off until the name has a new run."""
        deleting, leader = self.held_in_a_deletion("pause")
        cut = (CLIENT, None), (None, CLIENT)
        self.machines.drop("add", *cut)
        since = time.time()
        send([leader], signal.SIGCONT)
        time.sleep(1)
        claim(self.ask("status", NAME, on=3)[0] == 2, "another client sees that it is gone")
        self.new_run(on=3)
        time.sleep(max(0, since + 12 - time.time()))
        self.machines.drop("del", *cut)
        print(f"cut for {time.time() - since:.0f} s; the deletion then gave", self.end(deleting))


def main(race, draw):
    race.new_run()
    race.judge("the first run")
    for scene in race.answer_is_lost, race.leader_sleeps, race.leader_dies:
        scene()
        race.judge(f"the new run is whole after {scene.__name__}")
        if race.ask("status", NAME)[0]:
            race.new_run()
    for who in 0, 3, "leader", "leader", 4:
        after_s = draw.uniform(0, 1.5) * (who == "leader")
        race.somebody_sleeps(race.leader() if who == "leader" else who, after_s)
        race.judge(f"the new run is whole after {who} woke")
    race.deleted(race.begin("delete", NAME), "with all awake")
    left = [*race.machines.folder.glob(f"**/shards/{NAME}/**/*.shard")]
    claim(not left, f"no shard file is left: {left}")


if __name__ == "__main__":
    isolate()
    folder, seed = Path(sys.argv[1]).resolve(), int(sys.argv[2])
    main(Race(folder, seed, sys.argv[3] == "directory"), random.Random(seed))
