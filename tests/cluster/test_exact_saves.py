"""When a search saves its vectors unasked. The ranks and the ledger are stand-ins."""

from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from qshard import codec
from qshard.procedures.exact import ONLY_UNASKED, ExactSearch
from qshard.procedures.procedure import Ask, JointAnswer, next_action
from qshard.rank.eigen.progress import (
    Application,
    Attempt,
    Eigenvalue,
    Recurrence,
    SearchProgress,
    Start,
)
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
            saves.append(next(iter(action.advance.vectors.values())).step)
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
    assert [saved_steps(procedure, until) for until in (3, 5)] == [[], [1, 2, 3]]


def test_saves_on_the_way_grow_rarer_and_the_last_holds_all_that_was_repeated():
    procedure = ExactSearch(first_entry(SPEC), 99, "final")
    saves = [saved_steps(procedure, until, step_s=1.0) for until in (45, 46)]
    assert saves == [[], [6, 17, 38, 45]]


def asks_of_penalised_search(procedure):
    """Give a procedure new ranks. Yield the number of each application, or "check", before it."""
    actions, reply = procedure.actions([0]), None
    while action := next_action(actions, reply):
        entry, data = procedure.entry, b""
        if not isinstance(action, Ask):
            steps = (
                entry.steps.recent + (StepRecord(0, 0.0, 0.0, 0.0, 0, 1, 0, {}),) * action.is_step
            )
            changes = action.advance.fields_for(entry)
            procedure.entry = replace(entry, steps=Series(recent=steps), **changes)
            continue
        request = action.request.data and codec.decode(action.request.data, Application)
        if request and request.is_check:
            yield "check"
            data = codec.encode([Eigenvalue(-request.progress.applications, 0.1)])
        elif request and not request.is_proof:
            yield (done := request.progress.applications + 1)
            attempt = Attempt(Start(1), Recurrence([]), 0.15)
            data = codec.encode(SearchProgress(done, {0: 7}, [], attempt, Eigenvalue(-9.0, 0.1)))
        reply = JointAnswer(Outcome(data=data), {"vector 1": SimpleNamespace(digest=5)})


def test_an_estimate_is_shown_only_once_it_is_checked_and_the_check_costs_the_vectors():
    procedure = ExactSearch(first_entry(replace(SPEC, settings=codec.encode(1))), 2, "never")
    dying = asks_of_penalised_search(procedure)
    assert [next(dying) for _ in range(3)] == [1, 2, "check"]
    assert procedure.energy is None and procedure.needs_ranks
    asks = asks_of_penalised_search(procedure)
    assert [next(asks) for _ in range(3)] == [1, 2, "check"]
    procedure.steps = 3
    assert [*asks] == [1, 2, 3, "check"]
    assert procedure.energy == -3 and not procedure.needs_ranks
