"""A circuit as the user wrote it: a flat list of gates from the gate table."""

from collections.abc import Callable, Iterable, Iterator, Mapping
from copy import copy
from operator import is_
from typing import Any

import numpy as np
from msgspec import Struct, field
from msgspec.structs import astuple, replace

from qshard.displays import show_briefly
from qshard.errors import InputError
from qshard.model.expression import Angle, parameter, substitute
from qshard.model.gate import Gate as Gate
from qshard.model.gate_checks import check_gate, check_names, checked_gates
from qshard.model.gates import GATES, modified, primitives
from qshard.model.meaning import Meaning
from qshard.model.numbers import named_or_ordered, real_number, whole_number, whole_numbers
from qshard.model.pauli import MAX_QUBITS, check_width
from qshard.model.readout import Readout, checked_readout, moved_readout, readout_after
from qshard.model.spin_order import SpinOrder, agreed_order, order_of_params

_UNKNOWN = Meaning()

LineFinder = Callable[[int, Gate], str | None]
"""Names the file and line of the gate at a position, or None if the file has another there."""


class Circuit(Struct, dict=True):
    """Gates that act on |0...0>, and the names of their parameters.

    Qubit k is bit k of an amplitude's index.
    """

    qubits: int = field(name="qubits")
    parameters: list[str] = field(name="parameters", default_factory=list)
    gates: list[Gate] = field(name="gates", default_factory=list)

    def compose(
        self, other: "Circuit", qubits: Iterable[int] | None = None, prefix: str = ""
    ) -> "Circuit":
        """A new circuit: this one and then `other`, whose qubit k goes on `qubits[k]`.

        It is as wide as need be. Parameters of one name are one parameter, and new ones come last.
        A `prefix` goes before the names of `other`, and so keeps them apart.
        """
        first, second = checked_circuit(self), checked_circuit(other)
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
        order, whole = agreed_order(orders), first if orders["the first circuit"] else second
        result = result.with_meaning(whole.meaning) if order else result
        return result.with_junction(len(first.gates))

    def inverse(self) -> "Circuit":
        """The circuit that undoes this one at the same parameters, global phase included."""
        circuit = checked_circuit(self)
        gates = [modified(gate, (), True) for gate in reversed(circuit.gates)]
        return replace(circuit, gates=gates).with_meaning(circuit.meaning)

    def bind(self, values: Mapping[str, float] | Iterable[float]) -> "Circuit":
        """A new circuit with numbers for all parameters in order, or for some by name."""
        circuit = in_order_of(checked_circuit(self), values)
        names = circuit.parameters
        given = named_or_ordered(values, names)
        if not isinstance(given, Mapping):
            if len(numbers := list(given) if np.iterable(given) else [given]) != len(names):
                raise InputError(
                    f"got {len(numbers)} values, but the circuit has {len(names)} inputs"
                )
            given = dict(zip(names, numbers, strict=True))
        if unknown := given.keys() - set(names):
            raise InputError(f"the circuit has no parameter {min(map(str, unknown))!r}")
        free = [name for name in names if name not in given]
        angles: dict[str, Angle] = {name: parameter(k) for k, name in enumerate(free)}
        angles |= {
            name: real_number(value, f"the value of {name}") for name, value in given.items()
        }
        result = Circuit(
            circuit.qubits, free, substituted(circuit.gates, tuple(map(angles.__getitem__, names)))
        )
        validate(result)
        result = result.with_readout(circuit.readout)
        return result.with_junction(circuit.junction).with_meaning(circuit.meaning)

    @property
    def find_line(self) -> LineFinder | None:
        """A way to find each gate's line, if the circuit was read from text.

        It is no field, so it is neither stored nor copied.
        """
        finder: LineFinder | None = vars(self).get("_find_line")
        return finder

    def with_lines(self, finder: LineFinder | None) -> "Circuit":
        """Attach a way to find each gate's line in its file, for messages."""
        vars(self)["_find_line"] = finder
        return self

    @property
    def junction(self) -> int:
        """The number of gates of its first part if `compose` made it, or 0. It is no field."""
        position: int = vars(self).get("_junction", 0)
        return position

    def with_junction(self, position: int) -> "Circuit":
        """Note where two circuits were joined. That can save memory, and changes no result."""
        vars(self)["_junction"] = position
        return self

    @property
    def meaning(self) -> Meaning:
        """What its ansatz or run knows of its qubits. It is no field, and in no hash."""
        meaning: Meaning = vars(self).get("_meaning", _UNKNOWN)
        return meaning

    def with_meaning(self, meaning: Meaning) -> "Circuit":
        """Return the same circuit, carrying this meaning. No gate changes."""
        result = replace(self)
        vars(result).update(vars(self), _meaning=meaning)
        return result

    @property
    def spin_order(self) -> SpinOrder | None:
        """The spin order of its qubits, if qshard made it for electrons.

        It is no field, and in no hash.
        """
        return self.meaning.spin_order

    def with_spin_order(self, order: SpinOrder | None) -> "Circuit":
        """Return the same circuit, carrying this spin order, or none. No gate changes."""
        return self.with_meaning(self.meaning.in_order(order))

    def spin_order_under(self, stated: SpinOrder | None) -> SpinOrder | None:
        """Return the order that it carries or that is stated, and refuse if they differ."""
        return agreed_order({"the circuit or its parameters": self.spin_order, "this call": stated})

    @property
    def readout(self) -> Readout | None:
        """The qubit that each classical bit reads, or -1, if it ends in measurements.

        Only samples follow it. It is no field, and in no hash.
        """
        readout: Readout | None = vars(self).get("_readout")
        return readout

    def with_readout(self, readout: Readout | None) -> "Circuit":
        """Return the same circuit with these final measurements, or with none."""
        result = copy(self)
        vars(result)["_readout"] = checked_readout(readout, self.qubits)
        return result

    def __reduce__(self) -> tuple[object, ...]:
        return Circuit, astuple(self), {"_meaning": self.meaning, "_readout": self.readout}

    def __setstate__(self, state: dict[str, Any]) -> None:
        """Pickles of release 0.5.0 have only a spin order."""
        vars(self).update({"_meaning": _UNKNOWN.in_order(state.pop("_spin_order", None))} | state)

    def __copy__(self) -> "Circuit":
        return self.with_meaning(self.meaning)

    _repr_pretty_ = show_briefly


def checked_circuit(circuit: Circuit) -> Circuit:
    """A valid circuit with plain numbers, from one whose fields were set by hand.

    The circuit remembers its checked gates, so that the calls of a training loop cost little.
    """
    if not isinstance(circuit, Circuit):
        raise InputError(f"expected a Circuit, not a {type(circuit).__name__}")
    qubits = whole_number(circuit.qubits, "the number of qubits")
    result = Circuit(qubits, list(circuit.parameters), []).with_lines(circuit.find_line)
    validate(result.with_junction(circuit.junction))
    gates, key = list(circuit.gates), (qubits, tuple(result.parameters))
    old_key, old_gates, checked = vars(circuit).get("_checked", (None, [], []))
    if old_key != key or len(old_gates) != len(gates) or not all(map(is_, old_gates, gates)):
        checked, is_immutable = checked_gates(gates, qubits, result.parameters)
        if is_immutable:
            vars(circuit)["_checked"] = key, gates, checked
    result.gates.extend(checked)
    return result.with_meaning(circuit.meaning).with_readout(circuit.readout)


def validate(circuit: Circuit) -> None:
    """Raise `InputError`, naming the gate, unless the circuit can be run."""
    check_width(circuit.qubits)
    if circuit.qubits < 1:
        raise InputError(f"a circuit has 1 to {MAX_QUBITS} qubits, not {circuit.qubits}")
    check_names(circuit.parameters)
    for place, gate in enumerate(circuit.gates):
        try:
            check_gate(gate, circuit.qubits, len(circuit.parameters))
        except InputError as error:
            raise InputError(f"gate {place}: {error}") from None


def as_overlap(circuit: Circuit) -> tuple[Circuit, Circuit] | None:
    """Split a composed circuit into a bra and a ket whose overlap is its first amplitude."""
    if not (position := circuit.junction):
        return None
    second = replace(circuit, gates=circuit.gates[position:])
    return second.inverse(), replace(circuit, gates=circuit.gates[:position])


def in_order_of(circuit: Circuit, values: object) -> Circuit:
    """Give a circuit the spin order that its parameters carry, and refuse if it has another."""
    orders = {"the circuit": circuit.spin_order, "the parameters": order_of_params(values)}
    return circuit.with_spin_order(agreed_order(orders))


def substituted(gates: list[Gate], arguments: tuple[Angle, ...]) -> list[Gate]:
    return [replace(g, angles=tuple(substitute(x, arguments) for x in g.angles)) for g in gates]


def _moved(gates: list[Gate], places: list[int]) -> Iterator[Gate]:
    """Move gates to other qubits. Unless that is a shift, Jordan-Wigner strings are written out."""
    is_shift = places == [*range(places[0], places[0] + len(places))]
    for gate in gates:
        for part in primitives(gate) if GATES[gate.name].fermionic and not is_shift else [gate]:
            controls = tuple((places[qubit], value) for qubit, value in part.controls)
            yield replace(part, qubits=tuple(places[k] for k in part.qubits), controls=controls)
