"""The rate and processor cost of a remap over loopback TCP, between two ranks.

    python -m benchmarks.remap_loopback [--bit 10 25] [--threads 16] [--flow-gbit 5]

A gigabyte counts once for being both sent and received, and includes what the packer saves.
"""

import argparse
import os
import statistics
import time

import numpy as np

from benchmarks.slow_pairs import cap_flow
from qshard.exchange.fabric import Fabric
from qshard.exchange.mesh import Mesh
from qshard.exchange.tcp import CHUNK_ROWS
from qshard.exchange.window import Window
from qshard.kernels.team import Team, allocate
from qshard.numerics.jit import load_entries
from qshard.state.ownership import Ownership


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shard-bits", type=int, default=27)
    parser.add_argument("--bit", type=int, nargs="+", default=[10], help="the local bit to swap")
    parser.add_argument("--density", type=float, default=1.0, help="the share that is not zero")
    parser.add_argument("--grid-bits", type=int, default=100, help="about 43 for a rounded state")
    parser.add_argument("--remaps", type=int, default=21, help="an odd number, for each bit")
    parser.add_argument("--no-encryption", action="store_true")
    parser.add_argument("--chunk-kib", type=int, default=CHUNK_ROWS // 16)
    parser.add_argument("--links", type=int, help="in flight; by default the mesh adapts")
    parser.add_argument("--threads", type=int, default=1, help="of each rank")
    parser.add_argument("--flow-gbit", type=float, help="the most that one flow may carry")
    options = parser.parse_args()
    load_entries()
    fabric, rank = Fabric(2), int(os.fork() == 0)
    settings = {"encrypt": not options.no_encryption, "chunk_rows": 16 * options.chunk_kib}
    mesh = Mesh(fabric, rank, fabric.addresses, 0, bytes(32), transport="tcp", **settings)
    for bit in options.bit:
        rate, cost = measure(mesh, bit, options)
        if rank == 0:
            print(f"bit {bit}: {rate:.2f} GB/s each way, {cost:.2f} core-seconds a GB", flush=True)
    if rank == 0:
        os.wait()


def measure(mesh: Mesh, bit: int, options: argparse.Namespace) -> tuple[float, float]:
    """Medians of the gigabytes a second, and of this rank's core-seconds a gigabyte."""
    ownership, team = Ownership(options.shard_bits, (0, 1, 2)), Team(options.threads)
    rng = np.random.default_rng(bit)
    patterns = np.rint(np.ldexp(rng.normal(size=(2, 2, 1 << 16)), options.grid_bits))
    patterns = np.ldexp(patterns, -options.grid_bits) * (
        rng.random(patterns.shape) < options.density
    )
    vector = allocate(1 << options.shard_bits)
    halves = vector.reshape(-1, 2, 1 << bit)
    shape = halves[:, 0].shape
    for half in range(2):
        halves[:, half] = np.resize(patterns[mesh.rank, half], shape)
    gigabytes, rates, costs = vector.nbytes / 2e9, [], []
    for _ in range(options.remaps):
        if options.links:
            mesh.exchanger.windows[1] = Window()
            mesh.exchanger.windows[1].best = options.links
            mesh.exchanger.tcp.adapt_to(1e9 * max(rates, default=0))
        for link in list(mesh.links._links.values()) if options.flow_gbit else ():
            cap_flow(link.socket, 1000 * options.flow_gbit)
        began, used = time.perf_counter(), time.process_time()
        mesh.remap([vector], [(bit, options.shard_bits)], ownership, team)
        rates.append(gigabytes / (time.perf_counter() - began))
        costs.append((time.process_time() - used) / gigabytes)
    for half in range(2):
        assert np.array_equal(halves[:, half], np.resize(patterns[half, mesh.rank], shape))
    return statistics.median(rates), statistics.median(costs)


if __name__ == "__main__":
    main()
