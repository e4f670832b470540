"""A row for each kind of pass that a plan can hold.

No other module tests a pass's type. It asks the pass's row, or calls a method of `Pass`.
"""

from typing import Any

from qshard.placement.passes import (
    dropping,
    full_gates,
    full_operators,
    lent,
    rotated_full,
    sector_gates,
    sector_operators,
    sector_rotated,
    sector_strips,
)
from qshard.placement.passes.late_terms import late_terms_row
from qshard.placement.passes.row import Row
from qshard.state.layout import Pass

TABLE: dict[type[Pass], Row[Any]] = {
    row.kind: row
    for family in (
        full_gates,
        dropping,
        full_operators,
        rotated_full,
        lent,
        sector_gates,
        sector_operators,
        sector_rotated,
        sector_strips,
    )
    for row in family.ROWS
}


def row_of(each: Pass) -> Row[Any]:
    """Return the row of the pass's exact type. A subclass does not inherit one."""
    if (kind := type(each)) not in TABLE:
        raise TypeError(f"{kind.__name__} has no row in the table of passes")
    return TABLE[kind]


TABLE |= {row.kind: row for row in [late_terms_row(row_of)]}
