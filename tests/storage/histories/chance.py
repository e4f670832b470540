"""A history drawn from a seed. The seed fixes the draws, and the machines' timing is their own."""

import json
import random
import threading
import time
from collections import Counter
from pathlib import Path
from typing import NamedTuple

from qshard.errors import QshardError
from qshard.storage.history import PAGE_ROWS
from qshard.storage.ledger import FencedError, UnavailableError
from tests.storage.histories.history import CLIENT_PATIENCE_S, FIVE, ONE, OTHER, THREE, History
from tests.storage.histories.machines import say

FAULTS_PER_HISTORY = 12
FATAL_POINTS = (
    *("generation.sealed", "generation.entered", "generation.recording", "generation.dropping"),
    *("import.copying", "import.advancing", "import.queueing", "run.naming"),
)


class World(NamedTuple):
    changes: dict
    """Each list of members, with those that it may be changed to. The first is the start."""
    unsound: tuple
    """The machines whose disks may be rolled back or emptied."""
    is_exact: bool
    """If so, there are no restores, and no operator gives a word."""


WORLDS = (
    World({ONE: [THREE], THREE: [ONE]}, THREE, False),
    World({THREE: [ONE, FIVE, OTHER], ONE: [THREE], OTHER: [THREE], FIVE: [THREE]}, FIVE, False),
    World({THREE: []}, THREE, False),
    World({ONE: [THREE], THREE: [FIVE, OTHER], OTHER: [THREE], FIVE: [THREE]}, (), True),
    World({ONE: [THREE], THREE: []}, ONE, False),
    World({THREE: []}, (1,), True),
    World({ONE: [THREE, OTHER], THREE: [ONE, OTHER], OTHER: [ONE, THREE]}, FIVE, False),
    World({FIVE: []}, (1, 3), True),
)


class RandomHistory(History):
    def __init__(self, seed, folder, weakening):
        self.world, self.counts = WORLDS[seed % len(WORLDS)], Counter()
        self.faults, self.requests = random.Random(seed), random.Random(-1 - seed)
        super().__init__(folder, next(iter(self.world.changes)), self.world.is_exact, weakening)
        self.patience_s = CLIENT_PATIENCE_S / 2
        self.snapshots, self.backups = {number: [] for number in FIVE}, []

    def play(self):
        self.settle()
        self.serve_users()
        self.back_up()
        for _ in range(FAULTS_PER_HISTORY):
            self.serve_users()
            for number in {*self.members} & {*self.world.unsound}:
                if self.faults.random() < 0.25:
                    self.snapshots[number].append(self.snapshot(number))
            weights = self.weights()
            (fault,) = self.faults.choices([*weights], [*weights.values()])
            say(fault.__name__)
            self.counts[fault.__name__] += 1
            fault()
        self.serve_users()
        self.settle()
        # Every disk that was ever used is present at the end.
        self.change_members(THREE if {*self.world.changes} <= {ONE, THREE} else FIVE)
        names = self.settle()
        self.counts["forks"] = sum("fork" in name for name in names)

    def weights(self):
        has_bad_disks, has_operator = bool(self.world.unsound), not self.is_exact
        return {
            self.settle: 3,
            self.restart_some: 2,
            self.interrupt_start: 2,
            self.cut_power_in_training: 1,
            self.partition: 2,
            self.resize: (12 if self.members == ONE else 2)
            * bool(self.world.changes[self.members]),
            self.roll_back_some: 4 * has_bad_disks,
            self.empty_some: 1.5 * has_bad_disks,
            self.back_up: 0.5 * has_operator,
            self.restore_a_backup: 1.5 * has_operator,
            self.go_on_without_one: 3 * (has_operator and len(self.members) > 1),
            self.split_off_the_first: 3 * (has_operator and bool(self.lone_snapshots())),
        }

    def some(self, numbers):
        numbers = sorted({*numbers} & {*self.members})
        chosen = self.faults.sample(numbers, self.faults.randint(1, len(numbers)))
        say(f"  of {chosen}")
        return [self.machines[number] for number in chosen]

    def start_listed(self, fatal_share=0.1):
        for machine in self.listed():
            point, is_fatal = self.faults.choice(FATAL_POINTS), self.faults.random() < fatal_share
            machine.start(point if is_fatal else None)

    def restart_some(self):
        for machine in self.some(self.members):
            machine.kill()
        self.serve_users()
        self.start_listed()

    def interrupt_start(self):
        for machine in self.listed():
            machine.kill()
        self.start_listed(fatal_share=0.5)
        time.sleep(self.faults.uniform(0, 3))
        for machine in self.some(self.members):
            machine.kill()
        self.start_listed()

    def cut_power_in_training(self):
        victims, delay_s = self.some(self.members), self.faults.uniform(0.1, 0.6)
        self.await_quorum(self.members)
        cut = threading.Timer(delay_s, lambda: [machine.kill() for machine in victims])
        cut.start()
        self.serve_users(least_steps=PAGE_ROWS // 2)
        cut.join()
        self.start_listed()

    def partition(self):
        self.network.partition([machine.number for machine in self.some(self.members)])

    def resize(self):
        if self.is_exact:  # The manual asks for a healthy cluster.
            self.settle()
        self.change_members(self.faults.choice(self.world.changes[self.members]))
        say(f"  to {self.members}")
        self.start_listed()

    def roll_back_some(self):
        for machine in self.some(self.world.unsound):
            if snapshots := self.snapshots[machine.number]:
                machine.roll_back(self.faults.choice(snapshots), self.faults.random() < 0.7)
        self.start_listed()

    def empty_some(self):
        for machine in self.some(self.world.unsound):
            machine.empty()
        self.start_listed()

    def back_up(self):
        self.change_members(self.members)
        self.backups.append({number: self.snapshot(number) for number in self.members})
        for number, snapshot in self.backups[-1].items():
            self.snapshots[number].append(snapshot)
        self.start_listed(fatal_share=0)

    def restore_a_backup(self):
        self.restore(self.faults.choice(self.backups))
        say(f"  of {self.members}")
        self.start_listed()

    def go_on_without_one(self):
        """The others go back while it is cut off, so that only its disk has the latest steps."""
        absent = self.faults.choice(self.members)
        say(f"  {absent}")
        self.network.partition([absent])
        for number in sorted({*self.members} & {*self.world.unsound} - {absent}):
            if self.snapshots[number]:
                self.machines[number].roll_back(self.faults.choice(self.snapshots[number]), True)
                self.machines[number].members = self.members
        self.start_listed()
        self.await_quorum(self.members, has_operator=True)

    def lone_snapshots(self):
        return [snapshot for snapshot in self.snapshots[0] if snapshot[1] == ONE != self.members]

    def split_off_the_first(self):
        """It goes back to when it was the only member, and serves beside the others."""
        self.machines[0].roll_back(self.faults.choice(self.lone_snapshots()), True)
        self.start_listed()

    def serve_users(self, least_steps=1):
        """Make requests of every ledger that serves. After a rollback there may be several."""
        excused = (UnavailableError, FencedError) if self.is_exact else QshardError
        for members in sorted({machine.members for machine in self.machines}):
            try:
                if self.await_quorum(members, not self.is_exact and self.requests.random() < 0.7):
                    with self.leading(members) as leader:
                        for _ in range(self.requests.randint(2, 3)):
                            self.request(leader, least_steps, members)
            except excused as error:
                say(f"a request failed: {str(error)[:200]}")

    def request(self, leader, least_steps, members):
        names = leader.names()
        name = self.requests.choice(["a", "a", "b", *names])
        kinds = {"train": 8 * least_steps, "stop": 1, "length": 1, "replan": 2, "delete": 0.6}
        (kind,) = (
            self.requests.choices([*kinds], [*kinds.values()]) if name in names else ["submit"]
        )
        steps = max(least_steps, self.requests.choice([1, 1, 2, 3, 5, 8, PAGE_ROWS // 2]))
        say(f"{kind} {name} on {members}")
        if kind == "submit":
            leader.submit(name)
        elif kind == "delete":
            self.gone.add(leader.delete(name))
        elif kind != "train":
            leader.order(name, kind)
        self.counts[kind] += 1
        if kind not in ("stop", "delete"):
            leader.train(name, steps)
            self.counts["steps"] += steps


def play(seed, folder, weakening="", kind=RandomHistory):
    history = kind(seed, Path(folder), weakening)
    history.play()
    Path(folder, "counts.json").write_text(json.dumps(history.counts))
