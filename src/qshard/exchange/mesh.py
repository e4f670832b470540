"""One rank's way to all the others."""

import threading
import time
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from typing import Literal

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.errors import CorruptionError
from qshard.exchange.arena import HUGE_PAGE_BYTES, Arena
from qshard.exchange.collectives import Hypercube
from qshard.exchange.fabric import Address, Fabric
from qshard.exchange.links import Links
from qshard.exchange.schedule import Swaps, lift_low_bits, schedule_remap, stream_pairs
from qshard.exchange.shared import SharedTransport
from qshard.exchange.shuffle import shuffle
from qshard.exchange.tcp import CHUNK_ROWS, TcpTransport
from qshard.exchange.trade import Trade, Watch, addresses_of
from qshard.exchange.window import Window
from qshard.faults import fault_point
from qshard.kernels.movement import chunks
from qshard.kernels.movement.blocks import ROWS_PER_TICKET, copy_flipped, swap_blocks
from qshard.kernels.team import Team, allocate
from qshard.planning.ownership import Ownership

MAX_MESSAGE_BYTES = 1 << 30

_STREAM_BLOCK_BITS = 19
_OPENING_BYTES = 4096
_MEASURED_ROWS = 1 << 18  # smaller remaps are too short to time
_INJECTED_DAMAGE = 1e-3
_ENDLESS = (1 << 48) - 1


class Mesh:
    """Made in a rank, after the fork. All ranks must make the same calls in the same order.

    A failed call raises `AttemptError`, and leaves the vectors and the mesh of no further use.
    A zero may change its sign on the way. `patience_s` bounds the wait for a peer that is
    merely slow, and `chunk_rows`, which must be the same on all ranks, the size of chunks.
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
        patience_s: float = 6 * 3600,
        chunk_rows: int = CHUNK_ROWS,
    ) -> None:
        self.rank, self.ranks = rank, len(addresses)
        self._route = np.zeros(chunks.ROUTE_WORDS, np.int64)
        self._route[chunks.EPOCH] = epoch
        self._watch = Watch(rank, patience_s)
        self._cube = Hypercube(rank, self.ranks, self._swap)
        self._copies = allocate(0)
        self._arena: Arena | None = None
        self._pieces_backed = 0
        self._arena_file = fabric.arena_file
        self.windows: dict[int, Window] = {}
        """By the number of peers."""
        self._shared = SharedTransport(fabric, addresses, self._watch, chunk_rows)
        self._is_near = (self._shared.slots >= 0) & (transport == "auto")
        self._tcp: TcpTransport | None = None
        listener = fabric.claim(addresses[rank].slot)
        if self._is_near.all():
            listener.close()
        else:
            links = Links(listener, addresses, secret, f"mesh {run!r} epoch {epoch}", self._watch)
            self._tcp = TcpTransport(links, self._watch, chunk_rows)

    @property
    def step(self) -> int:
        """Chunks carry it, and the count of remaps since it was last set."""
        return int(self._route[chunks.STEP])

    @step.setter
    def step(self, step: int) -> None:
        self._route[chunks.STEP], self._route[chunks.REMAP] = step, 0

    @property
    def bytes_sent(self) -> int:
        """Headers included. Any thread may read this and the next two."""
        return self._shared.bytes_sent + (self._tcp.bytes_sent if self._tcp else 0)

    @property
    def progress(self) -> int:
        """A number that changes for as long as bytes move."""
        return (
            self._pieces_backed + self._shared.progress + (self._tcp.progress if self._tcp else 0)
        )

    @property
    def waiting_on(self) -> tuple[int, ...]:
        """The peers that have kept this rank waiting for more than a moment."""
        return tuple(sorted(set().union(*self._watch.waiting.copy().values())))

    def allocate(self, ownership: Ownership, count: int, team: Team) -> list[Floats]:
        """Zeroed vectors that remap faster than any others. Call it once, alike on all ranks."""
        near = np.flatnonzero(self._is_near)
        is_large = 8 * ownership.most_doubles >= HUGE_PAGE_BYTES
        if not (self._arena_file and len(near) > 1 and is_large):
            return [allocate(ownership.doubles_of(self.rank)) for _ in range(count)]
        assert self._arena is None
        arena = self._arena = Arena(self._arena_file.fileno(), ownership, count, self.rank, near)

        def back(*_: object) -> None:
            while arena.back():
                self._pieces_backed += 1

        team.run(back)
        return arena.vectors

    def remap(
        self,
        vectors: Sequence[Floats],
        swaps: Iterable[tuple[int, int]],
        ownership: Ownership,
        team: Team,
    ) -> None:
        """Exchange pairs of a local and a global bit of the physical index, in place."""
        swaps, bits = tuple(swaps), ownership.shard_bits
        usual, lifted = tuple(range(bits)), lift_low_bits(swaps, bits)
        shuffle(vectors, usual, lifted, bits, team)
        self._remap(vectors, tuple((lifted[low], high) for low, high in swaps), ownership, team)
        shuffle(vectors, lifted, usual, bits, team)

    def stream(
        self,
        ownership: Ownership,
        team: Team,
        vectors: Sequence[Floats],
        flip: int,
        tile_bits: int,
        consume: Callable[[int, Sequence[Floats]], None],
    ) -> None:
        """With its first two arguments bound, this is a `sweeps.workspace.Stream`."""
        block_bits = max(tile_bits, min(ownership.shard_bits, _STREAM_BLOCK_BITS))
        doubles, first = 1 << block_bits, ownership.first_index(self.rank)
        if len(self._copies) < 2 * len(vectors) * doubles:
            self._copies = allocate(2 * len(vectors) * doubles)
        copies = self._copies[: 2 * len(vectors) * doubles].reshape(2, len(vectors), doubles)
        starts, targets = addresses_of(vectors) - first, addresses_of([*copies[0], *copies[1]])
        rows, inner_flip = len(vectors) * doubles // 8, flip % doubles
        pairs = list(stream_pairs(ownership, self.rank, block_bits, flip))
        for turn, (block, partner) in enumerate(pairs):
            if turn == len(pairs) // 2:
                self._fault_point("stream.halfway")
            peer = ownership.owner_of(partner >> ownership.shard_bits)
            if peer == self.rank:
                blocks = sorted({block, partner})
                sources = np.concatenate([starts + each for each in reversed(blocks)])
                threads = 1 + rows // ROWS_PER_TICKET
                team.run(copy_flipped, sources, targets, doubles, inner_flip, threads=threads)
            else:
                blocks = [block]
                jobs = np.array([[peer, 0, rows]])
                self._trade(
                    Trade(jobs, starts + block, targets, doubles - 1, 1, rows, inner_flip), team
                )
            for each, copy in zip(blocks, copies, strict=False):
                consume(each - first, list(copy))

    def reduce_scatter(self, rows: Ints, bounds: Sequence[int]) -> Ints:
        """Rank r gets the wrapping sums of everyone's `rows[bounds[r] : bounds[r + 1]]`."""
        return self._cube.reduce_scatter(rows, bounds, partial(self._fault_point, "reduce.halfway"))

    def all_reduce(self, values: Ints) -> Ints:
        """The wrapping sums of everyone's values."""
        return self._cube.all_reduce(values, partial(self._fault_point, "reduce.halfway"))

    def all_gather(self, data: bytes) -> list[bytes]:
        """Everyone's data, by rank."""
        return self._cube.all_gather(data)

    def close(self) -> None:
        if self._tcp:
            self._tcp.close()

    def _remap(
        self, vectors: Sequence[Floats], swaps: Swaps, ownership: Ownership, team: Team
    ) -> None:
        plan = schedule_remap(swaps, ownership, self.rank)
        assert all(len(vector) == ownership.doubles_of(self.rank) for vector in vectors)
        starts = addresses_of(vectors)
        self._route[chunks.REMAP] += 1
        halfway = self._once("remap.halfway")
        rows, blocks = plan.block_rows * len(vectors), (plan.blocks[:, None] + starts).ravel()
        volume_rows = (
            len(vectors) * ownership.bounds[-1] << ownership.shard_bits - 3
        ) // self.ranks
        trade = Trade(
            plan.jobs * (1, rows, rows),
            blocks,
            blocks,
            plan.mask,
            plan.most_peers,
            volume_rows,
            halfway=halfway,
        )
        if self._arena and (addresses := self._arena.addresses_of(vectors, ownership)) is not None:
            trade = trade._replace(
                partners=(addresses[plan.peers] + plan.partners[:, None]).ravel()
            )
        if self._tcp and volume_rows >= _MEASURED_ROWS:
            self._trade_adapting(trade, team, self._tcp)
        else:
            self._trade(trade, team)
        halfway()
        if plan.own_pairs.size:
            these, those = (plan.own_pairs[:, :, None] + starts).reshape(2, -1)
            threads = 1 + len(these) * plan.block_rows // ROWS_PER_TICKET
            team.run(swap_blocks, these, those, plan.mask, threads=threads)
        if self._route[chunks.DAMAGE]:  # a fault point asked for it, and no chunk was sent since
            self._route[chunks.DAMAGE] = 0
            vectors[0][len(vectors[0]) // 3] += _INJECTED_DAMAGE

    def _swap(self, peer: int, message: bytes) -> bytes:
        """The opening has a fixed size and gives the length. Padding is zeros, so is not sent."""
        message = len(message).to_bytes(8, "little") + message
        reply = self._swap_padded(peer, message[:_OPENING_BYTES], _OPENING_BYTES)
        length = 8 + int.from_bytes(reply[:8], "little")
        if length > MAX_MESSAGE_BYTES:
            raise CorruptionError(f"rank {peer} announced a message of {length:,} bytes", (peer,))
        if (rest := max(length, len(message)) - _OPENING_BYTES) > 0:
            reply += self._swap_padded(peer, message[_OPENING_BYTES:], rest)
        return reply[8:length]

    def _swap_padded(self, peer: int, data: bytes, size_bytes: int) -> bytes:
        rows = -(-size_bytes // 64)
        buffer = np.frombuffer(bytearray(data.ljust(64 * rows, b"\0")), np.int64)
        block = addresses_of([buffer])
        self._trade(
            Trade(np.array([[peer, 0, rows]]), block, block, _ENDLESS, 1, 0, significant=-1), None
        )
        return buffer.tobytes()

    def _trade(self, trade: Trade, team: Team | None) -> None:
        """Peers on this machine and on others are served at the same time."""
        self._route[chunks.MASK : chunks.DAMAGE] = trade.mask, trade.flip, trade.significant
        near, couriers = trade.jobs, []
        if self._tcp:
            is_near = self._is_near[trade.jobs[:, 0]]
            near, far = trade.jobs[is_near], trade._replace(jobs=trade.jobs[~is_near])
            if len(far.jobs):
                couriers = self._tcp.start(far, self._route, may_block=not len(near))
        if len(near):
            self._watch.guard(self._shared.run, trade._replace(jobs=near), self._route, team)
        for courier in couriers:
            courier.result()
        if self._watch.failure:
            raise self._watch.failure

    def _trade_adapting(self, trade: Trade, team: Team, tcp: TcpTransport) -> None:
        """The first sum is a barrier, so that a late rank does not count as a slow network."""
        peers = min(trade.most_peers, self.ranks - 1)
        window = self.windows.setdefault(peers, Window(peers))
        self._cube.all_reduce(np.zeros(1, np.int64), lambda: None)
        before = np.array([tcp.bytes_sent, time.monotonic_ns()])
        self._trade(trade._replace(peers_in_flight=window.size), team)
        used = np.array([tcp.bytes_sent, time.monotonic_ns()]) - before
        sent, nanoseconds = self._cube.all_reduce(used, lambda: None).tolist()
        window.record(sent / nanoseconds)

    def _once(self, point: str) -> Callable[[], None]:
        first = threading.Lock()
        return lambda: self._fault_point(point) if first.acquire(blocking=False) else None

    def _fault_point(self, name: str) -> None:
        if fault_point(name, rank=self.rank):
            self._route[chunks.DAMAGE] = 1
