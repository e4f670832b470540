"""The core potentials that belong to valence-only basis sets, and minimal sets that fit them.

PySCF attaches no potential by itself. Without one, the core electrons are put into valence
functions, and the energy has no meaning.
"""

import math
import re
from collections.abc import Mapping
from contextlib import suppress
from string import digits
from typing import Any, TypeAlias

import numpy as np

from qshard.chemistry.geometry import spelled_for_pyscf
from qshard.errors import InputError

BasisSets: TypeAlias = str | Mapping[str, Any]
"""One of PySCF's names, or for each element a name or shells."""

_ENTRY = re.compile(r"(?:^|[,;\s])\s*(@?[\w-]+(?:\(\w+\))?)\s*[:=]")
_GHOST_PREFIX = re.compile(r"^(?:ghost[-_:]?|x[-_:])(?=[a-z])")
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


def basis_by_atom(pyscf: Any, basis: BasisSets, symbols: list[str]) -> BasisSets:
    """Give each of these atoms its entry, if the basis has several, as "Li: sto-3g, H: 6-31g" does.

    An atom's own label comes first, then its element, and then "default". PySCF would leave an atom
    that has no entry without functions.
    """
    if isinstance(basis, str) and _ENTRY.match(basis):
        _, *parts = _ENTRY.split(basis)
        pairs = [*zip(parts[::2], map(str.strip, parts[1::2]), strict=True)]
    elif isinstance(basis, Mapping):
        pairs = [*basis.items()]
    else:
        return basis
    entries = {_label(pyscf, str(key)): value for key, value in pairs}
    if len(entries) < len(pairs):
        raise InputError(f"the basis {basis!r} has two entries for one atom")
    labels = {symbol: _label(pyscf, symbol) for symbol in symbols}
    for key, _ in pairs:
        _require_meant(pyscf, str(key), {*labels.values()}, {*entries})
    found = {}
    for symbol, label in labels.items():
        choices = label, label.rstrip(digits), _bare(label), "default"
        keys = (key for key in choices if key in entries)
        if not (entry := entries.get(next(keys, ""))):
            raise InputError(f"the basis has no entry for {symbol}; add one, or one for 'default'")
        found[symbol] = entry
    return found


def _label(pyscf: Any, symbol: str) -> str:
    """Spell an atom's name in one way, whether it is the geometry's or an entry's."""
    name = _element(pyscf, symbol) if symbol.isdigit() else spelled_for_pyscf(symbol.strip())
    return _GHOST_PREFIX.sub("ghost-", name.lower())


def _bare(label: str) -> str:
    return label.removeprefix("ghost-").rstrip(digits)


def _require_meant(pyscf: Any, key: str, atoms: set[str], entries: set[str]) -> None:
    """Refuse an entry that suits no atom, unless it is clearly for one that the geometry lacks."""
    label = _label(pyscf, key)
    if label == "default" or label in atoms or label in {each.rstrip(digits) for each in atoms}:
        return
    kind = label.rstrip(digits)
    is_element = _bare(label).capitalize() in pyscf.data.elements.ELEMENTS[1:]
    may_be_meant = (
        x for x in atoms if x.rstrip(digits) == kind and (x == kind or x not in entries)
    )
    if not is_element or (label != kind and any(may_be_meant)):
        raise InputError(
            f"the basis has an entry for {key!r}, which is no element and no atom of the geometry. "
            "To give one atom its own basis, label it in both, as H1"
        )


def core_potentials(pyscf: Any, basis: BasisSets, symbols: list[str]) -> dict[str, Any]:
    """Find the potentials of the atoms that a basis from `basis_by_atom` leaves without a core."""
    elements = {symbol: _element(pyscf, symbol) for symbol in symbols}
    if isinstance(basis, Mapping):
        found = {name: _potential(pyscf, basis[name], each) for name, each in elements.items()}
        for name, each in elements.items():
            if found.get(each) and not found[name]:  # PySCF would lend it that potential.
                raise InputError(f"only some atoms of {each} have a core potential, so label all")
    else:
        found = {each: _potential(pyscf, basis, each) for each in elements.values()}
    return {name: potential for name, potential in found.items() if potential}


def _potential(pyscf: Any, basis: object, element: str) -> Any:
    if not isinstance(basis, str):  # Shells, or a list of names whose functions are joined.
        names = [x for x in basis if isinstance(x, str)] if isinstance(basis, list | tuple) else []
        return next(filter(None, (_potential(pyscf, each, element) for each in names)), None)
    name = re.sub(r"^unc|@.*", "", re.sub(r"[-_ ]", "", basis.lower()))
    if "gth" in name:
        raise InputError(
            f"the basis {basis!r} needs a GTH pseudopotential, and does not say which; "
            "give load_molecule a PySCF molecule with its `pseudo`"
        )
    names = [name, basis]
    for family, potential in _POTENTIAL_OF_FAMILY.items():
        if match := re.fullmatch(family, name):
            names = [match.expand(potential)]
    for candidate in names:
        # What PySCF raises depends on how it stores the basis.
        with suppress(RuntimeError, OSError, TypeError):
            if found := pyscf.gto.basis.load_ecp(candidate, element):
                return found
    return None


def _element(pyscf: Any, symbol: str) -> str:
    """Strip a symbol of its label, and give "X" for a ghost atom."""
    try:
        charge = int(symbol) if symbol.isdigit() else pyscf.gto.charge(symbol)
        return str(pyscf.data.elements.ELEMENTS[charge])
    except LookupError:
        raise InputError(f"{symbol!r} is not an element") from None


def minimal_basis(system: Any) -> dict[str, Any]:
    """Give each atom of a PySCF molecule the free atom's shells outside its core potential.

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
