"""Times `FciSolver` beside PySCF's own solver, in CASCI, CASSCF and geometry optimisation.

    python -m benchmarks.fci_solver [tuning | held-out | NAME ...] [--threads 1] [--storage auto]

Each time runs from a converged mean field to the solver's end, with the start of its processes.
"""

import argparse
import json
import logging
import time
from typing import Any, NamedTuple

import numpy as np
from pyscf import gto, lib, mcscf
from scipy.optimize import minimize

from qshard.adapters.pyscf import FciSolver


class Task(NamedTuple):
    method: str
    atoms: str
    orbitals: int
    electrons: int
    basis: str = "6-31g"
    spin: int = 0
    symmetry: bool = False


WATER = "O 0 0 0; H 0 0.79 0.61; H 0 -0.79 0.61"
AMMONIA = "N 0 0 0.1; H 0 0.97 -0.3; H 0.84 -0.485 -0.3; H -0.84 -0.485 -0.3"
TUNING = {
    "n2-12": Task("casci", "N 0 0 0; N 0 0 1.1", 6, 6),
    "n2-20": Task("casci", "N 0 0 0; N 0 0 1.1", 10, 10),
    "water-20": Task("casci", WATER, 10, 8),
    "n2-casscf": Task("casscf", "N 0 0 0; N 0 0 1.3", 6, 6),
    "water-geometry": Task("geometry", WATER, 4, 4),
}
HELD_OUT = {
    "co-12": Task("casci", "C 0 0 0; O 0 0 1.13", 6, 6, "cc-pvdz"),
    "o2-12": Task("casci", "O 0 0 0; O 0 0 1.21", 6, 8, spin=2, symmetry=True),
    "h6-12": Task("casci", "; ".join(f"H 0 0 {1.2 * k}" for k in range(6)), 6, 6, "sto-3g"),
    "ammonia-16": Task("casci", AMMONIA, 8, 8),
    "hf-20": Task("casci", "F 0 0 0; H 0 0 0.95", 10, 8),
    "beh2-20": Task("casci", "Be 0 0 0; H 0 0 1.4; H 0 0 -1.4", 10, 4, symmetry=True),
    "ch2-casscf": Task("casscf", "C 0 0 0; H 0 0.99 0.6; H 0 -0.99 0.6", 6, 6, spin=2),
    "co-geometry": Task("geometry", "C 0 0 0; O 0 0 1.2", 6, 6, symmetry=True),
}


def energy_of(task: Task, field: Any, solver: Any = None) -> float:
    kind = mcscf.CASCI if task.method == "casci" else mcscf.CASSCF
    cas = kind(field, task.orbitals, task.electrons)
    cas.fcisolver = solver or cas.fcisolver
    if task.method != "geometry":
        return float(cas.kernel()[0])
    scanner = cas.nuc_grad_method().as_scanner()

    def energy_and_gradient(place: Any) -> tuple[float, Any]:
        energy, gradient = scanner(field.mol.set_geom_(place.reshape(-1, 3), "Bohr", inplace=False))
        return energy, gradient.ravel()

    start = np.ravel(field.mol.atom_coords())
    return float(minimize(energy_and_gradient, start, jac=True, method="BFGS", tol=3e-4).fun)


def compare(task: Task, **resources: Any) -> dict[str, Any]:
    keys = {name: getattr(task, name) for name in ("basis", "spin", "symmetry")}
    field = gto.M(atom=task.atoms, verbose=0, **keys).RHF().run()
    began = time.perf_counter()
    exact = energy_of(task, field)
    between = time.perf_counter()
    with FciSolver(**resources) as solver:
        found = energy_of(task, field, solver)
    return {
        "seconds": round(time.perf_counter() - between, 2),
        "pyscf_seconds": round(between - began, 2),
        "error_mha": round(1000 * (found - exact), 5),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=["tuning"])
    parser.add_argument("--threads", type=int)
    parser.add_argument("--storage", help="with one, such as auto, small spaces run on ranks too")
    options = parser.parse_args()
    lib.num_threads(1)
    logging.basicConfig(level=logging.WARNING)
    sets = {"tuning": TUNING, "held-out": HELD_OUT}
    for name in (each for given in options.names for each in sets.get(given, [given])):
        row = compare((TUNING | HELD_OUT)[name], threads=options.threads, storage=options.storage)
        print(json.dumps({"name": name, **row}), flush=True)


if __name__ == "__main__":
    main()
