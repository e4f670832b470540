"""Estimates how far a rank has got with a request, from the phases that it has entered.

A phase is expected to compute and send what it did last time. The first time, the forecast stands
in, scaled by how the phases so far compare with theirs. Say forward, Hamiltonian and backward are
forecast to compute for 1, 2 and 3 s, forward took 2 s, and the Hamiltonian has computed for 1 s.
Then 3 + 6 s of computing are left. If 2 of 10 GB have taken 20 s, 80 s of exchange are left too.
"""

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import cached_property
from itertools import pairwise
from typing import NamedTuple

from msgspec import UNSET

from qshard.optimizers.settings import needs_gradient, needs_metric
from qshard.placement.moves import Action, Remap
from qshard.placement.timing import Workload
from qshard.placement.traffic import Traffic
from qshard.progress import Progress
from qshard.rank.program import Program
from qshard.rank.queries import DensityMatrices, Expectations
from qshard.rank.requests import Evaluate, Operate, Prepare, Request, Step
from qshard.state.slices import Slice

PHASES = "forward", "save", "hamiltonian", "backward", "observables", "density matrices"
"""As users are told."""

_SAVE_NANOSECONDS = 16.0
"""For one double."""
_DENSITY_NANOSECONDS = 0.01
"""For one double of a full vector and one element of the two-particle matrix."""
_TRUST_IN_FORECAST = 0.02
"""Once this share of a request is done, its measured pace counts as much as the forecast."""
_TRUST_IN_FORECAST_RATE, _TRUST_IN_LAST_RATE = 0.005, 0.25
"""The same for the share of its bytes, and the rate at which they go."""
_GUESSED_BYTES_PER_S = 1e9
_OVERRUN = 1.1
"""A phase that is late is expected to take this many times what it has taken."""


class Usage(NamedTuple):
    """What a rank has spent up to a moment, or in a phase."""

    compute_s: float
    exchange_s: float
    bytes_sent: float
    saved_bytes: float = 0
    """The part of those that the packer kept off the wire."""

    def since(self, earlier: "Usage") -> "Usage":
        return Usage(*(now - then for now, then in zip(self, earlier, strict=True)))

    def carried(self, bytes_sent: float) -> float:
        """Return what the packer would leave of so many bytes, if they were like these."""
        return bytes_sent * (1 - self.saved_bytes / max(self.bytes_sent, 1))


class Timeline:
    """The usage at which each phase of the current request began. Any thread may read it.

    `exchanged` gives the seconds that the rank has spent in exchange, and its counts of bytes.
    """

    def __init__(self, rank: int, exchanged: Callable[[], tuple[float, ...]]) -> None:
        self.rank, self._exchanged = rank, exchanged
        self.entered: list[tuple[str, Usage]] = []
        self.phase_s: float | None = None
        """How long the last of them will compute, if its own pace shows that."""
        self.requests = 0
        self.passes: dict[tuple[str, Action], tuple[float, float]] = {}
        """Over all requests: how often each range of a phase has run, and its computing time."""

    def now(self) -> Usage:
        exchange_s, *counts = self._exchanged()
        return Usage(time.monotonic() - exchange_s, exchange_s, *counts)

    def enter(self, phase: str) -> None:
        self.entered.append((phase, self.now()))
        self.phase_s = None

    @contextmanager
    def computing(self, phase: str, run: Action, part: Slice) -> Iterator[None]:
        began_s = self.now().compute_s
        yield
        times, seconds = self.passes.get((phase, run), (0.0, 0.0))
        self.passes[phase, run] = times + 0.5**part.bits, seconds + self.now().compute_s - began_s

    def mark(self, share: float) -> None:
        """Note that so much of the current phase is done."""
        if self.entered:
            self.phase_s = self.now().since(self.entered[-1][1]).compute_s / share


class ProgressEstimator:
    """One rank's. The thread that works calls `begin` and `end`, and another one `estimate`."""

    def __init__(self, program: Program, timeline: Timeline, threads: int) -> None:
        self._program, self._timeline, self._threads = program, timeline, threads
        self._request: Request | None = None
        self._measured: dict[str, Usage] = {}
        self._share = 0.0

    def begin(self, request: Request) -> None:
        self._timeline.entered, self._share, self._request = [], 0.0, request
        self._timeline.requests += 1

    def end(self) -> None:
        request, self._request = self._request, None
        if request and self._forward_span(request) == (0, 1) and not _is_trial_stage(request):
            moments = [*self._timeline.entered, ("", self._timeline.now())]
            self._measured |= {name: b.since(a) for (name, a), (_, b) in pairwise(moments)}

    def estimate(self, least_s: float) -> Progress | None:
        """Estimate the progress of a request that has run for `least_s`. Its share never falls."""
        request, entered, now = self._request, [*self._timeline.entered], self._timeline.now()
        if request is None or not entered:
            return None
        (phase, began), phases = entered[-1], self._phases_of(request)
        whole, inside = now.since(entered[0][1]), now.since(began)
        if (spent_s := whole.compute_s + whole.exchange_s) < least_s:
            return None
        step = request.step if isinstance(request, Step | Operate) else 0
        if phase not in phases:
            return Progress(self._label(phase), step=step)
        start, stop = self._forward_span(request)
        is_measured = self._measured.keys() >= set(phases)
        sweeps = [place for place, name in enumerate(phases) if name == "forward"]
        begun = sum(name == "forward" for name, _ in entered)
        known = self._measured if is_measured else self._forecast
        # Targets and second evaluations take forward sweeps that are not in the list.
        first = max((place for place in sweeps[:begun] if phase in phases[place:]), default=0)
        index = phases.index(phase, first)
        expected = [
            Usage(*(each * (stop - start if name == "forward" else 1) for each in known[name]))
            for name in phases
        ]
        trust = _TRUST_IN_LAST_RATE if is_measured else _TRUST_IN_FORECAST_RATE
        total_s = (
            spent_s
            + self._compute_left_s(expected, index, whole, inside, phase == "save")
            + _exchange_left_s(expected, index, whole, inside, trust)
        )
        share = start + (stop - start) * spent_s / total_s
        left_s = total_s * (1 - share) / (stop - start)
        if self._timeline.entered[:1] == entered[:1]:  # No other request has begun meanwhile.
            self._share = share = max(share, self._share)
        return Progress(self._label(phase), share, left_s, step)

    def _compute_left_s(
        self, usages: list[Usage], index: int, whole: Usage, inside: Usage, is_saving: bool
    ) -> float:
        expected = [each.compute_s for each in usages]
        before_s = whole.compute_s - inside.compute_s
        prior = _TRUST_IN_FORECAST * sum(expected) + 1e-9
        scale = (before_s + prior) / (sum(expected[:index]) + prior)
        phase_s = self._timeline.phase_s or scale * expected[index]
        phase_s = max(phase_s, _OVERRUN * inside.compute_s)
        scale = (before_s + phase_s + prior) / (sum(expected[: index + 1]) + prior)
        return phase_s - inside.compute_s + sum(expected[index + 1 :]) * (1 if is_saving else scale)

    def _phases_of(self, request: Request) -> list[str]:
        plan, relaxes = self._program.plan, bool(self._program.plan.relaxation)
        saves = ["save"] if isinstance(request, Step | Prepare) and request.save_as else []
        if _is_trial_stage(request):
            return []
        if isinstance(request, Prepare) and not request.repeats:
            measures = any(isinstance(q, Expectations | DensityMatrices) for q in request.queries)
            return ["forward", *saves, *plan.analysis * measures]
        if isinstance(request, Step):
            has_adjoint = needs_gradient(request.optimizer)
        elif isinstance(request, Evaluate):
            has_adjoint = request.gradient or request.variance
        elif isinstance(request, Prepare):
            has_adjoint, relaxes = request.repeats == "gradient", False
        else:
            return ["hamiltonian"] if plan.search else []
        if _takes_products(request):
            return []
        if plan.loss and has_adjoint:
            again = ["forward", "basis"] * plan.loss.has_variance
            return ["forward", *saves, "basis", "hamiltonian", *again, "backward"]
        has_gradient = request.gradient if isinstance(request, Evaluate) else has_adjoint
        singles = ["singles"] if (has_gradient and plan.shape.is_half) or relaxes else []
        relaxing = []
        if relaxes and plan.starts:
            relaxing, singles = ["forward", "basis", "singles"] * plan.state_count, []
        measuring = ["basis", *singles, "hamiltonian", *(["backward"] if has_adjoint else [])]
        last = [*measuring, *saves] if plan.whole else [*saves, *measuring]
        return [*relaxing, *["forward", *measuring] * (plan.state_count - 1), "forward", *last]

    def _forward_span(self, request: Request) -> tuple[float, float]:
        """A simulation that saves its stages is many requests, which count as one."""
        passes = len(self._program.plan.phases["forward"].passes)
        if not isinstance(request, Prepare) or request.start_pass >= passes:
            return 0, 1
        return request.start_pass / passes, (request.stop_pass or passes) / passes

    def _label(self, phase: str) -> str:
        if phase in PHASES:
            return phase
        if self._program.plan.phases[phase].kind == "gates" and self._program.plan.rests:
            return "forward"
        if self._program.plan.phases[phase].kind == "density":
            return "density matrices"
        return "hamiltonian" if phase == "basis" else "observables"

    @cached_property
    def _forecast(self) -> dict[str, Usage]:
        plan, placement = self._program.plan, self._program.placement
        workload, doubles = Workload(plan, placement.ownership), placement.ownership.most_doubles
        traffic, rank = Traffic(placement.ownership), self._timeline.rank
        usages = {"save": Usage(1e-9 * _SAVE_NANOSECONDS * doubles, 0, 0)}
        for name, placed in placement.in_a_step(plan).items():
            phase = plan.phases[name]
            local = (each for each in placed.actions if not isinstance(each, Remap))
            nanoseconds = sum(workload.nanoseconds(each, phase) for each in local)
            if phase.kind == "density" and not plan.shape.sector:
                nanoseconds += _DENSITY_NANOSECONDS * (plan.qubits // 2) ** 4
            sent = saved = 0.0
            for action in placed.counted_actions:
                for each in traffic.transmissions(action, phase):
                    own = 8 * doubles * float(each.volumes[rank])
                    sent, saved = sent + own, saved + own * (1 - each.share)
            compute_s = 1e-9 * nanoseconds * doubles / self._threads
            usages[name] = Usage(compute_s, sent / _GUESSED_BYTES_PER_S, sent, saved)
        return usages


def _exchange_left_s(
    expected: list[Usage], index: int, whole: Usage, inside: Usage, trust: float
) -> float:
    """The bytes still to send, at the rate so far. `trust` weighs the expected rate.

    Each phase's bytes count by what the packer is expected to leave of them.
    """
    before, own, after, total = map(
        _sum_of, (expected[:index], [expected[index]], expected[index + 1 :], expected)
    )
    left = own.carried(max(0, own.bytes_sent - inside.bytes_sent)) + after.carried(after.bytes_sent)
    sent = before.carried(whole.bytes_sent - inside.bytes_sent) + own.carried(inside.bytes_sent)
    seconds = whole.exchange_s + trust * total.exchange_s
    return float(left and left * seconds / (sent + trust * total.carried(total.bytes_sent)))


def _sum_of(usages: list[Usage]) -> Usage:
    return Usage(*map(sum, zip(Usage(0, 0, 0), *usages, strict=True)))


def _takes_products(request: Request) -> bool:
    """Nobody knows beforehand how many sweeps the products with the metric will take."""
    if isinstance(request, Step):
        return needs_metric(request.optimizer)
    return isinstance(request, Evaluate) and request.directions is not UNSET


def _is_trial_stage(request: Request) -> bool:
    """Whether this is a trial stage.

    That is no share of the simulation, and its time says nothing of the whole circuit's.
    """
    return isinstance(request, Prepare) and request.repeats == "stage"
