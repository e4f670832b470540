"""Clusters on the virtual clock, where the order of events is the same in every run."""

from concurrent.futures import Future
from contextlib import contextmanager

import numpy as np

from qshard import QshardError
from qshard.cluster.protocol.options import Options
from qshard.optimizers.settings import OptimizerSettings
from tests.simulation import nodes
from tests.simulation.scenario import _isolated
from tests.simulation.test_cut_off_leader import NO_FAULTS, let_pass
from tests.simulation.users import User, _problem
from tests.simulation.world import World


class SmallScene:
    """One coordinator, and workers with one slot each."""

    def __init__(self, world, folder, workers, step_s):
        self.world = world
        self.cluster = nodes.Cluster(world, str(folder), 1, [0] + [1] * workers, step_s)
        for node in self.cluster.nodes:
            node.boot()

    def begin(self, act):
        """Give a new user's client to `act`. The future gets its result or qshard's error."""
        user, outcome = User(self.cluster, NO_FAULTS, None, [], 0), Future()

        def work():
            try:
                outcome.set_result(act(user.client))
            except QshardError as error:
                outcome.set_exception(error)

        user._process.spawn(work)
        return outcome

    def finish(self, outcome):
        assert self.world.run_until(outcome.done, self.world.now + 600)
        return outcome.result()

    def do(self, act):
        return self.finish(self.begin(act))

    def wait(self, seconds):
        let_pass(self.world, seconds)


def submit(client, run, ranks, steps=10**6, **options):
    given = Options(ranks=ranks, min_ranks=ranks, **options)
    return client.train(run, _problem(1), np.zeros(1), OptimizerSettings(), steps, "never", given)


@contextmanager
def small_scene(folder, workers=2, step_s=0.3):
    with _isolated(world := World(0)):
        scene = SmallScene(world, folder, workers, step_s)
        scene.wait(15)
        yield scene
    assert not world.problems
