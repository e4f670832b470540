"""Times all-to-alls with no arithmetic, for each order of peers and each number of links.

PYTHONPATH=. python journal/busy-wire/peer_orders.py MACHINES MBIT MEGABYTES_A_RANK
"""

import operator
import sys
import time
from contextlib import closing
from itertools import product

import numpy as np

from benchmarks.limited_links import Network
from benchmarks.remap_rate import join
from faultlab.rig.sandbox import Sandbox
from qshard.exchange import exchanger, tcp
from qshard.kernels.team import Team
from qshard.numerics.jit import load_entries
from tests.support.programs import require_programs

REPEATS = 5


def run_rank(rank, hosts, mbit_s, megabytes):
    load_entries()
    mesh, team = join(rank, 7000, hosts, b"benchmark"), Team(1)
    mesh.limit_in_flight(int(0.015 * mbit_s * 1e6 / 8))
    doubles = int(megabytes * 1e6 / 8 / (len(hosts) - 1))
    parts = {peer: np.ones(doubles) for peer in range(len(hosts)) if peer != rank}
    orders = {"xor": operator.xor, "sum": lambda a, b: (a + b) % len(hosts), "hash": tcp._turn_of}
    for name, links in product(orders, (16, 8, 6, 4)):
        tcp._turn_of, exchanger._LINKS_UNDER_A_LIMIT = orders[name], links
        mesh.exchange_buffers(team, parts, parts)
        mesh.all_gather(b"")
        began = time.monotonic()
        for _ in range(REPEATS):
            mesh.exchange_buffers(team, parts, parts)
        mesh.all_gather(b"")
        ratio = (time.monotonic() - began) / (REPEATS * 8 * megabytes / mbit_s)
        if rank == 0:
            print(f"{name}, {links} links: {ratio:.2f} times the wire time", flush=True)


def main(machines, mbit_s, megabytes, rank=None, *hosts):
    if rank:
        run_rank(int(rank), hosts, int(mbit_s), float(megabytes))
        return
    require_programs("ip", "nft")
    with closing(Sandbox()) as sandbox:
        network = Network(sandbox, int(machines), 1)
        network.limit(int(mbit_s))
        addresses, ranks = [sandbox.addresses[name] for name in network.names], []
        for number, name in enumerate(network.names):
            pinned = "taskset", "-c", network.cores_of[name]
            command = *pinned, sys.executable, __file__, *sys.argv[1:], number, *addresses
            ranks.append(sandbox.spawn(command, name))
        for process in ranks:
            process.wait()


main(*sys.argv[1:])
