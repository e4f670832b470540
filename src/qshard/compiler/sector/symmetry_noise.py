"""Leaves out the rounding noise that stands where a symmetry makes an integral zero.

The gates and the operator's larger terms reach only basis states that differ from the first by a
sum of their flips. A tiny term whose flip is no such sum leads out of those states. So it adds
exactly nothing to the energy or a derivative, and at most the square of its weight to the variance.
"""

from collections.abc import Iterable

import numpy as np

from qshard.arithmetic.terms import Terms
from qshard.model.symmetry import kept_labels, label_of
from qshard.state.layout import Shape

_LARGEST_NOISE = 1e-10
"""The weight of all terms with one flip."""
_MOST_NOISE = 1e-7
"""Of all that are left out. The variance then changes by 1e-14 at most."""


def without_symmetry_noise(
    terms: Terms, shape: Shape, flips: Iterable[int], unit: float = 1.0
) -> Terms:
    """`flips` are those of every gate that may act. They are read only if there is noise."""
    distinct, flip_of = np.unique(terms.x & ~shape.imaginary_mask, return_inverse=True)
    weights = np.bincount(flip_of, np.abs(terms.coefficients)) / unit
    if not (is_tiny := weights <= _LARGEST_NOISE).any():
        return terms
    reaching = [*distinct[~is_tiny].tolist(), *(each & ~shape.imaginary_mask for each in flips)]
    is_noise = is_tiny & (label_of(distinct, kept_labels(reaching, shape.qubits)) != 0)
    return (
        terms[~is_noise[flip_of]] if weights[is_noise].cumsum()[-1:].sum() <= _MOST_NOISE else terms
    )
