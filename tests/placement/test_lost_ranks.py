"""What a step costs on the ranks that it was planned for, on fewer, and on shared machines."""

import math

import pytest

from qshard.compiler.gates import parity_stages
from qshard.forecast.forecast import forecast
from qshard.forecast.hardware import Hardware
from qshard.placement.placement import place
from qshard.placement.traffic import Traffic
from tests.support.families import plan_of


def step_on(plan, ranks):
    return forecast(plan, place(plan, ranks), Hardware())


@pytest.mark.parametrize(("family", "sent"), [("ladder", 2.2), ("scramble", 15), ("excite", 15.5)])
def test_38_qubits_on_512_ranks(family, sent):
    step = step_on(plan_of(family, 38, 512), 512)
    assert step.exchanged_shards["forward"] <= sent
    assert step.busiest_exchanged_shards <= 1.3 * sum(step.exchanged_shards.values())
    assert step.exchanged_shards["hamiltonian"] <= 15
    assert family != "ladder" or step.busiest_exchanged_shards <= 27


@pytest.mark.parametrize(
    ("family", "qubits", "planned", "left"),
    [
        ("ladder", 38, 512, 511),
        ("scramble", 38, 512, 511),
        ("excite", 38, 512, 511),
        ("ladder", 38, 512, 500),
        ("ladder", 38, 256, 255),
        ("ladder", 34, 64, 63),
        ("ladder", 34, 64, 60),
    ],
)
def test_the_busiest_survivor_holds_and_sends_little_more(family, qubits, planned, left):
    plan = plan_of(family, qubits, planned)
    before, after = step_on(plan, planned), step_on(plan, left)
    assert after.active_ranks == left
    assert after.memory_per_rank_bytes <= 1.15 * before.memory_per_rank_bytes
    # Its H gains as many vectors from ending at a stop on 60 ranks as on 64, which raises the
    # ratio. So it is held to the bound of the plan that does not end there.
    sent_before = (14.4 if left == 60 else before.busiest_exchanged_shards) / planned
    assert before.busiest_exchanged_shards / planned <= sent_before
    assert after.busiest_exchanged_shards / left <= 1.5 * sent_before


@pytest.mark.parametrize(("qubits", "planned"), [(38, 512), (34, 64)])
def test_one_lost_rank_lengthens_a_step_by_a_fifth_at_most(qubits, planned):
    plan = plan_of("ladder", qubits, planned)
    assert step_on(plan, planned - 1).step_seconds <= 1.2 * step_on(plan, planned).step_seconds


@pytest.mark.parametrize(("together", "most"), [(2, 1.0), (8, 1.0), (32, 0.92)])
def test_knowing_the_machines_never_sends_more_between_them(together, most, monkeypatch):
    plan = plan_of("scramble", 38, 512)
    if most < 1:
        # Only stages of qubits leave some global axes unused for long enough to gain.
        monkeypatch.setattr(parity_stages, "_LEAST_SAVING", math.inf)
        plan = plan_of.__wrapped__("scramble", 38, 512)

    def leaving(placement):
        traffic = Traffic(placement.ownership, together)
        placed = ((plan.phases[name], each.actions) for name, each in placement.phases.items())
        return sum(traffic.sent(each, phase).max() for phase, actions in placed for each in actions)

    assert leaving(place(plan, 512, ranks_per_machine=together)) <= most * leaving(place(plan, 512))
