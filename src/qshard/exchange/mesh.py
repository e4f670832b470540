"""The interface through which a rank communicates with all the others."""

import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Literal

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.exchange.arena import Arena
from qshard.exchange.buffers import exchange_buffers
from qshard.exchange.collectives import Hypercube
from qshard.exchange.exchanger import OPENING_ROWS, Exchanger
from qshard.exchange.fabric import Address, Fabric
from qshard.exchange.fault_hook import FaultHook
from qshard.exchange.metered_links import MeteredLinks
from qshard.exchange.monitor import WaitMonitor
from qshard.exchange.remap import start_remap
from qshard.exchange.replay import Replay
from qshard.exchange.shared import SharedTransport
from qshard.exchange.stream import Streamer
from qshard.exchange.tcp import CHUNK_ROWS, TcpTransport
from qshard.kernels.movement.chunks import REMAP, STEP
from qshard.kernels.numa import HUGE_PAGE_BYTES, pin_rank
from qshard.kernels.team import Team, allocate
from qshard.state.ownership import Ownership
from qshard.state.slices import EVERYTHING, Piece
from qshard.wire.handshake import Credentials


class Mesh:
    """One rank's remaps, streams and collectives, over its connections to all other ranks.

    Make it in the rank, after the fork and before its other threads, which it keeps to a NUMA node.
    All ranks must make the same calls in the same order.
    A failed call raises `AttemptError`, and leaves the vectors and the mesh of no further use.
    A zero may change its sign on the way. `timeout_s` bounds the wait for a peer that is merely
    slow, and a long `silence_s` lengthens that for a silent one. `encrypt`, which applies to TCP,
    and `chunk_rows` must be the same on all ranks.
    """

    def __init__(
        self,
        fabric: Fabric,
        rank: int,
        addresses: Sequence[Address],
        epoch: int,
        secret: bytes,
        run: str = "",
        transport: Literal["auto", "tcp"] = "auto",
        *,
        encrypt: bool = True,
        timeout_s: float = 6 * 3600,
        silence_s: float = 0.0,
        chunk_rows: int = CHUNK_ROWS,
    ) -> None:
        self.rank, self.ranks = rank, len(addresses)
        self.replay = Replay()
        self._monitor = monitor = WaitMonitor(rank, timeout_s)
        monitor.silence_s = silence_s
        hook = FaultHook(monitor)
        own = addresses[rank]
        pin_rank(own.slot, fabric.count)
        near = own.fabric if transport == "auto" else None
        slots = np.array([each.slot if each.fabric == near else -1 for each in addresses])
        names = [each.fabric if near else rank for rank, each in enumerate(addresses)]
        numbers = {name: number for number, name in enumerate(names)}
        self.machines = [numbers[name] for name in names]
        """A number for each rank. Those with different ones reach each other by TCP."""
        monitor.machines = len({each.fabric for each in addresses})
        listener, tcp = fabric.claim(own.slot), None
        self.links: MeteredLinks | None = None
        if min(slots) < 0:
            credentials = Credentials(secret, f"mesh {run!r} epoch {epoch}", encrypt)
            self.links = links = MeteredLinks(listener, addresses, credentials, monitor)
            tcp = TcpTransport(links, monitor, hook, chunk_rows, self.ranks)
        else:
            listener.close()
        shared = SharedTransport(fabric, slots, monitor, hook, chunk_rows)
        self.exchanger = Exchanger(monitor, hook, shared, tcp, epoch, fabric.cores_per_rank)
        self.stream = Streamer(self.exchanger)
        self._transports = [each for each in (shared, tcp) if each]
        self._arena_file, self._is_arena_stale = fabric.arena_file, fabric.stale_bytes > 0
        self._local_ranks = np.flatnonzero([each.fabric == own.fabric for each in addresses])
        self._arena: Arena | None = None

    @property
    def step(self) -> int:
        """Chunks carry it, and the count of remaps since it was last set."""
        return int(self.exchanger.spec[STEP])

    @step.setter
    def step(self, step: int) -> None:
        self.exchanger.spec[[STEP, REMAP]] = step, 0
        self._monitor.step_began = time.monotonic()

    @property
    def bytes_sent(self) -> int:
        """Headers included, and zeros left out. Any thread may read this and the next four."""
        return sum(each.bytes_sent for each in self._transports)

    @property
    def wire_bytes(self) -> int:
        """What TCP has carried of `bytes_sent`, after the packer."""
        return sum(each.wire_bytes for each in self._transports if isinstance(each, TcpTransport))

    @property
    def saved_bytes(self) -> int:
        """What the packer has saved of `bytes_sent`."""
        far = (each for each in self._transports if isinstance(each, TcpTransport))
        return sum(each.bytes_sent - each.wire_bytes for each in far)

    @property
    def progress(self) -> int:
        """A number that changes for as long as work gets done."""
        backed = self._arena.pieces_backed if self._arena else 0
        return backed + sum(each.progress for each in self._transports)

    @property
    def waiting_on(self) -> tuple[int, ...]:
        """The peers that have kept this rank waiting for more than a moment."""
        return tuple(sorted(set().union(*self._monitor.waiting.copy().values())))

    def relink(self, addresses: Sequence[Address], ticket: int) -> None:
        """Reach ranks that have moved, by links that their predecessors cannot open.

        All ranks must stand still until all have done so. Those of one machine move together.
        """
        if self.links:
            credentials = self.links.credentials._replace(purpose=f"mesh after handover {ticket}")
            self.links.readdress(addresses, credentials)

    def limit_in_flight(self, machine_bytes: int | None) -> None:
        """The most that this machine's ranks leave unacknowledged over TCP, in equal shares."""
        if tcp := self.exchanger.tcp:
            tcp.limit_in_flight(machine_bytes and machine_bytes // len(self._local_ranks))

    def allocate(self, ownership: Ownership, count: int, team: Team) -> list[Floats]:
        """Zeroed vectors that remap faster than any others. Call it alike on all ranks.

        They take the place of those from an earlier call, which no rank may use any more.
        """
        self.exchanger.schedules.clear()  # They hold addresses.
        self._arena = None
        is_large = 8 * ownership.most_doubles >= HUGE_PAGE_BYTES
        if not (self._arena_file and is_large):
            return [allocate(ownership.doubles_of(self.rank)) for _ in range(count)]
        descriptor = self._arena_file.fileno()
        self._arena = Arena(descriptor, ownership, count, self.rank, self._local_ranks)
        team.run(self._arena.back, self._is_arena_stale)
        self._is_arena_stale = True
        return self._arena.vectors

    def remap(
        self,
        vectors: Sequence[Floats],
        swaps: Iterable[tuple[int, int]],
        ownership: Ownership,
        team: Team,
    ) -> None:
        """Exchange pairs of a local and a global bit of the physical index, in place."""
        self.start_remap(
            vectors, swaps, ownership, team, EVERYTHING, is_middle=True, may_block=True
        )()

    def start_remap(
        self,
        vectors: Sequence[Floats],
        swaps: Iterable[tuple[int, int]],
        ownership: Ownership,
        team: Team,
        piece: Piece,
        *,
        is_middle: bool,
        may_block: bool = False,
        keeps_signs: bool = False,
    ) -> Callable[[], None]:
        """Remap one piece. The team is free again on return, and TCP goes on in the background.

        Until the function that is returned has been called, leave the piece alone, and make no
        call on the mesh but this one. If it `may_block`, this thread serves links too, which is
        quicker for a caller that has nothing else to do.
        """
        arena = self._arena if self.exchanger.shares_memory else None
        return start_remap(
            self.exchanger,
            arena,
            vectors,
            tuple(swaps),
            ownership,
            team,
            piece,
            is_middle,
            may_block,
            keeps_signs,
        )

    def exchange_buffers(
        self,
        team: Team,
        sends: Mapping[int, Floats],
        receives: Mapping[int, Floats],
        *,
        in_background: bool = False,
    ) -> Callable[[], None]:
        """See `sweeps.workspace.BufferExchange`."""
        return exchange_buffers(self.exchanger, team, sends, receives, in_background)

    def reduce_scatter(self, rows: Ints, bounds: Sequence[int]) -> Ints:
        """Rank r gets the wrapping sums of everyone's `rows[bounds[r] : bounds[r + 1]]`."""
        return self.replay.result_of(Ints, self._begin_reduction().reduce_scatter, rows, bounds)

    def all_reduce(self, values: Ints) -> Ints:
        """The wrapping sums of everyone's values."""
        return self.replay.result_of(Ints, self._begin_reduction().all_reduce, values)

    def _begin_reduction(self) -> Hypercube:
        self.exchanger.hook.expect("reduce.halfway", self.exchanger.cube.rounds * OPENING_ROWS)
        return self.exchanger.cube

    def all_gather(self, data: bytes) -> list[bytes]:
        """Everyone's data, by rank."""
        return self.replay.result_of(list[bytes], self.exchanger.cube.all_gather, data)

    def close(self) -> None:
        if self.exchanger.tcp:
            self.exchanger.tcp.close()
