"""Owners stop, resume, delete and import their runs while machines die, freeze and are cut off.

Each order is left to stand through a whole fault, and then its owner looks at the run again.
"""

import itertools
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from random import Random
from typing import Literal

from faultlab.faults import machines, network
from faultlab.faults.scene import Scene
from faultlab.record import Demand, Fired, Outcome, Role, only
from faultlab.rig.cluster import NO_LEADER, Cluster, Setup
from faultlab.rig.jobs import ENDLESS, STOPPED, Job, compile_kernels
from faultlab.rig.lab import Command, Lab
from faultlab.rig.load import CLUSTER_MAY_BE_DOWN, Load
from qshard.wire.cluster_file import Timeouts

FAULTS = (
    *(each for each in machines.LOSSES if each.name != "freeze-machine-in-swap"),
    *machines.FREEZES,
    *(each for each in network.CUTS if each.name != "one-way-cut-between-ranks"),
    network.LOST_REPLIES,
)
"""Those that hit a whole machine, wherever its jobs are."""

_OWNERS = 3
_LAST_STEPS = 7
_OUTAGES = (*CLUSTER_MAY_BE_DOWN.excuses, "etcd gave no answer", "Import again")
_NO_RUN = ("there is no run", "the cluster has no run")


class _Owners:
    """What the owners of runs do. They repeat a command that met an outage."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster, self._lab = cluster, cluster.lab
        self.load = Load(self._lab)
        self.outcomes: list[tuple[Job, int, Outcome]] = []
        self.latest: dict[str, Job] = {}
        """The last run to have had each name."""
        self._points = itertools.count(1)

    def new_job(self, name: str) -> Job:
        """No two start from the same parameters, so none can pass for another."""
        point = next(self._points)
        job = Job(name, ranks=2, cluster=self._cluster.file, point=point, label=f"{name}@{point}")
        self.latest[name] = job
        return job

    def whole_life(self, name: str, rng: Random) -> None:
        job = self.new_job(name)
        self._lab.sleep(rng.uniform(0, self._cluster.setup.timeouts.silence_s))
        step = self.begin_and_stop(job)
        self.look_after_a_fault(job)
        steps = step + _LAST_STEPS
        self.insist(job.arguments(self._lab, steps), "train", job)
        status, history = ("status", *job.locator, "--json"), ("history", *job.locator, "--json")
        answers = [self.insist(each).lines for each in (status, history, (*history, "--notices"))]
        self.outcomes.append((job, steps, Outcome(answers[0][0], *answers[1:])))
        self.delete(job)
        self.look_after_a_fault(job)

    def begin_and_stop(self, job: Job) -> int:
        """Returns the step at which it was stopped."""
        demand = Demand(excuses=(*CLUSTER_MAY_BE_DOWN.excuses, *STOPPED.phrases))

        def begin() -> Command | None:
            trainer = job.train(self._lab, ENDLESS, demand)
            self._lab.wait_until(
                f"{job.subject} begins", lambda: trainer.output or trainer.ended.is_set()
            )
            return trainer if trainer.output else None

        trainer = self._lab.wait_until(f"{job.subject} is accepted", begin)
        step = self.stop(job)
        trainer.wait()
        return step

    def stop(self, job: Job) -> int:
        return int(self.insist(("stop", *job.locator, "--json"), "stop", job).lines[0]["step"])

    def delete(self, job: Job) -> None:
        self.insist(("delete", *job.locator), "delete", job, _NO_RUN)

    def look(self, job: Job) -> None:
        self.insist(("status", *job.locator, "--json"), "status", job, _NO_RUN)

    def look_after_a_fault(self, job: Job) -> None:
        """Or once there are no more faults."""
        now, record = time.time(), self._lab.recorder.entries
        while not self.load.ending.wait(0.5):
            if any(fault.began > now for fault in only(Fired, record)):
                break
        self.look(job)

    def back_up_a_namesake(self) -> tuple[Job, Job]:
        """Returns a deleted run that a backup holds, and a stopped one that has its name now."""
        cluster, old = self._cluster, self.new_job("twice")
        self.begin_and_stop(old)
        cluster.shut_down()
        folders = self._lab.folder / "nodes", self._lab.folder / "backup"
        self._lab.sandbox.shell('cp --archive --sparse=always "$1" "$2"', *folders)
        cluster.start(*cluster.names)
        cluster.await_health()
        self.delete(old)
        self.begin_and_stop(new := self.new_job("twice"))
        self.latest["twice.fork1"] = fork = replace(old, run="twice.fork1")
        return fork, new

    def import_backup(self, fork: Job, namesake: Job) -> None:
        folders = [self._lab.folder / "backup" / name for name in self._cluster.coordinators]
        self.insist(
            ("cluster", "import", *folders, "--cluster", self._cluster.file), "import", fork
        )
        self.look_after_a_fault(fork)
        self.look(namesake)

    def insist(
        self,
        arguments: Iterable[object],
        role: Role = "other",
        job: Job | None = None,
        answers: tuple[str, ...] = (),
    ) -> Command:
        """Repeat a command until it succeeds, or fails with one of `answers`."""
        demand = Demand(
            excuses=(*(_OUTAGES if role in ("train", "import") else [NO_LEADER]), *answers)
        )

        def attempt() -> Command | None:
            command = self._lab.start(arguments, role, job.subject if job else "", demand).wait()
            is_answered = any(each in "".join(command.errors) for each in answers)
            return command if command.code == 0 or is_answered else None

        return self._lab.wait_until(f"{arguments} is answered", attempt)


def under_faults(lab: Lab, ledger: Literal["directory", "etcd"], rounds: int, seed: int) -> None:
    """Each round has every fault once, in an order that the seed fixes. All machines die last."""
    compile_kernels(lab)
    cluster = Cluster(lab, Setup(ledger, slots=4, timeouts=Timeouts(), small_disk=None))
    owners, rng = _Owners(cluster), Random(seed)
    namesakes = owners.back_up_a_namesake() if ledger == "etcd" else None
    steady = owners.latest["steady"] = Job("steady", ranks=3, cluster=cluster.file)
    with owners.load as load:
        trainer = steady.train(lab, demand=STOPPED)
        lab.await_steps()
        load.onlookers(lambda: steady)
        load.evaluations(cluster.file)
        for index in range(_OWNERS):
            load.repeat(partial(owners.whole_life, f"own{index}", Random(f"{seed} {index}")), 0)
        if namesakes:
            load.repeat(partial(owners.import_backup, *namesakes))
        scene = Scene(lab, rng, lambda: steady, cluster.disk, cluster, is_shared=True)
        for fault in [each for _ in range(rounds) for each in rng.sample(FAULTS, len(FAULTS))]:
            scene.strike(fault)
        load.ending.set()
        owners.stop(steady)
        trainer.wait()
    cluster.kill(*cluster.names)
    cluster.start(*cluster.names)
    cluster.await_health()
    for job in owners.latest.values():
        owners.look(job)
    kept = steady, *(namesakes or ())
    runs = sorted(lab.wait_until("a coordinator leads", cluster.survey)["runs"])
    lab.observe(9, f"just the undeleted runs are left: {runs}", runs == sorted(j.run for j in kept))
    for job in kept:
        job.finish(lab)
    cluster.shut_down()
    with ThreadPoolExecutor(_OWNERS) as pool:
        list(pool.map(lambda each: each[0].record_outcome(lab, *each[1:]), owners.outcomes))
