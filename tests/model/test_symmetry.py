import numpy as np
import pytest

from qshard.model.symmetry import kept_labels, kept_parities, label_of, labels_of


def span(vectors):
    found = {0}
    for vector in vectors:
        found |= {each ^ vector for each in found}
    return found


@pytest.mark.parametrize("count", [0, 1, 4, 7, 30])
def test_parities_and_labels_agree_with_enumeration(count):
    flips = np.random.default_rng(count).integers(0, 1 << 9, count)
    even = {
        mask for mask in range(1 << 9) if not any((mask & int(x)).bit_count() % 2 for x in flips)
    }
    parities = kept_parities(flips, (1 << 9) - 1)
    assert span(parities) == even
    assert 1 << len(parities) == len(even)
    for labels in kept_labels(flips.tolist(), 9), np.array(labels_of(parities, 9)):
        unlabelled = np.flatnonzero(label_of(np.arange(1 << 9), labels) == 0)
        assert set(unlabelled.tolist()) == span(flips.tolist())


def test_known_parities_are_left_out():
    assert kept_parities([0b0011, 0b1100], 0b1111, known=[0b1111]) in ([0b0011], [0b1100])
    assert kept_parities([0b0011, 0b0110, 0b1100], 0b1111, known=[0b1111]) == []
