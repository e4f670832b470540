"""Dealing items out to ranks, so that the one that is fullest for its weight is least full."""

import heapq
from collections import defaultdict
from collections.abc import Sequence

import numpy as np

_EVEN_ENOUGH = 1.005
_LEAST_RELIEF = 1 - 1e-9
"""A trade must gain more than rounding could."""
_TRADES_A_RANK = 2


def in_turns(items: int, weights: Sequence[float], least: int = 0) -> list[int]:
    """Return the rank for each of so many equal items. Every rank first gets `least` of them."""
    ranks = list(range(len(weights))) * least
    queue = sorted(((least + 1) / weight, rank, least + 1) for rank, weight in enumerate(weights))
    while len(ranks) < items:
        _, rank, count = queue[0]
        ranks.append(rank)
        heapq.heapreplace(queue, ((count + 1) / weights[rank], rank, count + 1))
    return ranks


def largest_first(costs: Sequence[float], weights: Sequence[float]) -> list[int]:
    """Return each item's rank by Graham's LPT rule. No rank is left without one."""
    queues: dict[float, list[tuple[float, int]]] = defaultdict(list)
    for rank, weight in enumerate(weights):
        queues[weight].append((0.0, rank))
    owners, empty = [0] * len(costs), len(weights)
    for dealt, item in enumerate(sorted(range(len(costs)), key=lambda item: -costs[item])):
        has_surplus = len(costs) - dealt > empty
        _, weight = min(
            ((queue[0][0] + costs[item]) / weight, weight)
            for weight, queue in queues.items()
            if has_surplus or not queue[0][0]
        )
        load, owners[item] = queues[weight][0]
        empty -= not load
        heapq.heapreplace(queues[weight], (load + costs[item], owners[item]))
    return owners


def balanced(costs: Sequence[float], weights: Sequence[float]) -> list[int]:
    """Return each item's rank. After `largest_first`, the fullest rank trades for smaller items."""
    owners = np.array(largest_first(costs, weights))
    sizes, capacities = np.array(costs, float), np.array(weights, float)
    goal = _EVEN_ENOUGH * sum(costs) / sum(weights)
    best, least = owners.copy(), np.inf
    for _ in range(1 + _TRADES_A_RANK * len(weights)):
        loads = np.bincount(owners, sizes)
        fullest = int((loads / capacities).argmax())
        most = loads[fullest] / capacities[fullest]
        if most < _LEAST_RELIEF * least:
            best, least = owners.copy(), most
        own = np.flatnonzero(owners == fullest)
        own = own[np.unique(sizes[own], return_index=True)[1]]
        moved = sizes[own, None] - sizes
        relieved = (loads[fullest] - moved) / capacities[fullest]
        after = np.maximum(relieved, (loads[owners] + moved) / capacities[owners])
        if most <= goal or after.min() >= _LEAST_RELIEF * most:
            break
        given, taken = divmod(int(after.argmin()), len(sizes))
        owners[own[given]], owners[taken] = owners[taken], fullest
    return list(best.tolist())


def fullest_load(costs: Sequence[float], owners: Sequence[int], weights: Sequence[float]) -> float:
    """Return the largest of the ranks' loads, each over its weight."""
    return float((np.bincount(owners, costs) / np.array(weights)).max())
