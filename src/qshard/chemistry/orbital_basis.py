"""The orbitals behind a molecule's integrals, and the dipole operator over them."""

from typing import Any

import numpy as np
from msgspec import Struct, field
from msgspec.structs import replace

from qshard.arrays import Floats, Ints, Numbers


class Dipole(Struct, frozen=True, eq=False):
    """The dipole operator in atomic units, about the origin of the geometry's coordinates."""

    constant: Floats = field(name="constant")
    """x, y and z of the nuclei and the frozen core."""
    integrals: Numbers = field(name="integrals")
    """-<p|r|q> at [axis, p, q], over the active orbitals. Unrestricted ones have the spin first."""


class OrbitalBasis(Struct, frozen=True, eq=False):
    """The orbitals that a molecule's integrals, density matrices and CI matrices refer to."""

    mo_coeff: Numbers = field(name="mo_coeff")
    """[basis function, orbital] as in PySCF: the `ncore` frozen orbitals, then the active ones.

    Unrestricted orbitals have the spin as a first axis. Dropped empty orbitals are left out.
    """
    ncore: int = field(name="ncore")
    mole: dict[str, Any] | None = field(name="mole", default=None)
    """The keywords with which `pyscf.M` builds those basis functions. None for a cell or model."""
    dipole: Dipole | None = field(name="dipole", default=None)
    """None for a cell or a model."""
    empty: Floats | None = field(name="empty", default=None)
    """After an optimisation, the coefficients of the orbitals that it has left empty."""

    @property
    def core(self) -> Numbers:
        """The coefficients of the frozen orbitals."""
        return self.mo_coeff[..., : self.ncore]

    @property
    def active(self) -> Numbers:
        """The coefficients of the orbitals that became qubits."""
        return self.mo_coeff[..., self.ncore :]

    def rotated(self, rotation: Floats) -> "OrbitalBasis":
        """Rotate the active orbitals, which must be real and restricted."""
        whole = replace(self, mo_coeff=np.hstack([self.core, self.active @ rotation]))
        if self.dipole:
            integrals = rotation.T @ self.dipole.integrals @ rotation
            whole = replace(whole, dipole=replace(self.dipole, integrals=integrals))
        return whole

    def relaxed(self, rotation: Floats, core: int, active: int) -> "OrbitalBasis":
        """Rotate the active orbitals. Then freeze the first `core`, and keep `active` more."""
        whole, places = self.rotated(rotation), np.tile(np.arange(core + active), (2, 1))
        narrow = whole.narrowed(places[:, :core], places[:, core:])
        return replace(narrow, empty=whole.active[:, core + active :])

    def narrowed(self, frozen: Ints, kept: Ints) -> "OrbitalBasis":
        """Freeze some of the active orbitals and keep others. Both arrays are [spin, place]."""
        is_restricted = self.mo_coeff.ndim == 2

        def joined(by_spin: list[Numbers]) -> Numbers:
            return by_spin[0] if is_restricted else np.array(by_spin)

        coefficients = np.broadcast_to(self.mo_coeff, (2, *self.mo_coeff.shape[-2:]))
        columns = [
            np.concatenate([np.arange(self.ncore), self.ncore + row])
            for row in np.hstack([frozen, kept])
        ]
        mo_coeff = joined([coefficients[spin][:, columns[spin]] for spin in (0, 1)])
        basis = replace(self, mo_coeff=mo_coeff, ncore=self.ncore + frozen.shape[1])
        if self.dipole is None:
            return basis
        integrals = np.broadcast_to(self.dipole.integrals, (2, *self.dipole.integrals.shape[-3:]))
        core = sum(integrals[spin][:, frozen[spin], frozen[spin]].real for spin in (0, 1))
        active = joined([integrals[spin][:, kept[spin][:, None], kept[spin]] for spin in (0, 1)])
        return replace(basis, dipole=Dipole(self.dipole.constant + np.sum(core, axis=1), active))
