"""Times qshard and another program in turn on one seed's inputs, and compares their answers.

    PYTHONPATH=. python journal/release-figures/peers.py FOLDER SEED CASE...

A case is WORKLOAD:PEER, with a peer of `benchmarks.peers`, or `layer-QUBITS:ffsim`, or
`water-QUBITS:adapt`. Its line has qshard's seconds, the peer's, and the largest difference.
"""

import json
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import ffsim
import numpy as np
from pyscf import ao2mo
from rounds import CORES, train, write

import qshard
from benchmarks.bench import Bench
from benchmarks.cases import Job
from benchmarks.peers.sectors import read_integrals
from qshard.adapters.ffsim import to_ansatz

ROOT = Path(__file__).parents[2]
WATER = "O 0 0 0.1173; H 0 0.7572 -0.4692; H 0 -0.7572 -0.4692"
WATER_FCI = -76.18947


def against_peer(folder: Path, peer: str) -> tuple[float, float, float]:
    bench, job = Bench(folder.parent, ROOT / "src", False), Job(folder.name)
    if peer == "ffsim":
        (seconds, *_), (energy, *_) = train(ROOT, folder, 1, CORES)
        answer = [energy]
    else:
        seconds, answer = bench.own(job).seconds, bench.own(job).answer
    other = bench.peer_on(peer, job, CORES)
    return seconds, other.seconds, abs(np.subtract(answer, other.answer)).max()


def one_layer(folder: Path, seed: int) -> tuple[float, float, float]:
    """An energy with its gradient, which ffsim finds without a state. Energies are compared."""
    dump = read_integrals(folder)
    size, electrons = dump["NORB"], (dump["NELEC"] // 2,) * 2
    integrals = dump["H1"], ao2mo.restore(1, dump["H2"], size), dump["ECORE"]
    pairs = [(p, p + 1) for p in range(size - 1)], [(p, p) for p in range(size)]
    operator = ffsim.random.random_ucj_op_spin_balanced(size, interaction_pairs=pairs, seed=seed)
    function = ffsim.ucj_energy_and_grad_func_spin_balanced(
        ffsim.MolecularHamiltonian(*integrals), electrons, pairs
    )
    ansatz, seconds = to_ansatz(operator, electrons, pairs, "blocked"), []
    problem = ansatz.circuit, qshard.read_hamiltonian(folder / "FCIDUMP", "blocked"), ansatz.params
    own = [qshard.evaluate(*problem, gradient=True, ranks=1, threads=CORES) for _ in range(2)][-1]
    for _ in range(3):
        start = time.perf_counter()
        energy, _ = function(operator.to_parameters(interaction_pairs=pairs))
        seconds.append(time.perf_counter() - start)
    return own.seconds, statistics.median(seconds[1:]), abs(own.energy - energy)


def water(orbitals: int) -> tuple[float, ...]:
    """The seconds and steps to 1.6 mHa, the seconds to the end, and the last error in mHa."""
    command = [ROOT / ".venv/bin/qshard", "solve", WATER, "--basis", "cc-pvdz", "--json"]
    command += ["--active-space", f"10,{orbitals}", "--ansatz", "adapt", "--pool-gain", "5e-4"]
    with tempfile.TemporaryDirectory() as scratch:
        start = time.time()
        output = subprocess.check_output(
            [*command, "--run", f"{scratch}/run"], stderr=subprocess.DEVNULL
        )
        whole = time.time() - start
    rows = [row for row in map(json.loads, output.splitlines()) if {"step", "time"} <= row.keys()]
    near = [row for row in rows if row["energy"] < WATER_FCI + 1.6e-3]
    reached = (near[0]["time"] - start, near[0]["step"]) if near else (np.nan, np.nan)
    return *reached, whole, 1e3 * (rows[-1]["energy"] - WATER_FCI)


def main(root: Path, seed: int, cases: list[str]) -> None:
    for case in cases:
        name, peer = case.split(":")
        folder = root / str(seed) / name.replace("layer", "lucj")
        if peer != "adapt" and not folder.exists():
            write(folder, seed)
        if peer == "adapt":
            figures = water(int(name.split("-")[1]) // 2)
        else:
            figures = one_layer(folder, seed) if "layer" in name else against_peer(folder, peer)
        print(case, *(f"{each:.4g}" for each in figures), flush=True)


if __name__ == "__main__":
    main(Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3:])
