"""Point groups and the wanted state, with the names and numbers that PySCF gives to irreps.

The last digit of an irrep's number is that within D2h or its subgroup, where products are XOR.
"""

import re
from collections.abc import Iterable, Sequence
from functools import reduce
from numbers import Integral
from operator import xor

from msgspec import Struct

from qshard.errors import InputError

_NAMES = {
    "D2h": ("Ag", "B1g", "B2g", "B3g", "Au", "B1u", "B2u", "B3u"),
    "C2h": ("Ag", "Bg", "Au", "Bu"),
    "C2v": ("A1", "A2", "B1", "B2"),
    "D2": ("A", "B1", "B2", "B3"),
    "Cs": ("A'", 'A"'),
    "Ci": ("Ag", "Au"),
    "C2": ("A", "B"),
    "C1": ("A",),
    "Dooh": ("A1g", "A2g", "E1gx", "E1gy", "A2u", "A1u", "E1uy", "E1ux"),
    "Coov": ("A1", "A2", "E1x", "E1y"),
    "ORBSYM": tuple("12345678"),
    "ORBSYM from 0": tuple("01234567"),
}
_ABELIAN_SUBGROUP = {"Dooh": "D2h", "Coov": "C2v"}
_LARGEST_MOMENTUM = 19
_MULTIPLETS = "singlet", "doublet", "triplet", "quartet", "quintet", "sextet", "septet", "octet"


class PointGroup(Struct, frozen=True):
    """A molecule's point group, and the irrep of each of its orbitals."""

    name: str
    """PySCF's, or "ORBSYM" or "ORBSYM from 0" for an FCIDUMP, which names irreps by numbers."""
    orbitals: tuple[int, ...]
    linear: "PointGroup | None" = None
    """A linear molecule's own group, with the nearest irreps, if Hartree-Fock had to leave it."""

    @classmethod
    def of(cls, name: str, orbitals: Iterable[int]) -> "PointGroup":
        """As in PySCF's solvers, an atom's states are told apart only within D2h."""
        if name == "SO3":
            return cls("D2h", tuple(int(each) % 10 for each in orbitals))
        return cls(name, tuple(map(int, orbitals)))

    @property
    def is_linear(self) -> bool:
        """Whether an irrep also fixes the angular momentum about the axis."""
        return self.name in _ABELIAN_SUBGROUP

    @property
    def abelian(self) -> "PointGroup":
        """The largest subgroup in which every determinant has an irrep."""
        name = _ABELIAN_SUBGROUP.get(self.name, self.name)
        return PointGroup(name, tuple(each % 10 for each in self.orbitals), self.linear)

    def turned(self) -> "PointGroup":
        """For the same orbitals after a quarter turn about a linear molecule's axis."""
        irreps = tuple(map(turned_irrep, self.orbitals))
        return PointGroup(self.name, irreps, self.linear and self.linear.turned())

    def among(self, orbitals: Sequence[int]) -> "PointGroup":
        """For these of the orbitals."""
        irreps = tuple(self.orbitals[k] for k in orbitals)
        return PointGroup(self.name, irreps, self.linear and self.linear.among(orbitals))

    def irrep_of(self, alpha: Iterable[int], beta: Iterable[int]) -> int:
        """Of the determinant with these filled orbitals, in the `abelian` subgroup."""
        return reduce(xor, (self.orbitals[k] % 10 for k in (*alpha, *beta)), 0)

    def that_has(self, irrep: int | str) -> "PointGroup":
        """A linear molecule's state may also be named in its Abelian subgroup, as B1u is."""
        full = self.linear if self.linear and not str(irrep).strip().isdigit() else self
        own, below = ({*map(str.lower, _NAMES[each.name])} for each in (full, full.abelian))
        if str(irrep).strip().lower() in below - own:
            return self.abelian if self.is_linear else self
        return full if full is self else PointGroup(full.name, full.orbitals, full)

    def irrep_name(self, irrep: int) -> str:
        """Such as "B1"."""
        if irrep < 10:
            return _NAMES[self.name][irrep]
        parity = "gu"[irrep % 10 >= 4] * (self.name == "Dooh")
        return f"E{momentum_of(irrep)}{parity}{'xy'[is_sine(irrep)]}"

    def irrep_number(self, irrep: int | str) -> int:
        """From a name in any case, or from PySCF's number. For an FCIDUMP, from one like ISYM."""
        tens = range(0, 5 * _LARGEST_MOMENTUM if self.is_linear else 1, 10)
        numbers = [ten + digit for ten in tens for digit in range(len(_NAMES[self.name]))]
        known = {self.irrep_name(each).lower(): each for each in numbers}
        if not self.name.startswith("ORBSYM"):
            known |= {str(each): each for each in numbers}
        text = str(irrep).strip().lower().replace("''", '"')
        if re.fullmatch(r"e\d+[gu]?", text):
            text += "x"  # The two components have the same energy.
        if text not in known:
            group = "the FCIDUMP" if "ORBSYM" in self.name else f"the point group {self.name}"
            names = ", ".join(_NAMES[self.name]) + f", {self.irrep_name(10)}, ..." * self.is_linear
            raise InputError(f"{group} has no symmetry {irrep!r}; its irreps are {names}")
        return known[text]


class Target(Struct, frozen=True):
    """Which state of a molecule is wanted: the lowest with what is given here."""

    multiplicity: int | None = None
    """2S + 1."""
    irrep: int | None = None
    """In the molecule's `point_group`."""
    keeps_reference: bool = False
    """Whether the state must have the symmetry of the molecule's `occupied` determinant."""
    in_point_group: bool = False
    """Whether that is only its irrep, and not every parity that the integrals happen to keep."""
    unmet: str | None = None
    """What the source asks for, and cannot be applied. Solving for the target is then refused."""
    ignores_isym: bool = False
    """Whether the source has PySCF's constant ISYM=1, which may happen to be what is wanted."""
    needs_exact_axis: bool = False
    """Whether orbitals that are only nearly cylindrical count as lacking that symmetry."""


def momentum_of(irrep: int) -> int:
    """|Lz| of an irrep of a linear molecule."""
    return irrep // 10 * 2 + (irrep % 10 in (2, 3, 6, 7))


def turned_irrep(irrep: int) -> int:
    """A quarter turn about a linear molecule's axis swaps x and y if the momentum is odd."""
    return irrep ^ momentum_of(irrep) % 2


def is_sine(irrep: int) -> bool:
    """Whether an irrep of a linear molecule is odd under the reflection of y."""
    return irrep % 10 in (1, 3, 4, 6)


def multiplet_name(multiplicity: int) -> str:
    if multiplicity <= len(_MULTIPLETS):
        return _MULTIPLETS[multiplicity - 1]
    return f"state of multiplicity {multiplicity}"


def high_spin_electrons(total: int, orbitals: int, multiplicity: object) -> tuple[int, int]:
    """The alpha and beta electrons of the multiplet's member with Sz = S."""
    possible = range(1 + total % 2, min(total, 2 * orbitals - total) + 2, 2)
    if not isinstance(multiplicity, Integral) or int(multiplicity) not in possible:
        raise InputError(
            f"{total} electrons in {orbitals} orbitals have no multiplicity {multiplicity!r}, "
            f"only {', '.join(map(str, possible))}"
        )
    return (total + int(multiplicity) - 1) // 2, (total - int(multiplicity) + 1) // 2
