"""The rule for saving checkpoints agrees with steps that are struck at random."""

import random

import pytest

from qshard.forecast.checkpoints import checkpoints_per_step, expected_step_s, is_save_due


def mean_step_s(step_s, save_s, losses_per_s, restart_s, steps=400):
    rng, elapsed_s = random.Random(1), 0
    for _ in range(steps):
        saved_s = done_s = 0
        while done_s < step_s:
            saves = is_save_due(done_s - saved_s, step_s - done_s, save_s, losses_per_s)
            needed_s, until_loss_s = save_s if saves else 1, rng.expovariate(losses_per_s)
            elapsed_s += min(needed_s, until_loss_s)
            if until_loss_s < needed_s:
                done_s, elapsed_s = saved_s, elapsed_s + restart_s
            elif saves:
                saved_s = done_s
            else:
                done_s += 1
    return elapsed_s / steps


def test_the_rule_gives_the_forecast_time():
    checkpoints = checkpoints_per_step(180, 8, 1 / 180)
    times = [expected_step_s(180, 8, 1 / 180, count, 20) for count in range(12)]
    assert times[checkpoints] == min(times) < 0.8 * times[0]
    assert mean_step_s(180, 8, 1 / 180, 20) == pytest.approx(times[checkpoints], rel=0.05)


@pytest.mark.parametrize("losses_per_s", [0, 1 / 7200])
def test_nothing_is_saved_while_losses_are_rare(losses_per_s):
    assert checkpoints_per_step(60, 10, losses_per_s) == 0
    assert not any(is_save_due(30, left_s, 10, losses_per_s) for left_s in (None, 0, 30))
