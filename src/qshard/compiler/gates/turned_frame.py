"""Turns shards' names into parities, by quarter turns of the state between the gates.

If a name P anticommutes with a Z string Q, the rotation (1 + QP) / sqrt(2) takes P to Q. It is
local wherever P commutes with the present names. So a stage can prepare the names of the next, and
the kernels and the remaps see only ordinary gates and parities.
"""

import math
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from qshard.arithmetic.gate_passes import RealGate, RealPauli, RealRotation, pauli_image
from qshard.arithmetic.gate_passes import pauli_product as product
from qshard.compiler.gates.framing import FramedCircuit
from qshard.compiler.gates.pauli_frame import PauliFrame
from qshard.compiler.gates.tile_search import StageOperations
from qshard.numerics.gf2 import Basis, dot, null_space, units

_ROOT_OF_HALF = math.sqrt(0.5)


class NamedStage(NamedTuple):
    """Gates, and real symmetric Pauli strings (x, z) that commute with them and with each other.

    Unless all names are parities, all gates must be plain rotations.
    """

    gates: list[RealGate]
    names: Sequence[tuple[int, int]]


def in_turned_frames(
    circuit: FramedCircuit, stages: Sequence[NamedStage], axes: int
) -> FramedCircuit:
    """Return the circuit in these stages, which are listed from its end.

    The names of neighbouring stages must commute, and those at both ends must be parities.
    """
    frame, every = _TurnedFrame(axes, circuit.start, circuit.sign), units((1 << axes) - 1)
    parts = list[StageOperations]()
    for stage, earlier in zip(stages, [*stages[1:], stages[-1]], strict=True):
        # Turning back all that the names allow keeps the gates' flips few, and their tiles long.
        commuting = null_space(every, (x for x, _ in stage.names))
        gates = frame.make_diagonal((0, z) for z in commuting)
        gates += map(frame.conjugate, stage.gates)
        gates += frame.make_diagonal(earlier.names)
        parities = [frame.image((0, x, z))[2] for x, z in stage.names]
        parts.append(StageOperations(gates, null_space(every, parities), parities))
    return circuit._replace(stages=parts, start=frame.index, sign=frame.sign)


class _TurnedFrame(PauliFrame):
    """A product of quarter turns. A tableau loses its sign, so one amplitude is tracked too:
    that at `index`, of what the turns make of the circuit's start."""

    def __init__(self, axes: int, start: int, sign: int) -> None:
        super().__init__(axes)
        self._start, self.index, self.sign = start, start, sign

    def make_diagonal(self, strings: Iterable[tuple[int, int]]) -> list[RealGate]:
        """Turn commuting strings into Z strings. Return the gates that undo it, the last first."""
        gates = list[RealGate]()
        for x, z in strings:
            _, x, z = self.image((0, x, z))
            if x:
                generator = 0, x, z ^ (x & -x)
                self._follow_amplitude(generator)
                self.turn(generator)
                gates.append(RealRotation(*generator[1:], (), _ROOT_OF_HALF, -_ROOT_OF_HALF))
        return gates

    def _follow_amplitude(self, generator: RealPauli) -> None:
        """Move to the amplitude's partner if the turn is about to cancel it."""
        flips, stabilisers = Basis(), []
        for axis, (negative, x, z) in enumerate(self._z):
            if flips.add(x):
                stabilisers.append((negative ^ (self._start >> axis & 1), x, z))
        if generator[1] in flips:
            stabiliser = pauli_image(stabilisers, flips.coordinates(generator[1]))
            if self._negates(product(generator, stabiliser)):
                self.sign *= -1 if self._negates(stabiliser) else 1
                self.index ^= generator[1]

    def _negates(self, string: RealPauli) -> bool:
        return bool(string[0] ^ dot(string[2], self.index))
