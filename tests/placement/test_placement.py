import numpy as np
import pytest
from msgspec.structs import replace

from qshard.arithmetic.operator_passes import ClearPass
from qshard.arithmetic.plan import Phase, Plan
from qshard.placement.dealing import deal
from qshard.placement.moves import PassRange, Remap, Shuffle, moves_between
from qshard.placement.placement import most_ranks, ownerships, place, placements
from qshard.placement.traffic import Traffic
from qshard.state.layout import Shape, mask_of
from qshard.state.ownership import Ownership, even_bounds, even_global_bits
from qshard.state.sector import Sector
from tests.support.sectors import logical_indices


def plan_of(shape, passes, start_layout=None):
    phases = {"forward": Phase("gates", tuple(passes))}
    return Plan(1, shape, shape.qubits, 0, (), 0.0, 0, start_layout, phases)


def random_passes(rng, shape, count, width):
    for _ in range(count):
        axes = rng.permutation(shape.qubits)[: rng.integers(3, width + 1)].tolist()
        yield ClearPass(tile=mask_of(axes), lowest=tuple(axes[: rng.integers(4)]))


def moved(layout, move, shard_bits):
    if isinstance(move, Shuffle):
        assert move.before == layout
        assert move.after[shard_bits:] == layout[shard_bits:]
        return move.after
    lows, highs = zip(*move.swaps, strict=True)
    assert max(lows) < shard_bits <= min(highs)
    assert len(set(lows + highs)) == 2 * len(lows)
    return move.layout_after(layout)


@pytest.mark.parametrize("seed", range(120))
def test_every_pass_runs_once_in_a_layout_that_it_accepts(seed):
    rng = np.random.default_rng(seed)
    shape = Shape(int(rng.choice([8, 12, 20, 38])), bool(seed % 2), 0)
    passes = list(random_passes(rng, shape, int(rng.choice([0, 1, 2, 40])), shape.qubits // 2 + 2))
    start = None
    if seed % 3 == 0:
        start = (*range(shape.qubits, shape.axes), *rng.permutation(shape.qubits).tolist())
    plan = plan_of(shape, passes, start)
    ranks = int(rng.choice([1, 2, 3, 6, 12, 63, 511, 512, 1000]))
    together = int(rng.choice([1, 1, 2, 3, 8, 32]))
    placement = place(plan, ranks, ranks_per_machine=together)
    assert placement.ownership.ranks == min(ranks, most_ranks(plan))
    assert start in (None, placement.start_layout)

    check_placement(placement, plan, together)


@pytest.mark.parametrize("seed", range(12))
def test_excursions_that_the_overflow_leads_send_no_more_and_can_stop(seed):
    rng, shape = np.random.default_rng(seed), Shape(30, bool(seed % 2), 0)
    passes = list(random_passes(rng, shape, 20, 17))
    passes.append(ClearPass(tile=shape.imaginary_mask, lowest=(30,) * (not shape.real)))  # as gates
    phase = Phase("gates", tuple(passes), stops=(1, 7, 8, 15))
    plan = replace(plan_of(shape, passes), phases={"forward": phase})
    *_, together, led, by_home = placements(plan, ownerships(plan, int(rng.choice([3, 7, 15]))))
    check_placement(led, plan)
    check_placement(by_home, plan)
    traffic, placed = Traffic(led.ownership), led.phases["forward"]
    sent, usual = (
        sum(traffic.sent(action, phase) for action in each.phases["forward"].counted_actions)
        for each in (led, together)
    )
    np.testing.assert_allclose(sent, usual, atol=1e-9, rtol=0)
    runs = {at: run for at, run in enumerate(placed.actions) if isinstance(run, PassRange)}
    firsts = {run.start for at, run in runs.items() if at in placed.excursions}
    assert firsts >= set(phase.stops)


def check_placement(placement, plan, together=1):
    """With excursions, a remap of all shards swaps whole home groups, unless the overflow leads.

    The overflow then makes the very moves of a placement that has no excursions.
    """
    passes, shape = plan.phases["forward"].passes, plan.shape
    placed, ownership = placement.phases["forward"], placement.ownership
    whole_bits = (ownership.of_home_groups if placed.excursions else ownership).shard_bits
    of_overflow = []
    for index, action in enumerate(placed.actions if placed.excursions else ()):
        of_overflow += [action] if isinstance(action, Remap) else []
        of_overflow += placed.excursions.get(index, ())
    by_all = tuple(e if isinstance(e, PassRange) else replace(e, scope="all") for e in of_overflow)
    does_overflow_lead = of_overflow and any(
        not other.excursions and other.actions == by_all
        for other in (each.phases["forward"] for each in placements(plan, [ownership], together))
    )

    def bits_of(action, otherwise):
        if isinstance(action, Remap) and action.scope == "all":
            assert max(high for _, high in action.swaps) >= whole_bits
            return ownership.shard_bits if does_overflow_lead else whole_bits
        return otherwise

    walks = (placed.actions, whole_bits), (of_overflow, ownership.shard_bits)
    for actions, bits in walks if placed.excursions else walks[:1]:
        check_walk([(each, bits_of(each, bits)) for each in actions], passes, shape, placement)


def check_walk(actions_and_shard_bits, passes, shape, placement):
    layout, done = placement.start_layout, 0
    for action, shard_bits in actions_and_shard_bits:
        if not isinstance(action, PassRange):
            layout = moved(layout, action, shard_bits)
            continue
        assert (action.start, action.layout) == (done, layout)
        for each in passes[action.start : action.stop]:
            assert not (each.tile | shape.imaginary_mask) & mask_of(layout[shard_bits:])
            assert layout[: len(each.lowest)] == each.lowest
        done = action.stop
    assert done == len(passes)
    assert layout == placement.phases["forward"].layout_after
    assert sorted(layout) == list(range(shape.axes))


def test_a_shuffle_that_is_due_takes_the_outgoing_axes_off_the_lowest_bits():
    first, second = ClearPass(tile=0x0FF, lowest=(0, 1, 2)), ClearPass(tile=0x7F8, lowest=(3, 4, 5))
    actions = place(plan_of(Shape(11, True, 3), [first, second]), 8).phases["forward"].actions
    assert list(map(type, actions)) == [PassRange, Shuffle, Remap, PassRange]
    assert min(low for low, _ in actions[2].swaps) >= 3


@pytest.mark.parametrize("seed", range(30))
def test_moves_reach_any_layout(seed):
    rng = np.random.default_rng(seed)
    layout, target = (tuple(rng.permutation(16).tolist()) for _ in range(2))
    shard_bits = int(rng.integers(6, 17))
    for move in moves_between(layout, target, shard_bits):
        layout = moved(layout, move, shard_bits)
    assert layout == target


@pytest.mark.parametrize("ranks", [1, 2, 3, 5, 63, 255, 504, 511, 1000])
def test_loads_are_nearly_even(ranks):
    shards = 1 << even_global_bits(ranks)
    sizes = np.diff(even_bounds(shards, ranks))
    assert sizes.sum() == shards
    assert sizes.min() >= 1
    assert sizes.max() <= 1.15 * shards / ranks


def test_offsets_at_38_qubits_do_not_wrap():
    ownership = Ownership(29, even_bounds(512, 512))
    assert ownership.format.start(511) + ownership.doubles_of(511) == 2**38


@pytest.mark.parametrize(("ranks", "home"), [(1, 0), (7, 0), (7, 8), (5, 8), (3, 16), (31, 2)])
def test_every_shard_has_one_owner_and_place(ranks, home):
    ownership = Ownership(5, even_bounds(64, ranks), home)
    listed = sorted(
        (shard, rank, place)
        for rank in range(ranks)
        for place, shard in enumerate(ownership.shards_of(rank))
    )
    shards, owners, places = map(list, zip(*listed, strict=True))
    assert shards == list(range(64))
    assert [ownership.owner_of(shard) for shard in shards] == owners
    assert [each.tolist() for each in ownership.locate(np.arange(64))] == [owners, places]
    offsets = ownership.offsets_in(ranks - 1, np.arange(64 << 5), tuple(range(11)))
    assert offsets[offsets >= 0].tolist() == list(range(ownership.doubles_of(ranks - 1)))


@pytest.mark.parametrize(("ranks", "home"), [(3, 0), (4, 0), (7, 0), (3, 4), (7, 2)])
def test_traffic_agrees_with_following_every_amplitude(ranks, home):
    ownership = Ownership(4, even_bounds(16, ranks), home)
    remap = Remap(((1, 4), (3, 6)), 1)
    sent = np.zeros(ranks)
    for index in range(1 << 8):
        target = index
        for low, high in remap.swaps:
            target ^= ((index >> low ^ index >> high) & 1) * (1 << low | 1 << high)
        source = ownership.owner_of(index >> 4)
        sent[source] += source != ownership.owner_of(target >> 4)
    predicted = Traffic(ownership).sent(remap, Phase("gates")) * ownership.most_doubles
    np.testing.assert_allclose(predicted, sent, atol=1e-9, rtol=0)


@pytest.mark.parametrize("storage", ["full", "sector"])
@pytest.mark.parametrize("ranks", [2, 8, 15, 16, 64])
def test_stored_layouts_are_followed_on_any_rank_count(storage, ranks):
    """The tiles alone would need no remap at all."""
    sector = Sector(0x55555, 0xAAAAA, ((5, 5),)) if storage == "sector" else None
    shape, tour = Shape(20, True, 4, sector, 2 * bool(sector)), [0xF << k for k in (4, 16, 8, 4)]
    passes = [ClearPass(tile=0xF, global_axes=axes) for axes in tour for _ in range(3)]
    placement = place(plan_of(shape, passes), ranks)
    ownership, actions = placement.ownership, placement.phases["forward"].actions
    tops = [
        mask_of(each.layout[ownership.shard_bits :])
        for each in actions
        if isinstance(each, PassRange)
        for _ in range(each.start, each.stop)
    ]
    assert sum(isinstance(each, Remap) for each in actions) < len(tour)
    for top, each in zip(tops, passes, strict=True):
        assert not top & each.tile
        assert (top & each.global_axes).bit_count() == min(4, ownership.global_bits)


@pytest.mark.parametrize("counts", [((3, 2),), ((1, 5), (2, 4), (3, 3))])
@pytest.mark.parametrize(("ranks", "together"), [(3, 1), (16, 1), (6, 2)])
def test_a_sectors_traffic_agrees_with_following_every_amplitude(counts, ranks, together):
    ownership = deal(Shape(13, False, 5, Sector(127 << 6, 63, counts), 3), ranks)
    remap = Remap(((2, 10), (4, 11), (7, 13)), 1)
    sent = np.zeros(ranks)
    for rank in range(ranks):
        indices = logical_indices(ownership, rank, remap.layout_after(range(14)))
        receivers = ownership.locate(ownership.format.shards_with(indices >> ownership.shard_bits))[
            0
        ]
        sent[rank] = np.count_nonzero(receivers // together != rank // together)
    predicted = Traffic(ownership, together).sent(remap, Phase("gates")) * ownership.most_doubles
    np.testing.assert_allclose(predicted, sent, atol=1e-9, rtol=0)
