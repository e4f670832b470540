import hashlib
import os
import platform
import subprocess
import sys
from itertools import product
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from faultlab.rig.processors import AVX2
from qshard.arithmetic.plan import Plan
from qshard.arithmetic.sector_molecular import PairPass
from qshard.arithmetic.slicing import touched_bits
from qshard.chemistry import Molecule, jordan_wigner
from qshard.codec import decode, encode
from qshard.compiler.sector.molecular import pairs as pair_planner
from qshard.compiler.sector.molecular import planner
from qshard.forecast.memory import scratch_bytes
from qshard.numerics.exact import to_float, to_integer, zero_sums
from qshard.placement import streaming
from qshard.placement.dealing import deal, most_shards, split
from qshard.placement.placement import _place
from qshard.placement.traffic import Traffic
from qshard.rank.program import Program
from qshard.rank.state import LocalState
from qshard.state.layout import members_of
from qshard.state.slices import WHOLE, Slice
from qshard.state.strings import strings
from qshard.sweeps.sector import borrowing
from qshard.sweeps.sector.molecular import opposite_spins, pairs, same_spin
from qshard.sweeps.workspace import Workspace
from tests.support.integrals import (
    expected_lam,
    molecular_plan,
    random_operator,
    sector_shape,
    spin_orbit_operator,
)
from tests.support.meshes import run_on_mesh
from tests.support.operators import team_of
from tests.support.sector_operators import run_on_state
from tests.support.sectors import (
    in_sector,
    logical_indices,
    random_sector_state,
    run_phase,
    spin_qubits,
)


def choose_kernel(monkeypatch, name):
    """For the terms between the spins."""
    monkeypatch.setattr(planner, "_PAULI_FLIP_NS", 1e9)
    rates = pair_planner.PLANNED_RATES | {"pair rows": {"blocks": 1e6, "pairs": -1e6}[name]}
    monkeypatch.setattr(pair_planner, "PLANNED_RATES", rates)


@pytest.fixture(params=["blocks", "pairs"])
def either_kernel(request, monkeypatch):
    choose_kernel(monkeypatch, request.param)
    return request.param


@pytest.fixture(autouse=True)
def small_work_counts(monkeypatch):
    """Small states then take these passes, several threads and several rounds, as large ones do."""
    choose_kernel(monkeypatch, "blocks")
    monkeypatch.setattr(pairs, "WORK_FOR_A_THREAD", 1)
    monkeypatch.setattr(opposite_spins, "WORK_FOR_A_THREAD", 1)
    monkeypatch.setattr(same_spin, "WORK_FOR_A_THREAD", 1)
    monkeypatch.setattr(streaming, "_MOST_PRIVATE_DOUBLES", 2000)
    monkeypatch.setattr(streaming, "_SHARED_DOUBLES_A_THREAD", 1000)
    monkeypatch.setattr(streaming, "ROUND_DOUBLES", 3000)


def run(plan, psi, global_bits=None, ranks=1, threads=1):
    shape = split(plan.shape, *global_bits) if global_bits else plan.shape
    ranks = min(ranks, most_shards(shape))
    placement = _place(plan, deal(shape, ranks), 0)
    return run_phase(plan, "hamiltonian", psi, ranks, threads=threads, placement=placement)


def check(operator, shape, rng, **placed):
    plan, psi = molecular_plan(operator, shape), random_sector_state(rng, shape)
    found = run(decode(encode(plan), Plan), psi, **placed)
    lam = expected_lam(operator, psi, in_sector(shape.sector))
    np.testing.assert_allclose(found["lam"], lam, atol=1e-12, rtol=0)
    assert to_float(found["energy_sum"]) == pytest.approx(np.vdot(psi, lam).real, abs=1e-12)
    assert to_float(found["lam_sum"]) == pytest.approx(lam.real.sum() + lam.imag.sum(), abs=1e-11)
    return plan


def bits_of(found):
    return hashlib.sha256(found["lam"] + 0.0).hexdigest(), to_integer(found["energy_sum"])


@pytest.mark.parametrize("kind", ["real", "complex state", "complex integrals"])
@pytest.mark.parametrize("spin_order", ["interleaved", "blocked"])
@pytest.mark.usefixtures("either_kernel")
def test_every_filling(kind, spin_order):
    rng, spins = np.random.default_rng(1), spin_qubits(4, spin_order)
    operator = random_operator(rng, spins, real=kind != "complex integrals")
    for counts in np.ndindex(5, 5):
        check(operator, sector_shape(spins, [counts], real=kind == "real"), rng)


@pytest.mark.parametrize("seed", range(24))
@pytest.mark.usefixtures("either_kernel")
def test_random_sides_counts_and_splits(seed):
    rng = np.random.default_rng([2, seed])
    sizes = rng.integers(3, 8, 2).tolist()
    qubits = rng.permutation(sum(sizes)).tolist()
    spins = sorted(qubits[: sizes[0]]), sorted(qubits[sizes[0] :])
    counts = {tuple(rng.integers(np.add(sizes, 1)).tolist()) for _ in range(1 + seed % 4)}
    global_bits = [int(rng.integers(min(4, size - 1))) for size in sizes]
    shape = sector_shape(spins, sorted(counts), real=seed % 3 == 0, global_bits=global_bits)
    operator = random_operator(rng, spins, real=seed % 3 < 2)
    check(operator, shape, rng, ranks=int(rng.integers(1, 6)), threads=1 + seed % 2)


@pytest.mark.parametrize(("modulus", "real"), [(2, True), (4, True), (100, True), (3, False)])
@pytest.mark.usefixtures("either_kernel")
def test_symmetric_integrals(modulus, real):
    """As point groups, Lz and crystal momentum make them."""
    rng, spins = np.random.default_rng(3), spin_qubits(7)
    charges = np.repeat(rng.integers(4, size=7), 2)
    operator = random_operator(rng, spins, real=real, charges=charges, modulus=modulus)
    check(operator, sector_shape(spins, [(3, 4)], real=real, global_bits=(1, 1)), rng, ranks=3)


@pytest.mark.parametrize("sizes", [(1, 5), (5, 1), (12, 3), (2, 13)])
@pytest.mark.usefixtures("either_kernel")
def test_unequal_sides(sizes):
    """Above nine orbitals, threads share a panel."""
    rng = np.random.default_rng(4)
    spins = list(range(sizes[0])), list(range(sizes[0], sum(sizes)))
    shape = sector_shape(spins, [((sizes[0] + 1) // 2, (sizes[1] + 1) // 2)])
    check(random_operator(rng, spins), shape, rng, threads=3)


@pytest.mark.parametrize("seed", range(12))
def test_spin_orbit_coupling_on_a_sector_of_the_total_count(seed):
    rng = np.random.default_rng([8, seed])
    sizes = rng.integers(3, 7, 2).tolist()
    qubits, total = rng.permutation(sum(sizes)).tolist(), 2 + seed % (sum(sizes) - 2)
    spins = sorted(qubits[: sizes[0]]), sorted(qubits[sizes[0] :])
    counts = [(k, total - k) for k in range(sizes[0] + 1) if 0 <= total - k <= sizes[1]]
    global_bits = [int(rng.integers(size - 1)) for size in sizes]
    shape = sector_shape(spins, counts, real=seed % 3 == 0, global_bits=global_bits)
    operator = spin_orbit_operator(rng, spins, 2 - (seed % 4 == 0), real=seed % 3 < 2)
    plan = check(operator, shape, rng, ranks=int(rng.integers(2, 6)), threads=2)
    psi = random_sector_state(rng, shape)
    assert bits_of(run(plan, psi, (0, 0), 1, 3)) == bits_of(run(plan, psi, (1, 1), 3))


@pytest.mark.parametrize("strays", [0, 1])
def test_a_state_with_the_symmetry_of_its_integrals(strays, monkeypatch):
    """Products of zeros are skipped, but not the least amplitude of another symmetry."""
    choose_kernel(monkeypatch, "pairs")
    monkeypatch.setitem(pair_planner.PLANNED_RATES, "pair sources", 0)
    rng, spins = np.random.default_rng(9), ([0, 1, 2, 3], list(range(4, 16)))
    charges, shape = np.arange(16) % 2, sector_shape(spins, [(2, 5)], global_bits=(1, 2))
    operator = random_operator(rng, spins, charges=charges, modulus=2)
    plan, psi = molecular_plan(operator, shape), random_sector_state(rng, shape)
    assert plan.phases["hamiltonian"].passes[-1].parities
    is_odd = np.bitwise_count(np.arange(len(psi)) & 0xAAAA) % 2 == 1
    stray = np.flatnonzero(psi * is_odd)[-1]
    psi[is_odd], psi[stray] = 0, strays * 1e-200
    lam, found = expected_lam(operator, psi, in_sector(shape.sector)), run(plan, psi, ranks=3)
    np.testing.assert_allclose(found["lam"], lam, atol=1e-12, rtol=0)
    np.testing.assert_allclose(found["lam"][is_odd], lam[is_odd], atol=1e-212, rtol=0)
    assert bits_of(found) == bits_of(run(plan, psi, (0, 0), threads=2))


def wide_case(real):
    rng, spins = np.random.default_rng(5), ([0, 2, 4, 6, 8, *range(10, 17)], [1, 3, 5, 7, 9])
    shape = sector_shape(spins, [(5, 2), (6, 3)], real=real, global_bits=(3, 2))
    plan = molecular_plan(random_operator(rng, spins, real=real), shape)
    return plan, random_sector_state(rng, shape)


@pytest.mark.parametrize("real", [True, False])
def test_bits_depend_on_no_split_rank_count_or_thread_count(real, either_kernel):
    plan, psi = wide_case(real)
    assert isinstance(plan.phases["hamiltonian"].passes[-1], PairPass) == (either_kernel == "pairs")
    reference = bits_of(run(plan, psi, (0, 0)))
    for global_bits, ranks, threads in [
        ((0, 0), 1, 3),
        ((3, 2), 1, 2),
        ((3, 2), 5, 1),
        ((2, 0), 2, 3),
        ((0, 2), 4, 1),
        ((1, 1), 3, 2),
    ]:
        assert bits_of(run(plan, psi, global_bits, ranks, threads)) == reference
    phases = plan.phases | {"hamiltonian": replace(plan.phases["hamiltonian"], vectors=1)}
    for global_bits, ranks in ((0, 0), 1), ((2, 1), 3):
        one_vector = run(replace(plan, phases=phases), psi, global_bits, ranks, 2)
        assert to_integer(one_vector["energy_sum"]) == reference[1]


@pytest.mark.parametrize("real", [True, False])
def test_slices_give_the_bits_of_the_whole_and_touch_no_other(real):
    plan, _ = wide_case(real)
    placement = _place(plan, deal(split(plan.shape, 1, 1), 1), 0)
    sweep, stored = Program(plan, placement).sweeps["hamiltonian"], placement.ownership
    indices = logical_indices(stored, 0, range(plan.shape.axes))
    rng = np.random.default_rng(6)
    psi, before = rng.normal(size=(2, stored.most_doubles))
    number = len(plan.phases["hamiltonian"].passes) - 1
    each, layout = (
        plan.phases["hamiltonian"].passes[-1],
        placement.phases["hamiltonian"].layout_after,
    )
    free = members_of(stored.sector.row_mask & ~touched_bits(each, layout, stored.shard_bits))
    low, high = 1 << free[0], 1 << free[-1]
    results = []
    for parts in [WHOLE], [Slice(low | high, value) for value in (low, 0, low | high, high)]:
        lam, energy = before.copy(), zero_sums()
        for part in parts:
            outside = np.flatnonzero(indices & part.fixed != part.value)
            source, untouched = psi.copy(), lam[outside]
            source[outside] = np.nan
            work = Workspace(team_of(2), source, lam, 0, np.empty(0), zero_sums(0), energy, None)
            sweep.run(work, slice(number, number + 1), part)
            assert np.array_equal(lam[outside], untouched)
        assert np.array_equal(lam[len(indices) :], before[len(indices) :])
        results.append((lam.tobytes(), to_integer(energy)))
    assert results[0] == results[1]
    assert results[0][0] != before.tobytes()


@pytest.mark.usefixtures("either_kernel")
def test_38_qubits_with_unrestricted_integrals_agree_with_pyscf():
    fci = pytest.importorskip("pyscf.fci")
    rng, orbitals, electrons = np.random.default_rng(7), 19, (4, 2)
    one, two = rng.normal(size=(2, *[orbitals] * 2)), rng.normal(size=(3, *[orbitals] * 4)) / 50
    one, two = one + one.swapaxes(1, 2), two + two.swapaxes(1, 2)
    two = two + two.swapaxes(3, 4)
    two[::2] += two[::2].transpose(0, 3, 4, 1, 2).copy()
    operator = jordan_wigner(Molecule.from_integrals(0.0, one, two, electrons), "blocked")
    shape = sector_shape(spin_qubits(orbitals, "blocked"), [electrons], global_bits=(2, 1))
    plan = molecular_plan(operator, shape)
    program = Program(plan, _place(plan, deal(shape, 2), 0))
    ups, downs = (strings(orbitals, count) for count in electrons)
    psi = rng.normal(size=(len(ups), len(downs))) / 800

    def serve(mesh):
        def places():
            indices = logical_indices(state.ownership, mesh.rank, state.layout)
            rows, columns = indices & ((1 << orbitals) - 1), indices >> orbitals
            return np.searchsorted(ups, rows), np.searchsorted(downs, columns)

        state, lam = LocalState(program, mesh, 2), np.zeros_like(psi)
        state.begin(np.zeros(0), with_lam=True)
        own = psi[places()]
        state.work.psi[: len(own)] = own
        state.run("hamiltonian")
        lam[places()] = state.work.lam[: len(own)]
        return lam

    absorbed = fci.direct_uhf.absorb_h1e(one, two, orbitals, electrons, 0.5)
    expected = fci.direct_uhf.contract_2e(absorbed, psi, orbitals, electrons)
    found = sum(run_on_mesh(serve, [2], threads=2)) + operator.constant * psi
    np.testing.assert_allclose(found, expected, atol=1e-12, rtol=0)


def fingerprint():
    found = []
    for kernel, real in product(["blocks", "pairs"], [True, False]):
        with pytest.MonkeyPatch.context() as patch:
            choose_kernel(patch, kernel)
            found.append(bits_of(run(*wide_case(real), (0, 0))))
    return str(found)


@pytest.mark.skipif(platform.machine() != "x86_64", reason="AVX2 is an x86 feature")
def test_avx2_gives_the_same_bits():
    program = "from tests.sweeps.sector.test_molecular import fingerprint; print(fingerprint())"
    printed = subprocess.check_output(
        [sys.executable, "-c", program],
        cwd=Path(__file__).parents[3],
        env=os.environ | AVX2,
        text=True,
    )
    assert printed.strip() == fingerprint()


@pytest.mark.parametrize("global_bits", [(3, 0), (2, 2)])
def test_the_table_of_costs_knows_the_bytes_and_buffers_of_borrowed_rows(global_bits, monkeypatch):
    choose_kernel(monkeypatch, "pairs")
    monkeypatch.setattr(streaming, "ROUND_DOUBLES", 60_000)
    rng, spins = np.random.default_rng(10), spin_qubits(11)
    shape = sector_shape(spins, [(5, 6)], global_bits=global_bits)
    plan = molecular_plan(random_operator(rng, spins), shape)
    placement = _place(plan, deal(shape, 4), 0)
    ownership, phase, buffers = placement.ownership, plan.phases["hamiltonian"], []

    def team_memory(team, scratch_doubles, count, doubles, original=borrowing.team_memory):
        buffers.append(count * doubles)
        return original(team, scratch_doubles, count, doubles)

    def sent_doubles(state):
        state.run("hamiltonian")
        return state.mesh.bytes_sent / 8

    monkeypatch.setattr(borrowing, "team_memory", team_memory)
    sent = sum(run_on_state(sent_doubles, plan, placement, random_sector_state(rng, shape)))
    traffic, actions = Traffic(ownership), placement.phases["hamiltonian"].actions
    counted = sum(traffic.sent(action, phase).sum() for action in actions) * ownership.most_doubles
    assert sent == pytest.approx(counted, rel=0.05)
    assert 8 * max(buffers, default=0) <= 1.25 * scratch_bytes(plan, ownership, 2)
