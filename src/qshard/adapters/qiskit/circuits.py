"""A `QuantumCircuit` as a `Circuit`, with its parameters in the order of `circuit.parameters`."""

from collections.abc import Callable, Sequence
from itertools import groupby
from operator import itemgetter
from typing import Any

import numpy as np
from qiskit import circuit as qk
from qiskit.exceptions import QiskitError
from qiskit.quantum_info import Operator
from qiskit.synthesis import (
    LieTrotter,
    MatrixExponential,
    QDrift,
    SuzukiTrotter,
    synth_permutation_basic,
)

from qshard.adapters.qiskit.angles import AngleConversion, UnboundParameterError
from qshard.adapters.qiskit.controls import is_base_under_controls
from qshard.adapters.qiskit.evolution import exact_evolution, terms_commute
from qshard.adapters.synthesis import evolution_gates, state_gates, unitary_gates
from qshard.errors import InputError
from qshard.model.circuit import Circuit, Gate, validate
from qshard.model.gates import GATES, modified
from qshard.model.readout import Readout, joined_registers

_RENAMED = {"c3sx": "c3sqrtx", "rcccx": "rc3x", "global_phase": "gphase"}
_EXACT_IF_TERMS_COMMUTE = LieTrotter, SuzukiTrotter, MatrixExponential
_STANDARD: Any = qk.library.get_standard_gate_name_mapping()


def to_circuit(circuit: Any) -> Circuit:
    """A `QuantumCircuit` as qshard's `Circuit`.

    Qubit k stays qubit k. Final measurements become its `readout`, and the global phase is kept.
    """
    converted = CircuitConversion(circuit)
    validate(converted.circuit)
    if not converted.measured:
        return converted.circuit
    return converted.circuit.with_readout(_readout(circuit, converted.measured))


def _readout(circuit: Any, measured: dict[Any, int]) -> Readout:
    """The bits have the circuit's order, but one may be in several registers, or in none."""
    places = (circuit.find_bit(bit).registers for bit in circuit.clbits)
    owners = [registers[0][0] if registers else None for registers in places]
    runs = groupby(zip(owners, circuit.clbits, strict=True), key=itemgetter(0))
    registers = [[bit for _, bit in run] for _, run in runs]
    return joined_registers(
        (len(bits), {k: measured[bit] for k, bit in enumerate(bits) if bit in measured})
        for bits in registers
    )


class CircuitConversion:
    """One walk through a Qiskit circuit and its gates' definitions, which builds `circuit`.

    `measured` gives, for each classical bit that is written, the qubit that it reads.

    With `as_statevector`, two instructions mean what they do to Qiskit's `Statevector`: a Pauli
    evolution is the exact exponential, and a used qubit may be reset, which takes a further qubit.
    With `product_formulas`, a Pauli evolution is its synthesis instead, as on hardware.
    """

    def __init__(
        self, source: Any, as_statevector: bool = False, product_formulas: bool = False
    ) -> None:
        self._angles = AngleConversion(source.parameters)
        self._as_statevector, self._product_formulas = as_statevector, product_formulas
        self._width = source.num_qubits
        self._measured_qubits: set[int] = set()
        self._modifier_depth = 0
        self._checked: dict[int, tuple[Any, bool]] = {}
        self._disturbed_qubits: set[int] = set()  # Those used since they were last reset.
        self.used_qubits: set[int] = set()
        self.measured: dict[Any, int] = {}
        gates = self._body(source, range(source.num_qubits), source.clbits)
        self.circuit = Circuit(self._width, self._angles.names, gates)

    def _body(self, body: Any, outer_qubits: Sequence[int], clbits: Any) -> list[Gate]:
        qubit_of = dict(zip(body.qubits, outer_qubits, strict=False))  # It may omit ancillas.
        clbit_of = dict(zip(body.clbits, clbits, strict=True))
        convert = self._angles.convert
        phase = convert(body.global_phase)
        gates = [] if phase == 0 else [Gate("gphase", (), (phase,))]
        for instruction in body.data:
            name = instruction.name
            qubits = tuple([qubit_of[qubit] for qubit in instruction.qubits])
            if not (instruction.is_standard_gate() and name in _STANDARD):
                bits = [clbit_of[bit] for bit in instruction.clbits]
                gates += self._operation(instruction.operation, qubits, bits)
            elif name == "id":
                continue
            elif (own_name := _RENAMED.get(name, name)) in GATES:
                self._act_on(qubits, name)
                gates.append(Gate(own_name, qubits, tuple(map(convert, instruction.params))))
            else:  # A new gate, since an old one may have cached a definition with old angles.
                fresh = _STANDARD[name].base_class(*instruction.params)
                gates += self._body(fresh.definition, qubits, [])
        return gates

    def _operation(self, op: Any, qubits: tuple[int, ...], clbits: list[Any]) -> list[Gate]:
        if isinstance(op, qk.Barrier | qk.Delay):
            return []
        if isinstance(op, qk.Measure):
            self.measured[clbits[0]] = qubits[0]
            self._measured_qubits.add(qubits[0])
            return []
        if isinstance(op, qk.Reset):
            return self._reset(qubits[0])
        if isinstance(op, qk.library.UnitaryGate):
            return self._matrix(op, qubits)
        if isinstance(op, qk.library.HamiltonianGate):
            self._act_on(qubits, op.name)
            return evolution_gates(op.params[0], self._angles.convert(op.params[1]), qubits)
        if isinstance(op, qk.library.PauliEvolutionGate):
            return self._pauli_evolution(op, qubits)
        if _rotates_about_identity(op):
            return [Gate("gphase", (), (self._angles.convert(op.params[0]) * -0.5,))]
        if _prepares_amplitudes(op) and self._are_in_zero_state(qubits):
            self._act_on(qubits, op.name)
            return state_gates(np.arange(len(op.params)), op.params, qubits, float)
        if isinstance(op, qk.library.PermutationGate):
            return self._body(synth_permutation_basic(op.pattern), qubits, [])
        if isinstance(op, qk.AnnotatedOperation):
            return self._modified(op.base_op, op.modifiers, qubits)
        if _is_reversed(op) and hasattr(op, "__array__"):
            return self._matrix(op, qubits)
        if _is_plainly_controlled(op, qubits) and self._follows_its_base(op):
            control = qk.ControlModifier(op.num_ctrl_qubits, op.ctrl_state)
            return self._modified(op.base_gate, [control], qubits)
        if hasattr(op, "to_instruction") and not isinstance(op, qk.Instruction):
            op = op.to_instruction()
        try:
            definition = getattr(op, "definition", None)
        except (TypeError, QiskitError) as error:
            _require_numbers(op, error)
            raise
        if definition is None:
            return self._matrix(op, qubits)
        return self._body(definition, qubits, clbits)

    def _follows_its_base(self, op: Any) -> bool:
        if id(op) not in self._checked:
            # `control` fixes both kinds as their synthesis, which Qiskit's simulator then applies.
            is_formula = _holds(op.base_gate, _is_evolution)
            differs = (is_formula and self._as_statevector) or _holds(
                op.base_gate, _rotates_about_identity
            )
            follows = not differs and is_base_under_controls(
                op, may_simulate=not (is_formula or _free_parameters(op))
            )
            self._checked[id(op)] = op, follows  # Holding the gate keeps its id from reuse.
        return self._checked[id(op)][1]

    def _matrix(self, op: Any, qubits: tuple[int, ...]) -> list[Gate]:
        if not hasattr(op, "__array__") and not isinstance(op, qk.AnnotatedOperation):
            raise InputError(
                f"{op.name!r} on qubits {list(qubits)} is not a unitary gate with a definition; "
                "only unitary circuits with final measurements can be simulated"
            )
        _require_numbers(op)
        self._act_on(qubits, op.name)
        return unitary_gates(Operator(op).data, qubits, repr(op.name))

    def _pauli_evolution(self, op: Any, qubits: tuple[int, ...]) -> list[Gate]:
        if self._product_formulas:
            return self._body(op.definition, qubits, [])
        if not self._as_statevector:
            is_random = isinstance(op.synthesis, QDrift)
            if is_random or not terms_commute(op.operator):
                cause = "are drawn at random" if is_random else "do not commute"
                raise InputError(
                    f"the terms of a PauliEvolutionGate {cause}, so it may mean its product "
                    "formula or, as in Qiskit's Statevector, the exact exponential. decompose() it "
                    "for the formula, or use a HamiltonianGate for the exponential"
                )
            if type(op.synthesis) in _EXACT_IF_TERMS_COMMUTE:
                return self._body(op.definition, qubits, [])
        gates = exact_evolution(op.operator, self._angles.convert(op.time), qubits)
        for gate in gates:
            self._act_on(gate.qubits, op.name)
        return gates

    def _reset(self, qubit: int) -> list[Gate]:
        """A swap with a new qubit, which is never read, gives the mean over both outcomes."""
        if qubit not in self._disturbed_qubits:
            return []
        if not self._as_statevector or self._modifier_depth:
            raise InputError(
                f"qubit {qubit} is reset after it was used; "
                "only unitary circuits with final measurements can be converted"
            )
        pair = qubit, self._width
        self._width += 1
        self._act_on(pair, "reset")
        self._disturbed_qubits.remove(qubit)
        return [Gate("swap", pair)]

    def _modified(self, base: Any, modifiers: list[Any], qubits: tuple[int, ...]) -> list[Gate]:
        """`base` under Qiskit's control, inverse and power modifiers, innermost first."""
        if not modifiers:
            alone = qk.QuantumCircuit(len(qubits))
            alone.append(base, alone.qubits, copy=False)
            self._modifier_depth += 1
            gates = self._body(alone, qubits, [])
            self._modifier_depth -= 1
            return gates
        *inner, outer = modifiers
        if isinstance(outer, qk.ControlModifier):
            count = outer.num_ctrl_qubits
            self._act_on(qubits[:count], base.name)
            controls = tuple((qubits[k], (outer.ctrl_state >> k) & 1) for k in range(count))
            gates = self._modified(base, inner, qubits[count:])
            return [modified(gate, controls, invert=False) for gate in gates]
        exponent = outer.power if isinstance(outer, qk.PowerModifier) else -1
        if exponent != int(exponent):
            return self._matrix(qk.AnnotatedOperation(base, modifiers), qubits)
        gates = self._modified(base, inner, qubits)
        if exponent < 0:
            gates = [modified(gate, (), invert=True) for gate in reversed(gates)]
        return gates * abs(int(exponent))

    def _are_in_zero_state(self, qubits: tuple[int, ...]) -> bool:
        """Gates under a modifier may be inverted or repeated, and so meet any state."""
        return not self._modifier_depth and self._disturbed_qubits.isdisjoint(qubits)

    def _act_on(self, qubits: tuple[int, ...], name: str) -> None:
        if not self._measured_qubits.isdisjoint(qubits):
            raise InputError(
                f"{name!r} acts on qubits {list(qubits)} after a measurement; "
                "only final measurements can be simulated"
            )
        self.used_qubits.update(qubits)
        self._disturbed_qubits.update(qubits)


def _prepares_amplitudes(op: Any) -> bool:
    """Labels and integers have exact definitions, and an inverse is named differently."""
    return (
        isinstance(op, qk.library.StatePreparation)
        and op.name == "state_preparation"
        and len(op.params) == 1 << op.num_qubits
    )


def _free_parameters(op: Any) -> set[Any]:
    expressions = (each for each in op.params if isinstance(each, qk.ParameterExpression))
    return {each for expression in expressions for each in expression.parameters}


def _require_numbers(op: Any, cause: Exception | None = None) -> None:
    if free := _free_parameters(op):
        names = ", ".join(sorted(each.name for each in free))
        raise UnboundParameterError(
            f"{op.name!r} has no definition in terms of the parameter {names}; bind it first"
        ) from cause


def _is_standard(op: Any) -> bool:
    return op.name in _STANDARD and op.base_class is _STANDARD[op.name].base_class


def _is_evolution(op: Any) -> bool:
    return isinstance(op, qk.library.PauliEvolutionGate)


def _rotates_about_identity(op: Any) -> bool:
    """Tell whether a gate is a Pauli rotation that is only a phase, which its definition lacks."""
    return isinstance(op, qk.library.PauliProductRotationGate) and not (
        op.pauli().x.any() or op.pauli().z.any()
    )


def _holds(op: Any, is_wanted: Callable[[Any], bool]) -> bool:
    """Tell whether an operation is a wanted one, or has one at any depth."""
    if is_wanted(op):
        return True
    if isinstance(op, qk.AnnotatedOperation):
        return _holds(op.base_op, is_wanted)
    if isinstance(op, qk.ControlledGate):
        return _holds(op.base_gate, is_wanted)
    if hasattr(op, "__array__") or _prepares_amplitudes(op):
        return False
    parts = getattr(getattr(op, "definition", None), "data", ())
    return any(_holds(p.operation, is_wanted) for p in parts if not p.is_standard_gate())


def _is_reversed(op: Any) -> bool:
    """`reverse_ops` renames a gate and reverses its definition, but not its matrix or its base."""
    base = op.base_gate.name if isinstance(op, qk.ControlledGate) else ""
    return bool(op.name.count("_reverse") > base.count("_reverse"))


def _is_plainly_controlled(op: Any, qubits: tuple[int, ...]) -> bool:
    """Whether the gate claims to be exactly its `base_gate` under controls.

    Some controlled gates have ancillas, or like `cu` an angle that their base lacks. And
    `assign_parameters` does not reach the definition of a base, which so keeps its old angles.
    """
    if not isinstance(op, qk.ControlledGate) or _is_reversed(op):
        return False
    base = op.base_gate
    if op.num_ctrl_qubits + base.num_qubits != len(qubits):
        return False
    has_same_angles = _is_standard(base) and len(op.params) == len(_STANDARD[base.name].params)
    return not op.params or isinstance(base, qk.library.UnitaryGate) or has_same_angles
