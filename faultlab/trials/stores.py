"""A cluster that lives in a store loses its machines for good, and gets others."""

import signal
import time
from collections.abc import Callable, Sequence
from functools import partial
from itertools import pairwise
from math import inf
from random import Random

from faultlab.faults.scene import Fault, Scene
from faultlab.record import Demand, Fired, Json
from faultlab.rig.cluster import Cluster, Setup
from faultlab.rig.jobs import STOPPED, Job, compile_kernels
from faultlab.rig.lab import Lab
from faultlab.rig.load import Load
from faultlab.rig.sandbox import send
from faultlab.trials.scripts import play

LONGEST_GAP_S = 30.0
_SEARCH_STEPS_BETWEEN_LOSSES = 12


def _replace(choose: Callable[[Cluster], Sequence[str]], scene: Scene) -> None:
    scene.cluster.replace(*choose(scene.cluster))


def _oldest(cluster: Cluster) -> list[str]:
    cluster.await_health()
    return cluster.names[:1]


def _coordinators(cluster: Cluster) -> list[str]:
    cluster.await_health()
    return cluster.lab.wait_until("two stand by", lambda: cluster.seated()[2:] and cluster.seated())


def _cut_off_coordinators(scene: Scene) -> None:
    """They still reach each other and the store, and so renew the lease."""
    cluster, sandbox = scene.cluster, scene.lab.sandbox
    three = _coordinators(cluster)
    inside = ", ".join(sandbox.addresses[name] for name in three)
    rules = [
        f"ip {one} {{ {inside} }} ip {other} != {{ {inside} }} drop"
        for one, other in (("saddr", "daddr"), ("daddr", "saddr"))
    ]
    chain = f"chain pass {{ type filter hook forward priority 0; {'; '.join(rules)}; }}"
    sandbox.shell('echo "$1" | nft -f -', f"table ip apart {{ {chain}; }}")
    scene.lab.wait_until("another leads", lambda: cluster.seated()[0] not in three)
    scene.lab.await_steps()
    sandbox.shell("nft delete table ip apart")


ALL_AT_ONCE = Fault("replace-all", partial(_replace, lambda cluster: cluster.names[:]))
OLDEST = Fault("replace-oldest", partial(_replace, _oldest), aborts=False)
COORDINATORS = Fault("replace-coordinators", partial(_replace, _coordinators), hits_leader=True)
CUT_OFF_COORDINATORS = Fault("cut-off-coordinators", _cut_off_coordinators, hits_leader=True)


def while_training(lab: Lab, faults: Sequence[Fault], setup: Setup, gap_s: float = inf) -> None:
    """One command trains all the while, and others look on. No commit may take over `gap_s`."""
    compile_kernels(lab)
    cluster = Cluster(lab, setup)
    job = Job("run", ranks=4, min_ranks=4, cluster=cluster.file)
    with Load(lab) as load:
        trainer = job.train(lab, demand=STOPPED)
        lab.await_steps()
        load.onlookers(lambda: job)
        play(Scene(lab, Random(0), lambda: job, cluster.disk, cluster), faults, trainer, load)
    _observe_gaps(lab, lab.commits, gap_s)
    job.finish(lab)
    cluster.await_health()
    cluster.shut_down()


def while_searching(lab: Lab, setup: Setup, losses: int = 3, gap_s: float = inf) -> None:
    """`exact` loses all machines, each time just after a commit. It must go on from a save."""
    compile_kernels(lab)
    cluster = Cluster(lab, setup)
    scene = Scene(lab, Random(0), lambda: Job(""), cluster.disk, cluster)

    def search(run: str) -> list[object]:
        options = "--ranks", 4, "--min-ranks", 4, "--threads", 1, "--storage", lab.storage
        goal = "--save-state", 5, "--run", run, "--cluster", cluster.file
        return ["exact", "hubbard 8 u=4", *options, *goal]

    def history(run: str, *options: str) -> list[Json]:
        return lab.ask("history", run, *options, "--cluster", cluster.file)

    def bits(run: str) -> list[object]:
        return [(row["step"], row["energy"], row["gradient_norm"]) for row in history(run)]

    twin, client = lab.ask(*search("twin"))[-1], None
    for loss in range(1, losses + 1):
        with scene.armed("commit.after", "pause", step=loss * _SEARCH_STEPS_BETWEEN_LOSSES):
            client = client or lab.start([*search("run"), "--json"])
            if loss > 1:
                cluster.replace(*cluster.names)
        send(signal.SIGSTOP, [each for n in cluster.names for each in lab.sandbox.processes(n)])
        lab.recorder.add(Fired("replace-all", time.time()))
    cluster.replace(*cluster.names)
    assert client
    found = client.wait().lines[-1]
    lab.observe(8, "the search has its twin's bits", bits("run") == bits("twin"))
    lab.observe(8, "it ends with its twin's energies", found["energies"] == twin["energies"])
    damage = [each["message"] for each in history("run", "--notices") if each["kind"] == "damaged"]
    lab.observe(5, f"no saved vector is lost ({damage})", not damage)
    _observe_gaps(lab, history("run"), gap_s)
    lab.run("verify", "run", "--cluster", cluster.file, demand=Demand(6))
    cluster.shut_down()


def _observe_gaps(lab: Lab, steps: Sequence[Json], limit_s: float) -> None:
    times = [step["time"] for step in steps]
    gaps = [round(b - a, 1) for a, b in pairwise(times) if b - a > 1]
    lab.observe(7, f"no gap exceeds {limit_s:g} s ({gaps})", max(gaps, default=0) <= limit_s)
