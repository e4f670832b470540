"""A link's lead follows what ranks have measured, and changes nothing that arrives."""

import socket

import pytest

from qshard.exchange.link_worker import Lead, LinkWorker
from qshard.exchange.window import IN_STEP, Window
from qshard.placement.costs import USUAL_LINKS
from qshard.state.ownership import Ownership
from qshard.wire.tcp_info import tcp_info
from tests.exchange.test_limits import remap_and_check
from tests.support.meshes import run_on_mesh


@pytest.mark.parametrize(
    ("bytes_per_s", "sizes", "leads"),
    [
        ((1e8, 1e9), (8, 8), [Lead.LONG, Lead.SHORT]),
        ((1e9, 1e9), (IN_STEP, IN_STEP), [Lead.LEAST, Lead.LEAST]),
        ((1e9, 1e9), (IN_STEP, USUAL_LINKS), [Lead.LEAST, Lead.SHORT]),
        ((1e8, 1e9), (USUAL_LINKS, IN_STEP), [Lead.LONG, Lead.LEAST]),
    ],
)
@pytest.mark.parametrize("density", [1, 0.3])
def test_the_two_ends_need_not_have_one_lead(monkeypatch, bytes_per_s, sizes, leads, density):
    used, serve = set(), LinkWorker.serve
    monkeypatch.setattr(LinkWorker, "serve", lambda *given: used.add(given[-1]) or serve(*given))

    def work(mesh):
        mesh.exchanger.windows[1] = Window()
        mesh.exchanger.windows[1].best = sizes[mesh.rank]
        mesh.exchanger.tcp.adapt_to(bytes_per_s[mesh.rank])
        remap_and_check(mesh, Ownership(22, (0, 1, 2)), [(9, 22)], density=density)
        return used

    assert run_on_mesh(work, [1, 1]) == [{lead} for lead in leads]


def after_a_trial(window, in_step, core_share=0.8, is_quick=True):
    """Return the sizes that were timed."""
    rates, sizes = {4: 2, 8: 4, 16: 7, 32: 7.2, IN_STEP: in_step}, set()
    while not window.wants_rate:
        window.skip()
    while window.wants_rate:
        sizes.add(window.size)
        window.record(rates[window.size], core_share, 32, is_quick)
    return sizes


def test_links_keep_in_step_only_while_that_is_measured_to_be_quicker():
    window = Window()
    for in_step, best in (6, 16), (8.5, IN_STEP), (8.5, IN_STEP), (6, 32):
        assert IN_STEP in after_a_trial(window, in_step) and window.best == best


@pytest.mark.parametrize("network", [{"core_share": 0.3}, {"is_quick": False}])
def test_no_remap_is_timed_in_step_where_the_wire_is_the_limit(network):
    assert IN_STEP not in after_a_trial(Window(), 8.5, **network)


def test_a_links_least_round_trip_is_read_from_the_kernel():
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as caller,
    ):
        path = tcp_info(caller)
    assert 0 < path.least_round_trip_us == path.round_trip_us  # There has been just one.
