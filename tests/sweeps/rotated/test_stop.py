"""A stop's terms on one matrix, against sparse matrices of single modes."""

from itertools import combinations

import numpy as np
import pytest

from qshard.kernels.team import Team, allocate
from qshard.numerics.exact import to_float, zero_sums
from qshard.state.layout import mask_of
from qshard.sweeps.rotated.stop import RotatedStop, StringMatrix
from qshard.sweeps.workspace import Workspace
from tests.support.rotated import Modes, image_of, random_terms

TEAMS = {threads: Team(threads) for threads in (1, 3)}
MARGIN = 64


def strings_with(orbitals, counts):
    return np.array([mask_of(own) for k in counts for own in combinations(range(orbitals), k)])


class Case:
    """Random terms and vectors. Strings lie in a random order, and other data surround them."""

    def __init__(self, rows, row_counts, columns, column_counts, offset=3):
        rng = np.random.default_rng([rows, columns, *row_counts, *column_counts])
        self.terms, self.orbitals = random_terms(rng, rows, columns), (rows, columns)
        self.rows = rng.permutation(strings_with(rows, row_counts))
        self.columns = rng.permutation(strings_with(columns, column_counts))
        masks = rng.integers(1 << columns, size=len(self.rows))
        self.signs = 1.0 - 2 * (np.bitwise_count(masks[:, None] & self.columns) & 1)
        self.matrix = StringMatrix(offset, self.rows, masks)
        self.inside = slice(offset, offset + self.signs.size)
        self.vectors = rng.normal(size=(2, self.inside.stop + MARGIN)) / np.sqrt(self.signs.size)
        self.stop = RotatedStop(self.terms, rows, columns, self.columns)

    def image(self):
        sides = map(Modes, (self.rows, self.columns), self.orbitals)
        state = self.vectors[0, self.inside].reshape(self.signs.shape) * self.signs
        return (image_of(self.terms, *sides, state) * self.signs).ravel()

    def run(self, has_lam=True, overwrites=False, threads=1):
        psi, lam = (allocate(len(vector)) for vector in self.vectors)
        psi[:], lam[:] = self.vectors
        if overwrites:
            lam[self.inside] = np.nan
        sums = zero_sums(0), zero_sums()
        work = Workspace(TEAMS[threads], psi, lam if has_lam else None, 0, psi[:0], *sums, None)
        self.stop.run(work, [self.matrix], overwrites)
        return work


def checksum_of(work, values):
    work.copies[0] = 0
    work.note_copy(np.append(values, np.zeros(-len(values) % 8)), 1)
    return work.copies.copy()


SHAPES = [
    (1, [1], 1, [0]),
    (2, [0], 3, [3]),
    (6, [3], 3, [1]),
    (6, [3], 7, [4]),
    (8, [1], 8, [3]),
    (4, range(5), 5, range(6)),
    (3, [1, 3], 10, range(0, 11, 2)),
    (11, [5], 4, [2]),
    (4, [2], 12, range(1, 13)),
    (5, [2], 17, [1, 2, 3, 15]),
    (15, [2, 3], 3, [2]),
    (4, [2], 31, [2, 30]),
    (31, [2], 3, [1]),
]


@pytest.mark.parametrize("shape", SHAPES, ids=str)
def test_image_energy_and_sums_match_single_modes(shape):
    case = Case(*shape)
    image, (psi, lam) = case.image(), case.vectors
    runs = [case.run(), case.run(overwrites=True), case.run(has_lam=False)]
    for work, kept in zip(runs, (1, 0), strict=False):
        expected = lam.copy()
        expected[case.inside] = kept * lam[case.inside] + image
        assert np.linalg.norm(work.lam - expected) < 1e-14 * (1 + np.linalg.norm(image))
        assert to_float(work.lam_sum) == pytest.approx(image.sum(), abs=1e-11)
    for work in runs:
        assert to_float(work.energy_sum) == pytest.approx(psi[case.inside] @ image, abs=1e-13)
        assert np.linalg.norm(work.psi - psi) < 2e-15
        assert work.psi.tobytes() == runs[0].psi.tobytes()
        assert work.copies[0] == 0
        assert work.checksum == checksum_of(work, work.psi) - checksum_of(work, psi)
