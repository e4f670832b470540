"""TCP between simulated hosts. qshard's own channels and frames run on top, without TLS."""

import asyncio
from collections import deque
from random import Random
from types import SimpleNamespace

from qshard import codec
from qshard.cluster.node.file_copier import FileCopier
from qshard.cluster.protocol import calls
from qshard.wire.channel import Channel
from qshard.wire.cluster_file import LOOPBACK
from qshard.wire.errors import SilenceError
from qshard.wire.frames import Frames
from qshard.wire.tcp_info import _FIELDS, TcpInfo
from tests.simulation.world import Process

COORDINATOR_PORT = 1


class Host:
    def __init__(self, world, name, address):
        self.world, self.name, self.address = world, name, address
        self.is_cut_off = False
        self.listeners = {}
        """By port: the process that has it, and its factory of protocols."""
        self.held = {}
        """The ends whose packets wait for this host to be reachable."""

    def reconnect(self):
        self.is_cut_off = False
        held, self.held = self.held, {}
        for end in held:
            end.flush()


class HostProcess(Process):
    """`hosts` has all of them, by address."""

    def __init__(self, host, hosts, role):
        super().__init__(host.world, f"{host.name} {role}")
        self.host, self._hosts, self.ends = host, hosts, {}

    def kill(self):
        super().kill()
        for end in list(self.ends):
            end.abort()

    def dial(self, address, protocol, port=COORDINATOR_PORT):
        """None if nothing answers, as when the other process is paused before the handshake."""
        host = self.host if address == LOOPBACK else self._hosts[address]
        if host is not self.host and (host.is_cut_off or self.host.is_cut_off):
            return None
        server, factory = host.listeners.get(port, (None, None))
        if server is None or server.is_dead:
            raise ConnectionRefusedError(f"{host.name} refused the connection")
        if server.is_paused:
            return None
        ours, theirs = End(self, protocol), End(server, None)
        ours.other, theirs.other = theirs, ours
        server.call_soon(theirs.accept, factory)
        return ours

    async def create_server(self, gate, host, port, **_):
        """There is no TLS here, so callers pass the gate at once."""
        port = port or COORDINATOR_PORT + 1
        self.host.listeners[port] = self, gate.make_protocol
        if gate.lines:
            self.host.listeners[-port] = self, lambda: StandInLine(gate.lines.start).channel
        return SimpleNamespace(sockets=[SimpleNamespace(getsockname=lambda: (host, port))])

    async def create_connection(self, factory, host, port, **_):
        await asyncio.sleep(0.002)
        protocol = factory()
        while (end := self.dial(host, protocol, port)) is None:
            await asyncio.sleep(1)
        protocol.connection_made(end)
        return end, protocol


class StandInLine:
    """A `Line` without its socket and thread. It has the negative of its channels' port."""

    def __init__(self, on_open=lambda _: None):
        self.channel = Channel(bytes, lambda _: on_open(self))

    async def send(self, data, timeout_s):
        await self.channel.send(codec.encode(bytes(data)), timeout_s)

    async def receive(self, timeout_s, on_bytes=None):
        return memoryview(await self.channel.receive(timeout_s))

    def close(self):
        self.channel.abort()


class StandInCopier(FileCopier):
    async def _dial(self, source):
        line, (host, port) = StandInLine(), source
        async with asyncio.timeout(self._timeouts.silence_s):
            await asyncio.get_running_loop().create_connection(lambda: line.channel, host, -port)
        return line


class End(asyncio.Transport):
    """What is written arrives in order after a delay, and waits while either host is cut off."""

    def __init__(self, process, protocol):
        self.process, self.protocol, self.other = process, protocol, None
        self._unsent, self._last_arrival, self._is_closing = deque(), 0.0, False
        self._flushed_at = process.world.now
        self._rng = Random(process.world.rng.getrandbits(32))
        """Its own, so that the order in which a set of channels is written to decides nothing."""
        process.ends[self] = None

    def accept(self, factory):
        self.protocol = factory()
        self.protocol.connection_made(self)

    def get_extra_info(self, name, default=None):
        ends = {"sockname": self, "peername": self.other}
        if name in ends:
            return ends[name].process.host.address, 0
        return self if name == "socket" else default

    def getsockopt(self, *_):
        """The other host acknowledges all that reaches it, even if its process is paused."""
        unknown = TcpInfo(*[0] * len(TcpInfo._fields))
        held_s = self.process.world.now - self._flushed_at
        return _FIELDS.pack(*unknown._replace(since_ack_ms=int(1e3 * held_s), bytes_acknowledged=1))

    def get_write_buffer_size(self):
        return 0

    def is_closing(self):
        return self._is_closing

    def write(self, data):
        if not self._is_closing:
            self._unsent.append(data)
            self.flush()

    def close(self):
        if not self._is_closing:
            self.write(None)
            self._is_closing = True
            del self.process.ends[self]
            self.process.call_soon(lambda: self.protocol.connection_lost(None))

    abort = close

    def flush(self):
        here, there, world = self.process.host, self.other.process.host, self.process.world
        if here is not there and (here.is_cut_off or there.is_cut_off):
            (here if here.is_cut_off else there).held[self] = None
            return
        self._flushed_at = world.now
        while self._unsent:
            arrival = world.now + 0.0002 + 0.05 * self._rng.random() ** 8
            self._last_arrival = max(self._last_arrival, arrival)
            other = self.other
            other.process.arrive_at(self._last_arrival, other.receive, self._unsent.popleft())

    def receive(self, data):
        if data is None:
            self.close()
        elif not self._is_closing:
            self.protocol.data_received(data)


class ClientChannel:
    """Stands in for `BlockingChannel`. `meddle` sees each call with its reply, and may raise."""

    def __init__(self, process, address, timeout_s, meddle):
        self._process, self._meddle = process, meddle
        self._frames = Frames(calls.FromLeader)
        self._waiting = self._call = None
        self._is_lost, self.preface = False, []
        process.world.sleep(0.002)
        self._end = process.dial(address, self)
        if self._end is None:
            process.world.sleep(timeout_s)
            raise SilenceError("timed out")

    def send(self, message, timeout_s):
        self._call, messages, self.preface = message, [*self.preface, message], []
        self._end.write(b"".join(map(self._frames.encode, messages)))

    def receive(self, timeout_s):
        if not (self._frames.received or self._is_lost):
            self._waiting = self._process.world.thread
            timer = self._process.call_later(timeout_s, self._wake)
            self._waiting.park()
            timer.cancel()
        if not self._frames.received:
            raise ConnectionResetError("reset") if self._is_lost else SilenceError("timed out")
        message = self._frames.received.popleft()
        if isinstance(message, calls.Reply):
            self._meddle(self._call)
        return message

    def close(self):
        self._end.close()

    def data_received(self, data):
        self._frames.feed(data)
        self._wake()

    def connection_lost(self, error):
        self._is_lost = True
        self._wake()

    def _wake(self):
        if thread := self._waiting:
            self._waiting = None
            thread.resume()
