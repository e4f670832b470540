"""The rates of forecasts and placements. They change no plan, and so no bit of a result."""

from qshard.placement.planned_rates import PLANNED_RATES

_CALIBRATED: dict[str, float] = {}
"""The rates that differ from the planner's. `python -m benchmarks.calibrate --write` fits them."""

NANOSECONDS = PLANNED_RATES | _CALIBRATED
