"""Keeps the sector of a circuit that ends by undoing a state's preparation, as an overlap's does.

The last gates of such a circuit turn the reference determinant into |0...0>, and so conserve
nothing. They need not be executed, since they only decide which amplitudes are read.
"""

from collections.abc import Iterator
from functools import reduce
from operator import or_

from msgspec.structs import replace

from qshard.arithmetic.operations import LoweredCircuit, Operation, Rotation, Unitary
from qshard.compiler.gates.footprints import flipped_qubits
from qshard.compiler.lowering.conservation import conserved_sets
from qshard.compiler.lowering.lower import lower
from qshard.compiler.removal import USUAL_RULES, Rules
from qshard.compiler.storage import sector_of
from qshard.compiler.switching import either
from qshard.model.circuit import Circuit, Gate, as_overlap
from qshard.model.expression import parameter
from qshard.model.problem import Problem
from qshard.state.layout import MIN_SHARD_QUBITS, mask_of, members_of


def lower_problem(
    problem: Problem, rules: Rules = USUAL_RULES
) -> tuple[Problem, LoweredCircuit, int]:
    """The problem that is planned, its lowered circuit, and the qubits that are stored flipped."""
    circuit = problem.circuit
    if problem.bra:
        bra = lower(problem.bra, rules)
        if problem.is_transition:
            switch = parameter(len(circuit.parameters) - 1)
            return problem, either(lower(circuit, rules), bra, switch), 0
        return problem, _undone_by(lower(circuit, rules), bra), bra.initial

    def option(flipped: int) -> tuple[Problem, LoweredCircuit, int]:
        undoing = [Gate("x", (qubit,)) for qubit in members_of(flipped)]
        opened = replace(circuit, gates=[*circuit.gates, *undoing]) if flipped else circuit
        return replace(problem, circuit=opened), lower(opened, rules), flipped

    is_measured = (
        problem.operators or problem.density_matrices or problem.is_transition or problem.space
    ) or problem.reduced
    options = []
    for flipped in [0] if is_measured else _likely_flips(circuit, rules):
        options.append(option(flipped))
        if options[-1][1].counted_qubits == circuit.qubits:
            break
    best = _, lowered, flipped = max(
        options, key=lambda each: (each[1].counted_qubits, not each[2])
    )
    # Qubits that never change, such as a frozen core, conserve whether they are flipped or not.
    if frozen := flipped & ~reduce(or_, map(flipped_qubits, lowered.operations), 0):
        return min(best, option(flipped ^ frozen), key=lambda each: _stored_states(*each[:2]))
    return best


def _stored_states(problem: Problem, circuit: LoweredCircuit) -> int:
    sector = sector_of(problem, circuit, qubits := max(circuit.qubits, MIN_SHARD_QUBITS))
    return sector.size if sector else 1 << qubits


def _likely_flips(circuit: Circuit, rules: Rules) -> Iterator[int]:
    """Any mask gives the right state. A transpiler may have merged the X gates with others."""
    if plain := _closing_flips(circuit):
        yield plain
    yield 0
    if (parts := as_overlap(circuit)) and (bra := lower(parts[0], rules)).counted_qubits:
        filled = (k for k, axis in enumerate(bra.start_axes) if bra.initial >> axis & 1)
        if (reference := mask_of(filled)) not in (0, plain):
            yield reference


def _closing_flips(circuit: Circuit) -> int:
    """The qubits that are flipped by the X gates after which no other gate names them."""
    flipped = 0
    for gate in circuit.gates:
        qubits = mask_of([*gate.qubits, *(qubit for qubit, _ in gate.controls)])
        is_x = gate.name == "x" and not gate.controls
        flipped = flipped ^ qubits if is_x else flipped & ~qubits
    return flipped


def _undone_by(ket: LoweredCircuit, bra: LoweredCircuit) -> LoweredCircuit:
    """The operations of `ket`, and then the inverse of those of `bra`.

    Each was lowered by itself, so the whole conserves whatever both do, however they are written.
    """
    undoing = (_inverse(each, len(ket.angles)) for each in reversed(bra.operations))
    operations = (*ket.operations, *undoing)
    return replace(
        ket,
        operations=operations,
        angles=(*ket.angles, *(-angle for angle in bra.angles)),
        real=ket.real and bra.real,
        conserved=conserved_sets(operations, ket.qubits),
        phase=ket.phase - bra.phase,
        rounding=ket.rounding + bra.rounding,
        hidden=ket.hidden + bra.hidden,
        drift=ket.drift + bra.drift,
    )


def _inverse(operation: Operation, first_angle: int) -> Operation:
    if isinstance(operation, Rotation):
        return replace(operation, angle=first_angle + operation.angle)
    if isinstance(operation, Unitary):
        return replace(operation, matrix=operation.matrix.conj().T.copy())
    return operation
