"""Multiplies runs of constant steps on one or two qubits together, where that is cheaper."""

import numpy as np

from qshard.arrays import Complexes
from qshard.numerics import softmath
from qshard.numerics.jit import compiled
from qshard.planning.circuit.operations import Flip, Sign, Unitary
from qshard.planning.circuit.rewriting.turns import CONSTANT, Angles, Step, Turn
from qshard.planning.layout import mask_of, members_of

_POWERS_OF_I = (1, 1j, -1, -1j)


def fuse(steps: list[Step], angles: Angles) -> list[Step]:
    fused: list[Step] = []
    runs: dict[int, list[Step]] = {}  # By disjoint masks of one or two qubits.
    for step in steps:
        qubits = support(step)
        joins = qubits.bit_count() <= 2 and not (isinstance(step, Turn) and step.base != CONSTANT)
        run: list[Step] = []
        for mask in [mask for mask in runs if mask & qubits]:
            if joins and (mask & ~qubits == 0 or qubits & ~mask == 0):
                earlier = runs.pop(mask)
                earlier += run
                run, qubits = earlier, qubits | mask
            else:
                fused += _cheapest(runs.pop(mask), mask, angles)
        if joins:
            run.append(step)
            runs[qubits] = run
        else:
            fused.append(step)
    for mask, run in runs.items():
        fused += _cheapest(run, mask, angles)
    return fused


def support(step: Step) -> int:
    if isinstance(step, Flip):
        return 1 << step.target | step.controls
    if isinstance(step, Sign):
        return step.qubits
    qubits = step.x | step.z if isinstance(step, Turn) else mask_of(step.qubits)
    for mask, _ in step.conditions:
        qubits |= mask
    return qubits


def is_real(step: Step) -> bool:
    if isinstance(step, Turn):
        return (step.x & step.z).bit_count() % 2 == 1
    return not (isinstance(step, Unitary) and step.matrix.imag.any())


def _cost(step: Step) -> float:
    """In multiplications for each double of the state."""
    if isinstance(step, Unitary):
        return len(step.matrix) * (1 if is_real(step) else 2)
    return 2 if isinstance(step, Turn) else 0.25


def _cheapest(run: list[Step], mask: int, angles: Angles) -> list[Step]:
    flips = any(isinstance(step, Unitary) or (isinstance(step, Turn) and step.x) for step in run)
    if not flips or (len(run) == 1 and isinstance(run[0], Turn)):
        return run
    options = [_fused_by_qubit(run, mask) if mask & mask - 1 else (run, 0.0)]
    options.append(_as_unitary(run, mask))
    steps, phase = min(
        options, key=lambda option: (not all(map(is_real, option[0])), sum(map(_cost, option[0])))
    )
    angles.add_phase(phase)
    return steps


def _fused_by_qubit(run: list[Step], mask: int) -> tuple[list[Step], float]:
    """Only what lies between the two-qubit steps. Also returns the phase that it takes out."""
    scratch = Angles()
    steps: list[Step] = []
    singles: dict[int, list[Step]] = {}
    for step in [*run, None]:
        if step is not None and support(step) != mask:
            singles.setdefault(support(step), []).append(step)
            continue
        for qubit, single in singles.items():
            steps += _cheapest(single, qubit, scratch)
        steps += [] if step is None else [step]
        singles = {}
    phase = scratch.phase()
    assert isinstance(phase, float)
    return steps, phase


def _as_unitary(run: list[Step], mask: int) -> tuple[list[Step], float]:
    qubits = members_of(mask)
    product, phase = _product(np.array([_matrix(step, qubits) for step in run], complex))
    return [Unitary(qubits, product)], phase


def _matrix(step: Step, qubits: tuple[int, ...]) -> list[list[complex]]:
    states = [
        mask_of(q for bit, q in enumerate(qubits) if k >> bit & 1) for k in range(2 * len(qubits))
    ]
    matrix = [[0j] * len(states) for _ in states]
    for column, state in enumerate(states):
        for target, amplitude in _image(step, state):
            matrix[states.index(target)][column] += amplitude
    return matrix


def _image(step: Step, state: int) -> list[tuple[int, complex]]:
    """What `step` makes of a basis state."""
    if isinstance(step, Flip):
        return [(state ^ (state & step.controls == step.controls) << step.target, 1)]
    if isinstance(step, Sign):
        return [(state, -1 if state & step.qubits == step.qubits else 1)]
    if any((state & mask).bit_count() & 1 != value for mask, value in step.conditions):
        return [(state, 1)]
    if isinstance(step, Turn):
        power = 3 + (step.x & step.z).bit_count() + 2 * (state & step.z).bit_count()
        sine, cosine = softmath.sin(step.scale / 2), softmath.cos(step.scale / 2)
        return [(state, cosine), (state ^ step.x, sine * _POWERS_OF_I[power % 4])]
    column = sum((state >> qubit & 1) << bit for bit, qubit in enumerate(step.qubits))
    rest = state & ~mask_of(step.qubits)
    return [
        (rest | sum((row >> bit & 1) << qubit for bit, qubit in enumerate(step.qubits)), amplitude)
        for row, amplitude in enumerate(step.matrix[:, column].tolist())
    ]


_RESIDUE = 2e-15


@compiled
def _product(factors: Complexes) -> tuple[Complexes, float]:
    """Without rounding residue, and without its phase if that leaves it real. Also that phase."""
    size = factors.shape[1]
    product = factors[0].copy()
    for factor in range(1, len(factors)):
        earlier, product = product, np.zeros_like(product)
        for row, column, inner in np.ndindex(size, size, size):
            product[row, column] += factors[factor, row, inner] * earlier[inner, column]
    largest, weight = 0j, 0.0
    for entry in product.flat:
        if entry.real * entry.real + entry.imag * entry.imag > weight:
            largest, weight = entry, entry.real * entry.real + entry.imag * entry.imag
    unit = complex(largest.real / np.sqrt(weight), largest.imag / np.sqrt(weight))
    real = True
    for entry in product.flat:
        real = real and abs((entry * unit.conjugate()).imag) <= _RESIDUE
    for row, column in np.ndindex(size, size):
        entry = product[row, column]
        if real:
            entry = complex((entry * unit.conjugate()).real, 0.0)
        product[row, column] = 0 if abs(entry.real) + abs(entry.imag) <= _RESIDUE else entry
    return product, softmath.atan2(unit.imag, unit.real) if real else 0.0
