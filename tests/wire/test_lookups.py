"""A name whose lookup hangs holds up nothing else."""

import asyncio
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from qshard.wire.channel import connect, listen
from tests.wire.test_channel import HOST, SETTINGS


@pytest.fixture
def resolver(monkeypatch):
    """It knows "hangs" once the event is set. Nobody listens at the first address of "two"."""
    may_answer, asked, look_up = threading.Event(), [], socket.getaddrinfo
    addresses = {"hangs": [HOST], "two": ["127.0.0.2", HOST], HOST: [HOST]}

    def getaddrinfo(host, *arguments, **options):
        asked.append(host)
        if host == "hangs":
            may_answer.wait()
        if host not in addresses:
            raise socket.gaierror
        return [each for at in addresses[host] for each in look_up(at, *arguments, **options)]

    monkeypatch.setattr(socket, "getaddrinfo", getaddrinfo)
    yield may_answer, asked
    may_answer.set()


async def open_port():
    server = await listen(lambda channel: channel.receive(60), HOST, 0, **SETTINGS)
    return server, server.sockets[0].getsockname()[1]


def test_calls_to_a_name_that_hangs_leave_threads_for_other_names_and_other_work(resolver):
    may_answer, asked = resolver

    async def main():
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(2))
        server, port = await open_port()
        with closing(server):
            try:
                for _ in range(5):
                    with pytest.raises(TimeoutError):
                        await connect("hangs", port, **SETTINGS | {"timeout_s": 0.01})
                (await connect("two", port, **SETTINGS)).close()
                assert await asyncio.wait_for(asyncio.to_thread(int, "7"), 60) == 7
                assert asked.count("hangs") <= 1
            finally:
                may_answer.set()
            (await connect("hangs", port, **SETTINGS)).close()

    asyncio.run(main())


def test_each_call_after_an_answer_looks_the_name_up_again(resolver):
    async def main():
        server, port = await open_port()
        server.close()
        for host, error in [("unknown", socket.gaierror), ("two", ConnectionRefusedError)] * 2:
            with pytest.raises(error):
                await connect(host, port, **SETTINGS)

    asyncio.run(main())
    assert [host for host in resolver[1] if host != HOST] == ["unknown", "two"] * 2
