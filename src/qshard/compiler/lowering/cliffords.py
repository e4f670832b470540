"""Removes as many Clifford gates from a circuit as it can, in two sweeps.

Forwards, closed blocks and one-qubit Clifford gates are commuted to the end, where their product is
one Clifford gate on each wire. Backwards, that product is commuted to the start, and a gate of it
is left behind wherever the wire's gauge changes. What remains picks the initial state and a phase.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from qshard.arithmetic.operations import Flip, Sign, Unitary
from qshard.arrays import Ints
from qshard.compiler.lowering import split_circuit as parts
from qshard.compiler.lowering.angles import QUARTER
from qshard.compiler.lowering.closed_blocks import EXECUTED, closed_blocks
from qshard.compiler.lowering.gauge import GAUGES, gauge_changes
from qshard.compiler.lowering.local_clifford import LocalClifford, SignedPauli, word_between
from qshard.compiler.lowering.row_kinds import AXIS, HADAMARD, ROOT_X, ROOT_Z
from qshard.compiler.lowering.split_circuit import HADAMARD_MATRIX, SplitCircuit
from qshard.compiler.lowering.symbolic import SymbolicOperation, SymbolicRotation
from qshard.compiler.lowering.tableau import BLOCK, GROWTH, ITEM, KIND, CliffordTableau, X, Z
from qshard.numerics.gf2 import combine
from qshard.state.layout import members_of

_GATES_PER_GROWTH = 1.5
"""A block is executed unless it has so many gates for each wire that its rotations spread to."""
_MOST_EXPANDED_ZEROS = 6
"""A sign that asks for so many zeros may become 2^zeros signs that ask only for ones."""
_INVERSES = {"H": (HADAMARD, 0), "S": (ROOT_Z, 3), "X": (ROOT_X, 2), "Z": (ROOT_Z, 2)}


class TooManyTermsError(Exception):
    """Too many controls of one rotation are no longer diagonal to multiply them out."""


def remove_cliffords(
    split: SplitCircuit, any_width: bool, on_any_state: bool = False
) -> tuple[int, list[SymbolicOperation]]:
    """The initial basis state and the operations on it. The phase goes to `split.angles`.

    With `any_width`, closed blocks are removed even if that makes rotations much wider, and signs
    that ask for zeros are multiplied out, since X gates around them would hide conserved counts.
    For a circuit that acts `on_any_state`, what remains at the start is executed too.
    """
    wires = len(split.start_wires)
    item_bases = np.array([getattr(item, "base", -1) for item in split.items], np.int64)
    blocks = closed_blocks(split.rows, wires)
    tableau = CliffordTableau(wires)
    operands = tableau.absorb(split.rows, blocks)
    unprofitable = _unprofitable(operands, item_bases, blocks)
    if unprofitable.any() and not any_width:
        tableau = CliffordTableau(wires)
        operands = tableau.absorb(split.rows, np.where(unprofitable, EXECUTED, blocks))
    letters = [(x << wire, z << wire) for wire in range(wires) for x, z in ((1, 0), (0, 1), (1, 1))]
    ends = _absorb(tableau, [number for x, z in letters for number in (AXIS, x, z, 0)])
    local = LocalClifford(ends[:, :3].tolist())
    last = [local.gauge(wire) for wire in range(wires)]
    changes = gauge_changes(operands, item_bases[operands[:, ITEM]], last)
    propagator = _BackwardPropagator(split, local, expands_signs=any_width)
    strings, end = operands[:, :3].tolist(), len(operands)
    starts = np.flatnonzero(np.diff(operands[:, ITEM], prepend=-1))[::-1]
    for start, item in zip(starts.tolist(), operands[starts, ITEM].tolist(), strict=True):
        propagator.change_gauges(changes.get(item, []))
        propagator.commute_through(split.items[item], strings[start:end])
        end = start
    propagator.change_gauges(changes.get(-1, []))
    if on_any_state:
        propagator.leave_all_behind(wires)
    _absorb(tableau, propagator.inverse_rows)
    initial, eighths = tableau.reference.tolist()
    split.angles.add_eighths(eighths)
    return initial, propagator.operations[::-1]


def _absorb(tableau: CliffordTableau, rows: list[int]) -> Ints:
    return tableau.absorb(np.array(rows, np.int64).reshape(-1, 4), np.empty(0, np.int64))


def _unprofitable(operands: Ints, item_bases: Ints, blocks: Ints) -> NDArray[np.bool_]:
    """Tell for each row whether its block is better executed.

    Rotations that may merge count once.
    """
    rotations = operands[operands[:, KIND] == AXIS]
    grown = rotations[(rotations[:, GROWTH] > 0) & (rotations[:, BLOCK] >= 0)]
    grown = grown[np.argsort(grown[:, BLOCK], kind="stable")]
    keys = np.stack([grown[:, BLOCK], grown[:, X] | grown[:, Z], item_bases[grown[:, ITEM]]])
    counted = grown[np.diff(keys, prepend=-1).any(axis=0)]
    growth = np.bincount(counted[:, BLOCK], counted[:, GROWTH], len(blocks))
    gates = np.bincount(blocks[blocks != EXECUTED], minlength=len(blocks))
    return np.isin(blocks, np.flatnonzero(_GATES_PER_GROWTH * growth > gates))


class _BackwardPropagator:
    """Commutes a `LocalClifford` to the start, and lists the operations behind it, last first."""

    def __init__(self, split: SplitCircuit, local: LocalClifford, expands_signs: bool) -> None:
        self.operations: list[SymbolicOperation] = []
        self.inverse_rows: list[int] = []
        """Clifford rows that take the product at the end to the present one."""
        self._angles, self._local, self._expands_signs = split.angles, local, expands_signs

    def change_gauges(self, changes: list[tuple[int, int]]) -> None:
        for wire, gauge in changes:
            for gate in word_between(self._local.gauge(wire), gauge):
                self._emit(gate, wire)

    def leave_all_behind(self, wires: int) -> None:
        """List the product's own gates, so that only a phase is left of it."""
        self.change_gauges([(wire, GAUGES.index((0, 1, 2, 3))) for wire in range(wires)])
        for wire in range(wires):
            for x, z in (1 << wire, 0), (0, 1 << wire):
                self._make_positive([self._local.conjugate(x, z, 0)])

    def commute_through(self, item: parts.CircuitItem, operands: list[SignedPauli]) -> None:
        strings = [self._local.conjugate(*operand) for operand in operands]
        if isinstance(item, parts.RotationItem):
            self._rotate(item, strings[0], _signed(strings[1:], item.values))
        elif isinstance(item, parts.SignItem):
            self._negate(_signed(strings, [1 - value for value in item.values]))
        else:
            own = 2 * len(item.wires)
            self._make_positive(strings[:own])
            conditions = tuple((z, odd) for _, z, odd in _signed(strings[own:], item.values))
            self.operations.append(Unitary(item.wires, item.matrix, conditions))

    def _rotate(
        self, item: parts.RotationItem, axis: SignedPauli, controls: list[SignedPauli]
    ) -> None:
        terms, scale, conditions = [axis], item.scale, []
        if sum(bool(x) for x, _, _ in controls) > parts.MOST_MOVING_CONTROLS:
            raise TooManyTermsError
        for control in controls:
            if control[0]:
                terms, scale = terms + [_product(term, control) for term in terms], scale / 2
            else:
                conditions.append(control[1:])
        for x, z, negative in terms:
            signed = -scale if negative else scale
            self.operations.append(SymbolicRotation(x, z, tuple(conditions), signed, item.base))

    def _negate(self, factors: list[SignedPauli]) -> None:
        if len(factors) == 2:
            # The gate with one factor negated is the plain gate times the other factor.
            for (_, _, negative), (x, z, _) in (factors, factors[::-1]):
                if negative:
                    self._divide("X" if x else "Z", (x | z).bit_length() - 1)
            self._angles.add_eighths(4 * (factors[0][2] & factors[1][2]))
        elif self._expands_signs and (signs := _expanded_signs(factors)):
            self._angles.add_eighths(4 * (0 in signs))
            self.operations += map(Sign, filter(None, signs))
            return
        else:
            self._make_positive(factors)
        qubits = sum(x | z for x, z, _ in factors)
        flipped = members_of(sum(x for x, _, _ in factors))
        hadamards = [Unitary((wire,), HADAMARD_MATRIX) for wire in flipped[1:]]
        gate = Flip(flipped[0], qubits ^ (1 << flipped[0])) if flipped else Sign(qubits)
        self.operations += *hadamards, gate, *hadamards

    def _make_positive(self, letters: list[SignedPauli]) -> None:
        for x, z, negative in letters:
            if negative:
                self._emit("Z" if x else "X", (x | z).bit_length() - 1)

    def _emit(self, gate: str, wire: int) -> None:
        self._divide(gate, wire)
        if gate == "H":
            self.operations.append(Unitary((wire,), HADAMARD_MATRIX))
        elif gate == "S":
            self.operations.append(SymbolicRotation(0, 1 << wire, (), QUARTER))
            self._angles.add_eighths(1)
        else:
            self.operations.append(Flip(wire, 0) if gate == "X" else Sign(1 << wire))

    def _divide(self, gate: str, wire: int) -> None:
        self._local.divide(gate, wire)
        kind, power = _INVERSES[gate]
        self.inverse_rows += kind, wire, power, 0


def _expanded_signs(factors: list[SignedPauli]) -> list[int]:
    """Masks of signs with the same product, as (1 - a) b is b + a b modulo 2. None if too many."""
    zeros = [z for _, z, negative in factors if negative]
    if any(x for x, _, _ in factors) or len(zeros) > _MOST_EXPANDED_ZEROS:
        return []
    ones = sum(z for _, z, negative in factors if not negative)
    return [ones | combine(zeros, chosen) for chosen in range(1 << len(zeros))]


def _signed(strings: list[SignedPauli], negations: Sequence[int]) -> list[SignedPauli]:
    return [(x, z, odd ^ flip) for (x, z, odd), flip in zip(strings, negations, strict=True)]


def _product(first: SignedPauli, second: SignedPauli) -> SignedPauli:
    """The product of two Pauli strings that commute."""
    (x1, z1, negative1), (x2, z2, negative2) = first, second
    x, z = x1 ^ x2, z1 ^ z2
    power = (x1 & z1).bit_count() + (x2 & z2).bit_count() + 2 * (z1 & x2).bit_count()
    return x, z, negative1 ^ negative2 ^ (((power - (x & z).bit_count()) >> 1) & 1)
