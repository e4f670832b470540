"""The row of the pass that zeroes what the gates have not reached."""

from typing import Any

from qshard.arithmetic.gate_passes import DropPass
from qshard.placement.costs import WorkCounts
from qshard.placement.passes.row import Row, Site, sends_nothing, usual_scratch
from qshard.state.layout import conditions_at


def _work(each: DropPass, site: Site) -> WorkCounts:
    reached = site.holdings.reached(conditions_at(each.reached, site.layout))
    yield "moves", site.phase.vectors * reached


ROWS: list[Row[Any]] = [
    Row(
        kind=DropPass,
        sweep="qshard.sweeps.dropping:DropSweep",
        work=_work,
        sent=sends_nothing,
        scratch_doubles=usual_scratch,
        coupled_bits=lambda each, site: 0,
        kernels=(),
    ),
]
