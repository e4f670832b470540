"""The core potentials that belong to valence-only basis sets, and minimal sets that fit them.

PySCF attaches no potential by itself. Without one, the core electrons are put into valence
functions, and the energy has no meaning.
"""

import math
import re
from contextlib import suppress
from typing import Any

import numpy as np

from qshard.errors import InputError

_POTENTIAL_OF_FAMILY = {
    r"(ccecp(?:he|reg|28|36)?)(?:aug)?ccpv.z": r"\1",
    r"bfdv.z": "bfd",
    r"(?:aug)?ccp(?:wc)?v(.)zpp": r"ccpv\1zpp",
    r"(?:ma)?def2.*": "def2svp",
    r"q(?:avg)?vszps?": "ecpqvszp",
}
"""Families whose potential PySCF keeps under another name than the basis."""

_NOT_IN_MINAO = {19, *range(37, 42), *range(55, 74), *range(87, 119)}
"""It has Y to Nb, Hf and Ta, but their d function is not the free atom's orbital."""
_LEAST_CORE_BINDING = 0.8
"""Of a bare nucleus's 1s energy. All-electron sets give over 0.9, even STO-2G."""


def core_potentials(pyscf: Any, basis: str, symbols: list[str]) -> dict[str, Any]:
    """By element, for those that `basis` describes without their core."""
    name = re.sub(r"^unc|@.*", "", re.sub(r"[-_ ]", "", basis.lower()))
    if "gth" in name:
        raise InputError(
            f"the basis {basis!r} needs a GTH pseudopotential, and does not say which; "
            "give load_molecule a PySCF molecule with its `pseudo`"
        )
    names = [basis, name]
    for family, potential in _POTENTIAL_OF_FAMILY.items():
        if match := re.fullmatch(family, name):
            names = [match.expand(potential)]
    found = {}
    for element in {_element(pyscf, symbol) for symbol in symbols}:
        for candidate in names:
            # What PySCF raises depends on how it stores the basis.
            with suppress(RuntimeError, OSError, TypeError):
                if potential := pyscf.gto.basis.load_ecp(candidate, element):
                    found[element] = potential
    return found


def _element(pyscf: Any, symbol: str) -> str:
    """Without its label, and "X" for a ghost atom."""
    try:
        charge = int(symbol) if symbol.isdigit() else pyscf.gto.charge(symbol)
        return str(pyscf.data.elements.ELEMENTS[charge])
    except LookupError:
        raise InputError(f"{symbol!r} is not an element") from None


def minimal_basis(system: Any) -> dict[str, Any]:
    """For each atom of a PySCF molecule, the free atom's shells outside its core potential.

    PySCF numbers shells from the end of that core, so any other set would be mislabelled. Its
    MINAO is all-electron up to krypton and valence-only beyond, and lacks some elements.
    """
    from pyscf import gto
    from pyscf.data.elements import CONFIGURATION

    found: dict[str, Any] = {}
    for atom in range(system.natm):
        name, element = system.atom_symbol(atom), system.atom_pure_symbol(atom)
        if not system.atom_charge(atom):
            found[name] = [[0, [1.0, 1.0]]]  # A ghost has no shells, but PySCF wants a function.
            continue
        charge, core = gto.charge(element), system.atom_nelec_core(atom)
        try:
            absent = 0 if charge <= 36 else 28 if charge <= 54 else 60
            in_minao = core >= absent and charge not in _NOT_IN_MINAO
            shells = gto.basis.load("minao" if in_minao else "ano", element)
            lacking, inner = (gto.ecp.core_configuration(n, element) for n in (absent, core))
        except RuntimeError as error:
            raise InputError(f"AVAS has no minimal basis for {element}: {error}") from None
        found[name] = []
        for momentum, electrons in enumerate(CONFIGURATION[charge]):
            functions = [
                [momentum, *([row[0], row[column]] for row in rows)]
                for each, *rows in shells
                if each == momentum
                for column in range(1, len(rows[0]))
            ]
            filled = None if in_minao else math.ceil(electrons / (4 * momentum + 2))
            found[name] += functions[inner[momentum] - in_minao * lacking[momentum] : filled]
    return found


def atoms_without_core(system: Any) -> list[str]:
    """The elements of a PySCF molecule that have neither core functions nor a core potential."""
    lacking = set()
    for atom, (first, last, _, _) in enumerate(system.aoslice_by_atom()):
        charge = system.atom_charge(atom)
        if charge < 3 or system.atom_nelec_core(atom) or first == last:
            continue
        shells = (first, last) * 2
        with system.with_rinv_origin(system.atom_coord(atom)):
            overlap, kinetic, inverse_distance = (
                system.intor(f"int1e_{name}", shls_slice=shells) for name in ("ovlp", "kin", "rinv")
            )
        weights, vectors = np.linalg.eigh(overlap)
        orthonormal = vectors[:, weights > 1e-9] / np.sqrt(weights[weights > 1e-9])
        one_electron = orthonormal.T @ (kinetic - charge * inverse_distance) @ orthonormal
        if np.linalg.eigvalsh(one_electron)[0] > -_LEAST_CORE_BINDING * charge**2 / 2:
            lacking.add(system.atom_pure_symbol(atom))
    return sorted(lacking)
