"""Cuts, losses, flipped bits and junk, all made on the sandbox's hub."""

import json
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from copy import copy
from functools import partial

from faultlab.faults.machines import leading_machine, working_machine
from faultlab.faults.scene import Fault, Scene
from faultlab.rig.cluster import COORDINATOR_PORT, FIRST_RANK_PORT
from faultlab.rig.lab import DEADLINE_S, Lab

_RANK_PORTS = f"{FIRST_RANK_PORT}-{FIRST_RANK_PORT + 99}"
_RELAY_PORT = 9000
_ETCD_PORTS = 3
_AIMING_S = 10
"""A rule that meets no packet in this time was aimed at ranks that have since moved."""


@contextmanager
def rules(
    lab: Lab, *lines: str, hook: str = "filter hook postrouting"
) -> Iterator[Callable[[], int]]:
    """nftables rules on the hub. Yields a function that tells how many packets they counted."""
    table = f"ip fault{next(lab.numbers)}"
    text = "\n".join([f"table {table} {{ chain c {{ type {hook} priority 0", *lines, "}", "}"])
    lab.sandbox.shell('echo "$1" | nft --file -', text)

    def packets() -> int:
        listed = json.loads(lab.sandbox.shell(f"nft --json list table {table}"))["nftables"]
        parts = [part for each in listed if "rule" in each for part in each["rule"]["expr"]]
        return sum(part["counter"]["packets"] for part in parts if "counter" in part)

    yield packets
    lab.sandbox.shell(f"nft delete table {table}")


def cut_between_ranks(scene: Scene, lasting: bool = False) -> bool:
    """One way, and only the ranks' ports. A lasting cut must be worked around."""
    hosts = sorted({rank["host"] for rank in scene.ranks()})
    if len(hosts) < 2:
        return False
    source, target = (scene.lab.sandbox.addresses[name] for name in scene.rng.sample(hosts, 2))
    path = f"ip saddr {source} ip daddr {target}"
    drops = (f"{path} tcp {end} {_RANK_PORTS} counter drop" for end in ("sport", "dport"))
    with scene.until_a_failure() as has_failed, rules(scene.lab, *drops) as packets:
        if not _soon(scene, packets):
            return False
        scene.lab.wait_until("the cut is reported", has_failed)
        if lasting:
            scene.lab.await_steps()
    return True


def _isolate(choose: Callable[[Scene], str], ends: tuple[str, ...], scene: Scene) -> bool:
    """From the other machines. Clients still reach it, and a directory ledger stays shared."""
    addresses = scene.lab.sandbox.addresses
    victim, machines = addresses[choose(scene)], ", ".join(addresses.values())
    among = f"ip saddr {{ {machines} }} ip daddr {{ {machines} }}"
    with rules(scene.lab, *(f"{among} ip {end} {victim} counter drop" for end in ends)) as packets:
        scene.lab.wait_until("packets are dropped", packets)
        scene.lab.sleep(scene.cluster.setup.timeouts.silence_s)
        scene.lab.await_steps()
    scene.cluster.await_health()
    return True


def _lose_replies(scene: Scene) -> None:
    """Clients reach the coordinators, and hear no more than TCP's bare acknowledgements."""
    drop = f"tcp sport {COORDINATOR_PORT} tcp flags psh counter drop"
    with rules(scene.lab, drop, hook="filter hook input") as packets:
        scene.lab.wait_until("packets are dropped", packets)
        scene.lab.sleep(1.5 * scene.cluster.setup.timeouts.silence_s)


def _lose_packets(scene: Scene) -> None:
    """A tenth of them, at places in their sequence that the trial's seed decides."""
    places = ", ".join(map(str, sorted(copy(scene.rng).sample(range(1000), 100))))
    with rules(scene.lab, f"numgen inc mod 1000 {{ {places} }} counter drop") as packets:
        scene.lab.wait_until("packets are dropped", lambda: packets() >= 30)


def _flip_bit(
    ports: str, first_byte: int, reconnect: Callable[[Scene], object], scene: Scene
) -> bool:
    """New connections go through a relay, which changes one bit of one of them."""
    offset, bit = first_byte + scene.rng.randrange(first_byte), scene.rng.randrange(8)
    command = sys.executable, "-m", "faultlab.faults.relay", _RELAY_PORT, offset, bit
    mark = scene.lab.folder / f"relay-{next(scene.lab.numbers)}.log"
    with mark.open("wb") as log:
        relay = scene.lab.sandbox.spawn(command, stdin=subprocess.PIPE, stdout=log)
    scene.lab.wait_until("the relay listens", mark.read_text)
    redirect = f"tcp dport {ports} tcp flags syn redirect to :{_RELAY_PORT}"
    with rules(scene.lab, redirect, hook="nat hook prerouting"):
        reconnect(scene)
        scene.lab.wait_until("a bit is flipped", lambda: "flipped" in mark.read_text())
    scene.lab.wait_until("the damaged connection is closed", lambda: "closed" in mark.read_text())
    relay.communicate(timeout=DEADLINE_S)
    return True


def _restart_ranks(scene: Scene) -> None:
    scene.trip("rank.request", "kill")


def _restart_leader(scene: Scene) -> None:
    scene.trip("commit.after", "kill")


def _send_junk(scene: Scene) -> None:
    cluster = scene.cluster
    control = range(COORDINATOR_PORT, COORDINATOR_PORT + 1 + _ETCD_PORTS)
    ports = [*control, *range(FIRST_RANK_PORT, FIRST_RANK_PORT + cluster.setup.slots)]
    targets = [
        f"{scene.lab.sandbox.addresses[name]}:{port}" for name in cluster.names for port in ports
    ]
    command = sys.executable, "-m", "faultlab.faults.junk", scene.rng.getrandbits(32), *targets
    reached = scene.lab.sandbox.shell('exec "$@"', *command).split()
    scene.lab.observe(14, f"junk reached open ports: {reached}", reached)


def _soon(scene: Scene, condition: Callable[[], object]) -> bool:
    limit = time.monotonic() + _AIMING_S
    while not (met := condition()) and time.monotonic() < limit:
        scene.lab.sleep(0.1)
    return bool(met)


LASTING_CUT = Fault("lasting-cut-between-ranks", partial(cut_between_ranks, lasting=True))

LOST_REPLIES = Fault("lose-replies", _lose_replies, aborts=False)

CUTS = (
    Fault("one-way-cut-between-ranks", cut_between_ranks),
    Fault(
        "isolate-leader", partial(_isolate, leading_machine, ("saddr", "daddr")), hits_leader=True
    ),
    Fault("mute-machine", partial(_isolate, working_machine, ("saddr",))),
    Fault("deafen-leader", partial(_isolate, leading_machine, ("daddr",)), hits_leader=True),
)

NOISE = (
    Fault("packet-loss", _lose_packets, aborts=False),
    Fault("flip-bit-between-ranks", partial(_flip_bit, _RANK_PORTS, 20_000, _restart_ranks)),
    Fault(
        "flip-bit-to-leader",
        partial(_flip_bit, str(COORDINATOR_PORT), 4_000, _restart_leader),
        hits_leader=True,
    ),
    Fault("junk-on-ports", _send_junk, aborts=False),
)
