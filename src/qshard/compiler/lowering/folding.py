"""Cancels constant rotations that an optimising transpiler scatters around Clifford gates.

Resynthesis of a two-qubit block leaves arbitrary rotations on one side and their inverses on the
other, each multiplied into its neighbours. They hide that the block is a Clifford gate. So recent
constant rotations are commuted forwards, and join a later run of constant gates if that simplifies.
"""

import math
from typing import cast

from msgspec import Struct

from qshard.arithmetic.operations import Unitary
from qshard.compiler.lowering.angles import QUARTER, AngleTable, exact_quarters, total_of
from qshard.compiler.lowering.euler import as_rotations
from qshard.compiler.lowering.quaternions import AxisRotation, simplified
from qshard.compiler.lowering.split_circuit import pauli_masks
from qshard.compiler.lowering.symbolic import SymbolicRotation
from qshard.model.circuit import Gate
from qshard.state.layout import mask_of

_MOST_MOVING = 64
_MOST_JOINING = 4
_FACTORS = {"x": [("X", math.pi)], "z": [("Z", math.pi)], "h": [("Z", math.pi), ("Y", QUARTER)]}
"""Each gate is i times these."""


class _MovingRotation(Struct, gc=False):
    """The gate at `position`, commuted to here: a rotation by `angle` about the string (x, z)."""

    x: int
    z: int
    angle: float
    position: int


def fold_constants(gates: list[Gate], angles: AngleTable) -> list[Gate]:
    """Primitive gates with the same product. They are `gates` themselves if nothing cancels."""
    folder = _ConstantFolder(angles)
    for gate in gates:
        folder.add(gate)
    folder.end_runs(list(folder.runs))
    if not folder.changed:
        return gates
    phase = total_of(folder.phases)
    return [*filter(None, folder.gates), Gate("gphase", (), (phase,))]


class _ConstantFolder:
    """Copies gates one by one, and tracks the earlier rotations that could still move to here."""

    def __init__(self, angles: AngleTable) -> None:
        self.gates: list[Gate | None] = []
        self.phases: list[float] = []
        self.runs: dict[int, list[AxisRotation]] = {}
        self.changed = False
        self._angles = angles
        self._moving: list[_MovingRotation] = []

    def add(self, gate: Gate) -> None:
        qubits = [*gate.qubits, *(qubit for qubit, _ in gate.controls)]
        if len(qubits) == 1 and (rotations := self._rotations(gate)) is not None:
            self.runs.setdefault(qubits[0], []).extend(rotations)
            return
        self.end_runs(qubits)
        self.gates.append(gate)
        if not self._moving:
            return
        if gate.name in ("x", "z") and len(qubits) == 2 and gate.controls[0][1]:
            self._pass_pair(gate.name == "x", qubits[1], qubits[0])
            return
        if gate.name == "pauli_rotation" and not gate.controls:
            x, z = pauli_masks(gate)
            self._stop([each for each in self._moving if _anticommute(each, x, z)])
        else:
            read, changed = mask_of(qubits), mask_of(gate.qubits)
            self._stop([each for each in self._moving if each.x & read or each.z & changed])

    def end_runs(self, qubits: list[int]) -> None:
        for qubit in qubits:
            for axis, angle in self._folded(qubit, self.runs.pop(qubit, [])):
                x, z = (axis != "Z") << qubit, (axis != "X") << qubit
                quarters = self._angles.rounded_quarters(angle)
                if quarters is None:
                    self._moving.append(_MovingRotation(x, z, angle, len(self.gates)))
                    del self._moving[:-_MOST_MOVING]
                else:
                    self._pass_quarters(x, z, quarters)
                self.gates.append(Gate("pauli_rotation", (qubit,), (angle,), paulis=axis))

    def _rotations(self, gate: Gate) -> list[AxisRotation] | None:
        """None unless the gate is a constant one. Its phase is set aside."""
        if gate.name in _FACTORS:
            self.phases.append(QUARTER)
            return _FACTORS[gate.name]
        if gate.matrix is not None:
            ops = cast(list[SymbolicRotation], as_rotations(Unitary((0,), gate.matrix)))
            factors = [(op.x + 2 * op.z, op.scale) for op in ops]
            self.phases += [-angle / 2 for letter, angle in factors if not letter]
            return [("IXZY"[letter], angle) for letter, angle in factors if letter]
        if not gate.angles or not isinstance(angle := gate.angles[0], float):
            return None
        if gate.name == "gphase":
            self.phases.append(angle / 2)
            return [("Z", angle if gate.controls[0][1] else -angle)]
        return [(gate.paulis, angle)] if gate.paulis not in ("", "I") else None

    def _folded(self, qubit: int, run: list[AxisRotation]) -> list[AxisRotation]:
        generic = sum(exact_quarters(angle) is None for _, angle in run)
        if not generic:
            return run
        joining: list[_MovingRotation] = []
        staying: list[_MovingRotation] = []
        for each in reversed(self._moving):
            alone = each.x | each.z == 1 << qubit
            if alone and not any(_anticommute(each, s.x, s.z) for s in staying):
                joining.append(each)
            elif ((each.x | each.z) >> qubit) & 1:
                staying.append(each)
        for count in range(min(len(joining), _MOST_JOINING), -(generic > 1), -1):
            earlier = [("IXZY"[(e.x + 2 * e.z) >> qubit], e.angle) for e in joining[:count]]
            folded = simplified(earlier[::-1] + run, self._angles)
            if folded is not None:
                for each in joining[:count]:
                    self.gates[each.position] = None
                    self._moving.remove(each)
                self.changed = True
                return folded
        return run

    def _pass_quarters(self, x: int, z: int, quarters: int) -> None:
        """Quarter turns about a letter take the next letter (X, Y, Z, X) to the one after."""
        for each in self._moving:
            for _ in range(quarters % 4 if _anticommute(each, x, z) else 0):
                following = x ^ z, x
                if (each.x & (x | z), each.z & (x | z)) != following:
                    each.angle = -each.angle
                each.x, each.z = each.x ^ x, each.z ^ z

    def _pass_pair(self, flips: bool, control: int, target: int) -> None:
        pair, spread = (1 << control) | (1 << target), []
        for each in self._moving:
            if not (each.x | each.z) & pair:
                continue
            x_c, z_c = (each.x >> control) & 1, (each.z >> control) & 1
            x_t, z_t = (each.x >> target) & 1, (each.z >> target) & 1
            if flips:
                negated = x_c & z_t & (x_t == z_c)
                each.x, each.z = each.x ^ (x_c << target), each.z ^ (z_t << control)
            else:
                negated = x_c & x_t & (z_c != z_t)
                each.z ^= (x_c << target) | (x_t << control)
            each.angle = -each.angle if negated else each.angle
            if (each.x | each.z).bit_count() > 2:
                spread.append(each)
        self._stop(spread)

    def _stop(self, stopped: list[_MovingRotation]) -> None:
        """These stay where they are, and so must the earlier ones that cannot pass them."""
        if not stopped:
            return
        positions = {each.position for each in stopped}
        fixed, moving = list[_MovingRotation](), list[_MovingRotation]()
        for each in reversed(self._moving):
            stays = each.position in positions or any(_anticommute(each, s.x, s.z) for s in fixed)
            (fixed if stays else moving).append(each)
        self._moving = moving[::-1]


def _anticommute(rotation: _MovingRotation, x: int, z: int) -> bool:
    return ((rotation.x & z) ^ (rotation.z & x)).bit_count() % 2 == 1
