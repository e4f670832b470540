"""What the integrals of an FCIDUMP tell about spin, where its header does not."""

from typing import Literal

import numpy as np

from qshard.arrays import Ints, Numbers
from qshard.chemistry.energy_unit import energy_unit
from qshard.chemistry.molecule import LARGEST_ROUNDING, log
from qshard.errors import InputError

_PARTNERS = 0.02
"""Of the repulsion. The densities of two spatial orbitals differ by several times as much."""


def index_kind(two: Numbers, fourfold: bool) -> Literal["orbitals", "spinors", "either"]:
    """Whether an index of (pq|rs) holds two electrons or one.

    A charge density does not act on spin, so over spinors every level of its potential is doubly
    degenerate. Spinors of an open shell pair up only roughly: partners have almost one density and
    no exchange. A model with only density-density terms can look the same over orbitals, and is
    known by its potentials, which commute.
    """
    coulomb, exchange = np.einsum("ppqq->pq", two).real, np.einsum("pqqp->pq", two).real
    own = coulomb.diagonal() + coulomb.diagonal()[:, None]
    alike = np.abs(own - 2 * coulomb) + 4 * np.abs(exchange) < _PARTNERS * own
    partnered = alike.any(axis=0)
    densities = np.random.default_rng(0).normal(size=(2, *coulomb.shape))
    first, second = (np.tensordot(two, each + each.T) for each in densities)
    levels, size = np.linalg.eigvalsh(first), np.abs(first).max()
    is_model = np.abs(first @ second - second @ first).max() <= 1e-5 * size**2
    if len(two) % 2 == 0 and not is_model:
        if np.abs(levels[::2] - levels[1::2]).max() < 1e-5 * size:
            return "spinors"
        if fourfold and partnered.mean() >= 0.5:
            return "spinors"
    return "either" if partnered.any() else "orbitals"


def _kept_spins(one: Numbers, two: Numbers, may_alternate: bool) -> Ints | None:
    size = len(one)
    for spins in [np.arange(size) % 2] * may_alternate + [np.arange(size) * 2 // size]:
        a, b = (np.flatnonzero(spins == spin) for spin in (0, 1))
        if len(a) == len(b) and not (one[np.ix_(a, b)].any() or two[np.ix_(a, b)].any()):
            return spins
    return None


def spin_blocks(
    one: Numbers, two: Numbers, given: Ints, may_alternate: bool, source: str
) -> tuple[Numbers, Numbers] | None:
    """Integrals with spin axes, if the spins alternate or alpha comes first, and do not mix.

    `given` holds the indices of the two-electron records. Where both spins have the same orbitals,
    a writer may leave out the blocks that repeat the alpha one.
    """
    if (spins := _kept_spins(one, two, may_alternate)) is None:
        return None
    a, b = (np.flatnonzero(spins == spin) for spin in (0, 1))
    ones = np.array([one[np.ix_(p, p)] for p in (a, b)])
    twos = np.array([two[np.ix_(p, p, q, q)] for p, q in ((a, a), (a, b), (b, b))])
    present = np.isin(range(3), spins[given[:, 0]] + spins[given[:, 2]])
    if present.all() or not twos[0].any():
        return ones, twos
    # The beta orbitals are the alpha ones, or their complex conjugates.
    for whole in [twos[0]] * 3, [twos[0], twos[0].swapaxes(2, 3), twos[0].conj()]:
        if np.abs(np.array(whole) - twos)[present].max() < LARGEST_ROUNDING * energy_unit(one, two):
            log.info("%s leaves out the integrals that repeat those of alpha spin.", source)
            ones[1] = ones[1] if ones[1].any() else ones[0]
            return ones, np.array(whole)
    if not present[1]:
        raise InputError(
            f"{source} has no repulsion between opposite spins, and it does not follow from the "
            f"rest, since their orbitals differ. If there is none, add '0.0 1 1 {b[0] + 1} "
            f"{b[0] + 1}'"
        )
    return ones, twos
