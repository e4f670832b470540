"""Chooses orthogonal starts for several states: the leading configurations of their guesses.

A circuit reaches the states in fewer steps from these than from the whole guesses.
journal/several-states.md has the comparison.
"""

import math
from collections.abc import Sequence

import numpy as np
from msgspec import Struct, field

from qshard.arrays import Floats, Ints
from qshard.chemistry.molecule import SpinOrder, qubit_map
from qshard.chemistry.states.guesses import Guess
from qshard.model.starts import Starts
from qshard.model.superposition import FreeSuperposition
from qshard.numerics.bit_tables import extract_bits
from qshard.numerics.eigen import eigh, product

_NEGLIGIBLE = 1e-12


class StartVectors(Struct, frozen=True):
    """Orthonormal real states, over one list of basis states."""

    states: tuple[int, ...] = field(name="states")
    """The first is the heaviest in the first start."""
    amplitudes: tuple[tuple[float, ...], ...] = field(name="amplitudes")
    """A row for each start."""
    has_phases: bool = field(name="has_phases", default=False)
    """Whether the circuit is complex, so that its eigenstates need complex mixtures of them."""

    @property
    def opening(self) -> FreeSuperposition:
        """The gates that prepare any mixture of them."""
        return FreeSuperposition(np.array(self.states), self.has_phases)

    @property
    def values(self) -> Starts:
        """The parameters at which the opening prepares each start."""
        return tuple(map(self.opening.values, np.array(self.amplitudes)))


def leading_configurations(
    guesses: Sequence[Guess], orbitals: int, spin_order: SpinOrder, on_sites: bool = False
) -> StartVectors:
    """Choose a spin function of one configuration for each guess, so that they cover the guesses.

    Each has the most weight in the part of the guesses' span that is orthogonal to earlier ones.
    So two states with one leading configuration get different starts, and neither is left out.

    On a lattice's sites, a hop has opposite slopes in a determinant and in its mirror image. So
    there the starts are single determinants, and those near the heaviest are preferred.
    """
    states = np.unique(np.concatenate([guess.states for guess in guesses]))
    span = np.zeros((len(states), len(guesses)))
    for column, guess in zip(span.T, guesses, strict=True):
        column[states.searchsorted(guess.states)] = guess.amplitudes
    up, down = (extract_bits(states, qubits) for qubits in qubit_map(orbitals, spin_order).tolist())
    configurations = np.unique((up & down) << orbitals | up ^ down, return_inverse=True)[1]
    if on_sites:
        moved = np.bitwise_count(states ^ states[abs(span[:, 0]).argmax()]) // 2
        configurations, span = (
            np.arange(len(states)),
            np.ldexp(span, -2 * moved.astype(int)[:, None]),
        )
    lowest, starts = span[:, :1], np.zeros((len(guesses), len(states)))
    for start in starts:
        members, start_part = _heaviest_function(span, configurations)
        start[members] = start_part
        covered = product(span.T, start[:, None]).real
        covered /= math.sqrt(math.fsum((covered * covered).ravel()))
        span = span - product(product(span, covered), covered.T).real
    starts = starts[np.argsort(-abs(product(starts, lowest).ravel()), kind="stable")]
    used = np.flatnonzero(abs(starts).max(axis=0) > _NEGLIGIBLE)
    used = used[np.argsort(-abs(starts[0, used]).round(9), kind="stable")]
    return StartVectors(tuple(states[used].tolist()), tuple(map(tuple, starts[:, used].tolist())))


def _heaviest_function(span: Floats, configurations: Ints) -> tuple[Ints, Floats]:
    """Find the unit vector within one configuration that has the most weight in the span."""
    bounds = np.bincount(configurations, (span * span).sum(axis=1))
    most, best = 0.0, (configurations[:0], bounds[:0].astype(float))
    for configuration in np.argsort(-bounds, kind="stable"):
        if bounds[configuration] <= most:
            break
        members = np.flatnonzero(configurations == configuration)
        weights, mixtures = eigh(product(span[members].T, span[members]))
        if weights[-1] > most:
            function = product(span[members], mixtures[:, -1:]).real.ravel()
            most, best = weights[-1], (members, function / math.sqrt(weights[-1]))
    return best
