"""When a sector takes rotated bases, and what its tour then allows."""

from itertools import combinations

import numpy as np
import pytest

from qshard.arithmetic.terms import terms_of
from qshard.chemistry import jordan_wigner
from qshard.compiler.sector.molecular.planner import plan_molecular
from qshard.compiler.sector.molecular.rotated_stops import row_layouts, with_room
from qshard.forecast.fitting import place_on
from qshard.forecast.hardware import Hardware
from qshard.forecast.machines import Host
from qshard.forecast.memory import Memory
from qshard.model.pauli import PauliSum
from qshard.placement.placement import place
from qshard.rank.health import HamiltonianChecks
from qshard.state.layout import Side
from tests.support.integrals import molecular_plan, random_operator, sector_shape
from tests.support.operators import random_molecule
from tests.support.rotating import is_rotated
from tests.support.sectors import spin_qubits

SPINS = spin_qubits(12)
SHAPE = sector_shape(SPINS, [(6, 6)])


@pytest.fixture(scope="module")
def molecule():
    return 0.125 * jordan_wigner(random_molecule(np.random.default_rng(0), 12))


@pytest.mark.parametrize(("orbitals", "bits"), [(7, 1), (12, 4), (16, 5), (19, 4), (20, 8)])
def test_every_stop_leaves_one_more_bit_and_every_pair_keeps_a_stop(orbitals, bits):
    rows, home = Side((1 << orbitals) - 1, bits), (1 << bits) - 1
    stops = with_room(row_layouts(rows, home, closed=True), rows)
    assert {stop.bit_count() for stop in stops} == {bits + 1}
    assert stops[-1] & home == home
    assert len(stops) == 3 or 3 * (bits + 1) > orbitals
    for p, q in combinations(range(orbitals), 2):
        assert not all(stop & (1 << p | 1 << q) for stop in stops)


def test_what_real_orbitals_cannot_give_is_counted_and_beyond_the_budget_applied(molecule):
    def plan_with(size):
        ups, downs = (
            [(1, f"X{k} Z{k + 1} Y{k + 2}"), (-1, f"Y{k} Z{k + 1} X{k + 2}")] for k in (0, 5)
        )
        currents = [(size * a * b, f"{up} {down}") for a, up in ups for b, down in downs]
        return plan_molecular(terms_of(molecule + PauliSum.from_terms(currents), SHAPE), SHAPE, 0)

    clean, noisy, wrong = map(plan_with, (0.0, 1e-14, 1e-12))
    assert clean.passes[0].turns_psi and noisy.passes[0].turns_psi
    assert clean.cleanup + 4e-14 < noisy.cleanup < 3.2e-12
    assert not any(stored.turns_psi for stored in wrong.passes)


def test_irreps_complex_integrals_and_small_sectors_keep_their_passes(molecule):
    complex_operator = 0.1 * random_operator(np.random.default_rng(0), SPINS, real=False)
    for operator, shape in (
        (complex_operator, sector_shape(SPINS, [(6, 6)], real=False)),
        (molecule, sector_shape(SPINS, [(6, 6)], labels=[0, 0, 1, 1] * 6)),
        (molecule, sector_shape(SPINS, [(3, 3)])),
        (molecule, sector_shape(SPINS, [(6, 6)], global_bits=(1, 1))),
    ):
        assert not is_rotated(molecular_plan(operator, shape))


def test_the_optimizer_s_scale_does_not_follow_the_longer_weights(molecule, monkeypatch):
    rotated = molecular_plan(molecule, SHAPE)
    monkeypatch.setattr("qshard.compiler.sector.molecular.rotated._FEWEST_STATES", 1 << 30)
    direct = molecular_plan(-molecule, SHAPE)
    assert is_rotated(rotated) and not is_rotated(direct)
    wanted = HamiltonianChecks(direct).weight
    assert HamiltonianChecks(rotated).weight == pytest.approx(wanted, rel=1e-12)


def test_ranks_stay_uneven_rather_than_borrow_for_every_basis():
    operator = 0.125 * jordan_wigner(random_molecule(np.random.default_rng(0), 14))
    plan = molecular_plan(operator, sector_shape(spin_qubits(14), [(7, 7)], global_bits=(3, 0)))
    assert is_rotated(plan)
    uneven = place(plan, 12).ownership
    assert uneven.shards == 16
    memory = Memory(plan, uneven, 16)
    enough = memory.fullest_machine(1)
    assert place_on(plan, [Host(1, 16, enough)] * 12, Hardware()).ownership.shards == 16
    tight = enough - memory.bytes_a_double * (uneven.most_doubles // 10)
    finer = place_on(plan, [Host(1, 16, tight)] * 12, Hardware()).ownership
    assert finer.shards > 16 and finer.most_doubles <= uneven.most_doubles * 9 // 10
