"""CI vectors of one spin, by NumPy and PySCF. A matrix holds one vector in each column."""

from functools import cached_property

import numpy as np
from pyscf.fci import cistring, direct_spin1
from scipy.sparse import csc_array

Pairs = tuple[np.ndarray, ...]
"""The strings that an excitation empties, those that it fills, and a column of its signs."""


class Strings:
    def __init__(self, orbitals: int, electrons: int) -> None:
        self.orbitals, self.electrons = orbitals, (electrons, 0)
        self.masks = cistring.make_strings(range(orbitals), electrons)

    def pairs(self, on: tuple[int, ...], among: np.ndarray | None = None) -> Pairs:
        """Of p+ q, or of p+ q+ s r, on all strings or on some."""
        filled, emptied = on[: len(on) // 2], on[len(on) // 2 :]
        among = np.arange(len(self.masks)) if among is None else among
        touched, wanted = (sum(1 << orbital for orbital in each) for each in (on, emptied))
        old = among[self.masks[among] & touched == wanted]
        masks, signs = self.masks[old], np.ones(len(old))
        for orbital in *emptied, *reversed(filled):
            signs *= 1.0 - 2.0 * (np.bitwise_count(masks & ((1 << orbital) - 1)) & 1)
            masks = masks ^ (1 << orbital)
        return old, np.searchsorted(self.masks, masks), signs[:, None]

    def applied(self, one_body: np.ndarray, two_body: np.ndarray, vector: np.ndarray) -> np.ndarray:
        """As PySCF's `contract_2e`, which is slow with only one column."""
        absorbed = direct_spin1.absorb_h1e(one_body, two_body, self.orbitals, self.electrons, 0.5)
        excited = (self._hops @ vector).reshape(len(vector), -1)
        return self._hops.T @ (excited @ absorbed).ravel()

    @cached_property
    def _hops(self) -> csc_array:
        """p+ q + q+ p, with a row for each string that it gives and each p >= q."""
        links = cistring.gen_linkstr_index_trilidx(range(self.orbitals), self.electrons[0])
        (strings, each, _), pairs = links.shape, self.orbitals * (self.orbitals + 1) // 2
        rows, signs = links[..., 2] * pairs + links[..., 0], links[..., 3].astype(float)
        starts = each * np.arange(strings + 1, dtype=np.int32)
        return csc_array((signs.ravel(), rows.ravel(), starts), (strings * pairs, strings))


def rotate(vectors: np.ndarray, pairs: Pairs, angle: float) -> None:
    old, new, signs = pairs
    cos, sin, a, b = np.cos(angle / 2), np.sin(angle / 2) * signs, vectors[old], vectors[new]
    vectors[old], vectors[new] = cos * a - sin * b, sin * a + cos * b


def slope(lam: np.ndarray, psi: np.ndarray, pairs: Pairs) -> float:
    """The energy's derivative by the rotation's angle, if lam is H psi taken back to that gate."""
    old, new, signs = pairs
    return float(np.sum(signs * (lam[new] * psi[old] - lam[old] * psi[new])))
