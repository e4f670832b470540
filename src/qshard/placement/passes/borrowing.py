"""The bytes and the memory of a pass that works on whole panels of one side of a sector."""

from collections.abc import Iterator
from math import comb
from typing import Protocol

from qshard.kernels.sector.molecular.pair_products import PANEL_ROW
from qshard.placement.passes.row import PassSetting, Site
from qshard.placement.routes import Routes, Transmission
from qshard.placement.streaming import Borrowing, Results, borrowed_panels, local_panels
from qshard.state.ownership import Ownership
from qshard.state.strings import order_of


class OnOneSide(Protocol):
    @property
    def on_rows(self) -> bool: ...


def streamed_bits(own: OnOneSide, ownership: Ownership) -> int:
    """The global bits of its side. A panel has a piece from each value of them."""
    stored = ownership.sector
    assert stored
    bits = stored.global_row_bits if own.on_rows else stored.global_column_bits
    return bits if ownership.ranks > 1 else 0


def _panels(own: OnOneSide, ownership: Ownership) -> list[Borrowing]:
    assert ownership.sector
    counts = sorted({pair[not own.on_rows] for pair in ownership.sector.counts})
    return [borrowed_panels(ownership, own.on_rows, electrons) for electrons in counts]


def panels_sent(own: OnOneSide, site: Site, routes: Routes) -> Iterator[Transmission]:
    if streamed_bits(own, site.ownership):
        for panels in _panels(own, site.ownership):
            yield panels.transmission(routes, site.phase.vectors)


def panel_scratch(
    own: OnOneSide, setting: PassSetting, batch: int = 1, is_halved: bool = False
) -> int:
    every = [
        panels._replace(batch=batch, is_halved=is_halved)
        for panels in _panels(own, setting.ownership)
    ]
    if streamed_bits(own, setting.ownership):
        return max(panels.buffer_doubles(Results.APART) for panels in every)
    panel = max(panels.item_doubles for panels in every)
    return 2 * panel * local_panels(setting.threads, panel)


def panel_scratch_by_rank(own: OnOneSide, setting: PassSetting) -> list[int]:
    """Panels are dealt out from rank 0 on. If they are few, the last ranks only lend pieces."""
    ownership, most = setting.ownership, panel_scratch(own, setting)
    doubles, stored = [most] * ownership.ranks, ownership.sector
    assert stored
    if streamed_bits(own, ownership) and not ownership.cores:
        order, lanes = order_of(stored.labels), PANEL_ROW // stored.planes
        # Labels of unequal sizes may take more panels than their mean does.
        holders = min(order, 2) * max(panels.items for panels in _panels(own, ownership))
        for rank in range(holders, ownership.ranks):
            sides = (
                (comb(stored.row_bits, k.row_ones), comb(stored.column_bits, k.column_ones))
                for k in ownership.matrices_of(rank)
            )
            rows = sum(k[not own.on_rows] * -(-k[own.on_rows] // (order * lanes)) for k in sides)
            doubles[rank] = Results.APART.parts * PANEL_ROW * rows
    return doubles
