"""Plans a step whose orbitals relax: density matrices, and an H psi that ranks refill.

The passes are chosen as for any molecule, but for random integrals that stand in for a step's own.
"""

from functools import partial

import numpy as np
from numpy.typing import NDArray

from qshard.arithmetic.plan import Phase, Plan
from qshard.arrays import Floats
from qshard.compiler.operators.integrals import Integrals
from qshard.compiler.recent import remembered
from qshard.compiler.removal import Rules, size_of
from qshard.compiler.sector.density import step_density
from qshard.compiler.sector.molecular.planner import MolecularPlan, plan_by_spin, priced_pairs
from qshard.compiler.sector.molecular.turned import NO_TERMS
from qshard.model.problem import Problem
from qshard.model.relaxation import Relaxation
from qshard.state.layout import Shape
from qshard.state.sector import Sector


def relaxing_phases(
    problem: Problem, plan: Plan, home: int, vectors: int, rules: Rules
) -> dict[str, Phase]:
    """Return the phases between the two sweeps, which meet in the layout `home`."""
    operator, space = problem.hamiltonian, problem.relaxation
    assert operator and space
    weight = size_of(operator)
    # Rotated bases cannot apply the penalty on S^2, whose integrals lack a symmetry.
    unit = 0.0 if space.spin_penalty else rules.unit_of(operator, vectors == 2)
    densities, passes = _passes(space, weight or 1.0, unit, plan.shape, home, vectors)
    return {
        "basis": Phase("gates"),
        "singles": densities,
        "hamiltonian": Phase("operator", passes.passes, vectors, constant=operator.constant),
    }


@remembered
def _passes(
    space: Relaxation, weight: float, unit: float, shape: Shape, home: int, vectors: int
) -> tuple[Phase, MolecularPlan]:
    assert shape.sector
    has_pairs = sum(shape.sector.counts[0]) > 1
    densities = step_density(space.active, shape, home, has_pairs)
    stand_ins = _stand_ins(space, weight, shape.sector)
    return densities, plan_by_spin(
        stand_ins, shape, home, partial(priced_pairs, shape, ()), vectors, unit
    )


def _stand_ins(space: Relaxation, weight: float, sector: Sector) -> Integrals:
    """Draw integrals of real orbitals, of about this `weight`, that only symmetry makes zero."""
    random, irreps = np.random.PCG64(0), np.array(space.irreps[space.core : space.occupied])
    pairs = irreps[:, None] ^ irreps

    def drawn(is_allowed: NDArray[np.bool_]) -> Floats:
        fractions = (random.random_raw(is_allowed.shape) >> 12) / (1 << 52)
        return np.asarray((1 + fractions) * is_allowed * (weight / 8 / int(is_allowed.sum())))

    one, two = drawn(pairs == 0), drawn(pairs[..., None, None] == pairs) / 4
    for order in (1, 0, 2, 3), (0, 1, 3, 2), (2, 3, 0, 1):
        two = two + two.transpose(order)
    axes, qubits = sector.spin_axes[:, : space.active], sector.spin_axes.size
    one_body, two_body = np.zeros((1, *[qubits] * 2)), np.zeros((1, *[qubits] * 4))
    for first in axes:
        one_body[0][np.ix_(first, first)] = one + one.T
        for second in axes:
            two_body[0].swapaxes(1, 2)[np.ix_(first, first, second, second)] = two
    return Integrals(weight / 8, one_body, two_body - two_body.swapaxes(3, 4), NO_TERMS, 0.0)
