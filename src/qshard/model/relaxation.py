"""What lets a molecule's orbitals relax while its circuit is trained, and what that gives."""

from collections.abc import Callable
from typing import Literal

import numpy as np
from msgspec import Struct, field
from msgspec.structs import replace

from qshard.arrays import Floats, Ints
from qshard.model.pauli import PauliSum
from qshard.numerics.checksums import hash_of


class Relaxation(Struct, frozen=True):
    """The orbitals that relax: first the filled core, then the active ones, then the empty ones."""

    irreps: tuple[int, ...] = field(name="irreps")
    """Of each orbital, in a group whose product is XOR. Only orbitals of one irrep mix."""
    core: int = field(name="core")
    active: int = field(name="active")
    spin_order: Literal["interleaved", "blocked"] = field(name="spin_order")
    spin_penalty: float = field(name="spin_penalty")
    """The weight of the penalty on S^2, which no rotation of the orbitals changes."""

    @property
    def occupied(self) -> int:
        """The number of core and active orbitals."""
        return self.core + self.active


class OrbitalPairs:
    """Numbers the pairs p >= q, first by their irrep, then by p, and then by q."""

    def __init__(self, irreps: tuple[int, ...]) -> None:
        labels = np.array(irreps)
        p, q = np.tril_indices(len(labels))
        pair_labels = labels[p] ^ labels[q]
        order = np.argsort(pair_labels, kind="stable")
        self.first, self.second = p[order], q[order]
        self.numbers = np.zeros((len(labels),) * 2, np.int64)
        self.numbers[p, q] = self.numbers[q, p] = np.argsort(order)
        found = np.unique(pair_labels[order], return_index=True, return_counts=True)
        self.classes = {
            label: slice(start, start + count)
            for label, start, count in np.transpose(found).tolist()
        }
        """The numbers of the pairs of each irrep."""

    @property
    def integral_count(self) -> int:
        """The number of different two-electron integrals that symmetry allows."""
        sizes = (pairs.stop - pairs.start for pairs in self.classes.values())
        return sum(size * (size + 1) // 2 for size in sizes)

    def packed(self, block_of: Callable[[Ints, Ints], Floats]) -> Floats:
        """Join the lower triangles of the matrices (pq|rs) over each class's pairs p, q."""
        blocks = (block_of(self.first[own], self.second[own]) for own in self.classes.values())
        return np.concatenate([block[np.tri(len(block), dtype=bool)] for block in blocks])

    def unpacked(self, values: Floats) -> dict[int, Floats]:
        """Return the whole symmetric matrix of each class, by its irrep."""
        blocks, start = {}, 0
        for label, own in self.classes.items():
            size = own.stop - own.start
            block, is_lower = np.empty((size, size)), np.tri(size, dtype=bool)
            stop = start + size * (size + 1) // 2
            block[is_lower] = block.T[is_lower] = values[start:stop]
            blocks[label], start = block, stop
        return blocks


class PackedIntegrals(Struct, frozen=True, eq=False):
    """A Hamiltonian over real orbitals, with each two-electron integral once."""

    irreps: tuple[int, ...] = field(name="irreps")
    constant: float = field(name="constant")
    one_body: Floats = field(name="one_body")
    two_body: Floats = field(name="two_body")
    """As `OrbitalPairs.packed` orders them."""

    @property
    def arrays(self) -> list[Floats]:
        return [np.array([self.constant]), self.one_body, self.two_body]

    def coulomb(self) -> Floats:
        """Return all (pq|rs), at [p, q, r, s]."""
        pairs = OrbitalPairs(self.irreps)
        matrix = np.zeros((len(pairs.first),) * 2)
        for label, block in pairs.unpacked(self.two_body).items():
            matrix[pairs.classes[label], pairs.classes[label]] = block
        return np.asarray(matrix[:, pairs.numbers][pairs.numbers])


class OrbitalSpace(Struct, frozen=True, eq=False):
    """All that a problem needs to give its Hamiltonian in other orbitals."""

    relaxation: Relaxation = field(name="relaxation")
    penalty: PauliSum = field(name="penalty")
    """The Hamiltonian's terms that do not come from the integrals."""
    integrals: PackedIntegrals | None = field(name="integrals")
    """Over all the orbitals. None in a copy that is only to be planned."""


class RelaxedOrbitals(Struct, frozen=True, eq=False):
    """The orbitals in which one step measured its energy."""

    rotation: Floats = field(name="rotation")
    """Column k is orbital k, over those that the run began with."""
    core: int = field(name="core")
    """So many of them come before the active ones."""
    integrals: PackedIntegrals = field(name="integrals")
    """Over the active orbitals, in the field of the core."""
    gradient_norm: float = field(name="gradient_norm")
    """Of the energy by all rotations, including those that would mix irreps."""
    gain: float = field(name="gain")
    """By how much their last relaxation lowered the energy."""
    checksum: int = field(name="checksum", default=0)

    def with_checksum(self) -> "RelaxedOrbitals":
        figures = np.array([self.core, self.gradient_norm, self.gain])
        return replace(self, checksum=hash_of([self.rotation, *self.integrals.arrays, figures]))

    @property
    def is_intact(self) -> bool:
        return self.with_checksum().checksum == self.checksum


class OrbitalStart(Struct, frozen=True, eq=False):
    """What a step's orbitals relax from."""

    integrals: PackedIntegrals
    """Over all the orbitals that the run began with."""
    kept: RelaxedOrbitals | None
    """Those of the run's result so far."""


class PastMoves(Struct, frozen=True, eq=False):
    """The latest moves of the orbitals of exact states, oldest first, as L-BFGS uses them."""

    angles: list[Floats] = field(name="angles", default_factory=list)
    changes: list[Floats] = field(name="changes", default_factory=list)
    """Of the gradient, by each move but the last."""
    gradient: Floats | None = field(name="gradient", default=None)
    """Before the last move."""
