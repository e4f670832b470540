"""Gates that prepare a superposition of basis states, each of which moves weight between two.

The states are joined in a tree whose edges flip the fewest qubits. For 0.8|0011> + 0.6|1100>, X
gates make 0011, and one double excitation moves 0.6 of it to 1100. Controls keep each rotation off
the states that were made before it. No other basis state ever gets an amplitude, so the gates
conserve whatever count or parity the given states share.
"""

import math
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from qshard.arrays import Complexes, Floats, Ints, Numbers
from qshard.model.circuit import Circuit, Gate
from qshard.model.definitions import cx
from qshard.model.expression import Angle, parameter

_ROUNDING = 1e-15
"""A smaller phase between two amplitudes is what rounding leaves of a common factor."""


def superposition_gates(
    states: Ints,
    amplitudes: Complexes,
    qubits: Sequence[int],
    angle: Callable[[float], Angle] = float,
) -> list[Gate]:
    """Takes |0...0> to these distinct `states`, normalised. `qubits[k]` is bit k of a state.

    X gates make the first of them. No amplitude may be zero. Every angle passes through `angle`.
    """
    order, parents = _spanning_tree(states)
    states, values = states[order], amplitudes[order].astype(complex).tolist()
    phases, sizes = _phases_and_sizes(values, parents)
    turns, gates = _turns(sizes, parents), _flips(int(states[0]), qubits)
    if phase := phases[0] + math.pi * (sizes[0] < 0):
        gates.append(Gate("gphase", (), (angle(phase),)))
    finder = _Controls(states)
    for child, parent in enumerate(parents[1:], 1):
        edge = _Edge.between(finder, parent, child, qubits)
        gates += *edge.frame, edge.rotation(angle(edge.sign * turns[child]))
        if phase := phases[child] - phases[parent]:
            own = *edge.controls, (edge.target, int(edge.sign > 0))
            gates.append(Gate("gphase", (), (angle(phase),), own))
        gates += reversed(edge.frame)
    return gates


class FreeSuperposition:
    """Gates whose parameters choose any normalised superposition of some distinct basis states.

    There is an angle for each state but the first, and if it `is_complex` also a phase for each.
    """

    def __init__(self, states: Ints, is_complex: bool) -> None:
        self._order, self._parents = _spanning_tree(states)
        self._states, self._is_complex = states[self._order], is_complex
        self.parameter_count = len(states) * (1 + is_complex) - 1

    def circuit(self, qubit_count: int) -> Circuit:
        """Build the gates, which act on |0...0>. The parameters are start0, start1 and so on."""
        states, qubits = self._states, range(qubit_count)
        gates, finder = _flips(int(states[0]), qubits), _Controls(states)
        for child, parent in enumerate(self._parents[1:], 1):
            edge = _Edge.between(finder, parent, child, qubits)
            gates += *edge.frame, edge.rotation(edge.sign * parameter(child - 1)), *edge.frame[::-1]
        for number, state in enumerate(states.tolist() * self._is_complex, len(states) - 1):
            tested = finder.telling_apart(len(states), state, state)
            controls = tuple((qubit, state >> qubit & 1) for qubit in tested)
            gates.append(Gate("gphase", (), (parameter(number),), controls))
        return Circuit(qubit_count, [f"start{k}" for k in range(self.parameter_count)], gates)

    def values(self, amplitudes: Numbers) -> tuple[float, ...]:
        """Work out the parameters that give these amplitudes, normalised. Some may be zero."""
        ordered = amplitudes[self._order].astype(complex).tolist()
        phases, sizes = _phases_and_sizes(ordered, self._parents)
        return *_turns(sizes, self._parents)[1:], *phases * self._is_complex

    def real_amplitudes(self, values: Floats) -> Floats:
        """Work out the amplitudes that these angles give, to rounding and without the phases."""
        ordered = np.ones(len(self._states))
        for child, parent in enumerate(self._parents[1:], 1):
            ordered[child] = ordered[parent] * math.sin(values[child - 1] / 2)
            ordered[parent] *= math.cos(values[child - 1] / 2)
        return ordered[np.argsort(self._order)]


class _Edge(NamedTuple):
    """A rotation between two basis states, which the CX gates of its `frame` make neighbours."""

    frame: list[Gate]
    target: int
    controls: tuple[tuple[int, int], ...]
    sign: float
    """Of the angle that moves weight from the old state to the new one."""

    @classmethod
    def between(
        cls, finder: "_Controls", parent: int, child: int, qubits: Sequence[int]
    ) -> "_Edge":
        """Join a state to its parent, and leave the earlier ones alone."""
        old, new = finder.states[parent], finder.states[child]
        target, *others = (bit for bit in range(len(qubits)) if (old ^ new) >> bit & 1)
        low = new if old >> target & 1 else old
        tested = (*others, *finder.telling_apart(child, old, new))
        controls = tuple((qubits[bit], low >> bit & 1) for bit in tested)
        frame = [cx(qubits[target], qubits[bit]) for bit in others]
        return cls(frame, qubits[target], controls, 1.0 if low == old else -1.0)

    def rotation(self, angle: Angle) -> Gate:
        return Gate("ry", (self.target,), (angle,), self.controls)


def _flips(state: int, qubits: Sequence[int]) -> list[Gate]:
    return [Gate("x", (qubit,)) for bit, qubit in enumerate(qubits) if state >> bit & 1]


def _turns(sizes: list[float], parents: list[int]) -> list[float]:
    """Return the angle that makes each state. Its size becomes that of its whole subtree."""
    turns = [0.0] * len(sizes)
    for child in range(len(sizes) - 1, 0, -1):
        kept, moved = sizes[parents[child]], sizes[child]
        turns[child] = 2 * _atan2(moved, kept)
        sizes[parents[child]] = math.sqrt(kept * kept + moved * moved)
    return turns


def _spanning_tree(states: Ints) -> tuple[Ints, list[int]]:
    """Order the states by Prim's algorithm, and find each one's parent's place in that order."""
    from qshard.kernels.determinants.trees import spanning_tree  # It needs Numba.

    order, parents = spanning_tree(np.array(states, np.int64))
    return order, parents.tolist()


class _Controls:
    """Finds the qubits that keep a gate off the other states of a list."""

    def __init__(self, states: Ints) -> None:
        from qshard.kernels.determinants import trees

        self.states: list[int] = states.tolist()
        self._planes, self._find = trees.bit_planes(np.array(states, np.int64)), trees.telling_bits

    def telling_apart(self, count: int, old: int, new: int) -> list[int]:
        """Few bits, in which the others of the first `count` that a rotation would move differ."""
        bits: list[int] = self._find(self._planes, count, old, new).tolist()
        return bits


def _phases_and_sizes(values: list[complex], parents: list[int]) -> tuple[list[float], list[float]]:
    """The sizes have signs, so that a state keeps its parent's phase if their ratio is real."""
    phases, sizes = [0.0], list[float]()
    for value, parent in zip(values, parents, strict=True):
        sign = math.copysign(1.0, value.real)
        phase, near = _atan2(sign * value.imag, sign * value.real), phases[parent]
        if abs(abs(phase - near) - math.pi) < _ROUNDING:
            phase, sign = near, -sign
        phases[len(sizes) :] = [near if abs(phase - near) < _ROUNDING else phase]
        sizes.append(sign * math.sqrt(value.real * value.real + value.imag * value.imag))
    return phases, sizes


def _atan2(y: float, x: float) -> float:
    """Compute atan2 with the same bits on every machine, since a run is known by its circuit."""
    from qshard.numerics.softmath import atan2

    return float(atan2(y, x))
