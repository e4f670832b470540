"""Seeded faults on many machines, with default timeouts, while recorder.py's clients work.

storm.py NEW_FOLDER WORKLOAD NODES SEED SECONDS [KIND ...]

The kinds are dealt like cards, the leader's first. Each is undone after a drawn time, and the next
follows the next commit. One machine is then lost for good, so the last state is stored with guests.
"""

import json
import os
import random
import signal
import subprocess
import sys
import time
from contextlib import contextmanager
from pathlib import Path

from commands import claim
from machines import CLIENT, Machines, inside, isolate, send

from qshard import faults

FIRST = "leader-killed", "leader-cut", "node-killed", "several"
KINDS = (
    *("rank-killed", "rank-paused", "node-emptied", "node-paused", "node-silent", "node-cut"),
    *("node-mute", "node-deaf", "link-cut", "link-one-way", "leader-paused", "leader-mute"),
    *("leader-deaf", "leader-emptied", "standby-killed"),
)


class Storm:
    def __init__(self, machines, folder):
        self.machines, self.folder = machines, folder
        self.log = (machines.folder / "faults.txt").open("x", buffering=1)
        self.record = (folder / "record.jsonl").open()
        self.committed, self.most_links, self._rest = 0.0, 0, ""

    def note(self, kind, *nodes):
        print(f"{time.time():.3f}", kind, ",".join(f"m{node}" for node in nodes), file=self.log)

    def catch_up(self):
        *lines, self._rest = (self._rest + self.record.read()).split("\n")
        for line in map(json.loads, lines):
            if line["who"] == "train" and "out" in line:
                self.committed = json.loads(line["out"])["time"]

    def await_commit(self, seconds=180):
        since = time.time()
        while self.committed <= since and time.time() < since + seconds:
            time.sleep(0.1)
            self.catch_up()
        return self.committed > since

    def find_leader(self):
        logs = (self.machines.folder / "logs" / f"m{node}.log" for node in range(3))
        terms = [
            (int(line.split()[-1]), node)
            for node, log in enumerate(logs)
            for line in log.read_text().splitlines()
            if "leads in term" in line
        ]
        return max(terms)[1]

    @contextmanager
    def killed(self, *nodes, empty=False):
        self.machines.kill(*nodes)
        yield
        for node in nodes:
            if empty:
                self.machines.wipe(node)
            self.machines.start(node)

    @contextmanager
    def paused(self, pids):
        send(pids, signal.SIGSTOP)
        yield
        send(pids, signal.SIGCONT)

    @contextmanager
    def dropped(self, *paths):
        self.machines.drop("add", *paths)
        yield
        self.machines.drop("del", *paths)

    @contextmanager
    def fault(self, how, node, others):
        machines, both = self.machines, ((node, None), (None, node))
        match how:
            case "killed" | "emptied":
                with self.killed(node, empty=how == "emptied"):
                    yield
            case "paused":
                with self.paused(machines.processes(node)):
                    yield
            case "cut" | "mute" | "deaf":
                with self.dropped(*{"cut": both, "mute": both[:1], "deaf": both[1:]}[how]):
                    yield
            case "silent":
                with self.dropped(*both), self.killed(node):
                    yield
            case "several":
                with (
                    self.killed(node, others[0]),
                    self.killed(others[1], empty=True),
                    self.fault("cut", others[2], ()),
                    self.fault("paused", others[3], ()),
                ):
                    yield

    def strike(self, kind, draw):
        """Draws the same numbers whatever the cluster does."""
        machines, leader = self.machines, self.find_leader()
        order = draw.sample(range(3, machines.count), machines.count - 3)
        hold_s, pick = draw.uniform(3, 22), draw.random()
        working = [node for node in order[:12] if machines.ranks(node)] or order
        node, (who, _, how) = working[0], kind.partition("-")
        links = machines.links(node)
        self.most_links = max([self.most_links, *links.values()])
        if who == "overlap":
            return self.in_pieces(how, node)
        if who == "short":  # For a problem whose remaps go in pieces only with a rank missing.
            other = next(each for each in order if each != node)
            self.note("node-killed", other)
            with self.killed(other):
                time.sleep(2)
                self.await_commit()
                return self.in_pieces(how, node)
        if who == "rank":
            pids = machines.ranks(node)
            self.note(kind, node)
            send(pids, signal.SIGKILL if how == "killed" else signal.SIGSTOP)
            return time.sleep(2)
        nodes = [{"leader": leader, "standby": (leader + 1) % 3}.get(who, node)]
        if who == "link":
            peers = sorted(links) or order[1:]
            nodes.append(peers[int(pick * len(peers))])
            fault = self.dropped(*[nodes, nodes[::-1]][: 2 if how == "cut" else 1])
        elif who == "all":
            nodes, fault = [], self.killed(*range(machines.count))
        elif who == "several":
            nodes = [leader, *order[:4]]
            fault = self.fault("several", leader, order)
        else:
            fault = self.fault(how, nodes[0], ())
        self.note(kind, *nodes)
        with fault:
            time.sleep(hold_s)
            self.note("undo", *nodes)
        return None

    def in_pieces(self, action, node):
        """At the product's fault point, which also shows that remaps do go in pieces."""
        folder = Path(os.environ["QSHARD_FAULTS"])
        armed = faults.arm(folder, "remap.halfway", action, overlapped=1, node=f"m{node}")
        deadline = time.time() + 90
        while not armed.firings and time.time() < deadline:
            time.sleep(0.01)
        self.note(f"overlap-{action}", node)
        armed.disarm()
        claim(armed.firings, f"{action} in a remap that went in pieces: {armed.firings}")
        time.sleep(2)


def used_gib():
    lines = dict(line.split()[:2] for line in Path("/proc/meminfo").read_text().splitlines())
    return (int(lines["MemTotal:"]) - int(lines["MemAvailable:"])) / 2**20


@contextmanager
def recording(folder, workload, count):
    (folder / "points").mkdir(parents=True)
    os.environ["QSHARD_FAULTS"] = str(folder / "points")
    began, idle_gib = time.time(), used_gib()
    machines, run = Machines(folder, count), folder / "storm"
    machines.start_all()
    script = Path(__file__).with_name("recorder.py")
    command = sys.executable, script, "run", run, workload, str(count), machines.file
    recorder = subprocess.Popen([*inside(CLIENT), *command])
    while not (run / "BEGUN").exists() and recorder.poll() is None:
        time.sleep(0.2)
    print(f"first commit after {time.time() - began:.0f} s, {used_gib() - idle_gib:.1f} GiB used")
    storm = Storm(machines, run)
    yield storm
    (run / "END").touch()
    claim(recorder.wait() == 0, "the recorder came to its end")
    print(f"up to {storm.most_links} links to one peer; {time.time() - began:.0f} s in all")


def rage(storm, seed, seconds, extra):
    machines, draw, deadline = storm.machines, random.Random(seed), time.time() + seconds
    deck = [*FIRST, *extra, *draw.sample(KINDS, len(KINDS))]
    while time.time() < deadline and storm.await_commit():
        # A second empty coordinator could follow the first too soon, which needs an operator.
        again = [kind for kind in (*FIRST, *extra, *KINDS) if kind != "leader-emptied"]
        deck = deck or draw.sample(again, len(again))
        time.sleep(draw.uniform(1, 5))
        storm.strike(deck.pop(0), draw)
    storm.await_commit()
    storm.note("node-killed", machines.count // 2)
    machines.kill(machines.count // 2)
    time.sleep(2)
    storm.await_commit()


if __name__ == "__main__":
    isolate()
    count, seed, seconds = map(int, sys.argv[3:6])
    with recording(*(Path(each).resolve() for each in sys.argv[1:3]), count) as storm:
        rage(storm, seed, seconds, sys.argv[6:])
