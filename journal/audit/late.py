"""Ranks that come late to their trades, under a recorded run: late.py NEW_FOLDER WORKLOAD SEED

Ranks are held for less than pause_s, which must cost no attempt. That is done with ordinary socket
buffers, with guests, and with buffers smaller than what a rank may send unasked.
"""

import random
import signal
import subprocess
import sys
import time
from pathlib import Path

from commands import claim
from machines import inside, isolate, send
from patience import complaints
from storm import recording

NODES, HOLDS = 8, 20


def unread_mib(pid):
    lines = Path(f"/proc/{pid}/net/tcp").read_text().splitlines()[1:]
    return sum(int(line.split()[4].partition(":")[2], 16) for line in lines) / 2**20


def hold_ranks(storm, draw, nodes, title):
    storm.await_commit()
    storm.await_commit()
    since, unread = time.time(), []
    for _ in range(HOLDS):
        late, hold_s = draw.sample(nodes, draw.randint(1, 3)), draw.uniform(0.3, 1.5)
        pids = [pid for node in late for pid in storm.machines.ranks(node)]
        storm.note("rank-late", *late)
        with storm.paused(pids):
            time.sleep(hold_s)
            unread += map(unread_mib, pids)
        time.sleep(draw.uniform(0.5, 1.5))
    storm.await_commit()
    said = complaints(storm, since)
    claim(not said, f"{title}: no attempt ends, and {max(unread):.1f} MiB lay unread: {said}")


def main(storm, draw):
    machines, nodes = storm.machines, list(range(NODES))
    hold_ranks(storm, draw, nodes, "ordinary buffers")
    storm.note("node-killed", lost := nodes.pop())
    machines.kill(lost)
    hold_ranks(storm, draw, nodes, "guests")
    for node in nodes[::2]:
        script = "for way in r w; do echo 4096 65536 65536 > /proc/sys/net/ipv4/tcp_${way}mem; done"
        subprocess.run([*inside(node), "sh", "-c", script], check=True)
    storm.note("rank-killed", nodes[-1])
    send(machines.ranks(nodes[-1]), signal.SIGKILL)
    hold_ranks(storm, draw, nodes, "64 KiB buffers on every other machine")


if __name__ == "__main__":
    isolate()
    with recording(*(Path(each).resolve() for each in sys.argv[1:3]), NODES) as storm:
        main(storm, random.Random(int(sys.argv[3])))
