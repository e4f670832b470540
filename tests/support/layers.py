"""Circuits with layers of rotations that commute."""

import itertools

from qshard.arithmetic.operations import Flip, Rotation


def staircase(qubits, layers):
    """Layers of RY and RZ gates, with a CX from each qubit to the next between them."""
    operations, angles = [], itertools.count()
    for layer in range(layers):
        operations += [Flip(k + 1, 1 << k) for k in range(qubits - 1) if layer]
        for x in 1, 0:
            operations += [Rotation(x << k, 1 << k, (), next(angles)) for k in range(qubits)]
    return operations


def diagonal_layers(rng, qubits, layers, width):
    """Turn every qubit, and then apply `width` rotations about random strings of Z."""
    operations = []
    for _ in range(layers):
        masks = [(1 << k, int(rng.integers(2)) << k) for k in range(qubits)]
        masks += [(0, int(rng.integers(1, 1 << qubits))) for _ in range(width)]
        operations += [Rotation(*own, (), at) for at, own in enumerate(masks, len(operations))]
    return operations
