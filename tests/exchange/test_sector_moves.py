"""Every amplitude of a sector arrives where it should."""

import mmap
from itertools import combinations
from math import comb

import numpy as np
import pytest
from msgspec.structs import replace

from qshard.exchange import mesh as mesh_module
from qshard.exchange.column_shuffle import shuffle_columns
from qshard.kernels.team import Team, allocate
from qshard.placement.dealing import deal, most_shards
from qshard.placement.moves import Remap, Shuffle
from qshard.placement.sector_walk import sector_layout
from qshard.state.layout import Shape, mask_of, members_of
from qshard.state.sector import Sector
from qshard.state.slices import Piece, Slice
from tests.support.meshes import run_on_mesh
from tests.support.sectors import logical_indices
from tests.support.states import value_at

LABELS = (0, 5, 0, 6, 7, 1, 4, 5, 2, 3, 0, 5, 1, 6, 2, 3) * 2
TRANSPORTS = {
    "alone": ([1], "auto"),
    "direct": ([3], "auto"),
    "rings": ([4], "auto"),
    "tcp": ([3], "tcp"),
    "mixed": ([2, 1, 2], "auto"),
}


def shape_of(rows, columns, counts, global_rows, global_columns, real=True, labels=()):
    sector = Sector(((1 << rows) - 1) << columns, (1 << columns) - 1, tuple(sorted(counts)), labels)
    return Shape(rows + columns, real, global_rows + global_columns, sector, global_rows)


def random_shape(rng, ranks):
    """One pair of counts, a conserved total, or any pairs. Sides may be empty, full or global."""
    while True:
        rows, columns = rng.integers(1, 12, 2).tolist()
        pairs = [(k, m) for k in range(rows + 1) for m in range(columns + 1)]
        chosen = [pairs[at] for at in rng.permutation(len(pairs))[:4]]
        same_total = [pair for pair in pairs if sum(pair) == sum(chosen[0])]
        counts = [chosen[:1], [(rows // 2, columns // 2)], same_total, chosen][rng.integers(4)]
        split = [int(rng.integers(min(side, 3) + 1)) for side in (rows, columns)]
        shape = shape_of(rows, columns, counts, *split, real=bool(rng.integers(2)))
        if most_shards(shape) >= ranks:
            return shape


def random_labelled(rng, ranks):
    shape, order = random_shape(rng, ranks), 2 << int(rng.integers(3))
    labels = order - 1, *rng.integers(order, size=shape.qubits - 1).tolist()
    sector = replace(shape.sector, labels=labels, irrep=int(rng.integers(order)))
    return replace(shape, sector=sector)


def dealt(shape, ranks):
    """Labelled rows get room for segments in any layout."""
    ownership, sector = deal(shape, ranks), shape.sector
    if not sector.labels:
        return ownership
    form, columns = ownership.sector, members_of(sector.column_axes)
    low = form.column_bits - form.spread_mask.bit_count()
    layouts = [(*each, *columns) for each in combinations(columns, low)]
    return replace(ownership, sector=form.with_segments_for(layouts))


def random_swaps(rng, form):
    lowest = members_of(form.spread_mask if form.labels else form.column_mask)
    columns = lowest, range(form.global_column_bits)
    rows = (
        range(form.column_bits, form.column_bits + form.row_bits),
        range(form.global_column_bits, form.global_bits),
    )
    swaps = []
    for lows, highs in columns, rows:
        pairs = zip(rng.permutation(lows), form.shard_bits + rng.permutation(highs), strict=False)
        swaps += [(int(low), int(high)) for low, high in pairs if rng.random() < 0.7]
    return tuple(swaps)


def random_pieces(rng, form, swaps):
    free = form.row_mask & ~mask_of(low for low, _ in swaps)
    bits = rng.permutation([bit for bit in range(form.shard_bits) if (free >> bit) & 1])
    fixed = mask_of(bits[: rng.integers(4)].tolist())
    values = rng.permutation([value for value in range(fixed + 1) if not value & ~fixed])
    parts = np.array_split(values, rng.integers(len(values)) + 1)
    return [Piece(fixed, tuple(sorted(part.tolist()))) for part in parts]


def random_square(rng, ranks):
    while True:
        side = int(rng.integers(1, 12))
        ones, split = int(rng.integers(side + 1)), rng.integers(min(side, 3) + 1, size=2).tolist()
        shape = shape_of(side, side, [(ones, ones)], *split, real=bool(rng.integers(2)))
        if most_shards(shape) >= ranks:
            return shape


def mirrored_pieces(rng, form):
    """Each is its own transposition."""
    fixed = mask_of(
        rng.permutation(min(form.row_bits, form.column_bits))[: rng.integers(3)].tolist()
    )
    values, shift = [value for value in range(fixed + 1) if not value & ~fixed], form.column_bits
    pairs = rng.permutation(
        [(u << shift | v, v << shift | u) for u in values for v in values if u <= v]
    )
    parts = np.array_split(pairs, rng.integers(len(pairs)) + 1)
    return [Piece(fixed << shift | fixed, tuple(np.unique(part).tolist())) for part in parts]


def expected(ownership, rank, layout, number, density):
    values = np.zeros(ownership.doubles_of(rank))
    indices = logical_indices(ownership, rank, layout)
    values[: len(indices)] = np.where(indices < 0, 0, value_at(indices, number, density))
    return values


def move_and_check(mesh, rng, shape, team, vectors, rounds):
    ownership, density = dealt(shape, mesh.ranks), rng.choice([1, 1, 0.5, 0.02])
    form, layout = ownership.sector, sector_layout(shape, range(shape.qubits))
    for number, vector in enumerate(vectors):
        vector[:] = expected(ownership, mesh.rank, layout, number, density)

    def shuffled(before, **spread):
        after = *rng.permutation(before[: form.column_bits]).tolist(), *before[form.column_bits :]
        move = Shuffle(before, after, len(vectors), **spread)
        for piece in random_pieces(rng, form, ()):
            for part in (Slice(piece.fixed, value) for value in piece.values):
                shuffle_columns(vectors, move, ownership, mesh.rank, team, part)
        return after

    for _ in range(rounds):
        swaps = random_swaps(rng, form)
        pieces = random_pieces(rng, form, swaps)
        if shape.sector.is_square and rng.random() < 0.7:
            swaps, pieces = form.spin_swaps, mirrored_pieces(rng, form)
        is_spread = bool(form.labels) and any(low < form.column_bits for low, _ in swaps)
        if is_spread:
            layout = shuffled(layout, is_spread_after=True)
        finishers = [
            mesh.start_remap(vectors, swaps, ownership, team, piece, is_middle=piece is pieces[0])
            for piece in pieces
        ]
        for finish in finishers:
            finish()
        layout = shuffled(Remap(swaps, 1).layout_after(layout), is_spread_before=is_spread)
        for number, vector in enumerate(vectors):
            wanted = expected(ownership, mesh.rank, layout, number, density)
            np.testing.assert_array_equal(vector, wanted, f"{shape} {swaps} {pieces}")


@pytest.mark.parametrize("name", TRANSPORTS)
@pytest.mark.parametrize("draw_shape", [random_shape, random_square, random_labelled])
def test_random_remaps_and_shuffles(name, draw_shape, monkeypatch):
    machines, transport = TRANSPORTS[name]
    monkeypatch.setattr(mesh_module, "HUGE_PAGE_BYTES", 0)  # so that small vectors are shared too

    def work(mesh):
        rng, team = np.random.default_rng(len(name)), Team(2)
        for _ in range(60):
            shape, count = draw_shape(rng, mesh.ranks), int(rng.integers(1, 3))
            ownership = dealt(shape, mesh.ranks)
            if name in ("direct", "mixed"):
                mesh.all_gather(b"")
                mesh._arena = None
                vectors = mesh.allocate(ownership, count, team)
                mesh.all_gather(b"")
            else:
                vectors = [allocate(ownership.doubles_of(mesh.rank)) for _ in range(count)]
            mesh.exchanger.schedules._tables.clear()
            move_and_check(mesh, rng, shape, team, vectors, rounds=3)

    run_on_mesh(work, machines, transport=transport, threads=2, chunk_rows=300)


@pytest.mark.parametrize("name", TRANSPORTS)
@pytest.mark.parametrize(
    "sizes",
    [
        (12, 15, [(6, 7)], 2, 2),
        (14, 14, [(7, 7)], 3, 0),
        (12, 17, [(6, 8)], 2, 2, True, LABELS[:29]),
    ],
)
def test_large_matrices(name, sizes):
    """They take many batches, tickets, pages and links."""
    machines, transport = TRANSPORTS[name]
    shape = shape_of(*sizes)

    def work(mesh):
        ownership, team = dealt(shape, mesh.ranks), Team(3)
        private = [allocate(ownership.doubles_of(mesh.rank))]
        vectors = private if name == "rings" else mesh.allocate(ownership, 1, team)
        move_and_check(mesh, np.random.default_rng(5), shape, team, vectors, rounds=3)

    run_on_mesh(work, machines, transport=transport, threads=3)


@pytest.mark.parametrize("labels", [(), LABELS[:24]])
def test_a_shuffle_leaves_out_just_the_rows_that_are_known_to_be_zero(labels):
    ownership = deal(shape_of(8, 16, [(4, 8)], 2, 0, labels=labels), 1)
    before, after = tuple(range(24)), (*range(15, -1, -1), *range(16, 24))
    vector = expected(ownership, 0, before, 0, 1)
    old, new = vector.copy(), expected(ownership, 0, after, 0, 1)
    reached = (1 << 3, 1), (1 << 17, 1), (1 << 19, 0), (1 << 23, 1), (3 << 20, 1)
    shuffle_columns([vector], Shuffle(before, after, 1, reached), ownership, 0, Team(3))
    indices = logical_indices(ownership, 0, before)
    is_moved = np.flatnonzero((indices >= 0) & (indices & 0x8A0000 == 0x820000))
    old[is_moved] = new[is_moved]
    assert 0 < len(is_moved) < len(vector) / 4
    np.testing.assert_array_equal(vector, old)


@pytest.mark.parametrize("transport", ["auto", "tcp"])
def test_offsets_above_2_to_the_31(transport):
    """Only one small piece at the end of two 20 GiB shards is ever touched."""
    shape = shape_of(21, 16, [(10, 8)], 1, 0)
    ownership, width = deal(shape, 2), comb(16, 8)
    fixed, value = 0xFFFF << 20, 0xFE00 << 20
    swaps, before = ((17, 36),), tuple(range(37))
    after = Remap(swaps, 1).layout_after((*before[15::-1], *before[16:]))

    def work(mesh):
        team, vector = Team(1), sparse_zeros(ownership.doubles_of(mesh.rank))
        [(_, grid)] = ownership.grids_of(
            mesh.rank, tuple(range(ownership.shard_bits + ownership.global_bits))
        )
        rows = np.flatnonzero(grid.rows & fixed == value)
        offsets = rows[:, None] * width + np.arange(width)
        grid = grid._replace(rows=grid.rows[rows])
        assert offsets.min() > 1 << 31

        def values(layout):
            _, rows, columns = grid.relabelled(layout)
            return 1.0 + (rows[:, None] | columns)

        vector[offsets] = values(before)
        piece = Piece(fixed, (value,))
        mesh.start_remap([vector], swaps, ownership, team, piece, is_middle=True)()
        middle, part = Remap(swaps, 1).layout_after(before), Slice(fixed, value)
        shuffle_columns([vector], Shuffle(middle, after, 1), ownership, mesh.rank, team, part)
        np.testing.assert_array_equal(vector[offsets], values(after))

    run_on_mesh(work, [2], transport=transport)


def sparse_zeros(doubles):
    no_reserve = 0x4000
    return np.frombuffer(mmap.mmap(-1, 8 * doubles, flags=mmap.MAP_PRIVATE | no_reserve))


@pytest.mark.parametrize("name", ["alone", "rings", "tcp", "mixed"])
def test_buffers_of_any_sizes_arrive_bit_for_bit(name):
    machines, transport = TRANSPORTS[name]

    def message(call, sender, receiver, size):
        rng = np.random.default_rng([call, sender, receiver])
        return rng.normal(size=size) * (rng.random(size) < rng.choice([1, 0.3, 0]))

    def work(mesh):
        rng, team, rank = np.random.default_rng(3), Team(3), mesh.rank
        for call in range(40):
            sizes = rng.choice([0, 0, 1, 7, 8, 1001, 70_003, 300_000], (mesh.ranks, mesh.ranks))
            sends = {to: message(call, rank, to, n) for to, n in enumerate(sizes[rank]) if n}
            rooms = {peer: np.full(n + 2, 7.0) for peer, n in enumerate(sizes[:, rank])}
            mesh.exchange_buffers(team, sends, {peer: room[1:-1] for peer, room in rooms.items()})
            for peer, room in rooms.items():
                assert room[1:-1].tobytes() == message(call, peer, rank, len(room) - 2).tobytes()
                assert room[0] == room[-1] == 7

    run_on_mesh(work, machines, transport=transport, threads=3)
