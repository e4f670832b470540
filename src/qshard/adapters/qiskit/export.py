"""A trained state as a Qiskit circuit for hardware, and its samples for Qiskit's SQD addon."""

import math
from collections.abc import Iterator
from typing import cast

import numpy as np
from qiskit import QuantumCircuit
from qiskit.circuit.library import get_standard_gate_name_mapping
from qiskit.primitives import BitArray

from qshard.api.analysis import Analysis
from qshard.api.connection import Cluster, connected
from qshard.api.meaning import meaning_of
from qshard.api.named_states import StateLike, load_states
from qshard.api.run_states import StateSource
from qshard.api.spin_order import DoubtfulOrderError, order_of_states
from qshard.chemistry import SpinOrder, qubit_map
from qshard.chemistry.spin_terms import order_of_molecular_terms
from qshard.cluster.protocol.options import Options
from qshard.errors import InputError
from qshard.formats.qasm.writer import standard_gates
from qshard.model.circuit import Gate
from qshard.model.mode_order import with_modes_moved
from qshard.model.problem import Problem
from qshard.model.spin_order import checked_order
from qshard.numerics.bit_tables import extract_bits


def to_qiskit(
    state: StateLike, *, spin_order: SpinOrder | None = None, cluster: Cluster = None
) -> QuantumCircuit:
    """Return the circuit that prepares a run's state, or `(circuit, params)`, from all zeros.

    With a `spin_order`, its electrons are in that order. In "blocked" order, as ffsim and the SQD
    addon have it, a rotation of neighbouring orbitals is one `xx_plus_yy`. The global phase is
    kept, and final measurements are left out.
    """
    with connected(cluster) as connection:
        (source,) = load_states(connection, Options(), state)
    if source.stored:
        raise InputError("that state is a stored vector, which no circuit makes")
    circuit = source.problem.circuit.bind(source.params)
    if spin_order and (own := _own_order(source)) != checked_order(spin_order):
        modes = _modes_of(source.problem)
        places = [*_places(modes, own, spin_order), *range(modes, circuit.qubits)]
        circuit = with_modes_moved(circuit, places)
    result, known = QuantumCircuit(circuit.qubits), get_standard_gate_name_mapping()
    for gate in (part for each in _acting(circuit.gates) for part in _for_qiskit(each)):
        angles = cast(tuple[float, ...], gate.angles)
        if gate.name == "gphase":
            result.global_phase += -angles[0] if gate.inverse else angles[0]
            continue
        operation = known[gate.name.lower()].base_class(*angles)
        operation = operation.inverse() if gate.inverse else operation
        if controls := dict(gate.controls):
            values = sum(value << k for k, value in enumerate(controls.values()))
            operation = operation.control(len(controls), ctrl_state=values, annotated=False)
        result.append(operation, [*controls, *gate.qubits])
    return result


def to_bit_array(analysis: Analysis) -> BitArray:
    """Return the shots of `analyze` as the SQD addon takes them: spin up in the right half."""
    if not (analysis.counts and analysis.sector) or analysis.measured:
        raise InputError(
            "a BitArray needs the shots of analyze, from all qubits of a state of electrons"
        )
    order = _places(analysis.qubits, "blocked", analysis.sector.spin_order)
    seen = extract_bits(np.array([*analysis.counts]), order).tolist()
    counts = dict(zip(seen, analysis.counts.values(), strict=True))
    return BitArray.from_counts(counts, num_bits=analysis.qubits)


def _own_order(source: StateSource) -> SpinOrder:
    try:
        return order_of_states([source], None)
    except DoubtfulOrderError:
        raise InputError(
            "the circuit seems to be in blocked spin order, but does not say so, and spin_order "
            'is here the order that you want. Give circuit.with_spin_order("blocked") or '
            '"interleaved" for its own, or leave spin_order out to keep its qubits as they are'
        ) from None


def _modes_of(problem: Problem) -> int:
    """Count the qubits that are spin orbitals. The others are ancillas, and stay in place."""
    meaning, operator, qubits = meaning_of(problem), problem.hamiltonian, problem.circuit.qubits
    if meaning.kind == "spins":
        raise InputError("the qubits of a lattice of spins have no spin order")
    if not meaning.sites and operator and order_of_molecular_terms(operator, qubits):
        return operator.qubits
    return 2 * meaning.sites or qubits


def _places(qubits: int, old: SpinOrder, new: SpinOrder) -> list[int]:
    """List for each qubit in the `old` order the one that has its spin orbital in the `new`."""
    if qubits % 2:
        raise InputError(f"a spin order needs two qubits for each orbital, and not {qubits}")
    before, after = (qubit_map(qubits // 2, order).ravel() for order in (old, new))
    return [*map(int, after[np.argsort(before)])]


def _acting(gates: list[Gate]) -> Iterator[Gate]:
    """Leave out the rotations of two orbitals that are still both filled, or both empty."""
    filled, touched = set[int](), set[int]()
    for gate in gates:
        own = {*gate.qubits}
        is_idle = gate.name == "fermionic_single" and len(own & filled) != 1 and not own & touched
        if gate.name == "x" and not gate.controls:
            filled ^= own
        elif not (is_idle or gate.name in ("p", "cp")):
            touched |= own
        if not is_idle:
            yield gate


def _for_qiskit(gate: Gate) -> Iterator[Gate]:
    if gate.name == "fermionic_single" and abs(gate.qubits[0] - gate.qubits[1]) == 1:
        angles = gate.angles[0], -math.pi / 2
        return iter([Gate("xx_plus_yy", gate.qubits, angles, gate.controls, gate.inverse)])
    return standard_gates(gate)
