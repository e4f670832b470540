"""Rounding does not add up one way over the stretches of a long evolution."""

from fractions import Fraction

import numpy as np
import pytest

import qshard
from qshard.numerics.chebyshev import invertible_width

ANGLES = 0.2 + 0.05 * np.arange(3)


def spins():
    builder = qshard.CircuitBuilder(3)
    for qubit, angle in enumerate(ANGLES):
        builder.ry(float(angle), qubit)
    return builder.build()


def total(letter, size=1.0):
    return qshard.PauliSum.from_terms([(size, f"{letter}{qubit}") for qubit in range(3)])


def test_conserved_and_turning_means_keep_their_digits(cluster):
    """A hundred times as long, errors of this size would still be within the promise."""
    bonds = [(1.0, f"{letter}{k} {letter}{k + 1}") for k in range(2) for letter in "XYZ"]
    chain, times = qshard.PauliSum.from_terms(bonds) + total("Z", -17.0), 0.5 * np.arange(1, 121)
    found = qshard.evolve(spins(), chain, times, {"x": total("X")}, cluster=cluster)
    energy = np.cos(np.diff(ANGLES)).sum() - 17 * np.cos(ANGLES).sum()
    assert found.energies == pytest.approx(energy, abs=2e-13, rel=0)
    turning = np.sin(ANGLES).sum() * np.cos(34 * times)
    assert found.values["x"] == pytest.approx(turning, abs=2e-13, rel=0)


def test_a_large_constant_turns_the_overlap_by_all_its_digits(cluster):
    constant, time = -123456789.1, 1.1
    operator = qshard.PauliSum.from_terms([(constant, ""), (1.0, "Z0")])
    found = qshard.evolve(qshard.CircuitBuilder(3).build(), operator, [time], cluster=cluster)
    phase = -Fraction(time) * (Fraction(constant) + 1)
    wanted = np.exp(1j * float(phase)) * np.exp(1j * float(phase - Fraction(float(phase))))
    assert found.overlaps[0] == pytest.approx(wanted, abs=1e-12, rel=0)


@pytest.mark.parametrize("least", [3.0, 46.625, 1e-7, 777 * 2.0**20])
def test_a_width_times_its_reciprocal_is_one(least):
    width = invertible_width(least)
    assert least <= width < 1.001 * least
    assert abs(Fraction(width) * Fraction(1 / width) - 1) < 1e-18


def test_terms_below_the_last_digit_count_in_each_of_many_rows(cluster):
    """At this spacing, the series' ninth term is 7e-17."""
    operator = qshard.PauliSum.from_terms([(1.1, "Z0"), (0.3, "Z1"), (0.07, "Z0 Z2")])
    start, times = qshard.CircuitBuilder(3).h(0).h(1).h(2).build(), np.arange(1, 501) / 22
    observed = {"x": qshard.PauliSum.from_terms([(1e4, "X0")])}
    found = qshard.evolve(start, operator, times, observed, ranks=1, cluster=cluster)
    twice = 2 * times.astype(np.longdouble)
    wanted = 1e4 * np.cos(1.1 * twice) * np.cos(0.07 * twice)
    assert abs(found.values["x"] - wanted).max() < 1e-10
