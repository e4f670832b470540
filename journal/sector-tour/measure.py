"""H psi alone, with its way back, on namespaces with limited links. The variants alternate.

python -m journal.sector-tour.measure WORKLOAD ROWS,COLUMNS REPEATS MBIT_PER_S

Each rank has one core and one shard. Variants of one plan must give the same energy bits.
"""

import json
import subprocess
import sys
from contextlib import closing
from pathlib import Path
from time import perf_counter, process_time

import numpy as np
from msgspec.structs import replace

from benchmarks.limited_links import Network
from benchmarks.shard_time import problem_in
from faultlab.rig.sandbox import Sandbox
from qshard.arithmetic.plan import Phase
from qshard.arithmetic.sector_paulis import SectorPauliPass
from qshard.arithmetic.terms import Terms, terms_of
from qshard.compiler.sector.molecular.planner import plan_molecular
from qshard.exchange.fabric import Address, Fabric
from qshard.exchange.mesh import Mesh
from qshard.numerics.exact import carry, to_float
from qshard.numerics.jit import load_entries
from qshard.placement.costs import Costs
from qshard.placement.dealing import deal
from qshard.placement.placement import _place
from qshard.rank.program import Program
from qshard.rank.state import LocalState
from tests.support.integrals import sector_shape
from tests.support.programs import require_programs
from tests.support.sector_operators import global_mask_of, plan_of
from tests.support.sectors import spin_qubits

PORT = 9000
VARIANTS = {
    "version 1": (1, False, False),
    "tour": (2, False, False),
    "tour, rounds": (2, True, False),
    "tour, slices": (2, False, True),
    "tour, both": (2, True, True),
}


def be_rank(folder, bits, mbit, rank, *hosts):
    load_entries()
    rank, problem = int(rank), problem_in(Path(folder))
    orbitals = problem.circuit.qubits // 2
    counts = [((orbitals + 1) // 2, orbitals // 2)]
    shape = sector_shape(spin_qubits(orbitals), counts, global_bits=json.loads(f"[{bits}]"))
    home, terms = global_mask_of(shape), terms_of(problem.hamiltonian, shape)
    one_z = Terms(np.zeros(1, np.int64), np.ones(1, np.int64), np.ones(1))
    way_back, programs = SectorPauliPass(tile=0, global_axes=home, terms=one_z), {}
    for version in 1, 2:
        passes = *plan_molecular(terms, shape, home, version=version).passes, way_back
        plan = plan_of(shape, {"hamiltonian": Phase("operator", passes, 2)})
        costs = Costs.of_machine(1, int(mbit) * 1e6 / 8)
        placement = replace(_place(plan, deal(shape, len(hosts)), 0), costs=costs)
        programs[version] = Program(plan, placement)
    fabric = Fabric(1, hosts[rank], ports=range(PORT, PORT + 1), threads=1)
    mesh = Mesh(fabric, rank, [Address(host, PORT, host, 0) for host in hosts], 1, bytes(32))
    state = LocalState(programs[2], mesh, 1)
    print("{}", flush=True)
    for line in sys.stdin:
        version, state.work.overlaps, is_sliced = VARIANTS[line.strip()]
        state.program = program = programs[version]
        state.begin(np.zeros(0), with_lam=True)
        state.layout = program.placement.start_layout
        np.random.default_rng(rank).random(out=state.work.psi)
        state.work.psi *= 1e-4
        order = program.placement.phases["hamiltonian"].actions
        order = state._arrange("hamiltonian", None, None) if is_sliced else order
        mesh.all_gather(b"")
        before = np.array([perf_counter(), process_time(), mesh.bytes_sent])
        state.execute(order, "hamiltonian")
        used = np.array([perf_counter(), process_time(), mesh.bytes_sent]) - before
        carry(state.work.energy_sum)
        energy = to_float(mesh.all_reduce(state.work.energy_sum))
        print(json.dumps([*used, used[2] / 8 / shape.stored_doubles, energy]), flush=True)


def step(ranks, variant):
    for rank in ranks:
        print(variant, file=rank.stdin, flush=True)
    rows = np.array([json.loads(rank.stdout.readline()) for rank in ranks])
    return *rows[:, :3].max(axis=0), rows[:, 3].sum(), rows[0, 4]


def main(folder, bits, repeats, mbit):
    require_programs("ip", "nft")
    with closing(Sandbox()) as sandbox:
        network = Network(sandbox, 1 << sum(map(int, bits.split(","))), 1)
        pipes, ranks = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}, []
        for rank, name in enumerate(network.names):
            command = ["taskset", "-c", network.cores_of[name], sys.executable, __file__, "rank"]
            command += [folder, bits, mbit, rank, *map(sandbox.addresses.get, network.names)]
            ranks.append(sandbox.spawn(command, name, **pipes))
        for rank in ranks:
            json.loads(rank.stdout.readline())
        for variant in "version 1", "tour, both":
            step(ranks, variant)
        network.limit(int(mbit))
        runs = [{each: step(ranks, each) for each in VARIANTS} for _ in range(int(repeats))]
    assert len({run[each][4] for run in runs for each in list(VARIANTS)[1:]}) == 1
    for each in VARIANTS:
        seconds, cpu, sent, vectors, _ = np.median([run[each] for run in runs], axis=0)
        wire = 8e-6 * sent / int(mbit)
        row = f"{vectors:.1f} vectors | {seconds:.2f} s | cpu {cpu:.2f} | wire {wire:.2f}"
        print(bits, f"{mbit} Mbit/s", each, row, sep=" | ", flush=True)


if __name__ == "__main__":
    be_rank(*sys.argv[2:]) if sys.argv[1] == "rank" else main(*sys.argv[1:])
