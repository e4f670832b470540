"""A molecule's H psi on one irrep."""

import numpy as np
import pytest
from msgspec.structs import replace

from qshard.arithmetic.sector_molecular import OppositeSpinPass
from qshard.compiler.sector.molecular import block_planner, blocks, costs
from qshard.numerics.exact import to_integer, zero_sums
from qshard.placement.dealing import deal
from qshard.placement.moves import PassRange
from qshard.placement.placement import _place
from qshard.rank.program import Program
from qshard.state.layout import bits_of as bits_of_axes
from qshard.state.layout import members_of
from qshard.state.slices import WHOLE, Slice
from qshard.state.strings import label_of, labels_of
from qshard.sweeps.workspace import Workspace
from tests.support.integrals import molecular_plan, random_operator, sector_shape
from tests.support.operators import team_of
from tests.support.sectors import logical_indices, random_sector_state, spin_qubits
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


@pytest.mark.parametrize("labelled", [True, False])
@pytest.mark.parametrize("global_bits", [(0, 0), (2, 0), (1, 1)])
def test_families_and_longer_lines(labelled, global_bits, monkeypatch):
    """A sector without labels has families too, if the integrals have a symmetry."""
    every = block_planner.partitions
    monkeypatch.setattr(costs, "_PASS_CALL_NS", 1e7)
    monkeypatch.setattr(costs, "_SHUFFLE_CALL_NS", 1e7)
    monkeypatch.setattr(blocks, "MOST_ORBITALS", 3 if labelled else 6)
    monkeypatch.setattr(blocks, "useful_sizes", lambda *_: [4])
    monkeypatch.setattr(costs, "_HEADROOM_PENALTIES", (1.0,))
    monkeypatch.setattr(block_planner, "partitions", lambda *k: [max(every(*k), key=len)])
    rng, spins = np.random.default_rng(5), spin_qubits(8)
    labels = np.repeat([0, 5, 2, 3, 1, 6, 4, 7], 2).tolist()
    operator = random_operator(rng, spins)
    kept = labels_of(operator.x, labels) == 0
    operator = replace(
        operator, **{k: getattr(operator, k)[kept] for k in ("x", "z", "coefficients")}
    )
    shape = sector_shape(spins, [(4, 3)], global_bits=global_bits, labels=labels * labelled)
    passes = check(operator, shape, rng, ranks=3).phases["hamiltonian"].passes
    passes = [each for each in passes if isinstance(each, OppositeSpinPass)]
    assert any(len(each.lowest) > len(np.unique(each.column_excitations)) for each in passes)
    assert len(passes) == 12 or global_bits != (0, 0)


@pytest.mark.parametrize("name", ["real", "complex"])
def test_a_tour_with_global_columns_keeps_its_bits(name):
    rng, spins = np.random.default_rng(6), (list(range(0, 14, 2)), list(range(1, 14, 2)))
    shape = random_irrep(rng, spins, [(3, 4)], 4, real=name == "real", global_bits=(1, 1))
    plan = check(random_operator(rng, spins, real=name == "real"), shape, rng, ranks=4)
    psi = random_sector_state(rng, shape)
    reference = bits_of(run(plan, psi, (0, 0), 1, 3))
    for global_bits, ranks in ((1, 1), 3), ((1, 0), 2), ((0, 1), 2):
        assert bits_of(run(plan, psi, global_bits, ranks)) == reference


def test_lines_of_more_than_twelve_orbitals(monkeypatch):
    monkeypatch.setattr(costs, "_PASS_CALL_NS", 1e9)
    monkeypatch.setattr(costs, "_HEADROOM_PENALTIES", (1.0,))
    rng, spins = np.random.default_rng(7), ([0, 5, 9], [1, 2, 3, 4, 6, 7, 8, *range(10, 18)])
    labels = [qubit % 8 for qubit in range(18)]
    plan = check(random_operator(rng, spins), sector_shape(spins, [(1, 7)], labels=labels), rng)
    assert max(len(each.lowest) for each in plan.phases["hamiltonian"].passes) == 15


@pytest.mark.parametrize("real", [True, False])
def test_slices_give_the_bits_of_the_whole_and_overwrite_the_padding(real, monkeypatch):
    monkeypatch.setattr(blocks, "MOST_ORBITALS", 3)
    rng, spins = np.random.default_rng(8), (list(range(0, 18, 2)), list(range(1, 16, 2)))
    shape = random_irrep(rng, spins, [(4, 4)], 4, real=real, global_bits=(1, 0))
    plan = molecular_plan(random_operator(rng, spins, real=real), shape)
    placement, passes = _place(plan, deal(shape, 1), 0), plan.phases["hamiltonian"].passes
    sweep, stored = Program(plan, placement).sweeps["hamiltonian"], placement.ownership
    layout = next(k for k in placement.phases["hamiltonian"].actions if type(k) is PassRange).layout
    is_stored = logical_indices(stored, 0, layout) >= 0
    psi = np.zeros(stored.most_doubles)
    psi[: len(is_stored)] = rng.normal(size=len(is_stored)) * is_stored
    free = members_of(stored.sector.row_mask & ~bits_of_axes(passes[1].tile, layout))
    low, high, results = 1 << free[0], 1 << free[-1], []
    assert passes[0].overwrites and isinstance(passes[1], OppositeSpinPass) and not is_stored.all()
    for parts in [WHOLE], [Slice(low | high, value) for value in (low, 0, low | high, high)]:
        lam, energy = np.full_like(psi, np.nan), zero_sums()
        for part in parts:
            work = Workspace(team_of(2), psi, lam, 0, np.empty(0), zero_sums(0), energy, None)
            sweep.run(work, slice(0, 2), part)
        assert not lam[: len(is_stored)][~is_stored].any()
        results.append((lam.tobytes(), to_integer(energy)))
    assert results[0] == results[1]
