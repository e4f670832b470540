"""All of a molecule's orbitals, of which its active ones are a part and into which they relax."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, NamedTuple, Self

import numpy as np

from qshard.arrays import Floats
from qshard.chemistry.orbital_basis import OrbitalBasis
from qshard.errors import InputError


class AllOrbitals(NamedTuple):
    """The Hamiltonian over the core, the active orbitals and the empty ones, in that order."""

    basis: OrbitalBasis
    """It counts them all as active. Its own core stays frozen."""
    core: int
    irreps: tuple[int, ...]
    """In the point group's Abelian subgroup."""
    constant: float
    one_body: Floats
    pair_integrals: Callable[[], Floats]
    """Computes the matrix (pq|rs) over the pairs p >= q, in PySCF's order."""
    has_own_terms: bool = False
    """Whether the source adds to the bare molecule's one-electron or nuclear energy."""
    has_hidden_terms: bool = False
    """Whether those terms show only if the atoms move."""

    def reordered(self, active: list[int], frozen: int) -> "AllOrbitals":
        """Put the active orbitals in this order, and add the first `frozen` to the core."""
        order = np.arange(len(self.irreps))
        order[self.core :][: len(active)] = np.add(active, self.core)
        low, high = np.sort(order[np.array(np.tril_indices(len(order)))], axis=0)
        pairs, by_spin = high * (high + 1) // 2 + low, np.stack([order] * 2)
        return AllOrbitals(
            self.basis.narrowed(by_spin[:, :0], by_spin),
            self.core + frozen,
            tuple(self.irreps[orbital] for orbital in order),
            self.constant,
            self.one_body[np.ix_(order, order)],
            lambda: self.pair_integrals()[np.ix_(pairs, pairs)],
            self.has_own_terms,
            self.has_hidden_terms,
        )


class LostInPickling:
    """A part of a molecule that reads its source later. Copies share it, and pickles lack it."""

    def __reduce__(self) -> tuple[Any, ...]:
        return type(None), ()

    def __deepcopy__(self, _: object) -> Self:
        return self


@dataclass(frozen=True, repr=False)
class Surroundings(LostInPickling):
    """Finds `AllOrbitals` when they are needed."""

    find: Callable[[], AllOrbitals]


class FixedOrbitalsError(InputError):
    """The orbitals of this source cannot be optimised."""

    def __init__(self, reason: str) -> None:
        super().__init__(f"these orbitals cannot be optimised: {reason}")
