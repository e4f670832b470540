"""Builds circuits gate by gate."""

from collections.abc import Callable, Iterable, Mapping
from typing import Any, Self

from numpy.typing import ArrayLike

from qshard.errors import InputError
from qshard.model.circuit import Circuit, validate
from qshard.model.expression import (
    Angle,
    Expression,
    NamedParameter,
)
from qshard.model.gate_checks import check_gate, check_names, copied, plain_gate, resolved
from qshard.model.gates import GATES
from qshard.model.numbers import whole_number
from qshard.model.readout import readout_after


class CircuitBuilder:
    """Builds a circuit. Each gate of the table is a method that takes angles and then qubits.

    >>> builder = CircuitBuilder(2)
    >>> theta = builder.parameter("theta")
    >>> circuit = builder.ry(2 * theta, 0).cx(0, 1).build()
    """

    def __init__(self, qubits: int) -> None:
        self._circuit = Circuit(whole_number(qubits, "the number of qubits"), [], [])
        self._indices: dict[str, int] = {}
        self._gates_before_readout = 0
        validate(self._circuit)

    @classmethod
    def from_circuit(cls, circuit: Circuit) -> Self:
        """A builder that extends a copy of `circuit`. `declared` gives its parameters."""
        return cls(circuit.qubits).extend(circuit)

    def extend(
        self, circuit: Circuit, qubits: Iterable[int] | None = None, prefix: str = ""
    ) -> Self:
        """Append a whole circuit, as `Circuit.compose` does."""
        longer = self._measured(self._circuit).compose(circuit, qubits, prefix)
        if longer.qubits > self._circuit.qubits:
            raise InputError(
                f"that needs {longer.qubits} qubits, and the builder has {self._circuit.qubits}"
            )
        self._circuit, self._gates_before_readout = longer, len(longer.gates)
        self._indices = {name: number for number, name in enumerate(longer.parameters)}
        return self

    def declared(self, name: str) -> Expression:
        """The parameter of this name, which the circuit has already."""
        if name not in self._indices:
            raise InputError(f"the circuit has no parameter {name!r}")
        return NamedParameter("parameter", (), self._indices[name], name)

    def parameter(self, name: str | None = None) -> Expression:
        """Declare the next parameter. Values are bound in the order of declaration.

        In another builder, the result stands for that builder's parameter of the same name.
        """
        names = self._circuit.parameters
        name = f"theta_{len(names)}" if name is None else name
        check_names([name])
        if name in self._indices:
            raise InputError(f"the parameter {name!r} is declared twice")
        self._indices[name] = len(names)
        names.append(name)
        return NamedParameter("parameter", (), len(names) - 1, name)

    def add(
        self,
        name: str,
        qubits: Iterable[int],
        angles: Iterable[Angle] = (),
        *,
        controls: Mapping[int, int] | Iterable[tuple[int, int]] = (),
        inverse: bool = False,
        paulis: str = "",
        matrix: ArrayLike | None = None,
    ) -> Self:
        """Append a gate. `controls` gives qubits and the value, 0 or 1, that each must have."""
        gate = plain_gate(name, qubits, angles, controls, inverse, paulis, matrix)
        check_gate(gate, self._circuit.qubits, len(self._circuit.parameters))
        self._circuit.gates.append(resolved(gate, self._indices))
        return self

    def __getattr__(self, name: str) -> Callable[..., "CircuitBuilder"]:
        if name not in GATES:
            raise AttributeError(f"there is no gate {name!r}")
        count = GATES[name].angles

        def add(*arguments: Any, **options: Any) -> CircuitBuilder:
            return self.add(name, arguments[count:], arguments[:count], **options)

        return add

    def build(self) -> Circuit:
        """The circuit so far. Gates that are added later do not change it."""
        circuit = self._circuit
        gates = [*map(copied, circuit.gates)]
        built = Circuit(circuit.qubits, list(circuit.parameters), gates)
        return self._measured(built).with_meaning(circuit.meaning)

    def _measured(self, circuit: Circuit) -> Circuit:
        """Attach what the gates since the last `extend` have left of its measurements."""
        later = circuit.gates[self._gates_before_readout :]
        touched = (qubit for gate in later for qubit in gate.qubits)
        return circuit.with_readout(readout_after(self._circuit.readout, circuit.qubits, touched))
