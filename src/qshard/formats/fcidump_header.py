"""The Fortran namelist at the top of an FCIDUMP, which says what its records mean."""

import re

from msgspec.structs import replace

from qshard.chemistry.molecule import Molecule, log
from qshard.chemistry.orbital_order import suits_symmetric_state
from qshard.chemistry.point_groups import PointGroup, Target
from qshard.chemistry.symmetry import with_point_group
from qshard.errors import InputError

_KEY = re.compile(r"\b([A-Za-z]\w*)\s*=")
_PYSCF_ENDING = re.compile(r"ORBSYM=[\d,]*\d\s*\n\s*ISYM=1,\s*\Z")
"""PySCF writes ISYM=1 for every state. Programs that mean it put a comma after ORBSYM."""
_KNOWN_KEYS = {
    *("NORB", "NELEC", "MS2", "ORBSYM", "ISYM", "OCC", "CLOSED", "ST", "TREL", "ICMPLX"),
    *("COMPLEX", "IUHF", "UHF", "SYMLZ", "PERMSYM", "NPROP", "IGENERAL", "ITGENERAL"),
    *("PNTGRP", "SYML", "PROPBITLEN", "FOCK"),  # Labels and energies of the orbitals.
    *("MEMORY", "MAXIT", "THR", "THRRES", "NROOT"),  # Settings of a solver.
}
_UNSET = re.compile(r"(?i)\.?f(?:alse)?\.?|0\.?0*")


class FcidumpHeader:
    """The keys of a header. Those that change the Hamiltonian are used or refused."""

    def __init__(self, text: str, has_complex_values: bool = False) -> None:
        _, *parts = _KEY.split(text)
        self._is_from_pyscf = bool(_PYSCF_ENDING.search(text))
        self._values = {
            key.upper(): value.replace(",", " ").split()
            for key, value in zip(parts[::2], parts[1::2], strict=True)
        }
        for key, values in self._values.items():
            if key not in _KNOWN_KEYS and not all(map(_UNSET.fullmatch, values)):
                raise InputError(
                    f"qshard does not know the key {key[:40]}, which may change what the records "
                    "mean; remove it if it does not"
                )
        for key, value in zip(parts[::2], parts[1::2], strict=True):
            if value.replace(",", " ").split() != self._values[key.upper()]:
                raise InputError(f"the header gives {key[:40]} twice, with other values; keep one")
        if self._is_set("ST"):
            raise InputError(
                "ST marks a similarity-transformed Hamiltonian, which is not Hermitian; "
                "that is not supported"
            )
        self.spinors = self._is_set("TREL")
        """Whether NORB counts spinors, of which only the total filling is conserved."""
        self.states_spinors = "TREL" in self._values
        self.complex = has_complex_values or self._is_set("ICMPLX") or self._is_set("COMPLEX")
        self.orbitals = self._integer("NORB")
        self.electrons = self._electrons()
        self.unrestricted = self._is_set("IUHF") or self._is_set("UHF")
        self.lz = self._integers("SYMLZ")
        """Each orbital's angular momentum, or nothing if the orbitals are real."""
        if not any(self.lz):
            self.lz = []
        elif len(self.lz) != self.orbitals:
            raise InputError(f"SYMLZ has {len(self.lz)} values for NORB={self.orbitals}")
        permutations = self._integers("PERMSYM")
        if permutations not in ([], [4], [8]):
            raise InputError("PERMSYM is 8 for real orbitals, or 4 for fourfold symmetry")
        if not (permutations or self.complex) and max(self._integers("NPROP"), default=1) > 1:
            raise InputError(
                "NPROP marks k-points, whose orbitals may be complex; add PERMSYM=4 if the "
                "integrals have only fourfold symmetry, and otherwise PERMSYM=8"
            )
        self.fourfold = (
            permutations == [4] or self._is_set("IGENERAL") or self.complex or self.spinors
        )
        """Whether a record for (pq|rs) says nothing about (qp|rs)."""

    def with_stated_occupation(self, molecule: Molecule, source: str) -> Molecule:
        """Molpro's OCC and CLOSED count the filled orbitals of each irrep. ISYM is the state's."""
        molecule, state = self._with_symmetry(molecule), max(self._integers("ISYM"), default=0)
        if state < 2 or molecule.target.irrep is not None:
            return molecule
        unmet = f"ISYM={state} needs an ORBSYM that counts from 1 and fits the integrals"
        log.warning("warning: in %s, %s.", source, unmet)
        target = Target(unmet=f"{unmet}; correct the header, or choose the state with --occupied")
        return molecule if molecule.occupied else replace(molecule, target=target)

    def _with_symmetry(self, molecule: Molecule) -> Molecule:
        irreps, state = self._integers("ORBSYM"), max(self._integers("ISYM"), default=0)
        if len(irreps) != molecule.orbitals or min(irreps) < 0:
            return molecule
        is_open = self.electrons[0] != self.electrons[1]
        if not set(irreps) <= set(range(1, 9)):  # PySCF's numbers, beside which ISYM is always 1.
            group = PointGroup.of("ORBSYM from 0", (k % 10 % 8 for k in irreps))
            target = Target(ignores_isym=state == 1)
            return replace(with_point_group(molecule, group), target=target)
        if not self._is_from_pyscf and irreps == sorted(irreps) and irreps[0] < irreps[-1]:
            molecule = replace(molecule, is_sorted_by_irrep=True)
        places = [(irrep, irreps[:orbital].count(irrep)) for orbital, irrep in enumerate(irreps)]
        alpha, beta = (
            [k for k, (irrep, place) in enumerate(places) if place < sum(counts[irrep - 1 : irrep])]
            for counts in (self._integers("OCC"), self._integers("CLOSED") or self._integers("OCC"))
        )
        if alpha and (len(alpha), len(beta)) == molecule.electrons:
            target = Target(keeps_reference=True, in_point_group=True)
            molecule = replace(molecule.with_occupation(alpha, beta), target=target)
        if max(irreps) > 1 or state > 1:
            molecule = with_point_group(molecule, PointGroup.of("ORBSYM", (k - 1 for k in irreps)))
        if self._is_from_pyscf and is_open and not suits_symmetric_state(molecule):
            return replace(molecule, target=replace(molecule.target, ignores_isym=True))
        if molecule.point_group and (state > 1 or (state == 1 and molecule.occupied is None)):
            return molecule.with_target(irrep=state)
        return molecule

    def _electrons(self) -> tuple[int, int]:
        """Writers leave MS2 at 0 by default, so with an odd NELEC that means a doublet."""
        total = self._integer("NELEC")
        excess = (self._integer("MS2") if "MS2" in self._values else 0) or total % 2
        if self.spinors:
            excess = total % 2
        if (total + excess) % 2:
            raise InputError(f"MS2={excess} contradicts NELEC={total}: both are odd or both even")
        return (total + excess) // 2, (total - excess) // 2

    def _is_set(self, key: str) -> bool:
        return bool(re.match(r"\.?[1Tt]", "".join(self._values.get(key, ()))))

    def _integer(self, key: str) -> int:
        if not (values := self._integers(key)):
            raise InputError(f"the header needs a whole number for {key}")
        if len(values) > 1:
            raise InputError(f"{key} is one number, but the header gives {len(values)}")
        return values[0]

    def _integers(self, key: str) -> list[int]:
        """In a namelist, 3*1 stands for 1,1,1."""
        values = []
        for word in self._values.get(key, ()):
            if not (match := re.fullmatch(r"(?:(\d{1,3})\*)?([+-]?\d{1,18})", word)):
                raise InputError(f"the header needs a whole number for {key}, not {word[:20]!r}")
            values += [int(match[2])] * int(match[1] or 1)
        return values
