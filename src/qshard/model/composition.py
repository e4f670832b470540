"""Makes circuits from circuits: one after another, an inverse, and one with parameters bound."""

from collections.abc import Iterable, Iterator, Mapping

import numpy as np
from msgspec.structs import replace

from qshard.errors import InputError
from qshard.model.builder import checked_circuit, validate
from qshard.model.circuit import Circuit, Gate
from qshard.model.expression import Angle, parameter, substitute
from qshard.model.gates import GATES, modified, primitives
from qshard.model.numbers import named_or_ordered, real_number, whole_numbers
from qshard.model.readout import moved_readout, readout_after
from qshard.model.spin_order import agreed_order, order_of_params


def composed(first: Circuit, second: Circuit, qubits: Iterable[int] | None, prefix: str) -> Circuit:
    first, second = checked_circuit(first), checked_circuit(second)
    if not isinstance(prefix, str):
        raise InputError(f"the prefix must be text, not {prefix!r:.60}")
    if isinstance(qubits, set | frozenset | Mapping):
        raise InputError(
            f"the qubits must be a list, since their order matters, not {qubits!r:.60}"
        )
    given = range(second.qubits) if qubits is None else qubits
    places = list(whole_numbers(given, "the qubits"))
    if not len(places) == len(set(places)) == second.qubits or min(places) < 0:
        raise InputError(f"the circuit needs {second.qubits} different qubits, not {places}")
    own = [f"{prefix}{name}" for name in second.parameters]
    numbers = {name: k for k, name in enumerate(dict.fromkeys([*first.parameters, *own]))}
    gates = substituted(second.gates, tuple(parameter(numbers[name]) for name in own))
    width = max(first.qubits, max(places) + 1)
    result = Circuit(width, list(numbers), [*first.gates, *_moved(gates, places)])
    validate(result)
    orders = {  # A circuit on only some of the qubits says nothing of their whole order.
        "the first circuit": first.spin_order if first.qubits == width else None,
        "the second": second.spin_order if places == [*range(width)] else None,
    }
    touched = (qubit for gate in result.gates[len(first.gates) :] for qubit in gate.qubits)
    later = moved_readout(second.readout, places)
    result = result.with_readout(readout_after(first.readout, first.qubits, touched, later))
    return result.with_junction(len(first.gates)).with_spin_order(agreed_order(orders))


def as_overlap(circuit: Circuit) -> tuple[Circuit, Circuit] | None:
    """If it was composed: a bra and a ket whose overlap is its first amplitude."""
    if not (position := circuit.junction):
        return None
    second = replace(circuit, gates=circuit.gates[position:])
    return inverted(second), replace(circuit, gates=circuit.gates[:position])


def inverted(circuit: Circuit) -> Circuit:
    circuit = checked_circuit(circuit)
    gates = [modified(gate, (), True) for gate in reversed(circuit.gates)]
    return replace(circuit, gates=gates).with_spin_order(circuit.spin_order)


def bound(circuit: Circuit, values: Mapping[str, float] | Iterable[float]) -> Circuit:
    circuit = in_order_of(checked_circuit(circuit), values)
    names = circuit.parameters
    given = named_or_ordered(values, names)
    if not isinstance(given, Mapping):
        if len(numbers := list(given) if np.iterable(given) else [given]) != len(names):
            raise InputError(f"got {len(numbers)} values, but the circuit has {len(names)} inputs")
        given = dict(zip(names, numbers, strict=True))
    if unknown := given.keys() - set(names):
        raise InputError(f"the circuit has no parameter {min(map(str, unknown))!r}")
    free = [name for name in names if name not in given]
    angles: dict[str, Angle] = {name: parameter(k) for k, name in enumerate(free)}
    angles |= {name: real_number(value, f"the value of {name}") for name, value in given.items()}
    result = Circuit(
        circuit.qubits, free, substituted(circuit.gates, tuple(map(angles.__getitem__, names)))
    )
    validate(result)
    result = result.with_readout(circuit.readout)
    return result.with_junction(circuit.junction).with_spin_order(circuit.spin_order)


def in_order_of(circuit: Circuit, values: object) -> Circuit:
    """Give a circuit the spin order that its parameters carry, and refuse if it has another."""
    orders = {"the circuit": circuit.spin_order, "the parameters": order_of_params(values)}
    return circuit.with_spin_order(agreed_order(orders))


def substituted(gates: list[Gate], arguments: tuple[Angle, ...]) -> list[Gate]:
    return [replace(g, angles=tuple(substitute(x, arguments) for x in g.angles)) for g in gates]


def _moved(gates: list[Gate], places: list[int]) -> Iterator[Gate]:
    """A Jordan-Wigner string moves with its qubits. Unless that is a shift, it is written out."""
    is_shift = places == [*range(places[0], places[0] + len(places))]
    for gate in gates:
        for part in primitives(gate) if GATES[gate.name].fermionic and not is_shift else [gate]:
            controls = tuple((places[qubit], value) for qubit, value in part.controls)
            yield replace(part, qubits=tuple(places[k] for k in part.qubits), controls=controls)
