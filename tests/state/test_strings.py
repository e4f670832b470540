"""Counts, numbers and their reverse, in NumPy and in kernels, against a list of all strings."""

import numpy as np
import pytest

from qshard.kernels.strings import numbers
from qshard.kernels.strings.tables import string_counts, string_table
from qshard.state.strings import label_of, labels_of, numbers_of, strings_by_label


@pytest.mark.parametrize("order", [1, 2, 4, 8, 16])
@pytest.mark.parametrize(("bits", "inside"), [(0, 0), (5, 5), (9, 9), (19, 9), (40, 8)])
def test_strings_of_a_label_are_numbered_in_ascending_order(order, bits, inside):
    rng = np.random.default_rng(bits + order)
    labels = tuple(rng.integers(order, size=bits).tolist())
    every = [0]
    for bit in sorted(rng.permutation(bits)[:inside].tolist()):
        every += [each | 1 << bit for each in every]
    mask = every[-1]
    table, found = string_table(labels, order, mask), np.empty(200, np.int64)
    assert labels_of(np.array(every), labels).tolist() == [label_of(s, labels) for s in every]
    for ones in range(inside + 1):
        alike = [each for each in every if each.bit_count() == ones]
        assert [numbers.plain_string_at(mask, ones, k) for k in range(len(alike))] == alike
        assert [numbers.next_string(each, mask) for each in alike[:-1]] == alike[1:]
        for label in range(order):
            own = [each for each in alike if label_of(each, labels) == label]
            assert numbers.count_of(table, ones, label) == len(own)
            assert string_counts(labels, order, mask)[-1, ones, label] == len(own)
            assert [numbers.label_of(table, each) for each in own] == [label] * len(own)
            assert [numbers.number_of(table, each) for each in own] == list(range(len(own)))
            assert [numbers.string_at(table, ones, label, k) for k in range(len(own))] == own
            numbers.list_strings(table, ones, label, 1, found)
            assert found.tolist() == (own[1:] + [0] * 200)[:200]
            if inside == bits:
                assert strings_by_label(labels, order, ones)[label].tolist() == own
                assert numbers_of(np.array(own, int), labels).tolist() == list(range(len(own)))
        if inside == bits:
            assert [numbers.plain_number_of(each) for each in alike] == list(range(len(alike)))
