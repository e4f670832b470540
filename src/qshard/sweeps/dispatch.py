"""Binds passes to the sweeps that the table of passes names for them."""

from collections.abc import Sequence
from itertools import groupby
from pkgutil import resolve_name

from qshard.placement.passes.table import TABLE, row_of
from qshard.state.layout import Pass
from qshard.sweeps.binding import Binding
from qshard.sweeps.chain import Chain
from qshard.sweeps.workspace import Sweep

_SWEEPS = {row.sweep: resolve_name(row.sweep) for row in TABLE.values()}
"""Imported now, so that their kernels are loaded before ranks are forked."""


def bind(passes: Sequence[Pass], binding: Binding) -> Sweep:
    """Return one sweep for passes of any kinds, between which no data is moved."""
    sweeps, layout = [], binding.layout
    for row, run in groupby(passes, row_of):
        alike = list(run)
        groups = [alike] if row.shares_sweep else [[single] for single in alike]
        for group in groups:
            taken = group if row.shares_sweep else group[0]
            sweeps.append(_SWEEPS[row.sweep](taken, binding._replace(layout=layout)))
            for member in group:
                layout = member.layout_after(layout)
    return Chain(sweeps)
