"""Selected configuration interaction (CIPSI) for the lowest states of one spin and symmetry.

A determinant is a bit mask with all alpha orbitals first.
"""

import itertools
import math
from functools import cache
from typing import NamedTuple

import numpy as np

from qshard.arrays import Floats, Ints, Numbers
from qshard.chemistry.blas import one_blas_thread
from qshard.chemistry.fci import strings_of
from qshard.chemistry.molecule import Molecule, diagonal_energies
from qshard.model.pauli import PauliSum
from qshard.model.symmetry import label_of

_ROOTS = 4
_FIRST_SHIFT = 0.5
_MOST_COUPLINGS = 2_000_000
"""Bounds the work of the second-order correction, which starts from the largest determinants."""
_NEGLIGIBLE = 1e-3
"""Of the largest coupling out of the selected determinants."""
_BLOCK = 2048


class Couplings:
    """A Pauli sum's matrix elements between determinants."""

    def __init__(self, operator: PauliSum) -> None:
        x, self._z = np.append(0, operator.x), np.append(0, operator.z)
        phases = np.array([1, 1j, -1, -1j])[np.bitwise_count(x & self._z) % 4]
        values = np.append(operator.constant, operator.coefficients) * phases
        self._values = values if values.imag.any() else values.real
        self.flips, self._starts, self._sizes = np.unique(x, return_index=True, return_counts=True)

    def elements(self, sources: Ints, flips: Ints) -> Numbers:
        """From each source to the determinant that the flip of that number makes of it."""
        sizes = self._sizes[flips]
        firsts = np.cumsum(sizes) - sizes
        terms = np.arange(sizes.sum()) + np.repeat(self._starts[flips] - firsts, sizes)
        is_odd = np.bitwise_count(np.repeat(sources, sizes) & self._z[terms]) & 1
        values = self._values[terms] * (1 - 2 * is_odd.view(np.int8))
        return np.add.reduceat(values, firsts) if len(values) else values

    def matrix(self, determinants: Ints) -> Numbers:
        differences = determinants[:, None] ^ determinants
        is_near = np.bitwise_count(differences) <= np.bitwise_count(self.flips).max()
        rows, columns = np.nonzero(np.tril(is_near))
        flips = self.flips.searchsorted(differences[rows, columns]) % len(self.flips)
        found = self.flips[flips] == differences[rows, columns]
        rows, columns, flips = rows[found], columns[found], flips[found]
        matrix = np.zeros(differences.shape, self._values.dtype)
        matrix[rows, columns] = self.elements(determinants[columns], flips)
        return matrix + np.tril(matrix, -1).conj().T


class Root(NamedTuple):
    """An eigenstate within the selected determinants, of the Hamiltonian plus the penalty."""

    energy: float
    correction: float
    """What the other determinants add in second order. It is 0 if there are none."""
    amplitudes: Numbers
    is_wanted: bool
    """Whether it has the spin and angular momentum that the penalty asks for."""


class SelectedCi:
    """`candidates` are determinants of one symmetry, lowest first, and all of them if `is_whole`.

    The `penalty` is 0 on the wanted states, and at least 1 on the others. Its weight, `shift`, is
    raised until a wanted state is the lowest.
    """

    def __init__(
        self,
        molecule: Molecule,
        operators: tuple[Couplings, Couplings],
        labels: Ints,
        candidates: Ints,
        is_whole: bool,
    ) -> None:
        self.molecule, (self._hamiltonian, self._penalty) = molecule, operators
        self._labels, self._candidates, self._is_whole = labels, candidates, is_whole
        self.determinants = self._promising = np.zeros(0, np.int64)
        self.roots: list[Root] = []
        self.unit, self.scale = molecule.energy_unit, molecule.energy_scale
        self.shift = _FIRST_SHIFT * self.scale
        self.lowest_determinant = float(determinant_energies(molecule, candidates[:1])[0])
        self.last_change = 0.0
        """Of the lowest corrected energy, in the last growth."""

    def is_within(self, size: int) -> bool:
        """Whether so many determinants are all that there are."""
        return self._is_whole and len(self._candidates) <= size

    @property
    def is_exact(self) -> bool:
        return self.is_within(len(self.determinants))

    def grow(self, size: int) -> None:
        """To about `size` determinants."""
        if self.is_exact:
            return
        if self.is_within(size):
            self.determinants = np.sort(self._candidates)
        else:
            # Low determinants join in any case, for states of a symmetry that no label shows.
            lowest = self._candidates[: size // 8]
            wanted = self.determinants, lowest, self._promising[:size], self._candidates[:size]
            self.determinants = self._with_spin_partners(np.concatenate(wanted), size)
        hamiltonian, penalty = (
            x.matrix(self.determinants) for x in (self._hamiltonian, self._penalty)
        )
        spread = abs(hamiltonian - hamiltonian[0, 0] * np.eye(len(hamiltonian))).sum(axis=0).max()
        for raises in itertools.count():
            self.shift = _FIRST_SHIFT * self.scale * 4**raises
            energies, vectors = np.linalg.eigh(hamiltonian + self.shift * penalty)
            self._spectrum = energies, vectors, penalty
            energies, vectors = energies[:_ROOTS], vectors[:, :_ROOTS]
            is_wanted = _means(penalty, vectors) < 0.5
            if is_wanted[0] or self.shift > 4 * spread:  # Then any wanted state would be lowest.
                break
        corrections = np.zeros(len(energies)) if self.is_exact else self._perturb(energies, vectors)
        fields = energies.tolist(), corrections.tolist(), vectors.T, is_wanted.tolist()
        earlier = [root.energy + root.correction for root in self.roots if not self.is_exact]
        self.last_change = (
            abs(min(earlier) - float(min(energies + corrections))) if earlier else 0.0
        )
        self.roots = list(map(Root, *fields))

    def lowest_unwanted(self) -> float:
        """The least energy, without the penalty, of a state that the penalty raises."""
        energies, vectors, penalty = self._spectrum
        with one_blas_thread():
            means = _means(penalty, vectors)
        return float((energies - self.shift * means)[means >= 0.5].min(initial=np.inf))

    def _perturb(self, energies: Floats, vectors: Numbers) -> Floats:
        """Epstein-Nesbet corrections. It also ranks the determinants that give them."""
        importance = 0.3 ** np.minimum(np.arange(len(energies)), 1)
        largest = np.argsort(-(abs(vectors) ** 2) @ importance, kind="stable")
        outside, sources, places, values = self._couplings_out(largest, vectors)
        diagonal, gains = determinant_energies(self.molecule, outside), []
        for energy, vector in zip(energies, vectors.T, strict=True):
            terms = values * vector[sources]
            squares = sum(
                np.bincount(places, x, len(outside)) ** 2 for x in (terms.real, terms.imag)
            )
            half = abs(diagonal - energy) / 2
            gains.append(np.sqrt(half * half + squares) - half)  # As for two levels: bounded.
        scores = importance @ np.array(gains)
        self._promising = outside[np.argsort(-scores, kind="stable")[: np.count_nonzero(scores)]]
        return np.asarray(-np.sum(gains, axis=1))

    def _couplings_out(self, ranked: Ints, vectors: Numbers) -> tuple[Ints, Ints, Ints, Numbers]:
        """Find the determinants outside that the first of `ranked` couple to.

        Return them, and each coupling's source, place among them, and value.
        """
        largest = ranked[: max(_MOST_COUPLINGS // len(self._hamiltonian.flips), 1)]
        parts = [self._leaving(op, largest) for op in (self._hamiltonian, self._penalty)]
        sources, targets, values = map(np.concatenate, zip(*parts, strict=True))
        values[len(parts[0][0]) :] *= self.shift
        sizes = abs(values) * abs(vectors).max(axis=1)[sources]
        kept = sizes > _NEGLIGIBLE * sizes.max(initial=0)
        sources, targets, values = sources[kept], targets[kept], values[kept]
        outside, places = np.unique(targets, return_inverse=True)
        return outside, sources, places, values

    def _leaving(self, operator: Couplings, among: Ints) -> tuple[Ints, Ints, Numbers]:
        """Sources, targets and elements, to determinants of this symmetry outside the selection."""
        sources, alpha = self.determinants[among], (1 << self.molecule.orbitals) - 1
        (allowed,) = np.nonzero(label_of(operator.flips, self._labels) == 0)
        targets, (up, down) = sources[:, None] ^ operator.flips[allowed], self.molecule.electrons
        fits = (np.bitwise_count(targets & alpha) == up) & (np.bitwise_count(targets) == up + down)
        rows, columns = np.nonzero(fits)
        is_new = ~np.isin(targets[rows, columns], self.determinants)
        rows, columns = rows[is_new], columns[is_new]
        values = operator.elements(sources[rows], allowed[columns])
        return among[rows], targets[rows, columns], values

    def _with_spin_partners(self, wanted: Ints, size: int) -> Ints:
        """The first of `wanted`, each with the other spins on its open shells unless too many."""
        chosen = set[int]()
        is_restricted = self.molecule.restricted
        for determinant in wanted.tolist():
            if determinant in chosen:
                continue
            if len(chosen) >= size:
                break
            if not is_restricted or self._arrangement_count(determinant) > size // 2:
                chosen.add(determinant)
            else:
                chosen.update(self._spin_partners(determinant).tolist())
        return np.array(sorted(chosen), np.int64)

    def _arrangement_count(self, determinant: int) -> int:
        """Count the ways to put the determinant's spins on its open shells."""
        beta, alpha = divmod(determinant, 1 << self.molecule.orbitals)
        return math.comb((alpha ^ beta).bit_count(), (alpha & ~beta).bit_count())

    def _spin_partners(self, determinant: int) -> Ints:
        """List those ways that have the determinant's symmetry."""
        count = self.molecule.orbitals
        beta, alpha = divmod(determinant, 1 << count)
        open_shells, ups = alpha ^ beta, (alpha & ~beta).bit_count()
        bits = np.array([1 << k for k in range(count) if open_shells >> k & 1], np.int64)
        up = _arrangements(len(bits), ups) @ bits
        partners: Ints = (alpha & beta | up) | (alpha & beta | open_shells ^ up) << count
        return partners[np.flatnonzero(label_of(partners ^ determinant, self._labels) == 0)]


def determinant_energies(molecule: Molecule, determinants: Ints) -> Floats:
    single, pair = diagonal_energies(molecule)
    energies = np.full(len(determinants), molecule.constant)
    for first in range(0, len(determinants), _BLOCK):
        octets = determinants[first : first + _BLOCK, None].astype("<i8").view(np.uint8)
        filled = np.unpackbits(octets, 1, molecule.qubits, "little").astype(float)
        energies[first : first + _BLOCK] += np.einsum(
            "dp,dp->d", filled @ pair / 2 + single, filled
        )
    return energies


@cache
def _arrangements(places: int, ones: int) -> Ints:
    return (strings_of(places, ones)[:, None] >> np.arange(places)) & 1


def _means(matrix: Numbers, vectors: Numbers) -> Floats:
    return np.asarray((vectors.conj() * (matrix @ vectors)).sum(axis=0).real)
