"""A stop's terms on one matrix, against sparse matrices of single modes."""

import ctypes
import hashlib
import platform
from itertools import combinations

import numpy as np
import pytest
from msgspec.structs import replace

from qshard.arithmetic.rotated import RotatedBasis, RotatedTerms
from qshard.errors import CorruptionError
from qshard.kernels.rotated import tables as at
from qshard.kernels.team import Team, allocate
from qshard.numerics import checksums
from qshard.numerics.exact import to_float, zero_sums
from qshard.placement.rotated_scratch import stop_doubles
from qshard.state.layout import mask_of
from qshard.state.strings import strings
from qshard.sweeps.rotated import blocks, program, stop
from qshard.sweeps.rotated.stop import RotatedStop, StringMatrix
from qshard.sweeps.workspace import Workspace
from tests.support.instruction_sets import output_with_avx2
from tests.support.rotated import Modes, along, image_of, random_block, random_layers, random_terms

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
    (2, [1], 18, [7]),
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


def bits_of(work):
    return work.psi.tobytes() + work.lam.tobytes() + to_float(work.energy_sum).hex().encode()


@pytest.mark.parametrize(("offset", "columns"), [*((k, 7) for k in range(8)), (0, 20), (5, 20)])
def test_bands_that_cover_their_neighbours_rows_may_go_in_any_order(offset, columns, monkeypatch):
    """With many columns, lam's bands are skewed and cover more."""
    monkeypatch.setattr(program, "_DOUBLES_FOR_A_THREAD", 1)
    case = Case(9, [4], columns, [3], offset)
    alone = case.run(overwrites=True)
    assert np.linalg.norm(alone.lam[case.inside] - case.image()) < 1e-13
    assert bits_of(case.run(overwrites=True, threads=3)) == bits_of(alone)


@pytest.mark.parametrize("cached_rows", [0, 1000])
def test_exchanging_panels_gives_the_bits_of_storing_and_loading_them(cached_rows, monkeypatch):
    monkeypatch.setattr(program, "_MOST_CACHED_ROWS", cached_rows)
    case = Case(7, [3], 9, [4])
    exchanged = case.run()
    monkeypatch.setattr(program, "_ticket_bounds", lambda items, _: np.arange(items + 1))
    singly = case.run()
    assert bits_of(exchanged) == bits_of(singly) and exchanged.copies[0] == 0


def test_orbits_too_large_for_the_buffer_turn_a_determinant_as_its_minors_say():
    rng, rows = np.random.default_rng(0), strings(18, 9)
    between = rng.normal(size=(18, 1, 1))
    basis = RotatedBasis(layers=random_layers(rng, range(18)), between=between)
    ((_, turned),) = along([basis], 18)
    chosen = rng.permutation(18)[:9]
    occupied = np.nonzero(rows[:, None] >> np.arange(18) & 1)[1].reshape(-1, 9)
    case = Case(1, [1], 1, [1], offset=0)
    case.stop = RotatedStop(RotatedTerms(row_bases=(basis,)), 18, 1, case.columns)
    case.matrix = StringMatrix(0, rows, 0 * rows)
    case.vectors = np.outer([1, 0], np.linalg.det(turned[:, chosen][occupied]))
    assert np.linalg.norm(case.run().lam - between[chosen].sum() * case.vectors[0]) < 1e-14


def scaled(terms, factor):
    def scale(basis):
        tables = {name: getattr(basis, name) for name in ("between", "within", "one_body")}
        return replace(basis, **{k: factor * own for k, own in tables.items() if own is not None})

    blocks = [replace(own, bases=tuple(map(scale, own.bases))) for own in terms.column_blocks]
    bases, constant = tuple(map(scale, terms.row_bases)), factor * terms.constant
    return replace(terms, constant=constant, row_bases=bases, column_blocks=tuple(blocks))


@pytest.mark.parametrize("factor", [0.0, 1e-320, 1e-150, 1e15])
def test_weights_of_any_size_keep_their_precision(factor):
    case = Case(6, [3], 9, [4])
    case.stop = RotatedStop(scaled(case.terms, factor), *case.orbitals, case.columns)
    lam = case.run(overwrites=True).lam[case.inside]
    assert abs(lam - factor * case.image()).max() <= max(1e-15 * factor, min(factor, 1e-321))


def test_weights_gather_no_error_over_many_cores():
    case = Case(1, [1], 15, [8])
    image, lam = case.image(), case.run(overwrites=True).lam[case.inside]
    assert np.linalg.norm(lam - image) < 2e-15 * np.linalg.norm(image)


@pytest.mark.parametrize(("has_lam", "slot"), [(True, at.PSI), (True, at.LAM), (False, at.PSI)])
def test_a_bit_that_flips_between_any_two_trips_is_found(has_lam, slot, monkeypatch):
    class DamagingProgram:
        """Runs each trip alone, and flips a random bit after one of them."""

        def __init__(self, trips):
            self.programs = [program.TripProgram([trip]) for trip in trips]
            gaps.extend(range(len(trips) - 1))

        def run(self, work, scratches, matrix, items, doubles):
            for number, single in enumerate(self.programs):
                single.run(work, scratches, matrix, items, doubles)
                if number == gap:
                    place = rng.choice(items[slot]) + rng.integers(64 * matrix[at.WIDTH])
                    ctypes.c_uint8.from_address(int(place)).value ^= 1 << int(rng.integers(8))

    monkeypatch.setattr(stop, "TripProgram", DamagingProgram)
    case, rng, gaps = Case(6, [3], 7, [4]), np.random.default_rng(slot), [None]
    for gap in gaps:
        assert (case.run(has_lam).copies[0] == 0) == (gap is None)
    assert len(gaps) > 5


def tabled_case(bases=(1, 2)):
    """The columns' block leaves so many orbitals out that its hops have room for their tables."""
    case = Case(9, [4], 14, [6, 7])
    block = random_block(np.random.default_rng(0), 14, [0, 1, 2, 4, 5, 7, 8, 10, 12], bases)
    case.terms = RotatedTerms(column_blocks=(block, block))
    case.stop = RotatedStop(case.terms, *case.orbitals, case.columns)
    return case


class TableWatcher:
    """Runs each trip alone, and counts those that fill a table. It may flip a bit after one."""

    def __init__(self, monkeypatch, damaged=None):
        self.filled, self._damaged = 0, damaged
        monkeypatch.setattr(blocks, "_FEWEST_TABLED_CORES", 1)
        monkeypatch.setattr(TEAMS[1], "run", self._run)

    def _run(self, kernel, scratches, trips, steps, *rest, threads):
        for trip in trips:
            before = scratches[0, at.OWN_DOUBLES :].copy()
            Team.run(TEAMS[1], kernel, scratches, trip[None], steps, *rest, threads=threads)
            if steps[trip[at.FIRST_STEP], at.KIND] == at.FILL_TABLE:
                table = scratches[0, at.OWN_DOUBLES :].view(np.int64)
                written = np.flatnonzero(table != before.view(np.int64))
                self.filled += len(written) > 0
                if len(written) and self.filled == self._damaged:
                    table[written[len(written) // 2]] ^= 1


@pytest.mark.parametrize("has_lam", [True, False])
@pytest.mark.parametrize("bases", [(1, 2), (0, 1, 2, 1, 1)], ids=str)
def test_tabled_weights_give_the_bits_of_stepped_ones(bases, has_lam, monkeypatch):
    monkeypatch.setattr(program, "_DOUBLES_FOR_A_THREAD", 1)
    stepped = tabled_case(bases).run(has_lam)
    watcher = TableWatcher(monkeypatch)
    for threads in 1, 3:
        work = tabled_case(bases).run(has_lam, threads=threads)
        assert to_float(work.energy_sum) == to_float(stepped.energy_sum) and work.copies[0] == 0
        assert not has_lam or bits_of(work) == bits_of(stepped)
    assert watcher.filled > 50


@pytest.mark.parametrize("damaged", [1, 30])
def test_a_bit_that_flips_in_a_table_of_weights_is_found(damaged, monkeypatch):
    TableWatcher(monkeypatch, damaged)
    assert tabled_case().run().copies[0] != 0


def test_every_table_that_the_kernel_reads_is_checksummed():
    case = Case(5, [2], 6, [3])
    case.run()
    packed = case.stop._program(case.rows.tobytes(), True, False)
    tables = [table for table in packed._tables.values() if table.size]
    assert len(tables) > 30
    for table in tables:
        byte = ctypes.c_uint8.from_address(table.ctypes.data)
        byte.value ^= 1
        try:
            with pytest.raises(CorruptionError):
                checksums.check_used_tables()
        finally:
            byte.value ^= 1
    checksums.check_used_tables()


@pytest.mark.parametrize("shape", [(12, [6], 5, [2]), (5, [2], 12, [6])], ids=str)
def test_scratch_memory_is_as_counted_and_progress_shows_within_the_pass(shape, monkeypatch):
    monkeypatch.setitem(TEAMS, 2, team := Team(2))
    case = Case(*shape)
    case.run(threads=2)
    counted = stop_doubles(2, len(case.rows), len(case.columns))
    assert counted <= team.scratch(0).size < counted + 2 * 512
    assert team.progress > 30


def fingerprint():
    """The columns have cores of every size that is unrolled, and of one that is not."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(blocks, "_FEWEST_TABLED_CORES", 1)
        cases = Case(3, [1], 16, range(17)), Case(12, [6], 5, [2]), tabled_case()
    bits = b"".join(bits_of(case.run()) for case in cases)
    energies = [to_float(case.run(has_lam=False).energy_sum).hex() for case in cases]
    return [hashlib.sha256(bits).hexdigest(), *energies]


@pytest.mark.skipif(platform.machine() != "x86_64", reason="AVX2 is an x86 instruction set")
def test_avx2_gives_the_same_bits():
    assert output_with_avx2("tests.sweeps.rotated.test_stop") == fingerprint()


if __name__ == "__main__":
    print(*fingerprint())
