"""Overflow shards that go their own way between remaps change no bit."""

from functools import partial

import pytest
from msgspec.structs import replace

from qshard.placement import placement as placing
from qshard.placement.costs import PLANNED
from qshard.placement.moves import Remap
from qshard.rank.program import Program
from qshard.rank.requests import Evaluate, Prepare
from qshard.rank.state import LocalState
from qshard.storage.state import StoredState
from tests.rank.test_overlap import fingerprint, plain, planned, tiny_pieces  # noqa: F401
from tests.rank.test_take_over import Relay
from tests.support.meshes import run_on_mesh
from tests.support.ranks import run_ranks, state_digest

DEAR_MESSAGES = replace(PLANNED, message_nanoseconds=1e12)
"""At these costs, remaps go in hops."""


@pytest.fixture(autouse=True)
def on_small_states(monkeypatch):
    monkeypatch.setattr(placing, "_FEWEST_EXCURSION_DOUBLES", 0)
    monkeypatch.setattr(placing, "_FEWEST_EXCURSION_BITS", 1)


@pytest.fixture(params=["home", "overflow"])
def placed(request):
    return partial(led_by, request.param)


def led_by(leader, kind, ranks, together=1):
    plan = planned(kind)[0]
    grouped = placing.placements(plan, placing.ownerships(plan, ranks), together)[-1].ownership
    inner_bits = (grouped.home * together).bit_length() - 1
    placement = placing._place(plan, grouped, inner_bits, leader)
    actions = [action for phase in placement.phases.values() for action in phase.counted_actions]
    assert any(isinstance(action, Remap) and action.scope == "overflow" for action in actions)
    return placement


@pytest.mark.parametrize("kind", ["complex", "molecule", "rotated", "uccsd"])
def test_the_bits_are_those_of_one_rank(kind, placed):
    cases = [
        (placed(kind, 3), [3]),
        (placed(kind, 3), [1, 1, 1]),
        (replace(placed(kind, 7, together=2), costs=DEAR_MESSAGES), [2, 2, 2, 1]),
    ]
    for placement, machines in cases:
        found = fingerprint(kind, 0, sum(machines), placement=placement, machines=machines)
        assert found == plain(kind)


def test_a_state_that_is_saved_at_any_stop_goes_on_to_the_same_bits(tmp_path, placed):
    plan, params = planned("complex")
    stops, placement = plan.phases["forward"].stops, placed("complex", 3)
    assert stops
    saves = [Prepare(params, f"at-{stop}", stop_pass=stop) for stop in stops]
    whole, *saved = run_ranks(
        plan, 3, [Prepare(params), *saves], placement=placement, folder=tmp_path
    )
    resumes = []
    for stop, reports in zip(stops, saved, strict=True):
        records, layout = (
            [r for report in reports for r in report.shards],
            reports[0].outcome.layout,
        )
        stored = StoredState.from_records(plan.shape, layout, placement.ownership, records)
        resumes.append(Prepare(params, start_pass=stop, start=stored))
    resumed = run_ranks(plan, 3, resumes, placement=placement, folder=tmp_path)
    assert {state_digest(reports) for reports in resumed} == {state_digest(whole)}


def test_a_new_worker_goes_on_from_the_middle_of_an_excursion(tmp_path, placed):
    plan, params = planned("rotated")
    program = Program(plan, placed("rotated", 3))

    def serve(mesh):
        relay = Relay(program, mesh, tmp_path)
        return relay.handle(Evaluate(params, gradient=True)).outcome, relay.handovers

    (outcome, handovers), *_ = run_on_mesh(serve, [1, 1, 1], threads=1, deadline_s=600)
    assert outcome.gradient.tobytes() == plain("rotated")[1]
    assert handovers > len(plan.phases["hamiltonian"].passes)


def test_a_sweep_that_is_given_all_shards_runs_on_the_home_group(placed):
    """The probe of a machine's speed times passes so."""
    program = Program(planned("complex")[0], placed("complex", 3))

    def lengths(mesh):
        state, seen, sweep = LocalState(program, mesh, 1), [], program.sweeps["forward"]
        sweep._home.run = lambda work, *_: seen.append(len(work.psi))
        sweep.run(state.work, slice(1))
        return seen

    home = program.placement.ownership.home << program.placement.ownership.shard_bits
    assert run_on_mesh(lengths, [3]) == [[home]] * 3
