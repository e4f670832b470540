"""The tree and controls of a superposition follow their definitions, on which stored runs rely."""

import numpy as np
import pytest

from qshard.kernels.determinants.trees import bit_planes, spanning_tree, telling_bits


def plain_tree(states):
    order, parents = [0], [0]
    while len(order) < len(states):
        _, number, parent = min(
            ((state ^ states[inside]).bit_count(), number, place)
            for number, state in enumerate(states)
            if number not in order
            for place, inside in enumerate(order)
        )
        order.append(number)
        parents.append(parent)
    return order, parents


def plain_bits(others, old, new):
    flip, chosen = old ^ new, []
    left = [(state ^ old) & ~flip for state in others if (state ^ old) & flip in (0, flip)]
    while any(left):
        chosen.append(max(range(62), key=lambda bit: sum(each >> bit & 1 for each in left)))
        left = [each for each in left if not each >> chosen[-1] & 1]
    return chosen


@pytest.mark.parametrize(("qubits", "count"), [(1, 1), (2, 4), (7, 64), (9, 140), (62, 70)])
def test_ties_are_broken_as_in_every_release(qubits, count):
    states = np.random.default_rng(qubits).choice(1 << qubits, count, replace=False)
    order, parents = (each.tolist() for each in spanning_tree(states))
    assert (order, parents) == plain_tree(states.tolist())
    planes, listed = bit_planes(states[order]), states[order].tolist()
    for child, (parent, new) in enumerate(zip(parents, listed, strict=True)):
        for size, old in (child, listed[parent]), (count, new):
            found = telling_bits(planes, size, old, new).tolist()
            assert found == plain_bits(listed[:size], old, new)
