"""The fork server loads the kernels once, and forks a job server for each job of its machine.

It has one thread, so forking is safe. It forks twice, so that the agent adopts each job server:
a job then depends on no process that serves another job, except the agent.
"""

import errno
import gc
import mmap
import os
import select
import socket
import time
from functools import cache, partial
from typing import NoReturn

from qshard.cluster.node.failure_report import failure_of
from qshard.cluster.node.job_server import JobServer
from qshard.cluster.node.large_kernels import LARGE_KERNELS
from qshard.cluster.node.limits import ForkError, KilledForkerError
from qshard.cluster.node.pipe import Pipe
from qshard.cluster.node.settings import NodeSettings
from qshard.cluster.protocol import orders
from qshard.cluster.protocol.kernels import HURRY, KernelsLoaded
from qshard.faults import fault_point
from qshard.lifeline import die_with
from qshard.numerics.cache import imported_code_set
from qshard.numerics.jit import lacks_entries, load_a_cached_entry, load_entries
from qshard.storage.backends import shards_in_bucket

_HEAD_START_S, _TURN_S = 30, 1
"""For which a job's server may take the cache's lock: before the first kernel, and after each."""


def main(settings: NodeSettings, agent: socket.socket) -> None:
    """The agent sends one byte with a socket for each job server that it wants, or `HURRY`."""
    fault_point("fork_server.loading")
    replies: Pipe[None] = Pipe(agent, None)
    tell_once = cache(partial(replies.send, orders.Compiling()))
    requests = select.poll()
    requests.register(agent, select.POLLIN)
    shares = settings.cluster.share_kernels and not settings.private
    if shares and lacks_entries():
        from qshard.cluster.node.kernel_sharing import fetch_kernels  # Ranks need no TLS.

        fetch_kernels(settings.cluster, imported_code_set(), lacks_entries)
    load_entries(LARGE_KERNELS, tell_once, settings.most_compilers)
    if not settings.private and requests.poll(0) and lacks_entries():
        _compile_the_rest_later(agent)
    elif not settings.private:
        load_entries((), tell_once, settings.most_compilers)
    if shares:
        replies.send(KernelsLoaded(imported_code_set()))
    shards_in_bucket(settings.cluster, "")  # Its library is then imported once for all ranks.
    agent.settimeout(settings.cluster.timeouts.heartbeat_s / 2)
    try:
        while True:
            replies.send(orders.KeepAlive())
            # Or every later job server would load the large kernels for itself.
            while not requests.poll(0) and load_a_cached_entry():
                replies.send(orders.KeepAlive())
            gc.freeze()  # A collection in a child would copy every page that holds an object.
            try:
                asked, descriptors, _, _ = socket.recv_fds(agent, 1, 1)
            except TimeoutError:
                continue
            if not asked:
                break
            if asked == HURRY:
                continue
            try:
                replies.send(orders.Forked(_fork_job_server(settings, agent, descriptors)))
            except (OSError, MemoryError, KilledForkerError) as error:
                replies.send(failure_of(error, 0, "the fork server"))
    finally:
        os._exit(0)


def _compile_the_rest_later(agent: socket.socket) -> None:
    """Fork a process that fills the cache on one core, behind the job that is waiting."""
    parent = os.getpid()
    if os.fork():
        return
    try:
        agent.close()
        die_with(parent)
        time.sleep(_HEAD_START_S)
        for place in range(1, len(LARGE_KERNELS) + 1):
            load_entries(LARGE_KERNELS[place:], most_compilers=lambda: 1)
            time.sleep(_TURN_S)
    finally:
        os._exit(0)


def _fork_job_server(settings: NodeSettings, agent: socket.socket, descriptors: list[int]) -> int:
    if not descriptors:  # The kernel drops one that this process has no room for.
        raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))
    agent_pid = os.getppid()
    with socket.socket(fileno=descriptors[0]) as line, mmap.mmap(-1, 8) as shared:
        try:
            forker = os.fork()
        except OSError as error:
            raise ForkError(f"no process could be forked: {error.strerror}") from error
        if forker == 0:
            try:
                forker = os.getpid()
                fault_point("job_server.forking")
                if (pid := os.fork()) == 0:
                    agent.close()
                    _run_job_server(settings, line, forker, agent_pid)
                os.setpgid(pid, pid)
                shared[:] = pid.to_bytes(8, "little")
            finally:
                os._exit(0)
        _, status = os.waitpid(forker, 0)
        if not (pid := int.from_bytes(shared[:], "little")):
            if os.WIFSIGNALED(status):
                raise KilledForkerError("a process was killed while it forked a job server")
            raise ForkError("no job server could be forked")
        return pid


def _run_job_server(
    settings: NodeSettings, line: socket.socket, forker_pid: int, agent_pid: int
) -> NoReturn:
    try:
        while os.getppid() == forker_pid:
            time.sleep(0.001)
        die_with(agent_pid)
        line.setblocking(True)
        JobServer(settings, Pipe(line, orders.JobOrder)).serve()
    finally:
        os._exit(1)
