"""Expands calls of gates into gates of the table, within limits on size."""

from msgspec import Struct

from qshard.errors import InputError
from qshard.formats.qasm.powers import fractional_power
from qshard.model.circuit import Gate
from qshard.model.expression import Angle, Expression, check_angle, substitute
from qshard.model.gates import modified

MAX_GATES = 2_000_000
MAX_DEFINITION_DEPTH = 64
MAX_ANGLE_NODES = 20_000_000
FIRST_FORMAL_ANGLE = 1 << 40
"""In a definition, the formal angles are the parameters from this one on. Lower ones are inputs."""


class GateCall(Struct):
    """One application of a gate, with its modifiers."""

    target: "str | GateDefinition | Gate"
    """A row of the gate table, a definition, or a gate with a matrix."""
    angles: tuple[Angle, ...]
    qubits: tuple[int, ...]
    controls: tuple[tuple[int, int], ...] = ()
    exponents: tuple[Angle, ...] = ()
    """Outermost first. `inv` is -1."""

    @property
    def size(self) -> int:
        """The gates and calls in the expansion, as far as it is known before it is made."""
        size = self.target.size if isinstance(self.target, GateDefinition) else 1
        for exponent in self.exponents:
            if isinstance(exponent, float):
                size = min(size * max(1, int(abs(exponent))), MAX_GATES + 1)
        return size


class GateDefinition(Struct):
    """A `gate` statement. In `body`, qubit k is the k-th formal qubit."""

    angles: int
    qubits: int
    body: list[GateCall]
    size: int
    depth: int

    @classmethod
    def of(cls, angles: int, qubits: int, body: list[GateCall]) -> "GateDefinition":
        inner = [call.target.depth for call in body if isinstance(call.target, GateDefinition)]
        depth = 1 + max(inner, default=0)
        if depth > MAX_DEFINITION_DEPTH:
            raise InputError(f"gate definitions are nested more than {MAX_DEFINITION_DEPTH} deep")
        return cls(angles, qubits, body, 1 + sum(call.size for call in body), depth)


class Inliner:
    """Collects the gates of one circuit, and counts the work of reading it against the limits.

    The specification's `U`, `u2` and `u3` differ from the gate table's by a phase. It is global
    unless the gate is controlled or raised to a fraction, so only then is it added.
    """

    def __init__(self, specified_phases: bool) -> None:
        self.gates: list[Gate] = []
        self.phase_matters = False
        """Whether one of these three gates was met where its phase is not global."""
        self._specified_phases = specified_phases
        self._size = self._angle_nodes = self._gates_made = 0

    def add(self, call: GateCall) -> None:
        self.spend(call.size)
        self.count_angles(call.angles + call.exponents)
        self._expand(call, self.gates, phase_shows=False)

    def spend(self, size: int) -> None:
        self._size += size
        _check_size(self._size)

    def count_angles(self, angles: tuple[Angle, ...]) -> None:
        for angle in angles:
            self._angle_nodes += check_angle(angle, 2 * FIRST_FORMAL_ANGLE)
        if self._angle_nodes > MAX_ANGLE_NODES:
            raise InputError(f"the angles expand to more than {MAX_ANGLE_NODES:,} operations")

    def _expand(self, call: GateCall, gates: list[Gate], phase_shows: bool) -> None:
        target = call.target
        if call.controls or call.exponents:
            inner: list[Gate] = []
            phase_shows |= bool(call.controls) or any(map(_is_fractional, call.exponents))
            self._expand(GateCall(target, call.angles, call.qubits), inner, phase_shows)
            for exponent in reversed(call.exponents):
                inner = self._raised(inner, exponent)
            gates += [modified(gate, call.controls, False) for gate in inner]
        elif isinstance(target, str):
            self._count_gates(1)
            gates.append(Gate(target, call.qubits, call.angles))
            if phase_shows and target in ("U", "u2", "u3"):
                self._add_specified_phase(call, gates)
        elif isinstance(target, Gate):
            self._count_gates(1)
            gates.append(Gate(target.name, call.qubits, matrix=target.matrix))
        else:
            for part in target.body:
                self._expand(self._bound(part, call), gates, phase_shows)

    def _count_gates(self, count: int) -> None:
        """The true number, which the size of a call cannot know if an exponent is an argument."""
        self._gates_made += count
        _check_size(self._gates_made)

    def _raised(self, gates: list[Gate], exponent: Angle) -> list[Gate]:
        if isinstance(exponent, Expression) or exponent % 1:
            root = fractional_power(gates, exponent)
            self._count_gates(len(root) - len(gates))
            return root
        self._count_gates(len(gates) * (int(abs(exponent)) - 1))
        if exponent < 0:
            gates = [modified(gate, (), True) for gate in reversed(gates)]
        return gates * int(abs(exponent)) if gates else gates

    def _add_specified_phase(self, call: GateCall, gates: list[Gate]) -> None:
        angles = call.angles
        phase = angles[0] / 2 if call.target == "U" else -(angles[-2] + angles[-1]) / 2
        if phase != 0:
            self.phase_matters = True
            if self._specified_phases:
                self.count_angles((phase,))
                self._count_gates(1)
                gates.append(Gate("gphase", (), (phase,)))

    def _bound(self, part: GateCall, caller: GateCall) -> GateCall:
        """A call from a definition's body, with the caller's qubits and angles."""
        actual, angles = caller.qubits, self._substituted(part.angles, caller)
        qubits = tuple([actual[formal] for formal in part.qubits])
        if not part.controls and not part.exponents:
            return GateCall(part.target, angles, qubits)
        controls = tuple([(actual[formal], value) for formal, value in part.controls])
        exponents = self._substituted(part.exponents, caller)
        call = GateCall(part.target, angles, qubits, controls, exponents)
        self.spend(call.size - part.size)
        return call

    def _substituted(self, angles: tuple[Angle, ...], caller: GateCall) -> tuple[Angle, ...]:
        if angles:
            angles = tuple([substitute(each, caller.angles, FIRST_FORMAL_ANGLE) for each in angles])
            self.count_angles(angles)
        return angles


def _is_fractional(exponent: Angle) -> bool:
    return isinstance(exponent, Expression) or exponent % 1 != 0


def _check_size(size: int) -> None:
    if size > MAX_GATES:
        raise InputError(f"the circuit expands to more than {MAX_GATES:,} gates")
