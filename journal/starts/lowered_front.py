"""Method A of starts.md, which lost. It ran as compiler/starts/leading.py, from `lower`."""

from collections.abc import Callable, Collection, Iterator

from msgspec.structs import replace

from qshard.arithmetic.operations import LoweredCircuit, Operation, Rotation
from qshard.compiler.gates.footprints import flipped_qubits
from qshard.compiler.lowering.conservation import conserved_sets, conserves
from qshard.compiler.lowering.starts.pair_gates import of_operation
from qshard.compiler.lowering.starts.preparing import conserving_gates
from qshard.compiler.lowering.starts.product_state import NotSparseError, ProductState
from qshard.compiler.lowering.starts.sparse_state import SparseState
from qshard.compiler.lowering.symbolic import is_real, support
from qshard.model.circuit import Circuit


def constant_front(circuit: LoweredCircuit) -> Iterator[int]:
    """The positions of the constant operations that commute with all others before them."""
    flipped = touched = 0
    for place, op in enumerate(circuit.operations):
        is_constant = not isinstance(op, Rotation) or isinstance(circuit.angles[op.angle], float)
        if is_constant and not (flipped_qubits(op) & touched or support(op) & flipped):
            yield place
            continue
        flipped, touched = flipped | flipped_qubits(op), touched | support(op)
        if flipped.bit_count() == circuit.qubits:
            return


def with_conserving_front(
    circuit: LoweredCircuit, lower: Callable[[Circuit], LoweredCircuit]
) -> LoweredCircuit | None:
    """The same state, if only constant operations at the front change the number of ones.

    Where the later operations are real, complex ones at the front are replaced too, since the state
    that they leave may be real.
    """
    operations, front = circuit.operations, list(constant_front(circuit))
    if not front:
        return None
    later = _without(operations, set(front))
    counted = sum(conserved_sets(later, circuit.qubits))
    breaking = {place for place in front if not conserves(operations[place], [counted])}
    if not breaking or counted.bit_count() <= sum(circuit.conserved).bit_count():
        return None
    imaginary = {place for place in front if not is_real(operations[place])}
    choices = [breaking | imaginary] if imaginary - breaking and all(map(is_real, later)) else []
    for needed in *choices, breaking:
        taken = _with_earlier(circuit, front, needed)
        state = ProductState.of(circuit.qubits, SparseState.basis(circuit.initial))
        try:
            for place in taken:
                state.apply(of_operation(operations[place], circuit.angles), is_rotation=True)
            gates = conserving_gates(state)
        except NotSparseError:
            continue
        start = gates is not None and lower(Circuit(circuit.qubits, [], gates))
        if start and (start.real or needed is breaking):
            start = replace(start, rounding=start.rounding + state.dropped)
            return _joined(start, circuit, _without(operations, set(taken)))
    return None


def _without(operations: tuple[Operation, ...], places: Collection[int]) -> list[Operation]:
    return [op for place, op in enumerate(operations) if place not in places]


def _with_earlier(circuit: LoweredCircuit, front: list[int], needed: set[int]) -> list[int]:
    """These positions, and those of the `front` that they must wait for."""
    taken, flipped, touched = [], 0, 0
    for place in reversed(front):
        op = circuit.operations[place]
        if place in needed or flipped_qubits(op) & touched or support(op) & flipped:
            flipped, touched = flipped | flipped_qubits(op), touched | support(op)
            taken.append(place)
    return taken[::-1]


def _joined(
    start: LoweredCircuit, circuit: LoweredCircuit, rest: list[Operation]
) -> LoweredCircuit:
    operations, angles = list(start.operations), list(start.angles)
    for op in rest:
        operations.append(replace(op, angle=len(angles)) if isinstance(op, Rotation) else op)
        angles += [circuit.angles[op.angle]] if isinstance(op, Rotation) else []
    return replace(
        circuit,
        initial=start.initial,
        operations=tuple(operations),
        angles=tuple(angles),
        real=all(map(is_real, operations)),
        conserved=conserved_sets(operations, circuit.qubits),
        phase=circuit.phase + start.phase,
        rounding=circuit.rounding + start.rounding,
    )
