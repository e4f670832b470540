"""The part of a member's status that its files show."""

from typing import Literal

from msgspec.structs import replace

from qshard.cluster.etcd import reports, witness
from qshard.cluster.etcd.advice import SOLE_SURVIVOR_FILE
from qshard.cluster.etcd.database import lone_member
from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.cluster.etcd.reports import MemberStatus
from qshard.storage.ledger import NOWHERE


def status_of(disk: MemberDisk, address: str, is_rejected: bool) -> MemberStatus:
    """For the member at `address`. The files are rejected if etcd keeps failing on them."""
    failure = ""
    has_word = (disk.folder / SOLE_SURVIVOR_FILE).exists()
    position, seat = disk.position(), disk.seat
    kind: Literal["own", "restored", "useless"] = "own" if disk.is_original() else "restored"
    applied = disk.applied_index() if kind == "restored" else 0
    if applied > position[1]:
        failure = f"has a database in {disk.data} that is ahead of its log"
    # A lone member calls nobody, so it may move.
    if seat and len(seat.voters) > 1 and seat.address != address:
        kind = "useless"
        failure = f"has the files of the member at {seat.address}, and they run only there"
    if disk.has_rejected_copy() and not has_word:
        kind, failure = "useless", "has a copy of a database that another member disputes"
    if error := disk.log.read_error:
        kind, failure = "useless", f"cannot read its log in {disk.data}: {error}"
    if position == NOWHERE or is_rejected:
        kind = "useless"
    recorded = witness.recall(disk.folder.with_name(witness.POSITION_FILE))
    # Earlier releases recorded no seat. Without voters, those of the cluster file are assumed.
    voters = seat.voters if seat else lone_member(disk.database)
    return MemberStatus(
        disk=kind,
        position=position,
        running=False,
        generation=disk.generation,
        applied=applied,
        snapshot=disk.log.snapshot[1],
        is_echo=disk.unchecked_copy() > 0,
        is_trusted=not disk.unchecked_copy() or disk.has_vouched_copy(),
        has_remains=position[0] > reports.FOUNDING_TERM or not disk.is_blank(),
        voters=tuple(sorted(disk.log.voters(voters))) if voters else (),
        sole_survivor=has_word,
        testimonies=(replace(recorded, witness=f"node {disk.folder.parent.name}"),),
        failure=failure,
    )
