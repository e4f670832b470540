"""Replaces a circuit's constant opening by gates that make the same state and conserve its counts.

The opening is simulated, so it does not matter how it is written. It must end where no block of
the later gates has begun, and a transpiler may have merged the two across that point. So the
Clifford gates of a block that has begun are simulated too, until it ends, and are then undone:

    opening, rest    =    (opening, C), C†, rest    =    conserving gates, C†, rest

That holds for any gates C. docs/internals/starts.md has the whole method.
"""

from collections import deque
from collections.abc import Iterator
from contextlib import suppress
from typing import NamedTuple

from qshard.compiler.lowering.split_circuit import expansions, qubits_of
from qshard.compiler.lowering.starts.final_basis import FinalBasis, clifford_part
from qshard.compiler.lowering.starts.pair_gates import of_gate
from qshard.compiler.lowering.starts.preparing import conserving_gates
from qshard.compiler.lowering.starts.product_state import NotSparseError, ProductState
from qshard.model.circuit import Circuit, Gate
from qshard.model.gates import modified, string_qubits
from qshard.state.layout import mask_of

_MOST_UNDONE_GATES_A_QUBIT = 128
_MOST_ENDS = 8


class Reopened(NamedTuple):
    """The state at the end of an opening, conserving gates for it, and the gates that follow."""

    state: ProductState
    start: list[Gate]
    rest: list[Gate]


def replacements(circuit: Circuit) -> Iterator[Reopened]:
    """With the opening's end told by the later Clifford gates, and then by its state alone."""
    constant = constant_gates(circuit)
    if all(len(qubits_of(circuit.gates[place])) < 2 for place in constant):
        return
    gates, is_constant = list[Gate](), list[bool]()
    for place, parts in enumerate(expansions(circuit)):
        gates += parts
        is_constant += [place in constant] * len(parts)
    cliffords = list(map(clifford_part, gates))
    unguided: list[Gate | None] = [None] * len(gates)
    for guides in cliffords, unguided:
        walk = _OpeningWalk(circuit.qubits, gates, is_constant, guides)
        if found := next(filter(None, map(walk.replacement, walk.ends(cliffords))), None):
            yield found
        elif not walk.has_failed:
            return


def constant_gates(circuit: Circuit) -> set[int]:
    """The positions of the gates that follow no parameter on any of their qubits."""
    constant, blocked, every = set(), 0, (1 << circuit.qubits) - 1
    for place, gate in enumerate(circuit.gates):
        qubits = mask_of((*qubits_of(gate), *string_qubits(gate)))
        if qubits & blocked or not gate.is_constant:
            blocked |= qubits
            if blocked == every:
                break
        else:
            constant.add(place)
    return constant


class _End(NamedTuple):
    """A point at which no wire is open."""

    state: ProductState
    basis: FinalBasis
    taken: int
    """The number of gates that the walk has taken."""


class _OpeningWalk:
    """Takes gates, each after those before it on its wires, and simulates them.

    `guides` has the Clifford part of each gate, by which the walk knows the open wires.
    """

    def __init__(
        self, qubits: int, gates: list[Gate], is_constant: list[bool], guides: list[Gate | None]
    ) -> None:
        self.has_failed = False
        """Whether there may be an opening that these guides do not find."""
        self._qubits, self._gates, self._is_constant = qubits, gates, is_constant
        self._guides, self._basis = guides, FinalBasis(qubits, filter(None, reversed(guides)))
        self._state = ProductState(qubits)
        self._taken: dict[int, None] = {}
        self._spare_gates = _MOST_UNDONE_GATES_A_QUBIT * qubits
        self._wires = list(map(qubits_of, gates))
        self._queues: list[deque[int]] = [deque() for _ in range(qubits)]
        for place, wires in enumerate(self._wires):
            for wire in wires:
                self._queues[wire].append(place)

    def ends(self, cliffords: list[Gate | None]) -> Iterator[_End]:
        """The last few, latest first. Further Clifford gates alone cannot change the start."""
        self._cliffords, ends = cliffords, deque[_End](maxlen=_MOST_ENDS)
        places = [k for k, each in enumerate(self._is_constant) if each and not self._guides[k]]
        self.has_failed = True
        with suppress(NotSparseError):
            self._close(set(range(self._qubits)))
            ends.append(self._end())
            for place in places:
                if place not in self._taken and self._wires[place]:
                    self._close(self._take(place))
                    if self._state.is_short:
                        ends.append(self._end())
            if ends[-1].taken < len(self._taken):
                ends.append(self._end())  # It may be long only in the bases that it is kept in.
            self.has_failed = any(len(self._wires[place]) > 1 for place in self._taken)
        return reversed(ends)

    def replacement(self, end: _End) -> Reopened | None:
        """None if the state there has no counts."""
        taken, state = list(self._taken)[: end.taken], end.state.copy()
        if all(len(self._wires[place]) < 2 for place in taken):
            return None
        guesses = (self._guides[place] for place in taken if not self._is_constant[place])
        turns = list(end.basis.turns())
        try:
            state.apply(each for gate in turns for each in of_gate(gate))
            gates = conserving_gates(state)
        except NotSparseError:
            return None
        if gates is None:
            return None
        simulated = {place for place in taken if self._is_constant[place]}
        rest = [modified(gate, (), True) for gate in [*filter(None, guesses), *turns][::-1]]
        rest += [gate for place, gate in enumerate(self._gates) if place not in simulated]
        return Reopened(state, gates, rest)

    def _end(self) -> _End:
        return _End(self._state.copy(), self._basis.copy(), len(self._taken))

    def _close(self, wires: set[int]) -> None:
        """Takes the fewest gates that close these wires, and any that they open on the way."""
        while wires := set(filter(self._basis.is_open, wires)):
            wires |= self._take(min(self._queues[wire][0] for wire in wires))

    def _take(self, last: int) -> set[int]:
        """Takes this gate and all that it waits for, and returns their wires."""
        stack, touched = [last], set[int]()
        while stack:
            place = stack[-1]
            first = min(self._queues[wire][0] for wire in self._wires[place])
            if first < place:
                stack.append(first)
                continue
            for wire in self._wires[stack.pop()]:
                self._queues[wire].popleft()
            touched |= self._wires[place]
            self._simulate(place)
        return touched

    def _simulate(self, place: int) -> None:
        self._taken[place], guide = None, self._guides[place]
        if guide:
            self._basis.pass_over(guide)
        if self._is_constant[place]:
            self._state.apply(of_gate(self._gates[place]), not self._cliffords[place])
            return
        self._spare_gates -= 1
        if self._spare_gates < 0:
            raise NotSparseError
        self._state.apply(of_gate(guide) if guide else ())
