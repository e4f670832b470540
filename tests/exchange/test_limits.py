import multiprocessing
import resource
import socket
import threading
from pathlib import Path

import numpy as np
import psutil
import pytest

from qshard.exchange import arena, tcp
from qshard.exchange.links import Link
from qshard.exchange.schedule import schedule_remap, stream_pairs
from qshard.exchange.window import Window
from qshard.kernels.movement import mailboxes
from qshard.kernels.movement.records import COUNT
from qshard.kernels.team import Team, allocate
from qshard.state.ownership import Ownership, even_bounds
from qshard.state.slices import EVERYTHING
from tests.support.meshes import run_on_mesh
from tests.support.states import filled, own_indices, swapped, value_at


def remap_and_check(mesh, ownership, swaps, density=1.0):
    index = own_indices(ownership, mesh.rank)
    vectors = filled(index, 1, density)
    mesh.remap(vectors, swaps, ownership, Team(1))
    np.testing.assert_array_equal(vectors[0], value_at(swapped(index, swaps), 0, density))


@pytest.mark.parametrize("transport", ["auto", "tcp"])
@pytest.mark.parametrize("start", [2**31 - 3, 2**32 - 3, 2**63 - 1000])
def test_large_numbers_and_poisoned_buffers(transport, start):
    def work(mesh):
        shared, peer = mesh.exchanger.shared, 1 - mesh.rank
        if transport == "tcp":
            session = mesh.exchanger.tcp._links.to(peer).directions
            session.outgoing[COUNT] = session.incoming[COUNT] = start
            for buffer in mesh.exchanger.tcp._workers[0]._buffers:
                buffer[:] = 255
        else:
            shared._outboxes.reshape(2, -1)[mesh.rank] = -1
            shared._cursors[0, peer, [mailboxes.SENT, mailboxes.RECEIVED]] = start
            # Whichever rank comes first sets both mailboxes.
            with first_come:
                lines = shared._mailboxes.reshape(-1, mailboxes.LINE_WORDS)[3:5, :2]
                lines[lines == 0] = start
        mesh.step = start
        for density in 1, 0.1, 0, 1:
            remap_and_check(mesh, Ownership(10, (0, 1, 2)), [(1, 10)], density)

    first_come = multiprocessing.Lock()
    run_on_mesh(work, [2], transport=transport, epoch=start, chunk_rows=5)


def test_schedules_agree_at_38_qubits_on_511_ranks():
    ownership = Ownership(27, even_bounds(4096, 511))
    swaps = tuple(zip([26, 0, 13, 2, 25, 7, 8, 20, 21], [38, 27, *range(30, 37)], strict=True))

    def indices(rank, peer):
        jobs, blocks, *_ = exchange_of(rank)
        [(first, stop)] = jobs[jobs[:, 0] == peer, 1:] >> (27 - len(swaps) - 3)
        return blocks[first:stop].tolist()

    def exchange_of(rank):
        start = np.array([ownership.format.start(ownership.bounds[rank])])
        return schedule_remap(swaps, ownership, rank, EVERYTHING, start).exchange

    for rank in 0, 255, 504, 510:
        for peer in exchange_of(rank).jobs[::37, 0].tolist():
            assert [swapped(index, swaps) for index in indices(rank, peer)] == indices(peer, rank)
    pairs = list(stream_pairs(ownership, 510, 24, 1 << 38 | 1 << 25))
    assert sorted(own for own, _ in pairs) == list(range(4087 << 27, 1 << 39, 1 << 24))
    assert all(own ^ other == 1 << 38 | 1 << 25 for own, other in pairs)


@pytest.mark.parametrize("best", [1, 2, 4, 8, 16])
def test_the_window_finds_and_follows_the_best_size(best):
    window = Window()
    for peak, remaps in (best, 20), (4, 70):
        sizes = []
        for _ in range(remaps):
            sizes.append(window.size)
            rate = 1 / (1 + abs(np.log2(window.size / peak)))
            window.record(rate) if window.wants_rate else window.skip()
        assert sizes[-10:] == [peak] * 10


def test_one_disturbed_remap_does_not_move_the_window():
    window, rates = Window(), {4: [7], 8: [5, 10], 16: [8]}
    window.skip()
    while window.wants_rate:
        window.record(rates[window.size].pop(0))
    assert window.size == 8


def test_the_share_of_the_cores_is_the_largest_of_the_latest_trial():
    window = Window()
    for shares in [0.2, 0.9, 0.5], [0.1, 0.3, 0.2]:
        while not window.wants_rate:
            window.skip()
        for share in shares:
            window.record(1.0, share)
        assert window.core_share == max(shares)


def test_ranks_choose_their_window_alike():
    def work(mesh):
        sizes = []
        for _ in range(4):
            remap_and_check(mesh, Ownership(21, (0, 1, 2, 3, 4)), [(9, 21), (3, 22)])
            sizes.append(mesh.exchanger.windows[3].size)
        return sizes

    first, *others = run_on_mesh(work, [2, 1, 1])
    assert len(set(first)) > 1
    assert others == [first] * 3


def test_resident_memory_stays_bounded_over_many_kinds_of_remap():
    ownership = Ownership(18, tuple(range(65)))

    def work(mesh):
        rng, vectors = np.random.default_rng(2), filled(own_indices(ownership, mesh.rank), 1)
        mesh.remap(vectors, [(4, 18)], ownership, Team(1))
        before, most = psutil.Process().memory_info().shared, 0
        for _ in range(25):
            highs = 18 + rng.permutation(6)[: rng.integers(2, 7)]
            mesh.remap(vectors, enumerate(highs.tolist(), 6), ownership, Team(1))
            most = max(most, psutil.Process().memory_info().shared)
        return most - before

    assert max(run_on_mesh(work, [64])) < 34 << 20


@pytest.mark.skipif(not arena.is_supported(), reason="needs MADV_COLLAPSE")
@pytest.mark.parametrize("threads", [1, 8])
def test_peak_memory_stays_bounded_in_the_arena(threads):
    ownership = Ownership(24, (0, 1, 2, 3, 4))

    def peak_bytes():
        status = Path("/proc/self/status").read_text()
        return int(status.partition("VmHWM:")[2].split()[0]) << 10

    def work(mesh):
        team = Team(threads)
        vectors = mesh.allocate(ownership, 1, team)
        vectors[0][:] = 1 + mesh.rank
        before = peak_bytes()
        for swaps in [(7, 24), (9, 25)], [(23, 25)], [(0, 25), (1, 24)]:
            mesh.remap(vectors, swaps, ownership, team)
        return peak_bytes() - before

    assert max(run_on_mesh(work, [4], threads=threads)) < 48 << 20


@pytest.mark.slow
def test_1000_ranks_under_a_low_descriptor_limit():
    def work(mesh):
        ownership = Ownership(10, even_bounds(4096, 1000))
        remap_and_check(mesh, ownership, [(bit, 21 - bit) for bit in range(10)])
        return mesh.all_reduce(np.array([mesh.rank]))[0]

    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, limits[1]))
    assert set(run_on_mesh(work, [1000])) == {499500}


@pytest.mark.slow
@pytest.mark.parametrize("transport", ["auto", "tcp"])
def test_one_transfer_above_4_gib(transport):
    ownership, swaps, piece = Ownership(30, (0, 1, 2)), [(29, 30)], 1 << 22

    def work(mesh):
        vector, first = allocate(1 << 30), ownership.format.start(ownership.bounds[mesh.rank])
        for start in range(0, len(vector), piece):
            vector[start : start + piece] = 1 + first + start + np.arange(piece)
        mesh.remap([vector], swaps, ownership, Team(4))
        for start in range(0, len(vector), piece):
            expected = 1 + swapped(first + start, swaps) + np.arange(piece)
            assert np.array_equal(vector[start : start + piece], expected)
        return mesh.bytes_sent

    assert min(run_on_mesh(work, [2], transport=transport, threads=4)) > 1 << 32


@pytest.mark.parametrize(
    ("bounds", "swaps", "links"),
    [((0, 1, 2), [(4, 21)], 4), ((0, 1, 2, 4), [(20, 21), (7, 22)], 3)],
)
def test_a_peer_with_a_large_share_gets_several_links(bounds, swaps, links):
    def work(mesh):
        remap_and_check(mesh, Ownership(21, bounds), swaps, density=0.8)
        return sum(
            link.directions.outgoing[COUNT] > 0
            for link in mesh.exchanger.tcp._links._links.values()
        )

    assert min(run_on_mesh(work, [1] * (len(bounds) - 1))) >= links


@pytest.mark.parametrize("limit_bytes", [1000, 1 << 20])
def test_links_share_the_limit_on_what_is_in_flight(limit_bytes):
    def work(mesh):
        mesh.limit_in_flight(limit_bytes)
        remap_and_check(mesh, Ownership(19, tuple(range(5))), [(9, 19), (3, 20)], density=0.8)
        links = (mesh.links.to(peer) for peer in range(4) if peer != mesh.rank)
        return sum(link.socket.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF) for link in links)

    least_of_linux = 3 * 4608
    assert run_on_mesh(work, [1] * 4) == [pytest.approx(max(limit_bytes, least_of_linux), 0.1)] * 4


@pytest.mark.parametrize("limit_bytes", [None, 1 << 20])
def test_only_remaps_without_a_limit_in_flight_are_timed(limit_bytes):
    def work(mesh):
        mesh.limit_in_flight(limit_bytes)
        for _ in range(2):
            remap_and_check(mesh, Ownership(21, (0, 1, 2)), [(9, 21)], density=0.8)
        return mesh.exchanger.core_share > 0

    assert run_on_mesh(work, [1, 1]) == [limit_bytes is None] * 2


@pytest.mark.parametrize(("unasked_bytes", "limit_bytes"), [(200_000, None), (32 << 20, 100_000)])
def test_a_late_rank_is_not_flooded(monkeypatch, unasked_bytes, limit_bytes):
    monkeypatch.setattr(tcp, "_UNASKED_BYTES", unasked_bytes)
    ownership, swaps = Ownership(21, (0, 1, 2, 3, 4)), [(9, 21), (3, 22)]
    arrived = multiprocessing.Barrier(4)

    def work(mesh):
        mesh.limit_in_flight(limit_bytes)
        if mesh.rank == 3:
            arrived.wait(60)
            remap_and_check(mesh, ownership, swaps)
            return 0
        mesh.links.to(3)  # A long wait in its handshake says nothing about flooding.
        sent, wait = {}, Link._wait_long

        def note(link):
            if link.peer == 3 and link not in sent:
                sent[link] = bytes_taken(link.socket)
                if once.acquire(blocking=False):
                    arrived.wait(60)
            return wait(link)

        once = threading.Lock()
        Link._wait_long = note  # in this forked rank only
        remap_and_check(mesh, ownership, swaps)
        return next(iter(sent.values()))

    def bytes_taken(connection):
        """Linux's `tcpi_bytes_acked`."""
        info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 128)
        return int.from_bytes(info[120:], "little")

    assert 5000 < max(run_on_mesh(work, [1] * 4)) < 20_000
