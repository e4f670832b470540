"""A sector's passes through rotated bases, in any layout and on any ranks and threads."""

from concurrent.futures import ThreadPoolExecutor
from itertools import product
from queue import SimpleQueue

import numpy as np
import pytest

from qshard.arithmetic.rotated import RotatedPass, RotatedRowsPass
from qshard.kernels.team import Team, allocate
from qshard.numerics.bit_tables import deposit_bits
from qshard.numerics.exact import to_float, zero_sums
from qshard.placement import streaming
from qshard.placement.dealing import deal, split
from qshard.state.strings import strings
from qshard.sweeps.binding import Binding
from qshard.sweeps.rotated import program
from qshard.sweeps.sector.molecular.rotated import RotatedSweep
from qshard.sweeps.sector.molecular.rotated_rows import bind_rotated_rows
from qshard.sweeps.workspace import Workspace
from tests.support.integrals import sector_shape
from tests.support.rotated import Modes, image_of, random_blocks, random_terms
from tests.support.sectors import logical_indices, put, random_sector_state, take

CASES = {
    "real": ((9, 8), [(4, 3)], True),
    "complex": ((7, 7), [(3, 5)], False),
    "several counts": ((6, 5), [(0, 4), (1, 3), (2, 2), (4, 0), (4, 2)], False),
}
PLACEMENTS = (0, 1, 1), (0, 1, 3), (2, 1, 2), (2, 3, 5), (3, 5, 2)
"""Global bits, ranks and threads. The second rank has more."""


class ShardedCase:
    def __init__(self, name):
        (rows, columns), self.counts, real = CASES[name]
        self.rng = rng = np.random.default_rng(len(name))
        qubits = rng.permutation(rows + columns).tolist()
        self.spins = sorted(qubits[:rows]), sorted(qubits[rows:])
        self.shape = sector_shape(self.spins, self.counts, real=real)
        self.unturned = rng.permutation(rows)[:3]
        self.terms = random_terms(rng, rows, columns, np.setdiff1d(range(rows), self.unturned))
        self.blocks = random_blocks(rng, rows)
        self.psi = random_sector_state(rng, self.shape)

    def image(self):
        image = np.zeros_like(self.psi)
        for counts in self.counts:
            held = [strings(len(axes), ones) for axes, ones in zip(self.spins, counts, strict=True)]
            rows, columns = map(Modes, held, map(len, self.spins))
            index = np.add.outer(*map(deposit_bits, held, self.spins))
            swaps = sum(index >> p & index >> q & 1 for p, q in product(*self.spins) if q < p)
            state = self.psi[index] * (-1) ** swaps
            own = image_of(self.terms, rows, columns, state) + rows.blocks(self.blocks, state)
            image[index] = own * (-1) ** swaps
        return image

    def random_binding(self, global_bits, ranks):
        top = [self.spins[0][orbital] for orbital in self.rng.permutation(self.unturned)]
        local = np.setdiff1d(self.spins[0], top[:global_bits])
        axes = *self.rng.permutation(self.spins[1]), *self.rng.permutation(local)
        layout = *map(int, axes), *range(self.shape.qubits, self.shape.axes), *top[:global_bits]
        shape = split(self.shape, global_bits, 0)
        return Binding(layout, shape, deal(shape, ranks))

    def run(self, global_bits, ranks, threads, has_lam, rows_first):
        """Return psi, lam and the energy."""
        binding = self.random_binding(global_bits, ranks)
        stop = RotatedPass(tile=0, terms=self.terms, overwrites=not rows_first)
        own = RotatedRowsPass(tile=0, blocks=self.blocks, overwrites=rows_first)
        sweeps = [RotatedSweep(stop, binding), bind_rotated_rows(own, binding)]
        links = {pair: SimpleQueue() for pair in product(range(ranks), repeat=2)}
        found = np.zeros((2, 2 * len(self.psi)))

        def serve(rank):
            def exchange(sends, receives, in_background=False):
                for peer, buffer in sends.items():
                    links[rank, peer].put(buffer.copy())
                for peer, buffer in receives.items():
                    buffer[:] = links[peer, rank].get(timeout=600)
                return lambda: None

            place = binding.ownership, rank, binding.layout
            psi, lam = (allocate(len(logical_indices(*place)) + 64) for _ in range(2))
            put(np.concatenate([self.psi.real, self.psi.imag]), psi, *place)
            put(np.full(found.shape[1], np.nan), lam, *place)
            sums = zero_sums(0), zero_sums()
            work = Workspace(
                Team(threads + 4 * (rank == 1)),
                psi,
                lam if has_lam else None,
                0,
                psi[:0],
                *sums,
                None,
            )
            work.rank, work.exchange_buffers = rank, exchange
            for sweep in sweeps[:: -1 if rows_first else 1]:
                sweep.run(work)
            take(found[0], psi, *place)
            take(found[1], lam, *place)
            return work

        with ThreadPoolExecutor(ranks) as pool:
            works = list(pool.map(serve, range(ranks)))
        assert sum(work.copies for work in works) == 0
        real, imaginary = np.split(found, 2, axis=1)
        return *(real + 1j * imaginary), to_float(sum(work.energy_sum for work in works))


@pytest.mark.parametrize(("has_lam", "rows_first"), [(True, False), (True, True), (False, False)])
@pytest.mark.parametrize("name", CASES)
def test_results_are_right_and_have_the_same_bits_everywhere(
    name, has_lam, rows_first, monkeypatch
):
    monkeypatch.setattr(program, "_DOUBLES_FOR_A_THREAD", 1)
    monkeypatch.setattr(streaming, "ROUND_DOUBLES", 3000)
    case = ShardedCase(name)
    image = case.image()
    (psi, lam, energy), *others = (case.run(*placed, has_lam, rows_first) for placed in PLACEMENTS)
    assert np.linalg.norm(psi - case.psi) < 2e-15
    assert energy == pytest.approx(np.vdot(case.psi, image).real, abs=1e-13)
    assert not has_lam or np.linalg.norm(lam - image) < 1e-13
    for other in others:
        np.testing.assert_equal(other, (psi, lam, energy))
