"""All of a molecule's orbitals, of which its active ones are a part and into which they relax."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import cache
from typing import Any, NamedTuple, Self

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.chemistry.orbital_basis import OrbitalBasis
from qshard.errors import InputError
from qshard.model.relaxation import OrbitalPairs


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
    weights: tuple[float, ...] = ()
    """Of the states for which a CAS object optimises them, unless those are equal."""

    @property
    def pair_numbers(self) -> Ints:
        """The row of `pair_integrals` for each [p, q]."""
        return OrbitalPairs((0,) * len(self.irreps)).numbers

    def packed(self, irreps: tuple[int, ...]) -> Floats:
        """List the two-electron integrals that these irreps allow, as a run stores them."""
        by_pairs, numbers = self.pair_integrals(), self.pair_numbers
        return OrbitalPairs(irreps).packed(lambda p, q: by_pairs[np.ix_(*[numbers[p, q]] * 2)])

    def reordered(self, active: list[int], frozen: int) -> "AllOrbitals":
        """Put the active orbitals in this order, and add the first `frozen` to the core."""
        order = np.arange(len(self.irreps))
        order[self.core :][: len(active)] = np.add(active, self.core)
        return self.permuted(order.tolist())._replace(core=self.core + frozen)

    def permuted(self, order: list[int]) -> "AllOrbitals":
        """Put all the orbitals in this order."""
        pairs = self.pair_numbers[np.ix_(order, order)][np.tril_indices(len(order))]
        by_spin = np.stack([order] * 2)
        return self._replace(
            basis=self.basis.narrowed(by_spin[:, :0], by_spin),
            irreps=tuple(self.irreps[orbital] for orbital in order),
            one_body=self.one_body[np.ix_(order, order)],
            pair_integrals=cache(lambda: self.pair_integrals()[np.ix_(pairs, pairs)]),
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
