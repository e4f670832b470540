"""A molecule's H psi along a tour: its terms within each spin, its slices, and its overlap."""

import dataclasses
import multiprocessing
from functools import cache, partial

import numpy as np
import pytest
from msgspec.structs import replace

from qshard.arithmetic.sector_molecular import OppositeSpinPass, PairPass, SameSpinPass
from qshard.arithmetic.sector_paulis import SectorPauliPass
from qshard.codec import decode, encode
from qshard.compiler.sector.molecular import blocks
from qshard.exchange.mesh import Mesh
from qshard.numerics.exact import to_float
from qshard.placement import streaming
from qshard.placement.dealing import deal, split
from qshard.placement.moves import PassRange
from qshard.placement.passes.table import TABLE
from qshard.placement.placement import _place
from qshard.placement.schedule import phases as scheduling
from qshard.rank.executor import Executor
from qshard.state.layout import members_of
from qshard.sweeps.sector import pauli_rounds
from qshard.sweeps.sector.molecular import opposite_spins, same_spin
from tests.support.integrals import expected_lam, molecular_plan, random_operator, sector_shape
from tests.support.schedules import allow_tiny_pieces
from tests.support.sector_operators import global_mask_of, heisenberg, pauli_plan
from tests.support.sectors import in_sector, random_sector_state, run_phase
from tests.sweeps.sector.test_molecular import bits_of, choose_kernel

CASES = {
    "real": ((7, 6), (3, 3), (1, 1), {}),
    "complex": ((5, 7), (2, 4), (1, 1), {"real": False}),
    "two holes": ((6, 5), (4, 4), (1, 1), {}),
    "symmetric": ((7, 7), (3, 4), (1, 1), {"charges": np.arange(14) // 2 % 4, "modulus": 4}),
    "overlapping stops": ((9, 5), (4, 2), (2, 1), {}),
    "long columns": ((5, 13), (2, 4), (1, 2), {}),
    "rows only": ((8, 11), (2, 3), (2, 0), {}),
}
"""Orbitals, electrons and global bits of the rows and the columns, and the kind of integrals."""


@pytest.fixture(autouse=True)
def small_work_counts(monkeypatch):
    monkeypatch.setattr(opposite_spins, "WORK_FOR_A_THREAD", 1)
    monkeypatch.setattr(same_spin, "WORK_FOR_A_THREAD", 1)
    monkeypatch.setattr(streaming, "_MOST_PRIVATE_DOUBLES", 2000)
    monkeypatch.setattr(streaming, "_SHARED_DOUBLES_A_THREAD", 1000)
    monkeypatch.setattr(streaming, "LEAST_MESSAGE_DOUBLES", 1)
    monkeypatch.setattr(pauli_rounds, "PAULI_ROUND_DOUBLES", 100)
    allow_tiny_pieces(monkeypatch)
    monkeypatch.setattr(scheduling, "_LOWEST_SLICE_COLUMN_BIT", 0)
    for kind, row in TABLE.items():
        monkeypatch.setitem(TABLE, kind, dataclasses.replace(row, lane_bits=0))


@cache
def planned(name, kernel="blocks", vectors=2):
    sizes, counts, global_bits, kind = CASES[name]
    rng = np.random.default_rng(len(name))
    qubits = list(range(sum(sizes))) if "charges" in kind else rng.permutation(sum(sizes)).tolist()
    spins = sorted(qubits[: sizes[0]]), sorted(qubits[sizes[0] :])
    shape = sector_shape(spins, [counts], real=kind.get("real", True), global_bits=global_bits)
    operator = random_operator(rng, spins, **kind)
    with pytest.MonkeyPatch.context() as patch:
        choose_kernel(patch, kernel)
        patch.setattr(blocks, "MOST_ORBITALS", 5)  # as in a large state, where they leave most bits
        plan = molecular_plan(operator, shape, vectors)
    return decode(encode(plan), type(plan)), operator, random_sector_state(rng, shape)


def run(plan, psi, global_bits, ranks, **options):
    placement = _place(plan, deal(split(plan.shape, *global_bits), ranks), 0)
    return run_phase(plan, "hamiltonian", psi, ranks, placement=placement, **options)


@pytest.mark.parametrize("name", CASES)
def test_a_tour_is_right_and_keeps_its_bits_on_any_ranks(name):
    (plan, operator, psi), global_bits = planned(name), CASES[name][2]
    kinds = {type(each) for each in plan.phases["hamiltonian"].passes}
    assert {SameSpinPass, OppositeSpinPass} <= kinds
    found = run(plan, psi, global_bits, 4)
    lam = expected_lam(operator, psi, in_sector(plan.shape.sector))
    np.testing.assert_allclose(found["lam"], lam, atol=1e-12, rtol=0)
    assert to_float(found["energy_sum"]) == pytest.approx(np.vdot(psi, lam).real, abs=1e-12)
    assert to_float(found["lam_sum"]) == pytest.approx(lam.real.sum() + lam.imag.sum(), abs=1e-11)
    for bits, ranks, threads in ((0, 0), 1, 3), (global_bits, 3, 2), ((1, 0), 2, 1):
        assert bits_of(run(plan, psi, bits, ranks, threads=threads)) == bits_of(found)


@pytest.mark.parametrize("name", ["real", "rows only"])
def test_an_energy_alone_takes_an_open_tour(name):
    (closed, _, psi), (plan, *_) = planned(name), planned(name, vectors=1)
    stops = [[k.global_axes for k in each.phases["hamiltonian"].passes] for each in (closed, plan)]
    home = global_mask_of(plan.shape)
    assert stops[0][-1] & home == stops[1][0] & home == home and not stops[0][0] & home
    energies = [to_float(run(k, psi, CASES[name][2], 3)["energy_sum"]) for k in (closed, plan)]
    assert energies[0] == pytest.approx(energies[1], abs=1e-12)


@pytest.fixture(params=["real", "instant", "late"])
def wire(request, monkeypatch):
    """An exchange in the background may move its data at any time until it is awaited."""
    started = multiprocessing.RawValue("i")

    def extreme(start, *arguments, **options):
        started.value += options.get("in_background", False)
        if request.param == "real" or not options.get("in_background", True):
            return start(*arguments, **options)
        if request.param == "late":
            return lambda: start(*arguments, **options)()
        start(*arguments, **options)()
        return lambda: None

    for name in "start_remap", "exchange_buffers":
        method = partial(extreme, getattr(Mesh, name))
        monkeypatch.setattr(Mesh, name, lambda *a, method=method, **k: method(*a, **k))
    return started


@pytest.mark.parametrize("name", ["complex", "long columns", "rows only"])
def test_passes_run_in_slices_beside_the_remaps(name, wire, monkeypatch):
    (plan, _, psi), names = planned(name), ["Shuffle", "OppositeSpinPass", "SpinPass"]
    fixed, compute = multiprocessing.RawArray("q", 3), Executor._compute

    def noting(self, action, phase, part):
        passes, is_run = plan.phases[phase].passes, isinstance(action, PassRange)
        for each in passes[action.start : action.stop] if is_run else [action]:
            kind = [type(each).__name__.endswith(name) for name in names]
            if self.state.mesh.rank == 0 and any(kind):
                fixed[kind.index(True)] |= part.fixed
        compute(self, action, phase, part)

    wanted = bits_of(run(plan, psi, (0, 0), 1))
    monkeypatch.setattr(Executor, "_compute", noting)
    assert bits_of(run(plan, psi, CASES[name][2], 3, threads=3, transport="tcp")) == wanted
    columns = (1 << plan.shape.sides[0].local_bits) - 1
    assert fixed[0] and fixed[1]
    assert name == "complex" or (fixed[0] & columns and fixed[1] & columns)
    assert bool(fixed[2]) == (name == "rows only")  # A pass that borrows panels runs whole.


@pytest.mark.parametrize("kind", [SameSpinPass, PairPass, SectorPauliPass])
@pytest.mark.parametrize("vectors", [1, 2])
def test_borrowed_rounds_travel_beside_the_arithmetic(kind, vectors, wire):
    plan, _, psi = planned("rows only", "pairs")
    if kind is SectorPauliPass:
        rows = members_of(plan.shape.sector.row_axes)
        plan = pauli_plan(heisenberg([(rows[0], rows[-1]), rows[1:3]]), plan.shape)
    phase = plan.phases["hamiltonian"]
    passes = phase.passes[0], *(each for each in phase.passes[1:] if type(each) is kind)
    phases = plan.phases | {"hamiltonian": replace(phase, passes=passes, vectors=vectors)}
    plan = replace(plan, phases=phases)
    wanted = bits_of(run(plan, psi, (0, 0), 1))
    assert bits_of(run(plan, psi, (1, 0), 2, threads=2)) == wanted
    assert not wire.value
    assert bits_of(run(plan, psi, (1, 0), 2, threads=2, transport="tcp")) == wanted
    assert wire.value
