"""The direct solve within a spin that lost: its size, its time with LAPACK, and its conditioning.

    python journal/rotated-bases/direct.py

The unknown is a symmetric matrix over the quadrics that vanish on all orbitals of the bases.
"""

from time import process_time

import numpy as np
from scipy.linalg import cho_factor, cho_solve, null_space

from qshard.bases.layers import number_operators, orbitals_along, pair_lengths, pair_numbers
from qshard.bases.own import random_blocks

for size, depths, seed in (14, "0332", 17), (16, "02222", 6), (16, "0444", 0):
    (block,) = random_blocks(size, depths, seed)
    spanned = number_operators(np.vstack(orbitals_along(block.bases, size))) * pair_lengths(size)
    began = process_time()
    quadrics = (null_space(spanned, 1e-9).T / pair_lengths(size))[:, pair_numbers(size)]
    count, products = len(quadrics), quadrics[:, None] @ quadrics
    traces = products.reshape(count**2, -1) @ products.swapaxes(2, 3).reshape(count**2, -1).T
    (a, b), lengths = np.tril_indices(count), pair_lengths(count)
    crossed = traces.reshape([count] * 4)[a[:, None], a, b[:, None], b]
    gram = (np.eye(len(a)) + 2 * crossed * lengths * lengths[:, None]) / 3
    factor = cho_factor(gram, check_finite=False)
    factored = process_time()
    cho_solve(factor, lengths, check_finite=False)
    solved, values = process_time(), np.linalg.eigvalsh(gram)
    print(
        f"{size} {depths}: {len(gram)} equations, {factored - began:.2f} s once, "
        f"{solved - factored:.3f} s a solve, amplification {np.mean(1 / values) ** 0.5:.1f}"
    )
