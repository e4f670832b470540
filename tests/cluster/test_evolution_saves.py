"""An evolution is saved whenever a minute's work would otherwise be lost."""

from types import SimpleNamespace

import numpy as np

from qshard import codec
from qshard.procedures.evolution import EvolutionSettings, TimeEvolution
from qshard.procedures.procedure import Ask, next_action
from qshard.rank.evolution_legs import Arrival, Leg, Reached
from qshard.rank.loss_terms import TargetState


class ScriptedEvolution:
    """The procedure of `evolve`, whose every stretch is said to take so long."""

    def __init__(self, stretch_s):
        start = TargetState(np.zeros(0), None, None)
        settings = EvolutionSettings(start=start, times=np.arange(1.0, 1001.0), names=())
        spec = SimpleNamespace(plan="plan", settings=codec.encode(settings))
        steps = SimpleNamespace(length=0, recent=())
        self.entry = SimpleNamespace(spec=spec, steps=steps, data=b"", saved=None)
        self._stretch_s = stretch_s

    def run_on_new_ranks(self, until_step):
        """Go on until the procedure asks for a later step."""
        actions, reply = TimeEvolution(self.entry, 1000, "final").actions(()), None
        while True:
            action, reply = next_action(actions, reply), None
            if not isinstance(action, Ask):
                self._commit(action)
            elif action.request.step > until_step:
                return
            else:
                reply = self._answer(action.request)

    def _answer(self, request):
        arrival = Arrival(Reached(codec.decode(request.data, Leg).until, 1, 1, 0.0, 0.0))
        outcome = SimpleNamespace(data=codec.encode(arrival), energy=0.0)
        state = SimpleNamespace(digest=1)
        return SimpleNamespace(outcome=outcome, vectors=dict.fromkeys(request.vectors, state))

    def _commit(self, commit):
        entry, steps = self.entry, self.entry.steps
        entry.data = commit.advance.data
        if commit.advance.vectors:
            entry.saved = commit.advance.vectors["psi"]
        if commit.is_step:  # An entry holds only the rows since the last full page.
            row = SimpleNamespace(step=steps.length + 1, seconds=self._stretch_s)
            steps.recent = (*steps.recent[: steps.length % 64], row)
            steps.length += 1


def test_a_stretch_of_an_hour_is_saved_before_the_next_begins():
    evolution = ScriptedEvolution(3600.0)
    evolution.run_on_new_ranks(1)
    assert evolution.entry.saved


def test_the_work_before_a_restart_counts_towards_a_save():
    undisturbed, restarted = ScriptedEvolution(0.5), ScriptedEvolution(0.5)
    undisturbed.run_on_new_ranks(180)
    assert undisturbed.entry.saved
    for step in 90, 180:
        restarted.run_on_new_ranks(step)
    assert restarted.entry.saved


def test_short_stretches_are_saved_about_once_a_minute():
    evolution = ScriptedEvolution(1.0)
    evolution.run_on_new_ranks(59)
    assert not evolution.entry.saved
    evolution = ScriptedEvolution(1.0)
    evolution.run_on_new_ranks(150)
    assert evolution.entry.saved.step == 122
