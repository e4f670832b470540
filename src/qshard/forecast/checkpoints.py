"""Forecasts when a checkpoint pays, and what a step then takes among silent losses."""

import math

_DISK_BYTES_PER_S = 5e8
_FIXED_SAVE_S = 0.2
"""The leader's round trips, and the syncs of the files."""
_LARGEST_EXPONENT = 700.0


def save_seconds(machine_bytes: float, link_bytes_per_s: float) -> float:
    """Forecast one save. A machine writes its vectors, sends them, and writes its partner's."""
    return _FIXED_SAVE_S + machine_bytes * (2 / _DISK_BYTES_PER_S + 1 / link_bytes_per_s)


def best_interval_s(save_s: float, losses_per_s: float) -> float:
    """Return Young's interval, which is the best between the saves of work that never ends."""
    return math.sqrt(2 * save_s / losses_per_s) if losses_per_s else math.inf


def checkpoints_per_step(step_s: float, save_s: float, losses_per_s: float) -> int:
    """Choose how many evenly spaced checkpoints make the step shortest on average."""
    parts = int(step_s / best_interval_s(save_s, losses_per_s))
    counts = range(max(parts - 1, 0), parts + 2)
    return min(counts, key=lambda count: expected_step_s(step_s, save_s, losses_per_s, count))


def expected_step_s(
    step_s: float, save_s: float, losses_per_s: float, checkpoints: int, restart_s: float = 0.0
) -> float:
    """Work out the mean time of a step, if each loss costs a restart and the work since a save."""
    if not losses_per_s:
        return step_s + checkpoints * save_s

    def until_done_s(work_s: float) -> float:
        losses = math.expm1(min(losses_per_s * work_s, _LARGEST_EXPONENT))
        return losses * (1 / losses_per_s + restart_s)

    part_s = step_s / (checkpoints + 1)
    return checkpoints * until_done_s(part_s + save_s) + until_done_s(part_s)


def is_save_due(unsaved_s: float, left_s: float | None, save_s: float, losses_per_s: float) -> bool:
    """Tell whether to save now, with `left_s` of the step to go if that is known."""
    if left_s is None:
        return unsaved_s >= best_interval_s(save_s, losses_per_s)
    checkpoints = checkpoints_per_step(unsaved_s + left_s, save_s, losses_per_s)
    return (
        checkpoints > 0
        and unsaved_s >= left_s / checkpoints
        and (losses_per_s * left_s * unsaved_s > save_s)
    )
