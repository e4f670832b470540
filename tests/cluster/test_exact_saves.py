"""When a search saves its vectors unasked. The ranks and the ledger are stand-ins."""

from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from qshard import codec
from qshard.procedures.exact import ONLY_UNASKED, ExactSearch
from qshard.procedures.procedure import Ask, JointAnswer, next_action
from qshard.rank.eigen.progress import Application, SearchProgress
from qshard.rank.requests import Outcome
from qshard.storage.history import Series, StepRecord
from qshard.storage.manifest import RunSpec, first_entry

SPEC = RunSpec(
    kind="exact", problem="", plan="a", arithmetic=1, initial_params=np.zeros(0), optimizer=None
)


def saved_steps(procedure, until, step_s=100.0, save_s=0.0):
    """Give a procedure new ranks until it has committed a step. List the steps that it saves."""
    actions, reply, saves = procedure.actions([0]), None, []
    while procedure.step < until:
        action, entry, data = next_action(actions, reply), procedure.entry, b""
        if isinstance(action, Ask):
            vectors = dict.fromkeys(action.saves) | {"vector 1": SimpleNamespace(digest=5)}
            if action.request.data:
                done = codec.decode(action.request.data, Application).progress.applications
                data = codec.encode(SearchProgress(done + 1, {0: 7}))
            reply = JointAnswer(Outcome(data=data), vectors)
            continue
        steps = entry.steps.recent
        if action.is_step:
            seconds = step_s + save_s * (procedure.step in saves)
            steps += (
                StepRecord(len(steps) + 1, 0.0, 0.0, seconds, 0, 1, 0, {"hamiltonian": step_s}),
            )
        elif action.advance.vectors:
            saves.append(procedure.step)
        procedure.entry = replace(
            entry, steps=Series(recent=steps), **action.advance.fields_for(entry)
        )
    return saves


@pytest.mark.parametrize(
    ("save_state", "save_s", "wanted"),
    [("final", 1, [7, 14, 21, 28]), (ONLY_UNASKED, 100, [7, 28]), ("never", 1, [])],
)
def test_saves_take_a_small_share_of_the_time(save_state, save_s, wanted):
    assert saved_steps(ExactSearch(first_entry(SPEC), 99, save_state), 30, save_s=save_s) == wanted


def test_work_that_a_failure_has_cost_is_not_repeated_a_second_time():
    procedure = ExactSearch(first_entry(SPEC), 99, "final")
    assert [saved_steps(procedure, until) for until in (3, 5)] == [[], [3]]
