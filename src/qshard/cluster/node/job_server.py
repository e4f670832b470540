"""A job server builds one job's tables, then forks the job's ranks, which share them.

It has one thread, so forking is safe. It sends `Halt` whenever it is left without ranks.

New processes take far longer than a small plan does. So between two small plans the ranks are
*kept*, and each builds the next plan's tables for itself.
"""

import io
import logging
import mmap
import selectors
import socket
import time
from functools import lru_cache, partial

import msgspec
import numpy as np
from msgspec.structs import replace

from qshard import codec
from qshard.arithmetic.plan import ARITHMETIC_VERSION, Plan
from qshard.arithmetic.retired import has_retired_passes
from qshard.cluster.node.failure_report import failure_of
from qshard.cluster.node.large_kernels import unused_kernels
from qshard.cluster.node.pause_gate import PauseGate
from qshard.cluster.node.pipe import Pipe
from qshard.cluster.node.rank_loop import RankSetup, addresses_in
from qshard.cluster.node.ranks import SIGNAL_POLL_S, LocalRanks
from qshard.cluster.node.settings import NodeSettings
from qshard.cluster.node.shared_progress import SharedProgress
from qshard.cluster.protocol import orders
from qshard.errors import AttemptError, InputError
from qshard.exchange import arena
from qshard.exchange.fabric import Address, Fabric
from qshard.faults import fault_point
from qshard.forecast.fitting import place_on, shares_of
from qshard.forecast.hardware import Hardware
from qshard.forecast.memory import Memory
from qshard.forecast.step_time import step_time
from qshard.memory_file import open_memory_file
from qshard.numerics.checksums import used_tables_are_intact
from qshard.numerics.jit import load_entries
from qshard.placement.placement import Placement, cost, place, place_again
from qshard.placement.spare import useful_spare_bytes, with_spare
from qshard.rank.program import Program
from qshard.state.ownership import Ownership

_MOST_SMALL_STATE_BYTES = 64 << 20
_MOST_SMALL_PLAN_BYTES = 2 << 20
"""For all ranks together, since kept ranks do not share their tables."""

log = logging.getLogger(__name__)


class JobServer:
    """Carries out one job's orders on one machine, until the agent kills it."""

    def __init__(self, settings: NodeSettings, agent: Pipe[orders.JobOrder]) -> None:
        self._settings = settings
        self._agent = agent
        self._selector = selectors.DefaultSelector()
        self._selector.register(agent.socket, selectors.EVENT_READ)
        self._plan, self._plan_hash = b"", ""
        self._thread_limit = np.frombuffer(mmap.mmap(-1, 8), np.int64)
        self._progress = SharedProgress()
        self._opened: tuple[Fabric, orders.Open] | None = None
        self._ranks: LocalRanks | None = None
        self._is_reusable = False
        self._kept: LocalRanks | None = None
        """Of no job, until the next plan is launched."""
        self._vector_file: io.FileIO | None = None
        """Its pages pass from one epoch's ranks to the next, which are spared their first touch."""
        self._reserved_bytes = 0
        self._failure = orders.Failed(0, "crash", "the job server was restarted")

    def serve(self) -> None:
        tick_s = self._settings.cluster.timeouts.heartbeat_s / 2
        next_tick = 0.0
        while True:
            wait_s = next_tick - time.monotonic()
            if self._ranks and self._ranks.is_interrupted:
                self._ranks.note_signals()
                wait_s = min(wait_s, SIGNAL_POLL_S)
            for key, events in self._selector.select(wait_s):
                if key.data is None:
                    for order in self._agent.read():
                        self._obey(order)
                    break  # The other events may be of ranks that are gone now.
                self._attend_rank(key.data, bool(events & selectors.EVENT_READ))
            if time.monotonic() >= next_tick:
                next_tick = time.monotonic() + tick_s
                self._answer(self._ranks.look(tick_s) if self._ranks else orders.JobActivity())

    def _attend_rank(self, slot: int, has_spoken: bool) -> None:
        """Hear a rank, or else send it more. A kept one speaks only if it has failed."""
        if self._kept and (has_spoken or self._kept.feed(slot)):
            self._end_kept_ranks()
        elif self._ranks and has_spoken:
            for answer in self._ranks.hear(slot):
                self._answer(answer)
        elif self._ranks and (failure := self._ranks.feed(slot)):
            self._answer(failure)

    def _answer(self, answer: orders.NodeAnswer | orders.JobActivity) -> None:
        if isinstance(answer, orders.JobActivity):
            answer = replace(answer, progress=self._progress.read())
        else:
            self._progress.clear()
        self._agent.send(answer)
        if isinstance(answer, orders.Failed):
            self._failure = answer
            if answer.cause in ("corruption", "limit", "resource"):  # The pages may be the cause.
                self._drop_vectors()
            self._end_kept_ranks()
            self._halt()

    def _obey(self, order: orders.JobOrder) -> None:
        if isinstance(order, orders.Halt):
            if not order.keeps_memory:
                self._drop_vectors()
            if not order.is_between_plans:
                self._end_kept_ranks()
            self._halt(order.is_between_plans)
        elif isinstance(order, orders.Load):
            self._plan, self._plan_hash = order.plan, order.plan_hash
        elif isinstance(order, orders.LimitThreads):
            self._thread_limit[0] = order.threads
        else:
            try:
                answer = self._execute(order)
            except Exception as error:
                answer = failure_of(error, order.ticket, "the job server")
            if answer:
                self._answer(answer)

    def _execute(
        self, order: orders.Place | orders.Open | orders.Launch | orders.Work | orders.HandoverOrder
    ) -> orders.NodeAnswer | None:
        if isinstance(order, orders.Place | orders.Open):
            self._end_if_damaged()
        if isinstance(order, orders.Place):
            return self._place(order)
        if isinstance(order, orders.Open):
            return self._open(order)
        if isinstance(order, orders.Launch) and self._opened:
            return self._launch(order, *self._opened)
        if isinstance(order, orders.Work) and self._ranks:
            return self._ranks.give(order)
        if isinstance(order, orders.Hold | orders.PauseAt | orders.RankStage) and self._ranks:
            return self._ranks.begin_stage(order)
        return replace(self._failure, ticket=order.ticket)

    def _end_if_damaged(self) -> None:
        """Tables are built from cached parts, so only a new process is sure to be rid of damage."""
        is_intact = codec.content_hash(self._plan) == self._plan_hash and used_tables_are_intact()
        if not (is_intact and all(each.checksum.is_intact for each in _programs.values())):
            log.warning("a plan or its tables are damaged in memory, so the job server ends")
            raise SystemExit(1)

    def _place(self, order: orders.Place) -> orders.Placed:
        fault_point("job_server.placing")
        plan = _decode_plan(self._plan)
        together = order.ranks_per_machine
        forward, hardware = plan.phases["forward"], Hardware(order.threads, together)
        hardware = order.speeds.applied_to(hardware) if order.speeds else hardware
        placement = _placement_for(plan, order, hardware)
        memory = Memory(plan, placement.ownership, order.threads)
        encoded = codec.encode(placement)
        if self._kept and self._kept.suit(placement.ownership.ranks, order.threads):
            self._prepare_kept_ranks(encoded, placement.ownership)  # While the leader decides.
        return orders.Placed(
            order.ticket,
            encoded,
            placement.ownership.ranks,
            *memory.reserve(together),
            8 * plan.vectors * placement.ownership.stored_doubles,
            plan.shape,
            placement.ownership,
            (*forward.stops, len(forward.passes)),
            cost(plan, placement, ranks_per_machine=together),
            sum(step_time(plan, placement, hardware)) if order.forecast else 0.0,
            shares_of(memory, order.hosts),
            useful_spare_bytes(plan, placement),
        )

    def _open(self, order: orders.Open) -> orders.Opened:
        if order.memory_bytes < self._reserved_bytes:  # The rest may be another job's now.
            self._drop_vectors()
        self._reserved_bytes = order.memory_bytes
        self._halt()
        fault_point("job_server.open")
        plan, placement = _decode_plan(self._plan), _decode_placement(order.placement)
        ownership = placement.ownership
        if order.spare_bytes:
            placement = with_spare(plan, placement, order.spare_bytes)
            order = replace(order, placement=codec.encode(placement), spare_bytes=0)
        self._is_reusable = order.count == ownership.ranks and self._is_small(ownership)
        unused = unused_kernels(plan, ownership.ranks)
        tell = partial(self._agent.send, orders.Compiling())
        has_new_kernels = load_entries(unused, tell, self._settings.most_compilers)
        suitable = self._is_reusable and self._kept and self._kept.suit(order.count, order.threads)
        if has_new_kernels or not suitable:
            self._end_kept_ranks()
        self._prepare_kept_ranks(order.placement, ownership)
        if not self._kept:
            _build_program(self._plan, order.placement)
            self._end_if_damaged()  # The plan has waited for the compiler.
        bind, ports = self._settings.cluster.listen, self._settings.rank_ports
        is_alone = self._settings.private and order.count == 1
        if self._vector_file is None and not is_alone and arena.is_supported():
            self._vector_file = open_memory_file()
        fabric = Fabric(order.count, bind, order.address, ports, order.threads, self._vector_file)
        self._opened = fabric, order
        return orders.Opened(order.ticket, codec.encode(fabric.addresses))

    def _launch(
        self, order: orders.Launch, fabric: Fabric, opened: orders.Open
    ) -> orders.Launched | orders.Failed:
        self._is_reusable &= order.transport == "auto" or opened.count == 1
        if self._kept and self._is_reusable:
            self._ranks, self._kept = self._kept, None
            if failure := self._ranks.relaunch(order):
                return replace(failure, ticket=order.ticket)
        else:
            self._end_kept_ranks()
            self._fork_ranks(order, fabric, opened)
        assert self._ranks
        fabric.close()
        self._opened = None
        return orders.Launched(order.ticket, self._ranks.pids, self._is_reusable)

    def _fork_ranks(self, order: orders.Launch, fabric: Fabric, opened: orders.Open) -> None:
        addresses = addresses_in(order)
        for rank in order.probes:
            _probe(rank, addresses[rank], self._settings.cluster.timeouts.silence_s / 3)
        heard_at = np.frombuffer(mmap.mmap(-1, 8 * opened.count * len(order.addresses)))
        heard_at.fill(-np.inf)
        setup = RankSetup(
            self._settings,
            order,
            _build_program(self._plan, opened.placement),
            self._plan_hash,
            fabric,
            addresses,
            opened.threads,
            self._thread_limit,
            self._progress,
            heard_at.reshape(opened.count, -1),
            PauseGate(opened.count),
        )
        self._ranks = LocalRanks(setup, opened.count, self._selector)
        self._ranks.fork(inherited=self._agent.socket)

    def _drop_vectors(self) -> None:
        if self._vector_file:
            self._vector_file.close()
        self._vector_file = None

    def _halt(self, may_keep_ranks: bool = False) -> None:
        if not (self._ranks or self._opened):
            return
        if self._ranks and may_keep_ranks and self._is_reusable and self._ranks.is_idle:
            self._kept = self._ranks
        elif self._ranks:
            self._ranks.kill()
        self._progress.clear()
        if self._opened:
            self._opened[0].close()
        self._ranks = self._opened = None
        self._agent.send(orders.Halt())

    def _is_small(self, ownership: Ownership) -> bool:
        state_bytes = 8 * _decode_plan(self._plan).vectors * ownership.stored_doubles
        is_short = ownership.ranks * len(self._plan) <= _MOST_SMALL_PLAN_BYTES
        return is_short and state_bytes <= _MOST_SMALL_STATE_BYTES

    def _prepare_kept_ranks(self, placement: bytes, ownership: Ownership) -> None:
        order = orders.NextPlan(self._plan, placement, self._plan_hash)
        if self._kept and (not self._is_small(ownership) or self._kept.prepare(order)):
            self._end_kept_ranks()

    def _end_kept_ranks(self) -> None:
        if self._kept:
            self._kept.kill()
        self._kept = None


def _probe(rank: int, address: Address, timeout_s: float) -> None:
    """Raise if the link to a rank is still cut.

    Between epochs the network is idle, so a cut shows much sooner than during a step.
    """
    try:
        socket.create_connection((address.host, address.port), timeout_s).close()
    except OSError as error:
        raise AttemptError(f"the link to rank {rank} is still cut: {error}", (rank,)) from error


@lru_cache(maxsize=1)
def _decode_plan(encoded: bytes) -> Plan:
    if has_retired_passes(encoded):
        raise InputError(
            "this run was planned for kernels that quicker ones have replaced. Go on with "
            "qshard resume --replan, which keeps its history, optimizer state and settings"
        )
    try:
        plan = codec.decode(encoded, Plan)
    except msgspec.DecodeError as error:
        raise InputError(
            f"this node cannot read the plan ({error}). Check that the circuit and the operators "
            "hold real numbers, and that all machines have one release"
        ) from error
    if plan.arithmetic_version != ARITHMETIC_VERSION:
        raise InputError(
            f"the plan is for arithmetic {plan.arithmetic_version}, and this node has "
            f"{ARITHMETIC_VERSION}. Install one release everywhere, then use resume --replan"
        )
    return plan


@lru_cache(maxsize=1)
def _decode_placement(encoded: bytes) -> Placement:
    return codec.decode(encoded, Placement)


_programs: dict[tuple[bytes, bytes], Program] = {}


def _build_program(plan: bytes, placement: bytes) -> Program:
    """The last tables are kept, and freed before others are built."""
    if (plan, placement) not in _programs:
        _programs.clear()
        _decode_plan.cache_clear()  # No checksum has covered it.
        _programs[plan, placement] = Program(_decode_plan(plan), _decode_placement(placement))
    return _programs[plan, placement]


def _placement_for(plan: Plan, order: orders.Place, hardware: Hardware) -> Placement:
    together, costs = order.ranks_per_zone or order.ranks_per_machine, hardware.costs
    if order.ownership and (kept := place_again(plan, order.ownership, together, costs)):
        return kept
    if order.hosts:
        return place_on(plan, order.hosts, hardware)
    return place(plan, order.ranks, ranks_per_machine=together, costs=costs)
