"""Times each analysis feature against one energy and gradient.

python analysis_cost.py WORKLOAD_FOLDER RANKS
"""

import sys
import time
from functools import partial
from pathlib import Path

import qshard


def main(folder, ranks):
    circuit = qshard.read_circuit(Path(folder, "circuit.qasm"))
    hamiltonian = qshard.read_hamiltonian(Path(folder, "hamiltonian.txt.gz"))
    params = qshard.read_params(Path(folder, "params.txt"))
    with qshard.Connection() as cluster:
        where = {"params": params, "ranks": int(ranks), "cluster": cluster}
        simulate, analyze = (
            partial(f, circuit, **where) for f in (qshard.simulate, qshard.analyze)
        )
        features = {
            "step": partial(qshard.evaluate, circuit, hamiltonian, gradient=True, **where),
            "energy": partial(qshard.evaluate, circuit, hamiltonian, **where),
            "1,000 amplitudes": partial(simulate, amplitudes=range(1000)),
            "100 largest": partial(simulate, largest=100),
            "60,000 largest": partial(simulate, largest=60000),
            "marginal of 2": partial(simulate, marginals=range(2)),
            "marginal of 16": partial(simulate, marginals=range(16)),
            "1,000 shots": partial(simulate, shots=1000),
            "1,000,000 shots": partial(simulate, shots=1000000),
            "N, Sz, S^2": analyze,
            "and energy": partial(analyze, hamiltonian=hamiltonian),
            "and variance": partial(analyze, hamiltonian=hamiltonian, variance=True),
            "and density matrices": partial(analyze, density_matrices=True),
        }
        step = None
        for name, feature in features.items():
            seconds = []
            for _ in range(3):
                began = time.perf_counter()
                feature()
                seconds.append(time.perf_counter() - began)
            step = step or min(seconds)
            again = min(seconds)
            print(f"{name:22} {seconds[0]:6.2f} s, then {again:6.3f} s, {again / step:5.2f} steps")


if __name__ == "__main__":
    main(*sys.argv[1:])
