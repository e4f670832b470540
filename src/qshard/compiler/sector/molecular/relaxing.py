"""Plans a step whose orbitals relax: density matrices, and an H psi that ranks refill."""

import math

import numpy as np

from qshard.arithmetic.integrals import SpinIntegrals
from qshard.arithmetic.plan import Phase
from qshard.compiler.recent import remembered
from qshard.compiler.sector.density import step_density
from qshard.compiler.sector.molecular.turned import plan_turned
from qshard.model.problem import Problem
from qshard.model.relaxation import Relaxation
from qshard.state.layout import Shape


def relaxing_phases(problem: Problem, shape: Shape, home: int, vectors: int) -> dict[str, Phase]:
    """Return the phases between the two sweeps, which meet in the layout `home`."""
    operator, space = problem.hamiltonian, problem.relaxation
    assert operator and space
    weight = math.fsum(np.abs(operator.coefficients).tolist())
    return _phases(space, weight, operator.constant, shape, home, vectors)


@remembered
def _phases(
    space: Relaxation, weight: float, constant: float, shape: Shape, home: int, vectors: int
) -> dict[str, Phase]:
    assert shape.sector
    has_pairs = sum(shape.sector.counts[0]) > 1
    pattern = _pattern(space, weight).with_idle_orbitals(shape.qubits // 2 - space.active)
    unmixed = np.stack([np.eye(shape.qubits // 2, dtype=bool)] * 2)
    passes = plan_turned(pattern, unmixed, shape, home, vectors)
    return {
        "basis": Phase("gates"),
        "singles": step_density(space.active, shape, home, has_pairs),
        "hamiltonian": Phase("operator", passes, vectors, constant=constant),
    }


def _pattern(space: Relaxation, weight: float) -> SpinIntegrals:
    """Share the `weight` out among all the integrals that the point group allows."""
    irreps = np.array(space.irreps[space.core : space.occupied])
    pairs = irreps[:, None] ^ irreps
    one, two = np.stack([pairs == 0] * 2), np.stack([pairs[..., None, None] == pairs] * 3)
    # Within a spin only (pq|rs) - (ps|rq) counts, so the two must differ.
    two[::2] &= np.tri(len(irreps), dtype=bool)[:, None]
    share = weight / 2 or 1.0
    return SpinIntegrals(np.array([share]), one * share / one.sum(), two * share / two.sum())
