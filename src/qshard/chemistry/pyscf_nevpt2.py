"""The parts of strongly contracted NEVPT2 that need only integrals and density matrices.

PySCF contracts six of its eight classes. The two with one hole or one particle outside the active
space would need the four-particle matrix, so their perturbers are given as operators instead.
"""

from typing import Any, NamedTuple

import numpy as np

from qshard.arrays import Floats
from qshard.chemistry.mapping import from_ladder_terms
from qshard.chemistry.molecule import qubit_map
from qshard.model.pauli import PauliSum
from qshard.model.spin_order import SpinOrder

_NOISE = 1e-9
"""Smaller integrals are those that a symmetry forbids. They would add their squares."""
_LEAST_NORM = 1e-14


class Perturber(NamedTuple):
    """An orbital outside the active space, to or from which one active electron moves."""

    sign: int
    """1 if the electron comes from a core orbital, and -1 if it goes to a virtual one."""
    orbital_energy: float
    one_body: Floats
    two_body: Floats
    """(outer a|b c)."""

    def operator(self, spin: int, order: SpinOrder) -> tuple[PauliSum, PauliSum]:
        """Map what it does to the active electrons, as the Hermitian A and B of A + iB."""
        modes = qubit_map(len(self.one_body), order).tolist()
        own, ones, twos = (
            modes[spin],
            *(np.argwhere(abs(x) > _NOISE) for x in (self.one_body, self.two_body)),
        )
        terms = [(self.one_body[a], [(own[a], 0)]) for (a,) in ones]
        terms += (
            (self.two_body[a, b, c], [(other[b], 1), (other[c], 0), (own[a], 0)])
            for a, b, c in twos
            for other in modes
        )
        adjoints = [(x, [(mode, 1 - kind) for mode, kind in factors[::-1]]) for x, factors in terms]
        real, imaginary = (
            from_ladder_terms(
                [(part * x, factors) for x, factors in terms]
                + [(part.conjugate() * x, factors) for x, factors in adjoints]
            )
            for part in (0.5 + 0j, 0.5j * self.sign)
        )
        return real, imaginary

    def energy(self, norm: float, excitation: float) -> float:
        """Find its contribution from its function's squared length, and that times its energy."""
        gap = -self.sign * self.orbital_energy
        return -norm / (gap + excitation / norm) if norm > _LEAST_NORM else 0.0


class Nevpt2Integrals:
    """The integrals of a CASSCF object, in core and virtual orbitals canonical for one state."""

    def __init__(self, cas: Any, one: Floats) -> None:
        from pyscf.mrpt import nevpt2
        from scipy.sparse.csgraph import connected_components

        self._active = slice(cas.ncore, cas.ncore + cas.ncas)
        orbitals = cas.mo_coeff.copy()
        fock = orbitals.T @ cas.get_fock(casdm1=one) @ orbitals
        energies, every = fock.diagonal().copy(), np.arange(len(fock))
        for part in every[: self._active.start], every[self._active.stop :]:
            # Degenerate orbitals of different irreps must not mix, since the energy would change.
            _, blocks = connected_components(abs(fock[np.ix_(part, part)]) > _NOISE)
            for own in (part[blocks == each] for each in np.unique(blocks)):
                energies[own], turn = np.linalg.eigh(fock[np.ix_(own, own)])
                orbitals[:, own] = orbitals[:, own] @ turn
        cas.mo_coeff, cas.mo_energy = orbitals, energies
        self._cas, self._integrals = cas, nevpt2._ERIS(cas, orbitals)

    def energy(self, one: Floats, two: Floats) -> float:
        """Compute the state's own energy, by which a caller can tell that the integrals are its."""
        active, whole = self._active, self._integrals
        found = self._cas.get_h1eff()[1] + np.vdot(whole["h1eff"][active, active], one)
        return float(found + np.vdot(whole["ppaa"][active, active], two) / 2)

    @property
    def perturbers(self) -> list[Perturber]:
        active, whole = self._active, self._integrals
        return [
            Perturber(
                1 if k < active.start else -1,
                energy,
                whole["h1eff"][k, active],
                whole["ppaa"][k, active],
            )
            for k, energy in enumerate(self._cas.mo_energy.tolist())
            if not active.start <= k < active.stop
        ]

    def contracted(self, one: Floats, two: Floats, three: Floats) -> dict[str, float]:
        """Compute the other six classes from normal-ordered matrices. `three` is overwritten."""
        from pyscf.mrpt import nevpt2

        products = two.copy()  # PySCF takes the means of products of the E_pq.
        for q in range(len(one)):
            products[:, q, q] += one
            three[:, q, q] += two
            three[:, :, :, q, q] += two
            three[:, q, :, :, q] += two.transpose(0, 2, 3, 1)
            for s in range(len(one)):
                three[:, q, q, s, s] += one
        given = self._cas, {"1": one, "2": products, "3": three}, self._integrals
        found = {
            name: getattr(nevpt2, f"S{name}")(*given) for name in ("ijr", "rsi", "rs", "ij", "ir")
        }
        found["ijrs"] = nevpt2.Sijrs(self._cas, self._integrals)
        return {name: float(energy) for name, (_, energy) in found.items()}
