"""Where a state can be non-zero, as parity conditions.

Gates whose flips span a subspace keep a basis state inside one coset of it. So an unflipped qubit
has its initial value, and after double excitations alone the excitation level is even.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from qshard.arithmetic.operations import Condition
from qshard.numerics.gf2 import Basis, dot, null_space, restrict, union, units
from qshard.state.layout import Shape
from qshard.state.sector import Sector

_MOST_LABELS = 64


def reached_by(flips: Iterable[int], initial: int, shape: Shape) -> tuple[Condition, ...]:
    """One condition for each unflipped axis, and then others that the storage does not imply."""
    spanned, every = Basis(flips).vectors, (1 << shape.axes) - 1
    flipped = union(spanned)
    unflipped = units(every & ~flipped)
    known = Basis([*unflipped, *stored_parities(shape)])
    others = known.extend(null_space(units(flipped), spanned))
    return tuple((mask, dot(mask, initial)) for mask in (*unflipped, *others))


def fixed_by(conditions: Iterable[Condition]) -> tuple[int, int, list[int]]:
    """The axes that have a condition each, those of them that are 1, and the other masks."""
    fixed, ones, others = 0, 0, []
    for mask, value in conditions:
        if mask & (mask - 1):
            others.append(mask)
        else:
            fixed, ones = fixed | mask, ones | mask * value
    return fixed, ones, others


def reached_share(shape: Shape, conditions: Iterable[Condition]) -> float:
    """Estimate the share of the stored doubles that meet the conditions.

    A parity of several axes is taken to halve it.
    """
    fixed, ones, others = fixed_by(conditions)
    if not (sector := shape.sector):
        return 1 / (1 << (fixed.bit_count() + len(others)))

    states = _rest(sector, fixed, ones).size
    return states / (sector.size << (len(others) + bool(fixed & shape.imaginary_mask)))


def most_reached(shape: Shape, conditions: Iterable[Condition]) -> int:
    """Bound the number of stored doubles that meet all conditions."""
    conditions = list(conditions)
    if not shape.sector:
        return shape.stored_doubles >> len(Basis(mask for mask, _ in conditions).vectors)
    sector, (fixed, ones, _) = shape.sector, fixed_by(conditions)
    for mask, value in conditions:  # A parity of several qubits is one more bit of the labels.
        if mask.bit_count() > 1 and not mask & shape.imaginary_mask and sector.order < _MOST_LABELS:
            bit, labels = sector.order, sector.labels or (0,) * shape.qubits
            labels = tuple(own | bit * (mask >> qubit & 1) for qubit, own in enumerate(labels))
            sector = replace(sector, labels=labels, irrep=sector.irrep | bit * value)
    return _rest(sector, fixed, ones).size << bool(shape.imaginary_mask & ~fixed)


def stored_parities(shape: Shape) -> list[int]:
    """List the parities that are the same for all stored amplitudes."""
    return [*count_parities(sector), *label_parities(sector)] if (sector := shape.sector) else []


def count_parities(sector: Sector) -> list[int]:
    """List the parities that the sector's counts fix."""
    rows, columns = sector.row_axes, sector.column_axes
    choices = (rows, 1, 0), (columns, 0, 1), (rows | columns, 1, 1)
    return [
        mask for mask, a, b in choices if len({(a * k + b * m) % 2 for k, m in sector.counts}) == 1
    ]


def label_parities(sector: Sector) -> list[int]:
    """One for each bit of its labels."""
    return [restrict(bit, sector.labels) for bit in units(sector.order - 1)]


def _rest(sector: Sector, fixed: int, ones: int) -> Sector:
    """Make the sector of the other qubits, if the `fixed` ones have these `ones`."""
    rows, columns = sector.row_axes, sector.column_axes
    up, down = (ones & rows).bit_count(), (ones & columns).bit_count()
    counts = tuple((k - up, m - down) for k, m in sector.counts)
    irrep = sector.irrep ^ sector.label_of(ones)
    return Sector(rows & ~fixed, columns & ~fixed, counts, sector.labels, irrep)
