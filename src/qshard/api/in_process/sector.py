"""A real state of a few thousand determinants, with the circuits and operators that act on it.

A gate is a list of pairs of determinants, and an operator is a sparse matrix. Neither depends on
the order of the gates, so a circuit that grows needs no new plan. See journal/small-solutions.md.
"""

import math
from collections.abc import Sequence
from itertools import takewhile
from typing import NamedTuple, Self

import numpy as np

from qshard.arithmetic.terms import is_real
from qshard.arrays import Floats, Ints
from qshard.chemistry import SpinOrder, qubit_map
from qshard.chemistry.fci import strings_of
from qshard.chemistry.states.configurations import StartVectors
from qshard.compiler.pool import excitation_table
from qshard.errors import CorruptionError
from qshard.kernels.determinants import pairs as kernels
from qshard.kernels.determinants.pairs import Pairs
from qshard.model.circuit import Circuit, Gate
from qshard.model.expression import linear_form
from qshard.model.pauli import PauliSum
from qshard.model.starts import opening_of
from qshard.model.superposition import FreeSuperposition
from qshard.model.symmetry import kept_labels, label_of
from qshard.numerics.bit_tables import bit_counts, deposit_bits, parities
from qshard.rank.queries import States
from qshard.state.layout import mask_of

_REAL_EXCITATIONS = "fermionic_single", "fermionic_double", "single_excitation", "double_excitation"
_MOST_OF_ALL_IRREPS = 1 << 20
_MOST_PAIRS = 1 << 24
"""Of a Hamiltonian. With the pool's, each takes up to 26 bytes. With more, a rank is as quick."""
_NOISE = 1e-9
"""A smaller term that leaves the irrep adds only its square to a variance, and is left out."""
_TOLERANCE = 1e-10
"""Of the checks for damage, relative to the sizes that are compared."""


class Rotations(NamedTuple):
    """Gate k turns the pairs of its move by `constants[k] + factors[k] * params[owners[k]]`."""

    moves: Ints
    owners: Ints
    factors: Floats
    constants: Floats

    def sines_and_cosines(self, params: Floats) -> tuple[Floats, Floats]:
        angles = self.constants + self.factors * np.append(params, 0.0)[self.owners]
        return np.sin(angles), np.cos(angles)


class SparseOperator(NamedTuple):
    """Symmetric, and without the constant of its Pauli sum."""

    diagonal: Floats
    starts: Ints
    columns: Pairs
    elements: Floats
    column_sums: Floats
    weight: float
    """The sizes of its terms together."""

    def times(self, psi: Floats) -> Floats:
        """Apply it to a normalised state, and check the sum of the result."""
        lam = self.diagonal * psi
        kernels.add_product(self.starts, self.columns, self.elements, psi, lam)
        _expect("the sum of H psi", np.sum(lam), np.sum(self.column_sums * psi), self.weight)
        return lam


class _Moves(NamedTuple):
    """Gates as rows (flip, source, signs) for `list_pairs`, and the angles of `Rotations`."""

    rows: Ints
    owners: Ints
    factors: Floats
    constants: Floats
    phase_flips: int
    """The qubits of the Z gates, once those are commuted to the start."""


class SmallSector:
    """The determinants that a circuit and a pool can reach, and the gates of both."""

    def __init__(
        self, determinants: Ints, labels: Ints, alpha: int, first: Ints, moves: Sequence[_Moves]
    ) -> None:
        self.determinants, self._labels, self._alpha = determinants, labels, alpha
        rows, numbers = np.unique(np.vstack([each.rows for each in moves]), False, True, axis=0)
        self._tables = kernels.list_pairs(determinants, *rows.T.copy())
        own, added = np.split(numbers.ravel(), [len(moves[0].rows)])
        self.circuit, self.pool = Rotations(own, *moves[0][1:4]), Rotations(added, *moves[1][1:4])
        self._opening, self._places = (
            FreeSuperposition(first, False),
            determinants.searchsorted(first),
        )
        self._signs = 1.0 - 2 * parities(first & moves[0].phase_flips)

    @classmethod
    def of(
        cls,
        circuit: Circuit,
        operators: Sequence[PauliSum],
        pool: Circuit | None,
        order: SpinOrder,
        starts: StartVectors | None = None,
    ) -> Self | None:
        """Make the sector, if it is small and the circuit is X gates and then real excitations.

        The opening of several `starts` may replace the X gates. The operators must keep the count
        of each spin.
        """
        opening = [*takewhile(lambda gate: gate.name == "x" and not gate.controls, circuit.gates)]
        start = mask_of(gate.qubits[0] for gate in opening)
        first = np.array(starts.states if starts else [start])
        rest = circuit.gates[len(opening_of(circuit) if starts else opening) :]
        own, added = _moves(rest), _moves(pool.gates if pool else [])
        if not (
            own and added and start.bit_count() == len(opening) and all(map(is_real, operators))
        ):
            return None
        spins = qubit_map(circuit.qubits // 2, order).tolist()
        alpha, (flips, sources, _) = mask_of(spins[0]), np.vstack([own.rows, added.rows]).T
        if (2 * bit_counts(sources & alpha) != bit_counts(flips & alpha)).any():
            return None
        terms = (each.x[abs(each.coefficients) > _NOISE] for each in operators)
        labels = kept_labels(np.concatenate([flips, first ^ start, *terms]), circuit.qubits)
        determinants = _determinants(spins, start, labels)
        if determinants is None:
            return None
        return cls(determinants, labels, alpha, first, (own, added))

    def matrix(self, operator: PauliSum) -> SparseOperator:
        """What leaves these determinants has no part in it."""
        x, z = operator.x, operator.z
        weights = operator.coefficients * (1 - (bit_counts(x & z) & 2))
        diagonal = np.zeros(len(self.determinants))
        kernels.string_sums(self.determinants, z[x == 0], weights[x == 0], diagonal)
        flips, firsts, sizes = np.unique(x, return_index=True, return_counts=True)
        stays = label_of(flips, self._labels) == 0
        numbers, sources = kernels.conserving_moves(flips * stays, self._alpha)
        bounds, pairs = kernels.list_pairs(self.determinants, flips[numbers], sources, 0 * sources)
        terms = np.column_stack([firsts, firsts + sizes])[numbers]
        elements = kernels.pair_elements(self.determinants, bounds, pairs, terms, z, weights)
        rows, column_sums = kernels.by_rows(pairs, elements, len(diagonal)), diagonal.copy()
        kernels.add_product(*rows, np.ones(len(diagonal)), column_sums)
        return SparseOperator(diagonal, *rows, column_sums, float(np.sum(abs(weights))))

    def state(self, gates: Rotations, params: Floats) -> Floats:
        psi = np.zeros(len(self.determinants))
        psi[self._places] = self._signs * self._opening.real_amplitudes(params)
        kernels.rotate(*self._tables, gates.moves, *gates.sines_and_cosines(params), psi)
        return psi

    def gradient(self, gates: Rotations, params: Floats, psi: Floats, lam: Floats) -> Floats:
        """Compute the gradient of <psi|H|psi> from the state and H times it."""
        turns, both = gates.sines_and_cosines(params), np.column_stack([psi, lam])
        slopes = kernels.rotate_back(*self._tables, gates.moves, *turns, both)
        (start, turned), square = both.T, np.sum(lam * lam)
        start[self._places] -= self._signs * self._opening.real_amplitudes(params)
        _expect("psi's distance from its start after the adjoint", np.abs(start).max(), 0.0)
        _expect("the squared length of H psi", np.sum(turned * turned), square, square)
        return _by_owner(gates, slopes, len(params))

    def largest(self, psi: Floats, count: int) -> States:
        places = np.argsort(-abs(psi), kind="stable")[: min(count, int(np.count_nonzero(psi)))]
        return States(self.determinants[places], psi[places].astype(complex))

    def pool_slopes(self, psi: Floats, lam: Floats) -> Floats:
        slopes = kernels.generator_means(*self._tables, self.pool.moves, psi, lam)
        return _by_owner(self.pool, slopes, int(self.pool.owners.max()) + 1)


def mean_of(psi: Floats, lam: Floats) -> float:
    """Compute the mean of the operator that made `lam`.

    BLAS would wake its threads for so short a sum.
    """
    _expect("its norm", norm := np.sum(psi * psi), 1.0)
    return float(np.sum(psi * lam) / norm)


def _expect(what: str, found: float, wanted: float, scale: float = 1.0) -> None:
    if not abs(found - wanted) <= _TOLERANCE * scale:
        raise CorruptionError(
            f"the state is damaged: {what} is {float(found)!r}, not {float(wanted)!r}. "
            "This machine's memory or CPU is faulty"
        )


def _by_owner(gates: Rotations, slopes: Floats, count: int) -> Floats:
    return np.bincount(gates.owners, 2 * gates.factors * slopes, count + 1)[:count].astype(float)


def _moves(gates: Sequence[Gate]) -> _Moves | None:
    excitations, angles, later_z = [], [], 0
    for gate in reversed(gates):
        if gate.controls or gate.name not in (*_REAL_EXCITATIONS, "z"):
            return None
        if gate.name == "z":
            later_z ^= 1 << gate.qubits[0]
            continue
        constant, atoms = linear_form(gate.angles[0])
        if len(atoms) > 1 or any(atom.operator != "parameter" for atom in atoms):
            return None
        owner, factor = next(((atom.index, each) for atom, each in atoms.items()), (0, 0.0))
        excitations.append(gate)
        angles.append((owner, factor, constant, later_z))
    owners, factors, constants, z_masks = np.array(angles[::-1], object).reshape(-1, 4).T
    rows, signs = excitation_table(excitations[::-1])
    flips, z, sources = rows.T
    # -iP is i^(Ys + 3) X Z, and a Z gate that passes an excitation on its qubit reverses it.
    odd = (bit_counts(flips & z) + 3) // 2 + parities(flips & z_masks.astype(np.int64))
    halves = signs * (0.5 - odd % 2)
    factors, constants = halves * factors.astype(float), halves * constants.astype(float)
    rows = np.column_stack([flips, sources, z])
    return _Moves(rows, owners.astype(np.int64), factors, constants, later_z)


def _determinants(spins: list[list[int]], start: int, labels: Ints) -> Ints | None:
    """List the determinants with the counts and label of `start`, ascending, unless too many."""
    orbitals, counts = len(spins[0]), [(start & mask_of(each)).bit_count() for each in spins]
    if (total := math.prod(math.comb(orbitals, each) for each in counts)) > _MOST_OF_ALL_IRREPS:
        return None
    up, down = map(deposit_bits, (strings_of(orbitals, each) for each in counts), spins)
    rows, columns = np.nonzero(label_of(up ^ start, labels)[:, None] == label_of(down, labels))
    singles = [each * (orbitals - each) for each in counts]
    doubles = sum(math.comb(each, 2) * math.comb(orbitals - each, 2) for each in counts)
    pairs = (sum(singles) + math.prod(singles) + doubles) * len(rows) ** 2 / total / 2
    is_small = len(rows) <= kernels.MOST_DETERMINANTS and pairs <= _MOST_PAIRS
    return np.sort(up[rows] | down[columns]) if is_small else None
