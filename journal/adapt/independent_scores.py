"""Which generators of a pool join the circuit: those with the highest scores.

A generator with the slope g and the curvature c promises g^2 / 2c. Its curvature is about
2 <G psi| H - E |G psi>, which is estimated from the largest amplitudes and the diagonal of H.
The score is that gain times the root of c. By gain alone, a round would take many generators that
act on little of the state, and all correct the same amplitudes.

Nothing here sums in an order that depends on the CPU, so every machine makes the same choice.

It imports from qshard as of commit d56dca0.
"""

import math
from typing import NamedTuple

import numpy as np
from qshard.kernels.state.curvatures import EVERYWHERE, add_excitation_energies

from qshard.arithmetic.operations import Rotation
from qshard.arrays import Floats, Ints
from qshard.chemistry.ansatz.ordering import locality_order
from qshard.compiler.pool import pool_rotations
from qshard.model.adaptation import Adaptation
from qshard.model.pauli import PauliSum
from qshard.rank.queries import States
from qshard.state.layout import members_of

LARGEST_AMPLITUDES = 4096

_SHARE_OF_SCORES = 0.6
"""A round takes generators until they hold this share of the whole pool's scores."""
_SMALLEST_CAP = 16
_GROWTH = 1.0
_NEGLIGIBLE_SCORE = 1e-8
"""Of the largest. Such a slope may be only rounding."""
_ACTING_SHARE = 1 / 8
"""Of the small amplitudes, so many are taken to be moved by a gate."""


class Selection(NamedTuple):
    """Generators in the order in which they are applied, with their slopes and curvatures."""

    generators: Ints
    slopes: Floats
    curvatures: Floats
    expected_gain: float
    pool_gradient: float
    pool_gain: float
    """The 2-norm of all generators' slopes, and the sum of their expected gains."""


def select(
    adaptation: Adaptation,
    hamiltonian: PauliSum,
    energy: float,
    largest: States,
    gate_slopes: Floats,
    chosen: int,
) -> Selection:
    """After `chosen` generators were added in earlier rounds. It is empty once a limit is met."""
    limits, count = adaptation.limits, len(adaptation.pool.parameters)
    owners, factors = map(np.array, zip(*adaptation.terms, strict=True))
    rotations = pool_rotations(adaptation.pool)
    slopes = np.bincount(owners, factors * gate_slopes, count)
    norm = math.sqrt(math.fsum(slopes * slopes))
    squares = factors * factors / 4
    energies = _excitation_energies(rotations, adaptation.pool.qubits, hamiltonian, energy, largest)
    parabolas = np.bincount(owners, 2 * squares * energies, count)
    # As for two levels, whose best angle stays bounded however close they are.
    curvatures = np.sqrt(
        parabolas * parabolas + 4 * slopes * slopes * np.bincount(owners, squares, count)
    )
    gains = slopes * slopes / np.where(curvatures > 0, 2 * curvatures, 1.0)
    scores = gains * np.sqrt(curvatures)
    ranked = np.argsort(-scores, kind="stable")
    pool_gain = math.fsum(gains)
    size = limits.batch or _batch_size(scores[ranked], chosen)
    size *= norm > limits.pool_gradient and pool_gain > limits.pool_gain
    best = ranked[: min(size, limits.max_angles - chosen)]
    best = best[scores[best] > _NEGLIGIBLE_SCORE * scores[ranked[0]]]
    flips = np.zeros(count, np.int64)
    np.bitwise_or.at(flips, owners, [each.x for each in rotations])
    best = best[locality_order(flips[best])]
    return Selection(best, slopes[best], curvatures[best], math.fsum(gains[best]), norm, pool_gain)


def _batch_size(falling_scores: Floats, chosen: int) -> int:
    """The estimates ignore each other, so a round may at most double the circuit."""
    totals = np.cumsum(falling_scores)
    wanted = 1 + int(totals.searchsorted(_SHARE_OF_SCORES * totals[-1]))
    return min(wanted, max(_SMALLEST_CAP, int(_GROWTH * chosen)))


def _excitation_energies(
    rotations: list[Rotation], qubits: int, hamiltonian: PauliSum, energy: float, largest: States
) -> Floats:
    """For each gate with the generator G, an estimate of <G psi| H - E |G psi>."""
    states, amplitudes = largest.indices, largest.amplitudes
    weights = amplitudes.real * amplitudes.real + amplitudes.imag * amplitudes.imag
    above = np.full(len(states), hamiltonian.constant - energy)
    couplings, diagonal = np.zeros((qubits, qubits)), hamiltonian.x == 0
    for z, coefficient in zip(
        hamiltonian.z[diagonal].tolist(), hamiltonian.coefficients[diagonal].tolist(), strict=True
    ):
        above += np.where(np.bitwise_count(states & z) & 1, -coefficient, coefficient)
        if len(ends := members_of(z)) <= 2:
            couplings[ends[0], ends[-1]] = couplings[ends[-1], ends[0]] = coefficient
    flips = np.array([each.x for each in rotations], np.int64)
    sources = np.array(list(map(_source, rotations)), np.int64)
    totals = np.zeros(len(rotations))
    add_excitation_energies(
        states, weights, above, couplings, flips, sources, np.zeros(qubits), totals
    )
    left_out = max(0.0, 1 - math.fsum(weights))
    return totals + _ACTING_SHARE * left_out * float(np.abs(above[weights > 0]).max())


def _source(rotation: Rotation) -> int:
    """The qubits that an excitation empties. Each condition compares one with its first qubit."""
    if not rotation.conditions:
        return EVERYWHERE
    first = rotation.x & rotation.z
    return sum(mask & ~first for mask, differs in rotation.conditions if differs)
