"""The size of an objective, to which L-BFGS's thresholds and the default tolerances refer."""

import math

from qshard.model.pauli import PauliSum

_LARGEST_WEIGHT = 256.0


def energy_factor(weight: float) -> float:
    """A power of four that takes `weight` to between 1 and 256. It and its root change no digit."""
    if not weight or 1 <= weight < _LARGEST_WEIGHT:
        return 1.0
    bits = math.frexp(weight if weight < 1 else 4 * weight / _LARGEST_WEIGHT)[1] - 1
    return math.ldexp(1.0, min(-2 * (bits // 2), 200))


def tolerance_scale(hamiltonian: PauliSum | None) -> float:
    """For default tolerances, which a very small Hamiltonian would meet at any point."""
    weight = 0.0 if hamiltonian is None else math.fsum(abs(hamiltonian.coefficients))
    return min(weight, 1.0) or 1.0
