"""Processes, their event loops and their threads, on one virtual clock.

Only one thing runs at a time, and a seed decides the order. Each process has an event loop of its
own, from which qshard's code gets its clock, its connections and its threads.
"""

import asyncio
import contextvars
import heapq
import itertools
import os
import threading
from collections import Counter, deque
from contextlib import contextmanager, suppress
from random import Random

import psutil

_MOST_EVENTS_AT_ONE_MOMENT = 100_000


class Killed(BaseException):
    """Unwinds a thread or a coroutine of a process that has ended."""


class World:
    def __init__(self, seed, forced=""):
        self.rng, self.now, self.forced = Random(seed), 0.0, forced
        self.problems, self.counts = [], Counter()
        self.processes, self.ready = [], deque()
        self.process = self.thread = None
        """Those that run now."""
        self.lines = []
        """What has happened, with the time and the process."""
        self.on_log = lambda message: None
        self.baton = threading.Lock()
        self.baton.acquire()
        self._timers, self._order = [], itertools.count()

    def note(self, text):
        self.lines.append(f"{self.now:8.3f} {self.process.name if self.process else '':14} {text}")

    def complain(self, text):
        self.note(f"PROBLEM: {text}")
        self.problems.append(text)

    def schedule(self, moment, handle):
        heapq.heappush(self._timers, (moment, next(self._order), handle))
        return handle

    def run_until(self, condition, limit_s):
        """False if the time ran out."""
        ready, timers, events = self.ready, self._timers, 0
        while True:
            while ready:
                handle = ready.popleft()
                process = handle.process
                if handle.is_cancelled or process.is_dead:
                    continue
                if process.is_paused:
                    process.backlog.append(handle)
                    continue
                if process is not self.process:
                    self.process = process
                    asyncio._set_running_loop(process)
                handle.run()
                if (events := events + 1) > _MOST_EVENTS_AT_ONE_MOMENT:
                    raise AssertionError(f"{process.name} spins without waiting")
            while timers[0][2].is_cancelled:
                heapq.heappop(timers)
            if condition() or timers[0][0] > limit_s:
                return condition()
            moment, _, handle = heapq.heappop(timers)
            if moment > self.now:
                self.now, events = moment, 0
            ready.append(handle)

    def sleep(self, seconds):
        """From a thread."""
        self.process.call_later(seconds, self.thread.resume)
        self.thread.park()

    def monotonic(self):
        return self.process.time()

    def close(self):
        for process in self.processes:
            process.is_dead = True
        for process in self.processes:
            self.process = process
            asyncio._set_running_loop(process)
            process.unwind()
        asyncio._set_running_loop(None)


class _Handle:
    __slots__ = "args", "callback", "context", "is_cancelled", "is_timer", "process"

    def __init__(self, process, callback, args, context, is_timer=False):
        self.process, self.callback, self.args, self.context = process, callback, args, context
        self.is_cancelled, self.is_timer = False, is_timer

    def cancel(self):
        self.is_cancelled, self.callback, self.args = True, None, None

    def run(self):
        if self.context is None:
            self.callback(*self.args)
        else:
            self.context.run(self.callback, *self.args)


class Thread:
    """Runs blocking code. It has the world to itself until it parks."""

    def __init__(self):
        self._turn = threading.Lock()
        self._turn.acquire()
        (thread := threading.Thread(target=self._serve, daemon=True)).start()
        self.native_id = thread.native_id

    def start(self, process, function):
        self._process, self._function = process, function
        process.threads[self] = None
        self.resume()

    def resume(self):
        world = self._process.world
        world.thread = self
        self._turn.release()
        world.baton.acquire()
        world.thread = None

    def park(self):
        if not self._process.is_dead:
            self._process.world.baton.release()
            self._turn.acquire()
        if self._process.is_dead:
            raise Killed

    def _serve(self):
        while self._turn.acquire():
            process = self._process
            try:
                with suppress(Killed):
                    self._function()
            except Exception as error:
                process.call_exception_handler({"message": "a thread failed", "exception": error})
            del process.threads[self]
            self._function = self._process = None
            _idle_threads.append(self)
            process.world.baton.release()


_idle_threads: list[Thread] = []


@contextmanager
def on_one_core():
    """Passing the turn between threads takes half of all time if they are on different cores."""
    allowed, core = os.sched_getaffinity(0), {psutil.Process().cpu_num()}
    for native_id in 0, *(thread.native_id for thread in _idle_threads):
        os.sched_setaffinity(native_id, core)
    try:
        yield
    finally:
        os.sched_setaffinity(0, allowed)


class Process(asyncio.AbstractEventLoop):
    """A process is its event loop. It can be paused and killed between any two callbacks."""

    def __init__(self, world, name):
        self.world, self.name = world, name
        self.is_dead = self.is_paused = False
        self.backlog, self.threads = [], {}
        self._tasks, self._queues = {}, {}
        self._origin_s = float(world.rng.randrange(1000, 100_000))
        world.processes.append(self)

    def wake(self):
        """Like asyncio, it takes what has arrived before the timers that have expired."""
        self.is_paused = False
        self.world.ready += sorted(self.backlog, key=lambda handle: handle.is_timer)
        self.backlog = []

    def kill(self):
        self.is_dead = True

    def spawn(self, function):
        self.call_soon(self._start_thread, function)

    def unwind(self):
        for thread in list(self.threads):
            thread.resume()
        while self._tasks:
            task, _ = self._tasks.popitem()
            task._log_destroy_pending = False
            for _ in range(3):  # A `finally` may await.
                with suppress(Exception, Killed):
                    task.get_coro().close()

    def arrive_at(self, moment, callback, *args):
        """Like `call_at`, for input, and on the world's clock."""
        return self.world.schedule(moment, _Handle(self, callback, args, None))

    def time(self):
        return self._origin_s + self.world.now

    def call_soon(self, callback, *args, context=None):
        self.world.ready.append(handle := _Handle(self, callback, args, context))
        return handle

    def call_later(self, delay, callback, *args, context=None):
        handle = _Handle(self, callback, args, context, True)
        return self.world.schedule(self.world.now + delay + 1e-9, handle)

    def call_at(self, when, callback, *args, context=None):
        return self.call_later(max(0, when - self.time()), callback, *args, context=context)

    def create_future(self):
        return asyncio.Future(loop=self)

    def create_task(self, coro, *, name=None, context=None):
        task = asyncio.Task(coro, loop=self, context=context or contextvars.Context())
        self._tasks[task] = None
        task.add_done_callback(self._tasks.pop)
        return task

    def run_in_executor(self, executor, func, *args):
        """qshard's own executors all have one thread."""
        future = self.create_future()
        queue = self._queues.setdefault(executor, deque()) if executor else deque()

        def settle(setter, value):
            if not future.done():
                setter(value)

        def work():
            try:
                if not future.cancelled():
                    self.call_soon(settle, future.set_result, func(*args))
            except Exception as error:
                self.call_soon(settle, future.set_exception, error)
            queue.popleft()
            if queue:
                self.spawn(queue[0])

        queue.append(work)
        if len(queue) == 1:
            self.spawn(work)
        return future

    def sock_sendall(self, sock, data):
        """Only the line to the supervisor uses this, and nobody listens there."""
        return self.create_future()

    def get_debug(self):
        return False

    def is_closed(self):
        return False

    def call_exception_handler(self, context):
        if not self.is_dead and "exception" in context:
            self.world.complain(f"{self.name}: {context['message']}: {context['exception']!r}")

    def _start_thread(self, function):
        (_idle_threads.pop() if _idle_threads else Thread()).start(self, function)
