"""Rebuilds a circuit block by block, from its end, where each qubit's 1 is known to be a particle.

The work is done on the circuit's inverse. Clifford gates that a block turns out to contain join the
others, which in the end only pick the initial state.
"""

import math
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.compiler.lowering.angles import CONSTANT, QUARTER, AngleTable
from qshard.compiler.lowering.blocks import pauli_sums
from qshard.compiler.lowering.blocks.axes import AxisFollower
from qshard.compiler.lowering.blocks.excitations import excitations, parts_of
from qshard.compiler.lowering.blocks.frame import BASE, CliffordFrame, X, Z
from qshard.compiler.lowering.blocks.output import RotationList
from qshard.compiler.lowering.blocks.pauli_sums import StringSum
from qshard.compiler.lowering.blocks.rounding import (
    NEGLIGIBLE,
    STEP,
    NotConservingError,
    charge,
    most_hidden,
    noise,
    remove,
    remove_relative,
)
from qshard.compiler.lowering.blocks.search import ProposedBlock, take_block
from qshard.compiler.lowering.blocks.tables import decomposed
from qshard.compiler.lowering.symbolic import SymbolicOperation, SymbolicRotation
from qshard.model.circuit import Gate
from qshard.numerics.bit_tables import parities
from qshard.numerics.gf2 import Basis, dot

_FINER_ZERO = 1e-18
_MOST_PRUNED = noise(pauli_sums.MOST_TERMS)


class Rebuilt(NamedTuple):
    """A basis state, constant rotations that prepare a start from it, and conserving ones."""

    initial: int
    opening: list[SymbolicRotation]
    operations: list[SymbolicOperation]
    start_wires: tuple[int, ...]
    inputs: list[tuple[int, int, float, float]]
    """What an X before the circuit does to `initial`, by qubit: a string, its sign and a phase."""


def rebuild(
    qubits: int,
    gates: list[Gate],
    angles: AngleTable,
    on_zeros: bool = True,
) -> Rebuilt | None:
    """Rebuild primitive gates as conserving rotations, and add their phase to `angles`.

    Return None if they seem not to conserve, or only beyond the budget for rounding.
    Unless they act `on_zeros`, the opening also keeps what is a mere phase on a basis state.
    """
    allowance, hidden = angles.rules.most, most_hidden(gates)
    measures = hidden > allowance / 3  # What can be removed leaves more than that third.
    try:
        rebuilt = _Rebuilder(qubits, gates, angles, measures).result(on_zeros)
    except NotConservingError:
        return None
    if measures:
        hidden = min(hidden, angles.noise)
    angles.hidden = hidden
    return rebuilt if angles.removed + hidden <= allowance else None


class _Rebuilder:
    """Lists the rotations of the inverse. Diagonal ones are delayed, since most of them cancel."""

    def __init__(self, qubits: int, gates: list[Gate], angles: AngleTable, measures: bool) -> None:
        self._qubits, self._angles, self._measures = qubits, angles, measures
        self._follower = AxisFollower(qubits, angles, measures)
        self._frame = CliffordFrame(qubits, self._follower.turns(gates))
        self._output = RotationList(angles)
        self._put_off = self._tries = 0
        """The rotations at the end that belong to the opening, and how often some were moved."""

    def result(self, on_zeros: bool) -> Rebuilt:
        frame = self._frame
        while len(frame.scales) or frame.read():
            if not len(frame.scales):
                continue
            x, z, base = frame.strings[0].tolist()
            if not x:
                scale = float(frame.scales[0])
                frame.keep(slice(1, None))
                self._output.add_diagonal(z, scale, base)
            elif block := take_block(frame, self._qubits):
                self._output.shorten()
                self._add_block(block)
            elif not self._output.rotations:
                raise NotConservingError
            elif not self._put_off_first():
                break
            for z, quarters in self._output.take_cliffords():
                frame.absorb(0, z, quarters)
        self._output.finish()
        opening = self._opening()
        initial, eighths = frame.start()
        self._angles.add_eighths(eighths)
        phases = self._output.constants.items()
        if opening or not on_zeros:
            opening[:0] = [SymbolicRotation(0, z, (), angle) for z, angle in phases]
        else:
            for z, angle in phases:
                self._angles.add_phase(angle * (0.5 - dot(z, initial)))
        wires = tuple(self._follower.wires)
        pairs = zip(wires, self._follower.phases, strict=True)
        inputs = [(*frame.image_of_x(wire), phase) for wire, phase in pairs]
        return Rebuilt(initial, _undone(opening), [*_undone(self._output.rotations)], wires, inputs)

    def _put_off_first(self) -> bool:
        """The first rotation is the opening's. Blocks on other qubits may still lie behind it.

        It moves to the end with all that must follow it. False if that leaves nothing to try.
        """
        frame = self._frame
        while frame.read():
            pass
        is_free = frame.strings[:, BASE] != CONSTANT
        moved, span = np.arange(len(is_free)) == 0, Basis()
        for place, (x, z, _) in enumerate(frame.strings.tolist()):
            if moved[place] and span.add(x << 64 | z):
                later = frame.strings[place:]
                moved[place:] |= parities((later[:, X] & z) ^ (later[:, Z] & x)) == 1
        if (moved & is_free).any():
            raise NotConservingError
        frame.keep(np.argsort(moved, kind="stable"))
        untried = np.count_nonzero(~moved[: max(0, len(moved) - self._put_off)])
        self._put_off, self._tries = len(moved) - int(untried), self._tries + 1
        return bool(is_free.any() or (untried and self._tries < 2 * self._qubits))

    def _opening(self) -> list[SymbolicRotation]:
        """The rotations that still wait, and Clifford rotations that leave a basis state."""
        frame, rotations = self._frame, []
        while len(frame.scales) or frame.read():
            for (x, z, base), scale in zip(
                frame.strings.tolist(), frame.scales.tolist(), strict=True
            ):
                rotations.append(SymbolicRotation(x, z, (), scale, base))
            frame.keep(slice(0))
        while flipping := [each for each in frame.stabilisers() if each[X]]:
            x, z = min(flipping, key=lambda each: each[X].bit_count())
            z ^= x & -x
            rotations.append(SymbolicRotation(x, z, (), QUARTER))
            frame.absorb(x, z, -1)
        return rotations

    def _add_block(self, block: ProposedBlock) -> None:
        """Rotations with parameters are commuted to its front, which leaves a constant unitary."""
        is_constant = block.strings[:, BASE] == CONSTANT
        axes = block.strings[is_constant, :BASE].copy()
        angles = block.scales[is_constant]
        units: dict[int, float] = {}
        for base, scale in zip(block.strings[:, BASE].tolist(), block.scales.tolist(), strict=True):
            units[base] = max(units.get(base, 0.0), 2.0 ** math.frexp(scale)[1])
        for base, generator in self._generators(block, units, axes, angles):
            self._add_generated(generator, base, units[base], len(block.scales))
        if not len(angles) and not block.corrections:
            return
        corrections = np.array(block.corrections, np.int64).reshape(-1, 3)
        factors: tuple[Ints, Floats] = (
            np.concatenate([axes, corrections[:, :2]]),
            np.concatenate([angles, QUARTER * corrections[:, 2]]),
        )
        product = pauli_sums.product_of_rotations(*factors)
        found = decomposed(_finished(product))
        if _are_exact(angles):
            charge(found.error, self._angles, len(angles) + 1)
        else:
            remove(found.error, self._angles, len(angles) + 1)
            self._count_pruning(product, partial(pauli_sums.product_of_rotations, *factors))
        for x, z, quarters in block.corrections:
            self._frame.absorb(x, z, -quarters)
        for pair in found.swaps:
            for x, z in (pair, 0), (pair, pair), (0, pair):
                self._frame.absorb(x, z, 1)
            self._angles.add_eighths(-1)
        for each in found.excitations:
            self._output.add_excitation(each, CONSTANT)
        for z, angle in found.phases.items():
            self._output.add_diagonal(z, angle)

    def _generators(
        self, block: ProposedBlock, units: dict[int, float], axes: Ints, angles: Floats
    ) -> list[tuple[int, StringSum]]:
        """List the generators of the rotations with parameters, in order.

        Those of one base add up where they can. A base may have any size, so each is divided by its
        unit, and its errors are relative.
        """
        generators: list[tuple[int, StringSum]] = []
        earlier = 0
        for (x, z, base), scale in zip(block.strings.tolist(), block.scales.tolist(), strict=True):
            if base == CONSTANT:
                earlier += 1
                continue
            own = pauli_sums.terms_of((x, z, scale / units[base]))
            if earlier:
                undone = axes[:earlier][::-1].copy(), -angles[:earlier][::-1]
                conjugate = partial(pauli_sums.conjugated, own, *undone)
                strings, values = _finished(conjugate())
                is_term = np.abs(values.real) > noise(earlier)
                own = strings[is_term], values[is_term]
                if not _are_exact(angles[:earlier]):
                    # At any angle, a rotation moves by no more than the tilt of its axis.
                    self._count_pruning(own, conjugate, units[base] / abs(scale))
            bases = [each for each, _ in generators]
            place = len(bases) - 1 - bases[::-1].index(base) if base in bases else len(bases)
            passed = [pauli_sums.commutator_size(own, each) for _, each in generators[place:]]
            if passed and sum(passed) <= NEGLIGIBLE:
                remove_relative(sum(passed), self._angles, len(block.scales), units[base], base)
                generators[place] = base, pauli_sums.total(generators[place][1], own)
            else:
                generators.append((base, own))
        return generators

    def _count_pruning(
        self, pruned: StringSum, compute: Callable[[float], StringSum], weight: float = 1.0
    ) -> None:
        """Count the terms that a sum has lost, by computing it again with a far smaller zero."""
        if self._measures:
            finer = compute(_FINER_ZERO)
            is_finished = len(finer[1]) <= pauli_sums.MOST_TERMS
            error = pauli_sums.pruning_error(pruned, finer) if is_finished else _MOST_PRUNED
            self._angles.noise += weight * error

    def _add_generated(self, generator: StringSum, base: int, unit: float, steps: int) -> None:
        """The parts that flip different qubits must commute."""
        strings, values = generator
        parts, error = parts_of(generator), 0.0
        for x in sorted(parts)[1:]:
            own, before = strings[:, X] == x, strings[:, X] < x
            error += pauli_sums.commutator_size(
                (strings[own], values[own]), (strings[before], values[before])
            )
        for z, value in parts.pop(0, {}).items():
            if abs(value.real) > NEGLIGIBLE:
                self._output.add_diagonal(z, unit * value.real, base)
            else:
                error += abs(value.real)
        for x, part in parts.items():
            found, left_out = excitations(x, part)
            error += left_out
            for each in found:
                self._output.add_excitation(each._replace(size=unit * each.size), base)
        remove_relative(error / 2, self._angles, steps, unit, base)


def _are_exact(angles: Floats) -> bool:
    """Tell whether all are multiples of `STEP`, whose products have only the arithmetic's noise."""
    return all(angle == round(angle / STEP) * STEP for angle in angles.tolist())


def _finished(terms: StringSum) -> StringSum:
    if len(terms[1]) > pauli_sums.MOST_TERMS:
        raise NotConservingError
    return terms


def _undone(rotations: list[SymbolicRotation]) -> list[SymbolicRotation]:
    return [SymbolicRotation(r.x, r.z, r.conditions, -r.scale, r.base) for r in reversed(rotations)]
