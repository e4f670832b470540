"""Runs the steps that work on panels, wherever their amplitudes came from."""

from qshard.arrays import Ints
from qshard.kernels.hamiltonian.totals import TOTALS_DOUBLES
from qshard.kernels.rotated import panels
from qshard.kernels.rotated import tables as at
from qshard.kernels.rotated.addresses import LINE, address_of, double_at, store_at, word_at
from qshard.kernels.rotated.balance import bits_of_panel
from qshard.kernels.rotated.densities import add_to_totals, measure_pairs
from qshard.kernels.rotated.hops import hop
from qshard.kernels.rotated.parity import keep_even
from qshard.kernels.rotated.turns import turn
from qshard.kernels.rotated.weights import weigh_lanes
from qshard.kernels.vector import LANES, splat
from qshard.numerics.exact import LIMBS
from qshard.numerics.jit import inlined

SLOTS_AT = TOTALS_DOUBLES
"""A thread's scratch memory starts with its two exact sums. The slots' addresses follow."""
_SPARE_AT = at.OWN_DOUBLES - at.SPARE_DOUBLES
LOST_AT, MEASURED_AT = _SPARE_AT - 2, _SPARE_AT - 1
"""The addresses of the thread's exact sum of psi's zeroed squares, and of measured sum 0."""
SHARED_AT = _SPARE_AT - 3
"""The address of the first thread's scratch memory, or 0 if no tables are kept there."""


@inlined
def open_scratch(own: Ints) -> None:
    """Clear the sums in a thread's scratch memory, and give X and Y half of the rest each."""
    for word in range(_SPARE_AT):
        own[word] = 0
    own[SLOTS_AT + at.X] = address_of(own) + 8 * at.OWN_DOUBLES
    own[SLOTS_AT + at.Y] = own[SLOTS_AT + at.X] + LINE * ((len(own) - at.OWN_DOUBLES) // 16)


@inlined
def spare_of(own: Ints) -> int:
    return int(address_of(own)) + 8 * _SPARE_AT


@inlined
def table_of(group: int, own: Ints) -> int:
    """Return the address of a hop's table of weights, or 0 if it has none or that does not fit."""
    end = word_at(group, at.TABLE_END)
    if not (own[SHARED_AT] and 0 < end <= own[SLOTS_AT + at.Y] - own[SLOTS_AT + at.X]):
        return 0
    panel = own[SLOTS_AT + word_at(group, at.TABLE_SLOT)] - address_of(own) + own[SHARED_AT]
    return int(panel + word_at(group, at.TABLE_START))


@inlined
def run_panel_step(step: Ints, own: Ints, first_lane: int, piece_starts: int, live: int) -> int:
    """Run one step on the panels that the slots name, and return the balance.

    `first_lane` finds the lanes' strings in the table of a step that weighs them. `piece_starts`
    is an address, and is read only for borrowed panels. So many `live` lanes count for the energy.
    """
    kind, count, table = step[at.KIND], step[at.COUNT], step[at.TABLE]
    weights, detail = step[at.WEIGHTS], step[at.DETAIL]
    source, target = own[SLOTS_AT + step[at.SOURCE]], own[SLOTS_AT + step[at.TARGET]]
    spare, balance = spare_of(own), 0
    if kind == at.HOP:
        tabled = table_of(table, own)
        balance, change = hop(table, source, target, weights, detail, tabled, count, spare)
        if count & at.NOTES_OVERLAP:
            panels.add_each_lane(own[LIMBS:], change, spare, live)
    elif kind == at.TURN:
        balance = turn(target, weights, count, table, detail, spare)
    elif kind == at.WEIGH_LANES:
        weigh_lanes(weights, detail, count, table + 8 * first_lane, spare)
    elif kind == at.MOVE:
        panels.move(source, target, count)
    elif kind == at.CLEAR:
        panels.clear(target, count)
    elif kind == at.DISCARD:
        balance = -bits_of_panel(source, count)
    elif kind == at.GATHER:
        balance = panels.gather(source, target, count, table, detail, piece_starts)
    elif kind == at.SCATTER:
        factor = double_at(weights, 0)
        balance, bits = panels.scatter(source, target, count, table, detail, piece_starts, factor)
        balance -= bits if step[at.SOURCE] == at.Y else 0
    elif kind == at.MEASURE:
        measure_pairs(table, source, target, count, spare + LINE)
        strings, totals = weights + 8 * first_lane if weights else 0, own[MEASURED_AT]
        add_to_totals(own[_SPARE_AT:], count, strings, live, totals + 8 * LIMBS * detail)
    elif kind == at.KEEP_EVEN:
        odd = word_at(piece_starts, -1) if detail else word_at(weights, first_lane // LANES)
        balance, squares = keep_even(target, count, table, odd, detail, piece_starts)
        if step[at.TARGET] == at.PSI:
            store_at(spare + LINE, squares)
            add_to_totals(own[_SPARE_AT:], 1, 0, live, own[LOST_AT])
    elif kind == at.OVERLAP:
        copy = own[SLOTS_AT + table] if table >= 0 else 0
        overlap, bits = panels.overlap(source, target, count, copy)
        balance = -bits if table == at.DISCARDED else 0
        if detail:
            panels.add_each_lane(own, overlap * splat(detail), spare, live)
        if weights:
            panels.add_each_lane(own[LIMBS:], overlap * splat(double_at(weights, 0)), spare, live)
    return balance
