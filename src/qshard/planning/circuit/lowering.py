"""From a circuit as it was written to a few cheap operations that do the same."""

from qshard.model.circuit import Circuit, Gate
from qshard.model.expression import Angle
from qshard.planning.circuit.operations import Flip, LoweredCircuit, Operation, Rotation, Unitary
from qshard.planning.circuit.rewriting.charges import conserved_charges
from qshard.planning.circuit.rewriting.cliffords import remove_cliffords
from qshard.planning.circuit.rewriting.diagonals import merge_diagonals
from qshard.planning.circuit.rewriting.fusion import fuse
from qshard.planning.circuit.rewriting.merging import merge_rotations
from qshard.planning.circuit.rewriting.stream import Stream, primitive_gates
from qshard.planning.circuit.rewriting.turns import Angles, Step, Turn, is_real, support


def lower(circuit: Circuit) -> LoweredCircuit:
    """Composite gates are recognised by what they do, however they are named and spelled.

    Constant angles within rounding of a multiple of pi/2, or of each other, are taken as exact.
    """
    stream, initial, steps = _recognise(circuit)
    steps = merge_diagonals(fuse(steps), stream.angles)
    operations: list[Operation] = []
    angles: list[Angle] = []
    for step in steps:
        if isinstance(step, Turn):
            operations.append(Rotation(step.x, step.z, step.conditions, len(angles)))
            angles.append(stream.angles.angle(step.scale, step.base))
        else:
            operations.append(step)
    return LoweredCircuit(
        qubits=circuit.qubits,
        initial=initial,
        operations=tuple(operations),
        angles=tuple(angles),
        real=all(map(is_real, steps)),
        start_axes=stream.start_wires,
        charges=conserved_charges(steps, circuit.qubits),
        phase=stream.angles.phase(),
    )


def _recognise(circuit: Circuit) -> tuple[Stream, int, list[Step]]:
    """A cautious reading keeps rotations narrow. A bold one wins if it shows more charges."""
    gates, readings = primitive_gates(circuit), []
    for bold in (False, True):
        kept = _enclosed_quarter_turns(gates) if bold else frozenset()
        stream = Stream(circuit.qubits, gates, kept)
        initial, steps = remove_cliffords(stream, at_any_width=bold)
        steps = merge_diagonals(merge_rotations(steps, stream.angles), stream.angles)
        initial, steps = _fold_classical_start(initial, steps)
        if not bold and not any(isinstance(step, Flip | Unitary) for step in steps):
            return stream, initial, steps
        readings.append((stream, initial, steps))
    return max(
        readings, key=lambda each: sum(conserved_charges(each[2], circuit.qubits)).bit_count()
    )


def _fold_classical_start(initial: int, steps: list[Step]) -> tuple[int, list[Step]]:
    """Flips among qubits that nothing else has touched yet only change the initial state."""
    touched, rest = 0, []
    for step in steps:
        if isinstance(step, Flip) and not support(step) & touched:
            initial ^= (initial & step.controls == step.controls) << step.target
        else:
            touched |= support(step)
            rest.append(step)
    return initial, rest


def _enclosed_quarter_turns(gates: list[Gate]) -> frozenset[int]:
    """Constant rotations that stand alone on their qubit between gates on the same pair.

    They may be Clifford gates by accident, as in a Givens rotation by pi, and then hide the block.
    """
    angles, wires = Angles(), dict[int, list[int]]()
    for position, gate in enumerate(gates):
        for qubit in _qubits_of(gate):
            wires.setdefault(qubit, []).append(position)
    return frozenset(
        middle
        for positions in wires.values()
        for before, middle, after in zip(positions, positions[1:], positions[2:], strict=False)
        if gates[middle].angles
        and isinstance(angle := gates[middle].angles[0], float)
        and gates[before].name in ("x", "z")
        and gates[before].controls
        and _qubits_of(gates[before]) == _qubits_of(gates[after])
        and (angles.whole_quarters(angle) or 0) % 2
    )


def _qubits_of(gate: Gate) -> set[int]:
    return {*gate.qubits, *(qubit for qubit, _ in gate.controls)}
