"""Proves that a circuit's state is the same with its spins exchanged, at any parameters.

The exchange is the fermionic one: each mode takes the place of its mirror image, with a CZ for each
pair of modes that change order. The proof reads only the gates and the expressions of their angles.
It never looks at values, so a state that is only nearly symmetric is not taken for one that is.
"""

from collections import Counter
from collections.abc import Sequence
from fractions import Fraction
from itertools import product

import numpy as np
from msgspec.structs import replace

from qshard.arithmetic.angle_combinations import Combination
from qshard.arithmetic.gate_passes import RealRotation
from qshard.arithmetic.operations import LoweredCircuit, Sign
from qshard.arithmetic.sector_gates import PhasedRotation
from qshard.arrays import Ints
from qshard.compiler.gates.pauli_frame import PauliFrame
from qshard.compiler.sector.stages.graph import GateGraph
from qshard.model.expression import Expression, linear_form
from qshard.numerics.gf2 import eliminate, units
from qshard.state.layout import Shape

_MOST_GATES = 1 << 14
"""The graph of their order takes the square of this in bits."""
_Form = frozenset[tuple[Expression | None, Fraction]]
"""An angle as exact multiples of some expressions, and of 1, for which None stands."""


def treats_spins_alike(
    rotations: Sequence[RealRotation],
    table: Ints,
    combinations: Sequence[Combination],
    circuit: LoweredCircuit,
    shape: Shape,
) -> bool:
    """Say whether the start, and each layer of commuting gates, is its own mirror image.

    The sector is square. `table` has the footprints of the `rotations`, which also read the
    `combinations` of angles.
    """
    sector = shape.sector
    assert sector
    is_mirrored = not circuit.start and sector.mirrored(circuit.initial) == circuit.initial
    if not is_mirrored or len(rotations) > _MOST_GATES:
        return False
    mirror = _Mirror(circuit, combinations, shape)
    return all(
        Counter(map(mirror.key, gates)) == Counter(map(mirror.key_of_image, gates))
        for layer in _layers(table)
        for gates in [[rotations[number] for number in layer]]
    )


def _layers(table: Ints) -> list[list[int]]:
    """Put each gate into the first layer after all that it must wait for."""
    nothing = np.zeros(len(table), np.int64)
    graph, levels = GateGraph(table, nothing, nothing, np.zeros(len(table))), nothing.copy()
    layers: list[list[int]] = []
    for gate in range(len(table)):
        earlier = graph.edges[graph.starts[gate] : graph.starts[gate + 1]]
        levels[gate] = levels[earlier].max(initial=-1) + 1
        layers += [[]] if levels[gate] == len(layers) else []
        layers[levels[gate]].append(gate)
    return layers


class _Mirror:
    """Gives keys to gates and to their mirror images. Equal keys mean equal gates."""

    def __init__(
        self, circuit: LoweredCircuit, combinations: Sequence[Combination], shape: Shape
    ) -> None:
        assert shape.sector
        self._angles, self._combinations = circuit.angles, combinations
        self._forms: dict[int, _Form] = {-1: frozenset()}
        self._combined = 0
        self._sector, self._imaginary = shape.sector, shape.imaginary_mask
        self._frame = PauliFrame(shape.axes)
        for row, column in product(*(units(side.axes) for side in shape.sides)):
            if (row < column) != (self._image(row) < self._image(column)):
                self._frame.absorb(Sign(row | column), 0)

    def key(self, gate: RealRotation, is_axis_negated: bool = False) -> tuple[object, ...]:
        """Reduce the conditions, and the gate's Z by them."""
        solved, rest = eliminate(gate.conditions, -1)
        z, sin = gate.z, gate.sin
        for mask, value, pivot in solved:
            if z & pivot:
                z, sin = z ^ mask, -sin if value else sin
        axis = self._form(gate.axis if isinstance(gate, PhasedRotation) else -1)
        if is_axis_negated:
            axis = frozenset((atom, -weight) for atom, weight in axis)
        conditions = frozenset(solved), any(value for _, value in rest)
        return gate.x, z, conditions, gate.cos, sin, gate.angle < 0, self._form(gate.angle), axis

    def key_of_image(self, gate: RealRotation) -> tuple[object, ...]:
        """An axis belongs to the lowest qubit that is flipped, and its image may be another."""
        signed = self._frame.conjugate(gate)
        conditions = tuple((self._image(mask), value) for mask, value in signed.conditions)
        image = replace(
            signed, x=self._image(signed.x), z=self._image(signed.z), conditions=conditions
        )
        if not isinstance(gate, PhasedRotation):
            return self.key(image)
        # Its conditions fix the parity of any two qubits that it flips.
        both, is_odd = self._image(gate.x & -gate.x) ^ (image.x & -image.x), 0
        for _, value, pivot in eliminate(conditions, -1)[0]:
            is_odd ^= value if both & pivot else 0
        return self.key(image, bool(is_odd))

    def _image(self, axes: int) -> int:
        return self._sector.mirrored(axes) | axes & self._imaginary

    def _form(self, number: int) -> _Form:
        """Return that of an angle. Combinations are worked out in order, since they nest deeply."""
        if 0 <= number < len(self._angles) and number not in self._forms:
            constant, weights = linear_form(self._angles[number])
            terms = (None, constant), *weights.items()
            self._forms[number] = frozenset((atom, Fraction(own)) for atom, own in terms if own)
        while number not in self._forms:
            total: dict[Expression | None, Fraction] = {}
            for angle, factor in self._combinations[self._combined]:
                for atom, weight in self._form(angle):
                    total[atom] = total.get(atom, 0) + factor * weight
            nonzero = frozenset(term for term in total.items() if term[1])
            self._forms[len(self._angles) + self._combined] = nonzero
            self._combined += 1
        return self._forms[number]
