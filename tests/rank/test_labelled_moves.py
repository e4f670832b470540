"""A step on one irrep has the same bits on any split, in pieces, in hops, and on further ranks."""

from functools import cache

import numpy as np
import pytest
from msgspec.structs import replace

from qshard.arithmetic.operator_passes import ClearPass
from qshard.arithmetic.plan import Phase
from qshard.codec import decode, encode
from qshard.compiler.planner import Planner, make_plan
from qshard.errors import CorruptionError
from qshard.model.problem import Problem
from qshard.placement.costs import PLANNED
from qshard.placement.dealing import deal, split
from qshard.placement.moves import Remap, Shuffle
from qshard.placement.placement import _place, most_ranks, place
from qshard.placement.traffic import Traffic
from qshard.rank.executor import Executor
from qshard.rank.program import Program
from qshard.rank.requests import Evaluate, Prepare
from qshard.rank.state import LocalState
from qshard.storage.state import StoredState
from tests.compiler.sector.test_subgroups import excitations
from tests.support.meshes import run_on_mesh
from tests.support.random_problems import random_pauli_sum
from tests.support.ranks import outcome_of, run_ranks, state_digest
from tests.support.schedules import allow_tiny_pieces, schedule_of, sent_in_pieces

IRREPS = 0, 5, 0, 6, 7, 1, 4, 5, 2, 3, 1


@cache
def planned():
    """The plan for 2 + 2 global bits, a request, and its outcome on one rank."""
    rng, circuit = np.random.default_rng(0), excitations(IRREPS, range(9), count=80)
    problem = Problem(circuit, random_pauli_sum(rng, 22, 2000, real=True))
    planner = Planner(problem, storage="irrep")
    plan = planner._plan(split(planner.shapes(1)[0], 2, 2))
    assert plan.shape.sector.order == 8
    request = Evaluate(rng.uniform(-1, 1, 80), True)
    outcome = outcome_of(plan, 1, request)
    plain = outcome_of(make_plan(problem, 1, storage="sector"), 1, request)
    np.testing.assert_allclose(outcome.gradient, plain.gradient, atol=1e-11, rtol=0)
    assert abs(outcome.gradient).max() > 1e-3
    return plan, request, outcome


def assert_same_bits(ranks, **options):
    plan, request, wanted = planned()
    found = outcome_of(plan, ranks, request, **options)
    assert (found.energy, found.gradient.tobytes()) == (wanted.energy, wanted.gradient.tobytes())


@pytest.mark.parametrize("ranks", [3, 16, 21])
def test_any_number_of_ranks(ranks):
    assert most_ranks(planned()[0]) >= ranks
    assert_same_bits(ranks)


@pytest.mark.parametrize("in_hops", [False, True])
def test_pieces_and_hops_of_spread_rows(in_hops, monkeypatch):
    allow_tiny_pieces(monkeypatch)
    plan = planned()[0]
    costs = replace(PLANNED, message_nanoseconds=1e9 * in_hops)
    placement = replace(_place(plan, deal(plan.shape, 16), 0), costs=costs)
    actions = placement.phases["forward"].actions
    schedule = schedule_of(plan, placement, "forward")
    moves = schedule.actions
    remaps = [sum(isinstance(each, Remap) for each in found) for found in (moves, actions)]
    assert (remaps[0] > remaps[1]) == in_hops
    assert any(isinstance(each, Shuffle) and each.is_spread_after for each in moves)
    assert sent_in_pieces(schedule)
    assert_same_bits(16, placement=placement, machines=(1,) * 16)


def test_a_simulation_is_saved_between_remaps_and_goes_on_with_other_ranks(tmp_path):
    planner = Planner(Problem(excitations(IRREPS[:9], range(7), count=80)), storage="irrep")
    plan, params = planner._plan(split(planner.shapes(1)[0], 2, 2)), np.linspace(-1, 1, 80)
    placement = _place(plan, deal(plan.shape, 4), 0)
    (at_once,), stops = run_ranks(plan, 1, [Prepare(params)]), plan.phases["forward"].stops
    assert placement.ownership.sector.segments and len(stops) >= 2
    for stop, ranks in zip(stops, [1, 16, 3], strict=False):
        save = Prepare(params, f"{stop}", stop_pass=stop)
        (saved,) = run_ranks(plan, 4, [save], folder=tmp_path, placement=placement)
        records, layout = [k for each in saved for k in each.shards], saved[0].outcome.layout
        stored = StoredState.from_records(plan.shape, layout, placement.ownership, records)
        resume = Prepare(params, start_pass=stop, start=decode(encode(stored), StoredState))
        (resumed,) = run_ranks(plan, ranks, [resume], folder=tmp_path)
        assert state_digest(resumed) == state_digest(at_once)


@pytest.mark.parametrize("in_padding", [False, True])
@pytest.mark.parametrize(("phase", "vector"), [("forward", 0), ("backward", 0), ("backward", 1)])
def test_damage_in_a_spread_row_is_found(phase, vector, in_padding, monkeypatch):
    plan, request, _ = planned()
    placement, compute = _place(plan, deal(plan.shape, 1), 0), Executor._compute
    actions = placement.phases[phase].actions
    closing = [each for each in actions if isinstance(each, Shuffle) and each.is_spread_before][-1]
    stored = placement.ownership.sector
    matrix = max(placement.ownership.matrices_of(0), key=lambda each: each.height * each.width)
    first_end = stored.segment_starts(np.array(matrix.column_ones))[1]
    columns = stored.labelling(closing.before).column_strings(matrix.column_ones)
    held = stored.labelling(closing.before).column_labels(matrix)
    lengths = np.array([np.count_nonzero(each & stored.spread_mask == 0) for each in columns])
    row = int(lengths[held].argmin())
    assert 0 < lengths[held[row]] < first_end

    def damaging(executor, action, name, part):
        if action is closing:
            column = first_end - 1 if in_padding else 0
            executor.state.vectors[vector][matrix.offset + row * matrix.width + column] += 1e-3
        compute(executor, action, name, part)

    monkeypatch.setattr(Executor, "_compute", damaging)
    with pytest.raises(CorruptionError):
        outcome_of(plan, 1, request, placement=placement)


def test_columns_stay_local_if_they_would_be_mostly_padding():
    """If both orbitals of one irrep were global, half of the rows would hold nothing."""
    circuit = excitations((0,) * 9 + (1, 1), range(10), count=80)
    plan = make_plan(Problem(circuit), 1, storage="irrep")
    plan = replace(plan, phases={"forward": Phase("operator", (ClearPass(tile=0),), 2)})
    assert deal(split(plan.shape, 2, 2), 8).stored_doubles > 1.5 * plan.shape.stored_doubles
    assert place(plan, 16).ownership.stored_doubles < 1.2 * plan.shape.stored_doubles


@pytest.mark.parametrize("bits", [(2, 0), (2, 2), (1, 2)])
def test_remaps_send_what_the_placement_counts(bits):
    plan = planned()[0]
    placement = _place(plan, deal(split(plan.shape, *bits), 3), 0)
    ownership, program = placement.ownership, Program(plan, placement)
    actions = placement.phases["forward"].actions
    remaps = [replace(each, reached=()) for each in actions if isinstance(each, Remap)]

    def serve(mesh):
        state = LocalState(program, mesh, 1)
        state.work.psi[:], before = 1.0, mesh.bytes_sent
        state.execute(remaps)
        return mesh.bytes_sent - before

    sent = sum(run_on_mesh(serve, [3], transport="tcp"))
    volumes = [Traffic(ownership).sent(each, plan.phases["forward"]).sum() for each in remaps]
    assert sent == pytest.approx(8 * ownership.most_doubles * sum(volumes), rel=0.03)
    assert sent
