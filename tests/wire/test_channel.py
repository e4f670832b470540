import asyncio
import contextlib
import gc
import random
import socket
import ssl
import time
import tracemalloc
import weakref
from functools import partial

import pytest

from qshard.wire.blocking import BlockingChannel
from qshard.wire.channel import Channel, connect, listen
from qshard.wire.errors import AuthenticationError, WireError
from qshard.wire.frames import Frames
from qshard.wire.gate import CallerQueue
from qshard.wire.tls import tls_context

SETTINGS = {"key": b"k" * 32, "label": "test", "kind": str, "timeout_s": 30}
HOST = "127.0.0.1"


def test_frames_may_arrive_a_byte_at_a_time():
    frames = Frames(str)
    for byte in b"".join(map(Frames(str).encode, "abc")):
        frames.feed(bytes([byte]))
    assert list(frames.received) == ["a", "b", "c"]


def test_size_and_type_are_checked():
    frame = Frames(str).encode("x" * 100)
    with pytest.raises(WireError, match="over the limit"):
        Frames(str, limit_bytes=50).feed(frame[:4])
    with pytest.raises(WireError, match="unknown message"):
        Frames(int).feed(frame)


def with_server(test, **settings):
    """Run `test(port)` against a server that answers in capitals. Returns what it was sent."""
    received = []

    async def shout(channel):
        while True:
            received.append(await channel.receive(30))
            await channel.send(received[-1].upper(), 30)

    async def main():
        async with await listen(shout, HOST, 0, **SETTINGS | settings) as server:
            await test(server.sockets[0].getsockname()[1])

    asyncio.run(main())
    return received


def ask_blocking(port, message, **settings):
    with contextlib.closing(BlockingChannel(HOST, port, **SETTINGS | settings)) as channel:
        with pytest.raises(TimeoutError):
            channel.receive(0.01)
        channel.send(message, 30)
        return channel.receive(30)


def test_a_server_serves_holders_of_the_secret_and_no_others():
    async def test(port):
        for junk in (b"", b"GET / HTTP/1.1\r\n\r\n", random.Random(1).randbytes(5000)):
            _, writer = await asyncio.open_connection(HOST, port)
            writer.write(junk)
            writer.close()
        for wrong in ({"key": b"x" * 32}, {"label": "other"}):
            with pytest.raises(AuthenticationError, match="another secret"):
                await connect(HOST, port, **SETTINGS | wrong)
            with pytest.raises(AuthenticationError, match="another secret"):
                await asyncio.to_thread(ask_blocking, port, "c", **wrong)
        channel = await connect(HOST, port, **SETTINGS)
        with pytest.raises(TimeoutError):
            await channel.receive(0.01)
        channel.post("a")
        assert await channel.receive(30) == "A"
        assert await asyncio.to_thread(ask_blocking, port, "b" * 5_000_000) == "B" * 5_000_000
        channel.close()

    assert [each[0] for each in with_server(test)] == ["a", "b"]


@pytest.mark.parametrize("has_certificate", [False, True])
def test_a_caller_that_skips_its_own_check_is_still_refused(has_certificate):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    if has_certificate:
        context = tls_context.__wrapped__(b"x" * 32, "test", is_server=False)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE

    def call(port):
        plain = socket.create_connection((HOST, port), 30)
        with contextlib.suppress(ssl.SSLError, ConnectionError), context.wrap_socket(plain) as tls:
            tls.sendall(Frames(str).encode("a"))
            assert tls.recv(1) == b""

    assert with_server(lambda port: asyncio.to_thread(call, port)) == []


def test_silent_peers_run_out_of_time():
    async def test(port):
        reader, writer = await asyncio.open_connection(HOST, port)
        with contextlib.suppress(ConnectionError):
            assert await asyncio.wait_for(reader.read(), 30) == b""
        writer.close()
        with socket.create_server((HOST, 0)) as silent:
            address, settings = silent.getsockname(), SETTINGS | {"timeout_s": 0.05}
            with pytest.raises(OSError):
                await connect(*address, **settings)
            with pytest.raises(TimeoutError):
                BlockingChannel(*address, **settings)

    with_server(test, timeout_s=0.05)


def test_an_ended_channel_can_be_posted_to_and_ended_again():
    async def test(port):
        channel = await connect(HOST, port, **SETTINGS)
        for end in channel.close, channel.close, channel.abort, channel.close:
            end()
            channel.post("late")
        with pytest.raises(OSError):
            await channel.receive(30)

    assert with_server(test) == []


@contextlib.asynccontextmanager
async def relay_to(port, change):
    """Each read from the caller goes through `change`."""

    async def pump(reader, writer, change):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(1 << 16):
                writer.write(change(data))

    async def serve(reader, writer):
        from_server, to_server = await asyncio.open_connection(HOST, port)
        await asyncio.gather(pump(reader, to_server, change), pump(from_server, writer, bytes))

    async with await asyncio.start_server(serve, HOST, 0) as relay:
        yield relay.sockets[0].getsockname()[1]


def flipped(at, data):
    return data[:at] + bytes([data[at] ^ 1 << at % 8]) + data[at + 1 :]


@pytest.mark.parametrize(
    ("change", "accepted"),
    [
        *(pytest.param(partial(flipped, at), [], id=f"byte {at}") for at in (0, *range(5, 33))),
        pytest.param(lambda data: data + data, ["second"], id="repeated"),
    ],
)
def test_a_message_that_was_changed_on_the_way_ends_the_connection(change, accepted):
    is_changing = []

    async def test(port):
        async with relay_to(port, lambda data: change(data) if is_changing else data) as relay:
            channel = await connect(HOST, relay, **SETTINGS)
            channel.post("first")
            assert await channel.receive(30) == "FIRST"
            is_changing.append(True)
            channel.post("second")
            with pytest.raises((WireError, ssl.SSLError, ConnectionError)):
                for _ in range(2):
                    await channel.receive(30)
            channel.abort()

    assert with_server(test) in (["first"], ["first", *accepted])


def test_no_message_is_taken_after_a_lost_one():
    is_losing = []

    def lose(data):
        return b"" if is_losing and is_losing.pop() else data

    async def test(port):
        async with relay_to(port, lose) as relay:
            channel = await connect(HOST, relay, **SETTINGS)
            channel.post("first")
            assert await channel.receive(30) == "FIRST"
            is_losing.append(True)
            channel.post("second")
            while is_losing:
                await asyncio.sleep(0.01)
            channel.post("third")
            with pytest.raises((WireError, ssl.SSLError, ConnectionError)):
                await channel.receive(30)
            channel.abort()

    assert with_server(test) == ["first"]


def test_a_recorded_conversation_is_of_no_use():
    recorded = bytearray()

    async def test(port):
        async with relay_to(port, lambda data: recorded.extend(data) or data) as relay:
            channel = await connect(HOST, relay, **SETTINGS)
            channel.post("once")
            assert await channel.receive(30) == "ONCE"
            channel.abort()
        reader, writer = await asyncio.open_connection(HOST, port)
        writer.write(recorded)
        with contextlib.suppress(ConnectionError):
            await asyncio.wait_for(reader.read(), 60)
        writer.close()

    assert with_server(test) == ["once"]


@pytest.mark.parametrize("sent", [b"", b"\x16"], ids=["silent", "stalled"])
def test_callers_without_the_secret_take_little_memory_and_keep_nobody_out(sent):
    async def test(port):
        with contextlib.ExitStack() as held:
            tracemalloc.start()
            held.callback(tracemalloc.stop)
            for _ in range(300):
                held.enter_context(socket.create_connection((HOST, port))).sendall(sent)
            channel = await connect(HOST, port, **SETTINGS)
            channel.post("a")
            assert await channel.receive(30) == "A"
            channel.close()
            assert tracemalloc.get_traced_memory()[1] < (60 if sent else 10) << 20

    assert with_server(test) == ["a"]


def test_more_holders_of_the_secret_than_have_turns_are_all_served():
    async def ask(port):
        channel = await connect(HOST, port, **SETTINGS | {"timeout_s": 240})
        channel.post("a")
        assert await channel.receive(240) == "A"
        channel.close()

    async def test(port):
        await asyncio.gather(*(ask(port) for _ in range(200)))

    assert len(with_server(test, timeout_s=240)) == 200


def test_a_server_that_stands_still_does_not_take_a_callers_turn_away(monkeypatch):
    shake_hands, stalls = CallerQueue._shake_hands, [SETTINGS["timeout_s"] / 8]

    async def shake_and_stand_still(queue, line):
        if stalls:
            asyncio.get_running_loop().call_soon(time.sleep, stalls.pop())
        await shake_hands(queue, line)

    async def ask(port):
        with contextlib.closing(await connect(HOST, port, **SETTINGS)) as channel:
            channel.post("a")
            await channel.receive(30)

    async def test(port):
        await asyncio.gather(ask(port), ask(port))

    monkeypatch.setattr("qshard.wire.gate.MOST_HANDSHAKES", 1)
    monkeypatch.setattr(CallerQueue, "_shake_hands", shake_and_stand_still)
    assert with_server(test) == ["a", "a"]


def test_the_oldest_caller_is_dropped_when_descriptors_run_short(monkeypatch):
    async def test(port):
        callers = [await asyncio.open_connection(HOST, port) for _ in range(5)]
        async with asyncio.timeout(60):
            assert await callers[0][0].read() == b""
        assert not any(reader.at_eof() for reader, _ in callers[1:])
        for _, writer in callers:
            writer.close()

    monkeypatch.setattr("resource.getrlimit", lambda _: (8, 8))
    with_server(test, timeout_s=600)


def test_a_caller_that_is_dropped_as_its_handshake_ends_logs_no_error(monkeypatch, caplog):
    connection_made = Channel.connection_made

    def drop(protocol, transport):
        connection_made(protocol, transport)
        if transport.get_extra_info("ssl_object").server_side:
            transport.close()
            transport.close()  # The second makes asyncio forget the connection's addresses.

    async def call(port):
        channel = await connect(HOST, port, **SETTINGS)
        with contextlib.closing(channel), contextlib.suppress(OSError):
            await channel.receive(30)

    monkeypatch.setattr(Channel, "connection_made", drop)
    assert with_server(call) == []
    assert "AttributeError" not in caplog.text


@pytest.mark.parametrize("ending", ["close", "abort", "damage"])
def test_an_ended_connection_is_freed_without_a_search_for_garbage(ending):
    """Each holds the buffers of TLS, and a leader may search only after thousands."""

    async def main():
        served = asyncio.Queue()

        async def serve(channel):
            served.put_nowait((weakref.ref(channel), asyncio.current_task()))
            await channel.receive(60)

        async with await listen(serve, HOST, 0, **SETTINGS) as server:
            caller = await connect(*server.sockets[0].getsockname(), **SETTINGS)
            channel, serving = await served.get()
            caller.post(7) if ending == "damage" else getattr(caller, ending)()
            await serving
            async with asyncio.timeout(20):
                while channel():
                    await asyncio.sleep(0.01)
            caller.abort()

    gc.disable()
    try:
        asyncio.run(main())
    finally:
        gc.enable()
