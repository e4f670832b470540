"""FCIDUMP files, as Molpro, Psi4, PySCF, Qiskit, NECI, Block2, DIRAC and others write them."""

import re
from collections.abc import Iterable, Iterator
from itertools import chain, pairwise, product
from typing import TypeAlias

import numpy as np
from msgspec.structs import replace

from qshard.arrays import Numbers
from qshard.chemistry.energy_unit import unit_of
from qshard.chemistry.molecule import (
    LARGEST_ROUNDING,
    SYMMETRY_TOLERANCE,
    Molecule,
    check_electrons,
    check_size,
    integrals_by_spin,
    log,
    qubit_map,
)
from qshard.chemistry.spinors import molecule_from_spinors, with_one_spin
from qshard.errors import InputError
from qshard.formats.fcidump_header import FcidumpHeader
from qshard.formats.fcidump_spins import index_kind, spin_blocks
from qshard.formats.text import located, parse_float, without_comments
from qshard.model.pauli import MAX_QUBITS

_FORTRAN_COMMENT = re.compile("![^\n]*")
_START = re.compile(r"^[ \t]*[&$]FCI", re.IGNORECASE | re.MULTILINE)
_END = re.compile(r"[&$]END|/|[&$][ \t]*$", re.IGNORECASE | re.MULTILINE)
_PUNCTUATION = str.maketrans(",()", "   ")
_SPLIT_PAIR = re.compile(r"(\([^()\n]*)\n([^\n]*)")
_CONSTANT = (0, 0, 0, 0)
_MOST_INDICES = 80
"""Of a file from which an active space is taken. Its integrals are held unpacked, several times."""

_Indices: TypeAlias = tuple[int, int, int, int]
"""Counted from 1. Those of a one-body integral end in two zeros."""
_Line: TypeAlias = tuple[int, list[str]]
"""The number of a record's first line, and its words."""
_Record: TypeAlias = tuple[int, _Indices, complex]
"""A line's number, its indices and its value."""


def is_fcidump(text: str) -> bool:
    return _START.search(text, 0, 10_000) is not None


def parse_fcidump(text: str, source: str = "<text>") -> Molecule:
    """The molecule in the text of an FCIDUMP."""
    return fcidump_molecule(text, source, for_active_space=False)


def fcidump_molecule(text: str, source: str, for_active_space: bool) -> Molecule:
    """If only an active space will be kept, it may have more orbitals than can become qubits."""
    text = _FORTRAN_COMMENT.sub("", without_comments(text, source))
    start = _START.search(text)
    end = _END.search(text, start.end()) if start else None
    if not start or not end:
        raise InputError(f"{source} has no header from '&FCI' to '&END' or '/'")
    lines = _unwrapped(text[end.end() :], text.count("\n", 0, end.end()) + 1)
    first = next(lines, (0, []))
    try:
        header = FcidumpHeader(text[start.end() : end.start()], len(first[1]) == 6)
        if header.orbitals > (MAX_QUBITS if header.spinors else _MOST_INDICES):
            raise InputError(
                f"a file has at most {_MOST_INDICES} orbitals or {MAX_QUBITS} spinors, not "
                f"{header.orbitals}; have the program that wrote it write an active space"
            )
        # NORB may count spin orbitals, which only the records tell.
        if header.orbitals < 1 or (header.orbitals > MAX_QUBITS and not for_active_space):
            check_size(header.orbitals, (0, 0))
    except InputError as error:
        raise located(source, text.count("\n", 0, start.end()) + 1, error) from None
    records, levels = _records(chain([first], lines), source, header)
    constant, one, two, has_spinors = _integrals(records, header, source)
    try:
        if has_spinors:
            return molecule_from_spinors(constant, one, two, sum(header.electrons))
        real_orbitals = not (header.lz or header.fourfold)
        (check_electrons if for_active_space else check_size)(one.shape[-1], header.electrons)
        molecule = Molecule(*integrals_by_spin(constant, one, two, real_orbitals), header.electrons)
        if sorted(levels) == [*range(1, molecule.orbitals + 1)]:
            stated = np.array([level for _, level in sorted(levels.items())])
            molecule = replace(molecule, orbital_energies=stated)
        return header.with_stated_occupation(molecule, source)
    except InputError as error:
        raise InputError(f"{source}: {error}") from None


def write_fcidump(molecule: Molecule) -> str:
    """A molecule as the text of an FCIDUMP.

    Complex values are written as two numbers, and spinors with TREL.
    """
    flags = ["ICMPLX=1,"] * molecule.is_complex + ["PERMSYM=4,"] * (not molecule.real_orbitals)
    alpha, beta = molecule.electrons
    if molecule.spinors:
        order = np.argsort(qubit_map(molecule.orbitals, "interleaved"), None)
        core, coulomb = (each[np.ix_(*[order] * each.ndim)] for each in molecule.spinors)
        flags.append("TREL=.TRUE.,")
        molecule = with_one_spin(molecule.constant, core, coulomb, 0)
    elif molecule.restricted and index_kind(molecule.two_body[0], True) != "orbitals":
        flags.append("TREL=.FALSE.,")
    count, restricted = molecule.orbitals, molecule.restricted
    lines = [f"&FCI NORB={count}, NELEC={alpha + beta}, MS2={alpha - beta},"]
    lines += [*["IUHF=1,"] * (not restricted), *flags, "&END"]

    def written(value: complex) -> str:
        return f"{value.real!r} {value.imag!r}" if molecule.is_complex else repr(value)

    lower = [(p, q) for p in range(count) for q in range(p + 1)]
    pairs = lower if molecule.real_orbitals else list(product(range(count), range(count)))
    separator = [] if restricted else [f"{written(0.0)} 0 0 0 0"]
    for spins in (0,) if restricted else (0, 2, 1):
        for place, (p, q) in enumerate(pairs):
            for r, s in pairs if spins == 1 else pairs[: place + 1]:
                if value := molecule.two_body[spins, p, q, r, s].item():
                    lines.append(f"{written(value)} {p + 1} {q + 1} {r + 1} {s + 1}")
        lines += separator
    for one in molecule.one_body[: 2 - restricted].tolist():
        lines += [f"{written(one[p][q])} {p + 1} {q + 1} 0 0" for p, q in lower] + separator
    return "\n".join([*lines, f"{written(molecule.constant)} 0 0 0 0\n"])


def _unwrapped(body: str, first_line: int) -> Iterator[_Line]:
    """Fortran's list-directed output goes on in the next line where a record is too long."""
    body = _SPLIT_PAIR.sub(r"\1 \2\n", body).translate(_PUNCTUATION)
    start, record = first_line, list[str]()
    for number, line in enumerate(body.split("\n"), first_line):
        words = line.split()
        if record and len(words) < 5 and all(map(str.isdigit, words)):
            record += words
        else:
            yield from [(start, record)] * bool(record)
            start, record = number, words
    yield start, record


def _records(
    lines: Iterable[_Line], source: str, header: FcidumpHeader
) -> tuple[list[_Record], dict[int, float]]:
    """The integrals, and the orbital energies. Beta orbitals may be numbered from NORB + 1."""
    records, levels, count = [], {}, header.orbitals
    may_follow = 2 * count <= _MOST_INDICES and not header.spinors
    index_of = {str(index): index for index in range(count * (1 + may_follow) + 1)}
    lz = [0, *header.lz * 2]
    for number, words in lines:
        if not words:
            continue
        try:
            is_pair = header.complex and len(words) == 6
            p, q, r, s = indices = [index_of.get(word, -1) for word in ["", "", "", *words][-4:]]
            spins_differ = (q and (p > count) != (q > count)) or (r > count) != (s > count)
            if len(words) != 5 + is_pair or -1 in indices or spins_differ:
                raise InputError(
                    f"expected a {'complex' if header.complex else 'real'} value and four orbitals "
                    f"from 0 to NORB={count}, but found {' '.join(words)[:80]!r}"
                )
            value = complex(*map(parse_float, words[:2])) if is_pair else parse_float(words[0])
            if p and not (q or r or s):
                levels[p] = value.real
                continue
            if bool(p) != bool(q) or bool(r) != bool(s) or (r and not p):
                raise InputError(f"the indices {p} {q} {r} {s} name no kind of integral")
            if not header.lz or lz[p] + lz[r] == lz[q] + lz[s]:
                records.append((number, (p, q, r, s), value))
            elif abs(value) > SYMMETRY_TOLERANCE:
                raise InputError(f"the integral {p} {q} {r} {s} does not conserve Lz (SYMLZ)")
        except InputError as error:
            raise located(source, number, error) from None
    return records, levels


def _integrals(
    records: list[_Record], header: FcidumpHeader, source: str
) -> tuple[float, Numbers, Numbers, bool]:
    """The constant, the one- and two-body integrals, and whether those are over spinors.

    Unrestricted integrals have spin axes.
    """
    ends = [place + 1 for place, (_, indices, _) in enumerate(records) if indices == _CONSTANT]
    if not ends:
        raise InputError(
            f"{source} has no record 'E 0 0 0 0' for the constant (the core energy), so it may be "
            "cut short. If it is whole and has no constant, add the line '0.0 0 0 0 0'"
        )
    unit = unit_of(np.abs([value for _, indices, value in records if indices != _CONSTANT]))
    if header.unrestricted and len(ends) > 1 and not header.spinors:
        sections = [records[a:b] for a, b in pairwise([0, *ends, len(records)])]
        return *_molpro_unrestricted(sections, header, source, unit), False
    if ends[-1] != len(records) and not any(p and not r for _, (p, _, r, _), _ in records):
        raise InputError(f"{source} has no one-electron integrals, so it seems to be cut short")
    table = _table(records, header, source, unit)
    constant, one, two = table[_CONSTANT], table[1:, 1:, 0, 0], table[1:, 1:, 1:, 1:]
    if header.spinors:
        return constant, one, two, True
    if len(one) > header.orbitals:
        if not one[header.orbitals :].any():
            number = next(k for k, indices, _ in records if max(indices) > header.orbitals)
            cause = "but the file has no one-electron integrals of such beta orbitals"
            raise located(source, number, f"an orbital is above NORB={header.orbitals}, {cause}")
        kind = "spinors"
    else:
        kind = "orbitals" if header.states_spinors else index_kind(two, header.fourfold)
    if kind == "spinors" or header.unrestricted:
        given = np.array([indices for _, indices, _ in records if indices[2]], int).reshape(-1, 4)
        if parts := spin_blocks(one, two, given - 1, len(one) == header.orbitals, source):
            return constant, *parts, False
        if kind != "spinors" and not header.complex:
            raise _unknown_layout(source)
        log.info("Each index of %s is a spinor, which holds one electron.", source)
        return constant, one, two, True
    if kind == "either":
        raise InputError(
            f"{source} has orbitals that repel alike and have no exchange, as the two spinors of a "
            "Kramers pair do. Add TREL=.TRUE. to its header if an index holds one electron, and "
            "TREL=.FALSE. if it holds two"
        )
    return constant, one, two, False


def _molpro_unrestricted(
    sections: list[list[_Record]], header: FcidumpHeader, source: str, unit: float
) -> tuple[float, Numbers, Numbers]:
    """Each section ends in a zero record, and the last one is the constant alone."""
    kinds = [{sum(map(bool, indices)) for _, indices, _ in section} for section in sections]
    expected = [{4, 0}] * 3 + [{2, 0}] * 2 + [{0}, set()]
    highest = max(max(indices) for section in sections for _, indices, _ in section)
    fits = len(kinds) == len(expected) and all(map(set.issubset, kinds, expected))
    if not fits or highest > header.orbitals:
        raise _unknown_layout(source)
    aa, bb, ab, a, b, last = (
        _table(section, header, source, unit, same_spin=place != 2)
        for place, section in enumerate(sections[:-1])
    )
    two = np.array([aa, ab, bb])[:, 1:, 1:, 1:, 1:]
    return last[_CONSTANT], np.array([a, b])[:, 1:, 1:, 0, 0], two


def _unknown_layout(source: str) -> InputError:
    return InputError(
        f"{source} is marked UHF but is neither in Molpro's layout (aa, bb, ab, a and b integrals, "
        "each ended by a zero record, then the constant) nor over spin orbitals that alternate or "
        "have all alpha ones first"
    )


def _table(
    records: list[_Record], header: FcidumpHeader, source: str, unit: float, same_spin: bool = True
) -> Numbers:
    """Each value at all index orders that are equivalent. The first record of an integral holds."""
    first: dict[_Indices, _Record] = {}
    rounding = 0.0
    for record in records:
        number, indices, value = record
        orders = _equivalent_orders(indices, header.fourfold, same_spin)
        _, earlier_indices, earlier = first.setdefault(max(orders), record)
        earlier = earlier.conjugate() if orders.index(earlier_indices) % 2 else earlier
        rounding = max(rounding, difference := abs(value - earlier))
        limit = SYMMETRY_TOLERANCE if indices == earlier_indices else LARGEST_ROUNDING
        if difference > limit * (1 if indices == _CONSTANT else unit):
            cause = InputError(
                f"the integral {' '.join(map(str, indices))} was given before as {earlier}; "
                "unrestricted files need IUHF=1, and complex orbitals, whose integrals have only "
                "fourfold symmetry, need SYMLZ or PERMSYM=4"
            )
            raise located(source, number, cause)
    if rounding > SYMMETRY_TOLERANCE * unit:
        log.warning("warning: two records of one integral in %s differ by %.1e.", source, rounding)
    columns = tuple(np.array([indices for _, indices, _ in first.values()]).T)
    values = np.array([value for _, _, value in first.values()])
    copies = 1 + (np.max(columns) > header.orbitals)
    table = np.zeros((copies * header.orbitals + 1,) * 4, values.dtype)
    for place, order in enumerate(_equivalent_orders(columns, header.fourfold, same_spin)):
        table[order] = values.conj() if place % 2 else values
    if np.abs(table[columns] - values).max() > LARGEST_ROUNDING * unit:
        raise InputError(f"{source} is not Hermitian: an integral that must be real is complex")
    if header.lz:
        # Two orders that both conserve Lz are equal, as for real orbitals. The others vanish.
        change = np.subtract.outer(*[[0, *header.lz * copies]] * 2)
        table[np.add.outer(change, change) != 0] = 0
    return table


def _equivalent_orders(indices: _Indices, fourfold: bool, same_spin: bool) -> list[_Indices]:
    """Every second one has the complex conjugate."""
    p, q, r, s = indices
    orders = [(p, q, r, s), (q, p, s, r)] + [(q, p, r, s), (p, q, s, r)] * (not fourfold)
    return orders + [(r, s, p, q) for p, q, r, s in orders] * same_spin
