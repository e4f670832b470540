"""Finding a circuit's sector, and storing each of its amplitudes exactly once."""

from itertools import combinations

import numpy as np
import pytest
from msgspec.structs import replace

from qshard.compiler.lowering.lower import lower
from qshard.compiler.sector.detection import find_sector
from qshard.model import reference
from qshard.model.circuit import Gate
from qshard.placement.dealing import candidate_splits, deal, most_shards, sector_ownerships, split
from qshard.placement.sector_walk import sector_layout
from qshard.state.layout import Shape, mask_of
from qshard.state.sector import Sector
from qshard.state.shard_format import FullFormat
from qshard.state.strings import strings
from qshard.storage.shard_files import ShardsDamagedError, read_grids, write_shards
from qshard.storage.state import ShardRecord, StoredState
from tests.support import sectors
from tests.support.random_problems import random_params

NO_FLIPS = np.zeros(0, np.int64)


@pytest.mark.parametrize("bits", [0, 1, 7])
def test_strings_are_all_combinations_in_order(bits):
    for ones in range(bits + 2):
        assert strings(bits, ones).tolist() == sorted(map(mask_of, combinations(range(bits), ones)))


@pytest.mark.parametrize("order", ["interleaved", "blocked"])
def test_the_sides_of_a_molecule_are_its_spins(order):
    up, down = sectors.spin_qubits(6, order)
    circuit = sectors.conserving_circuit(np.random.default_rng(0), [up, down], [4, 1], 80, 5)
    assert find_sector(lower(circuit), 12, NO_FLIPS) == Sector(
        mask_of(up), mask_of(down), ((4, 1),)
    )


@pytest.mark.parametrize("seed", range(30))
def test_a_state_is_zero_outside_its_sector(seed):
    rng = np.random.default_rng(seed)
    groups = [each.tolist() for each in np.array_split(rng.permutation(10), 1 + seed % 3)]
    ones = [int(rng.integers(len(group) + 1)) for group in groups]
    circuit = sectors.conserving_circuit(rng, groups, ones, int(rng.integers(40)), 4, seed % 2 == 0)
    if seed % 3 and seed % 5 == 0:
        circuit.gates.append(Gate("ry", (groups[0][0],), (0.3,)))
    sector = find_sector(lower(circuit), 10, NO_FLIPS)
    stored = sectors.in_sector(sector)
    assert stored.sum() == sector.size < 1024
    assert abs(reference.state(circuit, random_params(rng, circuit))[~stored]).max() < 1e-14


def random_placement(rng, shape):
    shape = split(shape, int(rng.integers(4)), int(rng.integers(4)))
    ownership = deal(shape, int(rng.integers(1, most_shards(shape) + 1)))
    return ownership, sector_layout(shape, rng.permutation(shape.qubits).tolist())


def random_shape(rng, order):
    pairs = {(int(rng.integers(7)), int(rng.integers(6))) for _ in range(rng.choice([1, 4]))}
    rows = mask_of(rng.permutation(11)[:6].tolist())
    labels = (order - 1, *rng.integers(order, size=10).tolist()) if order > 1 else ()
    sector = Sector(rows, 2047 & ~rows, tuple(sorted(pairs)), labels, int(rng.integers(order)))
    return Shape(11, bool(rng.integers(2)), 0, sector) if sector.size else random_shape(rng, order)


@pytest.mark.parametrize("order", [1, 2, 4, 8])
@pytest.mark.parametrize("seed", range(20))
def test_each_amplitude_is_stored_once_and_is_found_there(seed, order):
    rng = np.random.default_rng(seed)
    shape = random_shape(rng, order)
    ownership, layout = random_placement(rng, shape)
    held = [sectors.logical_indices(ownership, rank, layout) for rank in range(ownership.ranks)]
    stored = np.flatnonzero(np.tile(sectors.in_sector(shape.sector), 2 - shape.real))
    assert sorted(each for each in np.concatenate(held) if each >= 0) == stored.tolist()
    assert shape.stored_doubles == len(stored)
    logical = np.arange(1 << shape.axes)
    physical = sum(((logical >> axis) & 1) << bit for bit, axis in enumerate(layout))
    for rank, indices in enumerate(held):
        expected = np.full(len(logical), -1)
        expected[indices[indices >= 0]] = np.flatnonzero(indices >= 0)
        assert ownership.offsets_in(rank, physical, layout).tolist() == expected.tolist()
        assert len(indices) > 0


def places(grids):
    return sorted(
        (start + offset, row | column)
        for grid in grids
        for start, row in zip(grid.starts.tolist(), grid.rows.tolist(), strict=True)
        for offset, column in enumerate(grid.columns.tolist())
    )


@pytest.mark.parametrize("order", [1, 2, 8])
@pytest.mark.parametrize("seed", range(5))
def test_grids_of_few_rows_hold_the_same_places(seed, order):
    rng = np.random.default_rng(seed)
    ownership, layout = random_placement(rng, random_shape(rng, order))
    stored = ownership.format
    for shard in range(len(stored.prefixes)):
        parts = list(stored.grids(shard, layout, most_rows=2))
        assert all(len(each.rows) <= 2 * stored.planes for each in parts)
        assert places(parts) == places(stored.grids(shard, layout))


def test_so_do_those_of_the_full_vector():
    stored = FullFormat(18)
    (whole,), parts = stored.grids(1, ()), list(stored.grids(1, (), most_rows=3))
    assert len(parts) == -(-len(whole.rows) // 3) > 1
    assert places(parts) == places([whole])


@pytest.mark.parametrize("order", [1, 2, 8])
@pytest.mark.parametrize("seed", range(10))
def test_files_load_on_any_split_and_layout(seed, order, tmp_path):
    rng = np.random.default_rng(seed)
    shape = random_shape(rng, order)
    ownership, layout = random_placement(rng, shape)
    records = []
    for rank in range(ownership.ranks):
        own = [ShardRecord.of(ownership, shard, 0) for shard in ownership.shards_of(rank)]
        records += write_shards(
            tmp_path, "a", own, sectors.logical_indices(ownership, rank, layout) + 0.5
        )
    stored = StoredState.from_records(shape, layout, ownership, records)
    ownership, layout = random_placement(rng, shape)

    def load(rank):
        vector = np.zeros(ownership.doubles_of(rank))
        read_grids(
            tmp_path,
            stored,
            [g.relabelled(layout) for _, g in ownership.grids_of(rank, layout)],
            vector,
        )
        return vector[vector > 0] - 0.5

    for rank in range(ownership.ranks):
        indices = sectors.logical_indices(ownership, rank, layout)
        assert load(rank).tolist() == indices[indices >= 0].tolist()
    holds = [any(stored.ownership.format.grids(each.shard, stored.layout)) for each in records]
    last = records[np.flatnonzero(holds)[-1]].file
    (tmp_path / last).write_bytes(b"")
    with pytest.raises(ShardsDamagedError, match=f"{last} is short"):
        list(map(load, range(ownership.ranks)))


@pytest.mark.parametrize(("ranks", "most_gib"), [(16, 9.0), (15, 10.0)])
def test_38_qubits_at_half_filling_are_dealt_evenly(ranks, most_gib):
    up = mask_of(range(0, 38, 2))
    shape = Shape(38, True, 0, Sector(up, up << 1, ((10, 9),)))
    splits = candidate_splits(shape, [0b1111], ranks)
    assert {(each.global_bits, each.global_row_bits) for each in splits} >= {(4, 4), (4, 2)}
    for each in splits:
        assert replace(each, global_bits=0, global_row_bits=0) == shape
        dealt = sector_ownerships(each, [0b1111], ranks)
        assert 2 * 8 * min(one.most_doubles for one in dealt) < most_gib * 2**30
