"""Linear algebra on a rank's vectors, a whole trip through memory at a time, checked for damage."""

import math
from collections.abc import Callable, Iterable
from typing import NamedTuple

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.errors import CorruptionError
from qshard.faults import fault_point, memory_fault_point
from qshard.kernels.state import combining as kinds
from qshard.kernels.team import allocate
from qshard.rank.algebra.grids import diagonal_unit, grid_tables
from qshard.rank.state import LocalState

PSI, LAM = 0, 1
"""The numbers of the two vectors that operators work on."""

_WHAT = "factors and sums of vectors"
_HEADROOM_BITS = 10
_AMPLITUDES_PER_THREAD = 1 << 15
_UNSEEN_DAMAGE = 1e-13
"""A fault point adds this to an entry of H psi. No check can tell it from rounding."""


class HeldVector(NamedTuple):
    """A vector as a trip has it in hand."""

    number: int
    bound: float
    """About the most that an entry's size can be."""


class VectorTrip:
    """Collects operations on whole vectors, which `run` then carries out on all ranks together.

    `digests` has those of the vectors in memory. Each vector that is read must still have its own,
    and each that is written gets a new one.
    """

    def __init__(self, state: LocalState, digests: dict[int, int]) -> None:
        self._state, self._digests = state, digests
        self._instructions: list[tuple[int, int, int]] = []
        self._numbers: list[tuple[float, ...]] = []
        self._registers = kinds.OWN_REGISTERS
        self._reads: dict[int, tuple[int, HeldVector]] = {}
        self._writes: dict[int, int] = {}
        self._turned: dict[int, HeldVector] = {}
        self._sums: list[list[int]] = []
        self.check: Callable[[], None] = lambda: None
        """What `run` calls last."""

    def read(self, slot: int, bound: float = 1.0) -> HeldVector:
        """Take a vector as it was before the trip."""
        if slot not in self._reads:
            assert slot not in self._writes
            register, address = self._new(bound), self._state.vectors[slot].ctypes.data
            self._reads[slot] = self._add(kinds.LOAD, register, address), register
        return self._reads[slot][1]

    def times(self, factor: complex, slot: int) -> list[tuple[float, HeldVector]]:
        """List the terms for `combine` of a vector times a number, which is real if vectors are."""
        terms = [(factor.real, self.read(slot))]
        return [*terms, (factor.imag, self._times_i(slot))] if factor.imag else terms

    def overlap(self, slot: int, ket: HeldVector) -> Callable[[], complex]:
        """Ask for the inner product of a vector, which is conjugated, with `ket`."""
        real = self.dot(self.read(slot), ket)
        if self._state.program.plan.shape.real:
            return lambda: complex(real())
        imaginary = self.dot(self._times_i(slot), ket)
        return lambda: complex(real(), imaginary())

    def _times_i(self, slot: int) -> HeldVector:
        """The trip must not write that vector, since the other parts may lie in another tile."""
        mask = self._state.program.plan.shape.imaginary_mask
        assert mask and slot not in self._writes
        if slot not in self._turned:
            self._turned[slot] = register = self._new(self.read(slot).bound)
            self._add(kinds.TURN, register, self._state.vectors[slot].ctypes.data, float(mask))
        return self._turned[slot]

    def write(self, slot: int, register: HeldVector) -> None:
        assert slot not in self._turned
        self._writes[slot] = self._add(kinds.STORE, register, self._state.vectors[slot].ctypes.data)

    def constant(self, value: float) -> HeldVector:
        self._add(kinds.FILL, register := self._new(abs(value)), 0, value)
        return register

    def random(self, seed: int) -> HeldVector:
        self._add(kinds.RANDOM, register := self._new(1.0), seed)
        return register

    def combine(self, terms: Iterable[tuple[float, HeldVector]], bound: float = 1.0) -> HeldVector:
        """Add up multiples of vectors."""
        register = self.constant(0.0)._replace(bound=bound)
        for factor, other in terms:
            if factor:
                self._add(kinds.ADD, register, other.number, factor)
        return register

    def project(self, register: HeldVector) -> HeldVector:
        """Zero, in place, the amplitudes that are stored but that no wanted state has."""
        self._add(kinds.PROJECT, register)
        return register

    def precondition(self, register: HeldVector, energy: float, least: float) -> HeldVector:
        """Divide in place by the search's diagonal less `energy`, but by at least `least`."""
        search = self._state.program.plan.search
        assert search
        shift = energy - search.diagonal.constant
        self._add(kinds.DIVIDE, register, 0, diagonal_unit(search.diagonal), shift, least)
        return register._replace(bound=register.bound / least)

    def dot(self, left: HeldVector, right: HeldVector) -> Callable[[], float]:
        """Ask for a real inner product. The function gives it after `run`."""
        exponent = math.frexp(left.bound * right.bound)[1] + _HEADROOM_BITS
        at = self._add(kinds.DOT, left, right.number, math.ldexp(1.0, -exponent))

        def value() -> float:
            total, sums = 0, self._sums[at]
            for upper, lower in zip(sums[::2], sums[1::2], strict=True):
                total = (total << kinds.DIGIT_BITS) + (upper << 32) + lower
            return math.ldexp(total, exponent - 3 * kinds.DIGIT_BITS)

        return value

    def checksum(self, slot: int, *, written: bool) -> int:
        """Return, after `run`, the checksum of a vector as it was read or written."""
        return self._sums[self._writes[slot] if written else self._reads[slot][0]][1]

    def run(self) -> None:
        state = self._state
        state.keep(_WHAT, (self._instructions, self._numbers))
        with state.custody.resting():
            sums = state.mesh.all_reduce(state.replay.result_of(Ints, self.run_here))
        self._sums = state.keep(_WHAT, sums.tolist())
        for slot, (at, _) in self._reads.items():
            found = self._sums[at][0] % (1 << 64)
            if self._digests.setdefault(slot, found) != found:
                raise CorruptionError(
                    f"the state is damaged: vector {slot} changed while it was kept"
                )
        for slot, at in self._writes.items():
            self._digests[slot] = self._sums[at][0] % (1 << 64)
        self.check()

    def run_here(self) -> Ints:
        """Carry out this rank's part, unchecked, and return its sums."""
        state, team = self._state, self._state.team
        for slot in self._reads.keys() & self._digests.keys():
            memory_fault_point("memory.amplitude", self._shards(slot), vector=f"kept-{slot}")
        if LAM in self._reads.keys() - self._digests.keys() and fault_point("search.applied"):
            state.vectors[LAM][np.argmax(abs(state.vectors[LAM]))] += _UNSEEN_DAMAGE
        program = np.array(self._instructions, np.int64), np.array(self._numbers, float)
        state.keep(_WHAT, program)
        scratch = allocate(team.size * self._registers * kinds.TILE).reshape(team.size, -1)
        sums = np.zeros((team.size, len(self._instructions), kinds.SUMS), np.int64)
        for rows, columns, terms in grid_tables(state):
            threads = -(-rows.shape[1] * columns.shape[1] // _AMPLITUDES_PER_THREAD)
            team.run(
                kinds.combine_grid, scratch, *program, rows, columns, terms, sums, threads=threads
            )
        return np.asarray(sums.sum(axis=0))

    def _shards(self, slot: int) -> Floats:
        vector = self._state.vectors[slot]
        return vector[: len(vector) - self._state.ownership.format.padded(0)]

    def _new(self, bound: float) -> HeldVector:
        self._registers += 1
        return HeldVector(self._registers - 1, bound)

    def _add(self, kind: int, register: HeldVector, operand: int = 0, *numbers: float) -> int:
        self._instructions.append((kind, register.number, operand))
        self._numbers.append((*numbers, 0.0, 0.0, 0.0)[:3])
        return len(self._instructions) - 1
