"""The order of slices and pieces, checked at sizes that no test could run."""

from functools import cache

import numpy as np
import pytest
from msgspec.structs import replace

from qshard.compiler.planner import make_plan
from qshard.model.problem import Problem
from qshard.placement.costs import Costs
from qshard.placement.moves import PassRange, Remap, Shuffle
from qshard.placement.placement import place
from qshard.placement.schedule import phases
from qshard.placement.schedule.checking import check
from qshard.placement.schedule.memory import Footprint, LinkAccess, Shards, lam, vectors
from qshard.placement.schedule.phases import LEAST_PIECE_BYTES, LEAST_TRANSFER_BYTES
from qshard.placement.schedule.prices import waiting_nanoseconds
from qshard.placement.schedule.queues import schedule
from qshard.placement.schedule.rounds import in_rounds
from qshard.placement.schedule.tasks import SendPiece, Task, Wait
from qshard.placement.streaming import Results
from qshard.state.layout import bits_of, mask_of
from tests.compiler.pinned import excitations
from tests.support import random_problems as random
from tests.support.schedules import computed_beside, schedule_of, sent_in_pieces


@cache
def plan_of(qubits, ranks):
    rng = np.random.default_rng(qubits)
    circuit = random.random_circuit(rng, qubits, 300, 9, names=["ry", "rz", "cx", "cry"])
    hamiltonian = random.random_pauli_sum(rng, qubits, 100, max_weight=4)
    return make_plan(Problem(circuit, hamiltonian), ranks)


PSI, LAM, COPY = Shards("psi", "home"), Shards("lam", "home"), Shards("psi", "overflow")


def work(nanoseconds, bits=(), writes=(PSI,), reads=()):
    return Task("work", Footprint(writes, reads), nanoseconds, free=mask_of(bits), depth=4)


def exchange(nanoseconds, bits=range(6), writes=(PSI,), depth=4, swaps=(), **options):
    footprint = Footprint(writes, swaps=swaps)
    return Task("exchange", footprint, 0.0, nanoseconds, mask_of(bits), depth, **options)


def duration(found, slowness=1):
    """Return the time of a schedule, on a link that may be slower than it was made for."""
    idle = [slowness * (task.link_nanoseconds or 0) for task in found.tasks]
    return sum(task.nanoseconds for task in found.tasks) + waiting_nanoseconds(found, idle)


def check_every_double(found):
    """Each double gets each task once, after all that write its buffers or read what it writes."""
    indices = np.random.default_rng(0).integers(1 << 62, size=1 << 12)
    begins, ends = np.full((2, len(found.tasks), len(indices)), -1)
    travelling, shares = {}, np.zeros(len(found.tasks))
    for moment, instruction in enumerate(found.instructions):
        if isinstance(instruction, Wait):
            assert instruction.number in travelling
            for number in [number for number in travelling if number <= instruction.number]:
                ends[travelling.pop(number)] = moment
            continue
        at, (fixed, values) = instruction[:2]
        covered = at, np.isin(indices & fixed, values)
        assert (begins[covered] < 0).all()
        begins[covered] = moment
        shares[at] += np.size(values) / (1 << fixed.bit_count())
        assert instruction.is_last == (shares[at] == 1)
        if isinstance(instruction, SendPiece):
            travelling[instruction.number] = covered
        else:
            ends[covered] = moment
    assert not travelling and (shares == 1).all()
    footprints = [task.footprint for task in found.tasks]
    for at, task in enumerate(footprints):
        for other, earlier in enumerate(footprints[:at]):
            shared = {*task.writes} & {*earlier.writes, *earlier.reads}
            shared |= {*task.reads} & {*earlier.writes}
            if any(not buffer.is_sliced for buffer in shared):
                assert ends[other].max() < begins[at].min()
            elif shared:
                assert (ends[other] < begins[at]).all()


def on_its_shards(task, phase):
    """Name the buffers by the action alone, since the scheduler may have named too few."""
    scope, action = task.action.scope, task.action
    passes = phase.passes[action.start : action.stop] if isinstance(action, PassRange) else ()
    only_clears = passes and all(own.only_clears_lam for own in passes)
    count = phase.vectors if passes else action.vectors
    return replace(task, footprint=Footprint(lam(scope) if only_clears else vectors(count, scope)))


def touched_by(action, phase):
    if isinstance(action, Remap):
        return mask_of(bit for swap in action.swaps for bit in swap)
    if isinstance(action, Shuffle):
        return mask_of(bit for bit, axis in enumerate(action.before) if action.after[bit] != axis)
    layout, touched = action.layout, 0
    for stored in phase.passes[action.start : action.stop]:
        touched, layout = touched | bits_of(stored.tile, layout), stored.layout_after(layout)
    return touched


def one_by_one(actions):
    for each in actions:
        is_run = isinstance(each, PassRange)
        yield from ((n, each.scope) for n in range(each.start, each.stop)) if is_run else [each]


def exchanges_of(plan, placement, machines=None):
    schedules = (schedule_of(plan, placement, name, machines) for name in placement.phases)
    return [each for found in schedules for each in sent_in_pieces(found)]


@pytest.mark.parametrize(
    ("qubits", "planned", "ranks"), [(38, 512, 512), (38, 512, 511), (30, 8, 7), (26, 4, 2)]
)
def test_all_work_is_done_once_and_in_order(qubits, planned, ranks):
    plan = plan_of(qubits, planned)
    placement = place(plan, ranks)
    assert exchanges_of(plan, placement)
    assert ranks != 511 or placement.phases["backward"].excursions
    for name, placed in placement.phases.items():
        found = schedule_of(plan, placement, name, may_pause=True)
        assert [*one_by_one(found.actions)] == [*one_by_one(placed.in_order())]
        check_every_double(found)
        tasks = [on_its_shards(task, plan.phases[name]) for task in found.tasks]
        check_every_double(replace(found, tasks=tasks))
        for at, (fixed, _), *_ in (k for k in found.instructions if not isinstance(k, Wait)):
            assert not fixed & touched_by(found.tasks[at].action, plan.phases[name])


def test_pieces_and_transfers_stay_large():
    plan = plan_of(34, 256)
    placement = place(plan, 256)
    exchanges = exchanges_of(plan, placement)
    assert len({len(pieces) for _, pieces in exchanges}) > 1
    for remap, pieces in exchanges:
        for piece in pieces:
            size = piece.share * (8 * remap.vectors << placement.ownership.shard_bits)
            assert size >= LEAST_PIECE_BYTES
            assert size / 2 ** len(remap.swaps) >= LEAST_TRANSFER_BYTES


def test_a_slow_link_gets_smaller_pieces():
    plan = plan_of(24, 8)

    def most_pieces(gbit_s):
        placement = replace(place(plan, 8), costs=Costs.of_machine(1, gbit_s * 1e9 / 8))
        sent = sent_in_pieces(schedule_of(plan, placement, "backward"))
        return max((len(pieces) for _, pieces in sent), default=1)

    assert most_pieces(100) == most_pieces(25) < most_pieces(10) < most_pieces(1) == 16


def test_direct_passes_that_send_little_go_in_two_pieces(monkeypatch):
    plan = make_plan(excitations(12, 6, 60), 4, storage="sector")
    placement = place(plan, 4)
    monkeypatch.setattr(phases, "LEAST_TRANSFER_BYTES", 1)

    def most_pieces(least_bytes):
        monkeypatch.setattr(phases, "LEAST_PIECE_BYTES", least_bytes)
        sent = sent_in_pieces(schedule_of(plan.on(placement.ownership), placement, "forward"))
        return max((len(own) for action, own in sent if isinstance(action, PassRange)), default=1)

    vector_bytes = 8 * placement.ownership.most_doubles
    assert [most_pieces(size) for size in (vector_bytes, vector_bytes // 4, 1)] == [1, 2, 4]


def test_small_remaps_and_those_inside_a_machine_go_whole():
    small, large = plan_of(20, 4), plan_of(30, 8)
    assert not exchanges_of(small, place(small, 4))
    placement = place(large, 8)
    assert not exchanges_of(large, placement, [0] * 8)
    assert not sent_in_pieces(schedule_of(large, placement, "backward", in_pieces=False))
    on_two = exchanges_of(large, placement, [0] * 4 + [1] * 4)
    top = large.shape.axes - 1
    assert on_two
    assert all(top in dict(remap.swaps).values() for remap, _ in on_two)


def test_ranks_that_may_pause_get_short_runs_of_passes():
    plan = plan_of(34, 4)
    placement = place(plan, 4)
    short, long = (
        schedule_of(plan, placement, "backward", [0] * 4, may_pause=may) for may in (True, False)
    )
    assert long.actions == list(placement.phases["backward"].actions)
    assert len(short.stretches) > len(long.stretches)
    assert [*one_by_one(short.actions)] == [*one_by_one(long.actions)]


@pytest.mark.parametrize("seed", range(60))
def test_any_tasks_on_any_buffers_keep_their_order_and_take_no_longer_than_in_turn(seed):
    rng, tasks = np.random.default_rng(seed), []
    buffers = [PSI, LAM, COPY, LinkAccess()]
    for _ in range(12):
        first, second, third = (buffers[at] for at in rng.permutation(4)[:3])
        bits = rng.permutation(7)[: rng.integers(8)].tolist()
        task = (exchange if rng.random() < 0.4 else work)(rng.uniform(), bits)
        writes, reads = (first, second)[: rng.integers(1, 3)], (third,)[: rng.integers(2)]
        tasks.append(replace(task, footprint=Footprint(writes, reads), depth=int(rng.integers(5))))
    check(found := schedule(tasks))
    check_every_double(found)
    for at, (fixed, _), *_ in (k for k in found.instructions if not isinstance(k, Wait)):
        assert not fixed & ~tasks[at].free
        assert tasks[at].is_exchange or fixed.bit_count() <= tasks[at].depth
    cores = sum(task.nanoseconds for task in tasks)
    for slowness in 0.1, 1, 10:
        link = slowness * sum(task.link_nanoseconds or 0 for task in tasks)
        assert max(cores, link) - 1e-9 <= duration(found, slowness) <= cores + link + 1e-9


@pytest.mark.parametrize("seed", range(20))
def test_each_piece_of_a_spin_swap_is_its_own_transposition(seed):
    rng = np.random.default_rng(seed)
    before, after = (
        [work(rng.uniform(), bits[:count]) for count in sorted(rng.integers(5, size=3))]
        for bits in [(4 + rng.permutation(4)).tolist() for _ in range(2)]
    )
    swaps, depth = tuple((bit, bit + 4) for bit in range(4)), int(rng.integers(1, 5))
    swap = exchange(1, range(4, 8), depth=depth, swaps=swaps, finest=int(rng.integers(1, 200)))
    check_every_double(found := schedule([*before, swap, *reversed(after)]))
    pieces = [each.piece for each in found.instructions if isinstance(each, SendPiece)]
    assert len(pieces) > 1 or not (before[-1].free or after[-1].free)
    for fixed, values in pieces:
        assert fixed >> 4 == fixed & 15
        assert {each >> 4 | (each & 15) << 4 for each in values} == set(values)


def test_a_slow_link_hides_all_but_the_first_and_the_last_slice():
    found = schedule([work(10, [3]), work(4, [3, 2]), exchange(1000), work(8, [1, 0])])
    assert duration(found) == pytest.approx(10 / 2 + 4 / 4 + 1000 + 8 / 4)


def test_a_slow_link_hides_all_of_the_work_that_one_bit_cuts_between_two_exchanges():
    found = schedule([exchange(1000), work(8, [5]), exchange(1000)])
    assert duration(found) == 2000
    assert computed_beside(found) == {1: {0, 2}}


def test_a_vector_is_computed_again_from_its_copy_while_the_other_travels():
    keep = work(1, writes=(COPY,), reads=(PSI,))
    again, adjoint = work(50, writes=(PSI,), reads=(COPY,)), work(5, writes=(PSI, LAM))
    found = schedule([keep, adjoint, exchange(60, writes=(LAM,)), again, adjoint])
    assert duration(found) == 1 + 5 + 60 + 5


def test_the_cores_leave_a_long_task_for_later_rather_than_hold_up_the_link():
    excursion = [exchange(10, writes=(LAM,)), work(1, writes=(LAM,))] * 4
    found = schedule([*excursion, work(9), work(9), exchange(10, writes=(PSI, LAM))])
    assert duration(found) == 4 * 11 + 10


@pytest.mark.parametrize("results", Results)
@pytest.mark.parametrize("rounds", [1, 2, 3, 12])
def test_all_rounds_but_one_hide_behind_the_link_or_hide_it(results, rounds):
    found, alone = (in_rounds(rounds, results.buffers(rounds, k), results) for k in (True, False))
    check_every_double(found)
    for slowness in 0.2, 1, 5:
        shorter, longer = sorted([2, 2 * slowness])
        assert duration(found, slowness) <= rounds * longer + shorter + 1e-9
        assert duration(alone, slowness) == pytest.approx(rounds * (longer + shorter))
