"""A `QuantumCircuit` as a `Circuit`, with its parameters in the order of `circuit.parameters`."""

from functools import reduce
from operator import add, mul
from typing import Any

import numpy as np
from qiskit import circuit as qk
from qiskit.synthesis import synth_permutation_basic

from qshard.errors import InputError
from qshard.model.builder import validate
from qshard.model.circuit import Circuit, Gate
from qshard.model.expression import FUNCTIONS, Angle, call, parameter, power
from qshard.model.gates import GATES, MAX_UNITARY_QUBITS, modified

_RENAMED = {"c3sx": "c3sqrtx", "rcccx": "rc3x", "global_phase": "gphase"}
_STANDARD: Any = qk.library.get_standard_gate_name_mapping()


def to_circuit(circuit: Any) -> Circuit:
    """Qubit k stays qubit k. Final measurements are left out, and the global phase is kept."""
    converted = Conversion(circuit).circuit
    validate(converted)
    return converted


class Conversion:
    """`measured` gives, for each classical bit that is written, the qubit that it reads."""

    def __init__(self, source: Any) -> None:
        parameters = source.parameters
        self._parameters = {each.name: parameter(k) for k, each in enumerate(parameters)}
        self._touched: set[int] = set()
        self._finished: set[int] = set()
        self.measured: dict[Any, int] = {}
        gates = self._body(source, range(source.num_qubits), source.clbits)
        self.circuit = Circuit(source.num_qubits, list(self._parameters), gates)

    def _body(self, body: Any, places: Any, clbits: Any) -> list[Gate]:
        qubit_of = dict(zip(body.qubits, places, strict=True))
        clbit_of = dict(zip(body.clbits, clbits, strict=True))
        phase = self._angle(body.global_phase)
        gates = [] if phase == 0 else [Gate("gphase", (), (phase,))]
        for instruction in body.data:
            name = instruction.name
            qubits = tuple([qubit_of[qubit] for qubit in instruction.qubits])
            if instruction.is_standard_gate() and (name := _RENAMED.get(name, name)) in GATES:
                self._act_on(qubits, name)
                gates.append(Gate(name, qubits, tuple(map(self._angle, instruction.params))))
            else:
                bits = [clbit_of[bit] for bit in instruction.clbits]
                gates += self._operation(instruction.operation, qubits, bits)
        return gates

    def _operation(self, op: Any, qubits: tuple[int, ...], clbits: list[Any]) -> list[Gate]:
        if isinstance(op, qk.Barrier | qk.Delay):
            return []
        if isinstance(op, qk.Measure):
            self.measured[clbits[0]] = qubits[0]
            self._finished.add(qubits[0])
            return []
        if isinstance(op, qk.Reset) and qubits[0] not in self._touched:
            return []
        if isinstance(op, qk.library.UnitaryGate) and len(qubits) <= MAX_UNITARY_QUBITS:
            self._act_on(qubits, op.name)
            return [Gate("unitary", qubits, matrix=np.array(op.params[0], complex))]
        if isinstance(op, qk.library.PermutationGate):
            return self._body(synth_permutation_basic(op.pattern), qubits, [])
        if isinstance(op, qk.AnnotatedOperation):
            return self._annotated(op.base_op, op.modifiers, qubits)
        if _is_plainly_controlled(op, qubits):
            control = qk.ControlModifier(op.num_ctrl_qubits, op.ctrl_state)
            return self._annotated(op.base_gate, [control], qubits)
        if hasattr(op, "to_instruction") and not isinstance(op, qk.Instruction):
            op = op.to_instruction()
        if getattr(op, "definition", None) is None:
            raise InputError(
                f"{op.name!r} on qubits {list(qubits)} is not a unitary gate with a definition; "
                "only unitary circuits with final measurements can be simulated"
            )
        return self._body(op.definition, qubits, clbits)

    def _annotated(self, base: Any, modifiers: list[Any], qubits: tuple[int, ...]) -> list[Gate]:
        if not modifiers:
            alone = qk.QuantumCircuit(len(qubits))
            alone.append(base, alone.qubits, copy=False)
            return self._body(alone, qubits, [])
        *inner, outer = modifiers
        if isinstance(outer, qk.ControlModifier):
            count = outer.num_ctrl_qubits
            self._act_on(qubits[:count], base.name)
            controls = tuple((qubits[k], outer.ctrl_state >> k & 1) for k in range(count))
            gates = self._annotated(base, inner, qubits[count:])
            return [modified(gate, controls, invert=False) for gate in gates]
        exponent = outer.power if isinstance(outer, qk.PowerModifier) else -1
        if exponent != int(exponent):
            raise InputError(f"{base.name!r} is raised to the power {exponent}; transpile it first")
        gates = self._annotated(base, inner, qubits)
        if exponent < 0:
            gates = [modified(gate, (), invert=True) for gate in reversed(gates)]
        return gates * abs(int(exponent))

    def _act_on(self, qubits: tuple[int, ...], name: str) -> None:
        if not self._finished.isdisjoint(qubits):
            raise InputError(
                f"{name!r} acts on qubits {list(qubits)} after a measurement; "
                "only final measurements can be simulated"
            )
        self._touched.update(qubits)

    def _angle(self, value: Any) -> Angle:
        if isinstance(value, qk.Parameter):
            return self._parameters[value.name]
        if isinstance(value, qk.ParameterExpression) and value.parameters:
            return self._expression(value.sympify())
        return float(value)

    def _expression(self, node: Any) -> Angle:
        """From SymPy, which is Qiskit's one public view of an expression's structure."""
        if node.is_Symbol:
            return self._parameters[node.name]
        if node.is_number and node.is_real:
            return float(node)
        operands = [self._expression(operand) for operand in node.args]
        if node.is_Add or node.is_Mul:
            combined: Angle = reduce(add if node.is_Add else mul, operands)
            return combined
        if node.is_Pow:
            return power(*operands)
        if (function := type(node).__name__) in FUNCTIONS:
            return call(function, *operands)
        raise InputError(f"an angle holds {node}; only arithmetic and {', '.join(FUNCTIONS)} work")


def _is_plainly_controlled(op: Any, qubits: tuple[int, ...]) -> bool:
    """Whether `base_gate` tells the whole story.

    Some controlled gates have ancillas, or like `cu` an angle that their base lacks. And
    `assign_parameters` does not reach the definition of a base, which so keeps its old angles.
    """
    if not isinstance(op, qk.ControlledGate):
        return False
    base = op.base_gate
    if op.num_ctrl_qubits + base.num_qubits != len(qubits):
        return False
    if not op.params or isinstance(base, qk.library.UnitaryGate):
        return True
    standard = _STANDARD.get(base.name)
    return type(base) is type(standard) and len(op.params) == len(standard.params)
