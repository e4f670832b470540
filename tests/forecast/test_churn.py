"""What `plan` says of machines that come and go."""

import math
import random

import numpy as np
import pytest
from msgspec.structs import replace

from qshard.cli.losses import LossOptions
from qshard.cli.planning import HardwareOptions, plan
from qshard.errors import InputError
from qshard.forecast.churn import forecast_churn
from qshard.forecast.hardware import Hardware

STEP_S = 29
NAMESPACES = Hardware(network_bytes_per_s=1.5e6, notice_s=10)
"""The machines of the measurements in journal/handover.md."""


def churn_of(step_s=STEP_S, **changes):
    return forecast_churn(step_s, 1 << 20, 2, replace(NAMESPACES, **changes))


@pytest.mark.parametrize(
    ("losses", "measured"),
    [
        ({"losses_per_hour": 3600 / STEP_S}, 0.93),
        ({"losses_per_hour": 3600 / STEP_S, "burst": 3}, 0.93),
        ({"losses_per_hour": 1200 / STEP_S, "notice_s": 0}, 0.78),
    ],
)
def test_useful_time_is_near_the_measured(losses, measured):
    assert STEP_S / churn_of(**losses).committed_s == pytest.approx(measured, abs=0.04)


def test_a_notice_that_is_too_short_is_as_good_as_none():
    needed_s, failing = churn_of().notice_needed_s, churn_of(failures_per_day=2400)
    assert churn_of(losses_per_hour=100, notice_s=0.9 * needed_s) == pytest.approx(failing)
    assert churn_of(losses_per_hour=100, notice_s=needed_s).committed_s < 0.7 * failing.committed_s


def test_checkpoints_are_saved_only_against_losses_without_notice():
    assert churn_of(600, losses_per_hour=6).checkpoints == 0
    unwarned = churn_of(600, losses_per_hour=6, notice_s=0)
    assert unwarned.checkpoints > 1 and unwarned.committed_s < 0.7 * (math.e - 1) * 600


@pytest.mark.parametrize(("losses_per_hour", "burst"), [(16, 1), (16, 4), (200, 1), (20_000, 1)])
def test_the_spares_serve_99_in_100_random_losses_and_far_fewer_would_not(losses_per_hour, burst):
    spares, rng = churn_of(losses_per_hour=losses_per_hour, burst=burst).spares, random.Random(1)
    times = np.cumsum([rng.expovariate(losses_per_hour / burst / 3600) for _ in range(1_000_000)])
    unreplaced = np.arange(len(times)) - np.searchsorted(times, times - NAMESPACES.replacement_s)
    needed = burst * (unreplaced + 1)
    assert np.mean(needed > spares) < 0.015
    assert np.mean(needed > 0.95 * spares) > 0.01


@pytest.mark.parametrize(
    "wrong",
    [{"burst": 0}, {"notice_s": -1}, {"losses_per_hour": math.nan}, {"replacement_s": math.inf}],
)
def test_impossible_losses_are_refused(wrong):
    with pytest.raises(InputError, match=next(iter(wrong))):
        Hardware(**wrong)


@pytest.mark.parametrize(
    ("given", "said"),
    [
        ({"losses_per_hour": 16, "burst": 2}, "6 machines (--spares 12)"),
        ({"losses_per_hour": 16, "notice": 0}, "each withdrawal loses work"),
        ({"losses_per_hour": 1e12, "notice": 0}, "about 0%"),
    ],
)
def test_the_command_gives_the_advice(tmp_path, capsys, given, said):
    (circuit := tmp_path / "c.qasm").write_text('OPENQASM 2.0;include "qelib1.inc";qreg q[12];h q;')
    machines = HardwareOptions(ranks_per_machine=2, **given)
    plan(circuit, ranks=4, steps=10, loss=LossOptions(), hardware=machines)
    assert said in capsys.readouterr().out


def test_the_notice_covers_the_second_of_two_withdrawals():
    """At 38 qubits it had left after 155 s, where 92 s were forecast for a single machine."""
    one, two = (
        forecast_churn(600, 29 * 1.5e6, 2, replace(NAMESPACES, burst=burst)).notice_needed_s
        for burst in (1, 2)
    )
    assert one == pytest.approx(92, abs=1, rel=0) and 155 <= two < 200
