"""Moves 8 columns of all bands to a panel of row strings, and back."""

from qshard.kernels.rotated.addresses import LINE, prefetch_at, word_at
from qshard.kernels.rotated.balance import bits_of_panel
from qshard.kernels.rotated.panels import clear, move
from qshard.kernels.rotated.squares import square_from_panel, square_to_panel
from qshard.kernels.vector import LANES
from qshard.numerics.jit import inlined

_BANDS_AHEAD = 8


@inlined
def _prefetch_square(bands: int, band: int, count: int, first: int) -> None:
    square = word_at(bands, min(band + _BANDS_AHEAD, count - 1)) + LINE * first
    for column in range(LANES):
        prefetch_at(square + LINE * column)


@inlined
def load_columns(
    bands: int, count: int, first: int, width: int, panel: int, entries: int, spare: int
) -> None:
    """Fill the panel from column `first` on. Lanes beyond the width are zeros."""
    live = min(LANES, width - first)
    clear(spare, LANES)
    for band in range(count):
        _prefetch_square(bands, band, count, first)
        square = word_at(bands, band) + LINE * first
        if live < LANES:
            move(square, spare, live)
            square = spare
        square_to_panel(square, panel, entries + 4 * LANES * band)


@inlined
def store_columns(
    bands: int, count: int, first: int, width: int, panel: int, entries: int, spare: int
) -> int:
    """Undo `load_columns`, and return the balance of the lanes that are left out."""
    live, balance = min(LANES, width - first), 0
    for band in range(count):
        _prefetch_square(bands, band, count, first)
        square = word_at(bands, band) + LINE * first
        square_from_panel(spare if live < LANES else square, panel, entries + 4 * LANES * band)
        if live < LANES:
            move(spare, square, live)
            balance -= bits_of_panel(spare + LINE * live, LANES - live)
    return balance
