"""Simulates constant gates on a product of sparse states, each qubit in a basis of its own.

Nineteen singlet pairs are 2^19 basis states, but only 38 as a product. And a transpiler leaves many
qubits at a time in another basis, each of which would double the list. So one-qubit gates are only
collected, and after a wider gate each of its qubits is turned to the basis with the fewest states.
"""

import copy
import math
from collections.abc import Iterable
from functools import reduce

import numpy as np

from qshard.arrays import Ints
from qshard.compiler.lowering.starts.pair_gates import (
    IDENTITY,
    PairGate,
    PairMatrix,
    adjoint,
    product,
)
from qshard.compiler.lowering.starts.sparse_state import SparseState, scaled
from qshard.numerics.gf2 import units
from qshard.state.layout import members_of

NEGLIGIBLE = 1e-13
"""A smaller amplitude is taken for what rounding has left of a zero."""
BUDGET = 1e-11
"""For the length of all such amplitudes."""
_ROUNDING = 2e-15
"""Once a quarter of the budget is spent, only these are left out until the end. A synthesis with
larger errors would otherwise pay for the same ones at every gate."""
_FEW_STATES = 16
"""Factors with no more states in all are joined without first trying to split them."""
_SPARE_STATES, _STATES_A_ROTATION, _PASSING_FACTOR = 64, 2, 8
"""An opening has a rotation for nearly each of its states, and so many times more on the way. What
grows faster is the circuit itself."""


class NotSparseError(Exception):
    """The state has too many basis states, or has too many small ones to leave them out."""


class ProductState:
    """A product of sparse states, which begins as |0...0>.

    Factors are never changed in place, so a copy is cheap.
    """

    def __init__(self, qubits: int) -> None:
        self.dropped = 0.0
        """The lengths of all that was taken for zero."""
        self._usual_states = _SPARE_STATES
        self._factors = {1 << qubit: SparseState.basis(0) for qubit in range(qubits)}
        """By the mask of their qubits."""
        self._waiting: list[PairMatrix] = [IDENTITY] * qubits
        """For each qubit, the gate that has yet to act on its factor."""

    @classmethod
    def of(cls, qubits: int, state: SparseState) -> "ProductState":
        result = cls(qubits)
        result._factors = {(1 << qubits) - 1: state}
        result._usual_states += state.size
        result._split((1 << qubits) - 1)
        return result

    def copy(self) -> "ProductState":
        other = copy.copy(self)
        other._factors, other._waiting = dict(self._factors), list(self._waiting)
        return other

    @property
    def is_short(self) -> bool:
        """Whether it has no more states than an opening with so many rotations may leave."""
        return all(each.size <= self._usual_states for each in self._factors.values())

    def whole(self) -> SparseState:
        """The product of its factors."""
        factors = [each for _, each in self.factors()]
        self._require_sparse(math.prod(each.size for each in factors))
        return reduce(SparseState.times, factors)

    def apply(self, gates: Iterable[PairGate], is_rotation: bool = False) -> None:
        for gate in gates:
            self._usual_states += _STATES_A_ROTATION * is_rotation
            if gate.qubits.bit_count() < 2:
                self._collect(gate)
                continue
            mask, qubits = self._joined(gate.qubits), members_of(gate.qubits)
            turned = [qubit for qubit in qubits if self._catch_up(mask, qubit)]
            before = self._factors[mask].size
            self._act(mask, gate)
            if turned or self._factors[mask].size > before + _FEW_STATES:
                for qubit in qubits:
                    self._shorten(mask, qubit)

    def factors(self) -> list[tuple[int, SparseState]]:
        """The masks and states of its smallest factors, with every gate applied."""
        for mask in list(self._factors):
            for qubit in members_of(mask):
                self._catch_up(mask, qubit)
            self._prune(mask)
            self._split(mask)
        for mask in self._factors:
            self._make_real(mask)
        self._require_sparse(0)
        return sorted(self._factors.items(), key=lambda each: each[0] & -each[0])

    @property
    def _negligible(self) -> float:
        return NEGLIGIBLE if self.dropped < BUDGET / 4 else _ROUNDING

    def _drop(self, length: float) -> None:
        self.dropped += length

    def _prune(self, mask: int) -> None:
        """Leaves out the states below the rest of the budget, if it covers them all."""
        state, left = self._factors[mask], BUDGET - self.dropped
        is_light = state.weights <= left * left
        if (length := math.sqrt(math.fsum(state.weights[is_light].tolist()))) <= left:
            self._factors[mask] = SparseState(state.states[~is_light], state.amplitudes[~is_light])
            self._drop(length)

    def _make_real(self, mask: int) -> None:
        """Make a factor real but for one phase, if the budget covers that."""
        state = self._factors[mask]
        weights = state.weights
        phase = complex(state.amplitudes[weights.argmax()]) / math.sqrt(weights.max())
        turned = scaled(state.amplitudes, phase.conjugate())
        length = math.sqrt(math.fsum(np.square(turned.imag).tolist()))
        if state.size > 1 and 0 < length <= BUDGET - self.dropped:
            self._factors[mask] = state._replace(
                amplitudes=scaled(turned.real.astype(complex), phase)
            )
            self._drop(length)

    def _collect(self, gate: PairGate) -> None:
        qubit, (a, b, c, d) = max(gate.qubits.bit_length() - 1, 0), gate.matrix
        if not gate.x:
            entries = enumerate((a, d if gate.z else a))
            a, d = (z if all(v == bit for _, v in gate.conditions) else 1 for bit, z in entries)
        self._waiting[qubit] = product((a, b, c, d), self._waiting[qubit])

    def _act(self, mask: int, step: PairGate) -> None:
        self._factors[mask], dropped = self._factors[mask].after(step, self._negligible)
        self._drop(dropped)
        self._require_sparse(self._factors[mask].size)

    def _require_sparse(self, states: int) -> None:
        if states > _PASSING_FACTOR * self._usual_states or self.dropped > BUDGET:
            raise NotSparseError

    def _catch_up(self, mask: int, qubit: int) -> bool:
        """Whether the waiting gate changes the qubit's basis."""
        matrix, self._waiting[qubit] = self._waiting[qubit], IDENTITY
        if matrix != IDENTITY:
            self._act(mask, PairGate(1 << qubit, 0, (), matrix))
        return min(abs(matrix[0]), abs(matrix[1])) > NEGLIGIBLE

    def _shorten(self, mask: int, qubit: int) -> None:
        state = self._factors[mask]
        if state.size > 2 and (matrix := state.aligning(1 << qubit)):
            shorter, dropped = state.after(PairGate(1 << qubit, 0, (), matrix), self._negligible)
            if 4 * shorter.size <= 3 * state.size:
                self._factors[mask], self._waiting[qubit] = shorter, adjoint(matrix)
                self._drop(dropped)

    def _joined(self, qubits: int) -> int:
        """The mask of one factor that has all these qubits."""
        masks = [mask for mask in self._factors if mask & qubits]
        sizes = [self._factors[mask].size for mask in masks]
        if math.prod(sizes) > max(_FEW_STATES, *sizes):
            for mask in masks:
                self._split(mask)
            masks = [mask for mask in self._factors if mask & qubits]
            self._require_sparse(math.prod(self._factors[mask].size for mask in masks))
        state = self._factors.pop(masks[0])
        for mask in masks[1:]:
            state = state.times(self._factors.pop(mask))
        self._factors[sum(masks)] = state
        return sum(masks)

    def _split(self, mask: int) -> None:
        """Each part is read off the states that agree with the heaviest one outside it."""
        if not mask & (mask - 1):
            return
        whole = self._factors.pop(mask)
        anchor = int(whole.weights.argmax())
        first, pivot = int(whole.states[anchor]), complex(whole.amplitudes[anchor])
        for qubit in units(mask & ~whole.varying):
            self._factors[qubit], mask = SparseState.basis(first & qubit), mask ^ qubit
        whole = SparseState(whole.states & mask, whole.amplitudes)
        if not mask:
            self._factors[qubit] = SparseState(self._factors[qubit].states, whole.amplitudes)
            return
        parts, rebuilt = {}, SparseState(np.zeros(1, np.int64), np.array([pivot]))
        for part in _independent_sets(whole.states ^ first & mask):
            own = (whole.states ^ first) & mask & ~part == 0
            ratios = scaled(whole.amplitudes[own], 1 / pivot)
            parts[part] = SparseState(whole.states[own] & part, ratios)
        if len(parts) > 1 and math.prod(each.size for each in parts.values()) == whole.size:
            for each in parts.values():
                rebuilt = rebuilt.times(each)
            if (error := _distance(whole, rebuilt)) <= NEGLIGIBLE:
                self._drop(error)
                for part, each in parts.items():
                    length = math.sqrt(math.fsum(each.weights.tolist()))
                    self._factors[part] = each._replace(amplitudes=each.amplitudes * (1 / length))
                    pivot *= length
                last = self._factors[part]
                self._factors[part] = last._replace(amplitudes=scaled(last.amplitudes, pivot))
                return
        self._factors[mask] = whole


def _independent_sets(differences: Ints) -> list[int]:
    """Masks of qubits, such that each difference's part in each mask is a difference too."""
    known, sets = set(differences.tolist()), list[int]()
    for each in sorted(known - {0}, key=lambda each: (each.bit_count(), each)):
        met = [mask for mask in sets if mask & each]
        if each & ~sum(met) or any(each & mask not in known for mask in met):
            sets = [*(mask for mask in sets if mask not in met), sum(met) | each]
    return sets


def _distance(one: SparseState, other: SparseState) -> float:
    """Compute the distance between two states of one size."""
    first, second = np.argsort(one.states), np.argsort(other.states)
    if not np.array_equal(one.states[first], other.states[second]):
        return math.inf
    difference = SparseState(first, one.amplitudes[first] - other.amplitudes[second])
    return math.sqrt(math.fsum(difference.weights.tolist()))
