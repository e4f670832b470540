"""The Hamiltonian of a periodic mean field with k-points, over its Bloch orbitals.

It is that of the supercell which the k-points stand for, divided by their number, so energies are
for one cell, as PySCF's are. Orbitals are numbered through the first k-point, then the second.
"""

from itertools import product
from typing import Any

import numpy as np

from qshard.arrays import Floats, Ints, Numbers
from qshard.chemistry.active_space import OrbitalChoice, partition
from qshard.chemistry.degenerate_shells import Shell, arbitrary_cut, cut_shells, whole_size
from qshard.chemistry.molecule import Molecule
from qshard.chemistry.pyscf_copies import private_copy
from qshard.chemistry.pyscf_integrals import (
    adjoint,
    check_determinant_energy,
    has_ewald_term,
    has_no_functional,
    require_small_overlap_error,
    without_noise,
)
from qshard.errors import InputError

_SAME_LEVEL = 6
"""Decimals. Orbitals at k and -k then keep their order, whatever rounding did."""
_SAME_POINT = 1e-9
"""In units of the reciprocal lattice, as in PySCF's integrals."""


def molecule_from_k_points(
    pyscf: Any, mean_field: Any, selection: OrbitalChoice, is_own: bool
) -> Molecule:
    """An active space counts the electrons and orbitals of all k-points together."""
    from pyscf.pbc.scf.addons import convert_to_kscf

    if not mean_field.istype("KSCF"):
        mean_field = convert_to_kscf(mean_field)
    elif not isinstance(mean_field.kpts, np.ndarray):
        mean_field = mean_field.to_khf()  # It holds only the irreducible points.
    fourth, mean_field = _fourth_points(mean_field), private_copy(mean_field)
    bands, cells = _Bands(mean_field), len(mean_field.kpts)
    bands.require_orthonormal(np.asarray(mean_field.get_ovlp()))
    core, active, occupied = partition(bands.fullest_first, bands.electrons, selection)
    if (is_own or isinstance(selection, tuple)) and (cut := bands.cut_shells(active)):
        whole = whole_size(cut, core, active, sum(map(len, occupied)))
        raise arbitrary_cut(cut, active, is_own, whole)

    bare = np.asarray(mean_field.get_hcore())
    operator, constant = np.array([bare] * len(core)), cells * mean_field.energy_nuc()
    if core.size:
        densities, spins_each = bands.densities(core), 2 / len(core)
        coulomb, exchange = mean_field.with_df.get_jk(densities, kpts=mean_field.kpts, exxdiv=None)
        operator = bare + spins_each * coulomb.sum(axis=0) - exchange
        constant += spins_each * np.sum(densities.conj() * (bare + operator)).real / 2
    if has_ewald_term(mean_field):
        madelung = pyscf.pbc.tools.madelung(mean_field.cell, mean_field.kpts)
        constant -= madelung * sum(bands.electrons) / 2

    one_body = np.zeros((len(active), active.shape[1], active.shape[1]), complex)
    for spin, k in product(range(len(active)), range(cells)):
        places, columns = bands.at(spin, k, active[spin])
        one_body[spin][np.ix_(places, places)] = adjoint(columns) @ operator[spin, k] @ columns
    sides = [(0, 0)] if len(active) == 1 else [(0, 0), (0, 1), (1, 1)]
    two_body = np.array([_coulomb(mean_field, fourth, bands, active, *each) for each in sides])
    electrons = len(occupied[0]), len(occupied[1])
    molecule = without_noise(constant / cells, one_body / cells, two_body / cells**2, electrons)
    molecule = molecule.with_reference(*occupied)
    is_spin_summed = np.ndim(mean_field.make_rdm1()) == 3
    has_determinant = electrons[0] == electrons[1] or not is_spin_summed
    if has_no_functional(pyscf, mean_field) and has_determinant:
        filled = [bands.fullest_first[-spin, :count] for spin, count in enumerate(bands.electrons)]
        densities = bands.densities(filled)
        check_determinant_energy(
            mean_field, densities.sum(axis=0) if is_spin_summed else densities, molecule
        )
    return molecule


def _fourth_points(mean_field: Any) -> Ints:
    """The place of k1 - k2 + k3. PySCF's own table takes any list for a mesh in its usual order."""
    points, table = mean_field.cell.get_scaled_kpts(mean_field.kpts), []
    for first, second in product(points, points):
        gaps = points[:, None] + first - second - points
        is_same = abs(gaps - gaps.round()).sum(axis=2) < _SAME_POINT
        if (is_same.sum(axis=1) != 1).any():
            raise InputError(
                f"these {len(points)} k-points are no regular mesh, so they stand for no "
                "supercell; take them from cell.make_kpts"
            )
        table.append(is_same.argmax(axis=1))
    return np.reshape(table, (len(points),) * 3)


class _Bands:
    """A mean field's orbitals at all k-points, in one row for both spins or one for each."""

    def __init__(self, mean_field: Any) -> None:
        fields = mean_field.mo_coeff, mean_field.mo_occ, mean_field.mo_energy
        is_unrestricted = mean_field.istype("KUHF")
        orbitals, occupations, levels = (each if is_unrestricted else [each] for each in fields)
        self._cells, columns = len(orbitals[0]), [np.hstack(list(row)) for row in orbitals]
        exists = columns[0].any(axis=0)  # PySCF pads a linearly dependent basis with zeros.
        self._columns = [each[:, exists] for each in columns]
        sizes = [each.shape[1] for each in orbitals[0]]
        self._points = np.repeat(range(self._cells), sizes)[exists]
        filling, levels = (
            np.array([*map(np.concatenate, each)])[:, exists] for each in (occupations, levels)
        )
        self.fullest_first: Ints = np.lexsort((levels.round(_SAME_LEVEL), -filling.round(9)))
        self.electrons = _electrons(mean_field, filling)
        self._levels, self._filling = levels, filling

    def cut_shells(self, active: Ints) -> list[Shell]:
        """List the partly active shells within one k-point. Those of different ones cannot mix."""
        return cut_shells(self._levels, self._filling + 3 * self._points, active)

    def require_orthonormal(self, overlaps: Numbers) -> None:
        """Refuse orbitals that are not orthonormal under each k-point's overlap."""
        for spin, k in product(range(len(self._columns)), range(self._cells)):
            _, columns = self.at(spin, k, np.arange(len(self._points)))
            excess = adjoint(columns) @ overlaps[k] @ columns - np.eye(columns.shape[1])
            require_small_overlap_error(float(abs(excess).max()))

    def at(self, spin: int, k: int, numbers: Ints) -> tuple[Ints, Numbers]:
        """Which of these orbitals belong to the k-point, and their coefficients."""
        places = np.flatnonzero(self._points[numbers] == k)
        return places, self._columns[-spin][:, numbers[places]].astype(complex)

    def densities(self, filled: Ints | list[Ints]) -> Numbers:
        """[spin, k-point, function, function]"""
        columns = [
            [self.at(s, k, row)[1] for k in range(self._cells)] for s, row in enumerate(filled)
        ]
        return np.array([[each @ adjoint(each) for each in row] for row in columns])


def _electrons(mean_field: Any, filling: Floats) -> tuple[int, int]:
    """Count the supercell's electrons. The occupations give their spins, if they add up.

    They need not: PySCF fills all of a degenerate Fermi level, and KRHF has no odd electron.
    """
    stated = getattr(mean_field, "nelec", None)
    total = round(sum(stated) if stated else mean_field.cell.tot_electrons(len(mean_field.kpts)))
    if stated and round(filling.sum()) != total:
        alpha = int(stated[0])
    elif len(filling) == 2:
        alpha = round(filling[0].sum())
    else:
        alpha = int((filling > 0.5).sum()) if mean_field.istype("KROHF") else (total + 1) // 2
    return alpha, total - alpha


def _coulomb(
    mean_field: Any, fourth: Ints, bands: _Bands, active: Ints, left: int, right: int
) -> Numbers:
    """Compute one cell's Coulomb integrals.

    Only those that conserve the crystal momentum are not zero.
    """
    points, spins = mean_field.kpts, (left, left, right, right)
    integrals = np.zeros((active.shape[1],) * 4, complex)
    for first_three in np.ndindex(fourth.shape):
        ks = [*first_three, int(fourth[first_three])]
        places, columns = zip(*map(bands.at, spins, ks, active[[*spins]]), strict=True)
        if all(map(len, places)):
            block = mean_field.with_df.ao2mo(columns, points[ks], compact=False)
            integrals[np.ix_(*places)] = block.reshape([*map(len, places)])
    return integrals
