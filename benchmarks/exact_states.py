"""Compares `qshard.exact` with PySCF on degenerate, stretched and open-shell molecules.

    python -m benchmarks.exact_states --ranks 1 3 16 --states 1 3 [--only NAME] [--cache FOLDER]

The goal: every energy is within 1e-8, and one state takes at most 45 applications of H. PySCF is
asked for spare roots in each irrep, from random starts, since its own guesses can skip one.
"""

import argparse
import json
import tempfile
from itertools import product
from pathlib import Path

import numpy as np
from msgspec.structs import replace
from pyscf import fci

import qshard
from benchmarks.active_spaces import Space, bent, chain, pair, rectangle
from qshard.chemistry.symmetry import symmetry_labels
from qshard.formats import write_fcidump
from qshard.numerics.gf2 import Basis

# fmt: off
SPACES = [
    Space("N2 1.1", pair("N", "N", 1.1), 10, 10),
    Space("N2 2.0", pair("N", "N", 2.0), 10, 10),
    Space("N2 3.0", pair("N", "N", 3.0), 10, 10),
    Space("N2 triplet", pair("N", "N", 1.3), 10, 10, 2),
    Space("N2+", pair("N", "N", 1.2), 9, 10, 1, 1),
    Space("C2 1.25", pair("C", "C", 1.25), 8, 10),
    Space("C2 1.6", pair("C", "C", 1.6), 8, 10),
    Space("C2 2.4", pair("C", "C", 2.4), 8, 10),
    Space("O2", pair("O", "O", 1.21), 12, 10, 2),
    Space("O2 singlet", pair("O", "O", 1.21), 12, 10),
    Space("CO 2.2", pair("C", "O", 2.2), 10, 9),
    Space("CN 1.6", pair("C", "N", 1.6), 9, 9, 1),
    Space("NO", pair("N", "O", 1.15), 11, 9, 1),
    Space("OH 1.8", pair("O", "H", 1.8), 7, 10, 1),
    Space("CH", pair("C", "H", 1.12), 5, 10, 1),
    Space("BN", pair("B", "N", 1.3), 8, 9),
    Space("B2 triplet", pair("B", "B", 1.6), 6, 11, 2),
    Space("BeO 2.0", pair("Be", "O", 2.0), 8, 9),
    Space("H2O 2.2", bent("O", 1.74, 1.35), 8, 9),
    Space("CH2 triplet", bent("C", 0.99, 0.6), 6, 10, 2),
    Space("NO2", bent("N", 1.1, 0.47, "O"), 9, 9, 1),
    Space("O3", bent("O", 1.089, 0.667, "O"), 10, 9),
    Space("NH3", "N 0 0 0; H 0 .94 .38; H .814064 -.47 .38; H -.814064 -.47 .38", 8, 8),
    Space("H4 square", rectangle(1.2, 1.2), 4, 14, basis="cc-pvdz"),
    Space("H8 2.5", chain(8, 2.5), 8, 8, basis="sto-3g"),
    Space("H9 1.8", chain(9, 1.8), 9, 9, 1, basis="sto-3g"),
    Space("C singlet", "C 0 0 0", 6, 14, basis="cc-pvdz"),
    Space("N quartet", "N 0 0 0", 5, 13, 3, basis="cc-pvdz"),
    Space("FeO quintet", pair("Fe", "O", 1.62), 10, 9, 4, basis="def2-svp"),
    Space("Cr2 1.7", pair("Cr", "Cr", 1.7), 10, 10, basis="def2-svp"),
]
# fmt: on
MOST_STATES = 3


def pyscf_energies(molecule: qshard.Molecule) -> list[float]:
    orbitals, electrons = molecule.orbitals, molecule.electrons
    labels = symmetry_labels(molecule)[:orbitals]
    basis = Basis((labels ^ labels[0]).tolist())
    irreps = np.array([basis.coordinates(label) % 8 for label in (labels ^ labels[0]).tolist()])
    spin, rng, found = (electrons[0] - electrons[1]) / 2, np.random.default_rng(0), []
    integrals = molecule.one_body[0], molecule.two_body[0], orbitals, electrons
    for irrep in range(1 << int(irreps.max()).bit_length()):
        solver = fci.direct_spin1_symm.FCI().set(orbsym=irreps, wfnsym=irrep, verbose=0)
        solver.set(conv_tol=1e-12, max_cycle=3000, max_space=60, nroots=MOST_STATES + 1)
        solver = fci.addons.fix_spin(solver, 0.5, spin * (spin + 1))
        diagonal = fci.direct_spin1.make_hdiag(*integrals)
        weights = (diagonal - diagonal.min() + 0.5) ** -8
        noisy = weights * rng.normal(size=(solver.nroots, len(weights)))
        starts = [
            fci.addons.symmetrize_wfn(start, orbitals, electrons, irreps, irrep) for start in noisy
        ]
        for energy, state in zip(
            *solver.kernel(*integrals, ci0=starts, ecore=molecule.constant), strict=True
        ):
            if abs(fci.spin_square(state, orbitals, electrons)[0] - spin * (spin + 1)) < 1e-3:
                found.append(float(energy))
    return sorted(found)[:MOST_STATES]


def prepared(space: Space, cache: Path) -> tuple[Path, list[float]]:
    dump, reference = cache / f"{space.name}.fcidump", cache / f"{space.name}.json"
    if not reference.exists():
        size = space.electrons, space.orbitals
        molecule = qshard.load_molecule(
            space.atoms, basis=space.basis, spin=space.spin, charge=space.charge, active_space=size
        )
        dump.write_text(write_fcidump(replace(molecule, point_group=None)))
        reference.write_text(json.dumps(pyscf_energies(molecule)))
    return dump, json.loads(reference.read_text())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ranks", type=int, nargs="*", default=[1])
    parser.add_argument("--states", type=int, nargs="+", default=[1, MOST_STATES])
    parser.add_argument("--vectors", type=int)
    parser.add_argument("--only", nargs="+", help="the first letters of names")
    parser.add_argument("--cache", type=Path, help="keeps the integrals and PySCF's energies")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, qshard.Connection() as cluster:
        for space in SPACES:
            if arguments.only and not space.name.startswith(tuple(arguments.only)):
                continue
            dump, wanted = prepared(space, arguments.cache or Path(folder))
            cells = []
            for states, ranks in product(arguments.states, arguments.ranks):
                run = Path(folder, f"{space.name} {states} {ranks}")
                found = qshard.exact(
                    dump,
                    run=run,
                    states=states,
                    vectors=arguments.vectors,
                    ranks=ranks,
                    threads=1,
                    cluster=cluster,
                )
                error = max(np.subtract(found.energies, wanted[:states]), key=abs)
                cells.append(f"{found.applications:4} {error:8.0e}")
            print(f"{space.name:12}", *cells, sep=" | ", flush=True)


if __name__ == "__main__":
    main()
