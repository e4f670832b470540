"""Times a step of `train` beside the same evaluation through `open_run`, a `Loss` and the metric.

    python -m benchmarks.own_training 12 [--ansatz lucj] [--steps 20]

The molecule is a half-filled hydrogen cluster with so many orbitals. The goal: an evaluation
through `open_run` takes at most 1.15 times a step of `train`. They are timed in turn.
"""

import argparse
import json
import tempfile
import time
from itertools import count
from pathlib import Path
from statistics import median

import numpy as np

import qshard
from benchmarks.workloads.molecules import hydrogen_cluster

_ROUNDS, _PRODUCTS = 3, 5


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("orbitals", type=int)
    parser.add_argument("--ansatz", default="lucj")
    parser.add_argument("--steps", type=int, default=20)
    given = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, qshard.Connection() as cluster:
        hydrogen_cluster(given.orbitals).save(dump := Path(folder, "FCIDUMP"))
        molecule, names = qshard.load_molecule(dump), (f"{folder}/{k}" for k in count())
        ansatz = qshard.build_ansatz(given.ansatz, molecule)
        circuit, start = (
            ansatz.circuit,
            ansatz.params + 0.05 * np.sin(np.arange(len(ansatz.params))),
        )

        def trained(loss: qshard.Loss, optimizer: str = "adam", **settings: float) -> float:
            steps: list[qshard.Committed] = []
            qshard.train(
                circuit, loss, start, run=next(names), steps=3 if settings else given.steps,
                optimizer={"name": optimizer, **settings}, save_state="never",
                on_step=steps.append, cluster=cluster,
            )  # fmt: skip
            return median(step.seconds for step in steps[1:])

        def opened() -> float:
            point, seconds = np.array(start), []
            with qshard.open_run(circuit, molecule, run=next(names), cluster=cluster) as objective:
                for _ in range(given.steps):
                    began = time.perf_counter()
                    point = point - 0.01 * objective.value_and_gradient(point)[1]
                    seconds.append(time.perf_counter() - began)
            return median(seconds[1:])

        energy = qshard.Loss(molecule)
        for round_ in range(_ROUNDS):
            row = {"parameters": len(start), "train": trained(energy), "open_run": opened()}
            if round_ == 0:
                row["fidelity"] = trained(qshard.Loss(molecule, [(1.0, (circuit, start / 2))]))
                row["variance"] = trained(qshard.Loss(molecule, variance=1.0))
                for tolerance in 1e-12, 1e-3:
                    limits = {"metric_tolerance": tolerance, "metric_products": _PRODUCTS}
                    row[f"natural {tolerance}"] = trained(energy, "natural", **limits)
            print(json.dumps({name: round(value, 4) for name, value in row.items()}), flush=True)


if __name__ == "__main__":
    main()
