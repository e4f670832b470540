"""Calls of gates, and their expansion into gates of the table, within limits."""

from msgspec import Struct

from qshard.errors import InputError
from qshard.formats.qasm.powers import fractional_power
from qshard.model.circuit import Gate
from qshard.model.expression import Angle, Expression, check_angle, substitute
from qshard.model.gates import modified

MAX_GATES = 2_000_000
MAX_DEFINITION_DEPTH = 64
MAX_ANGLE_NODES = 20_000_000


class Call(Struct):
    target: "str | Definition"
    """A row of the gate table, or a definition from the file."""
    angles: tuple[Angle, ...]
    qubits: tuple[int, ...]
    controls: tuple[tuple[int, int], ...] = ()
    exponents: tuple[Angle, ...] = ()
    """Outermost first. `inv` is -1."""

    @property
    def size(self) -> int:
        """The gates and calls in the expansion, as far as it is known before it is made."""
        size = 1 if isinstance(self.target, str) else self.target.size
        for exponent in self.exponents:
            if isinstance(exponent, float):
                size = min(size * max(1, int(abs(exponent))), MAX_GATES + 1)
        return size


class Definition(Struct):
    """In `body`, parameter k is the k-th formal angle, and qubit k the k-th formal qubit."""

    angles: int
    qubits: int
    body: list[Call]
    size: int
    depth: int

    @classmethod
    def of(cls, angles: int, qubits: int, body: list[Call]) -> "Definition":
        inner = [call.target.depth for call in body if isinstance(call.target, Definition)]
        depth = 1 + max(inner, default=0)
        if depth > MAX_DEFINITION_DEPTH:
            raise InputError(f"gate definitions are nested more than {MAX_DEFINITION_DEPTH} deep")
        return cls(angles, qubits, body, 1 + sum(call.size for call in body), depth)


class Inliner:
    """Collects the gates of one circuit."""

    def __init__(self, parameters: list[str]) -> None:
        self.gates: list[Gate] = []
        self._parameters = parameters
        self._size = self._angle_nodes = 0

    def add(self, call: Call) -> None:
        self.spend(call.size)
        self._count(call.angles + call.exponents)
        self._expand(call, self.gates)

    def spend(self, size: int) -> None:
        self._size += size
        if self._size > MAX_GATES:
            raise InputError(f"the circuit expands to more than {MAX_GATES:,} gates")

    def _count(self, angles: tuple[Angle, ...]) -> None:
        for angle in angles:
            self._angle_nodes += check_angle(angle, len(self._parameters))
        if self._angle_nodes > MAX_ANGLE_NODES:
            raise InputError(f"the angles expand to more than {MAX_ANGLE_NODES:,} operations")

    def _expand(self, call: Call, gates: list[Gate]) -> None:
        if call.controls or call.exponents:
            inner: list[Gate] = []
            self._expand(Call(call.target, call.angles, call.qubits), inner)
            for exponent in reversed(call.exponents):
                inner = _power(inner, exponent)
            gates += [modified(gate, call.controls, False) for gate in inner]
        elif isinstance(call.target, str):
            gates.append(Gate(call.target, call.qubits, call.angles))
        else:
            for part in call.target.body:
                self._expand_part(part, call, gates)

    def _expand_part(self, part: Call, caller: Call, gates: list[Gate]) -> None:
        actual = caller.qubits
        qubits, angles = tuple([actual[formal] for formal in part.qubits]), part.angles
        if angles:
            angles = tuple([substitute(angle, caller.angles) for angle in angles])
            self._count(angles)
        if not part.controls and not part.exponents and isinstance(part.target, str):
            gates.append(Gate(part.target, qubits, angles))
            return
        controls = tuple([(actual[formal], value) for formal, value in part.controls])
        exponents = tuple([substitute(exponent, caller.angles) for exponent in part.exponents])
        self._count(exponents)
        call = Call(part.target, angles, qubits, controls, exponents)
        self.spend(call.size - part.size)
        self._expand(call, gates)


def _power(gates: list[Gate], exponent: Angle) -> list[Gate]:
    if isinstance(exponent, Expression) or exponent % 1:
        return fractional_power(gates, exponent)
    if len(gates) * abs(exponent) > MAX_GATES:
        raise InputError(f"the circuit expands to more than {MAX_GATES:,} gates")
    if exponent < 0:
        gates = [modified(gate, (), True) for gate in reversed(gates)]
    return gates * int(abs(exponent))
