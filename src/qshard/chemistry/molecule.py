"""A molecule as its integrals over real orthonormal orbitals."""

from collections.abc import Iterable
from typing import Literal, TypeAlias

import numpy as np
from msgspec import Struct, structs
from numpy.typing import ArrayLike

from qshard.arrays import Floats, Ints
from qshard.errors import InputError
from qshard.model.pauli import MAX_QUBITS

SpinOrder: TypeAlias = Literal["interleaved", "blocked"]
Occupation: TypeAlias = tuple[tuple[int, ...], tuple[int, ...]]
"""The filled alpha orbitals and the filled beta orbitals, counted from 0."""

MAX_ORBITALS = MAX_QUBITS // 2
SYMMETRY_TOLERANCE = 1e-9


class Molecule(Struct, frozen=True, eq=False):
    """Spin 0 is alpha and spin 1 is beta. Energies are in hartree."""

    constant: float
    """Nuclear repulsion, plus the energy of any frozen core."""
    one_body: Floats
    """[spin, p, q]"""
    two_body: Floats
    """(pq|rs) at [spin of pq + spin of rs, p, q, r, s]. Where the spins differ, pq is alpha."""
    electrons: tuple[int, int]
    occupied: Occupation | None = None
    """The reference determinant, if it is known. See `reference_occupation`."""

    @classmethod
    def from_integrals(
        cls, constant: float, one_body: ArrayLike, two_body: ArrayLike, electrons: tuple[int, int]
    ) -> "Molecule":
        """Without the leading spin axes, both spins share the integrals."""
        if np.iscomplexobj(one_body) or np.iscomplexobj(two_body):
            raise InputError("the integrals are complex; use real orbitals")
        one, two = np.asarray(one_body, float), np.asarray(two_body, float)
        count = one.shape[-1] if one.ndim else 0
        check_size(count, electrons)
        pair = (count, count)
        if (one.shape, two.shape) not in [(pair, pair * 2), ((2, *pair), (3, *pair, *pair))]:
            raise InputError(f"integrals of shapes {one.shape} and {two.shape} do not fit together")
        one = _symmetric(np.broadcast_to(one, (2, *pair)), (0, 2, 1))
        two = _symmetric(np.broadcast_to(two, (3, *pair, *pair)), (0, 2, 1, 3, 4))
        two = _symmetric(two, (0, 1, 2, 4, 3))
        same_orbitals = slice(None, None, 1 if (two == two[0]).all() else 2)
        two[same_orbitals] = _symmetric(two[same_orbitals], (0, 3, 4, 1, 2))
        return cls(float(constant), one, two, (int(electrons[0]), int(electrons[1])))

    @property
    def orbitals(self) -> int:
        return len(self.one_body[0])

    @property
    def qubits(self) -> int:
        return 2 * self.orbitals

    @property
    def restricted(self) -> bool:
        """Whether both spins have the same orbitals."""
        return bool(
            (self.one_body == self.one_body[0]).all() and (self.two_body == self.two_body[0]).all()
        )

    def coulomb(self, first_spin: int, second_spin: int) -> Floats:
        """(pq|rs) with pq of the first spin and rs of the second."""
        block: Floats = self.two_body[first_spin + second_spin]
        return block.transpose(2, 3, 0, 1) if first_spin > second_spin else block

    def with_occupation(self, alpha: Iterable[int], beta: Iterable[int]) -> "Molecule":
        occupied = tuple(sorted(map(int, alpha))), tuple(sorted(map(int, beta)))
        for filled, count in zip(occupied, self.electrons, strict=True):
            if len(filled) != count or len(set(filled) & set(range(self.orbitals))) != count:
                raise InputError(
                    f"the occupation {list(filled)} is not {count} different orbitals "
                    f"from 0 to {self.orbitals - 1}"
                )
        return structs.replace(self, occupied=occupied)


def check_size(orbitals: int, electrons: tuple[int, int]) -> None:
    if not 1 <= orbitals <= MAX_ORBITALS:
        raise InputError(
            f"a molecule has 1 to {MAX_ORBITALS} orbitals, not {orbitals}; choose an active space"
        )
    if not 0 <= min(electrons) <= max(electrons) <= orbitals:
        raise InputError(
            f"{electrons[0]} alpha and {electrons[1]} beta electrons do not fit {orbitals} orbitals"
        )


def qubit_map(orbitals: int, spin_order: SpinOrder) -> Ints:
    """The qubit of each [spin, orbital]."""
    qubits = np.arange(2 * orbitals, dtype=np.int64)
    if spin_order == "interleaved":
        return qubits.reshape(orbitals, 2).T
    if spin_order == "blocked":
        return qubits.reshape(2, orbitals)
    raise InputError(f"the spin order is 'interleaved' or 'blocked', not {spin_order!r}")


def _symmetric(integrals: Floats, axes: tuple[int, ...]) -> Floats:
    """Exactly symmetric, so that Pauli terms that should cancel do."""
    mirrored = integrals.transpose(axes)
    difference = np.abs(integrals - mirrored).max()
    if not difference <= SYMMETRY_TOLERANCE:
        raise InputError(
            f"integrals that should be equal differ by {difference:.1e}; "
            "give finite (pq|rs) in chemists' order, over real orbitals"
        )
    return (integrals + mirrored) / 2
