"""Measures one case, checks every answer in it, and says how it went."""

import numpy as np
from msgspec import Struct

from benchmarks.bench import Bench
from benchmarks.cases import Case, Deadline, Job, Slowdown, Speedup
from benchmarks.limits import Limits
from benchmarks.recipe import Timing

_TOLERANCE = 1e-10
_SINGLE_PRECISION = 1e-3
"""Relative to the largest amplitude that is compared."""


class Result(Struct, omit_defaults=True):
    name: str
    kind: str
    """What `value` is: a "speedup" (the higher the better), a "slowdown", or "seconds"."""
    value: float
    target: float | None
    seconds: float
    other: str = ""
    other_seconds: float | None = None
    error: float | None = None
    """The largest difference from an independent peer's answer, if one can run this case."""
    phase_seconds: dict[str, float] = {}
    shares: dict[str, dict] = {}

    @property
    def met(self) -> bool:
        if self.target is None:
            return True
        return self.value >= self.target if self.kind == "speedup" else self.value <= self.target

    def __str__(self) -> str:
        unit = {"speedup": "x faster", "slowdown": "x as long", "seconds": "s"}[self.kind]
        parts = [f"{self.name:34} {self.value:7.3g} {unit:9}"]
        parts.append(f"target {self.target or '-':<4} {'' if self.met else 'MISSED':6}")
        if self.other:
            parts.append(f"{self.seconds:.3g} s against {self.other_seconds:.3g} s ({self.other})")
        parts.append("no peer" if self.error is None else f"error {self.error:.0e}")
        phases = [
            f"{phase} {seconds:.3g} s"
            + "".join(
                f", {share:.0%} of {name}" for name, share in self.shares.get(phase, {}).items()
            )
            for phase, seconds in self.phase_seconds.items()
            if seconds >= 0.01 * self.seconds
        ]
        return " ".join(parts) + ("\n    " + "; ".join(phases) if phases else "")


class Report(Struct):
    cores: int
    limits: Limits
    results: list[Result]


class WrongAnswer(Exception):
    pass


def measure(bench: Bench, name: str, case: Case) -> Result:
    if isinstance(case, Deadline) and case.what == "plan":
        seconds, _ = bench.plan(case.job)
        return Result(name, "seconds", seconds, case.target, seconds)
    own, error = _checked(bench, case.job)
    if isinstance(case, Speedup):
        peers = [bench.peer(peer, case.job) for peer in case.peers]
        for peer in peers:
            _difference(name, own, peer)
        other = min(peers, key=lambda timing: timing.seconds)
        kind, value, label = "speedup", other.seconds / own.seconds, other.tool
    elif isinstance(case, Slowdown):
        other, _ = _checked(bench, case.baseline)
        if case.job.original == case.baseline.original:
            _difference(name, own, other)
        kind, value, label = "slowdown", own.seconds / other.seconds, case.baseline.workload
    else:
        seconds = own.seconds if case.what == "step" else own.first_step_seconds
        phases = own.phase_seconds if case.what == "step" else {}
        return Result(
            name, "seconds", seconds, case.target, seconds, error=error, phase_seconds=phases
        )
    return Result(
        name, kind, value, case.target, own.seconds, label, other.seconds, error, own.phase_seconds
    )


def _checked(bench: Bench, job: Job) -> tuple[Timing, float | None]:
    own = bench.own(job)
    if job.checker is None:
        return own, None
    return own, _difference(
        job.workload, own, bench.peer_on(job.checker, job.original, bench.thread_counts(job)[0])
    )


def _difference(name: str, own: Timing, other: Timing) -> float:
    difference = float(abs(np.subtract(own.answer, other.answer)).max())
    single = other.tool.startswith("qsim")
    if not difference <= (_SINGLE_PRECISION * max(map(abs, own.answer)) if single else _TOLERANCE):
        raise WrongAnswer(f"{name}: qshard's answer is {difference:.1e} from that of {other.tool}")
    return difference
