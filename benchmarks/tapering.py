"""Times gradients with and without tapered qubits: python -m benchmarks.tapering QUBITS

The two storages take turns on one private cluster, and each keeps its quickest evaluation.
"""

import argparse

import numpy as np

import qshard
from benchmarks.workloads.spin_models import MODELS
from qshard.api.connection import Resources
from qshard.state.sector import Storage

_STORAGES: tuple[Storage, ...] = "auto", "full"


def main() -> None:
    models = {each.__name__: each for each in MODELS}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("qubits", type=int)
    parser.add_argument("--models", nargs="+", choices=models, default=list(models))
    parser.add_argument("--layers", type=int, default=12)
    parser.add_argument("--ranks", type=int, default=1)
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--repeats", type=int, default=2)
    given = parser.parse_args()
    print("model, parities, tapered s, full s, ratio, ratio of bytes sent, largest difference")
    for name in given.models:
        circuit, hamiltonian = models[name](given.qubits, given.layers)
        params = np.random.default_rng(0).uniform(-1, 1, len(circuit.parameters))
        found: dict[Storage, list[qshard.Evaluation]] = {each: [] for each in _STORAGES}
        options = Resources(ranks=given.ranks, threads=given.threads)
        with qshard.Connection() as options["cluster"]:
            for options["storage"] in _STORAGES * 2:
                found[options["storage"]] += [
                    qshard.evaluate(circuit, hamiltonian, params, gradient=True, **options)
                    for _ in range(given.repeats)
                ]
        tapered, full = (min(each, key=lambda one: one.seconds) for each in found.values())
        parities = qshard.plan(circuit, hamiltonian, ranks=given.ranks).parities
        assert tapered.gradient is not None and full.gradient is not None
        error = max(abs(tapered.energy - full.energy), *abs(tapered.gradient - full.gradient))
        print(
            f"{name}, {len(parities)}, {tapered.seconds:.3f}, {full.seconds:.3f}, "
            f"{full.seconds / tapered.seconds:.2f}, "
            f"{full.bytes_sent / max(1, tapered.bytes_sent):.2f}, {error:.0e}",
            flush=True,
        )


if __name__ == "__main__":
    main()
