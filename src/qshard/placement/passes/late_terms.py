"""The row of the pass that completes H psi during the adjoint sweep."""

from collections.abc import Callable, Iterable
from typing import Any

from qshard.arithmetic.sector_molecular import LateTermsPass
from qshard.placement.costs import WorkCounts
from qshard.placement.passes.row import PassSetting, Row, Site
from qshard.placement.rotated_scratch import SLICED_ROW_BITS
from qshard.placement.routes import Routes, Transmission
from qshard.state.layout import Pass, mask_of, members_of


def late_terms_row(row_of: Callable[[Pass], Row[Any]]) -> Row[LateTermsPass]:
    """Build it on the row of the pass inside. The Hamiltonian's phase has the same kernels."""

    def work(late: LateTermsPass, site: Site) -> WorkCounts:
        yield "moves", site.holdings.doubles  # It reads lam before and after.
        yield from row_of(late.terms).work(late.terms, site)

    def scratch_doubles(late: LateTermsPass, setting: PassSetting) -> int:
        return row_of(late.terms).scratch_doubles(late.terms, setting)

    def sent(late: LateTermsPass, site: Site, routes: Routes) -> Iterable[Transmission]:
        return row_of(late.terms).sent(late.terms, site, routes)

    def coupled_bits(late: LateTermsPass, site: Site) -> int:
        """Leave only the highest rows, so that a slice is a few ranges of whole rows."""
        lower_rows = members_of(site.holdings.stored.row_mask)[:-SLICED_ROW_BITS]
        return row_of(late.terms).coupled_bits(late.terms, site) | mask_of(lower_rows)

    return Row(
        kind=LateTermsPass,
        sweep="qshard.sweeps.sector.molecular.late_terms:LateTermsSweep",
        work=work,
        sent=sent,
        scratch_doubles=scratch_doubles,
        coupled_bits=coupled_bits,
        kernels=(),
    )
