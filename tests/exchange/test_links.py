"""When a link is given up, on a made-up clock and a made-up kernel."""

import socket
from types import SimpleNamespace

import pytest

from qshard.exchange import links
from qshard.exchange.monitor import WaitMonitor


def wait_through(monkeypatch, work_s, silence, machines=2, silence_s=8):
    """Wait 200 s for a slow peer whose machine answers nothing during `silence`."""
    clock = SimpleNamespace(now=1000)

    def poll(_):
        clock.now += 1
        return [(0, 1)] if clock.now >= 1200 else []

    def tcp_info(*_):
        return bytes([0, 0, 0, 3 * (clock.now - 1000 in silence)])

    monkeypatch.setattr(links, "time", SimpleNamespace(monotonic=lambda: clock.now))
    monitor = WaitMonitor(0, float("inf"))
    monitor.machines, monitor.silence_s = machines, silence_s
    monitor.step_began = None if work_s is None else clock.now - work_s
    with socket.socket() as connection:
        link = links.Link(connection, 1, monitor)
    link.socket = SimpleNamespace(setsockopt=lambda *_: None, getsockopt=tcp_info)
    link._poller = SimpleNamespace(poll=poll)
    return link._wait_long()


@pytest.mark.parametrize(("work_s", "silence"), [(None, range(60, 64)), (150, range(1, 100))])
def test_a_passing_silence_does_not_end_the_step(monkeypatch, work_s, silence):
    assert wait_through(monkeypatch, work_s, silence)


@pytest.mark.parametrize(("work_s", "limit_s"), [(None, 7), (1, 7), (30, 30), (900, 120)])
def test_a_lasting_silence_does(monkeypatch, work_s, limit_s):
    with pytest.raises(TimeoutError, match=f"for {limit_s} s"):
        wait_through(monkeypatch, work_s, range(1, limit_s + 2))


def test_among_many_machines_a_link_gets_longer_at_the_start_of_a_step(monkeypatch):
    assert wait_through(monkeypatch, 1, range(1, 40), machines=512)
    with pytest.raises(TimeoutError, match="for 43 s"):
        wait_through(monkeypatch, 1, range(1, 45), machines=512)


@pytest.mark.parametrize(("silence_s", "limit_s"), [(3, 7), (30, 29), (600, 120)])
def test_a_link_gets_as_long_as_a_silent_machine(monkeypatch, silence_s, limit_s):
    assert wait_through(monkeypatch, 1, range(1, limit_s), silence_s=silence_s)
    with pytest.raises(TimeoutError, match=f"for {limit_s} s"):
        wait_through(monkeypatch, 1, range(1, limit_s + 2), silence_s=silence_s)
