"""A link's lead follows the network's rate and the cores, and changes nothing that arrives."""

import socket

import pytest

from qshard.exchange.link_worker import Lead, LinkWorker
from qshard.state.ownership import Ownership
from qshard.wire.tcp_info import tcp_info
from tests.exchange.test_limits import remap_and_check
from tests.support.meshes import run_on_mesh


@pytest.mark.parametrize(
    ("bytes_per_s", "cores", "leads"),
    [
        ((1e8, 1e8), (1, 1), [Lead.LONG, Lead.LONG]),
        ((1e9, 1e9), (1, 2), [Lead.LEAST, Lead.LEAST]),
        ((1e9, 1e9), (1, 16), [Lead.LEAST, Lead.SHORT]),
        ((1e8, 1e9), (1, 1), [Lead.LONG, Lead.LEAST]),
    ],
)
@pytest.mark.parametrize("density", [1, 0.3])
def test_the_two_ends_need_not_have_one_lead(monkeypatch, bytes_per_s, cores, leads, density):
    used, serve = set(), LinkWorker.serve
    monkeypatch.setattr(LinkWorker, "serve", lambda *given: used.add(given[-1]) or serve(*given))

    def work(mesh):
        mesh.exchanger.tcp._cores = cores[mesh.rank]
        mesh.exchanger.tcp.adapt_to(bytes_per_s[mesh.rank])
        remap_and_check(mesh, Ownership(21, (0, 1, 2)), [(9, 21)], density=density)
        return used

    assert run_on_mesh(work, [1, 1]) == [{lead} for lead in leads]


def test_a_links_least_round_trip_is_read_from_the_kernel():
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as caller,
    ):
        path = tcp_info(caller)
    assert 0 < path.least_round_trip_us == path.round_trip_us  # There has been just one.
