"""A few excitations that turn one determinant into the leading part of a CI vector."""

import cmath
from typing import NamedTuple, TypeAlias

import numpy as np

from qshard.arrays import Floats, Ints

_Vector: TypeAlias = tuple[Ints, Floats]
"""Determinants in rising order, and their amplitudes."""
_MOST_EXCITATIONS, _MOST_DETERMINANTS = 96, 600
_ORIGINS, _PARTNERS = 4, 32


class Excitation(NamedTuple):
    """exp(amplitude (T - T†)), where T fills the first half of `modes` from the second."""

    modes: tuple[int, ...]
    amplitude: float


def leading_excitations(
    determinants: Ints, amplitudes: Floats, weight: float
) -> tuple[int, list[Excitation]]:
    """A determinant and what to apply to it, for a squared overlap of `weight` if in reach.

    It works backwards: each excitation that is undone raises the sum of the amplitudes' fourth
    powers the most, until one determinant has that weight.
    """
    vector, undone = _largest((determinants, amplitudes)), list[Excitation]()
    while (vector[1] ** 2).max() < weight and len(undone) < _MOST_EXCITATIONS:
        sums = {modes: np.sum(_pairs(vector, modes)[2] ** 4) for modes in _moves(vector)}
        gains = {modes: round(abs(total) - total.real, 9) for modes, total in sums.items()}
        if not any(gains.values()):
            break
        modes = max(gains, key=gains.__getitem__)
        undone.append(Excitation(modes, cmath.phase(sums[modes]) / 4))
        sources, targets, pairs, signs = _pairs(vector, modes)
        pairs = pairs * cmath.exp(-1j * undone[-1].amplitude)
        kept = ~np.isin(vector[0], np.append(sources, targets))
        vector = _largest((
            np.concatenate([vector[0][kept], sources, targets]),
            np.concatenate([vector[1][kept], pairs.real, signs * pairs.imag]),
        ))  # fmt: skip
    return int(vector[0][abs(vector[1]).round(7).argmax()]), undone[::-1]


def _largest(vector: _Vector) -> _Vector:
    determinants, amplitudes = vector
    kept = np.argsort(-abs(amplitudes), kind="stable")[:_MOST_DETERMINANTS]
    kept = kept[abs(amplitudes[kept]) > 1e-6]
    kept = kept[np.argsort(determinants[kept])]
    return determinants[kept], amplitudes[kept]


def _moves(vector: _Vector) -> list[tuple[int, ...]]:
    """The single and double excitations between the largest determinants."""
    ranked = vector[0][np.argsort(-abs(vector[1]).round(7), kind="stable")]
    moves = []
    for old in ranked[:_ORIGINS].tolist():
        near = ranked[np.isin(np.bitwise_count(ranked ^ old), (2, 4))][:_PARTNERS]
        moves += [(*_members(new & ~old), *_members(old & ~new)) for new in near.tolist()]
    return moves


def _pairs(vector: _Vector, modes: tuple[int, ...]) -> tuple[Ints, Ints, np.ndarray, Floats]:
    """The determinants that T takes to others, those others, both amplitudes as one complex
    number, which the excitation turns, and T's signs.
    """
    (determinants, amplitudes), half = vector, len(modes) // 2
    new, old = (sum(1 << k for k in part) for part in (modes[:half], modes[half:]))
    inside = determinants & (new | old)
    sources = np.union1d(determinants[inside == old], determinants[inside == new] ^ new ^ old)
    targets, signs = sources, np.ones(len(sources))
    for mode in (*modes[half:], *reversed(modes[:half])):
        signs[np.bitwise_count(targets & ((1 << mode) - 1)) % 2 == 1] *= -1
        targets = targets ^ (1 << mode)

    def at(wanted: Ints) -> Floats:
        places = determinants.searchsorted(wanted) % len(determinants)
        return np.where(determinants[places] == wanted, amplitudes[places], 0.0)

    return sources, targets, at(sources) + 1j * signs * at(targets), signs


def _members(mask: int) -> list[int]:
    return [k for k in range(mask.bit_length()) if mask >> k & 1]
