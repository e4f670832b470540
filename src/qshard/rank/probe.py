"""Times a rank's arithmetic, and then the data path between machines. All ranks do so at once."""

import math
import ssl
import time
import timeit
from collections import Counter, deque
from collections.abc import Callable, Iterator
from dataclasses import replace
from functools import partial
from itertools import cycle
from statistics import fmean, median
from typing import NamedTuple

import numpy as np

from qshard import codec
from qshard.arithmetic.plan import Plan
from qshard.arrays import Floats, Ints
from qshard.exchange.mesh import Mesh
from qshard.exchange.primitive import addresses_of
from qshard.exchange.shuffle import shuffle
from qshard.forecast.hardware import SMALL_MESSAGE_BYTES, Hardware
from qshard.forecast.measured import RankProbe, Speeds
from qshard.kernels.state.sums import clear
from qshard.kernels.team import allocate
from qshard.numerics.exact import zero_sums
from qshard.placement.moves import PassRange, Shuffle
from qshard.placement.passes.row import single_passes
from qshard.placement.placement import place
from qshard.placement.rates import NANOSECONDS
from qshard.placement.timing import Workload
from qshard.placement.traffic import Traffic
from qshard.rank.program import Program
from qshard.rank.requests import Probe
from qshard.rank.state import LocalState
from qshard.state.layout import bits_of
from qshard.state.slices import WHOLE

_CORES, _LARGE, _SMALL, _EMPTY = 0.25, 0.45, 0.25, 0.025
"""Shares of the probe's time: for passes, and for messages by size. The last is spent twice."""
_FEW_PEERS, _MOST_GROUPINGS = 0.8, 4
"""Rounds with three peers send this share of a large round in all, over so many groupings."""
_WARM_UP = 1 / 3
"""Of the time for one size of messages."""
_PEERS_PER_SECOND = 16
"""Of the probe's time. A short probe cannot open a link to every rank."""
_FIRST_DOUBLES, _MACHINE_DOUBLES = 1 << 14, 1 << 22
"""What a rank sends in the first round, and the size of a machine's buffers."""
_PIECE_DOUBLES = 1 << 17
"""A piece for one peer may always be so large."""
_PIECES_IN_FLIGHT = 4
_GROWTH = 4
_LONG_PASS_S = 5.0
_SHORT_PASS_S = 2e-4
"""Timing a pass that is forecast to take less would mostly time the call that runs it."""
_FEWEST_DOUBLES = 8
_ROUND_TRIPS = 8
_SAMPLED_AT = 1 / 2, 1 / 4, 3 / 4, 1 / 8, 5 / 8, 3 / 8, 7 / 8
"""The passes that are timed are those under way after these shares of a step's arithmetic."""


class _Timing(NamedTuple):
    """Means for one round."""

    seconds: float
    """Of the slowest rank."""
    own_s: float
    core_s: float
    tcp_bytes: float


def probe(state: LocalState, request: Probe) -> Floats:
    """A `RankProbe` for each rank. The vectors are overwritten."""
    mesh, seconds = state.mesh, _CORES * request.seconds
    if request.plan:
        speed = _core_speed(state, codec.decode(request.plan, Plan), seconds)
    else:
        speed = _speed_at_own_passes(state, seconds)
    row = RankProbe(mesh.machines[mesh.rank], speed, state.team.size)
    if mesh.exchanger.tcp:
        major, minor, *_ = ssl.OPENSSL_VERSION_INFO
        row = row._replace(openssl_major=major, openssl_minor=minor)
        row = _with_network(row, state, request.seconds, is_thorough=bool(request.plan))
    return _gathered(mesh, row)


def _gathered(mesh: Mesh, row: RankProbe) -> Floats:
    rows = mesh.all_gather(np.array(row, float).tobytes())
    return np.frombuffer(b"".join(rows)).reshape(mesh.ranks, -1).copy()


def _core_speed(state: LocalState, plan: Plan, seconds: float) -> float:
    """The rank runs steps of a one-rank plan alone, so it waits for nothing."""
    placement = place(plan, 1)
    program, doubles = Program(plan, placement), placement.ownership.most_doubles
    assert state.work.lam is not None
    vectors = state.work.psi[:doubles], state.work.lam[:doubles]
    angles = program.tape.values(np.linspace(0.1, 1, plan.parameter_count))
    work = replace(state.work, psi=vectors[0], lam=vectors[1], first_index=0, overflow=None, rank=0)
    work = replace(work, angles=angles, angle_sums=zero_sums(len(angles)))
    phases = {name: placement.phases[name] for name in plan.chains[0]}
    state.team.scratch(program.scratch_doubles)

    def step_s() -> float:
        work.psi[:] = 0
        work.psi[bits_of(plan.phases["forward"].basis_state, placement.start_layout)] = 1
        began = time.perf_counter()
        for name, placed in phases.items():
            for action in placed.actions:
                match action:
                    case PassRange(start, stop):
                        program.sweeps[name].run(work, slice(start, stop))
                    case Shuffle(before, after, count):
                        shuffle(vectors[:count], before, after, plan.shape.axes, work.team, WHOLE)
        return time.perf_counter() - began

    step_s()  # It touches the scratch memory for the first time.
    state.mesh.all_gather(b"")
    times = [step_s()]
    while sum(times) < seconds:
        times.append(step_s())
    forecast_s = 1e-9 * Workload(plan, placement.ownership).nanoseconds_of(phases)
    return forecast_s * len(times) / sum(times)


def _speed_at_own_passes(state: LocalState, seconds: float) -> float:
    """Time a few of the job's passes on made-up amplitudes. If none tells, cores count as 1."""
    passes = list(_local_passes(state))
    longest_s = max(seconds, _LONG_PASS_S) * state.team.size  # One pass may be all of H psi.
    passes = [timed for timed in passes if timed[-1] <= longest_s] or passes
    ends = np.cumsum([forecast_s for _, _, forecast_s in passes])
    vectors = [each for each in (state.work.psi, state.work.lam) if each is not None]
    for vector in vectors:
        vector[:] = 1 / state.ownership.stored_doubles
    state.mesh.all_gather(b"")
    slowness, deadline = [], time.perf_counter() + seconds
    for share in _SAMPLED_AT if passes else ():
        name, one, forecast_s = passes[int(ends.searchsorted(share * ends[-1]))]
        run = partial(state.program.sweeps[name].run, state.work, slice(one.start, one.stop))
        spent_s = timeit.timeit(run, number=1)
        if spent_s < _LONG_PASS_S:  # It may have touched scratch memory for the first time.
            spent_s = min(spent_s, timeit.timeit(run, number=1))
        if forecast_s >= _SHORT_PASS_S:
            slowness.append(spent_s / forecast_s)
        if time.perf_counter() > deadline:
            break
    for vector in vectors:
        state.scan(clear, vector)  # Padding must be zero, and no pass writes there.
    state.forget_copies()  # Only all passes of a visit together leave their sums at zero.
    state.mesh.step = 0  # A pass may count an exchange without peers, and chunks carry that count.
    return 1 / fmean(slowness) if slowness else state.team.size


def _local_passes(state: LocalState) -> Iterator[tuple[str, PassRange, float]]:
    """List the passes that need no other rank, with their phases and forecast core-seconds."""
    plan, ownership = state.program.plan, state.ownership
    workload, traffic = Workload(plan, ownership), Traffic(ownership)
    for name in (name for name in plan.chains[0] if plan.phases[name].kind != "density"):
        phase, actions = plan.phases[name], state.program.placement.phases[name].actions
        for run in (each for each in actions if isinstance(each, PassRange)):
            for one in single_passes(run, phase):
                counts = workload.of_action(one, phase)
                own_ns = sum(NANOSECONDS[kind] * each[state.mesh.rank] for kind, each in counts)
                if own_ns and not any(traffic.transmissions(one, phase)):
                    yield name, one, 1e-9 * own_ns


class _AllToAll:
    """Rounds that are like a remap: with peers in its order, and in pieces that follow on."""

    def __init__(self, state: LocalState, most_peers: int) -> None:
        mesh, self._exchange = state.mesh, state.work.exchange_buffers
        farthest = (1 << (mesh.ranks - 1).bit_length()) - 1
        distances = set(np.linspace(farthest, 1, min(farthest, most_peers)).astype(int).tolist())
        ranks = (rank for each in distances if (rank := mesh.rank ^ each) < mesh.ranks)
        self.peers = [rank for rank in ranks if mesh.machines[rank] != mesh.machines[mesh.rank]]
        self._parts = len(distances)
        most = _MACHINE_DOUBLES // max(Counter(mesh.machines).values())
        piece = max(_PIECE_DOUBLES, most // self._parts)
        self._buffers = allocate(piece * (1 + max(1, most // piece))).reshape(-1, piece)
        self._buffers[:] = 1 / 3  # Zeros would not be sent.
        self._buffers[:, ::2] = 1e-30  # Round values, and values of one size, would be packed.
        assert state.work.exchange_rectangles
        self._exchange_rectangles, self._rank = state.work.exchange_rectangles, mesh.rank
        self._ranks = mesh.ranks

    def run(self, doubles: float, is_small: bool = False) -> None:
        """Send so many doubles from each rank, if it has a peer at every distance."""
        for_each = max(_FEWEST_DOUBLES, int(doubles) // self._parts)
        pieces = -(-for_each // (SMALL_MESSAGE_BYTES // 8 if is_small else self._buffers.shape[1]))
        sent, *received = self._buffers[:, : for_each // pieces]
        parcels = dict.fromkeys(self.peers, sent), dict(zip(self.peers, cycle(received)))
        _in_pieces(partial(self._exchange, *parcels, in_background=pieces > 1), pieces)

    def run_with_few(self, low_bit: int, doubles: float) -> None:
        """Send so many as a remap does that swaps this bit of the ranks' numbers and the next."""
        peers = [each for k in (1, 2, 3) if (each := self._rank ^ k << low_bit) < self._ranks]
        for_each = max(_FEWEST_DOUBLES, int(doubles) // 3)
        pieces = -(-for_each // self._buffers.shape[1])
        size, (sent, *received) = for_each // pieces, addresses_of(list(self._buffers)).tolist()

        def rectangles(addresses: list[int]) -> Ints:
            rows = [(*pair, 1, size, size) for pair in zip(peers, cycle(addresses))]
            return np.array(rows, np.int64).reshape(-1, 5)

        parcels = rectangles([sent]), rectangles(received)
        _in_pieces(partial(self._exchange_rectangles, *parcels, 3 * size), pieces)


def _in_pieces(start: Callable[[], Callable[[], None]], pieces: int) -> None:
    finishers: deque[Callable[[], None]] = deque()
    for _ in range(pieces):
        finishers.append(start())
        if len(finishers) > _PIECES_IN_FLIGHT:
            finishers.popleft()()
    for finish in finishers:
        finish()


def _with_network(
    row: RankProbe, state: LocalState, seconds: float, *, is_thorough: bool
) -> RankProbe:
    mesh, rounds = state.mesh, _AllToAll(state, math.ceil(_PEERS_PER_SECOND * max(1, seconds)))
    assert mesh.links
    mesh.limit_in_flight(None)  # The limit would hide the losses that call for it.
    rounds.run(0)  # It opens the links.
    large, doubles = _long_round(state, rounds.run, _FIRST_DOUBLES, _LARGE * seconds)
    if is_thorough and _finds_slow_pairs(state):  # Steps will give those more flows.
        large = _repeat(state, partial(rounds.run, doubles), 0)
    run_small = partial(rounds.run, is_small=True)
    small, few_doubles = _long_round(state, run_small, doubles / _GROWTH**3, _SMALL * seconds)
    empty = _repeat(state, partial(rounds.run, 0), _EMPTY * seconds, _ROUND_TRIPS)
    gather = _repeat(state, partial(mesh.all_gather, b""), _EMPTY * seconds, _ROUND_TRIPS)
    row = _with_rounds(row, large, small)._replace(
        message_core_s=empty.core_s / max(1, len(rounds.peers)),
        round_trip_s=gather.seconds / (len(set(mesh.machines)) - 1).bit_length(),
        lost_share=mesh.links.lost_share(),
    )
    speeds = Speeds.of([RankProbe(*found) for found in _gathered(mesh, row).tolist()], 1, median)
    if speeds and (limit_bytes := speeds.applied_to(Hardware()).costs.in_flight_bytes):
        mesh.limit_in_flight(limit_bytes)  # Steps will have this limit, and lose no packets.
        large = _repeat(state, partial(rounds.run, doubles), 0)
        row = _with_rounds(row, large, _repeat(state, partial(run_small, few_doubles), 0))
    if is_thorough:
        row = _with_few_peers(row, state, rounds, _FEW_PEERS * doubles)
    threads = [RankProbe(*found).threads for found in _gathered(mesh, row).tolist()]
    if min(threads) < (most := max(threads)):
        rounds.peers = [peer for peer in rounds.peers if threads[peer] == row.threads == most]
        apart = _repeat(state, partial(rounds.run, doubles), 0)
        row = row._replace(bytes_per_s_among_largest=apart.tcp_bytes / apart.own_s)
    mesh.limit_in_flight(state.program.placement.costs.in_flight_bytes)
    return row


def _finds_slow_pairs(state: LocalState) -> bool:
    """Take a survey of the links, and tell whether any rank has a slow peer."""
    exchanger = state.mesh.exchanger
    assert exchanger.tcp
    exchanger.take_survey(state.team, exchanger.tcp)
    return any(state.mesh.all_gather(bytes(len(exchanger.survey.slow_peers))))


def _with_few_peers(
    row: RankProbe, state: LocalState, rounds: _AllToAll, doubles: float
) -> RankProbe:
    """Time rounds in groups of four machines, where no other peer fills a slow pair's gaps.

    Each grouping runs twice, since a step gives more flows to the pairs that it has found slow.
    """
    mesh = state.mesh
    within = (max(Counter(mesh.machines).values()) - 1).bit_length()
    bits = (mesh.ranks - 1).bit_length()
    if bits - within <= 2:
        return row
    lows = [max(low, within) for low in range(bits - 2, within - 2, -2)][:_MOST_GROUPINGS]
    timings = []
    for low in lows:
        run = partial(rounds.run_with_few, low, doubles / len(lows) / 2)
        _repeat(state, run, 0)
        _finds_slow_pairs(state)
        timings.append(_repeat(state, run, 0))
    total = _Timing(*map(sum, zip(*timings, strict=True)))
    return row._replace(few_peers_bytes=total.tcp_bytes, few_peers_s=total.seconds)


def _with_rounds(row: RankProbe, large: _Timing, small: _Timing) -> RankProbe:
    return row._replace(
        round_bytes=large.tcp_bytes,
        round_s=large.own_s,
        round_core_s=large.core_s,
        small_round_bytes=small.tcp_bytes,
        small_round_s=small.own_s,
    )


def _long_round(
    state: LocalState, run: Callable[[float], None], doubles: float, seconds: float
) -> tuple[_Timing, float]:
    """One that is long beside the stalls of single links, with its size.

    The rounds before it find that size, starting from `doubles`, and take TCP past its slow start.
    """
    warm_up_s, long_s = _WARM_UP * seconds, (1 - _WARM_UP) * seconds
    per_s = spent_s = 0.0
    while True:
        found = _repeat(state, partial(run, doubles), 0)
        if spent_s >= warm_up_s and found.seconds >= long_s * 2 / 3:
            return found, doubles
        per_s, spent_s = max(per_s, doubles / found.seconds), spent_s + found.seconds
        growing = min(_GROWTH * doubles, per_s * warm_up_s / 2)
        doubles = max(doubles, per_s * long_s if spent_s >= warm_up_s else growing)


def _repeat(
    state: LocalState, call: Callable[[], object], seconds: float, batch: int = 1
) -> _Timing:
    """Time a call until the slowest rank has spent `seconds` in it.

    Ranks wait for each other after a batch.
    """
    mesh, tcp = state.mesh, state.mesh.exchanger.tcp
    assert tcp
    mesh.all_gather(b"")
    rounds, spent_s, own_s, core_s, bytes_before = 0, 0.0, 0.0, 0.0, tcp.bytes_sent
    while not rounds or spent_s < seconds:
        began = time.perf_counter(), time.process_time()
        for _ in range(batch):
            call()
        batch_s, rounds = np.array(time.perf_counter() - began[0]), rounds + batch
        own_s, core_s = own_s + float(batch_s), core_s + time.process_time() - began[1]
        spent_s += float(np.frombuffer(b"".join(mesh.all_gather(batch_s.tobytes()))).max())
    totals = spent_s, own_s, core_s, tcp.bytes_sent - bytes_before
    return _Timing(*(each / rounds for each in totals))
