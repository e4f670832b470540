"""FCIDUMP files, as Molpro, Psi4, PySCF and Qiskit write them."""

import re
from typing import TypeAlias

import numpy as np

from qshard.arrays import Floats
from qshard.chemistry.molecule import SYMMETRY_TOLERANCE, Molecule, check_size
from qshard.errors import InputError
from qshard.formats.text import located, parse_float

_COMMENT = re.compile("[#!][^\n]*")
_START = re.compile(r"^[ \t]*[&$]FCI", re.IGNORECASE | re.MULTILINE)
_END = re.compile(r"[&$]END|/|[&$][ \t]*$", re.IGNORECASE | re.MULTILINE)
_KEY = re.compile(r"\b(\w+)\s*=\s*([^\s,]*)")

_Block: TypeAlias = dict[tuple[int, int, int, int], float]
"""Integrals by their indices, counted from 1. One-body integrals end in two zeros."""


def is_fcidump(text: str) -> bool:
    return _START.search(text, 0, 10_000) is not None


def parse_fcidump(text: str, source: str = "<text>") -> Molecule:
    text = _COMMENT.sub("", text)
    start = _START.search(text)
    end = _END.search(text, start.end()) if start else None
    if not start or not end:
        raise InputError(f"{source} has no header from '&FCI' to '&END' or '/'")
    keys = {key.upper(): value for key, value in _KEY.findall(text, start.end(), end.start())}
    try:
        orbitals, electrons = _integer(keys, "NORB"), _electrons(keys)
        check_size(orbitals, electrons)
    except InputError as error:
        raise located(source, text.count("\n", 0, start.end()) + 1, error) from None
    unrestricted = any(re.match(r"\.?[1Tt]", keys.get(key, "")) for key in ("IUHF", "UHF"))
    first_line = text.count("\n", 0, end.end()) + 1
    blocks = _blocks(text[end.end() :], source, first_line, orbitals, unrestricted)
    kinds = [{sum(map(bool, indices)) for indices in block} for block in blocks]
    if unrestricted:
        if kinds != [{4, 0}] * 3 + [{2, 0}] * 2 + [{0}]:
            raise InputError(
                f"{source} is marked UHF but is not in Molpro's layout (aa, bb, ab, a and b "
                "integrals, each ended by a zero record, then the constant)"
            )
        one = np.array([_array(block, orbitals)[1:, 1:, 0, 0] for block in blocks[3:5]])
        two = np.array([_array(blocks[k], orbitals, k != 2)[1:, 1:, 1:, 1:] for k in (0, 2, 1)])
    else:
        if not kinds[0] >= {0, 2}:
            missing = "one-electron integrals" if 2 not in kinds[0] else "record 'E 0 0 0 0'"
            raise InputError(f"{source} has no {missing}, so it seems to be cut short")
        integrals = _array(blocks[0], orbitals)
        one, two = integrals[1:, 1:, 0, 0], integrals[1:, 1:, 1:, 1:]
    return Molecule.from_integrals(blocks[-1][0, 0, 0, 0], one, two, electrons)


def write_fcidump(molecule: Molecule) -> str:
    alpha, beta = molecule.electrons
    count, restricted = molecule.orbitals, molecule.restricted
    lines = [f"&FCI NORB={count}, NELEC={alpha + beta}, MS2={alpha - beta},"]
    lines.append("&END" if restricted else "IUHF=1,\n&END")
    pairs = [(p, q) for p in range(count) for q in range(p + 1)]
    separator = [] if restricted else ["0.0 0 0 0 0"]
    for spins in (0,) if restricted else (0, 2, 1):
        for place, (p, q) in enumerate(pairs):
            for r, s in pairs if spins == 1 else pairs[: place + 1]:
                if value := float(molecule.two_body[spins, p, q, r, s]):
                    lines.append(f"{value!r} {p + 1} {q + 1} {r + 1} {s + 1}")
        lines += separator
    for one in molecule.one_body[: 2 - restricted].tolist():
        lines += [f"{one[p][q]!r} {p + 1} {q + 1} 0 0" for p, q in pairs] + separator
    return "\n".join([*lines, f"{molecule.constant!r} 0 0 0 0\n"])


def _integer(keys: dict[str, str], key: str) -> int:
    if not re.fullmatch(r"[+-]?\d{1,9}", keys.get(key, "")):
        raise InputError(f"the header needs a whole number for {key}")
    return int(keys[key])


def _electrons(keys: dict[str, str]) -> tuple[int, int]:
    """Writers leave MS2 at 0 by default, so with an odd NELEC that means a doublet."""
    total = _integer(keys, "NELEC")
    excess = _integer({"MS2": "0"} | keys, "MS2") or total % 2
    if (total + excess) % 2:
        raise InputError(f"MS2={excess} contradicts NELEC={total}: both are odd or both even")
    return (total + excess) // 2, (total - excess) // 2


def _blocks(body: str, source: str, line: int, orbitals: int, unrestricted: bool) -> list[_Block]:
    blocks: list[_Block] = [{}]
    index_of = {str(index): index for index in range(orbitals + 1)}
    for number, record in enumerate(body.split("\n"), line):
        words = record.replace(",", " ").split()
        if not words:
            continue
        try:
            if len(words) != 5 or not all(word in index_of for word in words[1:]):
                raise InputError(
                    f"expected a real value and four orbitals from 0 to NORB={orbitals}, "
                    f"but found {record.strip()[:80]!r}"
                )
            p, q, r, s = map(index_of.__getitem__, words[1:])
            value = parse_float(words[0])
            if p and not (q or r or s):  # An orbital energy.
                continue
            if bool(p) != bool(q) or bool(r) != bool(s) or (r and not p):
                raise InputError(f"the indices {p} {q} {r} {s} name no kind of integral")
            if unrestricted and (0, 0, 0, 0) in blocks[-1]:
                blocks.append({})
            left, right = (p, q) if p > q else (q, p), (r, s) if r > s else (s, r)
            indices = (*left, *right) if left > right or len(blocks) == 3 else (*right, *left)
            if abs(blocks[-1].setdefault(indices, value) - value) > SYMMETRY_TOLERANCE:
                raise InputError(
                    f"the integral {p} {q} {r} {s} was given before as {blocks[-1][indices]}; "
                    "orbitals must be real, and unrestricted files need IUHF=1"
                )
        except InputError as error:
            raise located(source, number, error) from None
    return blocks


def _array(block: _Block, orbitals: int, same_spin: bool = True) -> Floats:
    integrals, values = np.zeros((orbitals + 1,) * 4), np.array(list(block.values()))
    p, q, r, s = np.array(list(block)).T
    for left in ((p, q), (q, p)):
        for right in ((r, s), (s, r)):
            integrals[*left, *right] = values
            if same_spin:
                integrals[*right, *left] = values
    return integrals
