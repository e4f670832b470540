"""Moves 8 columns of all bands to a panel of row strings, and back."""

from qshard.arrays import Ints
from qshard.kernels.rotated.addresses import LINE, prefetch_at
from qshard.kernels.rotated.balance import bits_of_panel
from qshard.kernels.rotated.panels import clear, move
from qshard.kernels.rotated.squares import square_from_panel, square_to_memory, square_to_panel
from qshard.kernels.vector import LANES
from qshard.numerics.jit import inlined

_BANDS_AHEAD = 8


@inlined
def prefetch_square(bands: Ints, band: int, first: int) -> None:
    square = bands[min(band + _BANDS_AHEAD, len(bands) - 1)] + LINE * first
    for column in range(LANES):
        prefetch_at(square + LINE * column)


@inlined
def load_columns(bands: Ints, first: int, width: int, panel: int, entries: int, spare: int) -> None:
    """Fill the panel from column `first` on. Lanes beyond the width are zeros."""
    live = min(LANES, width - first)
    clear(spare, LANES)
    for band in range(len(bands)):
        prefetch_square(bands, band, first)
        square = bands[band] + LINE * first
        if live < LANES:
            move(square, spare, live)
            square = spare
        square_to_panel(square, panel, entries + 4 * LANES * band)


@inlined
def _store_square(
    bands: Ints, band: int, first: int, panel: int, entries: int, skips_caches: bool
) -> None:
    square = bands[band] + LINE * first
    if skips_caches and square % LINE == 0:
        square_to_memory(square, panel, entries)
    else:
        prefetch_square(bands, band, first)
        square_from_panel(square, panel, entries)


@inlined
def store_columns(
    bands: Ints, first: int, width: int, panel: int, entries: int, spare: int, skips_caches: bool
) -> int:
    """Undo `load_columns`, and return the balance of the lanes that are left out."""
    live, balance = min(LANES, width - first), 0
    for band in range(len(bands)):
        own = entries + 4 * LANES * band
        if live == LANES:
            _store_square(bands, band, first, panel, own, skips_caches)
        else:
            square_from_panel(spare, panel, own)
            move(spare, bands[band] + LINE * first, live)
            balance -= bits_of_panel(spare + LINE * live, LANES - live)
    return balance


@inlined
def exchange_columns(
    bands: Ints, first: int, following: int, panel: int, entries: int, skips_caches: bool
) -> None:
    """Store the panel and load the following columns, in one visit to each page of memory."""
    for band in range(len(bands)):
        own = entries + 4 * LANES * band
        prefetch_square(bands, band, following)
        _store_square(bands, band, first, panel, own, skips_caches)
        square_to_panel(bands[band] + LINE * following, panel, own)
