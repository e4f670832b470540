"""The rates of forecasts and placements. They change no plan, and so no bit of a result."""

from qshard.placement.planned_rates import PLANNED_RATES

_CALIBRATED: dict[str, float] = {
    "band trips": 0.36,
    "sector shuffles": 0.92,
    "sector shear trips": 0.78,
    "sector shears": 0.095,
    "sector adjoint shears": 0.19,
    "sector product trips": 0.93,
    "sector strip trips": 0.48,
    "sector strip turns": 0.38,
    "sector strip permutations": 0.32,
    "sector direct turns": 4.3,
    "same spin trips": 7.4,
    "rotated ends": 0.71,
    "rotated trips": 1.5,
    "rotated layers": 0.2,
    "rotated members": 0.13,
    "rotated products": 0.024,
    "rotated own products": 0.046,
}
"""The rates that differ from the planner's. `python -m benchmarks.calibrate --write` fits them."""

NANOSECONDS = PLANNED_RATES | _CALIBRATED
