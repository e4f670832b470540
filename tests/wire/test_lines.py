"""Lines share a port with channels, and carry records only between holders of the secret."""

import asyncio
import socket
from contextlib import closing

import pytest

from qshard.wire import lines
from qshard.wire.channel import connect, listen
from qshard.wire.errors import AuthenticationError, WireError
from qshard.wire.handshake import GREETING, LinkSession
from qshard.wire.lines import MOST_RECORD_BYTES, Line, LineServer, dial_line

SETTINGS = {"key": bytes(32), "label": "test", "timeout_s": 100}
SESSIONS = {
    "caller": LinkSession(0, b"one", b"other"),
    "listener": LinkSession(0, b"other", b"one"),
}


def with_server(use):
    """Run `use` with the port of a server that echoes, and return the lines that it served."""
    served = []

    async def echo(end):
        served.append(end)
        while True:
            await end.send(await end.receive(100), 100)

    async def run():
        door = LineServer(echo, SETTINGS["key"], SETTINGS["label"])
        with closing(await listen(echo, "127.0.0.1", 0, kind=str, lines=door, **SETTINGS)) as port:
            await use(*port.sockets[0].getsockname())

    asyncio.run(run())
    return served


def connected_sockets():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return socket.create_connection(server.getsockname()), server.accept()[0]


def on_the_wire(*records):
    """Return the bytes in which a caller sends each record."""
    ours, theirs = connected_sockets()
    with closing(Line(ours, SESSIONS["caller"])) as line, theirs:
        for record in records:
            asyncio.run(line.send(record, 100))
        return [theirs.recv(len(record) + 20, socket.MSG_WAITALL) for record in records]


def test_records_of_any_size_pass_beside_a_channel_and_under_new_keys(monkeypatch):
    monkeypatch.setattr(lines, "_RECORDS_PER_KEY", 2)

    async def use(*address):
        with closing(await dial_line(*address, **SETTINGS)) as line:
            for record in b"short", bytes(range(256)) * (MOST_RECORD_BYTES // 256), b"", b"last":
                await line.send(record, 100)
                assert await line.receive(100) == record
        with closing(await connect(*address, kind=str, **SETTINGS)) as channel:
            channel.post("text")
            assert await channel.receive(100) == "text"

    assert len(with_server(use)) == 2
    sent = on_the_wire(*[b"amplitudes"] * 5)
    assert len({*sent}) == 5 and b"amplitudes" not in b"".join(sent)


@pytest.mark.parametrize("other", [{"key": b"another"}, {"label": "another"}])
def test_a_server_with_another_secret_is_refused(other):
    async def use(*address):
        with pytest.raises(AuthenticationError):
            await dial_line(*address, **SETTINGS | other)

    assert not with_server(use)


def test_a_caller_that_returns_the_server_s_proof_is_not_served():
    async def use(*address):
        reader, writer = await asyncio.open_connection(*address)
        with closing(writer):
            writer.write(GREETING + bytes(40))
            writer.write((await reader.readexactly(65))[33:])
            assert await reader.read() == b""

    assert not with_server(use)


@pytest.mark.parametrize(
    ("role", "change", "problem"),
    [
        ("listener", lambda first, _: first[:6] + bytes([first[6] ^ 1]) + first[7:], "damaged"),
        ("listener", lambda _, second: second, "damaged"),
        ("caller", lambda first, _: first, "damaged"),
        ("listener", lambda first, _: first[:-1], "closed"),
        ("listener", lambda *_: b"\xff" * 4, "over the limit"),
    ],
    ids=["altered", "out of order", "reflected", "cut", "huge"],
)
def test_a_record_that_was_not_sent_so_is_refused(role, change, problem):
    ours, theirs = connected_sockets()
    with theirs:
        theirs.sendall(change(*on_the_wire(b"first", b"other")))
    with closing(Line(ours, SESSIONS[role])) as line, pytest.raises(WireError, match=problem):
        asyncio.run(line.receive(100))


def test_a_silence_ends_a_wait_and_each_arrival_is_noted():
    (ours, theirs), arrivals = connected_sockets(), []
    with closing(Line(ours, SESSIONS["listener"])) as line, theirs:
        theirs.sendall(on_the_wire(b"first")[0][:6])
        with pytest.raises(TimeoutError):
            asyncio.run(line.receive(0.05, lambda: arrivals.append(None)))
    assert len(arrivals) == 2
