"""`solve(optimize_orbitals=True)`: its results against PySCF's CASSCF, and the time of a step.

    python -m benchmarks.optimized_orbitals accuracy [--ansatz adapt] [NAME ...]
    python -m benchmarks.optimized_orbitals speed [--ansatz uccsd] [--ranks 1] [NAME ...]

Goals: within 0.5 mHa of CASSCF and 1e-3 of its forces, and at most 1.6 times a step without.
"""

import argparse
import json
import statistics
import tempfile
from typing import Any

import numpy as np
from pyscf import mcscf, mrpt

import qshard

_WATER = "O 0 0 0.1173; H 0 0.7572 -0.4692; H 0 -0.7572 -0.4692"
_ETHYLENE = "C 0 0 .67; C 0 0 -.67; H 0 .92 1.23; H 0 -.92 1.23; H 0 .92 -1.23; H 0 -.92 -1.23"
_BENT = "C 0 0 .67; C 0 0 -.67; H .1 .92 1.23; H 0 -.95 1.23; H 0 .92 -1.3; H 0 -.92 -1.23"
_AMMONIA = "N 0 0 0.1; H 0 0.94 -0.27; H 0.85 -0.47 -0.3; H -0.8 -0.45 -0.2"
_METHYLENE = "C 0 0 0.1; H 0 0.99 -0.33; H 0 -0.99 -0.33"
Case = tuple[str, tuple[int, int], dict[str, Any]]
SMALL: dict[str, Case] = {
    "n2": ("N 0 0 0; N 0 0 1.3", (10, 12), {}),
    "water": (_WATER, (8, 8), {}),
    "stretched-n2": ("N 0 0 0; N 0 0 2.0", (10, 8), {}),
    "co": ("C 0 0 0; O 0.6 0.7 0.8", (10, 8), {}),
    "o2-triplet": ("O 0 0 0; O 0 0 1.25", (12, 8), {"spin": 2}),
    "oh": ("O 0 0 0; H 0 0 1.0", (7, 8), {"spin": 1}),
    "ch2-1b1": (_METHYLENE, (6, 6), {"irrep": "B1"}),
    "ozone": ("O 0 0 0; O 0 1.09 0.67; O 0 -1.09 0.67", (12, 9), {}),
    "ammonia-c1": (_AMMONIA, (8, 7), {}),
    "lih-diffuse": ("Li 0 0 0; H 0 0 2.2", (2, 5), {"basis": "aug-cc-pvdz"}),
    "hf-triple-zeta": ("F 0 0 0; H 0 0 1.3", (8, 5), {"basis": "cc-pvtz"}),
    "hi-ecp": ("I 0 0 0; H 0 0 1.8", (8, 5), {"basis": "def2-svp"}),
}
LARGE: dict[str, Case] = {
    "n2": ("N 0 0 0; N 0 0 1.3", (10, 16), {}),
    "water": (_WATER, (10, 16), {}),
    "ammonia-c1": (_AMMONIA, (10, 16), {}),
    "ethylene": (_ETHYLENE, (16, 16), {}),
    "ethylene-c1": (_BENT, (16, 16), {}),
}


def molecule_of(case: Case) -> qshard.Molecule:
    atoms, space, options = case
    return qshard.load_molecule(atoms, active_space=space, **{"basis": "cc-pvdz", **options})


def accuracy(molecule: qshard.Molecule, ansatz: Any, with_nevpt2: bool) -> dict[str, Any]:
    """Compare with the CASSCF minimum that PySCF reaches from the result."""
    steps: list[Any] = []
    with tempfile.TemporaryDirectory() as run:
        found = qshard.solve(
            molecule, run=run, ansatz=ansatz, optimize_orbitals=True, on_step=steps.append
        )
        own = qshard.to_casscf(run)
    cas = mcscf.CASSCF(own._scf, own.ncas, own.nelecas).set(conv_tol=1e-9).fix_spin_()
    cas.kernel(own.mo_coeff, own.ci)
    dipole = own._scf.dip_moment(dm=cas.make_rdm1(), unit="AU", verbose=0)
    gradient = np.nan if found.nuclear_gradient is None else found.nuclear_gradient
    return {
        "converged": found.converged,
        "steps": len(steps),
        "to_1.6_mha": next((x.step for x in steps if x.energy < cas.e_tot + 1.6e-3), None),
        "casscf": cas.e_tot,
        "error_mha": round(1000 * (found.energy - cas.e_tot), 4),
        "force_error": round(abs(gradient - cas.nuc_grad_method().kernel()).max(), 6),
        "dipole_error": round(abs(found.dipole_au - dipole).max(), 6),
        "nevpt2": mrpt.NEVPT(own).kernel() if with_nevpt2 else None,
    }


def speed(molecule: qshard.Molecule, ansatz: Any, ranks: int, count: int) -> dict[str, Any]:
    """Time the median step without and with orbitals. The first step builds tables."""
    seconds = []
    for relaxes in False, True:
        steps: list[Any] = []
        with tempfile.TemporaryDirectory() as run:
            found = qshard.solve(
                molecule,
                run=run,
                steps=count,
                ansatz=ansatz,
                exact=False,
                optimize_orbitals=relaxes,
                save_state="never",
                on_step=steps.append,
                ranks=ranks,
            )
        assert abs(found.energy - (found.status.energy or 0)) < 1e-10, "two plans disagree"
        seconds.append(statistics.median(step.seconds for step in steps[1:]))
    return {"seconds": np.round(seconds, 3).tolist(), "ratio": round(seconds[1] / seconds[0], 2)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["accuracy", "speed"])
    parser.add_argument("names", nargs="*")
    parser.add_argument("--ansatz")
    parser.add_argument("--ranks", type=int, default=1)
    parser.add_argument("--steps", type=int, default=8)
    parser.add_argument("--nevpt2", action="store_true")
    given = parser.parse_intermixed_args()
    cases = SMALL if given.what == "accuracy" else LARGE
    for name in given.names or cases:
        molecule = molecule_of(cases[name])
        if cases is SMALL:
            row = accuracy(molecule, given.ansatz or "adapt", given.nevpt2)
        else:
            row = speed(molecule, given.ansatz or "uccsd", given.ranks, given.steps)
        print(json.dumps({"name": name, **row}), flush=True)


if __name__ == "__main__":
    main()
