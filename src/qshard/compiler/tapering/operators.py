"""Operators on the stored qubits, by the rule that `circuits` gives for one string."""

import numpy as np
from msgspec.structs import replace

from qshard.arithmetic.terms import Terms
from qshard.arrays import Ints
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.numerics.bit_tables import bit_counts, extract_bits, parities
from qshard.state.layout import Shape
from qshard.state.tapering import stored_qubits


def with_tapered_operators(problem: Problem, shape: Shape) -> Problem:
    hamiltonian = problem.hamiltonian and _keeping(problem.hamiltonian, shape)
    observables = tuple(_keeping(each, shape) for each in problem.observables)
    return replace(problem, hamiltonian=hamiltonian, observables=observables)


def leaving_terms(operator: PauliSum, shape: Shape) -> Terms | None:
    """Those that change parities. Above the axes, `x` has a bit for each parity that it changes.

    Terms that agree in those bits make a part of H psi that is orthogonal to all others. Without
    the bits, they make a vector of the same length from the stored state.
    """
    changed, powers, x, z = _reduced(operator, shape)
    imaginary = (powers & 1) * shape.imaginary_mask
    coefficients = operator.coefficients * (1 - (powers & 2))
    terms = Terms(x | imaginary | changed << shape.axes, z | imaginary, coefficients)
    return terms[changed != 0].sorted() if changed.any() else None


def tapered_correlators(rows: Ints, shape: Shape) -> Ints:
    """From rows of x, z, fixed, pattern and a sign's parity, for parities of Z alone.

    Two more rows say which of the given correlators each is a part of, and how often it is halved.
    A test of a tapered qubit's value is (1 + Z) / 2 or (1 - Z) / 2.
    """
    numbers = np.arange(rows.shape[1])
    rows = np.vstack([rows, numbers, np.zeros_like(numbers)])
    for each in shape.tapering:
        assert not each.x
        bit, rows = 1 << each.qubit, rows[:, parities(rows[0] & each.z) == 0]
        is_tested = rows[2] & bit != 0
        rows[6] += is_tested
        with_z = rows[:, is_tested]
        with_z[1] ^= bit
        with_z[4] ^= with_z[3] & bit != 0
        rows = np.hstack([rows, with_z])
        reads = rows[1] >> each.qubit & 1
        rows[1] ^= reads * each.z
        rows[4] ^= reads & each.negative
    rows[:4] = extract_bits(rows[:4], stored_qubits(shape.tapering, shape.qubits))
    rows[4] ^= parities(rows[1] & rows[3])
    rows[1] &= ~rows[2]
    return rows


def _keeping(operator: PauliSum, shape: Shape) -> PauliSum:
    """Terms that change a parity have the mean 0, and add nothing to a derivative."""
    changed, powers, x, z = _reduced(operator, shape)
    coefficients = operator.coefficients * (1 - ((powers - bit_counts(x & z)) & 2))
    kept = changed == 0
    return PauliSum.from_masks(x[kept], z[kept], coefficients[kept], operator.constant)


def _reduced(operator: PauliSum, shape: Shape) -> tuple[Ints, Ints, Ints, Ints]:
    """The parities that each term changes, and the term as i^power X^x Z^z on the axes."""
    x, z = operator.x, operator.z
    changed, powers = np.zeros_like(x), bit_counts(x & z)
    for number, each in enumerate(shape.tapering):
        changed |= parities(x & each.z ^ z & each.x) << number
        needs = (x if each.x else z) >> each.qubit & 1
        powers += needs * (each.power + 2 * parities(z & each.x))
        x, z = x ^ needs * each.x, z ^ needs * each.z
    kept = stored_qubits(shape.tapering, shape.qubits)
    return changed, powers, extract_bits(x, kept), extract_bits(z, kept)
