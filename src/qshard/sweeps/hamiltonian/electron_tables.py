"""Build the tables of the molecular kernel."""

from itertools import pairwise
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, DTypeLike, NDArray

from qshard.arrays import Floats, Ints
from qshard.kernels.hamiltonian import electron_tables as kernel
from qshard.kernels.hamiltonian.hops import HOPS_AT_ONCE
from qshard.kernels.hamiltonian.multiply import MAX_SOURCES, ROW
from qshard.kernels.team import allocate
from qshard.kernels.vector import LANES
from qshard.planning.hamiltonian.passes import ElectronPass
from qshard.planning.hamiltonian.products import (
    Product,
    Side,
    crossings,
    modes_above,
    products_of,
)
from qshard.planning.hamiltonian.terms import parities, spread
from qshard.planning.layout import Layout, bits_of, members_of
from qshard.sweeps.hamiltonian.strings import Strings

_JOBS_IN_A_SHARD = 64
_SMALLEST_JOB_ROWS = 512


class _Growing:
    """An array that is built piece by piece."""

    def __init__(self, dtype: DTypeLike, *row: int) -> None:
        self._pieces: list[NDArray[Any]] = [np.empty((0, *row), dtype)]
        self.length = 0

    def add(self, piece: ArrayLike) -> int:
        """Where the piece starts."""
        empty = self._pieces[0]
        self._pieces.append(np.asarray(piece).astype(empty.dtype).reshape(-1, *empty.shape[1:]))
        self.length += len(self._pieces[-1])
        return self.length - len(self._pieces[-1])

    def add_columns(self, *columns: ArrayLike) -> int:
        return self.add(np.stack(np.broadcast_arrays(*columns), axis=-1))

    def whole(self) -> NDArray[Any]:
        return np.concatenate(self._pieces)


class TableBuilder:
    """The kernel's tables, pass after pass. Only offsets and outer bits depend on the layout."""

    def __init__(self, layout: Layout, shard_bits: int) -> None:
        self._layout = layout
        self._job_rows = max((1 << shard_bits) // ROW // _JOBS_IN_A_SHARD, _SMALLEST_JOB_ROWS)
        self.block_rows = 0
        self._passes = _Growing(np.int64, kernel.SECTORS + kernel.MAX_SIDE + 2)
        self._jobs, self._outers = _Growing(np.int64, 5), _Growing(np.int64, 3)
        self._a_strings, self._b_strings = _Growing(np.int64, 10), _Growing(np.int64, 3)
        self._chunks, self._sources = _Growing(np.int32, 5), _Growing(np.int32, 3)
        self._pointers, self._entries = _Growing(np.uint32), _Growing(np.uint16, 2)
        self._values = _Growing(np.float64)

    def arrays(self) -> tuple[NDArray[Any], ...]:
        """The fields of the kernel's `Tables`."""
        lanes = np.arange(ROW)
        signs: Floats = 1.0 - 2.0 * parities(np.arange(2 * ROW)[:, None] & (lanes | ROW))
        integers = (self._passes, self._jobs, self._outers, self._a_strings, self._b_strings)
        return (
            *(table.whole() for table in (*integers, self._chunks, self._sources, self._pointers)),
            self._entries.whole().ravel(),
            _aligned(self._values.whole()),
            _aligned(signs.ravel()),
        )

    def add(self, each: ElectronPass) -> None:
        a, b = Strings(members_of(each.side_a)), Strings(members_of(each.side_b))
        outer = members_of((1 << len(self._layout)) - 1 & ~each.tile)
        first_job = self._add_jobs(a, b, each.one_spin)
        first_outer = self._outers.add_columns(
            self._bits(outer), modes_above(outer, a.side), modes_above(outer, b.side)
        )
        products = products_of(each.doubles, a.side, b.side)
        chunks = self._add_chunks([each for each in products if each.on_a.flips.any()], a, b)
        still = self._add_still([each for each in products if not each.on_a.flips.any()], b)
        hop_fields, hops, by_a = self._add_hops(each, a, b, outer)
        self._a_strings.add_columns(
            spread(a.strings, self._bits(a.side)),
            a.codes(each.lowest),
            a.strings,
            a.counts,
            crossings(a.strings, a.side, b.side),
            chunks[:-1],
            chunks[1:],
            hops[:-1],
            hops[1:],
            by_a,
        )
        first_b = self._b_strings.add_columns(
            spread(b.strings, self._bits(b.side)), b.codes(each.lowest), b.strings
        )
        self._passes.add(
            [
                *(first_job, self._jobs.length, bits_of(each.tile, self._layout)),
                *(each.overwrites, each.one_spin, first_outer, self._outers.length, len(b.side)),
                *still,
                *hop_fields,
                *(first_b + b.sectors),
            ]
        )

    def _bits(self, axes: Side) -> Side:
        return tuple(map(self._layout.index, axes))

    def _add_values(self, values: Floats) -> int:
        """They start on a cache line."""
        return self._values.add(np.append(values, np.zeros(-values.size % LANES)))

    def _add_jobs(self, a: Strings, b: Strings, one_spin: bool) -> int:
        """Large blocks come first, and are shared out if a shard has few of them."""
        a_size, b_size = len(a.side), len(b.side)
        if one_spin:
            totals = range(a_size + b_size + 1)
            blocks = [(max(0, total - b_size), min(total, a_size), total) for total in totals]
        else:
            blocks = [(k, k, count) for k in range(a_size + 1) for count in range(b_size + 1)]
        jobs = []
        for fewest, most, electrons in blocks:
            first, end = a.sectors[fewest], a.sectors[most + 1]
            lengths = np.diff(b.sectors)[electrons - one_spin * a.counts[first:end]]
            rows = int((lengths | 1).sum())
            self.block_rows = max(self.block_rows, rows)
            parts = min(-(-rows // self._job_rows), end - first)
            cuts = first + (end - first) * np.arange(parts + 1) // parts
            for start, stop in pairwise(cuts):
                lines = self._a_strings.length + np.array([first, end, start, stop])
                jobs.append((-rows, [*lines, electrons]))
        return self._jobs.add([job for _, job in sorted(jobs, key=lambda job: job[0])])

    def _add_still(self, products: list[Product], b: Strings) -> tuple[int, int]:
        """The one product, if any, that leaves side A as it is."""
        if not products:
            return 0, -1
        moves, (weights,) = products[0].on_b, products[0].weights
        links = b.links(moves.flips, moves.flips ^ moves.sources).padded(2, len(weights))
        first = self._entries.add_columns(ROW * b.rows[links.beyond], links.signed_move)
        pointers = self._pointers.add(first + b.bounds(links.number))
        return pointers, self._add_values(_with_negatives(np.append(weights, 0.0)))

    def _add_chunks(self, products: list[Product], a: Strings, b: Strings) -> Ints:
        """The bounds of each string's chunks."""
        chunks = np.vstack(
            [np.empty((0, 6), np.int64), *(self._chunks_of(each, a, b) for each in products)]
        )
        chunks = chunks[np.argsort(chunks[:, 0], kind="stable")]
        return self._chunks.add(chunks[:, 1:]) + a.bounds(chunks[:, 0])

    def _chunks_of(self, product: Product, a: Strings, b: Strings) -> Ints:
        """Each with its target before it."""
        weights, columns = _distinct_columns(product.weights)
        number, move, beyond, odd = b.links(product.on_b.flips, product.on_b.sources)
        first_entry = self._entries.add_columns(ROW * b.rows[beyond], columns[odd, move])
        pointers = self._pointers.add(first_entry + b.bounds(number))

        flips = product.on_a.flips
        number, move, beyond, odd = a.links(flips, flips ^ product.on_a.sources)
        # An odd move on side B has a string that runs through all of side A.
        odd ^= parities(a.strings[beyond] & ~flips[move]) & product.gain
        rows = self._add_values(weights) + move * weights.shape[1]
        first = self._sources.add_columns(self._a_strings.length + beyond, rows, 1 - 2 * odd)
        bounds = a.bounds(number)
        sizes = np.diff(bounds)
        parts = -(-sizes // MAX_SOURCES)
        target = np.repeat(np.arange(len(parts)), parts)
        part = np.arange(len(target)) - np.searchsorted(target, target)
        start, end = (
            first + bounds[target] + sizes[target] * k // parts[target] for k in (part, part + 1)
        )
        fields = target, start, end, product.gain, pointers, weights.shape[1]
        return np.stack(np.broadcast_arrays(*fields), axis=-1)

    def _add_hops(
        self, each: ElectronPass, a: Strings, b: Strings, outer: Side
    ) -> tuple[list[int], Ints, Ints]:
        """The pass's fields, the bounds of each A string's hops, and where its amplitudes are."""
        on_a = each.hops.x & each.side_a != 0
        a_hops, b_hops = each.hops[on_a], each.hops[~on_a]
        # A hop of amplitude zero stands between those of the two sides, and pads both.
        zero = np.zeros((min(1, len(each.hops)), each.hops.amplitudes.shape[1]))
        amplitudes = np.vstack([a_hops.amplitudes, zero, b_hops.amplitudes])
        a_count = len(amplitudes) - len(b_hops)
        by_b = b.z_sums(amplitudes)

        links = a.hop_links(a_hops.x).padded(HOPS_AT_ONCE, len(a_hops))
        first = self._sources.add_columns(
            self._a_strings.length + links.beyond, links.signed_move, 0
        )
        a_bounds = first + a.bounds(links.number)

        links = b.hop_links(b_hops.x).padded(2, -1)
        signed = 2 * a_count + links.signed_move
        first = self._entries.add_columns(ROW * b.rows[links.beyond], ROW * signed)
        lanes = Strings(each.lowest)
        by_lane = lanes.z_sums(amplitudes)[:, lanes.numbers] + amplitudes[:, -1:]
        fields = [
            len(amplitudes),
            self._pointers.add(first + b.bounds(links.number)) if len(b_hops) else -1,
            self._add_values(by_lane),
            self._add_values(amplitudes[:, outer].T),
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


def _aligned(values: Floats) -> Floats:
    copy = allocate(len(values))
    copy[:] = values
    return copy
