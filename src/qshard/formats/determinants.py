"""Checks determinants with coefficients, from a file or from Python, and puts them on qubits."""

import cmath
import math
import re
from collections.abc import Iterable, Iterator, Mapping
from numbers import Integral
from operator import index
from os import PathLike
from typing import Any, TypeAlias

import numpy as np

from qshard.arrays import Ints
from qshard.chemistry.determinants import Determinants, interleaving_signs
from qshard.chemistry.molecule import SpinOrder, qubit_map
from qshard.errors import InputError
from qshard.formats.determinant_text import (
    DeterminantList,
    GivenDeterminant,
    Spelling,
    parse_determinants,
)
from qshard.formats.text import log, read_text
from qshard.numerics.bit_tables import deposit_bits
from qshard.paths import FilePath
from qshard.units import counted

DeterminantsLike: TypeAlias = FilePath | Mapping[Any, complex] | Iterable[Any]
"""A file, a mapping such as {"2200": 0.9, "2020": -0.3}, or the result of PySCF's `large_ci`."""

MOST_DETERMINANTS = 100_000
_LEAST_WEIGHT, _MOST_WEIGHT, _ROUNDING = 0.5, 1.01, 1e-12
_FILLED_FROM_THE_LEFT = re.compile("(11+0+)?1+0+")
_SPINS = {"0": (0, 0), "u": (1, 0), "a": (1, 0), "d": (0, 1), "b": (0, 1), "2": (1, 1)}


class _ListedQubits(str):
    """The digits of qubits that were listed from qubit 0, and so have only one order."""


def load_determinants(
    source: DeterminantsLike, qubits: int, spin_order: SpinOrder, orbitals: int | None = None
) -> Determinants:
    """They are normalised, and have the signs of basis states in this spin order.

    A molecule's `orbitals` may take fewer than all the `qubits`.
    """
    if isinstance(source, str | PathLike):
        listing = parse_determinants(read_text(source), source)
    else:
        listing = DeterminantList(list(_rows_of(source)))
    rows = listing.rows
    if not 0 < len(rows) <= MOST_DETERMINANTS:
        raise InputError(f"a start has 1 to {MOST_DETERMINANTS:,} determinants, not {len(rows):,}")
    masks = _checked_masks(listing, qubits)
    amplitudes = np.array([row.coefficient for row in rows]) * (1 / math.sqrt(_weight(rows)))
    _refuse_other_meanings(listing)
    states = masks[:, 0]
    if masks.shape[1] == 2:
        count = min(orbitals or qubits, qubits // 2)
        if (masks >> count).any():
            raise InputError(f"a determinant fills an orbital beyond the molecule's {count}")
        up, down = qubit_map(count, spin_order).tolist()
        states = deposit_bits(masks[:, 0], up) | deposit_bits(masks[:, 1], down)
        if listing.is_interleaved != (spin_order == "interleaved"):
            amplitudes *= interleaving_signs(masks[:, 0], masks[:, 1], count)
    weights = np.square(amplitudes.real) + np.square(amplitudes.imag)
    order = np.lexsort((states, -weights.round(9)))
    order = order[weights[order] > 0]
    parts = states[order], amplitudes.real[order] + 0.0, amplitudes.imag[order] + 0.0
    return Determinants(*(tuple(each.tolist()) for each in parts))


def _rows_of(source: Any) -> Iterator[GivenDeterminant]:
    if not isinstance(source, Iterable) or isinstance(source, np.ndarray):
        raise InputError(
            "give determinants as a file, as a mapping such as {'2200': 0.9, '2020': -0.3}, or as "
            f"PySCF's large_ci lists them, not as a {type(source).__name__}"
        )
    for number, entry in enumerate(source.items() if isinstance(source, Mapping) else source):
        try:
            first, *others = entry
            key, value = (others, first) if len(others) == 2 else (first, *others)
            if not cmath.isfinite(value):
                raise TypeError
            yield GivenDeterminant(f"determinant {number}", _spelling(key), complex(value))
        except (TypeError, ValueError):
            raise InputError(
                f"determinant {number}: expected a determinant and a finite coefficient, or a "
                f"coefficient and two strings, not {entry!r:.60}"
            ) from None


def _spelling(key: Any) -> Spelling:
    """A whole number is a binary string, and a sequence of more than two lists qubits from 0."""
    if isinstance(key, str):
        return tuple(key.lower().split())
    if isinstance(key, Integral):
        return (bin(key),)
    if len(key) != 2:
        return (_ListedQubits("".join({0: "0", 1: "1"}.get(bit, "?") for bit in key)[::-1]),)
    return tuple(
        "".join(_spelling(each)) if isinstance(each, str | Integral) else [*map(index, each)]  # type: ignore[arg-type]
        for each in key
    )


def _checked_masks(listing: DeterminantList, qubits: int) -> Ints:
    """A row for each determinant: its qubits, or else its up orbitals and its down orbitals."""
    seen: dict[tuple[int, ...], str] = {}
    for place, determinant, _ in listing.rows:
        try:
            masks = _masks(determinant, qubits, listing.is_reversed)
            first = next(iter(seen), masks)
            if masks in seen:
                raise InputError(f"this determinant is given twice; see {seen[masks]}")
            if len(masks) != len(first):
                raise InputError("give all determinants by their orbitals, or all by their qubits")
            if _electrons(masks) != _electrons(first):
                raise InputError(
                    f"this determinant has {_electrons(masks)} electrons, and the first has "
                    f"{_electrons(first)}; all must have the same"
                )
        except InputError as error:
            raise InputError(f"{place}: {error}") from None
        seen[masks] = place
    return np.array(list(seen), np.int64)


def _electrons(masks: tuple[int, ...]) -> str:
    return "+".join(str(mask.bit_count()) for mask in masks)


def _masks(determinant: Spelling, qubits: int, is_reversed: bool) -> tuple[int, ...]:
    if len(determinant) not in (1, 2):
        raise InputError("a determinant is one string, or one for each spin")
    text, orbitals = determinant[0], qubits // 2
    is_occupation = len(determinant) == 1 and set(text) <= _SPINS.keys()
    if is_occupation and (len(text) == orbitals or set(text) - set("0b")):
        _require_width(text, orbitals, "orbital")
        up, down = zip(*(_SPINS[str(letter)] for letter in text), strict=True)
        return tuple(sum(bit << k for k, bit in enumerate(spin)) for spin in (up, down))
    width, unit = (qubits, "qubit") if len(determinant) == 1 else (orbitals, "orbital")
    return tuple(_mask(each, width, unit, is_reversed) for each in determinant)


def _mask(given: str | list[int], width: int, unit: str, is_reversed: bool) -> int:
    if not isinstance(given, str):
        if given != sorted(set(given)) or not all(0 <= each < width for each in given):
            raise InputError(f"{given} is not a rising list of orbitals from 0 to {width - 1}")
        return sum(1 << each for each in given)
    digits = given.removeprefix("0b")
    if not digits or digits.strip("01"):
        raise InputError(f"{given[:60]!r} is not a determinant such as 2ab0, 0b0111 or 0111")
    if digits == given:
        _require_width(given, width, unit)
    mask = int(digits[::-1] if is_reversed and digits == given else digits, 2)
    if mask >> width:
        raise InputError(
            f"{given} fills {unit} {mask.bit_length() - 1}, but the last is {width - 1}"
        )
    return mask


def _require_width(text: str | list[int], width: int, unit: str) -> None:
    if len(text) != width:
        raise InputError(
            f"{text!s:.60} has {counted(len(text), unit)}, and the circuit has {width}; "
            f"write every {unit}, with its zeros"
        )


def _weight(rows: list[GivenDeterminant]) -> float:
    parts = (part for row in rows for part in (row.coefficient.real, row.coefficient.imag))
    weight = math.fsum(min(part * part, 1e200) for part in parts)
    if not _LEAST_WEIGHT * (1 - _ROUNDING) <= weight <= _MOST_WEIGHT:
        raise InputError(
            f"the squares of the determinants' coefficients add up to {weight:.6g}, and must to "
            f"between {_LEAST_WEIGHT} and 1. Give amplitudes, not weights, or normalise them"
        )
    scaled = "" if abs(weight - 1) <= _ROUNDING else f", normalised from a weight of {weight:.10g}"
    log.info("The start has %s%s.", counted(len(rows), "determinant"), scaled)
    return weight


def _refuse_other_meanings(listing: DeterminantList) -> None:
    """Refuse what other programs write for spin couplings, or with orbital 0 on the left."""
    texts = [row.determinant[0] for row in listing.rows if isinstance(row.determinant[0], str)]
    if any("d" in text for text in texts) and all(map(_could_be_coupling, texts)):
        raise InputError(
            "u and d may be the spins of determinants, or the couplings of configuration state "
            "functions. Write a and b for spins, and expand couplings into determinants"
        )
    largest = max(abs(row.coefficient) for row in listing.rows)
    heaviest = [row for row in listing.rows if abs(row.coefficient) == largest]
    has_order = listing.is_reversed or isinstance(heaviest[0].determinant[0], _ListedQubits)
    if not has_order and all(
        _FILLED_FROM_THE_LEFT.fullmatch(str(row.determinant[0])) for row in heaviest
    ):
        place, (digits, *_), _ = heaviest[0]
        raise InputError(
            f"{place}: {digits} fills the highest orbitals if its last digit is orbital or qubit "
            f"0, and the lowest if its first is. Write 0b{digits} for the former. For the latter, "
            "reverse the digits, or give a file the line 'orbital 0 first'"
        )


def _could_be_coupling(text: str) -> bool:
    """In a genealogical coupling, the spin never falls below 0."""
    return all(text[:end].count("u") >= text[:end].count("d") for end in range(1, len(text) + 1))
