import multiprocessing
import os
import signal
import socket
import subprocess
import threading
import time
from ctypes import CDLL
from functools import partial
from pathlib import Path

import numpy as np
import pytest

from qshard import faults
from qshard.errors import AttemptError, CorruptionError, RefusedError
from qshard.exchange import links
from qshard.exchange.fabric import Fabric
from qshard.kernels.team import Team
from qshard.state.ownership import Ownership
from qshard.wire.timeouts import LONGEST_TIMEOUT_S
from tests.support.meshes import CALLER_HANDSHAKE_BYTES, run_on_mesh, run_through_relay
from tests.support.programs import require_programs
from tests.support.states import filled, own_indices, swapped, value_at

both_transports = pytest.mark.parametrize("transport", ["auto", "tcp"])
either_protection = pytest.mark.parametrize("encrypt", [True, False])


def remap(mesh, shard_bits=12, density=1.0):
    ownership, swaps = Ownership(shard_bits, (0, 1, 2)), [(5, shard_bits)]
    index = own_indices(ownership, mesh.rank)
    vectors = filled(index, 1, density)
    mesh.remap(vectors, swaps, ownership, Team(2))
    np.testing.assert_array_equal(vectors[0], value_at(swapped(index, swaps), 0, density))
    return "right"


def through_proxy(work, flipped_bit=None, most_bytes=65536, **options):
    """What rank 0 sends to rank 1 arrives in small reads, or with one bit flipped."""

    def forward(source, sink, bit=-1):
        while data := bytearray(source.recv(most_bytes)):
            if 0 <= bit < 8 * len(data):
                data[bit // 8] ^= 1 << bit % 8
            bit -= 8 * len(data)
            sink.sendall(data)

    bit = -1 if flipped_bit is None else 8 * CALLER_HANDSHAKE_BYTES + flipped_bit
    return run_through_relay(work, partial(forward, bit=bit), forward, **options)


@either_protection
@pytest.mark.parametrize("density", [1, 0.1])
def test_short_reads(density, encrypt):
    outcomes = through_proxy(
        lambda mesh: remap(mesh, 11, density), most_bytes=7, chunk_rows=16, encrypt=encrypt
    )
    assert outcomes == ["right", "right"]


@either_protection
@pytest.mark.parametrize("density", [1, 0.1])
def test_a_flipped_bit_on_the_wire(density, encrypt):
    rng = np.random.default_rng(1)
    in_header = 64 * np.arange(8) + rng.integers(64, size=8)
    in_body = 512 + np.append(rng.integers(8 * 256, size=4), rng.integers(8 * 1500, size=4))
    for bit in [*in_header, *in_body]:
        _, error = through_proxy(
            lambda mesh: remap(mesh, 12, density), bit, until=[1], encrypt=encrypt
        )
        assert isinstance(error, CorruptionError), bit
        assert 0 in error.suspects


@pytest.fixture
def fault_folder(tmp_path, monkeypatch):
    monkeypatch.setattr(faults, "_folder", str(tmp_path))
    return tmp_path


def stream(mesh):
    ownership = Ownership(20, (0, 1, 2))
    vectors = filled(own_indices(ownership, mesh.rank), 1)
    mesh.stream(ownership, Team(1), vectors, 1 << 20, 6, lambda offset, copies: None)


@both_transports
@pytest.mark.parametrize(
    ("point", "work"),
    [
        ("remap.halfway", lambda mesh: remap(mesh, 19)),
        ("stream.halfway", stream),
        ("reduce.halfway", lambda mesh: mesh.all_reduce(np.arange(9))),
        ("reduce.halfway", lambda mesh: mesh.reduce_scatter(np.arange(9), (0, 4, 9))),
    ],
)
def test_damage_at_fault_points(fault_folder, transport, point, work):
    fault = faults.arm(fault_folder, point, "damage", rank=0)
    _, error = run_on_mesh(work, [2], transport=transport, threads=2, until=[1])
    assert isinstance(error, CorruptionError)
    assert len(fault.firings) == 1


@both_transports
@pytest.mark.parametrize("shard_bits", [12, 18])
def test_a_peer_in_another_step(transport, shard_bits):
    def work(mesh):
        mesh.step, ownership = mesh.rank, Ownership(shard_bits, (0, 1, 2))
        mesh.remap(mesh.allocate(ownership, 1, Team(1)), [(7, shard_bits)], ownership, Team(1))

    for error in run_on_mesh(work, [2], transport=transport, until=[0, 1]):
        assert isinstance(error, CorruptionError)


def test_a_chunk_of_another_epoch():
    errors = run_on_mesh(remap, [2], options_of=lambda rank: {"epoch": rank}, until=[0, 1])
    assert all(isinstance(error, CorruptionError) for error in errors)


@pytest.mark.parametrize("other", [{"secret": b"other"}, {"epoch": 8}, {"run": "other"}])
def test_strangers_cannot_link(other):
    error, _ = run_on_mesh(remap, [1, 1], options_of=lambda rank: other if rank else {}, until=[0])
    assert isinstance(error, AttemptError)
    assert error.suspects == (1,)
    assert "another secret" in str(error)


def test_junk_on_the_port_does_no_harm():
    ports = []

    def note_ports(rank, addresses):
        ports[:] = [address.port for address in addresses]
        return addresses

    def work(mesh):
        rng, held = np.random.default_rng(mesh.rank), []
        for junk in [b""] * 300 + [b"GET /", rng.bytes(5000), b"qshard\0\3" + bytes(200)]:
            held.append(socket.create_connection(("127.0.0.1", ports[1])))
            held[-1].sendall(junk)
        held.pop(0).close()
        outcome = remap(mesh)
        return outcome, mesh.all_gather(b"")

    assert [each[0] for each in run_on_mesh(work, [1, 1], reroute=note_ports)] == ["right", "right"]


@pytest.mark.slow
def test_a_handshake_may_be_held_up_for_as_long_as_a_link_may_be_silent():
    def pass_on(source, sink):
        while data := source.recv(65536):
            sink.sendall(data)

    def hold_the_proof(source, sink):
        sink.sendall(source.recv(CALLER_HANDSHAKE_BYTES))
        time.sleep(LONGEST_TIMEOUT_S + 2)
        pass_on(source, sink)

    assert run_through_relay(remap, hold_the_proof, pass_on) == ["right", "right"]


@pytest.mark.parametrize("was_linked", [False, True])
def test_a_closed_peer_is_named(was_linked):
    def work(mesh):
        if was_linked:
            remap(mesh)
        return mesh.close() if mesh.rank else remap(mesh)

    error, _ = run_on_mesh(work, [1, 1], until=[0])
    assert isinstance(error, AttemptError)
    assert error.suspects == (1,)


@both_transports
@pytest.mark.parametrize("absent", [0, 1])
def test_a_wait_is_visible_and_has_a_deadline(transport, absent):
    def work(mesh):
        if mesh.rank != absent:
            with pytest.raises(AttemptError, match="waited") as caught:
                remap(mesh)
            return caught.value.suspects, mesh.waiting_on
        return None

    outcomes = run_on_mesh(work, [2], transport=transport, timeout_s=0.3)
    assert outcomes[1 - absent] == ((absent,), (absent,))


def test_a_paused_reader_is_not_a_cut(monkeypatch):
    """Its kernel still answers, though the link is full for far longer than the limit."""
    monkeypatch.setattr(links, "_SILENCE_S", 2)

    def work(mesh):
        pids = mesh.all_gather(b"%d" % os.getpid())
        if mesh.rank == 0:
            os.kill(int(pids[1]), signal.SIGSTOP)
            threading.Timer(6, os.kill, (int(pids[1]), signal.SIGCONT)).start()
        return remap(mesh, 22)

    assert run_on_mesh(work, [1, 1]) == ["right", "right"]


def in_own_network(function):
    """Run in a child with a loopback interface of its own."""
    new_user_and_network = 0x10000000 | 0x40000000

    def child(pipe):
        user = os.getuid()
        if CDLL(None).unshare(new_user_and_network):
            return pipe.send(None)
        Path("/proc/self/uid_map").write_text(f"0 {user} 1")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        return pipe.send(function())

    ours, theirs = multiprocessing.Pipe()
    process = multiprocessing.get_context("fork").Process(target=child, args=(theirs,))
    process.start()
    theirs.close()
    result = ours.recv()
    process.join()
    return result or pytest.skip("needs network namespaces")


@pytest.mark.parametrize(
    ("direction", "was_linked"), [("dport", False), ("dport", True), ("sport", True)]
)
def test_a_one_way_cut_fails_the_link(direction, was_linked):
    require_programs("ip", "nft")
    ports = []

    def note_ports(rank, addresses):
        ports[:] = [address.port for address in addresses]
        return addresses

    def work(mesh):
        if was_linked:
            remap(mesh)
        if mesh.rank == 0:
            rule = f"type filter hook input priority 0; tcp {direction} {ports[1]} drop;"
            rules = f"table ip cut {{ chain input {{ {rule} }}; }}"
            subprocess.run(["nft", rules], check=True)
        start = time.monotonic()
        with pytest.raises(AttemptError, match="failed") as caught:
            remap(mesh, 20)
        return caught.value.suspects, time.monotonic() - start

    outcomes = in_own_network(
        lambda: run_on_mesh(work, [1, 1], reroute=note_ports, until=[0], timeout_s=20)
    )
    assert outcomes[0][0] == (1,)
    print(f"failed after {outcomes[0][1]:.1f} s")


def test_ports_come_from_the_range_or_are_refused():
    with socket.create_server(("127.0.0.1", 0)) as taken:
        port = taken.getsockname()[1]
        with pytest.raises(RefusedError, match=f"ports {port} to {port}"):
            Fabric(1, ports=range(port, port + 1))
        fabric = Fabric(2, advertise="node7", ports=range(port, min(port + 200, 65536)))
        fabric.close()
    assert all(each.host == "node7" and each.port > port for each in fabric.addresses)
