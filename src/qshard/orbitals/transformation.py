"""Transforms the stored integrals to rotated orbitals.

The letters i, j, k and l are rotated core or active orbitals, and a, b, c and d are stored ones.
"""

from typing import NamedTuple

import numpy as np

from qshard.arrays import Floats
from qshard.errors import CorruptionError
from qshard.faults import memory_fault_point
from qshard.kernels.team import Team
from qshard.model.relaxation import OrbitalPairs, PackedIntegrals, Relaxation
from qshard.numerics.checksums import Checksum, arrays_in, made_twice
from qshard.orbitals.algebra import contracted, total, weighted

_MOST_COPIED_DOUBLES = 1 << 21
_PROBE_TOLERANCE = 1e-13
"""As a share of the sizes of the probe's terms together."""
_OVERLAP_TOLERANCE = 1e-13


class ActiveIntegrals(NamedTuple):
    """The Hamiltonian of the active orbitals, in the field of the core."""

    constant: Floats
    """One number."""
    one_body: Floats
    two_body: Floats


class Transformed(NamedTuple):
    """The integrals that the energy and its first two derivatives need, at one rotation."""

    rotation: Floats
    coulomb: Floats
    """(kl|ac) at [k, l, a, c]."""
    exchange: Floats
    """(ka|lc) at [k, l, a, c]."""
    three_quarters: Floats
    """(kl|jc) at [l, j, k, c]."""
    active: ActiveIntegrals
    checksums: tuple[Checksum, ...]


class Transformation:
    """Holds the stored integrals as one matrix over the pairs of each irrep."""

    def __init__(self, stored: PackedIntegrals, space: Relaxation, team: Team) -> None:
        self.stored, self.space, self.team = stored, space, team
        self._irreps, self._pairs = np.array(space.irreps), OrbitalPairs(space.irreps)
        self._blocks, blocks_checksum = made_twice(
            "stored integrals", lambda: self._pairs.unpacked(stored.two_body)
        )
        self.checksums = (
            blocks_checksum,
            Checksum("stored integrals", arrays_in(self._pairs, self._irreps)),
        )

    def at(self, rotation: Floats) -> Transformed:
        """Transform to the orbitals that are the columns of `rotation`."""
        team, count, size = self.team, self.space.occupied, len(rotation)
        rows = np.ascontiguousarray(rotation.T[:count])
        coulomb, exchange = np.empty((2, count, count, size, size))
        three_quarters = np.empty((count, count, count, size))
        numbers = self._pairs.numbers
        for irrep in np.unique(self._irreps[:count]).tolist():
            orbitals = np.flatnonzero(self._irreps[:count] == irrep)
            quarters = self._first_quarter(rows[orbitals], irrep)
            for orbital, quarter in zip(orbitals, quarters, strict=True):
                coulomb[orbital] = half = contracted(team, rows, quarter).take(numbers, axis=1)
                exchange[:, orbital] = contracted(team, rows, quarter.T.copy().take(numbers, 0))
                three_quarters[orbital] = contracted(team, rows, half.swapaxes(0, 1))
        memory_fault_point("memory.orbitals", three_quarters.reshape(-1))
        checksum = Checksum("transformed integrals", [rotation, coulomb, exchange, three_quarters])
        occupied = contracted(team, rows, np.moveaxis(three_quarters, 3, 0)).swapaxes(1, 2)
        active, of_active = made_twice(
            "active integrals", lambda: self._in_core_field(rows, occupied)
        )
        self._check(rows, occupied)
        return Transformed(
            rotation, coulomb, exchange, three_quarters, active, (checksum, of_active)
        )

    def _first_quarter(self, rows: Floats, irrep: int) -> Floats:
        """Return (la|cd) at [l, a, number of the pair cd], for rotated orbitals of one irrep."""
        pairs, members = self._pairs, np.flatnonzero(self._irreps == irrep)
        quarters = np.zeros((len(rows), len(self._irreps), len(pairs.first)))
        for label, own in pairs.classes.items():
            block, others = self._blocks[label], np.flatnonzero(self._irreps == irrep ^ label)
            length = 1 + _MOST_COPIED_DOUBLES // (len(members) * len(block))
            for first in range(0, len(others), length):
                part = others[first : first + length]
                chosen = block.take(pairs.numbers[members[:, None], part] - own.start, axis=0)
                quarters[:, part, own] = contracted(self.team, rows[:, members], chosen)
        return quarters

    def _in_core_field(self, rows: Floats, two: Floats) -> ActiveIntegrals:
        core, active = np.arange(self.space.core), slice(self.space.core, None)
        one = contracted(self.team, contracted(self.team, rows, self.stored.one_body), rows.T)
        by_core_orbital = 2 * two[core, core] - two[core, :, core]
        fock = one + weighted(np.ones(len(core)), by_core_orbital)
        fock = (fock + fock.T) / 2
        constant = self.stored.constant + total((one + fock)[core, core])
        return ActiveIntegrals(
            np.array([constant]), fock[active, active].copy(), two[(active,) * 4].copy()
        )

    def _check(self, rows: Floats, occupied: Floats) -> None:
        """Compare the self-repulsion of one mixture of all orbitals, in both bases."""
        weights, pairs = 1 + np.arange(len(rows)) / len(rows), self._pairs
        mixed = weighted(weights, rows)
        charges = mixed[pairs.first] * mixed[pairs.second] * (2 - (pairs.first == pairs.second))
        parts = [
            weighted(charges[own], self._blocks[label]) * charges[own]
            for label, own in pairs.classes.items()
        ]
        products = np.outer(weights, weights)
        found, scale = (
            total(weighted(products, integrals) * products)
            for integrals in (occupied, abs(occupied))
        )
        skew = np.abs(contracted(self.team, rows, rows.T) - np.eye(len(rows))).max()
        error = abs(found - total(np.concatenate(parts)))
        if not (error <= _PROBE_TOLERANCE * scale < np.inf and skew <= _OVERLAP_TOLERANCE):
            raise CorruptionError("the transformed integrals are damaged in memory")
