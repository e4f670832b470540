"""Count right, refused and wrong active spaces of reordered orbitals: survey.py MOLECULE..."""

import sys
from collections import Counter
from itertools import product

import numpy as np
from pyscf import ao2mo, gto, lo, mcscf, mp, symm

from qshard.chemistry.molecule import Molecule
from qshard.chemistry.orbital_order import orbital_order

MOLECULES = {
    "NH3": ("N 0 0 0; H .94 0 -.38; H -.47 .8140638796 -.38; H -.47 -.8140638796 -.38", 0, "Cs"),
    "CH4": ("C 0 0 0; H .63 .63 .63; H -.63 -.63 .63; H -.63 .63 -.63; H .63 -.63 -.63", 0, "D2"),
    "H2O": ("O 0 0 0; H 0 .76 .59; H 0 -.76 .59", 0, "C2v"),
    "N2": ("N 0 0 0; N 0 0 1.1", 0, "D2h"),
    "C2": ("C 0 0 0; C 0 0 1.25", 0, "D2h"),
    "BeH2": ("Be 0 0 0; H 0 0 1.3; H 0 0 -1.3", 0, "D2h"),
    "F2": ("F 0 0 0; F 0 0 1.41", 0, "D2h"),
    "CO": ("C 0 0 0; O 0 0 1.13", 0, "C2v"),
    "N2-long": ("N 0 0 0; N 0 0 1.8", 0, "D2h"),
    "O2": ("O 0 0 0; O 0 0 1.2", 2, "D2h"),
    "NH2": ("N 0 0 0; H 0 .8 .6; H 0 -.8 .6", 1, "C2v"),
    "CH2": ("C 0 0 0; H 0 .99 .6; H 0 -.99 .6", 2, "C2v"),
    # The margins were chosen without the following.
    "LiH": ("Li 0 0 0; H 0 0 1.6", 0, "C2v"),
    "HF": ("F 0 0 0; H 0 0 .92", 0, "C2v"),
    "CN": ("C 0 0 0; N 0 0 1.17", 1, "C2v"),
    "BeO": ("Be 0 0 0; O 0 0 1.33", 0, "C2v"),
    "H2CO": ("C 0 0 0; O 0 0 1.2; H 0 .94 -.58; H 0 -.94 -.58", 0, "C2v"),
    "H2O-long": ("O 0 0 0; H 0 1.2 .93; H 0 -1.2 .93", 0, "C2v"),
}
SPACES = (1, 1), (1, 2), (2, 1), (2, 2), (3, 1), (3, 3), (4, 2), (4, 4), (2, 4), (5, 3)
"""How many doubly filled and empty orbitals are active."""


def kinds_of_orbitals(system):
    field = system.RHF().run()
    yield "canonical", field.mo_coeff
    yield "fitted", system.RHF().density_fit("def2-universal-jkfit").run().mo_coeff
    for functional in "b3lyp", "pbe":
        kohn_sham = system.RKS(xc=functional)
        kohn_sham.grids.level = 1
        yield "kohn-sham", kohn_sham.run().mo_coeff
    correlated = mp.MP2(system.UHF().run() if system.spin else field).run()
    yield "natural", mcscf.make_natural_orbitals(correlated)[1]
    if (cas := mcscf.CASSCF(field, 4, 4 - system.spin % 2)).ncore + 4 <= system.nao:
        yield "casscf", cas.run().mo_coeff
    shells = [np.array(field.mo_coeff)[:, field.mo_occ == count] for count in (2, 1, 0)]
    yield "localised", np.hstack([lo.cholesky_mos(shell) for shell in shells if shell.size])


def outcomes(system, orbitals):
    """Degenerate partners count as the same orbital, since their writer's order is arbitrary."""
    (alpha, beta), size, random = system.nelec, system.nao, np.random.default_rng(0)
    one = orbitals.T @ system.RHF().get_hcore() @ orbitals
    two = ao2mo.restore(1, ao2mo.full(system, orbitals), size)
    irreps = symm.label_orb_symm(system, system.irrep_id, system.symm_orb, orbitals, check=False)
    shells, marks = np.digitize(range(size), [beta, alpha]), one.diagonal()
    orders = {
        "given": np.arange(size),
        "irrep": np.argsort(irreps, kind="stable"),
        "irrep-in-shells": np.lexsort((irreps, shells)),
        "random": random.permutation(size),
        "random-in-shells": np.lexsort((random.random(size), shells)),
    }
    for name, order in orders.items():
        integrals = one[np.ix_(order, order)], two[np.ix_(*[order] * 4)]
        molecule = Molecule.from_integrals(0.0, *integrals, system.nelec)
        for filled, empty in SPACES:
            start, stop = beta - filled, alpha + empty
            if start < 0 or stop > size or stop - start == size:
                continue
            ranked, is_estimate = orbital_order(molecule, range(start, stop))
            taken = marks[order[ranked[0]]]
            errors = [np.sort(taken[:edge]) - np.sort(marks[:edge]) for edge in (start, stop)]
            verdict = "right" if abs(np.hstack(errors)).max() < 2e-4 else "wrong"
            space = 2 * filled + system.spin, stop - start
            yield name, space, "refused" if is_estimate else verdict


if __name__ == "__main__":
    counts = Counter()
    for name, basis in product(sys.argv[1:] or MOLECULES, ("sto-3g", "6-31g", "cc-pvdz")):
        atoms, spin, group = MOLECULES[name]
        system = gto.M(atom=atoms, spin=spin, symmetry=group, basis=basis, verbose=0)
        for kind, orbitals in kinds_of_orbitals(system) if system.nao < 32 else ():
            for order, space, verdict in outcomes(system, np.array(orbitals)):
                is_own = kind == "casscf" and space == (4 - spin % 2, 4)
                counts["own-casscf" if is_own else kind, order, verdict] += 1
                if verdict == "wrong":
                    print("#", name, basis, kind, order, space, flush=True)
    for key, count in sorted(counts.items()):
        print(*key, count)
