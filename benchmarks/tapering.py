"""Times gradients with and without tapered qubits: python -m benchmarks.tapering QUBITS

The two storages take turns on one private cluster, and each keeps its quickest evaluation.
"""

import argparse

import numpy as np

import qshard
from benchmarks.workloads.spin_models import MODELS
from qshard.api.connection import Resources
from qshard.api.inputs import CircuitLike, OperatorLike, ParamsLike
from qshard.state.sector import Storage


def quickest_in_turn(
    storages: tuple[Storage, Storage],
    inputs: tuple[CircuitLike, OperatorLike, ParamsLike],
    ranks: int,
    threads: int,
    repeats: int,
) -> str:
    """Return each storage's seconds, the ratios of time and bytes, and the largest difference."""
    found: dict[Storage, list[qshard.Evaluation]] = {storage: [] for storage in storages}
    options = Resources(ranks=ranks, threads=threads)
    with qshard.Connection() as options["cluster"]:
        for options["storage"] in storages * 2:
            found[options["storage"]] += [
                qshard.evaluate(*inputs, gradient=True, **options) for _ in range(repeats)
            ]
    first, second = (min(own, key=lambda one: one.seconds) for own in found.values())
    assert first.gradient is not None and second.gradient is not None
    error = max(abs(first.energy - second.energy), *abs(first.gradient - second.gradient))
    return (
        f"{first.seconds:.3f}, {second.seconds:.3f}, {second.seconds / first.seconds:.2f}, "
        f"{second.bytes_sent / max(1, first.bytes_sent):.2f}, {error:.0e}"
    )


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
        inputs, settings = (
            (circuit, hamiltonian, params),
            (given.ranks, given.threads, given.repeats),
        )
        compared = quickest_in_turn(("auto", "full"), inputs, *settings)
        parities = qshard.plan(circuit, hamiltonian, ranks=given.ranks).parities
        print(f"{name}, {len(parities)}, {compared}", flush=True)


if __name__ == "__main__":
    main()
