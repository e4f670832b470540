"""The compiled inner loops of the search: what one stage can run, and which axes to make global.

A gate that flips a global axis *crosses*, and takes a direct exchange. Prices are in vectors sent.
Each is the mean of all ranks' bytes and of the busiest link's, as in `placement.cost`.
"""

from qshard.arrays import Floats, Ints
from qshard.kernels.bits import bit_count, trailing_zeros
from qshard.numerics.jit import entry, inlined, kernel

BEFORE, UNBROKEN, KEPT, ROWS, ALLOWED, MOST_DIRECT, TOP, RULE_WORDS = range(8)
"""A rule's masks: the last stage's global axes, the constraints that hold before this stage and
those that it keeps, the row axes, and the axes that may be global. TOP is changed by a climb."""
RATE, DEAREST, REMAP_PRICE, DIRECT_PRICE, GATE_PRICE, SHARES = range(6)
"""A rule's numbers: the weight of gates that is worth one vector, and the most that one direct
exchange may send. Then fixed prices, and for each constraint the share of states that meet it."""
PRICE, WEIGHT, LIVE = range(3)
MOST_DIRECTS = 62

_HORIZON = 200
"""A scan ends after this many gates in a row that cannot run, and an eighth of those that ran."""
_BLOCKED = -1
_Graph = tuple[Ints, Ints, Ints, Ints, Floats, Floats]
"""A `GateGraph`'s starts, edges, flips, breaks, weights and touched shares."""
_GRAPH = "Tuple((i8[::1], i8[::1], i8[::1], i8[::1], f8[::1], f8[::1]))"


@inlined
def _share(prices: Floats, constraints: int) -> float:
    share = 1.0
    while constraints:
        share *= prices[SHARES + trailing_zeros(constraints)]
        constraints &= constraints - 1
    return share


@inlined
def _remap_price(rule: Ints, prices: Floats, top: int) -> float:
    """Unflipped axes that are global, before or after, crowd the state onto few ranks."""
    before, unbroken = rule[BEFORE], rule[UNBROKEN]
    if not before or top == before:
        return 0.0
    crowded = max(_share(prices, unbroken & ~before), _share(prices, unbroken & ~top))
    moved = 1 - 1 / (1 << bit_count(top & ~before))
    price: float = prices[REMAP_PRICE] + moved * (_share(prices, unbroken) + crowded) / 2
    return price


@inlined
def _direct_volume(touched: float, crossing: int) -> float:
    """Estimate what a direct exchange sends.

    If a gate flips t global axes, one rank in 2^(t - 1) does all the sending.
    """
    volume: float = (touched + min(1.0, touched * (1 << (bit_count(crossing) - 1)))) / 2
    return volume


@kernel
def _scan(
    graph: _Graph, pending: Ints, rule: Ints, prices: Floats, top: int, waits: Ints, gains: Floats
) -> tuple[float, int, int]:
    """Run what can run, with direct exchanges for the first gates that cross cheaply enough.

    Each gate's `waits` gets a bit for each of those that it needs. Returns the best gain from
    taking the first n of them, that n, and the number of gates looked at.
    """
    starts, edges, flips, _, weights, touched = graph
    kept, direct = _share(prices, rule[KEPT]), 0
    gains[0], misses, seen, ran = 0.0, 0, 0, 0
    while seen < len(pending) and misses <= _HORIZON + (ran >> 3):
        gate, wait = pending[seen], 0
        for edge in range(starts[gate], starts[gate + 1]):
            wait |= waits[edges[edge]]
            if wait == _BLOCKED:
                break
        if wait != _BLOCKED and flips[gate] & top:
            volume = _direct_volume(touched[gate], flips[gate] & top)
            if volume <= prices[DEAREST] and direct < rule[MOST_DIRECT]:
                wait, direct = wait | (1 << direct), direct + 1
                gains[direct] = -prices[RATE] * (prices[DIRECT_PRICE] + kept * volume)
            else:
                wait = _BLOCKED
        waits[gate], seen, misses = wait, seen + 1, misses + 1
        if wait != _BLOCKED:
            level = direct
            while level and not (wait >> (level - 1)) & 1:
                level -= 1
            gains[level] += weights[gate]
            misses, ran = 0, ran + 1
    if ran == len(pending) and not rule[KEPT]:
        gains[direct] += prices[RATE]  # The last stage needs no further remap.
    best, taken, total = gains[0], 0, gains[0]
    for level in range(1, direct + 1):
        total += gains[level]
        if total > best:
            best, taken = total, level
    return best, taken, seen


@entry(f"i8({_GRAPH}, i8[::1], i8[::1], f8[::1], i8[::1], f8[::1])")
def climb(
    graph: _Graph, pending: Ints, rule: Ints, prices: Floats, waits: Ints, gains: Floats
) -> int:
    """Replace one global axis at a time, for as long as that pays. Returns the gates looked at."""
    top, best, work = rule[TOP], -1e30, 0
    untried = top
    while untried:
        leaving = untried & -untried
        rest, side = top ^ leaving, rule[ROWS] if leaving & rule[ROWS] else ~rule[ROWS]
        choices, untried = (rule[ALLOWED] & side & ~top) | leaving, untried ^ leaving
        while choices:
            trial = rest | (choices & -choices)
            choices &= choices - 1
            gain, _, seen = _scan(graph, pending, rule, prices, trial, waits, gains)
            score, work = gain - prices[RATE] * _remap_price(rule, prices, trial), work + seen
            if gain > 0 and score > best:
                best, top, untried = score, trial, untried if trial == top else rest
    rule[TOP] = top
    return work


@kernel
def _worthwhile(
    graph: _Graph, gates: Ints, rule: Ints, prices: Floats, waits: Ints, taken: int
) -> int:
    """Set a bit for each of the first direct exchanges that enough gates wait for."""
    _, _, flips, _, weights, touched = graph
    chosen, kept = (1 << taken) - 1, _share(prices, rule[KEPT])
    for level in range(taken - 1, -1, -1):
        worth = 0.0
        for gate in gates:
            if waits[gate] & (~chosen | 1 << level) == 1 << level:
                worth += weights[gate]
                if flips[gate] & rule[TOP]:
                    volume = _direct_volume(touched[gate], flips[gate] & rule[TOP])
                    worth -= prices[RATE] * (prices[DIRECT_PRICE] + kept * volume)
        if worth <= 0:
            chosen ^= 1 << level
    return chosen


@entry(f"UniTuple(i8, 3)({_GRAPH}, i8[::1], i8[::1], f8[::1], i8[::1], f8[::1], i8[::1])")
def run_stage(
    graph: _Graph, pending: Ints, rule: Ints, prices: Floats, waits: Ints, found: Floats, ran: Ints
) -> tuple[int, int, int]:
    """List the stage's gates in `ran`. Returns their number, a hash, and the unbroken constraints.

    `found` gets its price, its weight, and the share of the state that is reached after it.
    """
    _, _, flips, breaks, weights, touched = graph
    top, unbroken, chosen = rule[TOP], rule[UNBROKEN], 0
    _, taken, seen = _scan(graph, pending, rule, prices, top, waits, found)
    for gate in pending[:seen]:
        chosen |= waits[gate]
    if seen < len(pending) or rule[KEPT] or chosen >> taken:
        chosen = _worthwhile(graph, pending[:seen], rule, prices, waits, taken)
    price, weight, volume = _remap_price(rule, prices, top), 0.0, 0.0
    count = signature = 0
    for gate in pending[:seen]:
        if waits[gate] & ~chosen:
            continue
        ran[count], count = gate, count + 1
        signature += ((gate * 0x2545F4914F6CDD1D) >> 17) * (gate + 1) + 1
        weight, unbroken = weight + weights[gate], unbroken & ~breaks[gate]
        if flips[gate] & top:
            price += prices[DIRECT_PRICE]
            volume += _direct_volume(touched[gate], flips[gate] & top)
        if unbroken & top:
            idle = _share(prices, unbroken & ~top) - _share(prices, unbroken)
            price += prices[GATE_PRICE] * weights[gate] * idle
    found[LIVE] = _share(prices, unbroken)
    found[PRICE], found[WEIGHT] = price + volume * found[LIVE], weight
    return count, signature, unbroken
