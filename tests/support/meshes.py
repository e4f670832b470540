"""Run a function on real, forked ranks that are joined by a mesh."""

import multiprocessing
import traceback
from multiprocessing.connection import wait

from qshard.exchange.fabric import Fabric
from qshard.exchange.mesh import Mesh
from qshard.numerics.jit import load_entries

SECRET = bytes(range(32))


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
