"""Slow pairs get more flows and large ranks more links, and no amplitude goes astray."""

import numpy as np
import pytest

from qshard import codec
from qshard.exchange import exchanger, metered_links, tcp
from qshard.exchange.exchanger import JointChoices
from qshard.exchange.survey import LinkSurvey
from qshard.exchange.window import Window
from qshard.kernels.team import Team
from qshard.state.ownership import Ownership
from tests.exchange.test_mesh import random_remaps
from tests.support.meshes import run_on_mesh
from tests.support.states import filled, own_indices

MEGABYTE_IN = {"a moment": (10**6, 1000), "a second": (10**6, 10**6), "nothing": (0, 0)}


def named(survey, *kinds, steps=1):
    report = survey.report(1, np.array([MEGABYTE_IN[kind] for kind in kinds]), steps)
    return np.frombuffer(report, np.int32)[1:].tolist()


def test_only_a_pair_that_is_slower_than_the_others_and_costs_time_is_named():
    assert named(LinkSurvey(), "nothing", "a moment", "a second", "a moment") == [2]
    assert named(LinkSurvey(), "nothing", "a second", "a second", "a second") == []
    assert named(LinkSurvey(), "nothing", "a moment", "a second", "a moment", steps=32) == []
    assert len(named(LinkSurvey(), *["a moment"] * 5, *["a second"] * 7)) == 4


def test_surveys_become_rare_until_they_find_something():
    survey, steps = LinkSurvey(), []
    for step in range(200):
        if survey.is_due_at(step):
            steps.append(step)
            survey.take([np.int32([1, *[1] * (step == 96)]).tobytes()], 0, step)
        survey.has_news = True
    assert steps[:11] == [1, 2, 4, 8, 16, 32, 64, 96, 97, 99, 103]


def find_slow(monkeypatch, is_slow):
    def new_traffic(self):
        kinds = (is_slow(self._monitor.rank, peer) for peer in range(self._ranks))
        return np.array([MEGABYTE_IN["a second" if each else "a moment"] for each in kinds])

    monkeypatch.setattr(tcp.TcpTransport, "new_traffic", new_traffic)


@pytest.mark.parametrize("limit_bytes", [None, 1 << 20])
def test_both_ends_give_a_pair_more_flows_if_one_finds_it_slow(monkeypatch, limit_bytes):
    def work(mesh):
        mesh.limit_in_flight(limit_bytes)
        ownership = Ownership(17, tuple(range(5)))
        vectors, team = filled(own_indices(ownership, mesh.rank), 1, 1), Team(1)
        for mesh.step in 1, 2:
            mesh.remap(vectors, [(15, 17), (16, 18)], ownership, team)
        assert np.array_equal(vectors[0], filled(own_indices(ownership, mesh.rank), 1, 1)[0])
        return [sum(mesh.links.is_open(peer, k) for k in range(128)) for peer in range(4)]

    find_slow(monkeypatch, lambda rank, peer: (rank, peer) == (2, 1))
    flows = np.array(run_on_mesh(work, [4], transport="tcp"))
    assert flows.tolist() == [[0, 1, 1, 1], [1, 0, 4, 1], [1, 4, 0, 1], [1, 1, 1, 0]]


def test_the_flows_that_a_pair_is_given_do_not_make_its_link_look_slow(monkeypatch):
    """Here each flow takes a second, as the flows of one busy link all do."""

    def work(mesh):
        ownership = Ownership(17, tuple(range(5)))
        vectors = filled(own_indices(ownership, mesh.rank), 1, 1)
        mesh.exchanger.survey.slow_peers = {1: [2], 2: [1]}.get(mesh.rank, [])
        mesh.remap(vectors, [(15, 17), (16, 18)], ownership, Team(1))
        peers, *_, sending_us = mesh.links.traffic().T
        return np.bincount(peers).max(), np.bincount(peers, sending_us).max()

    def in_a_second(connection, read=metered_links.tcp_info):
        return read(connection)._replace(busy_us=10**6, receiver_limited_us=0)

    monkeypatch.setattr(metered_links, "tcp_info", in_a_second)
    assert run_on_mesh(work, [4], transport="tcp") == [(flows, 1e6) for flows in (1, 4, 4, 1)]


def test_the_rates_of_pairs_with_more_flows_set_no_standard():
    survey = LinkSurvey()
    survey.slow_peers = [0, 1]
    assert named(survey, "a moment", "a moment", *["a second"] * 5) == []


@pytest.mark.parametrize("machines", [[1] * 7, [3, 1, 3]], ids=str)
def test_random_remaps_are_right_with_slow_pairs(monkeypatch, machines):
    def work(mesh):
        random_remaps(mesh, [8, 12, 16], rounds=12)
        return mesh.exchanger.survey.slow_peers

    monkeypatch.setattr(exchanger, "_SURVEYED_ROWS", 0)
    monkeypatch.setattr(tcp, "_FEWEST_SLOW_ROWS", 16)
    find_slow(monkeypatch, lambda rank, peer: (rank + 2 * peer) % 5 == 0 and rank != peer)
    assert all(run_on_mesh(work, machines))


@pytest.mark.parametrize(("threads", "links"), [((16, 40), 32), ((3, 40), 16)])
def test_the_smallest_rank_bounds_the_links(monkeypatch, threads, links):
    def work(mesh):
        ownership, team = Ownership(16, (0, 1, 2)), Team(threads[mesh.rank])
        vectors = filled(own_indices(ownership, mesh.rank), 1, 1)
        for _ in range(8):
            mesh.remap(vectors, [(15, 16)], ownership, team)
        assert np.array_equal(vectors[0], filled(own_indices(ownership, mesh.rank), 1, 1)[0])
        return sum(mesh.links.is_open(1 - mesh.rank, k) for k in range(100))

    def more_is_quicker(self, _, *others, record=Window.record):
        record(self, self.size, *others)

    monkeypatch.setattr(exchanger, "_MEASURED_ROWS", 0)
    monkeypatch.setattr(tcp, "_FEWEST_CONNECTION_ROWS", 1)
    monkeypatch.setattr(Window, "record", more_is_quicker)
    assert run_on_mesh(work, [2], transport="tcp") == [links] * 2


def test_a_successor_takes_over_the_findings():
    def work(mesh):
        given = JointChoices(1, 0.0, {}, vars(LinkSurvey()) | {"slow_peers": [1], "most_links": 64})
        mesh.exchanger.choices = codec.decode(codec.encode(given), JointChoices)
        return mesh.exchanger.survey.slow_peers, mesh.exchanger.survey.most_links

    assert run_on_mesh(work, [1]) == [([1], 64)]
