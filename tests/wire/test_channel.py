import asyncio
import random
import socket

import pytest

from qshard.wire.blocking import BlockingChannel
from qshard.wire.channel import connect, listen
from qshard.wire.frames import Frames
from qshard.wire.handshake import (
    AuthenticationError,
    WireError,
    as_caller,
    as_listener,
    authenticate,
)

SETTINGS = {"key": b"k" * 32, "label": "test", "kind": str, "timeout_s": 30}


def finish(handshake, data):
    with pytest.raises(StopIteration) as finished:
        handshake.send(data)
    return finished.value.value


def converse():
    """Both sessions, and the two messages that the caller sent."""
    caller, listener = as_caller(b"k", "test", 7), as_listener(b"k", "test")
    next(listener)
    opening, _ = next(caller)
    proof, _ = caller.send(listener.send(opening)[0])
    return finish(caller, b""), finish(listener, proof), opening, proof


def test_the_listener_learns_who_calls():
    assert converse()[1].caller == 7


def test_a_recorded_handshake_is_of_no_use():
    *_, opening, proof = converse()
    listener = as_listener(b"k", "test")
    next(listener)
    listener.send(opening)
    with pytest.raises(AuthenticationError):
        listener.send(proof)


def test_a_silent_peer_runs_out_of_time():
    one, other = socket.socketpair()
    with one, other, pytest.raises(TimeoutError):
        authenticate(one, as_listener(b"k", "test"), 0.05)


def test_every_flipped_bit_is_caught_without_more_input():
    sender, receiver, *_ = converse()
    frame = Frames(sender, str).seal("hello")
    for bit in range(8 * len(frame)):
        damaged = bytearray(frame)
        damaged[bit // 8] ^= 1 << bit % 8
        with pytest.raises(WireError):
            Frames(receiver, str).feed(damaged)


@pytest.mark.parametrize("order", [(0, 0), (1,), (0, 2)])
def test_repeated_and_lost_frames_are_caught(order):
    sender, receiver, *_ = converse()
    frames = list(map(Frames(sender, str).seal, "abc"))
    with pytest.raises(WireError):
        Frames(receiver, str).feed(b"".join(frames[index] for index in order))


def test_frames_may_arrive_a_byte_at_a_time():
    sender, receiver, *_ = converse()
    frames = Frames(receiver, str)
    for byte in b"".join(map(Frames(sender, str).seal, "abc")):
        frames.feed(bytes([byte]))
    assert list(frames.received) == ["a", "b", "c"]


def test_size_and_type_are_checked():
    sender, receiver, *_ = converse()
    frame = Frames(sender, str).seal("x" * 100)
    with pytest.raises(WireError, match="over the limit"):
        Frames(receiver, str, limit_bytes=50).feed(frame[:20])
    with pytest.raises(WireError, match="unknown message"):
        Frames(receiver, int).feed(frame)


def test_a_server_serves_holders_of_the_secret_and_no_others():
    served = []

    async def shout(channel):
        served.append(channel)
        while True:
            await channel.send((await channel.receive(30)).upper(), 30)

    def ask_blocking(port):
        channel = BlockingChannel("127.0.0.1", port, **SETTINGS)
        channel.send("b" * 5_000_000, 30)
        answer = channel.receive(30)
        channel.close()
        return answer

    async def main():
        async with await listen(shout, "127.0.0.1", 0, **SETTINGS) as server:
            port = server.sockets[0].getsockname()[1]
            for junk in (b"", b"GET / HTTP/1.1\r\n\r\n", random.Random(1).randbytes(5000)):
                _, writer = await asyncio.open_connection("127.0.0.1", port)
                writer.write(junk)
                writer.close()
            for wrong in ({"key": b"x" * 32}, {"label": "other"}):
                with pytest.raises(AuthenticationError):
                    await connect("127.0.0.1", port, **SETTINGS | wrong)
            channel = await connect("127.0.0.1", port, **SETTINGS)
            with pytest.raises(TimeoutError):
                await channel.receive(0.01)
            channel.post("a")
            assert await channel.receive(30) == "A"
            assert await asyncio.to_thread(ask_blocking, port) == "B" * 5_000_000
            channel.close()

    asyncio.run(main())
    assert len(served) == 2
