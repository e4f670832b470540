"""How many ranks go on which machines, or the numbers that say why none can."""

import math
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import suppress
from statistics import fmean
from typing import NamedTuple

from msgspec.structs import replace

from qshard.cluster.protocol.orders import Placed
from qshard.errors import RefusedError
from qshard.forecast.machines import Host, fewest_as_quick, halvings, roomiest_hosts, spread

_LEAST_SAVED_SHARE, _LEAST_SAVED_S = 0.05, 0.5
"""Ranks that were asked for are left idle only to shorten a step by both."""


class Offer(NamedTuple):
    """What one machine has for a job."""

    slots: int
    cores: int
    memory_bytes: int


class Assignment(NamedTuple):
    """A placement that fits some offers."""

    counts: list[int]
    """Ranks for each offer."""
    placed: Placed
    offered: int
    """How many ranks could have run. A small state uses fewer."""
    threads: int
    """The most for a rank, for which memory is allowed."""
    is_enough: bool = False
    """Whether more could have run, and by the forecast would not have shortened a step."""
    rival: Placed | None = None
    """On more ranks, which would be slower, or on fewer than were asked for, which are quicker."""


async def assign(
    offers: Sequence[Offer],
    wanted: int,
    least: int,
    threads: int | None,
    place: Callable[[int, int, tuple[Host, ...], int], Awaitable[Placed]],
    deal: Callable[[Sequence[int], int], list[int]] = spread,
) -> Assignment:
    """Find the most ranks up to `wanted` that fit. `place` takes the fields of `orders.Place`.

    The quickest placement for equal machines comes first, and then one for the offers' memory.
    """
    slots = [offer.slots for offer in offers]
    ranks = min(wanted, sum(slots))
    if ranks < least:
        raise RefusedError(
            f"refused: {sum(slots)} healthy rank slots on {len(offers)} machines, and at least "
            f"{least} {'is' if least == 1 else 'are'} needed. "
            + ("Start more nodes" if least == 1 else "Start more nodes, or lower --min-ranks")
        )
    memory_bytes = sum(offer.memory_bytes for offer in offers)
    refusal = None
    while ranks >= least:
        counts = deal([offer.slots for offer in offers], ranks)
        shares = zip(offers, counts, strict=True)
        most_threads = threads or max(max(1, each.cores // n) for each, n in shares if n)
        placed = await place(ranks, most_threads, (), math.gcd(*counts))
        room = [room_on(offer, placed) for offer in offers]
        if sum(room) < placed.ranks <= sum(slots) and placed.state_bytes <= memory_bytes:
            sizes = [offer._replace(slots=own) for offer, own in zip(offers, slots, strict=True)]
            hosts = roomiest_hosts(sizes, placed.ranks, threads)
            counts = [hosts[index].ranks if index in hosts else 0 for index in range(len(offers))]
            placed = await place(ranks, most_threads, tuple(hosts.values()), math.gcd(*counts))
            if _hold([offers[index] for index in hosts], placed):
                return Assignment(counts, placed, ranks, most_threads)
            placed = replace(placed, shares=())
            room = [room_on(offer, placed) for offer in offers]
        if sum(room) >= placed.ranks:
            return Assignment(deal(room, placed.ranks), placed, ranks, most_threads)
        refusal = refusal or _no_room(offers, placed, sum(room), least)
        if placed.state_bytes > memory_bytes:
            break
        fewer = _without_smallest(offers, slots)
        ranks, slots = max(sum(room), min(ranks, sum(fewer)) if fewer != slots else 0), fewer
    assert refusal
    raise refusal


async def fewest_that_help(
    most: Assignment, least: int, assign_up_to: Callable[[int], Awaitable[Assignment]]
) -> Assignment:
    """Halve the ranks while they fit. On a slow network two may be worse than both one and four."""
    options = {most.placed.ranks: most}
    with suppress(RefusedError):
        for ranks in halvings(most.placed.ranks, least):
            fewer = await assign_up_to(ranks)
            options[ranks] = fewer._replace(offered=most.offered, is_enough=True)
    return options[fewest_as_quick({k: each.placed.seconds for k, each in options.items()})]


async def without_harmful_ranks(
    most: Assignment, fewer: Iterable[int], assign_up_to: Callable[[int], Awaitable[Assignment]]
) -> Assignment:
    """Take one of the `fewer` numbers of ranks instead, if a step is clearly shorter on it."""
    best = most
    with suppress(RefusedError):
        for ranks in fewer:
            best = min(best, await assign_up_to(ranks), key=lambda found: found.placed.seconds)
    saved_s = most.placed.seconds - best.placed.seconds
    if saved_s < max(_LEAST_SAVED_S, _LEAST_SAVED_SHARE * most.placed.seconds):
        return most
    return best._replace(offered=most.offered, is_enough=True, rival=most.placed)


def _hold(offers: Sequence[Offer], placed: Placed) -> bool:
    """Tell whether the placement has a share for each of these offers that fits it."""
    pairs = zip(placed.shares, offers, strict=True)
    return bool(placed.shares) and all(
        share.memory_bytes <= offer.memory_bytes for share, offer in pairs
    )


def _without_smallest(offers: Sequence[Offer], slots: Sequence[int]) -> list[int]:
    """Strike out the slots of machines that may be too small for even one shard."""
    pairs = list(zip(offers, slots, strict=True))
    least_bytes = fmean(offer.memory_bytes for offer, count in pairs if count) / 2
    return [count if offer.memory_bytes >= least_bytes else 0 for offer, count in pairs]


def room_on(offer: Offer, placed: Placed) -> int:
    return max(
        0, min(offer.slots, (offer.memory_bytes - placed.machine_bytes) // placed.rank_bytes)
    )


def _no_room(offers: Sequence[Offer], placed: Placed, room: int, least: int) -> RefusedError:
    memory = [offer.memory_bytes for offer in offers]
    has = f"The one healthy machine has {_size(memory[0])} free"
    if len(offers) > 1:
        has = (
            f"The {len(offers)} healthy machines have {_size(sum(memory))} free "
            f"({_size(min(memory))} to {_size(max(memory))} each)"
        )
    return RefusedError(
        f"refused: not enough memory. The state vectors take {_size(placed.state_bytes)}. On "
        f"{placed.ranks} ranks each needs {_size(placed.rank_bytes)}, and each machine "
        f"{_size(placed.machine_bytes)} more. {has}, which holds {room} such ranks. "
        f"Add machines or memory{', or lower --min-ranks' if least > 1 else ''}"
    )


def _size(size_bytes: int) -> str:
    if size_bytes < 1 << 30:
        return f"{size_bytes / (1 << 20):,.1f} MiB"
    return f"{size_bytes / (1 << 30):,.2f} GiB"
