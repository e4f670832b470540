"""Ranks that share a bound sweep get their own schedules of panels."""

import numpy as np

from qshard.sweeps.sector.molecular.panels import PanelDealer
from tests.sweeps.rotated.test_shards import ShardedCase


def test_a_schedule_is_the_same_if_another_rank_makes_its_own_meanwhile(monkeypatch):
    dealer = PanelDealer(ShardedCase("complex").random_binding(2, 3), True, 3)
    alone = dealer.schedule(0, 1)

    def let_another_rank_in(*arguments):
        monkeypatch.undo()
        dealer.schedule(1, 1)
        return dealer._panels(*arguments)

    monkeypatch.setattr(dealer, "_panels", let_another_rank_in)
    np.testing.assert_equal(dealer.schedule(0, 1), alone)
