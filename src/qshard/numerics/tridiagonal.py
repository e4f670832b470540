"""The low end of a symmetric tridiagonal matrix's spectrum, in linear time and plain arithmetic.

`alphas` are the diagonal, and `betas` the positive entries beside it. A further beta is ignored.
"""

import math
from collections.abc import Sequence

_TINY = 1e-300
_BISECTIONS = 64
_SHIFT = 2.0**-46
"""Of the matrix's size. So far below the lowest eigenvalue, all pivots are surely positive."""
_INVERSE_ITERATIONS = 4


def lowest_eigenvalue(alphas: Sequence[float], betas: Sequence[float]) -> float:
    """Find the lowest eigenvalue, by bisection."""
    low, high = min(alphas) - 2 * max(betas), max(alphas) + 2 * max(betas)
    for _ in range(_BISECTIONS):
        middle = (low + high) / 2
        if min(_pivots(alphas, betas, middle)) < 0:
            high = middle
        else:
            low = middle
    return low


def lowest_vector(alphas: Sequence[float], betas: Sequence[float], lowest: float) -> list[float]:
    """Find the unit eigenvector of the lowest eigenvalue, by inverse iteration.

    Its signs alternate, so only sizes are added, and even the tiniest entries are accurate.
    """
    scale = max(map(abs, alphas)) + max(betas) or 1.0
    pivots, sizes = _pivots(alphas, betas, lowest - _SHIFT * scale), [1.0] * len(alphas)
    for _ in range(_INVERSE_ITERATIONS):
        for row in range(1, len(sizes)):
            sizes[row] += betas[row - 1] * sizes[row - 1] / pivots[row - 1]
        following = 0.0
        for row in reversed(range(len(sizes))):
            sizes[row] = following = (sizes[row] + betas[row] * following) / pivots[row]
        length = math.sqrt(math.fsum(size * size for size in sizes))
        sizes = [size / length for size in sizes]
    return [-size if row % 2 else size for row, size in enumerate(sizes)]


def _pivots(alphas: Sequence[float], betas: Sequence[float], shift: float) -> list[float]:
    pivots = [alphas[0] - shift or _TINY]
    for alpha, beta in zip(alphas[1:], betas, strict=False):
        pivots.append(alpha - shift - beta * beta / pivots[-1] or _TINY)
    return pivots
