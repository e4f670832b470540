"""The gradient of a circuit whose angles are all 0, from the Hamiltonian's own terms.

At a Hartree-Fock state the singles' derivatives are about as small as Adam's epsilon, where Adam
multiplies an error by a million. Rotated bases mix the rounding of all terms into each derivative.
Here each is an exactly rounded sum of only the terms that lead to its determinant.
"""

import math
from collections import defaultdict

import numpy as np

from qshard.arithmetic.operations import Rotation
from qshard.arrays import Floats
from qshard.compiler.lowering.lower import lower
from qshard.compiler.removal import rules_for
from qshard.errors import InputError
from qshard.model.problem import Problem
from qshard.model.tape import AngleTape
from qshard.numerics.gf2 import dot
from qshard.optimizers.noise import without_noise

_LAST_DIGITS = 2.0**-52


def first_gradient(problem: Problem, params: Floats) -> Floats | None:
    """Return None unless the parameters are 0, and leave a basis state and rotations by 0.

    A derivative is 0 if it lies within the last digits of its terms, or if they are noise.
    """
    if (hamiltonian := problem.hamiltonian) is None or problem.starts or params.any():
        return None
    circuit = lower(problem.circuit, rules_for(problem))
    rotations = [each for each in circuit.operations if isinstance(each, Rotation)]
    tape, start = AngleTape(circuit.angles, len(params)), circuit.initial
    try:
        angles, by_parameter = tape.values(params), tape.derivatives(params)
    except InputError:  # The first step reports it.
        return None
    if len(rotations) < len(circuit.operations) or angles.any():
        return None
    terms_by_flip = defaultdict[int, list[tuple[int, float]]](list)
    columns = hamiltonian.x.tolist(), hamiltonian.z.tolist(), hamiltonian.coefficients.tolist()
    for x, z, coefficient in zip(*columns, strict=True):
        terms_by_flip[x].append((_power_of_i(x, z, start), coefficient))
    by_angle = np.zeros((len(angles), 2))
    for each in rotations:
        if all(dot(mask, start) == value for mask, value in each.conditions):
            own = _power_of_i(each.x, each.z, start)
            terms = [  # Of the imaginary part of <start| H P |start>.
                (0, 1, 0, -1)[(own - power) % 4] * coefficient
                for power, coefficient in terms_by_flip[each.x]
            ]
            by_angle[each.angle] = math.fsum(terms), math.fsum(map(abs, terms))
    sums, sizes = by_angle[tape.angle_of_entry].T * by_parameter
    gradient, sizes, slopes = (
        np.bincount(tape.parameter_of_entry, entries, len(params)).astype(float)
        for entries in (sums, abs(sizes), abs(by_parameter))
    )
    sizes = without_noise(sizes, math.fsum(abs(hamiltonian.coefficients)), slopes, 0.0)
    return np.where((sizes > 0) & (abs(gradient) > _LAST_DIGITS * sizes), gradient, 0.0)


def _power_of_i(x: int, z: int, state: int) -> int:
    """Find the phase that a Pauli string gives to a basis state, in quarter turns."""
    return (x & z).bit_count() + 2 * dot(z, state)
