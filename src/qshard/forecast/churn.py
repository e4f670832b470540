"""What lost machines cost a run that has spares, and how many spares it needs."""

import math
from statistics import NormalDist
from typing import NamedTuple

from qshard.forecast.checkpoints import checkpoints_per_step, expected_step_s, save_seconds
from qshard.forecast.hardware import Hardware

_RECOVERY_S = 13.0
"""To give up a silent machine, and launch the ranks again."""
_LAUNCH_S, _PROOF_STEPS = 1.0, 1.0
"""Between two steps, new ranks are launched, and prove themselves by repeating the last."""
_SHORTEST_MOVED_STEP_S = 2.0
_SPARE_START_S, _NODE_END_S = 3.0, 2.0
_FIXED_PAUSE_S = 0.1
_LIVE_SHARE = 0.8
"""Of the vectors, over a step. The forward sweep needs only one."""
_SHORTAGE_RISK = 0.01
"""The share of losses that may find no spare."""
_LARGE_MEAN = 500
_FOR_EVER_S = 1e50
"""Keeps a hopeless forecast finite."""


class Churn(NamedTuple):
    """A step on machines that come and go."""

    committed_s: float
    """The mean time from one commit to the next."""
    spares: int
    checkpoints: int
    """How many are saved in a step."""
    notice_needed_s: float
    """With less, a withdrawal costs as much as a failure."""


def forecast_churn(step_s: float, vector_bytes: float, vectors: int, hardware: Hardware) -> Churn:
    """Model losses at random times. `vector_bytes` is one machine's part of one vector."""
    link_bytes_per_s, machine_bytes = hardware.network_bytes_per_s, vectors * vector_bytes
    transfer_s = machine_bytes / link_bytes_per_s
    if step_s < _SHORTEST_MOVED_STEP_S:
        leaving_s, pause_s = step_s, _LAUNCH_S + _PROOF_STEPS * step_s
    else:
        remap_s = min(vector_bytes / link_bytes_per_s, step_s)
        # A spare that is ready too late for a burst's first pause must wait for the next.
        leaving_s = _SPARE_START_S + min(hardware.burst, 2) * (remap_s + transfer_s)
        pause_s = _FIXED_PAUSE_S + _LIVE_SHARE * transfer_s
    notice_needed_s = leaving_s + _NODE_END_S

    withdrawals_per_s = hardware.losses_per_hour / 3600
    bursts_per_s, failures_per_s = (
        withdrawals_per_s / hardware.burst,
        hardware.failures_per_day / 86400,
    )
    if hardware.notice_s >= notice_needed_s:
        # The spares of one burst are not ready together, so each may need a pause of its own.
        unwarned_per_s, stretch = failures_per_s, 1 + withdrawals_per_s * pause_s
    else:
        unwarned_per_s, stretch = failures_per_s + bursts_per_s, 1.0

    work_s, save_s = stretch * step_s, save_seconds(machine_bytes, link_bytes_per_s)
    checkpoints = checkpoints_per_step(work_s, save_s, unwarned_per_s)
    restart_s = _RECOVERY_S + (transfer_s if checkpoints else 0.0)
    committed_s = expected_step_s(work_s, save_s, unwarned_per_s, checkpoints, restart_s)
    spares = 0
    if events_per_s := bursts_per_s + failures_per_s:
        unreplaced = _poisson_quantile(events_per_s * hardware.replacement_s, 1 - _SHORTAGE_RISK)
        spares = (hardware.burst if bursts_per_s else 1) * (unreplaced + 1)
    return Churn(min(committed_s, _FOR_EVER_S), spares, checkpoints, notice_needed_s)


def _poisson_quantile(mean: float, share: float) -> int:
    if mean > _LARGE_MEAN:
        return math.ceil(NormalDist(mean, math.sqrt(mean)).inv_cdf(share))
    count = 0
    covered = probability = math.exp(-mean)
    while covered < share:
        count += 1
        probability *= mean / count
        covered += probability
    return count
