"""Overflow shards that go their own way between remaps change no bit."""

import pytest
from msgspec.structs import replace

from qshard.placement import placement as placing
from qshard.placement.costs import PLANNED
from qshard.placement.moves import Remap
from qshard.rank.program import Program
from qshard.rank.requests import Evaluate
from tests.rank.test_overlap import fingerprint, plain, planned, tiny_pieces  # noqa: F401
from tests.rank.test_take_over import Relay
from tests.support.meshes import run_on_mesh

DEAR_MESSAGES = replace(PLANNED, message_nanoseconds=1e12)
"""At these costs, remaps go in hops."""


@pytest.fixture(autouse=True)
def on_small_states(monkeypatch):
    monkeypatch.setattr(placing, "_FEWEST_EXCURSION_DOUBLES", 0)
    monkeypatch.setattr(placing, "_FEWEST_EXCURSION_BITS", 1)


def placed(kind, ranks, together=1):
    plan = planned(kind)[0]
    placement = placing.placements(plan, placing.ownerships(plan, ranks), together)[-1]
    actions = [action for phase in placement.phases.values() for action in phase.counted_actions]
    assert any(isinstance(action, Remap) and action.scope == "overflow" for action in actions)
    return placement


@pytest.mark.parametrize("kind", ["complex", "molecule", "rotated", "uccsd"])
def test_the_bits_are_those_of_one_rank(kind):
    cases = [
        (placed(kind, 3), [3]),
        (placed(kind, 3), [1, 1, 1]),
        (replace(placed(kind, 7, together=2), costs=DEAR_MESSAGES), [2, 2, 2, 1]),
    ]
    for placement, machines in cases:
        found = fingerprint(kind, 0, sum(machines), placement=placement, machines=machines)
        assert found == plain(kind)


def test_a_new_worker_goes_on_from_the_middle_of_an_excursion(tmp_path):
    plan, params = planned("rotated")
    program = Program(plan, placed("rotated", 3))

    def serve(mesh):
        relay = Relay(program, mesh, tmp_path)
        return relay.handle(Evaluate(params, gradient=True)).outcome, relay.handovers

    (outcome, handovers), *_ = run_on_mesh(serve, [1, 1, 1], threads=1, deadline_s=600)
    assert outcome.gradient.tobytes() == plain("rotated")[1]
    assert handovers > len(plan.phases["hamiltonian"].passes)
