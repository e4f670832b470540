"""One circuit as OpenQASM: in native gates, or as Qiskit and PennyLane decompose and export it."""

from collections.abc import Iterator
from itertools import chain

import pennylane as qml
from qiskit import QuantumCircuit, qasm3, transpile
from qiskit.circuit import Parameter
from qiskit.circuit.library import PauliEvolutionGate, XXPlusYYGate
from qiskit.quantum_info import SparsePauliOp
from qiskit.transpiler import CouplingMap

from benchmarks.recipe import Op, Recipe

_ELEMENTARY = ["cx", "h", "s", "sdg", "sx", "sxdg", "x", "rx", "ry", "rz", "p"]
_BASES = {
    "pennylane": (_ELEMENTARY, 0),
    "qiskit": (_ELEMENTARY, 0),
    "optimized": (["cx", "rz", "sx", "x"], 3),
    "routed": (["cx", "rz", "sx", "x"], 2),
    "cz": (["cz", "rz", "sx", "x"], 1),
}
"""The gates and the optimisation level that each spelling is transpiled to."""
SPELLINGS = tuple(_BASES)

_PENNYLANE_NAMES = {"CNOT": "cx", "Hadamard": "h", "RX": "rx", "RY": "ry", "RZ": "rz"}


def native_qasm(recipe: Recipe, definitions: str = "") -> str:
    lines = ["OPENQASM 3.0;", 'include "stdgates.inc";', definitions]
    lines += [f"input float[64] {_name(index)};" for index in range(len(recipe.params))]
    lines.append(f"qubit[{recipe.qubits}] q;")
    for op in chain.from_iterable(map(_without_strings, recipe.ops)):
        angles = [_name(op.parameter)] if op.parameter is not None else []
        arguments = ", ".join(angles + [repr(angle) for angle in op.angles])
        operands = ", ".join(f"q[{qubit}]" for qubit in op.qubits)
        lines.append(
            f"{op.name}({arguments}) {operands};" if arguments else f"{op.name} {operands};"
        )
    return "\n".join(lines) + "\n"


def _without_strings(op: Op) -> list[Op]:
    """OpenQASM has no gate that reads other qubits than its own, so CZ gates apply the string."""
    if not op.name.startswith("fermionic"):
        return [op]
    signs = [Op("cz", (qubit, op.qubits[0])) for span in _spans(op) for qubit in span[1:-1]]
    name = op.name.removeprefix("fermionic_") + "_excitation"
    return [*signs, Op(name, op.qubits, parameter=op.parameter), *signs]


def _spans(op: Op) -> list[list[int]]:
    ends = zip(op.qubits[::2], op.qubits[1::2], strict=True)
    return [list(range(low, high + 1)) for low, high in ends]


def excitation_definitions() -> str:
    """The qubit excitations in CX and RY, 6 and 22 gates long."""
    turns = "".join(
        f"ry({sign}t/8) a; cx {control}, a; " for sign in ("", "-") for control in "bdbc"
    )
    return (
        "gate single_excitation(t) a, b "
        "{ cx a, b; ry(t/2) a; cx b, a; ry(-t/2) a; cx b, a; cx a, b; }\n"
        "gate double_excitation(t) a, b, c, d "
        f"{{ cx a, b; cx c, d; cx a, c; {turns}cx a, c; cx c, d; cx a, b; }}"
    )


def exported_qasm(recipe: Recipe, spelling: str) -> str:
    """Only the global phase may differ from the native circuit's."""
    parameters = [Parameter(_name(index)) for index in range(len(recipe.params))]
    circuit = QuantumCircuit(recipe.qubits)
    for op in recipe.ops:
        angles = () if op.parameter is None else (parameters[op.parameter],)
        if op.name.startswith("fermionic") and spelling != "pennylane":
            circuit.append(
                PauliEvolutionGate(_generator(op, recipe.qubits), *angles), circuit.qubits
            )
        elif op.name.startswith("fermionic") or op.name.endswith("excitation"):
            for name, qubits, parts in _pennylane_gates(op, *angles):
                getattr(circuit, name)(*parts, *qubits)
        elif op.name == "xx_plus_yy":
            circuit.append(XXPlusYYGate(*angles, *op.angles), op.qubits)
        else:
            getattr(circuit, op.name)(*angles, *op.angles, *op.qubits)
    basis, level = _BASES[spelling]
    # Qiskit 2.6 never finishes translating xx_plus_yy straight to CZ.
    circuit = transpile(circuit, basis_gates=_ELEMENTARY, optimization_level=0)
    line = CouplingMap.from_line(recipe.qubits) if spelling == "routed" else None
    circuit = transpile(
        circuit, basis_gates=basis, coupling_map=line, optimization_level=level, seed_transpiler=0
    )
    return qasm3.dumps(_in_logical_order(circuit) if line else circuit)


def _in_logical_order(routed: QuantumCircuit) -> QuantumCircuit:
    """Renumbered so that each qubit ends on its own wire, where the Hamiltonian expects it."""
    ends, circuit = routed.layout.final_index_layout(), QuantumCircuit(routed.num_qubits)
    return circuit.compose(routed, [ends.index(wire) for wire in range(len(ends))])


def _name(index: int) -> str:
    """Padded, since Qiskit declares inputs in the order of their names."""
    return f"theta_{index:05}"


def _generator(op: Op, qubits: int) -> SparsePauliOp:
    """G such that exp(-i a G) is the excitation."""
    half, product = len(op.qubits) // 2, SparsePauliOp("I" * qubits)
    factors = [(mode, -1) for mode in op.qubits[:half]] + [
        (mode, 1) for mode in op.qubits[: half - 1 : -1]
    ]
    for mode, lowers in factors:
        ladder = [
            ("Z" * mode + p, range(mode + 1), c) for p, c in (("X", 0.5), ("Y", 0.5j * lowers))
        ]
        product = product @ SparsePauliOp.from_sparse_list(ladder, qubits)
    return (0.5j * (product - product.adjoint())).simplify()


def _pennylane_gates(op: Op, angle: Parameter) -> Iterator[tuple[str, list[int], list[object]]]:
    """PennyLane takes numbers only, so its angles at 0 and 1 give each one's dependence."""
    for at_zero, at_one in zip(_decomposed(op, 0.0), _decomposed(op, 1.0), strict=True):
        pairs = zip(map(float, at_zero.parameters), map(float, at_one.parameters), strict=True)
        parts = [zero if zero == one else zero + (one - zero) * angle for zero, one in pairs]
        yield _PENNYLANE_NAMES[at_zero.name], at_zero.wires.tolist(), parts


def _decomposed(op: Op, angle: float) -> list[qml.operation.Operator]:
    spans = _spans(op)
    match op.name:
        case "single_excitation":
            return qml.SingleExcitation(angle, op.qubits).decomposition()
        case "double_excitation":
            return qml.DoubleExcitation(angle, op.qubits).decomposition()
        case "fermionic_single":
            return qml.FermionicSingleExcitation(-angle, wires=spans[0]).decomposition()
    return qml.FermionicDoubleExcitation(angle, wires1=spans[0], wires2=spans[1]).decomposition()
