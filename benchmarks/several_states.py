"""Compares `solve(states=K)` with PySCF's full CI, in open shells and degenerate levels too.

    python -m benchmarks.several_states [--steps N] [--ansatz NAME] [CASE ...]

The goal is every root within 1.6 mHa, and above all no run that says it has converged and has not.
"""

import argparse
import tempfile
import time
from contextlib import suppress
from typing import Any, NamedTuple

import numpy as np
from pyscf import fci
from pyscf.lib.exceptions import WfnSymmetryError

import qshard
from qshard.arrays import Floats

WATER = "O 0 0 0.1173; H 0 0.7572 -0.4692; H 0 -0.7572 -0.4692"
METHYLENE = "C 0 0 0; H 0 0.862 0.699; H 0 -0.862 0.699"
FORMALDEHYDE = "C 0 0 0; O 0 0 1.205; H 0 0.943 -0.587; H 0 -0.943 -0.587"
AMMONIA = "N 0 0 0; H 0 0.9377 -0.3816; H 0.812072 -0.46885 -0.3816; H -0.812072 -0.46885 -0.3816"


class StatesCase(NamedTuple):
    """A molecule in 6-31G, and the states that are wanted of it."""

    atoms: str
    active_space: tuple[int, int]
    states: int
    irrep: str | None = None
    spin: int = 0
    charge: int = 0


CASES = {
    "water-20": StatesCase(WATER, (8, 10), 3, "A1"),
    "water-24": StatesCase(WATER, (8, 12), 3, "A1"),
    "water-any": StatesCase(WATER, (8, 8), 5),
    "water-triplets": StatesCase(WATER, (8, 8), 3, spin=2),
    "water-cation": StatesCase(WATER, (7, 8), 4, spin=1, charge=1),
    "lih": StatesCase("Li 0 0 0; H 0 0 3.2", (2, 10), 3, "A1"),
    "lih-any": StatesCase("Li 0 0 0; H 0 0 1.6", (2, 10), 6),
    "methylene": StatesCase(METHYLENE, (6, 6), 2, "A1"),
    "beryllium": StatesCase("Be 0 0 0", (4, 9), 4),
    "carbon": StatesCase("C 0 0 0", (4, 8), 3, spin=2),
    "bh": StatesCase("B 0 0 0; H 0 0 1.23", (4, 10), 5),
    "oh": StatesCase("O 0 0 0; H 0 0 0.97", (7, 9), 3, spin=1),
    "c2": StatesCase("C 0 0 0; C 0 0 1.24", (8, 8), 3, "Ag"),
    "c2-sigma": StatesCase("C 0 0 0; C 0 0 1.24", (8, 8), 2, "A1g"),
    "n2": StatesCase("N 0 0 0; N 0 0 1.1", (10, 8), 4),
    "n2-stretched": StatesCase("N 0 0 0; N 0 0 2.0", (10, 8), 3, "Ag"),
    "o2-singlets": StatesCase("O 0 0 0; O 0 0 1.21", (8, 6), 3),
    "ammonia": StatesCase(AMMONIA, (8, 7), 4),
    "formaldehyde": StatesCase(FORMALDEHYDE, (8, 8), 4),
    "h6": StatesCase("; ".join(f"H 0 0 {1.5 * k}" for k in range(6)), (6, 6), 4),
}


def exact_energies(molecule: qshard.Molecule, count: int) -> Floats:
    """Solve each allowed irrep with PySCF, with spare roots, and keep those of the right spin."""
    group, irrep, spin = molecule.point_group, molecule.target.irrep, np.ptp(molecule.electrons) / 2
    orbsym = np.array(group.abelian.orbitals if group else [0] * molecule.orbitals)
    integrals = molecule.one_body[0], molecule.two_body[0]
    shape, found = (molecule.orbitals, molecule.electrons), []
    for wanted in range(1 << int(orbsym.max()).bit_length()) if irrep is None else [irrep % 10]:
        solver = fci.addons.fix_spin(fci.direct_spin1_symm.FCI(), 0.5, spin * (spin + 1))
        options: dict[str, Any] = {"orbsym": orbsym, "wfnsym": wanted, "nroots": count + 3}
        with suppress(WfnSymmetryError):  # No determinant has that irrep.
            found += [*solver.kernel(*integrals, *shape, **options)[0]]
    return np.sort(found)[:count] + molecule.constant


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=[*CASES])
    parser.add_argument("--steps", type=int)
    parser.add_argument("--ansatz", default="adapt")
    given = parser.parse_args()
    for name in given.cases:
        options = CASES[name]._asdict()
        count = options.pop("states")
        molecule = qshard.load_molecule(options.pop("atoms"), basis="6-31g", **options)
        with tempfile.TemporaryDirectory() as folder:
            began = time.perf_counter()
            found = qshard.solve(
                molecule, run=f"{folder}/run", states=count, steps=given.steps, ansatz=given.ansatz
            )
            seconds = time.perf_counter() - began
        assert found.energies is not None
        errors = 1000 * (found.energies - exact_energies(molecule, count))
        print(
            f"{name}: {found.status.step} steps, {len(found.status.params)} angles, "
            f"{seconds:.0f} s, mHa {errors.round(2)}, converged {found.converged}, {found.doubt}",
            flush=True,
        )


if __name__ == "__main__":
    main()
