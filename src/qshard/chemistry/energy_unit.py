"""The energy to which thresholds refer: a hartree, but for a model whose couplings are tiny."""

import math

import numpy as np

from qshard.arrays import Floats, Numbers

_LEAST_SUM = 0.5
"""Of the couplings in hartree. Two orbitals of a molecule have more, and so have k-points."""
_RESOLVED = 1e-8
"""Of the orbitals' common energy, whose rounding would hide the thresholds of a smaller unit."""
_LARGEST_IN_HARTREE = 4.0
"""A molecule's widest orbital repels by less."""
_DEEPEST_CORE, _MOST_RATIO = 4.0, 32.0
"""Its hopping is at most so many times that, and its repulsion so many times its exchange."""


def energy_unit(one_body: Numbers, two_body: Numbers) -> float:
    """Of integrals with or without a spin axis.

    An energy that all orbitals share only shifts the spectrum, and so is no coupling.
    """
    level, count = common_level(one_body), one_body.shape[-1]
    one = abs(one_body - level * np.eye(count)).reshape(-1, count, count).max(axis=0)
    if one.sum() >= _LEAST_SUM:
        return 1.0
    two = abs(two_body).reshape(-1, *two_body.shape[-4:]).max(axis=0)
    return unit_of(np.concatenate([one, two, _RESOLVED * abs(level)], None))


def unit_of(sizes: Floats) -> float:
    """1, or if these couplings are tiny, the power of two next below the largest."""
    if not 0 < sizes.sum() < _LEAST_SUM:
        return 1.0
    return math.ldexp(0.5, math.frexp(sizes.max())[1])


def common_level(one_body: Numbers) -> float:
    return float(np.einsum("...pp->...p", one_body).real.mean())


def energy_scale(one_body: Numbers, two_body: Numbers) -> float:
    """Return the size of typical gaps: `energy_unit`, or a power of two in large units.

    A large repulsion alone does not raise it, since the terms that move electrons set the gaps.
    """
    moves = 1 - np.eye(one_body.shape[-1])
    exchange = float((abs(two_body) * moves).max())
    repulsion = min(float(abs(np.einsum("...pppp->...p", two_body)).min()), _MOST_RATIO * exchange)
    size = max(repulsion, max(float((abs(one_body) * moves).max()), exchange) / _DEEPEST_CORE)
    if size > _LARGEST_IN_HARTREE:
        return math.ldexp(1.0, math.frexp(size)[1])
    return energy_unit(one_body, two_body)
