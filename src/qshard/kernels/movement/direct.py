"""Swapping blocks with ranks whose vectors are in shared memory, in one trip and with no buffer.

Each rank posts that it is ready. Once its peer has too, it swaps half of their rows and says so.
A peer's pages count as resident while they are mapped, so each is unmapped soon after its use.
"""

from qshard.arrays import Ints
from qshard.kernels.bits import bit_count, deposit
from qshard.kernels.movement import mail
from qshard.kernels.movement.blocks import split_mask, swap_rows
from qshard.kernels.movement.chunks import MASK, label_of
from qshard.kernels.movement.instructions import observe, read_word, unmap, write_word
from qshard.kernels.movement.mail import CHANNEL, CHANNELS, FIRST, LEFT_TO_RECEIVE, SLOT, STOP
from qshard.numerics.jit import entry, inlined

PAGE_WORDS = 1 << 18
_MOST_MAPPED_PAGES = 16


@entry("void(i8[::1], i8[:, ::1], i8[:, ::1], i8[::1], i8)")
def begin(state: Ints, cursors: Ints, jobs: Ints, route: Ints, channels: int) -> None:
    state[CHANNELS], state[mail.UNTIL_HALFWAY] = channels, len(jobs) // 2
    for row in range(len(jobs)):
        slot = jobs[row, SLOT]
        cursors[slot, mail.SENT] += 1
        cursors[slot, LEFT_TO_RECEIVE] = 1
        write_word(mail.line_to(state, slot) + mail.LABEL, label_of(route))
        mail.tell(state, slot, mail.POSTED, cursors[slot, mail.SENT])


@inlined
def _swap_share(state: Ints, job: Ints, mask: int, ours: Ints, theirs: Ints) -> None:
    _, rows = split_mask(mask, 0)
    row_bits, page_rows = bit_count(rows), 1 << bit_count(rows & PAGE_WORDS - 1)
    share, shares = 2 * state[CHANNEL] + (state[mail.OWN_SLOT] < job[SLOT]), 2 * state[CHANNELS]
    row = job[FIRST] + (job[STOP] - job[FIRST]) * share // shares
    stop = job[FIRST] + (job[STOP] - job[FIRST]) * (share + 1) // shares
    pages = lowest = highest = 0
    while row < stop:
        block, count = row >> row_bits, min(stop, (row | page_rows - 1) + 1) - row
        state[mail.BYTES_SENT] += 8 * swap_rows(ours[block], theirs[block], mask, row, count)
        state[mail.PROGRESS] += 1
        page = (theirs[block] + deposit(row, rows)) & -PAGE_WORDS
        lowest, highest = (min(lowest, page), max(highest, page)) if pages else (page, page)
        row, pages = row + count, pages + 1
        if row == stop or (pages + 1) * state[CHANNELS] > _MOST_MAPPED_PAGES:
            unmap(lowest, highest + PAGE_WORDS - lowest)
            pages = 0


@entry("i8(i8[::1], i8[:, ::1], i8[:, ::1], i8[::1], i8[::1], i8[::1])")
def advance(state: Ints, cursors: Ints, jobs: Ints, route: Ints, ours: Ints, theirs: Ints) -> int:
    """`DONE` means that no peer will touch this rank's vectors again."""
    idle_rounds = 0
    while idle_rounds >= 0:
        moved, done = False, True
        for row in range(len(jobs)):
            slot = jobs[row, SLOT]
            cursor, line = cursors[slot], mail.line_from(state, slot)
            if cursor[LEFT_TO_RECEIVE] and observe(line + mail.POSTED) != cursor[mail.RECEIVED]:
                if read_word(line + mail.LABEL) != label_of(route):
                    state[mail.CULPRIT] = slot
                    return mail.DAMAGED
                if mail.is_halfway(state):
                    return mail.HALFWAY
                _swap_share(state, jobs[row], route[MASK], ours, theirs)
                cursor[mail.RECEIVED] += 1
                cursor[LEFT_TO_RECEIVE], moved = 0, True
                mail.tell(state, slot, mail.TAKEN, cursor[mail.RECEIVED])
            done &= not cursor[LEFT_TO_RECEIVE] and observe(line + mail.TAKEN) == cursor[mail.SENT]
        idle_rounds = mail.rest(state, idle_rounds, not (moved or done))
        if done:
            return mail.DONE
    return mail.IDLE
