"""Whether readers may count a running member's answers towards their majority."""

import time
from contextlib import suppress

from qshard.cluster.etcd.advice import SOLE_SURVIVOR_FILE
from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.storage.etcd.voters import VotingRight


class MemberVote:
    """A member abstains while its database may only repeat another's damage."""

    def __init__(self) -> None:
        self._started_at = time.monotonic()
        self._trusted_copy: int | None = 0
        """The index of a copy that counts before it is checked. None for any."""

    @property
    def awaits_copy(self) -> bool:
        return self._trusted_copy is None

    def note_start(self) -> None:
        self._started_at = time.monotonic()

    def trust_next_copy(self, is_trusted: bool) -> None:
        """Its source was found sound a moment ago, or an operator has chosen it."""
        self._trusted_copy = None if is_trusted else 0

    def note_serving(self, disk: MemberDisk) -> None:
        """It has caught up, so a later copy is not the one that was expected."""
        if self.awaits_copy:
            self._trusted_copy = disk.unchecked_copy()
            with suppress(OSError):
                disk.mark_copy("vouched")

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
        return VotingRight(time.monotonic() - self._started_at, obstacle)
