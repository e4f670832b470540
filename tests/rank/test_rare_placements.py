"""Plans and splits at the edges of what the placement meets."""

import numpy as np
import pytest
from msgspec.structs import replace

import qshard
from qshard.arithmetic.operator_passes import ClearPass
from qshard.arithmetic.plan import Phase
from qshard.compiler.planner import make_plan
from qshard.compiler.space_planner import planner_for
from qshard.forecast.sizing import _with_pair_products
from qshard.model import reference
from qshard.model.loss import LossForm, Origin, StoredSpan
from qshard.model.problem import Problem
from qshard.placement import placement as placing
from qshard.placement.dealing import deal, split
from qshard.placement.moves import SpinSwap
from qshard.placement.sector_walk import SectorWalk, sector_layout
from qshard.rank.program import Program
from qshard.rank.requests import Evaluate, Prepare
from qshard.rank.state import LocalState
from qshard.state.layout import mask_of
from tests.compiler.pinned import chain, coupled_cluster, ladder, molecule
from tests.rank import test_even_tour as even_tour
from tests.support.kept_states import keep_small_states, placed
from tests.support.meshes import run_on_mesh
from tests.support.order_cases import as_if_large
from tests.support.ranks import outcome_of
from tests.support.rotating import even_plan


def determinant(qubits, electrons):
    builder = qshard.CircuitBuilder(qubits)
    for qubit in range(electrons):
        builder.x(qubit)
    return builder


@pytest.mark.parametrize("ranks", [2, 3])
def test_a_sector_that_keeps_states_needs_no_pass_of_gates(ranks, monkeypatch):
    keep_small_states(monkeypatch)
    problem = Problem(determinant(14, 6).build(), molecule(7))
    plan = make_plan(problem, ranks, storage="sector")
    plan = replace(
        plan, phases=plan.phases | {"forward": replace(plan.phases["forward"], passes=())}
    )
    request, placement = Evaluate(np.zeros(0), True), placed(plan, ranks, 1)
    wanted = reference.expectation(problem.circuit, problem.hamiltonian)
    found = outcome_of(plan, ranks, request, placement=placement)
    assert found.energy == pytest.approx(wanted, abs=1e-10, rel=0)
    assert outcome_of(plan, ranks, Prepare(np.zeros(0), repeats="stage")).norm > 0


def test_a_plan_with_even_storage_keeps_its_own_tour():
    problem = even_tour.problem_of("open")[0]
    plain, even = make_plan(problem, 4, storage="sector", gradient=False), even_plan(problem, 2)
    pairs = Phase("operator", (ClearPass(tile=0),), 2)
    alone = replace(plain, phases=plain.phases | {"hamiltonian": pairs}, cleanup=1e-14)
    assert even.shape.sector == alone.shape.sector
    (mixed,) = _with_pair_products([even, plain, alone])
    assert (mixed.shape, mixed.cleanup) == (plain.shape, alone.cleanup)


def test_a_stored_start_rests_with_its_imaginary_axis_in_each_shard(monkeypatch):
    as_if_large(monkeypatch)
    origin = Origin(StoredSpan(False, 0, (), tuple(1 << qubit for qubit in range(16))), 0.0, 0)
    problem = Problem(
        ladder(16, 3, ("ry", "rz")).build(), chain(16), loss=LossForm(), origin=origin
    )
    plan = planner_for(problem, None, gradient=True, storage="full").plan(7)
    options = placing.placements(plan, placing.ownerships(plan, 7))
    assert any(own.phases["hamiltonian"].excursions for own in options)
    for placement in options:
        assert placement.resting_layout.index(16) < placement.ownership.shard_bits


@pytest.fixture
def all_rows_global():
    plan = make_plan(coupled_cluster(6, 3), 1, storage="sector")
    shape = split(plan.shape, 6, 0)
    return replace(plan, shape=shape), deal(shape, 3), sector_layout(shape, range(12))


def test_rows_that_are_all_global_need_not_follow_a_guide(all_rows_global):
    plan, ownership, start = all_rows_global
    passes = (ClearPass(tile=0, transposed=True), ClearPass(tile=0), ClearPass(tile=0))
    walk = SectorWalk(plan.shape, ownership.sector, passes, start)
    guides = [None, start, (*start[:6], *start[:5:-1])]
    assert walk.through(Phase("gates", passes), guides).layout_after[6:] == start[6:]


def test_rows_that_are_all_global_return_to_their_order(all_rows_global):
    plan, ownership, start = all_rows_global
    turned = ClearPass(tile=mask_of(start[8:10]), lowest=start[8:10], transposed=True)
    phase = Phase("gates", (turned, ClearPass(tile=0)), repeats=True)
    plan = replace(plan, phases={"forward": phase}, start_layout=start)
    placement = placing._place(plan, ownership, 0)
    program, actions = Program(plan, placement), placement.phases["forward"].actions
    assert sum(isinstance(action, SpinSwap) for action in actions) == 4

    def digests(mesh):
        state = LocalState(program, mesh, 1)
        state.work.psi[:] = np.random.default_rng(mesh.rank).normal(size=len(state.work.psi)) / 99
        before = state.whole_digest()
        state.run("forward")
        return state.layout, state.whole_digest() - before

    assert run_on_mesh(digests, [1, 2])[0] == (start, 0)
