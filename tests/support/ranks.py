"""Real rank processes without a coordinator, for tests of the engine."""

import multiprocessing
import traceback
from pathlib import Path

from qshard.exchange.fabric import Fabric
from qshard.exchange.mesh import Mesh
from qshard.numerics.jit import load_entries
from qshard.planning.placement import place
from qshard.rank.program import Program
from qshard.rank.worker import Worker

DEADLINE_S = 600


def run_ranks(
    plan,
    ranks,
    requests,
    *,
    threads=1,
    transport="auto",
    folder=Path(),
    machines=None,
    placement=None,
):
    """For each request, every active rank's report. Raises what the first failing rank raised.

    `machines` lists how many ranks each fabric has.
    """
    load_entries()
    program = Program(plan, placement or place(plan, ranks))
    count = program.placement.ownership.ranks
    fabrics = [Fabric(size, threads=threads) for size in machines or [count]]
    homes = [fabric for fabric in fabrics for _ in fabric.addresses]
    addresses = [address for fabric in fabrics for address in fabric.addresses]
    context = multiprocessing.get_context("fork")
    results, release = context.Queue(), context.Event()

    def serve(rank):
        try:
            mesh = Mesh(homes[rank], rank, addresses, 1, b"test" * 8, transport=transport)
            worker = Worker(program, mesh, threads, folder)
            results.put((rank, [worker.handle(request) for request in requests]))
        except Exception as error:
            traceback.print_exc()
            results.put((rank, error))
        release.wait(DEADLINE_S)

    processes = [context.Process(target=serve, args=(rank,)) for rank in range(count)]
    try:
        for process in processes:
            process.start()
        for fabric in fabrics:
            fabric.close()
        by_rank = {}
        while len(by_rank) < count:
            rank, by_rank[rank] = results.get(timeout=DEADLINE_S)
            if isinstance(by_rank[rank], Exception):
                raise by_rank[rank]
        return list(zip(*(by_rank[rank] for rank in range(count)), strict=True))
    finally:
        for process in processes:
            process.kill()
        for process in processes:
            process.join()


def outcome_of(plan, ranks, request, **options):
    return run_ranks(plan, ranks, [request], **options)[0][0].outcome


def state_digest(reports):
    return sum(shard.digest for report in reports for shard in report.shards) % 2**64
