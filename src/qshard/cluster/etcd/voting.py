"""Whether readers may count a running member's answers towards their majority."""

import time
from collections.abc import Sequence
from contextlib import suppress

from qshard.cluster.etcd.advice import SOLE_SURVIVOR_FILE
from qshard.cluster.etcd.labels import Seat
from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.storage.etcd.voters import VotingRight


class MemberVote:
    """A member abstains while its database may only repeat another's damage.

    It also abstains until etcd has the members of a changed cluster file, so that a ledger that
    answers can lose one. Newcomers are given `joining_s` for that.
    """

    def __init__(self, addresses: Sequence[str], joining_s: float) -> None:
        self._addresses, self._joining_s = set(addresses), joining_s
        self._started_at = time.monotonic()
        self._trusted_copy: int | None = 0
        """The index of a copy that counts before it is checked. None for any."""
        self.is_settled = False

    @property
    def awaits_copy(self) -> bool:
        return self._trusted_copy is None

    def note_start(self, seat: Seat | None) -> None:
        self._started_at = time.monotonic()
        self.is_settled = seat is not None and {*seat.voters} == self._addresses

    def trust_next_copy(self, is_trusted: bool) -> None:
        """Its source was found sound a moment ago, or an operator has chosen it."""
        self._trusted_copy = None if is_trusted else 0

    def note_serving(self, disk: MemberDisk) -> None:
        """It has caught up, so a later copy is not the one that was expected."""
        if self.awaits_copy:
            self._trusted_copy = disk.unchecked_copy()
            with suppress(OSError):
                disk.vouch_for_copy()

    def settle(self, seat: Seat, have_all_joined: bool) -> None:
        is_due = have_all_joined or time.monotonic() > self._started_at + self._joining_s
        self.is_settled = is_due and {*seat.voters} <= self._addresses

    def trusts(self, disk: MemberDisk) -> bool:
        """Whether its database says more than that of the member from which it came."""
        copy = disk.unchecked_copy()
        return not copy or self._trusted_copy in (None, copy)

    def right(self, disk: MemberDisk) -> VotingRight:
        """etcd writes to its log that it was sent a database before it answers from that."""
        obstacle, is_trusted = "", self.trusts(disk)
        if disk.log.read_error:
            obstacle = "abstains while it cannot read its log"
        elif not is_trusted:
            obstacle = (
                "abstains until the database that it was sent has been compared with the others'. "
                "If a coordinator is missing, start it, empty if the disk is lost. To trust the "
                f"copy instead, create {disk.folder / SOLE_SURVIVOR_FILE} on this member's machine"
            )
        elif not self.is_settled:
            obstacle = "abstains until etcd's members are those of the cluster file"
        return VotingRight(time.monotonic() - self._started_at, obstacle)
