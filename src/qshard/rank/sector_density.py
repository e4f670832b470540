"""Density matrices of a sector, of psi or between lam and psi, bit-identical in any placement."""

import math
from functools import cache, partial
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from qshard.arrays import Floats, Ints
from qshard.compiler.sector.density import plan_density
from qshard.errors import CorruptionError
from qshard.kernels.sector.density import LOWER_BITS, SQUARE_BITS, UPPER_BITS, add_squares
from qshard.kernels.team import Team, allocate
from qshard.numerics.bit_tables import deposit_bits
from qshard.numerics.exact import zero_sums
from qshard.numerics.known_answers import require_answer
from qshard.optimizers.method import Total, alone, weighted_sum
from qshard.placement.dealing import deal
from qshard.rank.heavy_cores import heavy_cores
from qshard.rank.state import LocalState
from qshard.state.layout import Shape, members_of
from qshard.state.sector import Sector
from qshard.state.strings import strings
from qshard.sweeps.binding import Binding
from qshard.sweeps.density_totals import DensityTotals, StringScales, check_added
from qshard.sweeps.sector.density import SectorDensitySweep, sides_of
from qshard.sweeps.workspace import Workspace

_LEAST_SQUARE = 1 << (SQUARE_BITS - 36)
"""Added to each string's. It covers rounding, and keeps products on the totals' grid."""
_TEST_ANSWER = 0.4024161913653094


class SpinDensities(NamedTuple):
    """Elements <bra| ... |psi>, in the order of PySCF's `trans_rdm12s`."""

    one: NDArray[Any]
    """For spin up and spin down, <q+ p> at [p, q]."""
    two: NDArray[Any]
    """For up with up, up with down, and down with down, <p+ r+ s q> at [p, q, r, s]."""

    def summed(self) -> tuple[NDArray[Any], NDArray[Any]]:
        """Sum the matrices over spins."""
        up, mixed, down = self.two
        return self.one[0] + self.one[1], (up + down) + (mixed + mixed.transpose(2, 3, 0, 1))


def measure_densities(
    state: LocalState, phase: str, lam_bound: float = 0.0, neglected_share: float = 0.0
) -> SpinDensities:
    """Measure the matrices. The bra is lam if the phase has two vectors, and otherwise psi.

    `lam_bound` is at least the length of lam, and must not depend on the split. With a
    `neglected_share` of psi's weight they are estimates, which take far less time.
    """
    plan, work = state.program.plan, state.work
    require_answer("density matrices", _test_answer(), _TEST_ANSWER, state.mesh.rank)
    vectors, bounds = [work.psi], [1.0]
    if plan.phases[phase].vectors == 2:
        assert work.lam is not None
        vectors, bounds = [work.lam, work.psi], [math.ldexp(1.0, math.frexp(lam_bound)[1]), 1.0]
    measure = partial(state.replay.result_of, list[tuple[Ints, Ints]], _string_squares, state)
    squares = list(map(measure, vectors, bounds))
    work.densities = totals = _empty_totals(
        plan.qubits, plan.shape.real, squares, bounds, neglected_share
    )
    state.keep("scales of a density matrix", (totals.bounds, totals.scales, totals.cores))
    state.run(phase, "hamiltonian")
    work.densities = None
    return _matrices(totals, state.mesh.all_reduce)


@cache
def _test_answer() -> float:
    """Measure between two small made-up vectors, and add up the elements with weights.

    The test of a new machine measures no pool, and nothing else would show a wrong one.
    """
    rows, columns, known = 0xF0, 0x0F, strings(4, 2)
    shape = Shape(8, True, 0, Sector(rows, columns, ((2, 2),)))
    psi, lam = allocate(64), allocate(64)
    psi[:36], lam[:36] = (np.arange(36) ** power % 37 / 37 / 6 - 1 / 13 for power in (2, 5))
    squares = np.full(len(known), 1 << (SQUARE_BITS - 2))
    totals = _empty_totals(
        8, True, [[(known, squares), (known << 4, squares)]] * 2, [1.0, 1.0], 0.0
    )
    work = Workspace(Team(1), psi, lam, 0, psi[:0], zero_sums(0), zero_sums(), _no_stream)
    work.densities, binding = totals, Binding(tuple(range(8)), shape, deal(shape, 1))
    SectorDensitySweep(plan_density(4, shape, 0), binding).run(work)
    return weighted_sum(np.append(*_matrices(totals, alone)), 1.0, 0, alone)


def _no_stream(*_: object, **__: object) -> None:
    raise AssertionError("a density pass reads no other rank's amplitudes")


def _empty_totals(
    qubits: int,
    is_real: bool,
    squares: list[list[tuple[Ints, Ints]]],
    bounds: list[float],
    neglected: float,
) -> DensityTotals:
    leading, orbitals = (len(bounds), 1 if is_real else 2), (qubits // 2,) * 2
    return DensityTotals(
        bounds,
        list(map(_string_scales, squares, bounds)),
        np.zeros((*leading, 2, *orbitals, 2), np.int64),
        np.zeros((*leading, 3, *orbitals, *orbitals, 2), np.int64),
        np.zeros(1, np.int64),
        [heavy_cores(*side, neglected) for side in squares[-1]] if neglected else None,
    )


def _matrices(totals: DensityTotals, over_ranks: Total) -> SpinDensities:
    one = _with_adjoints(over_ranks(totals.one), (1, 0), totals.bounds[0])
    down, up, mixed = _with_adjoints(over_ranks(totals.two), (1, 0, 3, 2), totals.bounds[0])
    check_added(totals.added, totals.one, totals.two)
    two = _antisymmetric(up), mixed, _antisymmetric(down)
    return SpinDensities(one[::-1].transpose(0, 2, 1).copy(), np.stack(two))


def _string_squares(state: LocalState, vector: Floats, bound: float) -> list[tuple[Ints, Ints]]:
    """List the strings of the columns and of the rows, with their squared lengths as integers."""
    shape = state.program.plan.shape
    assert shape.sector
    binding = Binding(state.layout, shape, state.ownership, is_adjoint=False)
    known = [
        _all_strings(side.axes, {pair[1 - on_rows] for pair in binding.format.counts})
        for on_rows, side in enumerate(shape.sides)
    ]
    squares = [np.zeros(len(each), np.int64) for each in known]
    for matrix in state.ownership.matrices_of(state.mesh.rank):
        columns, rows = sides_of(matrix, binding)
        by_row = np.zeros(matrix.height, np.int64)
        by_column = np.zeros((state.team.size, shape.sector.order, matrix.width), np.int64)
        size = matrix.height * matrix.width
        for plane in range(binding.format.planes):
            values = vector[matrix.offset + plane * size :][:size]
            state.scan(add_squares, values, 1 / bound, rows.other_labels, by_row, by_column)
        found = (columns, by_column.sum(axis=0)[columns.labels, columns.offsets]), (rows, by_row)
        for number, (side, added) in enumerate(found):
            squares[number][known[number].searchsorted(side.occupied)] += added
    if squares[0].sum() != squares[1].sum():
        raise CorruptionError("the lengths of a vector's rows and columns are damaged in memory")
    totals = [state.mesh.all_reduce(own) for own in squares]
    if any(total.min() < 0 or total.sum(dtype=float) > 4 << SQUARE_BITS for total in totals):
        raise CorruptionError("the state is damaged: a vector is longer than it can be")
    return list(zip(known, totals, strict=True))


def _string_scales(sides: list[tuple[Ints, Ints]], bound: float) -> list[StringScales]:
    scales = []
    for known, squares in sides:
        exponents = np.frexp(squares + (squares >> 6) + _LEAST_SQUARE)[1] - SQUARE_BITS
        scales.append(StringScales(known, np.ldexp(1 / bound, -exponents // 2)))
    return scales


def _all_strings(axes: int, counts: set[int]) -> Ints:
    found = np.sort(np.concatenate([strings(axes.bit_count(), ones) for ones in counts]))
    return deposit_bits(found, members_of(axes))


def _with_adjoints(totals: Ints, adjoint: tuple[int, ...], unit: float) -> NDArray[Any]:
    """An element that was not measured is the conjugate of its adjoint with bra and ket swapped."""
    indices = np.indices(totals.shape[3:-1], sparse=True)
    differs = sum(indices[axis] != indices[other] for axis, other in enumerate(adjoint)) > 0
    swapped = totals[-1].transpose(0, 1, *(2 + axis for axis in adjoint), -1).copy()
    swapped[1:] *= -1
    upper, lower = np.moveaxis(totals[0] + swapped * np.expand_dims(differs, -1), -1, 0)
    upper, lower = upper + (lower >> LOWER_BITS), lower & ((1 << LOWER_BITS) - 1)
    parts: Floats = (upper + lower / (1 << LOWER_BITS)) * (unit / (1 << UPPER_BITS))
    return parts[0] if len(parts) == 1 else np.stack(tuple(parts), -1).view(complex)[..., 0]


def _antisymmetric(ordered: NDArray[Any]) -> NDArray[Any]:
    """All elements within one spin, from those with p < r and q < s."""
    half: NDArray[Any] = ordered - ordered.transpose(2, 1, 0, 3)
    return np.asarray(half - half.transpose(0, 3, 2, 1))
