import numpy as np
import pytest
from msgspec.structs import replace

from qshard.arithmetic.sector_molecular import OppositeSpinPass, PairPass
from qshard.arithmetic.sector_paulis import SectorPauliPass
from qshard.arithmetic.terms import terms_of
from qshard.chemistry import jordan_wigner
from qshard.chemistry.mapping import from_ladder_terms
from qshard.codec import encode
from qshard.compiler.planner import make_plan
from qshard.compiler.sector.molecular.planner import plan_molecular
from qshard.model.problem import Problem
from qshard.numerics.exact import to_float
from qshard.placement.dealing import deal
from qshard.placement.moves import Remap
from qshard.placement.placement import _place, most_ranks
from qshard.placement.traffic import Traffic
from qshard.state.strings import labels_of
from tests.support.integrals import expected_lam, molecular_plan, random_operator, sector_shape
from tests.support.operators import random_molecule, random_paulis
from tests.support.sectors import (
    conserving_circuit,
    in_sector,
    random_sector_state,
    run_phase,
    spin_qubits,
)


@pytest.fixture(scope="module")
def wide_molecule():
    return 0.1 * jordan_wigner(random_molecule(np.random.default_rng(0), 19))


@pytest.mark.parametrize(
    ("global_bits", "layouts", "vectors", "ranks"),
    [
        ((0, 0), 1, 0, 4),
        ((4, 0), 3, 6.65, 64),
        ((5, 0), 3, 6.85, 128),
        ((2, 2), 5, 12.3, 64),
        ((3, 2), 5, 12.7, 64),
        ((4, 4), 9, 20.2, 1024),
        ((5, 4), 9, 20.6, 1024),
    ],
)
def test_38_qubits_take_a_short_closed_tour_and_a_small_plan(
    wide_molecule, global_bits, layouts, vectors, ranks
):
    shape = sector_shape(spin_qubits(19), [(10, 9)], global_bits=global_bits)
    plan, ownership = molecular_plan(wide_molecule, shape), deal(shape, 1 << sum(global_bits))
    placement = _place(replace(plan, start_layout=tuple(range(38))), ownership, 0)
    placed, phase = placement.phases["hamiltonian"], plan.phases["hamiltonian"]
    home = set(placement.start_layout[ownership.shard_bits :])
    assert set(placed.layout_after[ownership.shard_bits :]) == home
    remaps = [action for action in placed.actions if isinstance(action, Remap)]
    assert [each.vectors for each in remaps] == [1, *[2] * (layouts - 1)][: layouts * (layouts > 1)]
    sent = sum(Traffic(ownership).sent(action, phase).sum() for action in placed.actions)
    assert sent * ownership.most_doubles <= vectors * ownership.stored_doubles
    assert len(encode(plan)) < 2 << 20
    assert most_ranks(plan) >= ranks


def test_a_dilute_molecule_needs_no_remap_and_fits_any_rank_count():
    like_water = 0.1 * jordan_wigner(random_molecule(np.random.default_rng(0), 19, irreps=4))
    plan = molecular_plan(like_water, sector_shape(spin_qubits(19), [(4, 4)]))
    assert isinstance(plan.phases["hamiltonian"].passes[-1], PairPass)
    assert plan.tiles == {0}


@pytest.mark.parametrize("labelled", [True, False])
def test_a_point_group_takes_twelve_passes_of_blocks_at_half_filling(labelled):
    """Also without labels, where a pair pass could skip the zeros but would still copy them."""
    labels = np.repeat([3, 5, 6, 7, 0, 0, 1, 0, 5, 0, 4, 5, 6, 7, 5, 2, 3], 2).tolist()
    shape = sector_shape(spin_qubits(17), [(8, 8)], labels=labels * labelled)
    terms = terms_of(jordan_wigner(random_molecule(np.random.default_rng(0), 17)), shape)
    terms = terms[labels_of(terms.x, labels) == 0]
    kinds = [type(each) for each in plan_molecular(terms, shape, 0, terms.x.tolist()).passes]
    assert kinds.count(OppositeSpinPass) == len(kinds) - 2 == 12


def test_a_lattice_is_left_to_pauli_passes():
    hops = [(-1.0, [(q, 1), ((q + step) % 24, 0)]) for q in range(24) for step in (2, -2)]
    repulsion = [(4.0, [(q, 1), (q, 0), (q + 1, 1), (q + 1, 0)]) for q in range(0, 24, 2)]
    shape = sector_shape(spin_qubits(12), [(6, 6)])
    terms = terms_of(from_ladder_terms(hops + repulsion), shape)
    found = plan_molecular(terms, shape, 0)
    assert not found.passes
    assert len(found.rest) == len(terms)


@pytest.mark.parametrize("real", [True, False])
@pytest.mark.parametrize("conserves_spins", [True, False])
def test_other_terms_go_to_pauli_passes_beside_the_molecule(real, conserves_spins):
    rng, spins = np.random.default_rng(1), spin_qubits(5)
    groups, ones = (spins, [3, 2]) if conserves_spins else ([list(range(10))], [5])
    operator = random_operator(rng, spins, real=real) + random_paulis(rng, 10, 40, 4, real)
    problem = Problem(conserving_circuit(rng, groups, ones, 60), operator)
    plan = make_plan(problem, 2, storage="sector")
    kinds = {type(each) for each in plan.phases["hamiltonian"].passes}
    assert SectorPauliPass in kinds
    assert kinds & {OppositeSpinPass, PairPass}
    psi = random_sector_state(rng, plan.shape)
    found = run_phase(plan, "hamiltonian", psi, 2)
    lam = expected_lam(operator, psi, in_sector(plan.shape.sector))
    np.testing.assert_allclose(found["lam"], lam, atol=1e-12, rtol=0)
    assert to_float(found["energy_sum"]) == pytest.approx(np.vdot(psi, lam).real, abs=1e-12)
