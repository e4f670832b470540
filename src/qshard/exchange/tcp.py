"""The transport between machines: TCP, with a few links in flight and a thread for each."""

import math
from _thread import LockType
from collections import deque
from collections.abc import Callable, Container, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from itertools import pairwise
from threading import Lock
from typing import NamedTuple

import numpy as np

from qshard.arrays import Bytes, Ints
from qshard.errors import AttemptError
from qshard.exchange.fault_hook import FaultHook
from qshard.exchange.link_worker import Lead, LinkWorker
from qshard.exchange.metered_links import FIRST_EXTRA_CONNECTION, MeteredLinks
from qshard.exchange.monitor import WaitMonitor
from qshard.exchange.primitive import Exchange
from qshard.placement.costs import USUAL_LINKS
from qshard.state.ownership import even_bounds

CHUNK_ROWS = 4096

_FEWEST_CONNECTION_ROWS = 1 << 14
_FLOWS_OF_A_SLOW_PAIR = 4
"""For each that another pair gets."""
_FEWEST_SLOW_ROWS = 1 << 10
_ROWS_PER_THREAD = 1 << 14
_QUICK_BYTES_PER_S = 5e8
"""Of a rank. From here on, the cores' time for each byte matters more than a gap on the wire."""
_UNASKED_BYTES = 32 << 20
"""What all peers together may send a late rank. More would exhaust its kernel's socket memory,
which then drops the packets of every link."""
_LEAST_OPENING_BYTES = 8 << 10
"""A collective's first message fits."""
_GOLDEN_STEP = 0x9E3779B9


@dataclass(slots=True)
class _Job:
    """The rows of an exchange that go over one link."""

    peer: int
    connection_number: int
    rows: range
    is_slow: bool
    buffer_bytes: int | None = None
    """Its share of what the rank may have in flight."""
    lead: Lead = Lead.LONG
    posted: Bytes | None = None
    """What is left to send, if the job was posted."""


class _Task(NamedTuple):
    """Posting or serving a job. It holds its lock from when it is queued until it is done."""

    job: _Job
    only_posts: bool
    lock: LockType
    earlier: LockType | None
    """That of the task before it on its link."""


class _Lane(NamedTuple):
    worker: LinkWorker
    thread: ThreadPoolExecutor


def _turn_of(rank: int, peer: int) -> int:
    """Return a number by which two ranks agree on their place among each other's peers.

    All pairs with one `rank ^ peer` can trade at once. In ascending order, 12 ranks would end with
    eight of them queueing for the other four, so Fibonacci hashing mixes the order.
    """
    return (rank ^ peer) * _GOLDEN_STEP % (1 << 32)


def _jobs_of(exchange: Exchange, rank: int, slow_peers: Container[int]) -> Iterator[_Job]:
    """Split a peer's rows over several links if they are a large part, or the pair is slow."""
    sent_rows = exchange.volume_rows - exchange.volume_rows // (exchange.most_peers + 1)
    most_rows = max(sent_rows // exchange.links_in_flight, _FEWEST_CONNECTION_ROWS)
    for peer, first, stop in sorted(exchange.jobs.tolist(), key=lambda job: _turn_of(rank, job[0])):
        connections = min((stop - first + most_rows // 2) // most_rows, exchange.links_in_flight)
        plain = max(1, connections)
        if is_slow := peer in slow_peers and stop - first >= _FEWEST_SLOW_ROWS:
            usual = max(plain, exchange.links_in_flight // exchange.most_peers)
            wanted = min(_FLOWS_OF_A_SLOW_PAIR * usual, max(USUAL_LINKS, connections))
            connections = min(wanted, (stop - first) // _FEWEST_SLOW_ROWS)
        bounds = even_bounds(stop - first, connections) if connections > 1 else (0, stop - first)
        for number, (start, end) in enumerate(pairwise(bounds)):
            named = number if number < plain else FIRST_EXTRA_CONNECTION + number
            yield _Job(peer, named, range(first + start, first + end), is_slow)


class TcpTransport:
    """A pool of `LinkWorker` threads, which carries out the parts of exchanges that need TCP.

    Jobs start in the order of exchange, turn and connection number, which both ends agree on.
    So the earliest unfinished job anywhere is running at both its ends, and none can deadlock.
    A worker that finds no job left in one exchange goes on to the next, if that has been started.
    Small jobs are all *posted* first, so that they take one round trip together and not one each.
    Slow pairs have a queue and workers of their own, so they keep no quick pair waiting.
    """

    def __init__(
        self,
        links: MeteredLinks,
        monitor: WaitMonitor,
        hook: FaultHook,
        chunk_rows: int,
        ranks: int,
    ) -> None:
        self._links, self._monitor, self._ranks = links, monitor, ranks
        self._new_worker = partial(LinkWorker, monitor, hook, chunk_rows)
        self._lanes: dict[tuple[bool, int], _Lane] = {}
        """By whether they serve slow pairs, and by number. Each is made when it is first needed."""
        self.is_quick, self._traffic = False, np.zeros((ranks, 2), np.int64)
        self.limit_in_flight(None)
        self._lane(False, 0)  # so that a missing cipher is refused at once
        self._futures: list[Future[None]] = []
        self._latest: dict[tuple[int, int], LockType] = {}
        """The lock of the last task on each link, since the last `drain`."""

    @property
    def _workers(self) -> list[LinkWorker]:
        return [lane.worker for lane in list(self._lanes.values())]

    @property
    def bytes_sent(self) -> int:
        return sum(worker.bytes_sent for worker in self._workers)

    @property
    def wire_bytes(self) -> int:
        return sum(worker.wire_bytes for worker in self._workers)

    @property
    def progress(self) -> int:
        return sum(worker.progress for worker in self._workers)

    def start(
        self, exchange: Exchange, spec: Ints, slow_peers: Container[int], *, may_block: bool
    ) -> list[Future[None]]:
        """Failures go to the monitor. If it `may_block`, this thread is one of the workers."""
        if may_block:
            self.drain()
        jobs = list(_jobs_of(exchange, self._monitor.rank, slow_peers))
        slow, quick = ([job for job in jobs if job.is_slow == each] for each in (True, False))
        for job in jobs:
            job.lead = Lead.SHORT if self.is_quick else Lead.LONG
        for job in quick if exchange.is_in_step and may_block else ():
            job.lead = Lead.LEAST
        shifts = [*self._shifts(quick, exchange.links_in_flight, exchange, spec)]
        own = shifts.pop(0)[1] if may_block and shifts else None
        shifts += self._shifts(slow, max(USUAL_LINKS, exchange.links_in_flight), exchange, spec)
        futures = [thread.submit(work) for thread, work in shifts]
        self._futures = [future for future in self._futures if not future.done()] + futures
        if own:
            own()
        return futures

    def limit_in_flight(self, limit_bytes: int | None) -> None:
        """The links that are being served share the limit, and early peers twice as much."""
        self.in_flight_bytes = limit_bytes
        unasked_bytes = min(2 * (limit_bytes or _UNASKED_BYTES), _UNASKED_BYTES)
        opening_bytes = unasked_bytes // (self._ranks + USUAL_LINKS)
        self._opening_bytes = max(opening_bytes, _LEAST_OPENING_BYTES)

    def adapt_to(self, bytes_per_s: float) -> None:
        """Take note of the rate that a rank has reached in a remap."""
        self.is_quick = bytes_per_s > _QUICK_BYTES_PER_S

    def new_traffic(self) -> Ints:
        """Return the bytes sent to each rank since the last call, and the microseconds it took."""
        links, before, self._traffic = self._links.traffic(), self._traffic, 0 * self._traffic
        np.add.at(self._traffic, links[:, 0], links[:, [1, 3]])
        return self._traffic - before

    def drain(self) -> None:
        """Wait for all exchanges that were started."""
        while self._futures:
            self._futures.pop().result()
        self._latest.clear()

    def close(self) -> None:
        for lane in self._lanes.values():
            lane.thread.shutdown()
        self._links.close()

    def _shifts(
        self, jobs: list[_Job], links: int, exchange: Exchange, spec: Ints
    ) -> Iterator[tuple[ThreadPoolExecutor, Callable[[], None]]]:
        """Queue jobs of one kind, and yield each thread that is to serve them with its work."""
        if not jobs:
            return
        is_slow = jobs[0].is_slow
        if self.in_flight_bytes:
            sharers = links if is_slow else min(len(jobs), links)
            for job in jobs:
                job.buffer_bytes = self.in_flight_bytes // sharers
        most_rows = 0 if is_slow else self._lane(False, 0).worker.most_posted_rows
        small = [job for job in jobs if len(job.rows) <= most_rows]
        queue = deque(self._task(job, only_posts=True) for job in small if len(jobs) > 1)
        queue.extend(self._task(job, only_posts=False) for job in jobs)
        # Threads that only post and collect would mostly wait for the GIL.
        useful = len(jobs) - len(small) + sum(map(self._share_of_a_thread, small))
        for number in range(min(links, math.ceil(useful))):
            worker, thread = self._lane(is_slow, number)
            yield thread, partial(self._work, queue, exchange, spec, worker)

    def _lane(self, is_slow: bool, number: int) -> _Lane:
        if not (lane := self._lanes.get((is_slow, number))):
            lane = self._lanes[is_slow, number] = _Lane(self._new_worker(), ThreadPoolExecutor(1))
        lane.worker.opening_bytes = self._opening_bytes
        return lane

    def _task(self, job: _Job, *, only_posts: bool) -> _Task:
        link, lock = (job.peer, job.connection_number), Lock()
        lock.acquire()
        earlier, self._latest[link] = self._latest.get(link), lock
        return _Task(job, only_posts, lock, earlier)

    def _share_of_a_thread(self, job: _Job) -> float:
        """A link that must be opened first takes round trips of its own."""
        is_open = self._links.is_open(job.peer, job.connection_number)
        return min(1.0, len(job.rows) / _ROWS_PER_THREAD) if is_open else 1.0

    def _work(
        self, queue: deque[_Task], exchange: Exchange, spec: Ints, worker: LinkWorker
    ) -> None:
        """Serve the queue's tasks.

        After a failure it only marks them as done, so that none waits for its link for ever.
        """
        while True:
            try:
                task = queue.popleft()
            except IndexError:
                return
            if task.earlier:
                task.earlier.acquire()
            if not self._monitor.failure:
                self._monitor.guard(self._serve, worker, task, exchange, spec)
            task.lock.release()

    def _serve(self, worker: LinkWorker, task: _Task, exchange: Exchange, spec: Ints) -> None:
        job = task.job
        try:
            link = self._links.to(job.peer, job.connection_number)
            if job.buffer_bytes:
                link.limit_send_buffer(job.buffer_bytes)
            if task.only_posts:
                job.posted = worker.post(link, exchange, spec, job.rows)
            else:
                worker.serve(link, exchange, spec, job.rows, job.posted, job.lead)
        except OSError as error:
            if isinstance(error, ConnectionError):
                self._monitor.defer_to(job.peer)
            raise AttemptError(
                f"the link from rank {self._monitor.rank} to rank {job.peer} failed: {error}",
                (job.peer,),
            ) from error
