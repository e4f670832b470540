"""Build the tables of the molecular kernel."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from qshard.arithmetic.operator_passes import ElectronPass
from qshard.arithmetic.terms import Hops
from qshard.arrays import Floats, Ints
from qshard.compiler.operators.products import DenseProduct, crossings, modes_above, products_of
from qshard.kernels.hamiltonian import electron_tables as kernel
from qshard.kernels.hamiltonian.hops import HOPS_AT_ONCE
from qshard.kernels.hamiltonian.multiply import MAX_SOURCES, ROW
from qshard.kernels.vector import LANES
from qshard.numerics.bit_tables import parities
from qshard.state.layout import Layout, mask_of, members_of
from qshard.sweeps.hamiltonian.jobs import numbered_parts, plan_jobs
from qshard.sweeps.hamiltonian.modes import ModeBits
from qshard.sweeps.hamiltonian.strings import OccupationStrings
from qshard.sweeps.tables import GrowingTable, aligned


class ElectronTableBuilder:
    """Builds `Tables`, pass after pass. Only offsets and outer bits follow the layout."""

    def __init__(self, layout: Layout, shard_bits: int) -> None:
        self._layout = layout
        self._shard_bits = shard_bits
        self.block_rows = 0
        self._first_line = 0
        """Of the pass that is being added."""
        self._passes = GrowingTable(np.int64, 2 * kernel.PART_COLUMNS)
        self._jobs = GrowingTable(np.int64, kernel.JOB_COLUMNS)
        self._lanes, self._outers = GrowingTable(np.int64), GrowingTable(np.int64, 3)
        self._a_strings, self._b_strings = GrowingTable(np.int64, 10), GrowingTable(np.int64, 3)
        self._chunks, self._sources = GrowingTable(np.int32, 5), GrowingTable(np.int32, 3)
        self._pointers, self._entries = GrowingTable(np.uint32), GrowingTable(np.uint16, 2)
        self._values = GrowingTable(np.float64)

    def arrays(self) -> tuple[NDArray[Any], ...]:
        """The fields of the kernel's `Tables`."""
        lanes = np.arange(ROW)
        signs: Floats = 1.0 - 2.0 * parities(np.arange(2 * ROW)[:, None] & (lanes | ROW))
        integers = self._passes, self._jobs, self._lanes, self._outers, self._a_strings
        return (
            *(table.whole() for table in integers),
            *(table.whole() for table in (self._b_strings, self._chunks, self._sources)),
            self._pointers.whole(),
            self._entries.whole().ravel(),
            aligned(self._values.whole()),
            aligned(signs.ravel()),
        )

    def add(self, each: ElectronPass) -> None:
        a, b = (
            OccupationStrings(members_of(each.side_a)),
            OccupationStrings(members_of(each.side_b)),
        )
        modes = ModeBits(each, self._layout)
        jobs = plan_jobs(each, a, b, modes, self._layout, self._shard_bits)
        self._first_line = self._a_strings.length
        jobs.table[:, : kernel.FIRST_LANE] += self._first_line
        jobs.table[:, [kernel.FIRST_LANE, kernel.END_LANE]] += self._lanes.add(jobs.lanes)
        first_job = self._jobs.add(jobs.table)
        self.block_rows = max(self.block_rows, int(jobs.table[0, kernel.ROWS]))
        first_outer = self._outers.add_columns(
            modes.outer_bits, modes_above(modes.outer, a.side), modes_above(modes.outer, b.side)
        )
        first_b = self._b_strings.add_columns(
            modes.offsets(b.strings, b.side), b.codes(modes.lanes), b.strings
        )
        shared = [first_job, self._jobs.length, jobs.tile, each.overwrites, each.is_packed]
        shared += [each.one_spin, first_outer, self._outers.length, len(b.side), len(each.parts)]
        row = np.zeros((2, kernel.PART_COLUMNS), np.int64)
        for part in range(len(each.parts)):
            row[part] = (
                *shared,
                *self._add_part(each, bool(part), a, b, modes),
                *first_b + b.sectors,
            )
        self._passes.add(row)

    def _add_part(
        self,
        each: ElectronPass,
        is_imaginary: bool,
        a: OccupationStrings,
        b: OccupationStrings,
        modes: ModeBits,
    ) -> list[int]:
        """The pass's fields from LINE_SHIFT on."""
        moves = each.parts[is_imaginary]
        products = products_of(moves.doubles, a.side, b.side, is_imaginary)
        chunks = self._add_chunks([each for each in products if each.on_a.flips.any()], a, b)
        b_only = self._add_b_only([each for each in products if not each.on_a.flips.any()], b)
        hop_fields, hops, by_a = self._add_hops(moves.hops, is_imaginary, a, b, modes.outer)
        first = self._a_strings.add_columns(
            modes.offsets(a.strings, a.side),
            a.codes(modes.lanes),
            a.strings,
            a.counts,
            crossings(a.strings, a.side, b.side),
            chunks[:-1],
            chunks[1:],
            hops[:-1],
            hops[1:],
            by_a,
        )
        return [first - self._first_line, *b_only, *hop_fields]

    def _add_values(self, values: Floats) -> int:
        """They start on a cache line."""
        return self._values.add(np.append(values, np.zeros(-values.size % LANES)))

    def _add_b_only(self, products: list[DenseProduct], b: OccupationStrings) -> tuple[int, int]:
        """The one product, if any, that leaves side A as it is."""
        if not products:
            return 0, -1
        on_b, (weights,) = products[0].on_b, products[0].weights
        links = b.links(on_b.flips, on_b.flips ^ on_b.sources).padded(2, len(weights))
        first = self._entries.add_columns(ROW * b.rows[links.linked], links.signed)
        pointers = self._pointers.add(first + b.bounds(links.number))
        return pointers, self._add_values(_with_negatives(np.append(weights, 0.0)))

    def _add_chunks(
        self, products: list[DenseProduct], a: OccupationStrings, b: OccupationStrings
    ) -> Ints:
        """The bounds of each string's chunks."""
        chunks = np.vstack(
            [np.empty((0, 6), np.int64), *(self._chunks_of(each, a, b) for each in products)]
        )
        chunks = chunks[np.argsort(chunks[:, 0], kind="stable")]
        return self._chunks.add(chunks[:, 1:]) + a.bounds(chunks[:, 0])

    def _chunks_of(self, product: DenseProduct, a: OccupationStrings, b: OccupationStrings) -> Ints:
        """The product's rows of `chunks`, each with its target string in front."""
        weights, columns = _distinct_columns(product.weights)
        number, excitation, linked, odd = b.links(product.on_b.flips, product.on_b.sources)
        first_entry = self._entries.add_columns(ROW * b.rows[linked], columns[odd, excitation])
        pointers = self._pointers.add(first_entry + b.bounds(number))

        flips = product.on_a.flips
        number, excitation, linked, odd = a.links(flips, flips ^ product.on_a.sources)
        # An odd excitation on side B has a string that runs through all of side A.
        odd ^= parities(a.strings[linked] & ~flips[excitation]) & product.gain
        rows = self._add_values(weights) + excitation * weights.shape[1]
        first = self._sources.add_columns(self._first_line + linked, rows, 1 - 2 * odd)
        bounds = a.bounds(number)
        sizes = np.diff(bounds)
        parts = -(-sizes // MAX_SOURCES)
        target, part = numbered_parts(parts)
        start, end = (
            first + bounds[target] + sizes[target] * k // parts[target] for k in (part, part + 1)
        )
        fields = target, start, end, product.gain, pointers, weights.shape[1]
        return np.stack(np.broadcast_arrays(*fields), axis=-1)

    def _add_hops(
        self,
        hops: Hops,
        is_imaginary: bool,
        a: OccupationStrings,
        b: OccupationStrings,
        outer: tuple[int, ...],
    ) -> tuple[list[int], Ints, Ints]:
        """The pass's fields, the bounds of each A string's hops, and where its amplitudes are."""
        on_a = hops.x & mask_of(a.side) != 0
        a_hops, b_hops = hops[on_a], hops[~on_a]
        # A hop of amplitude zero stands between those of the two sides, and pads both.
        zero = np.zeros((min(1, len(hops)), hops.amplitudes.shape[1]))
        amplitudes = np.vstack([a_hops.amplitudes, zero, b_hops.amplitudes])
        a_count = len(amplitudes) - len(b_hops)
        by_b = b.z_sums(amplitudes)

        links = a.hop_links(a_hops.x, is_imaginary).padded(HOPS_AT_ONCE, len(a_hops))
        first = self._sources.add_columns(self._first_line + links.linked, links.signed, 0)
        a_bounds = first + a.bounds(links.number)

        links = b.hop_links(b_hops.x, is_imaginary).padded(2, -1)
        signed = 2 * a_count + links.signed
        first = self._entries.add_columns(ROW * b.rows[links.linked], ROW * signed)
        fields = [
            len(amplitudes),
            self._pointers.add(first + b.bounds(links.number)) if len(b_hops) else -1,
            self._add_values(amplitudes[:, [*outer, -1]].T),
            self._add_values(_with_negatives(by_b[:a_count])),
            self._add_values(_with_negatives(by_b)[signed, links.number]) - first,
        ]
        by_a = self._add_values(a.z_sums(amplitudes).T)
        return fields, a_bounds, by_a + len(amplitudes) * np.arange(len(a.strings))


def _with_negatives(rows: Floats) -> Floats:
    return np.stack([rows, -rows], axis=1).reshape(2 * len(rows), *rows.shape[1:])


def _distinct_columns(weights: Floats) -> tuple[Floats, Ints]:
    """The columns and their negatives, once each, and the place of each by sign and column."""
    signed = np.vstack([weights.T, -weights.T]) + 0.0
    places: dict[bytes, int] = {}
    columns = np.array([places.setdefault(column.tobytes(), len(places)) for column in signed])
    distinct = np.zeros((len(weights), -(-len(places) // ROW) * ROW))
    distinct[:, columns] = signed.T
    return distinct, columns.reshape(2, -1)
