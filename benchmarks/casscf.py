"""Times `exact(optimize_orbitals=True)`, or PySCF's CASSCF, on N2 in cc-pVDZ.

    python -m benchmarks.casscf 14 [--symmetry] [--pyscf]

All 14 electrons are active in so many orbitals, or the 10 valence electrons in fewer than 14.
Both programs start from the same Hartree-Fock orbitals, with their default settings.
The goal is to be twice as fast.
"""

import argparse
import json
import tempfile
import time

from pyscf import gto, mcscf, scf

import qshard


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("orbitals", type=int)
    parser.add_argument("--symmetry", action="store_true", help="use the group D2h")
    parser.add_argument("--pyscf", action="store_true")
    given = parser.parse_args()
    group = given.symmetry and "D2h"
    molecule = gto.M(atom="N 0 0 0; N 0 0 1.1", basis="cc-pvdz", symmetry=group, verbose=0)
    field = scf.RHF(molecule).run(conv_tol=1e-11)
    method = mcscf.CASSCF if given.pyscf else mcscf.CASCI
    space = method(field, given.orbitals, 14 if given.orbitals >= 14 else 10)
    with tempfile.TemporaryDirectory() as folder:
        began = time.perf_counter()
        if given.pyscf:
            energy = space.run(max_memory=10**6).e_tot
        else:
            energy = qshard.exact(space, optimize_orbitals=True, run=f"{folder}/run").energies[0]
        print(json.dumps({"seconds": round(time.perf_counter() - began, 1), "energy": energy}))


if __name__ == "__main__":
    main()
