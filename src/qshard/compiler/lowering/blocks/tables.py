"""Writes a conserving block as excitations and phases. What they do not explain is measured."""

import math
from collections.abc import Iterator
from typing import NamedTuple, TypeAlias

from qshard.compiler.lowering.blocks.excitations import (
    MOST_PARITIES,
    ConservingRotation,
    Part,
    excitations,
    parts_of,
)
from qshard.compiler.lowering.blocks.pauli_sums import StringSum
from qshard.compiler.lowering.blocks.phases import as_strings, cost_of
from qshard.compiler.lowering.blocks.rounding import NEGLIGIBLE, NotConservingError
from qshard.compiler.lowering.euler import argument, modulus
from qshard.compiler.lowering.merging import walsh_transform
from qshard.numerics import softmath
from qshard.numerics.gf2 import Basis, combine, dot, restrict, union, units

_Amplitudes: TypeAlias = dict[int, list[complex]]
"""For each x, the amplitude with which each state goes to itself flipped by x."""


class ConstantBlock(NamedTuple):
    """Excitations, then rotations about strings of Z, and then swaps of pairs of qubits."""

    excitations: list[ConservingRotation]
    phases: dict[int, float]
    swaps: list[int]
    error: float


def decomposed(terms: StringSum) -> ConstantBlock:
    """Of a unitary sum that conserves the number of ones."""
    return _Decomposer(parts_of(terms)).result()


class _Decomposer:
    """A state is known by its values of a few parities. The first are the flipped qubits."""

    def __init__(self, parts: dict[int, Part]) -> None:
        self._error = 0.0
        for x, part in list(parts.items()):
            if (size := math.fsum(map(modulus, part.values()))) <= NEGLIGIBLE / 256:
                self._error += size
                del parts[x]
        self._flipped = units(union(parts))
        self._parities = Basis(self._flipped)
        self._parities.extend(z & ~union(parts) for part in parts.values() for z in part)
        if len(self._parities) > MOST_PARITIES:
            raise NotConservingError
        self._states = range(1 << len(self._parities))
        self._table: _Amplitudes = {}
        for x, part in parts.items():
            values = [0j] * len(self._states)
            for z, value in part.items():
                values[self._parities.coordinates(z)] = value
            self._table[restrict(x, self._flipped)] = walsh_transform(values)

    def result(self) -> ConstantBlock:
        swaps, found = list(self._divide_swaps()), []
        while flips := _flips(self._table):
            for x in flips:
                if option := self._peeled(x, len(flips)):
                    break
            else:
                raise NotConservingError
            found += option[0]
            self._table = option[1]
        phases, error = self._phases(self._table.pop(0))
        columns = zip(*self._table.values(), strict=True)
        leak = max((math.fsum(modulus(v) * modulus(v) for v in c) for c in columns), default=0.0)
        return ConstantBlock(found, phases, swaps, self._error + error + math.sqrt(leak))

    def _divide_swaps(self) -> Iterator[int]:
        """Those that take each lone 1 back to where it was, if it never stays there."""
        for state in units((1 << len(self._flipped)) - 1):
            sizes = {x: modulus(values[state]) for x, values in self._table.items()}
            if sizes.get(0, 0.0) < 1e-9:
                pair = max(sizes, key=sizes.__getitem__)
                table: _Amplitudes = {}
                for x, values in self._table.items():
                    for source, value in enumerate(values):
                        flip = x ^ pair * dot(source ^ x, pair)
                        table.setdefault(flip, [0j] * len(values))[source] = value
                self._table = table
                yield combine(self._flipped, pair)

    def _peeled(self, x: int, flips: int) -> tuple[list[ConservingRotation], _Amplitudes] | None:
        """The excitations by x that act first and the rest, if that has fewer kinds of flip.

        A further turn by 2 pi is a sign on the states that move, which may simplify the phases.
        """
        options = []
        for is_long in False, True:
            part = self._generator(x, is_long)
            found, _ = excitations(combine(self._flipped, x), part)
            table = self._table
            for each in found:
                table = self._divided(table, x, each)
            if len(rest := _flips(table)) >= flips:
                return None
            cost = 0 if rest else cost_of(self._phases(table[0])[0])
            options.append((cost, found, table))
            if cost < 3:
                break
        return min(options, key=lambda option: option[0])[1:]

    def _generator(self, x: int, is_long: bool) -> Part:
        """From the amplitudes with which the two states of each pair end in the lower one."""
        values, zeros = [0j] * len(self._states), [0j] * len(self._states)
        for low in self._states:
            if low & x & -x:
                continue
            high = low ^ x
            stay, fall = self._table.get(0, zeros)[low], self._table[x][high]
            if modulus(fall) > NEGLIGIBLE / 8:
                angle = 2 * softmath.atan2(modulus(fall), modulus(stay)) - is_long * math.tau
                axis = 1j * fall / modulus(fall)
                if modulus(stay) > NEGLIGIBLE:
                    axis *= stay.conjugate() / modulus(stay)
                values[high], values[low] = angle * axis, angle * axis.conjugate()
        masks = self._parities.vectors
        return {combine(masks, k): v / len(values) for k, v in enumerate(walsh_transform(values))}

    def _divided(self, table: _Amplitudes, x: int, excitation: ConservingRotation) -> _Amplitudes:
        """The table times the inverse of the excitation."""
        coordinates = self._parities.coordinates
        tests = [(coordinates(mask), value) for mask, value in excitation.conditions]
        z, lowest = coordinates(excitation.z), x & -x
        axis = complex(softmath.cos(excitation.axis), softmath.sin(excitation.axis))
        cosine, sine = softmath.cos(excitation.size / 2), softmath.sin(excitation.size / 2)
        zeros = [0j] * len(self._states)
        result = {y: list(table.get(y, zeros)) for y in (*table, *(y ^ x for y in table))}
        for state in self._states:
            if all(dot(mask, state) == value for mask, value in tests):
                rise = 1j * sine * (axis.conjugate() if state & lowest else axis)
                rise *= 1 - 2 * dot(z, state)
                for y, values in result.items():
                    values[state] = (
                        cosine * values[state] + rise * table.get(y ^ x, zeros)[state ^ x]
                    )
        return result

    def _phases(self, values: list[complex]) -> tuple[dict[int, float], float]:
        return as_strings(list(map(argument, values)), self._parities.vectors)


def _flips(table: _Amplitudes) -> list[int]:
    return [x for x, values in table.items() if x and max(map(modulus, values)) > 2 * NEGLIGIBLE]
