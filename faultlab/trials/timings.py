"""With the default timeouts: how long recovery takes, and that busy is not taken for dead."""

import signal
import time
from collections.abc import Callable
from contextlib import ExitStack
from random import Random
from statistics import median

from faultlab.faults.network import rules
from faultlab.faults.scene import Scene
from faultlab.record import Fired
from faultlab.rig.cluster import Cluster, Setup
from faultlab.rig.jobs import STOPPED, Job, compile_kernels
from faultlab.rig.lab import DEADLINE_S, Lab
from faultlab.rig.sandbox import send

_RANK_LIMIT_S, _MACHINE_LIMIT_S = 2, 15
_CROWD_RANKS = 256


def recovery(lab: Lab, setup: Setup | None = None, repeats: int = 7) -> None:
    """Each time runs from the blow to the commit of the step that it aborted."""
    compile_kernels(lab)
    cluster = Cluster(lab, setup) if setup else None
    run, file = ("run", cluster.file) if cluster else (str(lab.folder / "run"), None)
    job = Job(run, min_ranks=4, save_state="final", cluster=file)
    scene = Scene(lab, Random(0), lambda: job, lab.folder, cluster)
    trainer = job.train(lab, demand=STOPPED)

    def measure(name: str, limit_s: float, count: int, blow: Callable[[], float]) -> None:
        seconds = []
        for _ in range(count):
            lab.await_steps(20)
            # A random phase against the heartbeat.
            lab.sleep(scene.rng.random())
            began = time.time()
            seconds.append(blow())
            lab.recorder.add(Fired(name, began, job.run))
        figures = f"median {median(seconds):.2f} s, worst {max(seconds):.2f} s of {count}"
        lab.observe(7, f"{name}: {figures}, under {limit_s} s", max(seconds) < limit_s)

    def kill_rank() -> float:
        rank = lab.wait_until("ranks run", scene.any_rank)
        return _until_retried(lab, lambda: send(signal.SIGKILL, [rank]))

    def kill_leader() -> float:
        name = scene.cluster.leader()
        victims = lab.sandbox.processes(name)
        seconds = _until_retried(lab, lambda: send(signal.SIGKILL, victims))
        scene.cluster.kill(name)
        scene.cluster.start(name)
        scene.cluster.await_health()
        return seconds

    def silence(leads: bool) -> float:
        """As when it loses power: it stops, and no packet comes from it."""
        leader = scene.cluster.leader()

        def workers() -> list[str]:
            """List them. There are none while machines change seats for an audit."""
            return [rank["host"] for rank in scene.ranks() if rank["host"] != leader]

        name = leader if leads else scene.rng.choice(lab.wait_until("ranks run", workers))
        victims, address = lab.sandbox.processes(name), lab.sandbox.addresses[name]
        with ExitStack() as stack:

            def blow() -> None:
                send(signal.SIGSTOP, victims)
                stack.enter_context(
                    rules(lab, f"ip saddr {address} drop", f"ip daddr {address} drop")
                )

            seconds = _until_retried(lab, blow)
        send(signal.SIGCONT, victims)
        scene.cluster.await_health()
        return seconds

    measure("killed rank", _RANK_LIMIT_S, 3 * repeats, kill_rank)
    if cluster:
        measure("silent machine", _MACHINE_LIMIT_S, repeats, lambda: silence(leads=False))
        measure("killed leader", _MACHINE_LIMIT_S, repeats, kill_leader)
        measure("silent leader", _MACHINE_LIMIT_S, repeats, lambda: silence(leads=True))
    lab.run("stop", *job.locator)
    trainer.wait()
    job.finish(lab)


def crowd(lab: Lab, setup: Setup | None = None, steps: int = 20) -> None:
    """256 ranks that share this machine's cores. No attempt may fail."""
    compile_kernels(lab)
    cluster = Cluster(lab, setup) if setup else None
    run, file = ("run", cluster.file) if cluster else (str(lab.folder / "run"), None)
    job = Job(
        run, "crowd", ranks=_CROWD_RANKS, min_ranks=_CROWD_RANKS, save_state="never", cluster=file
    )
    rows = lab.start(job.arguments(lab, steps)).wait(steps * DEADLINE_S).lines
    failures = [n["message"] for n in job.outcome(lab).notices if n["kind"] == "failed"]
    counts, pace = {row["active_ranks"] for row in rows}, median(row["seconds"] for row in rows)
    lab.observe(
        2, f"{len(rows)} steps of {pace:.1f} s ran on {counts} ranks", counts == {_CROWD_RANKS}
    )
    lab.observe(10, f"there is no false alarm (found {failures})", not failures)
    if cluster:
        term = lab.wait_until("a coordinator leads", cluster.survey)["term"]
        lab.observe(10, f"the first leader stays (the term is {term})", term == 1)


def _until_retried(lab: Lab, blow: Callable[[], object]) -> float:
    seen, began = len(lab.commits), time.time()
    blow()
    retried = lab.wait_until(
        "the step is retried", lambda: [row for row in lab.commits[seen:] if row["retries"]]
    )
    return float(retried[0]["time"]) - began
