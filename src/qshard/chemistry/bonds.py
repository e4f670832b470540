"""The bonds of a lattice, from a grid or from a list, and the simple spin patterns on them."""

import math
from collections.abc import Iterable, Mapping
from itertools import combinations, product
from os import PathLike
from typing import Any, TypeAlias

import numpy as np

from qshard.errors import InputError
from qshard.model.numbers import real_number, whole_number
from qshard.model.pauli import MAX_QUBITS

Bond: TypeAlias = tuple[int, int]
"""Two sites, the lower first."""
BondStrengths: TypeAlias = dict[Bond, float]
BondsLike: TypeAlias = Iterable[Iterable[Any]] | Mapping[Any, Any]
"""Rows (p, q) or (p, q, strength), a mapping {(p, q): strength}, or a NetworkX graph's `edges`."""

_LEAST_GAIN = 1e-9
"""As a share of the strongest coupling, so that rounding cannot keep a search going."""


def grid_bonds(shape: int | Iterable[int], periodic: bool) -> tuple[int, list[Bond], list[Bond]]:
    """Return a grid's number of sites, its pairs of neighbours, and its second neighbours.

    Second neighbours are two apart on a chain, and otherwise the diagonals of each square. A pair
    is listed once, even if a short periodic side joins it in two ways. Sites are numbered back and
    forth along the first side, so k and k + 1 are always neighbours.
    """
    sides = [whole_number(n, "a side") for n in (shape if isinstance(shape, Iterable) else [shape])]
    if min(sides, default=0) < 1 or not 2 <= math.prod(sides) <= MAX_QUBITS:
        raise InputError(f"a lattice has 2 to {MAX_QUBITS} sites, and {sides} is no such shape")
    sides = [side for side in sides if side > 1]
    sites: list[tuple[int, ...]] = [()]
    for side in sides:
        sites = [(*site, k) for k in range(side) for site in sites[:: -1 if k % 2 else 1]]

    def steps_between(p: int, q: int) -> list[int]:
        apart = ((abs(a - b), n) for a, b, n in zip(sites[p], sites[q], sides, strict=True))
        return [min(step, side - step) if periodic else step for step, side in apart if step]

    pairs = list(combinations(range(len(sites)), 2))
    to_second = [2] if len(sides) == 1 else [1, 1]
    first = [pair for pair in pairs if steps_between(*pair) == [1]]
    second = [pair for pair in pairs if steps_between(*pair) == to_second]
    return len(sites), first, second


def listed_bonds(bonds: BondsLike, sites: object = None) -> tuple[int, BondStrengths]:
    """Check a user's bonds, and return the number of sites and each bond's strength, in order.

    Unless `sites` gives their number, every site from 0 to the highest must have a bond.
    """
    if isinstance(bonds, str | PathLike) or not np.iterable(bonds):
        raise InputError("bonds are a list like [(0, 1), (1, 2, 0.5)]; read_bonds reads a file")
    strengths: BondStrengths = {}
    for row in bonds:
        fields = list(row) if np.iterable(row) else [row]
        if isinstance(bonds, Mapping):
            fields.append(bonds[row])
        add_bond(strengths, fields)
    if not strengths:
        raise InputError("the list of bonds is empty")
    used = {site for bond in strengths for site in bond}
    count = max(used) + 1 if sites is None else whole_number(sites, "beside bonds, the size")
    if not max(used) < count <= MAX_QUBITS:
        raise InputError(
            f"with a bond to site {max(used)}, counting from 0, the lattice has {max(used) + 1} "
            f"to {MAX_QUBITS} sites, not {count}"
        )
    if sites is None and (lone := set(range(count)) - used):
        raise InputError(
            f"site {min(lone)} has no bond. Number the sites from 0 without gaps, or give the "
            f"lattice's size, {count}, to keep a lone site"
        )
    return count, dict(sorted(strengths.items()))


def add_bond(strengths: BondStrengths, fields: list[Any]) -> None:
    """Add the bond that has these two sites and perhaps a strength, or raise `InputError`."""
    if len(fields) not in (2, 3):
        raise InputError(f"a bond is two sites and perhaps a strength, not {fields!r:.60}")
    p, q = sorted(real_number(site, "a site") for site in fields[:2])
    if p == q or p not in range(MAX_QUBITS) or q not in range(MAX_QUBITS):
        raise InputError(
            f"a bond joins two different sites from 0 to {MAX_QUBITS - 1}, not {p:g} and {q:g}"
        )
    if (bond := (int(p), int(q))) in strengths:
        raise InputError(f"the bond {p:g}-{q:g} occurs twice; list it once, in either direction")
    strength = fields[2] if fields[2:] else 1.0
    if isinstance(strength, Mapping):
        if strength and "weight" not in strength:
            raise InputError(f"an edge's strength is its 'weight', which {strength!r:.60} lacks")
        strength = strength.get("weight", 1.0)
    strengths[bond] = finite_coupling(strength, "a bond's strength")


def finite_coupling(value: object, what: str) -> float:
    if not math.isfinite(number := real_number(value, what)):
        raise InputError(f"{what} must be a finite number, not {number}")
    return number


def neel_order(count: int, couplings: BondStrengths, down: int) -> list[int]:
    """Order the sites so that, with the first `down` spins down, Σ J Sz Sz is low.

    The strongest bonds that form a tree set the two sublattices, which is exact without
    frustration. Opposite spins are then exchanged while that lowers the energy.
    """
    matrix = [[0.0] * count for _ in range(count)]
    for (p, q), coupling in couplings.items():
        matrix[p][q] = matrix[q][p] = coupling
    spins = {0: -1}
    while len(spins) < count:
        links = product(spins, (site for site in range(count) if site not in spins))
        known, new = max(links, key=lambda link: abs(matrix[link[0]][link[1]]))
        spins[new] = spins[known] if matrix[known][new] < 0 else -spins[known]
    order = sorted(range(count), key=spins.__getitem__)
    lower, upper = order[:down], order[down:]
    while lower and upper:
        fields = [
            math.fsum([*(row[site] for site in upper), *(-row[site] for site in lower)])
            for row in matrix
        ]
        change, p, q = min(
            (fields[p] - fields[q] - 2 * matrix[p][q], p, q) for p, q in product(lower, upper)
        )
        if change >= -_least_gain(couplings):
            break
        lower[lower.index(p)], upper[upper.index(q)] = q, p
    return sorted(lower) + sorted(upper)


def dimers(count: int, couplings: BondStrengths) -> list[Bond]:
    """Pair the sites along strong bonds, the strongest pair first. An odd site is left out.

    The pairs are chosen greedily, and two of them then trade partners while that adds strength.
    """

    def strength(*pairs: Bond) -> float:
        return math.fsum(abs(couplings.get((min(pair), max(pair)), 0.0)) for pair in pairs)

    pairs: list[Bond] = []
    free = set(range(count + count % 2))
    for pair in sorted(combinations(sorted(free), 2), key=strength, reverse=True):
        if free.issuperset(pair):
            free.difference_update(pair)
            pairs.append(pair)
    has_improved = True
    while has_improved:
        has_improved = False
        for first, second, flip in product(range(len(pairs)), range(len(pairs)), (1, -1)):
            (p, q), (r, s) = pairs[first], pairs[second][::flip]
            gain = strength((p, r), (q, s)) - strength((p, q), (r, s))
            if first < second and gain > _least_gain(couplings):
                pairs[first], pairs[second], has_improved = (p, r), (q, s), True
    kept = sorted((min(pair), max(pair)) for pair in pairs if max(pair) < count)
    return sorted(kept, key=strength, reverse=True)


def _least_gain(couplings: BondStrengths) -> float:
    return _LEAST_GAIN * max(map(abs, couplings.values()), default=0.0)
