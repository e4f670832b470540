"""Faults of etcd's members and their disks under a recorded run.

members.py NEW_FOLDER WORKLOAD SEED [ROLLBACK ...]

A rollback puts old files into etcd/data alone, and takes that machine's own testimony away.
"""

import random
import shutil
import signal
import sys
import time
from contextlib import suppress
from pathlib import Path

from commands import claim
from machines import CLIENT, isolate, send
from storm import recording

NODES, BEYOND_REGROUPING_S = 6, 32


def etcd_of(storm, node):
    while True:
        for pid in storm.machines.processes(node):
            with suppress(OSError):
                if Path(f"/proc/{pid}/comm").read_text() == "etcd\n":
                    return [pid]
        time.sleep(0.1)


def settle(storm):
    for node in range(3):
        etcd_of(storm, node)
    time.sleep(3)
    storm.await_commit()


def signals(storm, kind, nodes, hold_s):
    pids = [etcd_of(storm, node) for node in nodes]
    storm.note(f"etcd-{kind}", *nodes)
    if kind == "killed":
        send([pid for each in pids for pid in each], signal.SIGKILL)
    elif kind == "paused":
        with storm.paused([pid for each in pids for pid in each]):
            time.sleep(hold_s)
    else:
        with storm.paused(pids[0]):
            send(pids[1], signal.SIGKILL)
            time.sleep(1)
            claim(storm.await_commit(19), "commits before regroup_s, one paused and one killed")


def back_up(storm, node):
    home = storm.machines.folder / "data" / f"m{node}"
    with storm.paused(etcd_of(storm, node)):
        shutil.copytree(home / "etcd/data", home / "copy")

    def roll_back():
        shutil.rmtree(home / "etcd/data")
        (home / "copy").rename(home / "etcd/data")
        for name in "ledger.position", "etcd/witnessed":
            (home / name).unlink(missing_ok=True)

    return roll_back


def rollback(storm, kind, newest, rolled, lagging):
    """Only `newest` holds the last steps, and it stays away for longer than regroup_s."""
    machines, others = storm.machines, range(3, NODES)
    cut = (lagging, None), (None, lagging)
    roll_back = back_up(storm, rolled)
    storm.note("node-cut", lagging)
    machines.drop("add", *cut)
    time.sleep(2)
    storm.await_commit()
    time.sleep(7)
    storm.await_commit()
    storm.note(f"rollback-{kind}", newest, rolled, lagging)
    down = {"under-its-node": [], "nodes-tell": [rolled, lagging, *others]}.get(kind)
    down = [rolled, lagging] if down is None else down
    away = [(CLIENT, None), (None, CLIENT)] * (kind == "nodes-tell")
    silent = list(others) * (kind == "clients-tell")
    machines.drop("add", *away)
    pids = etcd_of(storm, rolled)
    send(pids, signal.SIGSTOP)
    machines.kill(newest, *down, *silent)
    roll_back()
    send(pids, signal.SIGKILL)
    machines.drop("del", *cut)
    for node in down:
        machines.start(node)
    time.sleep(2)
    claim(not storm.await_commit(BEYOND_REGROUPING_S), f"{kind}: no commit without the newest log")
    machines.drop("del", *away)
    for node in newest, *silent:
        machines.start(node)
    storm.note("undo", newest)


def main(storm, draw, rollbacks):
    deck = [("killed", 1), ("killed", 2), ("killed", 3), ("paused", 1), ("paused", 2)]
    deck += [("paused-and-killed", 2)] * 3
    for kind, count in draw.sample(deck, len(deck)):
        settle(storm)
        signals(storm, kind, draw.sample(range(3), count), draw.uniform(3, 12))
    for kind in rollbacks or ("under-its-node", "nodes-tell", "clients-tell"):
        settle(storm)
        rollback(storm, kind, *draw.sample(range(3), 3))
    settle(storm)


if __name__ == "__main__":
    isolate()
    with recording(*(Path(each).resolve() for each in sys.argv[1:3]), NODES) as storm:
        main(storm, random.Random(int(sys.argv[3])), sys.argv[4:])
