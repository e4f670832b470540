"""A model of the energy's Hessian by a pool's generators, from the state's largest amplitudes.

Between generators G and K it is about 2 <G psi| H - E |K psi>. Its diagonal is estimated from the
diagonal of H, and the rest from the angles between the vectors G psi. Nothing here sums in an
order that depends on the CPU.
"""

import math
from collections.abc import Sequence
from typing import Self

import numpy as np
from numpy.typing import NDArray

from qshard.arrays import Floats, Ints
from qshard.compiler.pool import excitation_table
from qshard.kernels.state.pool_estimates import (
    EVERYWHERE,
    SKETCH_SLOTS,
    add_excitation_energies,
    remove_overlaps,
)
from qshard.model.adaptation import Adaptation
from qshard.model.pauli import PauliSum
from qshard.model.starts import mean_over_starts
from qshard.rank.queries import States
from qshard.state.layout import members_of

LARGEST_AMPLITUDES = 4096

_ACTING_SHARE = 1 / 8
"""Of the smaller amplitudes, so many are taken to be moved by a gate."""


class PoolModel:
    """`flips` has the qubits that each generator flips. No gate of a single flips more than two.

    If the amplitudes are of several states, `excess` has each one's energy above their mean.
    """

    def __init__(self, adaptation: Adaptation, largest: States, excess: Floats | float = 0) -> None:
        self._excess = excess
        pool, self._count = adaptation.pool, len(adaptation.pool.parameters)
        self._owners, self._factors = map(np.array, zip(*adaptation.terms, strict=True))
        self._gates, self._signs = excitation_table(pool.gates)
        self._qubits, self._states = pool.qubits, largest.indices
        self._parts = largest.amplitudes.view(np.float64).reshape(-1, 2)
        self._weights = self._parts[:, 0] ** 2 + self._parts[:, 1] ** 2
        if not largest.amplitudes.imag.any():
            self._parts = self._parts[:, :1].copy()
        self._filled = _by_qubit(self._states, pool.qubits)
        self._squares = self._factors * self._factors / 4
        self._unseen = _ACTING_SHARE * max(0.0, 1 - math.fsum(self._weights))
        self.flips = np.zeros(self._count, np.int64)
        np.bitwise_or.at(self.flips, self._owners, self._gates[:, 0])
        self.is_single = np.ones(self._count, bool)
        self.is_single[self._owners[np.bitwise_count(self._gates[:, 0]) > 2]] = False
        self._members = adaptation.members

    @classmethod
    def of_mean(
        cls, adaptation: Adaptation, largest: Sequence[States], energies: Sequence[float]
    ) -> Self:
        """Model the mean energy of several states, which bits above the qubits keep apart."""
        if len(largest) == 1:
            return cls(adaptation, largest[0])
        owners = np.repeat(np.arange(len(largest)), [len(part.indices) for part in largest])
        indices = np.concatenate([part.indices for part in largest])
        indices |= owners << adaptation.pool.qubits
        amplitudes = np.concatenate([part.amplitudes for part in largest])
        amplitudes.view(np.float64)[...] /= math.sqrt(len(largest))
        excess = np.array(energies) - mean_over_starts(energies)
        return cls(adaptation, States(indices, amplitudes), excess[owners])

    def acting_shares(self, generators: Ints) -> Floats:
        """Estimate the share of the state that the first gate of each generator acts on.

        A Pauli rotation counts where it acts as an excitation, and keeps the number of ones.
        """
        shares = []
        for generator in generators.tolist():
            flip, _, source = self._gates[self._members[generator][0]].tolist()
            ones = self._states & flip
            if source == EVERYWHERE:
                acts = 2 * np.bitwise_count(ones) == flip.bit_count()
            else:
                acts = (ones == source) | (ones == source ^ flip)
            shares.append(math.fsum(self._weights[acts].tolist()))
        return np.array(shares)

    def odd_doubles(self, level: int) -> NDArray[np.bool_]:
        """Flag the generators, other than singles, that change the parity of these qubits."""
        is_odd = np.zeros(self._count, bool)
        is_odd[self._owners[np.bitwise_count(self._gates[:, 0] & level) % 2 == 1]] = True
        return is_odd & ~self.is_single

    def slopes(self, gate_slopes: Floats) -> Floats:
        return self._by_generator(self._factors * gate_slopes)

    def curvatures(self, hamiltonian: PauliSum, energy: float, slopes: Floats) -> Floats:
        """Estimate the curvatures.

        They grow with the slope as for two levels, whose best angle is always bounded.
        """
        above = np.full(len(self._states), hamiltonian.constant - energy) - self._excess
        couplings, is_diagonal = np.zeros((self._qubits,) * 2), hamiltonian.x == 0
        diagonal = hamiltonian.z[is_diagonal].tolist(), hamiltonian.coefficients[is_diagonal]
        for z, coefficient in zip(*diagonal, strict=True):
            above += np.where(np.bitwise_count(self._states & z) & 1, -coefficient, coefficient)
            if len(ends := members_of(z)) <= 2:
                couplings[ends[0], ends[-1]] = couplings[ends[-1], ends[0]] = coefficient
        flips, _, sources = self._gates.T.copy()
        totals = np.full(len(flips), self._unseen * np.abs(above[self._weights > 0]).max())
        fields = np.empty((len(above), self._qubits))
        add_excitation_energies(
            self._states,
            self._filled,
            self._weights,
            above,
            couplings,
            flips,
            sources,
            fields,
            totals,
        )
        parabolas = self._by_generator(2 * self._squares * totals)
        bounding = 4 * slopes * slopes * self._by_generator(self._squares)
        return np.asarray(np.sqrt(parabolas * parabolas + bounding))

    def without_overlaps(self, scaled_slopes: Floats, order: Ints) -> Floats:
        """What is left of each slope over the root of its curvature, once those before it moved."""
        by_owner = np.argsort(self._owners, kind="stable")
        bounds = np.searchsorted(self._owners[by_owner], np.arange(self._count + 1))
        room, left = self._parts.size * int(np.diff(bounds).max()), scaled_slopes.copy()
        remove_overlaps(
            self._states,
            self._filled,
            self._parts,
            self._gates[by_owner],
            (self._signs * self._factors / 2)[by_owner],
            bounds,
            order,
            self._unseen * self._by_generator(self._squares),
            left,
            np.zeros(SKETCH_SLOTS),
            np.empty(room, np.int64),
            np.empty(room),
        )
        return left

    def _by_generator(self, values: Floats) -> Floats:
        return np.bincount(self._owners, values, self._count).astype(float)


def _by_qubit(states: Ints, qubits: int) -> Ints:
    """The kernels' table `filled`."""
    bits = np.zeros((qubits + 1, len(states) + -len(states) % 64), np.uint8)
    bits[:, : len(states)] = (states | 1 << qubits) >> np.arange(qubits + 1)[:, None] & 1
    return np.packbits(bits, 1, "little").view("<i8").T.astype(np.int64, order="C")
