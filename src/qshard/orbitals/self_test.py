"""A test of a machine's Newton moves, on made-up integrals whose answer is known.

Only one rank moves the orbitals, and a repetition of its step starts from those that it found.
"""

from functools import cache

import numpy as np

from qshard.kernels.team import Team
from qshard.model.relaxation import OrbitalPairs, PackedIntegrals, Relaxation
from qshard.numerics.known_answers import made_up, require_answer
from qshard.optimizers.method import alone, weighted_sum
from qshard.orbitals import newton
from qshard.orbitals.derivatives import Densities
from qshard.orbitals.transformation import Transformation

_IRREPS = 0, 0, 1, 0, 1, 0
_ANSWER = -0.33890008827355594


def check_relaxation() -> None:
    """Raise `CorruptionError` if this process moves orbitals otherwise than a sound one."""
    require_answer("the orbitals' moves", _answer(), _ANSWER)


@cache
def _answer() -> float:
    """Relax a core orbital and three active ones, and add up all that a step would keep."""
    labels, size = np.array(_IRREPS), len(_IRREPS)
    couplings = made_up(size, size) * (labels[:, None] == labels) / 8
    one_body = np.diag(np.arange(size) / 2 - 2) + couplings + couplings.T
    two_body = made_up(OrbitalPairs(_IRREPS).integral_count) / 8
    space = Relaxation(_IRREPS, 1, 3, "interleaved", 0.0)
    source = Transformation(PackedIntegrals(_IRREPS, 0.5, one_body, two_body), space, Team(1))
    pairs = np.diag([0.9375, -0.25, -0.125])  # Two electrons, which always share an orbital.
    two = 2 * np.multiply.outer(pairs, pairs).swapaxes(1, 2)
    densities = Densities(2 * pairs * pairs, two)
    at, gradient_norm, gain = newton.relaxed(source, source.at(np.eye(size)), densities, 1e-3)
    parts = at.rotation, *at.active, np.array([gradient_norm, gain])
    return weighted_sum(np.concatenate(parts, axis=None), 1.0, 0, alone)
