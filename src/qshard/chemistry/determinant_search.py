"""A local search for the determinant of lowest energy.

Spin orbitals are counted with all alpha ones first. A filling has 1 at each filled one. `single`
holds the energy of one electron in each, and `pair` that of each two.
"""

import math

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.errors import InputError

SMALLEST_GAIN = 1e-9


def search_filling(
    single: Floats, pair: Floats, electrons: tuple[int, int], irreps: Ints, wanted: int
) -> Floats:
    """Find a low filling of the `wanted` irrep, from the first orbitals and from a greedy start."""
    first = np.arange(len(single) // 2) < np.array(electrons)[:, None]
    starts = first.astype(float).ravel(), _filled_greedily(single, pair, electrons)
    best, other = (_descend(single, pair, start, irreps, wanted) for start in starts)
    if filling_energy(single, pair, other) < filling_energy(single, pair, best) - SMALLEST_GAIN:
        return other
    return best


def filling_energy(single: Floats, pair: Floats, filled: Floats) -> float:
    """Return a determinant's energy, without the constant."""
    return math.fsum([*single * filled, *(pair * filled * filled[:, None] / 2).ravel()])


def _filled_greedily(single: Floats, pair: Floats, electrons: tuple[int, int]) -> Floats:
    filled, spins = np.zeros(len(single)), np.repeat([0, 1], len(single) // 2)
    for _, spin in sorted((k, each) for each in (0, 1) for k in range(electrons[each])):
        cost = single + (pair * filled).sum(axis=1)
        filled[np.argmin(np.where((spins == spin) & (filled == 0), cost, np.inf))] = 1
    return filled


def _any_filling(costs: Floats, like: Floats, irreps: Ints, wanted: int) -> Floats:
    """Fill as many orbitals of each spin as `like`, to the `wanted` irrep, at the least cost."""
    half = len(costs) // 2
    best: dict[tuple[int, ...], tuple[float, tuple[int, ...]]] = {(0, 0, 0): (0.0, ())}
    for mode, (cost, irrep) in enumerate(zip(costs.tolist(), irreps.tolist(), strict=True)):
        for (up, down, label), (total, modes) in [*best.items()]:
            kind = up + (mode < half), down + (mode >= half), label ^ irrep
            way = total + cost, (*modes, mode)
            best[kind] = min(best.get(kind, way), way)
    if not (found := best.get((int(like[:half].sum()), int(like[half:].sum()), wanted))):
        raise InputError("the active space has no determinant of that symmetry")
    return np.isin(range(len(costs)), found[1]).astype(float)


def _descend(single: Floats, pair: Floats, filled: Floats, irreps: Ints, wanted: int) -> Floats:
    """Move electrons while that lowers the energy. The first move reaches the `wanted` irrep."""
    spins = np.repeat([0, 1], len(single) // 2)
    while True:
        field = single + (pair * filled).sum(axis=1)
        old, new = np.nonzero((filled[:, None] > filled) & (spins[:, None] == spins))
        alone = field[new] - field[old] - pair[old, new]
        shift = pair[new] - pair[old]
        together = alone[:, None] + alone + shift[:, new] - shift[:, old]
        together[(old[:, None] == old) | (new[:, None] == new)] = np.inf
        np.fill_diagonal(together, alone)
        changes, lacking = (
            irreps[old] ^ irreps[new],
            np.bitwise_xor.reduce(irreps[filled > 0]) ^ wanted,
        )
        together[(changes[:, None] ^ changes) + np.diag(changes) != lacking] = np.inf
        if lacking and np.isinf(together).all():
            filled = _any_filling(field, filled, irreps, wanted)
            continue
        if not lacking and together.min(initial=0) > -SMALLEST_GAIN:
            return filled
        moves = list(np.unravel_index(np.argmin(together), together.shape))
        filled[old[moves]], filled[new[moves]] = 0, 1
