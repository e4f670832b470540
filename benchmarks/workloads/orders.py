"""Circuits that conserve electrons, with their gates in the order that other packages give them.

Spins alternate. Each has about 1,200 angles, or fewer if the molecule has fewer excitations.
"""

import math
from collections.abc import Iterator
from itertools import count

import numpy as np
from numpy.random import Generator

from benchmarks.recipe import Op
from benchmarks.workloads.molecules import Integrals, closed_shell

Excitation = tuple[int, ...]
"""The modes that it empties and then those that it fills, ascending."""

_ANGLES = 1200


def in_nature_order(singles: list[Excitation], doubles: list[Excitation]) -> list[Excitation]:
    """Qiskit Nature lists singles, and then doubles as pairs of singles, with up before down."""

    def place(modes: Excitation) -> list[tuple[int, int]]:
        halves = modes[: len(modes) // 2], modes[len(modes) // 2 :]
        holes, particles = (sorted((mode % 2, mode) for mode in half) for half in halves)
        return [mode for single in zip(holes, particles, strict=True) for mode in single]

    return sorted(singles, key=place) + sorted(doubles, key=place)


UCCSD_ORDERS = {
    "nature": in_nature_order,
    "pennylane": lambda singles, doubles: sorted(doubles) + singles,
    "mp2": lambda singles, doubles: doubles[::-1] + singles,
}
"""Each is given the doubles by rising MP2 amplitude."""


def fabric(molecule: Integrals, rng: Generator) -> Iterator[Op]:
    """PennyLane's GateFabric: bricks that move a pair to the next orbital, and mix the two."""
    size, numbers = len(molecule.one_body), count()
    for row in range(2 * round(_ANGLES / (2 * size - 2))):
        for low in range(2 * (row % 2), 2 * size - 2, 4):
            yield Op("double_excitation", tuple(range(low, low + 4)), (), next(numbers))
            mixing = next(numbers)
            yield from (Op("fermionic_single", (q, q + 2), (), mixing) for q in (low, low + 1))


def hubbard_lattice(sites: int) -> Integrals:
    """Nearly square and half filled, with a repulsion of four times the hopping."""
    hopping, repulsion = np.zeros((sites, sites)), np.zeros((sites,) * 4)
    hopping[*np.transpose(_bonds(sites))] = -1.0
    np.fill_diagonal(repulsion, 4.0)
    return Integrals(0.0, hopping + hopping.T, repulsion, np.zeros(sites), closed_shell(sites))


def hva(lattice: Integrals, rng: Generator) -> Iterator[Op]:
    """The Hamiltonian variational ansatz from the Neel state, with an angle for each term."""
    sites, numbers = len(lattice.one_body), count()
    yield from (Op("x", (2 * site + site % 2,)) for site in range(lattice.electrons))
    for _ in range(round(_ANGLES / (len(_bonds(sites)) + sites))):
        for (p, q), number in zip(_bonds(sites), numbers, strict=False):
            for low, high in (2 * p, 2 * q), (2 * p + 1, 2 * q + 1):
                string = [Op("cz", (between, low)) for between in range(low + 1, high)]
                yield from (*string, Op("xx_plus_yy", (low, high), (0.0,), number), *string)
        yield from (Op("cp", (2 * p, 2 * p + 1), (), next(numbers)) for p in range(sites))


def _bonds(sites: int) -> list[tuple[int, int]]:
    """Even and odd ones along the rows, and then along the columns."""
    side = math.isqrt(sites)
    along = [(p % side % 2, p, p + 1) for p in range(sites - 1) if p % side < side - 1]
    between = [(2 + p // side % 2, p, p + side) for p in range(sites - side)]
    return [(p, q) for _, p, q in sorted(along + between)]
