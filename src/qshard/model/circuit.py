"""A circuit as the user wrote it: a flat list of gates from the gate table."""

from collections.abc import Callable, Iterable, Mapping
from copy import copy

from msgspec import Struct, field
from msgspec.structs import astuple, replace

from qshard.arrays import Complexes
from qshard.displays import show_briefly
from qshard.model.expression import Angle
from qshard.model.readout import Readout, checked_readout
from qshard.model.spin_order import SpinOrder, agreed_order, checked_order


class Gate(Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    """One gate of the table, with its qubits, angles and modifiers."""

    name: str
    qubits: tuple[int, ...]
    angles: tuple[Angle, ...] = ()
    controls: tuple[tuple[int, int], ...] = ()
    """Extra controls, each a qubit and the value that it must have."""
    inverse: bool = False
    paulis: str = ""
    """For "pauli_rotation": one letter for each qubit."""
    matrix: Complexes | None = None
    """For "unitary": `qubits[k]` is bit k of a row or column number."""

    @property
    def is_constant(self) -> bool:
        """Say whether none of its angles depends on a parameter."""
        return all(isinstance(angle, float) for angle in self.angles)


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
        from qshard.model.composition import composed

        return composed(self, other, qubits, prefix)

    def inverse(self) -> "Circuit":
        """The circuit that undoes this one at the same parameters, global phase included."""
        from qshard.model.composition import inverted

        return inverted(self)

    def bind(self, values: Mapping[str, float] | Iterable[float]) -> "Circuit":
        """A new circuit with numbers for all parameters in order, or for some by name."""
        from qshard.model.composition import bound

        return bound(self, values)

    @property
    def find_line(self) -> LineFinder | None:
        """If the circuit was read from text. It is no field, so it is neither stored nor copied."""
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
    def spin_order(self) -> SpinOrder | None:
        """That of its qubits, if qshard made it for electrons. It is no field, and in no hash."""
        order: SpinOrder | None = vars(self).get("_spin_order")
        return order

    def with_spin_order(self, order: SpinOrder | None) -> "Circuit":
        """Return the same circuit, carrying this spin order, or none. No gate changes."""
        result = replace(self)
        vars(result).update(vars(self), _spin_order=order and checked_order(order))
        return result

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
        return Circuit, astuple(self), {"_spin_order": self.spin_order, "_readout": self.readout}

    def __copy__(self) -> "Circuit":
        return self.with_spin_order(self.spin_order)

    _repr_pretty_ = show_briefly
