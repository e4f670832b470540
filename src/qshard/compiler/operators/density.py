"""The one- and two-particle density matrices, from one correlator for each distinct element."""

from itertools import permutations

import numpy as np

from qshard.arithmetic.operator_passes import DensityPass
from qshard.arithmetic.terms import Correlators
from qshard.arrays import Complexes, Floats, Ints
from qshard.chemistry.molecule import SpinOrder, qubit_map
from qshard.compiler.operators.flip_tiles import global_set, lowest_outside, plan_groups
from qshard.compiler.tapering.operators import tapered_correlators
from qshard.numerics.bit_tables import parities
from qshard.state.layout import Shape


class DensityElements:
    """Products of ladder operators that keep both electron counts, up to order and adjoints.

    Their sums are numbered in turn, and then again for the imaginary parts of a complex state.
    """

    def __init__(self, orbitals: int, spin_order: SpinOrder, shape: Shape) -> None:
        self._shape = shape
        qubits = qubit_map(orbitals, spin_order)
        self._spin, self._orbital = np.divmod(np.argsort(qubits, axis=None), orbitals)
        modes = np.arange(2 * orbitals)
        self._elements = [
            self._matching(modes[:, None]),
            self._matching(np.column_stack(np.triu_indices(len(modes), 1))),
        ]
        correlators = np.hstack([_correlators(*each) for each in self._elements])
        self._count, self._correlators = (
            len(correlators[0]),
            tapered_correlators(correlators, shape),
        )

    @property
    def sums(self) -> int:
        return len(self._correlators[0]) * (1 if self._shape.real else 2)

    def passes(self, entry_global_mask: int = 0) -> tuple[DensityPass, ...]:
        shape = self._shape
        x, z, fixed, pattern = np.tile(self._correlators[:4], 1 if shape.real else 2)
        numbers = np.arange(self.sums)
        imaginary = shape.imaginary_mask * (numbers >= len(self._correlators[0]))
        items = Correlators(x | imaginary, z | imaginary, fixed, pattern, numbers)
        entry = global_set((1 << shape.qubits) - 1, shape, entry_global_mask)
        nonzero = items[(imaginary == 0) | (x != 0)]
        groups = plan_groups(nonzero, shape, entry, lowest_outside(entry, shape))
        return tuple(
            DensityPass(tile=tile, lowest=lowest, partner=partner, correlators=members)
            for tile, lowest, partner, members in groups
        )

    def matrices(
        self, sums: Floats, by_spin: bool = False
    ) -> tuple[Floats | Complexes, Floats | Complexes]:
        """one[p, q] = <q+ p> and two[p, q, r, s] = <p+ r+ s q>, as in PySCF.

        They are summed over spins, or begin with an axis that counts the down spins of p and r.
        """
        odd, element, halvings = self._correlators[4:]
        weighted = sums.reshape(-1, len(odd)) * (1 - 2 * odd) / (1 << halvings)
        signed = (np.bincount(element, each, self._count).astype(float) for each in weighted)
        parts = [
            self._assemble(part, sign, by_spin) for part, sign in zip(signed, (1, -1), strict=False)
        ]
        if self._shape.real:
            return parts[0]
        # A correlator through the imaginary axis gives minus the imaginary part.
        one, two = (
            np.stack([re, -im], -1).view(complex)[..., 0] for re, im in zip(*parts, strict=True)
        )
        return one, two

    def _matching(self, sets: Ints) -> tuple[Ints, Ints]:
        """(created, annihilated) for each pair of these sets of modes that have the same spins."""
        spins = self._spin[sets].sum(axis=1)
        created, annihilated = np.nonzero(np.triu(spins[:, None] == spins))
        return sets[created], sets[annihilated]

    def _assemble(self, values: Floats, adjoint_sign: int, by_spin: bool) -> tuple[Floats, Floats]:
        orbitals = len(self._orbital) // 2
        results = []
        parts = np.split(values, [len(self._elements[0][0])])
        for (created, annihilated), part in zip(self._elements, parts, strict=True):
            rank = created.shape[1]
            distinct = (created != annihilated).any(axis=1)
            left = np.vstack([created, annihilated[distinct]])
            right = np.vstack([annihilated, created[distinct]])
            weights = np.append(part, adjoint_sign * part[distinct])
            result = np.zeros((1 + rank * by_spin, *[orbitals] * 2 * rank))
            for first in permutations(range(rank)):
                for second in permutations(range(rank)):
                    modes = np.stack([left[:, first], right[:, second]], axis=2)
                    spins = self._spin[modes[..., 0]]
                    kept = (spins == self._spin[modes[..., 1]]).all(axis=1)
                    if by_spin:
                        kept &= spins[:, 0] <= spins[:, -1]
                    blocks = spins[kept].sum(axis=1) * by_spin
                    places = self._orbital[modes[kept]].reshape(-1, 2 * rank)
                    sign = 1 if first == second else -1
                    np.add.at(result, (blocks, *places.T), weights[kept] * sign)
            results.append(result if by_spin else result[0])
        return results[0].swapaxes(-1, -2).copy(), results[1]


def _correlators(created: Ints, annihilated: Ints) -> Ints:
    """Rows of x, z, fixed, pattern and the parity of a constant sign, for p+ r+ s q or p+ q."""
    x, z, fixed, odd = np.zeros((4, len(created)), np.int64)
    for mode in *annihilated.T, *created.T[::-1]:
        below = (1 << mode) - 1
        odd ^= parities(x & below)
        x, z, fixed = x ^ (1 << mode), z ^ below, fixed | (1 << mode)
    pattern = (1 << annihilated).sum(axis=1)
    return np.stack([x, z & ~fixed, fixed, pattern, odd ^ parities(z & pattern)])
