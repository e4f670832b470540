"""Starting child processes, and telling a busy one from a stuck one."""

import asyncio
import logging
import os
import signal
import site
import socket
import struct
import subprocess
import sys
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path

import psutil

import qshard
from qshard import codec
from qshard.cluster.node.affinity import BINDING_VARIABLES, on_given_cores
from qshard.cluster.node.resources import kills_for_memory
from qshard.cluster.node.settings import NodeSettings
from qshard.faults import fault_context
from qshard.fork_guard import no_fork
from qshard.wire.channel import Channel
from qshard.wire.frames import Incoming
from qshard.wire.timeouts import BUSY_PATIENCE

DEADLINE = struct.Struct("d")
"""From a supervisor to its agent: when the node must end, on the machine's monotonic clock."""
_LENGTH_BYTES = 4


def spawn(module: str, settings: NodeSettings) -> tuple[subprocess.Popen[bytes], socket.socket]:
    """Run `main` of a module under `qshard.cluster`. The child dies with the calling thread.

    It leads a session of its own, so a terminal's Ctrl-C reaches only the command itself.
    """
    with on_given_cores(), no_fork, ExitStack() as stack:
        ours, theirs = socket.socketpair()
        stack.enter_context(theirs)
        encoded = codec.encode(settings)
        ours.sendall(len(encoded).to_bytes(_LENGTH_BYTES, "little") + encoded)
        process = subprocess.Popen(
            [sys.executable, "-P", "-m", "qshard.cluster.node.launch", module, str(os.getpid())],
            stdin=theirs.fileno(),
            stdout=subprocess.DEVNULL,
            env=child_environment(),
            start_new_session=True,
        )
    return process, ours


def child_environment() -> dict[str, str]:
    """A child imports this copy of qshard, however it was found.

    A folder that it searches anyway keeps its place, for it may hold other versions of any module.
    """
    home, given = Path(qshard.__file__).parent.parent, os.environ.get("PYTHONPATH", "")
    searched = [*site.getsitepackages(), site.getusersitepackages(), *given.split(os.pathsep)]
    environment = {k: v for k, v in os.environ.items() if k not in BINDING_VARIABLES}
    environment["OPENBLAS_NUM_THREADS"] = "1"
    if home not in map(Path, searched):
        environment["PYTHONPATH"] = os.pathsep.join(filter(None, [str(home), given]))
    return environment


def receive_settings(parent: socket.socket) -> NodeSettings:
    """The child's half of `spawn`."""
    length = int.from_bytes(parent.recv(_LENGTH_BYTES, socket.MSG_WAITALL), "little")
    settings = codec.decode(parent.recv(length, socket.MSG_WAITALL), NodeSettings)
    start_logging(settings)
    fault_context(node=settings.name)
    return settings


def start_logging(settings: NodeSettings) -> None:
    """A private cluster shares its client's terminal, so it keeps quiet."""
    logging.basicConfig(
        level=logging.ERROR if settings.private else logging.INFO,
        format=f"%(asctime)s {settings.name.replace('%', '%%')} %(module)s: %(message)s",
    )
    logging.getLogger("botocore").setLevel(logging.WARNING)


async def keep_alive_until_hangup(
    parent: socket.socket, interval_s: float, on_notice: Callable[[float], None] = lambda _: None
) -> None:
    """Show the supervisor that the event loop turns. Returns when it hangs up."""
    loop = asyncio.get_running_loop()
    parent.setblocking(False)

    async def listen() -> None:
        """Read with no timeout, which could drop a notice that has just been read."""
        while deadline := await loop.sock_recv(parent, DEADLINE.size):
            on_notice(*DEADLINE.unpack(deadline))

    with suppress(ConnectionError):
        await loop.sock_sendall(parent, b".")
        listening = asyncio.create_task(listen())
        try:
            while not (await asyncio.wait([listening], timeout=interval_s))[0]:
                await loop.sock_sendall(parent, b".")
            listening.result()
        finally:
            listening.cancel()


def thread_states(pid: int) -> set[str]:
    """The kernel's letters: R runs or would, D waits for a disk, S sleeps, T is stopped."""
    states = set()
    with suppress(OSError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            states.add((thread / "stat").read_bytes().rpartition(b") ")[2][:1].decode())
    return states


def is_working(pid: int) -> bool:
    """True also for a process that only waits for its turn on a crowded CPU."""
    return bool(thread_states(pid) & {"R", "D"})


async def relay_until_stuck(
    pid: int,
    channel: Channel[Incoming],
    hear: Callable[[Incoming], None],
    settings: NodeSettings,
    on_silence: Callable[[bool], None] = lambda _: None,
    is_loading: Callable[[], bool] = lambda: False,
) -> str:
    """Pass a child's messages on. Returns a complaint if it is stuck, or "" if it has died.

    `on_silence` is told whether the child has computed meanwhile.
    """
    timeouts = settings.cluster.timeouts
    silent_s = counted_s = idle_s = cpu_s = 0.0
    while counted_s < timeouts.setup_s and idle_s < timeouts.silence_s:
        try:
            hear(await channel.receive(timeouts.heartbeat_s))
            silent_s = counted_s = idle_s = 0.0
        except TimeoutError:
            working = "T" not in thread_states(pid) and (is_loading() or _has_work(pid))
            # One that is stopped again and again is seldom seen running, but it uses CPU time.
            before_s, cpu_s = cpu_s, _cpu_seconds(pid)
            silent_s += timeouts.heartbeat_s
            counted_s += timeouts.heartbeat_s / (BUSY_PATIENCE if cpu_s > before_s else 1)
            idle_s = 0.0 if working or cpu_s > before_s else idle_s + timeouts.heartbeat_s
            on_silence(cpu_s > before_s)
        except OSError:
            return ""
    return f"did not answer for {silent_s:.0f} s"


async def kill_group(pid: int) -> int:
    """Returns a child's exit code once it and all of its process group have been reaped."""

    def reap() -> int:
        code = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
        with suppress(ChildProcessError):
            while True:
                os.waitpid(-pid, 0)
        return code

    with suppress(ProcessLookupError):
        os.killpg(pid, signal.SIGKILL)
    return await asyncio.to_thread(reap)


def _cpu_seconds(pid: int) -> float:
    with suppress(psutil.Error):
        return float(sum(psutil.Process(pid).cpu_times()[:2]))
    return 0.0


def _has_work(pid: int) -> bool:
    """A server sleeps while its children fork ranks, or give their memory back."""
    with suppress(psutil.Error):
        return is_working(pid) or any(
            is_working(each.pid) for each in psutil.Process(pid).children()
        )
    return False


def describe_exit(code: int) -> str:
    if code >= 0:
        return f"exited with code {code}"
    killed = f"was killed by signal {-code} ({signal.strsignal(-code)})"
    if code == -signal.SIGKILL and _has_new_kill_for_memory():
        return f"{killed}, and the kernel has killed processes there for lack of memory"
    return killed


def _has_new_kill_for_memory() -> bool:
    global _known_kills
    before, _known_kills = _known_kills, kills_for_memory()
    return _known_kills > before


_known_kills = kills_for_memory()
