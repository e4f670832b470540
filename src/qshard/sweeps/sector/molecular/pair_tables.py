"""Builds the tables that `kernels.sector.molecular.pair_tables` describes."""

from itertools import combinations
from math import comb
from typing import NamedTuple

import numpy as np

from qshard.arithmetic.integrals import SpinIntegrals
from qshard.arithmetic.pair_cores import CoreClass
from qshard.arithmetic.sector_molecular import PairPass
from qshard.arrays import Floats, Ints
from qshard.kernels.sector.molecular import pair_tables as at
from qshard.kernels.sector.molecular.pair_products import MEMBER, PANEL_ROW
from qshard.kernels.sector.molecular.same_tables import PREFIX_BITS
from qshard.kernels.vector import LANES
from qshard.numerics.bit_tables import bit_counts, deposit_bits, parities
from qshard.state.strings import strings
from qshard.sweeps.sector.molecular.sides import BoundSide
from qshard.sweeps.tables import GrowingTable


class PairWeights(NamedTuple):
    """The last fields of the kernel's tables. Pairs are numbered class by class."""

    pair_numbers: Ints
    pair_classes: Ints
    class_starts: Ints
    values: Floats


def pair_weights(each: PairPass, axes: int) -> PairWeights:
    classes = each.classes
    order, sizes = np.argsort(classes, kind="stable"), np.bincount(classes)
    pairs, numbers = each.pairs[order], np.full((axes, axes), -1)
    lower = pairs & -pairs
    numbers[bit_counts(lower - 1), bit_counts(pairs - lower - 1)] = np.arange(len(pairs))
    values = np.ascontiguousarray(each.weights[:, order[:, None], order])
    return PairWeights(numbers, classes[order], np.cumsum(sizes) - sizes, values)


def opposite_spin_values(integrals: SpinIntegrals, pair_numbers: Ints, spin_axes: Ints) -> Floats:
    """Return the values of a pass whose pairs each have one orbital of either spin."""
    rows, columns = spin_axes[0][:, None], spin_axes[1]
    numbers = pair_numbers[np.minimum(rows, columns), np.maximum(rows, columns)]
    up, down = np.argwhere(numbers >= 0)[np.argsort(numbers[numbers >= 0])].T
    signs = np.sign(columns - rows)[up, down]
    values = integrals.two_body[1][up[:, None], up, down[:, None], down] * np.outer(signs, signs)
    return np.asarray(values[None])


class ColumnPart(NamedTuple):
    """The columns under one prefix, in the members that have `gain` more electrons."""

    gain: int
    prefix: int
    length: int
    first_run: int
    """Runs follow for each 8 members, and then again for the imaginary parts."""


class PairTableBuilder:
    """For one class of cores, in one layout of the columns."""

    def __init__(self, cores: CoreClass, columns: BoundSide) -> None:
        self._cores, self._columns = cores, columns
        self._runs = GrowingTable(np.int64, 4)
        self.parts: list[ColumnPart] = []
        self._x_doubles = max(map(cores.stride, cores.gains))
        self._places = {gain: self._add_runs(gain) for gain in cores.gains}

    def tables(self, weights: PairWeights) -> at.PairTables:
        cores, batches = self._cores, self._cores.batches()
        axes = sorted(self._columns.local_axes + self._columns.global_axes)
        shared = np.bitwise_and.reduce(batches, axis=1)
        owners, additions, places, members = [], [], [], 0
        for gain in cores.gains:
            options = additions_of(np.zeros(1, np.int64), cores.columns, 2 - gain)[0]
            batch, option = np.nonzero(shared[:, None] & options == 0)
            before, added = batches[batch], options[option, None]
            every = strings(cores.columns, cores.column_ones + 2 - gain)
            found = self._places[gain].take(np.searchsorted(every, before | added), mode="clip")
            is_core = bit_counts(before) == cores.column_ones
            places.append(np.where(is_core & (before & added == 0), found, 0).astype(np.int32))
            fields = deposit_bits(added[:, 0], axes), members, cores.members(gain)
            additions.append(np.stack(np.broadcast_arrays(*fields), axis=1))
            owners.append(batch)
            members += cores.members(gain)
        order = np.argsort(np.concatenate(owners), kind="stable")
        bounds = np.searchsorted(np.concatenate(owners)[order], np.arange(len(batches) + 2))
        pair_doubles = PANEL_ROW * (int(cores.pairs_by_batch().max()) + LANES)
        prefetched = np.zeros(MEMBER * len(weights.pair_classes) + 1, np.int32)
        occupied, lanes = deposit_bits(batches, axes), np.arange(batches.shape[1])
        odd = [
            (parities(occupied & ((1 << axis) - 1)) << lanes).sum(axis=1)
            for axis in range(len(weights.pair_numbers))
        ]
        return at.PairTables(
            np.array([cores.planes, self._x_doubles, pair_doubles, members]),
            self._runs.whole(),
            bounds,
            np.stack(odd, axis=1),
            np.concatenate(additions)[order],
            np.append(np.concatenate(places)[order], prefetched),
            *weights,
        )

    def _add_runs(self, gain: int) -> Ints:
        """Returns where each column lies in x, by its rank in order of axes."""
        cores, side, stride = self._cores, self._columns, self._cores.stride(gain)
        electrons, offsets = cores.column_ones + 2 - gain, np.arange(0, stride, LANES)
        live = np.minimum(LANES, cores.members(gain) - offsets % (stride // cores.planes))
        starts = np.zeros(1 << len(side.global_axes), np.int64)
        for prefix in side.prefixes(electrons):
            length = comb(len(side.local_axes), electrons - prefix.bit_count())
            first_run = self._runs.add_columns(self._x_doubles + offsets, length, stride, live)
            self.parts.append(ColumnPart(gain, prefix, length, first_run))
            starts[prefix] = self._x_doubles
            self._x_doubles += length * stride
        self._x_doubles += LANES * stride
        ranks, prefixes = np.divmod(side.places(electrons), 1 << PREFIX_BITS)
        places: Ints = starts[prefixes] + stride * ranks
        return places


def additions_of(cores: Ints, orbitals: int, count: int) -> Ints:
    """For each core, the masks of `count` of its empty orbitals. All have as many electrons."""
    empty = np.nonzero(cores[:, None] >> np.arange(orbitals) & 1 == 0)[1].reshape(len(cores), -1)
    choices = np.array(list(combinations(range(empty.shape[1]), count)), np.int64)
    masks: Ints = (1 << empty)[:, choices].sum(axis=2)
    return masks
