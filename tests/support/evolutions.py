"""Quenches of Hubbard chains, and the closed form of one without repulsion."""

import numpy as np
from scipy.linalg import expm

import qshard


def neel(sites):
    builder = qshard.CircuitBuilder(2 * sites)
    for site in range(sites):
        builder.x(2 * site + site % 2)
    return builder.build()


def spin_on(site):
    terms = [(-0.25, f"Z{2 * site}"), (0.25, f"Z{2 * site + 1}")]
    return qshard.PauliSum.from_terms(terms)


def trotter_step(sites, time, u):
    builder = qshard.CircuitBuilder(2 * sites)
    for qubit in range(2 * sites - 2):
        builder.fermionic_single_imag(2 * time, qubit, qubit + 2)
    for site in range(sites):
        builder.cp(-u * time, 2 * site, 2 * site + 1)
    return builder.build()


def free_quench(sites, time):
    """The overlap with the Neel state, and the spin on each site."""
    turn = expm(1j * time * (np.eye(sites, k=1) + np.eye(sites, k=-1)))
    overlap = np.linalg.det(turn[::2, ::2]) * np.linalg.det(turn[1::2, 1::2])
    return overlap, abs(turn) ** 2 @ (0.5 * (-1.0) ** np.arange(sites))
