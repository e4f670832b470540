"""Find the terms that move one or two electrons and keep the count of each spin.

Qubits are read as Jordan-Wigner modes. The test is on the coefficients themselves, so an
operator needs no label, and whatever fails it stays a Pauli term.
"""

from functools import reduce

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from qshard.arithmetic.terms import PAIR_PATTERNS, Doubles, Hops, Moves, Terms
from qshard.arrays import Floats, Ints
from qshard.numerics.bit_tables import bit_counts
from qshard.state.layout import Shape, mask_of, members_of

_RESIDUE_BUDGET = 4e-13
"""For each kind of clean-up."""
_NEGLIGIBLE = 1e-15
"""Both are in the unit that `Rules` give an operator."""


class Excitations(Struct, frozen=True, eq=False):
    """An operator split into doubles, hops, other Pauli terms, and the norm of what was dropped."""

    spin_up: int
    """The modes of one spin."""
    parts: tuple[Moves, ...]
    """The real part, and the imaginary part if there is one."""
    rest: Terms
    cleanup: float

    @property
    def doubles(self) -> Doubles:
        """Those of both parts."""
        return reduce(Doubles.joined, (part.doubles for part in self.parts))

    @property
    def flips(self) -> Ints:
        """Of the doubles and hops of both parts."""
        return np.concatenate([self.doubles.x, *(part.hops.x for part in self.parts)])

    @property
    def spins(self) -> list[int]:
        """The modes of each spin that an excitation moves or depends on, the larger set first."""
        modes = int(np.bitwise_or.reduce(self.flips))
        for part in self.parts:
            modes |= mask_of(np.flatnonzero(part.hops.amplitudes[:, :-1].any(axis=0)).tolist())
        return sorted([modes & self.spin_up, modes & ~self.spin_up], key=int.bit_count)[::-1]


def jordan_wigner_string(flips: Ints) -> Ints:
    """The modes that have an odd number of the flipped ones above them, and are not flipped."""
    string = flips >> 1
    for shift in 1, 2, 4, 8, 16, 32:
        string = string ^ (string >> shift)
    return string & ~flips


def lowest_members(masks: Ints, count: int) -> Ints:
    """A row of one-bit masks for each mask, lowest first, and zeros when it has no more."""
    columns = []
    for _ in range(count):
        columns.append(masks & -masks)
        masks = masks & (masks - 1)
    return np.stack(columns, axis=1)


def has_fermion_shape(terms: Terms) -> NDArray[np.bool_]:
    weights, extra_z = bit_counts(terms.x), bit_counts(_extra_z(terms))
    shaped: NDArray[np.bool_] = ((weights == 4) & (extra_z == 0)) | (
        (weights == 2) & (extra_z <= 1)
    )
    return shaped


def inverted_modes(terms: Terms) -> int:
    """The modes in which 0 stands for an electron. Most of their doubles seem to lose one."""
    _, _, members, tables = _tabulate(terms[has_fermion_shape(terms) & (bit_counts(terms.x) == 4)])
    x = members.sum(axis=1)
    odd = bit_counts(np.abs(tables).argmax(axis=1)) & 1
    modes = members_of(int(np.bitwise_or.reduce(x)))
    return mask_of(mode for mode in modes if (2 * odd - 1)[(x >> mode) & 1 == 1].sum() > 0)


def find_excitations(
    terms: Terms, shape: Shape, spin_choices: list[int], unit: float = 1.0, projects: bool = False
) -> Excitations:
    """Split the terms, under the choice of spins for which most of them qualify.

    The choice 0 gives all modes one spin, so that only the total count must be kept.
    If it `projects`, an excitation's elements that change a count are left out, however large.
    """
    imaginary = shape.imaginary_mask
    real = _find_part(terms[terms.x & imaginary == 0], shape, spin_choices, unit, projects)
    odd = terms[terms.x & imaginary != 0]
    if not len(odd):
        return real
    found = _find_part(_toggled(odd, imaginary), shape, [real.spin_up], unit, projects)
    rest = real.rest.joined(_toggled(found.rest, imaginary))
    parts = *real.parts, *filter(len, found.parts)
    return Excitations(real.spin_up, parts, rest, real.cleanup + found.cleanup)


def _toggled(terms: Terms, imaginary_mask: int) -> Terms:
    """Takes out the factor i, which is XZ on the imaginary axis, or puts it back."""
    return Terms(terms.x ^ imaginary_mask, terms.z ^ imaginary_mask, terms.coefficients)


def _find_part(
    terms: Terms, shape: Shape, spin_choices: list[int], unit: float, projects: bool
) -> Excitations:
    chosen = np.flatnonzero(has_fermion_shape(terms))
    watched, group, members, tables = _tabulate(terms[chosen])
    x = members.sum(axis=1)
    options = [(_conserving(members, spins), spins) for spins in spin_choices]
    allowed, spin_up = max(options, key=lambda option: _clean(tables, option[0], unit)[0].sum())
    accepted, residue = _clean(tables, allowed, unit)
    tables, accepted = np.where(allowed, tables, 0.0), accepted | projects
    negligible, dropped = _within_budget(np.abs(tables).max(axis=1, initial=0.0), _NEGLIGIBLE, unit)
    taken = np.zeros(len(terms), bool)
    taken[chosen] = accepted[group]
    kept = accepted & ~negligible
    double, hop = kept & (bit_counts(x) == 4), kept & (bit_counts(x) == 2)
    hop_x, row = np.unique(x[hop], return_inverse=True)
    amplitudes = np.zeros((len(hop_x), shape.axes + 1))
    amplitudes[row, watched[hop] - 1] = tables[hop, 1]
    doubles = Doubles(x[double], np.ascontiguousarray(tables[double][:, PAIR_PATTERNS]))
    hops, rest = _with_diagonal(Hops(hop_x, amplitudes), terms[~taken])
    return Excitations(spin_up, (Moves(doubles, hops),), rest, residue + dropped)


def remove_residue(values: Floats, unit: float) -> float:
    """Set the rounding residues among the values to zero, and return the sum of their sizes."""
    present = np.flatnonzero(values != 0)
    small = present[np.abs(values.flat[present]) <= _NEGLIGIBLE * unit]
    negligible, dropped = _within_budget(np.abs(values.flat[small]), _NEGLIGIBLE, unit)
    values.flat[small[negligible]] = 0.0
    return dropped


def usual_spins(terms: Terms) -> list[int]:
    """Interleaved, and blocked with the border at or near the middle."""
    width = int(np.bitwise_or.reduce(terms.x | terms.z)).bit_length()
    middle = range(max(1, width // 2 - 2), width // 2 + 3)
    borders = sorted(middle, key=lambda border: abs(2 * border - width))
    return [0x5555_5555_5555_5555, *((1 << border) - 1 for border in borders if border < width)]


def _with_diagonal(hops: Hops, terms: Terms) -> tuple[Hops, Terms]:
    """Turn terms of one or two Z into hops, which saves them a pass of their own."""
    hopping = terms.z & np.bitwise_or.reduce(hops.x)
    chosen = (terms.x == 0) & (bit_counts(terms.z) <= 2) & (hopping != 0)
    diagonal, mode = terms[chosen], (hopping & -hopping)[chosen]
    modes, row = np.unique(mode, return_inverse=True)
    amplitudes = np.zeros((len(modes), hops.amplitudes.shape[1]))
    amplitudes[row, _place(diagonal.z ^ mode) - 1] = diagonal.coefficients
    return hops.joined(Hops(modes, amplitudes)), terms[~chosen]


def _place(single_bits: Ints) -> Ints:
    """k + 1 for bit k, and 0 for none."""
    return np.where(single_bits == 0, 0, bit_counts(single_bits - 1) + 1)


def _extra_z(terms: Terms) -> Ints:
    """Where a term's Z differ from its Jordan-Wigner string, outside the modes that it flips."""
    return (terms.z & ~terms.x) ^ jordan_wigner_string(terms.x)


def _tabulate(terms: Terms) -> tuple[Ints, Ints, Ints, Floats]:
    """Group terms by flip and watched mode.

    It gives the `_place` of each group's watched mode, each term's group, each group's flipped
    modes, and its matrix element for every occupation of those.
    """
    flips, flip_of = np.unique(terms.x, return_inverse=True)
    keys, group = np.unique((flip_of << 6) | _place(_extra_z(terms)), return_inverse=True)
    members = lowest_members(flips[keys >> 6], 4)
    tables = np.zeros((len(members), 2, 2, 2, 2))
    own = (terms.z[:, None] & members[group] != 0).astype(np.int64)
    tables[group, own[:, 3], own[:, 2], own[:, 1], own[:, 0]] = terms.coefficients
    for axis in 4, 3, 2, 1:
        empty, full = tables.take(0, axis), tables.take(1, axis)
        tables = np.stack([empty + full, empty - full], axis)
    return keys & 63, group, members, tables.reshape(-1, 16)


def _conserving(members: Ints, spin_up: int) -> NDArray[np.bool_]:
    """The occupations at which a flip keeps both electron counts."""
    changes = 1 - 2 * ((np.arange(16) >> np.arange(4)[:, None]) & 1)
    allowed = np.ones((len(members), 16), bool)
    for spin in spin_up, ~spin_up:
        allowed &= (members & spin != 0).astype(np.int64) @ changes == 0
    return allowed


def _clean(
    tables: Floats, allowed: NDArray[np.bool_], unit: float
) -> tuple[NDArray[np.bool_], float]:
    """The groups that conserve electrons but for a residue, and the sum of those residues."""
    residues = np.where(allowed, 0.0, np.abs(tables)).max(axis=1, initial=0.0)
    return _within_budget(residues, _RESIDUE_BUDGET, unit)


def _within_budget(norms: Floats, largest: float, unit: float) -> tuple[NDArray[np.bool_], float]:
    order = np.argsort(norms, kind="stable")
    totals = np.cumsum(norms[order])
    fits = (totals <= _RESIDUE_BUDGET * unit) & (norms[order] <= largest * unit)
    chosen = np.zeros(len(norms), bool)
    chosen[order] = fits
    return chosen, float(totals[fits].max(initial=0.0))
