"""Molecules with a point group, whose orbitals each belong to one irrep.

| Name | Group | Irreps that occur | Active space |
| --- | --- | --- | --- |
| `cr2` | D2h | 8 | Half filled, around the Fermi level, at 1.5 Å in def2-SVP |
| `ethylene` | D2h | 8 | The same in cc-pVDZ, but with at most its 6 + 6 valence electrons |
| `benzene` | D2h | 8 | Half filled, in 6-31G |
| `butadiene` | C2h | 4 | The same |
| `ozone` | C2v | 4 | The same, with at most 9 + 9 electrons |
| `formic` | Cs | 2 | The same. This is formic acid |
"""

from typing import NamedTuple

import numpy as np
from pyscf import ao2mo, gto, lib, mcscf, scf

from benchmarks.workloads.molecules import Integrals


class _Species(NamedTuple):
    atoms: str
    basis: str
    group: str
    valence_pairs: int
    irrep_electrons: dict[str, int] | None = None
    """Where Hartree-Fock would otherwise end in another state."""


def _with_images(atoms: str, *mirrors: tuple[int, int, int]) -> str:
    sites = {(name, *map(float, at)) for name, *at in map(str.split, atoms.split(";"))}
    for mirror in mirrors:
        sites |= {(name, *(np.multiply(at, mirror) + 0.0).tolist()) for name, *at in sites}
    return "; ".join(" ".join(map(str, site)) for site in sorted(sites))


_IN_A_PLANE = (-1, 1, 1), (1, -1, 1)
SPECIES = {
    "cr2": _Species(
        "Cr 0 0 0; Cr 0 0 1.5", "def2-svp", "D2h", 24,
        {"Ag": 16, "B1g": 2, "B2g": 4, "B3g": 4, "Au": 0, "B1u": 10, "B2u": 6, "B3u": 6},
    ),
    "ethylene": _Species(
        _with_images("C 0.667 0 0; H 1.232 0.924 0", *_IN_A_PLANE), "cc-pvdz", "D2h", 6
    ),
    "benzene": _Species(
        _with_images("C 1.39 0 0; C 0.695 1.204 0; H 2.48 0 0; H 1.24 2.148 0", *_IN_A_PLANE),
        "6-31g", "D2h", 15,
    ),
    "butadiene": _Species(
        _with_images(
            "C 0.606 0.402 0; C 1.843 -0.113 0; H 0.479 1.483 0; H 2.724 0.518 0; H 2.008 -1.186 0",
            (-1, -1, 1),
        ),
        "6-31g", "C2h", 11,
    ),
    "ozone": _Species("O 0 0 0; O 0 1.089 0.667; O 0 -1.089 0.667", "6-31g", "C2v", 9),
    "formic": _Species(
        "C 0 0.42 0; O -1.03 -0.44 0; O 1.16 0.11 0; H -0.38 1.45 0; H -0.66 -1.34 0",
        "6-31g", "Cs", 9,
    ),
}  # fmt: skip


def symmetric_molecule(name: str, orbitals: int) -> Integrals:
    """Integrals that the symmetry forbids are exactly zero."""
    species = SPECIES[name]
    molecule = gto.M(atom=species.atoms, basis=species.basis, symmetry=species.group, verbose=0)
    electrons = 2 * min(orbitals // 2, species.valence_pairs)
    with lib.with_omp_threads(1):  # Threads would change the last digits from run to run.
        field = scf.RHF(molecule)
        field.irrep_nelec = species.irrep_electrons or {}
        field.run(conv_tol=1e-11, max_cycle=500)
        space = mcscf.casci.CASCI(field, orbitals, electrons)
        one_body, constant = space.get_h1eff()
        two_body = ao2mo.restore(1, ao2mo.restore(8, space.get_h2eff(), orbitals), orbitals)
    active = slice(space.ncore, space.ncore + orbitals)
    labels = np.asarray(field.get_orbsym(field.mo_coeff))[active].astype(np.int64)
    of_pairs = np.bitwise_xor.outer(labels, labels)
    one_body = (one_body + one_body.T) / 2 * (of_pairs == 0)
    two_body = two_body * (np.equal.outer(of_pairs, of_pairs) & (np.abs(two_body) > 1e-11))
    energies = field.mo_energy[active]
    return Integrals(
        float(constant), one_body, two_body, energies, electrons, tuple(labels.tolist())
    )
