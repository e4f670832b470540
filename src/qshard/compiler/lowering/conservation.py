"""Finds sets of qubits whose number of ones never changes, such as the orbitals of one spin."""

from collections.abc import Iterator, Sequence
from itertools import compress, product
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

from qshard.arithmetic.operations import Condition, Flip, Operation, Rotation, Unitary
from qshard.arrays import Ints
from qshard.compiler.lowering.symbolic import SymbolicOperation, SymbolicRotation
from qshard.numerics.gf2 import Basis, combine, units
from qshard.state.layout import mask_of

_Transition: TypeAlias = tuple[int, int]
"""The qubits that an operation can raise while it lowers the others."""

_PRIME = (1 << 31) - 1
_MOST_CHOICES = 4096
_TRANSITIONS_AT_ONCE = 256


def conserved_sets(
    operations: Sequence[SymbolicOperation | Operation], qubits: int
) -> tuple[int, ...]:
    """Disjoint masks. Classes of alike qubits are merged until no operation changes their counts.

    An orbital that only ever gains and loses pairs makes a class of each of its two qubits. So if
    a usual spin order is conserved, classes merge within their spin and never across. After
    routing the order is another, and a spin is searched for.
    """
    transitions = list(dict.fromkeys(each for op in operations for each in _transitions(op)))
    table = np.array(transitions, np.int64).reshape(-1, 2)
    classes = _alike_qubits(table, qubits)
    # A qubit in no class is an ancilla, or else a spin orbital that keeps its place in the order.
    counted, every = sum(classes), (1 << qubits) - 1
    spins = *spin_up_masks(counted), *(counted & up for up in spin_up_masks(every))
    up = next((up for up in spins if not _changing(table, [up]).any()), 0)
    transitions = list(compress(transitions, _changing(table, classes)))
    up = up or _conserved_half(classes, transitions)
    for (raised, lowered), side in product(transitions, (up, ~up)):
        unbalanced = [mask for mask in classes if mask & side and _changes(mask, raised, lowered)]
        if unbalanced:
            classes = [mask for mask in classes if mask not in unbalanced] + [sum(unbalanced)]
    kept = (mask for mask in classes if not any(_changes(mask, *each) for each in transitions))
    return tuple(sorted(kept))


def _conserved_half(classes: list[int], transitions: list[_Transition]) -> int:
    """A union of classes that is conserved and nearest to half of them, by backtracking."""
    due: list[list[_Transition]] = [[] for _ in classes]
    for raised, lowered in transitions:
        if any(_changes(mask, raised, lowered) for mask in classes):
            last = max(k for k, mask in enumerate(classes) if mask & (raised | lowered))
            due[last].append((raised, lowered))
    if not any(due):
        return 0
    found, stack, size = [0], [(classes[0], 0)], sum(classes).bit_count()
    for _ in range(_MOST_CHOICES):
        if not stack:
            break
        up, last = stack.pop()
        if any(_changes(up, *each) for each in due[last]):
            continue
        if last + 1 == len(classes):
            found.append(up)
        else:
            stack += (up, last + 1), (up | classes[last + 1], last + 1)
    return min(found, key=lambda up: abs(2 * up.bit_count() - size))


def spin_up_masks(qubits: int) -> list[int]:
    """Half of the mask `qubits`, in the interleaved order and in the blocked one."""
    members = units(qubits)
    return [sum(members[::2]), sum(members[: len(members) // 2])]


def conserves(op: Operation, masks: Sequence[int]) -> bool:
    """Whether it keeps the number of ones in each of these sets of qubits."""
    return not any(_changes(mask, *each) for each in _transitions(op) for mask in masks)


def _changes(mask: int, raised: int, lowered: int) -> bool:
    return (mask & raised).bit_count() != (mask & lowered).bit_count()


def _changing(transitions: Ints, masks: Sequence[int]) -> NDArray[np.bool_]:
    """Tell for each transition whether it changes the number of ones in any of the masks."""
    changes = np.zeros(len(transitions), bool)
    for mask in masks:
        raised, lowered = np.bitwise_count(transitions & mask).T
        changes |= raised != lowered
    return changes


def _transitions(op: SymbolicOperation | Operation) -> Iterator[_Transition]:
    if isinstance(op, Flip):
        yield 1 << op.target, 0
    elif isinstance(op, Unitary):
        masks = [1 << qubit for qubit in op.qubits]
        states = [combine(masks, index) for index in range(len(op.matrix))]
        for row, column in np.argwhere(op.matrix).tolist():
            yield states[row] & ~states[column], states[column] & ~states[row]
    elif isinstance(op, SymbolicRotation | Rotation):
        yield from tied_flips(op.x, op.conditions)


def tied_flips(x: int, conditions: tuple[Condition, ...]) -> list[_Transition]:
    """Two qubits move together if the conditions fix whether they differ."""
    tied: dict[int, list[int]] = {}
    equations = Basis((mask << 1) | value for mask, value in conditions)
    for qubit in units(x):
        rest, value = divmod(equations.divide(qubit << 1)[0], 2)
        tied.setdefault(rest, [0, 0])[value] |= qubit
    return [(raised, lowered) for raised, lowered in tied.values()]


def _alike_qubits(transitions: Ints, qubits: int) -> list[int]:
    """Classes of qubits that have the same weight in every conserved weighted count.

    The columns of `weights` span those counts, modulo a prime. The caller checks the result.
    """
    weights = np.eye(qubits, dtype=np.int64)
    for first in range(0, len(transitions), _TRANSITIONS_AT_ONCE):
        bits = transitions[first : first + _TRANSITIONS_AT_ONCE, :, None] >> np.arange(qubits) & 1
        steps = bits[:, 0] - bits[:, 1]
        for step in steps[(steps @ weights % _PRIME).any(axis=1)]:
            if (change := step @ weights % _PRIME).any():
                pivot = int(change.argmax())
                weights = (weights * change[pivot] - np.outer(weights[:, pivot], change)) % _PRIME
                weights = np.delete(weights, pivot, axis=1)
    classes: dict[bytes, list[int]] = {}
    for qubit, row in enumerate(weights):
        if row.any():
            classes.setdefault(row.tobytes(), []).append(qubit)
    return [mask_of(members) for members in classes.values()]
