"""The part of a member's status that its files show."""

from qshard.cluster.etcd.advice import SOLE_SURVIVOR_FILE
from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.cluster.etcd.member_status import MemberStatus
from qshard.cluster.etcd.sealed import SealedFolders
from qshard.storage.ledger import NOWHERE


def status_of(
    disk: MemberDisk, sealed: SealedFolders, address: str, is_running: bool
) -> MemberStatus:
    """What the files say of the member at `address`."""
    high_water, seat, failure = disk.high_water(), disk.seat, ""
    if disk.has_copy("rejected"):
        failure = "has a copy of a database that another member disputes"
    if error := disk.log.read_error:
        failure = f"cannot read its log in {disk.data}: {error}"
    is_own = disk.is_original() and seat is not None and seat.address == address
    return MemberStatus(
        running=is_running,
        generation=disk.generation,
        high_water=high_water,
        has_served=disk.record is not None,
        is_intact=is_own and high_water != NOWHERE and not failure,
        snapshot=disk.log.snapshot[1],
        is_echo=disk.unchecked_copy() > 0,
        is_trusted=not disk.unchecked_copy() or disk.has_copy("vouched"),
        folders=tuple(sealed.beside(disk, is_running)),
        sole_survivor=(disk.folder / SOLE_SURVIVOR_FILE).exists(),
        failure=failure,
    )
