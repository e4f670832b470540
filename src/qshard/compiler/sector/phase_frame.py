"""Removes Z rotations from a circuit by tracking each qubit's phase, as with virtual Z gates.

Going backwards, a Z rotation only adds to its qubit's phase. An excitation that the phases pass
turns about another axis in the XY plane, at little cost: RY(t) and then RZ(a) equals RZ(a) and then
a rotation by t about cos(a) Y - sin(a) X. On the initial basis state, all phases make one number.
"""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

from qshard.arithmetic.angle_combinations import Combination
from qshard.arithmetic.operations import LoweredCircuit, Operation, Rotation
from qshard.compiler.gates.footprints import flipped_qubits
from qshard.compiler.lowering.conservation import tied_flips
from qshard.numerics.gf2 import union, units

_AXIS_COST = 0.6
"""What an axis adds to the time of a rotation."""
_GLOBAL = 0
"""In place of a qubit's mask."""


class PhasedOperation(NamedTuple):
    """An operation, and unless that is negative the number of the angle that turns its axis."""

    operation: Operation
    axis: int = -1


def without_z_rotations(
    circuit: LoweredCircuit, is_allowed: bool
) -> tuple[list[PhasedOperation], tuple[Combination, ...]]:
    """The operations, and the angles that they add to the circuit's. Unchanged unless it pays."""
    plain = list(map(PhasedOperation, circuit.operations))
    if circuit.real or not is_allowed:
        return plain, ()
    frame = _PhaseFrame(len(circuit.angles))
    backwards = [found for each in reversed(circuit.operations) for found in frame.pass_over(each)]
    backwards += frame.released(union(circuit.start_flips))
    backwards += frame.applied_to(circuit.initial)
    if _cost(backwards) < _cost(plain):
        return backwards[::-1], tuple(frame.combinations)
    return plain, ()


def _cost(operations: Iterable[PhasedOperation]) -> float:
    return sum(
        (1 + _AXIS_COST * (axis >= 0)) / (1 << len(each.conditions))
        for each, axis in operations
        if isinstance(each, Rotation)
    )


class _PhaseFrame:
    """For each qubit, the angle of the Z rotation that follows the operations not yet passed."""

    def __init__(self, angle_count: int) -> None:
        self.combinations: list[Combination] = []
        self._angle_count = angle_count
        self._phases: dict[int, int] = {}

    def pass_over(self, operation: Operation) -> Iterator[PhasedOperation]:
        """What takes the operation's place, last first."""
        match operation:
            case Rotation(0, z, (), angle) if z.bit_count() == 1:
                self._add(z, angle, 1)
            case Rotation(0, z, (), angle) if z.bit_count() == 2:
                # Z Z' is Z + Z' - 1, and 4 more where both qubits are 1.
                for qubit, weight in *((qubit, 1) for qubit in units(z)), (_GLOBAL, -1):
                    self._add(qubit, angle, weight)
                both = tuple((qubit, 1) for qubit in units(z))
                yield PhasedOperation(Rotation(0, 0, both, self._combined([(angle, 4)])))
            case Rotation(x, _, conditions) if len(moves := tied_flips(x, conditions)) == 1:
                with_lowest = next(part for part in moves[0] if part & x & -x)
                terms = [
                    (self._phases[qubit], -1 if qubit & with_lowest else 1)
                    for qubit in units(x)
                    if qubit in self._phases
                ]
                yield PhasedOperation(operation, self._combined(terms) if terms else -1)
            case _:
                yield from self.released(flipped_qubits(operation))
                yield PhasedOperation(operation)

    def released(self, qubits: int) -> Iterator[PhasedOperation]:
        """The Z rotations of these qubits, which leave the frame."""
        for qubit in units(qubits):
            if qubit in self._phases:
                yield PhasedOperation(Rotation(0, qubit, (), self._phases.pop(qubit)))

    def applied_to(self, state: int) -> list[PhasedOperation]:
        """The global phase that the frame gives a basis state."""
        terms = [(angle, -1 if qubit & state else 1) for qubit, angle in self._phases.items()]
        return [PhasedOperation(Rotation(0, 0, (), self._combined(terms)))] if terms else []

    def _add(self, qubit: int, angle: int, weight: int) -> None:
        earlier = [(self._phases[qubit], 1)] if qubit in self._phases else []
        self._phases[qubit] = self._combined([*earlier, (angle, weight)])

    def _combined(self, terms: list[tuple[int, int]]) -> int:
        self.combinations.append(tuple(terms))
        return self._angle_count + len(self.combinations) - 1
