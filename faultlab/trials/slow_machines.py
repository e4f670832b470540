"""A machine that turns three times slower is named and replaced, and an even cluster keeps all."""

import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from random import Random
from statistics import median
from typing import Literal, NamedTuple, TypeAlias

from faultlab.faults.slowness import crowded, give_each_worker_a_core, shape
from faultlab.record import Fired, Json
from faultlab.rig.cluster import Cluster, Setup
from faultlab.rig.jobs import STOPPED, Job, compile_kernels
from faultlab.rig.lab import DEADLINE_S, Lab
from qshard.wire.cluster_file import Timeouts

Part: TypeAlias = Literal["cores", "link"]

RANKS = 4
WITH_A_SPARE = Setup(nodes=RANKS + 1, slots=1, timeouts=Timeouts(), small_disk=None)

_TIMES_SLOWER = 3
_STEPS_TO_NAME, _RECOVERED = 5, 1.1
_CONGESTED_QUEUE_MS = 500


class Slowdown(NamedTuple):
    """What followed when some machines turned slower. Times are medians of steps."""

    victims: list[str]
    before_s: float
    slow_s: float
    after_s: float
    slow_steps: int
    """Committed from the slowdown until a machine was set aside, or until the end."""
    notices: list[Json]
    """Of the kinds "slow", "set_aside" and "failed"."""

    def names(self, kind: str) -> list[str]:
        return [each["message"].split()[0] for each in self.notices if each["kind"] == kind]

    def __str__(self) -> str:
        return (
            f"steps took {self.before_s:.2f} s, then {self.slow_steps} took {self.slow_s:.2f} s, "
            f"and the last {self.after_s:.2f} s ({self.after_s / self.before_s:.2f} times)"
        )


@contextmanager
def _slowed(
    cluster: Cluster,
    victims: list[str],
    part: Part,
    times: int,
    is_even: bool,
    mbit_s: float,
    cores: Mapping[str, int],
) -> Iterator[None]:
    """Cores recover afterwards, and links stay slow."""
    with ExitStack() as stack:
        for name in victims:
            if part == "cores":
                stack.enter_context(crowded(cluster, cores[name], times))
            else:
                shape(cluster, name, mbit_s / times, _CONGESTED_QUEUE_MS if is_even else 20)
        yield


def slow_down(
    cluster: Cluster, job: Job, part: Part, is_even: bool, mbit_s: float, steps: int = 8
) -> Slowdown:
    """Train for `steps`, slow one working machine or all, train three times as long, and stop.

    Links have `mbit_s` at first, or no limit if that is 0.
    """
    lab, cores = cluster.lab, give_each_worker_a_core(cluster) if part == "cores" else {}
    for name in cluster.names if mbit_s else ():
        shape(cluster, name, mbit_s)
    trainer = job.train(lab, demand=STOPPED)
    lab.await_steps(2)
    before_s = _median_s(_next_steps(lab, steps))
    victims = cluster.names if is_even else [job.status(lab).lines[0]["ranks"][-1]["host"]]
    began = time.time()
    with _slowed(cluster, victims, part, _TIMES_SLOWER, is_even, mbit_s, cores):
        later = _next_steps(lab, 3 * steps)
    lab.recorder.add(Fired(f"slow {part} on {', '.join(victims)}", began))
    lab.run("stop", *job.locator)
    trainer.wait()
    notices = [n for n in job.outcome(lab).notices if n["kind"] in ("slow", "set_aside", "failed")]
    last_slow = min((n["step"] + 1 for n in notices if n["kind"] == "set_aside"), default=None)
    slow = [row for row in later if last_slow is None or row["step"] <= last_slow] or later
    after_s = _median_s(later[-steps:])
    return Slowdown(victims, before_s, _median_s(slow), after_s, len(slow), notices)


class SeededSlowdown(NamedTuple):
    """A short run, during which one machine was slow or all were."""

    fault: str
    victims: list[str]
    set_aside: list[str]
    seconds: list[float]
    """Of each step."""
    energies: list[float]

    @property
    def blames_a_sound_machine(self) -> bool:
        return not set(self.set_aside) <= set(self.victims if len(self.victims) == 1 else ())


def slow_from_seed(
    cluster: Cluster,
    job: Job,
    seed: int,
    part: Part,
    is_even: bool,
    mbit_s: float,
    times_slower: int | None = None,
    latest_s: float = 0,
    steps: int = 3,
) -> SeededSlowdown:
    """The seed draws the machine, `times_slower` if it is None, and a moment up to `latest_s`.

    The cluster first forgets all speeds, so that the job takes the first machines.
    """
    lab, rng, cores = cluster.lab, Random(seed), give_each_worker_a_core(cluster)
    victims = cluster.names if is_even else [rng.choice(cluster.names[:RANKS])]
    times, after_s = times_slower or rng.randint(2, 6), rng.uniform(0, latest_s)
    for name in cluster.names:
        lab.run("cluster", "lift", name, "--cluster", cluster.file)
        if mbit_s:
            shape(cluster, name, mbit_s)
    trainer = job.train(lab, steps)
    lab.sleep(after_s)
    with _slowed(cluster, victims, part, times, is_even, mbit_s, cores):
        trainer.wait()
    found = job.outcome(lab)
    return SeededSlowdown(
        f"{part} of {', '.join(victims)} {times} times slower after {after_s:.1f} s",
        victims,
        [each["message"].split()[0] for each in found.notices if each["kind"] == "set_aside"],
        [round(row["seconds"], 2) for row in found.steps],
        [row["energy"] for row in found.steps],
    )


def judge(found: Slowdown, observe: Callable[[str, bool], None]) -> None:
    if len(found.victims) > 1:
        observe(f"{found}. Nothing is announced (found {found.notices})", not found.notices)
        return
    named = found.names("slow"), found.names("set_aside"), found.names("failed")
    observe(
        f"only {found.victims} is named and set aside {named}", named == (*[found.victims] * 2, [])
    )
    is_quick = found.slow_steps <= _STEPS_TO_NAME
    observe(f"{found}, and the machine is replaced within {_STEPS_TO_NAME} steps", is_quick)
    has_recovered = found.after_s <= _RECOVERED * found.before_s
    observe(f"{found}, within {_RECOVERED} times", has_recovered)


def turn_slower(lab: Lab, part: Part, is_even: bool) -> None:
    compile_kernels(lab)
    cluster = Cluster(lab, WITH_A_SPARE)
    workload, mbit_s = ("crowd", 0) if part == "cores" else ("wide", 50)
    job = Job("run", workload, ranks=RANKS, save_state="final", cluster=cluster.file)
    found = slow_down(cluster, job, part, is_even, mbit_s)
    judge(found, lambda claim, holds: lab.observe(10, claim, holds))
    job.finish(lab)


def _next_steps(lab: Lab, count: int) -> list[Json]:
    seen = len(lab.commits)
    lab.wait_until("steps go on", lambda: len(lab.commits) >= seen + count, count * DEADLINE_S)
    return lab.commits[seen : seen + count]


def _median_s(steps: list[Json]) -> float:
    return float(median(row["seconds"] for row in steps))
