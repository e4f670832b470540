"""Lowers a circuit as it was written to a few cheap operations that do the same.

The technique is Clifford conjugation, as in Pauli-based computation: Clifford gates are commuted
past the rotations between them, which only changes those rotations' Pauli strings. For example,

    H(0) H(1)  CX(0,1)  RZ(t,1)  CX(0,1)  H(0) H(1)

becomes one rotation by t about X0 X1, since the six Clifford gates then meet and cancel. Rotations
are then merged and constant gates fused. docs/internals/lowering.md lists the steps in order.
"""

from collections.abc import Iterator
from contextlib import suppress
from copy import deepcopy
from itertools import chain
from typing import NamedTuple

from msgspec.structs import replace

from qshard.arithmetic.operations import Flip, LoweredCircuit, Operation, Rotation, Unitary
from qshard.compiler.lowering.angles import AngleTable, exact_quarters
from qshard.compiler.lowering.blocks.rebuilding import rebuild
from qshard.compiler.lowering.cliffords import TooManyTermsError, remove_cliffords
from qshard.compiler.lowering.conservation import conserved_sets
from qshard.compiler.lowering.diagonals import merge_diagonals
from qshard.compiler.lowering.folding import fold_constants
from qshard.compiler.lowering.fusion import fuse
from qshard.compiler.lowering.merging import merge_rotations
from qshard.compiler.lowering.routing import closing_gates
from qshard.compiler.lowering.split_circuit import (
    MOST_MOVING_CONTROLS,
    SWAP_MATRIX,
    SplitCircuit,
    primitive_gates,
)
from qshard.compiler.lowering.starts.opening import replacements
from qshard.compiler.lowering.starts.product_state import NotSparseError
from qshard.compiler.lowering.starts.rebuilt import rebuilt_start
from qshard.compiler.lowering.starts.sparse_state import SparseState
from qshard.compiler.lowering.symbolic import SymbolicOperation, SymbolicRotation, is_real, support
from qshard.compiler.removal import USUAL_RULES, Rules
from qshard.model.circuit import Circuit, Gate
from qshard.model.expression import Angle


def lower(circuit: Circuit, rules: Rules = USUAL_RULES) -> LoweredCircuit:
    """Lower as `lower_whole` does, or with an opening for the same state that conserves more."""
    best = whole = lower_whole(circuit, rules)
    others = _with_other_openings(circuit, rules)
    while best.counted_qubits < circuit.qubits and (other := next(others, None)):
        best = max(best, other, key=lambda each: each.counted_qubits)
    return replace(best, start_axes=whole.start_axes)


def _with_other_openings(circuit: Circuit, rules: Rules) -> Iterator[LoweredCircuit]:
    for state, start, rest in replacements(circuit):
        if not (left := rules.after(state.dropped)):
            continue
        lowered = lower_whole(replace(circuit, gates=[*start, *rest]), left)
        yield replace(lowered, rounding=lowered.rounding + state.dropped)
        parts = primitive_gates(replace(circuit, gates=rest))
        with suppress(NotSparseError):
            for each in _rebuilt(circuit.qubits, parts, left, state.whole()):
                lowered = _finished(circuit.qubits, each)
                yield replace(lowered, rounding=lowered.rounding + state.dropped)


def lower_whole(
    circuit: Circuit, rules: Rules = USUAL_RULES, *, searches: bool = True
) -> LoweredCircuit:
    """The lowered circuit. Composite gates are recognised by what they do, not by their names.

    Constant angles within rounding of a multiple of pi/2, or of each other, are taken as exact,
    until the differences exhaust the budgets in `AngleTable`. Unless it `searches`, it takes the
    first candidate, which is the circuit as it was written.
    """
    return _finished(circuit.qubits, _best_candidate(circuit, rules, searches))


def lower_for_any_state(circuit: Circuit, rules: Rules = USUAL_RULES) -> LoweredCircuit:
    """Lower a circuit to operations with its whole matrix, and not only with its first column."""
    gates = [
        replace(gate, name="unitary", matrix=SWAP_MATRIX) if gate.name == "swap" else gate
        for gate in primitive_gates(circuit)
    ]
    candidates = []
    for any_width in False, True:
        split = SplitCircuit(
            circuit.qubits, gates, AngleTable(rules._replace(strict=True)), any_width
        )
        with suppress(TooManyTermsError):
            _, operations = remove_cliffords(split, any_width, on_any_state=True)
            merged = _merged(operations, split.angles)
            candidates.append(_LoweringCandidate(split.angles, split.start_wires, 0, merged))
    return _finished(circuit.qubits, max(candidates, key=_LoweringCandidate.score))


def _finished(qubits: int, candidate: "_LoweringCandidate") -> LoweredCircuit:
    table, start_wires, initial, symbolic = candidate
    symbolic = merge_diagonals(fuse(symbolic, table), table)
    operations: list[Operation] = []
    angles: list[Angle] = []
    for each in symbolic:
        if isinstance(each, SymbolicRotation):
            operations.append(Rotation(each.x, each.z, each.conditions, len(angles)))
            angles.append(table.angle(each.scale, each.base))
        else:
            operations.append(each)
    return LoweredCircuit(
        qubits=qubits,
        initial=initial,
        operations=tuple(operations),
        angles=tuple(angles),
        real=all(map(is_real, symbolic)),
        start_axes=start_wires,
        conserved=conserved_sets(symbolic, qubits),
        phase=table.phase(),
        rounding=table.removed,
        hidden=table.hidden,
        drift=table.drift,
    )


class _LoweringCandidate(NamedTuple):
    """The result of one way to prepare a circuit and remove its Clifford gates."""

    angles: AngleTable
    start_wires: tuple[int, ...]
    initial: int
    operations: list[SymbolicOperation]

    def score(self) -> tuple[int, bool, int]:
        """Qubits with a conserved count matter most, then realness, then few and narrow flips."""
        conserved = conserved_sets(self.operations, len(self.start_wires))
        costly = (op for op in self.operations if isinstance(op, SymbolicRotation | Unitary))
        cost = sum(1 + op.x.bit_count() if isinstance(op, SymbolicRotation) else 2 for op in costly)
        return sum(conserved).bit_count(), all(map(is_real, self.operations)), -cost


def _best_candidate(circuit: Circuit, rules: Rules, searches: bool) -> _LoweringCandidate:
    """The search stops once every qubit belongs to a conserved set."""
    candidates = _candidates(circuit.qubits, primitive_gates(circuit), rules)
    best = next(candidates)
    if not searches:
        return best
    score = best.score()
    while score[0] < circuit.qubits and (candidate := next(candidates, None)):
        if (other := candidate.score()) > score:
            best, score = candidate, other
    return best


def _candidates(qubits: int, gates: list[Gate], rules: Rules) -> Iterator[_LoweringCandidate]:
    """Gates with several controls were not transpiled, and are best kept whole."""
    split = SplitCircuit(qubits, gates, AngleTable(rules))
    yield (first := _candidate(split, any_width=False))
    if any(len(gate.controls) > MOST_MOVING_CONTROLS and gate.angles for gate in gates):
        with suppress(TooManyTermsError):
            yield _candidate(SplitCircuit(qubits, gates, AngleTable(rules), True), any_width=True)
    # Rebuilding drops differences of the size of its own rounding, so only a sector justifies it.
    searches: list[Iterator[_LoweringCandidate]] = [
        (each for each in _rebuilt(qubits, gates, rules) if each.score()[0] > first.score()[0])
    ]
    if any(isinstance(op, Flip | Unitary) for op in first.operations):
        is_transpiled = all(len(gate.controls) < 2 for gate in gates)
        searches.insert(is_transpiled, _with_fewer_cliffords(split, gates))
    yield from chain(*searches)


def _rebuilt(
    qubits: int, gates: list[Gate], rules: Rules, given: SparseState | None = None
) -> Iterator[_LoweringCandidate]:
    """The gates act on the `given` state, or else on |0...0>."""
    if not (rebuilt := rebuild(qubits, gates, angles := AngleTable(rules), on_zeros=given is None)):
        return
    initial, operations = rebuilt.initial, _merged(rebuilt.operations, angles)
    if given or rebuilt.opening:
        start = rebuilt_start(rebuilt, given or SparseState.basis(0))
        if not (start and angles.may_round(start.dropped)):
            return
        parts = primitive_gates(Circuit(qubits, [], start.gates))
        _, _, initial, opening = _candidate(SplitCircuit(qubits, parts, angles, True), True)
        operations = opening + operations
    yield _LoweringCandidate(angles, rebuilt.start_wires, initial, operations)


def _with_fewer_cliffords(split: SplitCircuit, gates: list[Gate]) -> Iterator[_LoweringCandidate]:
    """Yield candidates with scattered rotations cancelled, and then also with routing undone."""
    qubits = len(split.start_wires)
    constants = (angle for gate in gates for angle in gate.angles if isinstance(angle, float))
    is_resynthesised = None in map(exact_quarters, constants) or any(
        g.name == "unitary" for g in gates
    )
    angles = AngleTable(split.angles.rules)
    folded = fold_constants(gates, angles) if is_resynthesised else gates
    if folded is not gates:
        yield _candidate(split := SplitCircuit(qubits, folded, deepcopy(angles)), any_width=False)
    yield _candidate(SplitCircuit(qubits, folded + closing_gates(split), angles), any_width=True)


def _candidate(split: SplitCircuit, any_width: bool) -> _LoweringCandidate:
    initial, operations = remove_cliffords(split, any_width)
    start = _fold_classical_start(initial, _merged(operations, split.angles))
    return _LoweringCandidate(split.angles, split.start_wires, *start)


def _merged(operations: list[SymbolicOperation], angles: AngleTable) -> list[SymbolicOperation]:
    return merge_diagonals(merge_rotations(operations, angles), angles)


def _fold_classical_start(
    initial: int, operations: list[SymbolicOperation]
) -> tuple[int, list[SymbolicOperation]]:
    """Flips among qubits that nothing else has touched yet only change the initial state."""
    touched, rest = 0, []
    for op in operations:
        if isinstance(op, Flip) and not support(op) & touched:
            initial ^= (initial & op.controls == op.controls) << op.target
        else:
            touched |= support(op)
            rest.append(op)
    return initial, rest
