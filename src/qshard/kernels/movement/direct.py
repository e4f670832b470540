"""Swapping blocks with ranks whose vectors are in shared memory, in one trip and with no buffer.

The rows that two ranks exchange form *batches*. Once both have offered theirs, either may claim a
batch and swap it. So a rank that came early can sleep through the whole remap, which matters where
ranks outnumber cores. A peer's pages count as resident while they are mapped, so each is unmapped
soon after its use.
"""

from qshard.arrays import Ints
from qshard.kernels.bits import bit_count, deposit
from qshard.kernels.movement import mailboxes
from qshard.kernels.movement.blocks import split_mask, swap_rows
from qshard.kernels.movement.chunks import EPOCH, MASK, REMAP, STEP
from qshard.kernels.movement.instructions import (
    atomic_add,
    atomic_load,
    atomic_swap,
    compare_and_swap,
    mix,
    unmap,
    write_word,
)
from qshard.kernels.movement.mailboxes import (
    BATCHES,
    CHANNEL,
    CHANNELS,
    FIRST,
    HIGHEST_PAGE,
    LEFT_TO_RECEIVE,
    LOWEST_PAGE,
    MAPPED_PAGES,
    OWN_SLOT,
    SLOT,
    STOP,
)
from qshard.kernels.movement.runs import get_run, stack_buffer
from qshard.kernels.movement.submatrices import (
    ADDRESS,
    HEADER_WORDS,
    SUBMATRICES,
    list_pairs,
    swap_runs,
)
from qshard.numerics.jit import entry, inlined

PAGE_WORDS = 1 << 18
_MOST_MAPPED_PAGES = 16
_BATCH_ROWS = 1 << 14


@inlined
def _hash_label(spec: Ints) -> int:
    return int(mix(mix(mix(1, spec[EPOCH]), spec[STEP]), spec[REMAP]))


@inlined
def _batches_of(state: Ints, job: Ints) -> int:
    """How many batches one channel has in this job."""
    return int(-(-(job[STOP] - job[FIRST]) // (_BATCH_ROWS * state[CHANNELS])))


@entry("void(i8[::1], i8[:, ::1], i8[:, ::1], i8[::1], i8)")
def begin(state: Ints, cursors: Ints, jobs: Ints, spec: Ints, channels: int) -> None:
    """Offer this rank's rows to all its peers."""
    state[CHANNELS] = channels
    unswapped = 0
    for row in range(len(jobs)):
        slot, batches = jobs[row, SLOT], _batches_of(state, jobs[row])
        cursors[slot, BATCHES] += batches
        cursors[slot, LEFT_TO_RECEIVE] = 1
        unswapped += batches
    atomic_swap(mailboxes.doorbell_of(state, state[OWN_SLOT]) + mailboxes.UNSWAPPED, unswapped)
    for row in range(len(jobs)):
        job, slot = jobs[row], jobs[row, SLOT]
        mailboxes.report_send(state, (job[STOP] - job[FIRST]) // channels, 0)
        write_word(mailboxes.mailbox_to(state, slot) + mailboxes.LABEL, _hash_label(spec))
        atomic_swap(mailboxes.mailbox_to(state, slot) + mailboxes.OFFERED, cursors[slot, BATCHES])
        if _batches_of(state, job) > 1 or state[mailboxes.SPINS]:  # else its help is not worth it
            mailboxes.ring_doorbell(state, slot)


@inlined
def _unmap_peers(state: Ints) -> None:
    if state[MAPPED_PAGES]:
        unmap(state[LOWEST_PAGE], state[HIGHEST_PAGE] + PAGE_WORDS - state[LOWEST_PAGE])
        state[MAPPED_PAGES] = 0


@inlined
def _note_page(state: Ints, page: int, own: int) -> None:
    """Before a peer's page is used. One call unmaps many, on one side of this rank's `own`."""
    if state[MAPPED_PAGES] and page == state[mailboxes.LAST_PAGE]:
        return
    is_full = (state[MAPPED_PAGES] + 1) * state[CHANNELS] > _MOST_MAPPED_PAGES
    if is_full or (page < own) != (state[mailboxes.LAST_PAGE] < own):
        _unmap_peers(state)
    if not state[MAPPED_PAGES]:
        state[LOWEST_PAGE] = state[HIGHEST_PAGE] = page
    state[LOWEST_PAGE] = min(state[LOWEST_PAGE], page)
    state[HIGHEST_PAGE] = max(state[HIGHEST_PAGE], page)
    state[MAPPED_PAGES] += 1
    state[mailboxes.LAST_PAGE] = page


@inlined
def _count_swap(state: Ints, slot: int, given: int, taken: int) -> None:
    state[mailboxes.BYTES_SENT] += 8 * given
    atomic_add(mailboxes.doorbell_of(state, slot) + mailboxes.FETCHED_BYTES, 8 * taken)
    state[mailboxes.PROGRESS] += 1


@inlined
def _swap_blocks(
    state: Ints, slot: int, row: int, stop: int, mask: int, ours: Ints, theirs: Ints
) -> None:
    _, rows = split_mask(mask, 0)
    row_bits, page_rows = bit_count(rows), 1 << bit_count(rows & (PAGE_WORDS - 1))
    while row < stop:
        block, count = row >> row_bits, min(stop, (row | (page_rows - 1)) + 1) - row
        _note_page(state, (theirs[block] + deposit(row, rows)) & -PAGE_WORDS, ours[block])
        given, taken = swap_rows(ours[block], theirs[block], mask, row, count)
        _count_swap(state, slot, given, taken)
        row += count


@inlined
def _swap_submatrices(
    state: Ints, slot: int, word: int, stop: int, ours: Ints, theirs: Ints
) -> None:
    """The runs that start in one page go together. The last may reach into the next page."""
    our_runs, their_runs, own = stack_buffer(), stack_buffer(), ours[HEADER_WORDS + ADDRESS]
    while word < stop:
        count, word = list_pairs(ours, theirs, word, stop, our_runs, their_runs)
        count -= get_run(our_runs, count - 1)[0] == 0  # padding
        first = 0
        while first < count:
            page, last = get_run(their_runs, first)[0] & -PAGE_WORDS, first
            while last + 1 < count and get_run(their_runs, last + 1)[0] & -PAGE_WORDS == page:
                last += 1
            _note_page(state, page, own)
            given, taken = swap_runs(our_runs, their_runs, first, last + 1)
            address, length = get_run(their_runs, last)
            _note_page(state, (address + length - 1) & -PAGE_WORDS, own)
            _count_swap(state, slot, given, taken)
            first = last + 1


@inlined
def _swap_batch(state: Ints, job: Ints, batch: int, mask: int, ours: Ints, theirs: Ints) -> None:
    batches = _batches_of(state, job)
    share, shares = state[CHANNEL] * batches + batch, state[CHANNELS] * batches
    row = job[FIRST] + (job[STOP] - job[FIRST]) * share // shares
    stop = job[FIRST] + (job[STOP] - job[FIRST]) * (share + 1) // shares
    if mask == SUBMATRICES:
        _swap_submatrices(state, job[SLOT], 8 * row, 8 * stop, ours, theirs)
    else:
        _swap_blocks(state, job[SLOT], row, stop, mask, ours, theirs)


@inlined
def _swap_unclaimed(state: Ints, job: Ints, end: int, mask: int, ours: Ints, theirs: Ints) -> None:
    """A pair's batches are numbered from the start of the epoch. This exchange's stop at `end`."""
    mailbox = mailboxes.common_mailbox(state, job[SLOT])
    number = atomic_load(mailbox + mailboxes.CLAIMED)
    while number < end:
        if compare_and_swap(mailbox + mailboxes.CLAIMED, number, number + 1):
            _swap_batch(state, job, number - end + _batches_of(state, job), mask, ours, theirs)
            atomic_add(mailbox + mailboxes.SWAPPED, 1)
            atomic_add(mailboxes.doorbell_of(state, state[OWN_SLOT]) + mailboxes.UNSWAPPED, -1)
            if atomic_add(mailboxes.doorbell_of(state, job[SLOT]) + mailboxes.UNSWAPPED, -1) == 1:
                mailboxes.ring_doorbell(state, job[SLOT])
        number = atomic_load(mailbox + mailboxes.CLAIMED)


@entry("i8(i8[::1], i8[:, ::1], i8[:, ::1], i8[::1], i8[::1], i8[::1])")
def advance(state: Ints, cursors: Ints, jobs: Ints, spec: Ints, ours: Ints, theirs: Ints) -> int:
    """`DONE` means that no peer will touch this rank's vectors again."""
    idle_rounds = 0
    while idle_rounds >= 0:
        moved = False
        for row in range(len(jobs)):
            slot = jobs[row, SLOT]
            cursor, mailbox = cursors[slot], mailboxes.mailbox_from(state, slot)
            # A peer whose exchange has another size must be found out too, so any new offer counts.
            start = cursor[BATCHES] - _batches_of(state, jobs[row])
            if cursor[LEFT_TO_RECEIVE] and atomic_load(mailbox + mailboxes.OFFERED) > start:
                # A peer that has swapped all may have written its next label already.
                is_foreign = atomic_load(mailbox + mailboxes.LABEL) != _hash_label(spec)
                if is_foreign and mailboxes.has_unswapped(state, cursors, slot):
                    state[mailboxes.REFUSED_SLOT] = slot
                    return mailboxes.DAMAGED
                _swap_unclaimed(state, jobs[row], cursor[BATCHES], spec[MASK], ours, theirs)
                cursor[LEFT_TO_RECEIVE], moved = 0, True
        doorbell = mailboxes.doorbell_of(state, state[OWN_SLOT])
        if not atomic_load(doorbell + mailboxes.UNSWAPPED):
            state[mailboxes.BYTES_SENT] += atomic_swap(doorbell + mailboxes.FETCHED_BYTES, 0)
            _unmap_peers(state)
            for row in range(len(jobs)):
                cursors[jobs[row, SLOT], LEFT_TO_RECEIVE] = 0
            mailboxes.back_off(state, idle_rounds, False)
            return mailboxes.DONE
        idle_rounds = mailboxes.back_off(state, idle_rounds, not moved)
    return mailboxes.IDLE
