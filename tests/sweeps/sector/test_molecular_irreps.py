"""A molecule's H psi on one irrep."""

import numpy as np
import pytest

from qshard.state.strings import label_of
from tests.support.integrals import molecular_plan, random_operator, sector_shape
from tests.support.sectors import random_sector_state, spin_qubits
from tests.sweeps.sector.test_molecular import (
    bits_of,
    check,
    run,
    small_work_counts,  # noqa: F401
)


def random_irrep(rng, spins, counts, order, **options):
    """It holds some state with the first pair of counts."""
    labels = rng.integers(order, size=sum(map(len, spins))).tolist()
    labels[rng.integers(len(labels))] = order - 1
    ones = [k for side, n in zip(spins, counts[0], strict=True) for k in rng.permutation(side)[:n]]
    irrep = label_of(sum(1 << int(qubit) for qubit in ones), labels)
    return sector_shape(spins, counts, labels=labels, irrep=irrep, **options)


@pytest.mark.parametrize("kind", ["real", "complex state", "complex integrals"])
def test_every_filling_with_terms_that_leave_the_irrep(kind):
    rng, spins = np.random.default_rng(1), spin_qubits(4)
    operator = random_operator(rng, spins, real=kind != "complex integrals")
    for counts in np.ndindex(5, 5):
        check(operator, random_irrep(rng, spins, [counts], 4, real=kind == "real"), rng)


@pytest.mark.parametrize("irrep", range(8))
def test_every_irrep_of_equal_spins(irrep):
    rng, spins = np.random.default_rng(2), spin_qubits(7)
    labels = np.repeat([0, 5, 0, 3, 1, 6, 4], 2).tolist()
    shape = sector_shape(
        spins, [(4, 3)], labels=labels, irrep=irrep, global_bits=(irrep % 3, irrep // 3)
    )
    check(random_operator(rng, spins), shape, rng, ranks=3)


@pytest.mark.parametrize("seed", range(24))
def test_random_labels_counts_and_splits(seed):
    rng = np.random.default_rng([3, seed])
    sizes = rng.integers(3, 9, 2).tolist()
    qubits = rng.permutation(sum(sizes)).tolist()
    spins = sorted(qubits[: sizes[0]]), sorted(qubits[sizes[0] :])
    counts = sorted({tuple(rng.integers(1, sizes).tolist()) for _ in range(1 + seed % 3)})
    options = {
        "real": seed % 2 == 0,
        "global_bits": rng.integers(np.minimum(4, np.array(sizes) - 1)).tolist(),
    }
    shape = random_irrep(rng, spins, counts, 2 << (seed // 2 % 4), **options)
    operator = random_operator(rng, spins, real=seed % 4 < 3)
    check(operator, shape, rng, ranks=int(rng.integers(1, 6)), threads=1 + seed % 2)


@pytest.mark.parametrize(("real", "order"), [(True, 8), (False, 2)])
def test_bits_depend_on_no_split_rank_count_or_thread_count(real, order):
    rng, spins = np.random.default_rng(4), ([0, 2, 4, 6, 8, *range(10, 18)], [1, 3, 5, 7, 9, 18])
    shape = random_irrep(rng, spins, [(5, 2), (6, 3)], order, real=real, global_bits=(3, 1))
    plan = molecular_plan(random_operator(rng, spins, real=real), shape)
    psi = random_sector_state(rng, shape)
    reference = bits_of(run(plan, psi, (0, 0)))
    for bits, ranks, threads in (
        ((0, 0), 1, 3),
        ((3, 0), 1, 2),
        ((3, 0), 5, 1),
        ((2, 0), 2, 3),
        ((1, 0), 2, 2),
        ((2, 1), 3, 2),
    ):
        assert bits_of(run(plan, psi, bits, ranks, threads)) == reference
