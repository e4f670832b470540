"""Approximations of a molecule's lowest states, from which exact or trained ones start.

Each symmetry gets a selected CI in functions of the wanted spin. No BLAS or LAPACK takes part, so
the guesses have the same bits on every CPU. See journal/exact-starts.md.
"""

import math
from functools import lru_cache
from itertools import combinations_with_replacement, islice
from typing import NamedTuple

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.chemistry.axial import axial_momentum
from qshard.chemistry.determinants import interleaving_signs
from qshard.chemistry.mapping import jordan_wigner
from qshard.chemistry.molecule import Molecule, SpinOrder, diagonal_energies, qubit_map
from qshard.chemistry.operators import state_penalty
from qshard.chemistry.selected_ci import Couplings, Root, SelectedCi
from qshard.chemistry.states.survey import spaces_of
from qshard.numerics.bit_tables import deposit_bits
from qshard.numerics.eigen import eigh, product

SIZES = 48, 160, 400
"""Spin functions in each round."""
_SPARE_ROOTS = 4
MOST_SYMMETRIES = 256
_MOST_ARRANGEMENTS = 252
"""Of one configuration's spins: those of ten open shells."""
_LEAST_DOUBT, _DOUBTED_CORRELATION = 0.02, 0.25
"""A state may lie below its guess by twice the second-order energy, so many hartree, and this share
of the correlation energy."""
_NEAR = 0.1
"""A symmetry goes on to the next round if it comes within so many hartree of a wanted state."""


class Guess(NamedTuple):
    """An eigenstate of the Hamiltonian within a few determinants."""

    states: Ints
    amplitudes: Floats
    """Basis states of the qubits, and their amplitudes in a circuit's signs."""
    energy: float
    estimate: float
    """The energy with its second-order correction."""
    doubt: float
    """How far below `energy` the true state may lie. It is 0 if the guess is exact."""


def lowest_guesses(
    molecule: Molecule, count: int, spin_order: SpinOrder, labels: Ints | None = None
) -> list[Guess]:
    """List orthogonal guesses for the target's `count` lowest states and some more, by estimate.

    The integrals must be real. With a multiplicity, the guesses have the least spin that Sz allows.
    `labels` tell the symmetries apart. By default they are the `symmetry_labels`.
    """
    hamiltonian = Couplings(jordan_wigner(molecule, "blocked"))
    every_space = spaces_of(molecule, hamiltonian, _SpinAdaptedCi, labels)
    spaces = [*islice(every_space, MOST_SYMMETRIES + count)]
    spin = Couplings(state_penalty(molecule, None, "blocked"))
    growing = spaces
    for size in SIZES:
        for space in growing:
            space.solve(max(size, 2 * count), count, spin)
        energies = sorted(root.energy for space in spaces for root in space.roots)
        ceiling = energies[count - 1] if len(energies) >= count else math.inf
        growing = [
            space
            for space in spaces
            if not space.is_exact and space.floor < ceiling + _NEAR * space.scale
        ]
    guesses = [space.guess(root, spin_order) for space in spaces for root in space.roots]
    if not all(space.roots or space.is_exact for space in spaces):  # That one may hold lower ones.
        guesses = [x._replace(doubt=x.doubt or _LEAST_DOUBT * spaces[0].scale) for x in guesses]
    return sorted(guesses, key=lambda guess: guess.estimate)


def joint_energies(molecule: Molecule, count: int) -> Floats:
    """Bound the lowest energies from above, also by mixing guesses that weak terms of H join."""
    guesses = lowest_guesses(molecule, count, "blocked")[: count + 3 * _SPARE_ROOTS]
    hamiltonian, matrix = Couplings(jordan_wigner(molecule, "blocked")), np.eye(len(guesses))
    for (row, bra), (column, ket) in combinations_with_replacement(enumerate(guesses), 2):
        differences = bra.states[:, None] ^ ket.states
        flips = hamiltonian.flips.searchsorted(differences) % len(hamiltonian.flips)
        to, of = np.nonzero(hamiltonian.flips[flips] == differences)
        elements = hamiltonian.elements(ket.states[of], flips[to, of]).real
        matrix[column, row] = bra.amplitudes[to] @ (elements * ket.amplitudes[of])
    return np.asarray(np.linalg.eigvalsh(matrix)[:count], float)


class _SpinAdaptedCi(SelectedCi):
    """A selected CI in whole configurations, of which it takes the functions of the wanted spin."""

    @property
    def floor(self) -> float:
        return min((root.energy - self._doubt(root) for root in self.roots), default=-math.inf)

    def solve(self, size: int, count: int, spin: Couplings) -> None:
        """Select about `size` functions for the `count` lowest roots, and find the roots."""
        functions = self._select(size, spin)
        if not len(functions):
            return
        matrix = _within(functions, self._hamiltonian.matrix(self.determinants).real)
        penalty = np.zeros_like(matrix)
        self.shift = self.scale if axial_momentum(self.molecule) else 0.0
        if self.shift:
            penalty = _within(functions, self._penalty.matrix(self.determinants).real)
        energies, vectors = eigh(matrix + self.shift * penalty)
        means = (vectors * product(penalty, vectors)).sum(axis=0) if self.shift else 0 * energies
        wanted = np.flatnonzero(means < 0.5)[: count + _SPARE_ROOTS]
        energies, vectors = energies[wanted], product(functions.T, vectors[:, wanted])
        corrections = np.zeros(len(wanted))
        if len(wanted) and not self.is_exact:
            corrections = self._second_order(energies, vectors.real, count)
        found = zip(energies.tolist(), corrections.tolist(), vectors.T, strict=True)
        self.roots = [Root(*fields, True) for fields in found]

    def guess(self, root: Root, spin_order: SpinOrder) -> Guess:
        orbitals, amplitudes = self.molecule.orbitals, root.amplitudes.real
        if spin_order == "interleaved":
            beta, alpha = np.divmod(self.determinants, 1 << orbitals)
            amplitudes = amplitudes * interleaving_signs(alpha, beta, orbitals)
        states = deposit_bits(self.determinants, qubit_map(orbitals, spin_order).ravel().tolist())
        estimate = root.energy + root.correction
        return Guess(states, amplitudes, root.energy, estimate, self._doubt(root))

    def _doubt(self, root: Root) -> float:
        if self.is_exact:
            return 0.0
        lowest = float(_diagonal(self.molecule, self._candidates[:1])[0])
        correlation = max(lowest - self.roots[0].energy, 0.0)
        return _LEAST_DOUBT * self.scale - 2 * root.correction + _DOUBTED_CORRELATION * correlation

    def _select(self, size: int, spin: Couplings) -> Floats:
        """Choose the determinants, and return the spin functions as rows over them."""
        # Low determinants join in any case, for states of a symmetry that no label shows.
        wanted = self.determinants, self._candidates[: size // 2], self._promising, self._candidates
        chosen, blocks, count = dict[int, None](), [], 0
        for determinant in np.concatenate([part[: 16 * size] for part in wanted]).tolist():
            if count >= size:
                break
            if determinant in chosen:
                continue
            members = np.array([determinant])
            if self.molecule.target.multiplicity:
                if self._arrangement_count(determinant) > _MOST_ARRANGEMENTS:
                    continue
                members = self._spin_partners(determinant)
            blocks.append(_null_space(spin.matrix(members).real.tobytes()))
            chosen |= dict.fromkeys(members.tolist())
            count += len(blocks[-1])
        self.determinants = np.array([*chosen], np.int64)
        functions, row, column = np.zeros((count, len(chosen))), 0, 0
        for block in blocks:
            height, width = block.shape
            functions[row : row + height, column : column + width] = block
            row, column = row + height, column + width
        return functions

    def _second_order(self, energies: Floats, vectors: Floats, count: int) -> Floats:
        """Return Epstein-Nesbet corrections, and rank the determinants that give them."""
        importance = np.where(np.arange(len(energies)) < count, 1.0, 0.3)
        largest = np.argsort(-(vectors * vectors * importance).sum(axis=1), kind="stable")
        outside, sources, places, values = self._couplings_out(largest, vectors)
        diagonal, gains = _diagonal(self.molecule, outside), []
        for energy, vector in zip(energies, vectors.T, strict=True):
            coupling = np.bincount(places, values.real * vector[sources], len(outside))
            half = abs(diagonal - energy) / 2
            gains.append(np.sqrt(half * half + coupling * coupling) - half)
        scores = (importance[:, None] * gains).sum(axis=0)
        self._promising = outside[np.argsort(-scores, kind="stable")[: np.count_nonzero(scores)]]
        return np.asarray(-np.sum(gains, axis=1))


def _within(functions: Floats, matrix: Floats) -> Floats:
    """Transform a symmetric matrix to the functions, each of which has few determinants."""
    for _ in range(2):
        terms = ((row[row != 0, None], matrix[row != 0]) for row in functions)
        matrix = np.array([(weights * rows).sum(axis=0) for weights, rows in terms]).T.copy()
    return matrix


@lru_cache(256)
def _null_space(penalty: bytes) -> Floats:
    """Return as rows the vectors on which a penalty vanishes. It is at least 1 on the others."""
    elements = np.frombuffer(penalty)
    values, vectors = eigh(elements.reshape(math.isqrt(len(elements)), -1))
    return np.asarray(vectors.real.T[values < 0.5])


def _diagonal(molecule: Molecule, determinants: Ints) -> Floats:
    """Compute `determinant_energies` in a fixed order."""
    single, pair = diagonal_energies(molecule)
    count = molecule.orbitals
    beta, alpha = np.divmod(determinants, 1 << count)

    def of_strings(strings: Ints, own: slice) -> tuple[Ints, Floats, Floats]:
        """Return each string's number, and the fillings and own energies of the distinct ones."""
        distinct, places = np.unique(strings, return_inverse=True)
        filled = 1.0 * (distinct[:, None] >> np.arange(count) & 1)
        fields = product(filled, pair[own, own]).real / 2 + single[own]
        return places, filled, (fields * filled).sum(axis=1)

    rows, up, of_up = of_strings(alpha, slice(count))
    columns, down, of_down = of_strings(beta, slice(count, None))
    energies: Floats = molecule.constant + of_up[rows] + of_down[columns]
    for field, filled in zip(product(up, pair[:count, count:]).real.T, down.T, strict=True):
        energies += field[rows] * filled[columns]
    return energies
