"""Run a function on real, forked ranks that are joined by a mesh."""

import contextlib
import multiprocessing
import os
import socket
import threading
import traceback
from multiprocessing.connection import wait

from msgspec.structs import replace

from qshard.exchange.fabric import Fabric
from qshard.exchange.mesh import Mesh
from qshard.numerics.jit import load_entries

SECRET = bytes(range(32))
CALLER_HANDSHAKE_BYTES, LISTENER_HANDSHAKE_BYTES = 80, 65


def run_on_mesh(
    work,
    machines,
    *,
    threads=1,
    reroute=None,
    until=None,
    options_of=None,
    deadline_s=300,
    **options,
):
    """Return what `work(mesh)` returned or raised on each rank.

    `machines` lists how many ranks each fabric has. `reroute(rank, addresses)` gives the addresses
    that one rank sees. With `until`, the rest are killed once those ranks have answered.
    """
    load_entries()
    context = multiprocessing.get_context("fork")
    fabrics = [Fabric(count, threads=threads) for count in machines]
    homes = [fabric for fabric in fabrics for _ in fabric.addresses]
    addresses = [address for fabric in fabrics for address in fabric.addresses]
    views = [reroute(rank, addresses) if reroute else addresses for rank in range(len(homes))]

    def live(rank, pipe):
        os.setsid()  # Linux shares the processors between sessions, as scheduling.py explains.
        for fabric in fabrics:
            if fabric is not homes[rank]:
                fabric.close()
        settings = {"epoch": 7, "secret": SECRET} | options
        settings |= options_of(rank) if options_of else {}
        try:
            outcome = work(Mesh(homes[rank], rank, views[rank], **settings))
        except Exception as error:
            error.add_note(traceback.format_exc())
            outcome = error
        pipe.send(outcome)
        pipe.poll(deadline_s)

    pipes, processes, outcomes = {}, [], {}
    try:
        for rank in range(len(homes)):
            ours, theirs = context.Pipe()
            processes.append(context.Process(target=live, args=(rank, theirs)))
            processes[-1].start()
            theirs.close()
            pipes[ours] = rank
        for fabric in fabrics:
            fabric.close()
        while not outcomes.keys() >= set(until or pipes.values()):
            ready = wait([pipe for pipe, rank in pipes.items() if rank not in outcomes], deadline_s)
            assert ready, f"only ranks {sorted(outcomes)} finished"
            for pipe in ready:
                outcome = outcomes[pipes[pipe]] = pipe.recv()
                if until is None and isinstance(outcome, Exception):
                    raise outcome
    finally:
        for process in processes:
            process.kill()
            process.join()
        for pipe in pipes:
            pipe.close()
    return [outcomes.get(rank) for rank in range(len(homes))]


def run_through_relay(work, forward, backward, **options):
    """Two ranks, whose link goes through threads in rank 0.

    `forward(source, sink)` passes on what rank 0 sends, and `backward` what rank 1 sends.
    """
    server, target = socket.create_server(("127.0.0.1", 0)), []

    def reroute(rank, addresses):
        target[:] = addresses[1].host, addresses[1].port
        return [addresses[0], replace(addresses[1], port=server.getsockname()[1])]

    def pump(pass_on, source, sink):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with contextlib.suppress(OSError):
            pass_on(source, sink)
            sink.shutdown(socket.SHUT_WR)

    def relay():
        caller, callee = server.accept()[0], socket.create_connection(tuple(target))
        threading.Thread(target=pump, args=(backward, callee, caller), daemon=True).start()
        pump(forward, caller, callee)

    def start(mesh):
        if mesh.rank == 0:
            threading.Thread(target=relay, daemon=True).start()
        return work(mesh)

    with server:
        return run_on_mesh(start, [1, 1], reroute=reroute, **options)
