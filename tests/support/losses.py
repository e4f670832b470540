"""A small Hubbard chain with shared parameters and a complex state, and its dense answers."""

import numpy as np

import qshard
from tests.oracle import sector_problems, sparse
from tests.oracle.oracle import Op
from tests.oracle.problems import INPUTS
from tests.support.searches import dense_matrix

HUBBARD = qshard.hubbard(4, u=4.0)
OPS = [
    *(Op("x", [qubit]) for qubit in (0, 3, 4, 7)),
    Op("fermionic_double", [1, 2, 0, 3], ["t0"]),
    Op("fermionic_double", [5, 6, 4, 7], ["t1"]),
    *(Op("fermionic_single", [k + 2, k], [f"2*t{2 + k // 2}"]) for k in range(6)),
    *(Op("cp", [2 * k, 2 * k + 1], [f"-t{5 + k % 2}"]) for k in range(4)),
    *(Op("fermionic_single", [k, k + 2], [f"t{7 + k % 2}+t0/2"]) for k in range(6)),
]
CIRCUIT = sector_problems.built(OPS, 8)
START, OTHER = 0.6 * np.sin(1.0 + 2.0 * np.arange(INPUTS)), 0.4 * np.cos(3.0 * np.arange(INPUTS))


def dense(params):
    """The state, its derivatives as columns, and the Hamiltonian among their basis states."""
    indices, values = sparse.state_of(OPS, params)
    assert len(indices) == 36
    operator = qshard.chemistry.jordan_wigner(HUBBARD, "interleaved")
    return values[:, 0], values[:, 1:], dense_matrix(operator, indices)


def energy_and_gradient(params):
    psi, slopes, matrix = dense(params)
    return np.vdot(psi, matrix @ psi).real, 2 * (slopes.conj().T @ matrix @ psi).real


def metric_at(params):
    psi, slopes, _ = dense(params)
    across = slopes - np.outer(psi, psi.conj() @ slopes)
    return across.conj().T @ across


def descend(objective, steps, told=None):
    """A user's own optimizer, whose every point depends on all bits of the earlier answers."""
    point, velocity, values = START, 0.0, []
    for _ in range(steps):
        value, gradient = objective.value_and_gradient(point)
        velocity = 0.5 * velocity + gradient
        point = point - 0.03 * velocity
        values.append((value, gradient.tobytes()))
        if told:
            told(len(values))
    return values
