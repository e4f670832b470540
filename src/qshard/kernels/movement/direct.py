"""Swapping blocks with ranks whose vectors are in shared memory, in one trip and with no buffer.

The rows that two ranks trade form *batches*. Once both have offered theirs, either may claim a
batch and swap it. So a rank that came early can sleep through the whole remap, which matters where
ranks outnumber cores. A peer's pages count as resident while they are mapped, so each is unmapped
soon after its use.
"""

from qshard.arrays import Ints
from qshard.kernels.bits import bit_count, deposit
from qshard.kernels.movement import mail
from qshard.kernels.movement.blocks import split_mask, swap_rows
from qshard.kernels.movement.chunks import MASK, label_of
from qshard.kernels.movement.instructions import (
    add_to_word,
    observe,
    publish,
    replace_if,
    unmap,
    write_word,
)
from qshard.kernels.movement.mail import (
    BATCHES,
    CHANNEL,
    CHANNELS,
    FIRST,
    HIGHEST_PAGE,
    LEFT_TO_RECEIVE,
    LEFT_TO_SEND,
    LOWEST_PAGE,
    MAPPED_PAGES,
    OWN_SLOT,
    SLOT,
    STOP,
)
from qshard.numerics.jit import entry, inlined, kernel

PAGE_WORDS = 1 << 18
_MOST_MAPPED_PAGES = 16
_BATCH_ROWS = 1 << 14


@inlined
def _batches_of(state: Ints, job: Ints) -> int:
    """For one channel."""
    return int(-(-(job[STOP] - job[FIRST]) // (_BATCH_ROWS * state[CHANNELS])))


@kernel
def _offer(state: Ints, cursors: Ints, jobs: Ints, route: Ints) -> None:
    for row in range(len(jobs)):
        slot = jobs[row, SLOT]
        cursors[slot, LEFT_TO_SEND], cursors[slot, LEFT_TO_RECEIVE] = 0, 1
        write_word(mail.line_to(state, slot) + mail.LABEL, label_of(route))
        publish(mail.line_to(state, slot) + mail.OFFERED, cursors[slot, BATCHES])
        if _batches_of(state, jobs[row]) > 1 or state[mail.SPINS]:  # else its help is not worth it
            mail.ring_bell(state, slot)


@entry("void(i8[::1], i8[:, ::1], i8[:, ::1], i8[::1], i8)")
def begin(state: Ints, cursors: Ints, jobs: Ints, route: Ints, channels: int) -> None:
    """Half of the peers get their offers only after the halfway point."""
    state[CHANNELS], state[mail.UNTIL_HALFWAY] = channels, 0
    unswapped = 0
    for row in range(len(jobs)):
        slot, batches = jobs[row, SLOT], _batches_of(state, jobs[row])
        cursors[slot, BATCHES] += batches
        cursors[slot, LEFT_TO_SEND] = 1
        unswapped += batches
    publish(mail.bell_of(state, state[OWN_SLOT]) + mail.UNSWAPPED, unswapped)
    _offer(state, cursors, jobs[: len(jobs) // 2], route)


@inlined
def _unmap_peers(state: Ints) -> None:
    if state[MAPPED_PAGES]:
        unmap(state[LOWEST_PAGE], state[HIGHEST_PAGE] + PAGE_WORDS - state[LOWEST_PAGE])
        state[MAPPED_PAGES] = 0


@inlined
def _note_page(state: Ints, page: int, own: int) -> None:
    """Before a peer's page is used. One call unmaps many, on one side of this rank's `own`."""
    if state[MAPPED_PAGES] and page == state[mail.LAST_PAGE]:
        return
    is_full = (state[MAPPED_PAGES] + 1) * state[CHANNELS] > _MOST_MAPPED_PAGES
    if is_full or (page < own) != (state[mail.LAST_PAGE] < own):
        _unmap_peers(state)
    if not state[MAPPED_PAGES]:
        state[LOWEST_PAGE] = state[HIGHEST_PAGE] = page
    state[LOWEST_PAGE] = min(state[LOWEST_PAGE], page)
    state[HIGHEST_PAGE] = max(state[HIGHEST_PAGE], page)
    state[MAPPED_PAGES] += 1
    state[mail.LAST_PAGE] = page


@inlined
def _swap_batch(state: Ints, job: Ints, batch: int, mask: int, ours: Ints, theirs: Ints) -> None:
    _, rows = split_mask(mask, 0)
    row_bits, page_rows = bit_count(rows), 1 << bit_count(rows & PAGE_WORDS - 1)
    batches = _batches_of(state, job)
    share, shares = state[CHANNEL] * batches + batch, state[CHANNELS] * batches
    row = job[FIRST] + (job[STOP] - job[FIRST]) * share // shares
    stop = job[FIRST] + (job[STOP] - job[FIRST]) * (share + 1) // shares
    while row < stop:
        block, count = row >> row_bits, min(stop, (row | page_rows - 1) + 1) - row
        _note_page(state, (theirs[block] + deposit(row, rows)) & -PAGE_WORDS, ours[block])
        given, taken = swap_rows(ours[block], theirs[block], mask, row, count)
        state[mail.BYTES_SENT] += 8 * given
        add_to_word(mail.bell_of(state, job[SLOT]) + mail.FETCHED_BYTES, 8 * taken)
        state[mail.PROGRESS] += 1
        row += count


@inlined
def _swap_unclaimed(state: Ints, job: Ints, end: int, mask: int, ours: Ints, theirs: Ints) -> None:
    """The pair's batches are numbered from the start of the epoch, and this trade's up to `end`."""
    line = mail.common_line(state, job[SLOT])
    number = observe(line + mail.CLAIMED)
    while number < end:
        if replace_if(line + mail.CLAIMED, number, number + 1):
            _swap_batch(state, job, number - end + _batches_of(state, job), mask, ours, theirs)
            add_to_word(line + mail.SWAPPED, 1)
            add_to_word(mail.bell_of(state, state[OWN_SLOT]) + mail.UNSWAPPED, -1)
            if add_to_word(mail.bell_of(state, job[SLOT]) + mail.UNSWAPPED, -1) == 1:
                mail.ring_bell(state, job[SLOT])
        number = observe(line + mail.CLAIMED)


@entry("i8(i8[::1], i8[:, ::1], i8[:, ::1], i8[::1], i8[::1], i8[::1])")
def advance(state: Ints, cursors: Ints, jobs: Ints, route: Ints, ours: Ints, theirs: Ints) -> int:
    """`DONE` means that no peer will touch this rank's vectors again."""
    idle_rounds = 0
    while idle_rounds >= 0:
        moved = False
        for row in range(len(jobs)):
            slot = jobs[row, SLOT]
            cursor, line = cursors[slot], mail.line_from(state, slot)
            if cursor[LEFT_TO_SEND]:
                if mail.is_halfway(state):
                    return mail.HALFWAY
                _offer(state, cursors, jobs[row:], route)
            # A peer whose trade has another size must be found out too, so any new offer counts.
            start = cursor[BATCHES] - _batches_of(state, jobs[row])
            if cursor[LEFT_TO_RECEIVE] and observe(line + mail.OFFERED) > start:
                # A peer that has swapped all may have written its next label already.
                is_foreign = observe(line + mail.LABEL) != label_of(route)
                if is_foreign and mail.has_unswapped(state, cursors, slot):
                    state[mail.CULPRIT] = slot
                    return mail.DAMAGED
                _swap_unclaimed(state, jobs[row], cursor[BATCHES], route[MASK], ours, theirs)
                cursor[LEFT_TO_RECEIVE], moved = 0, True
        bell = mail.bell_of(state, state[OWN_SLOT])
        if not observe(bell + mail.UNSWAPPED):
            state[mail.BYTES_SENT] += publish(bell + mail.FETCHED_BYTES, 0)
            _unmap_peers(state)
            for row in range(len(jobs)):
                cursors[jobs[row, SLOT], LEFT_TO_RECEIVE] = 0
            mail.rest(state, idle_rounds, False)
            return mail.DONE
        idle_rounds = mail.rest(state, idle_rounds, not moved)
    return mail.IDLE
