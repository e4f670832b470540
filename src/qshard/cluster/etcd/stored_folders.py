"""Finding stopped members' files in the folders that a user names, and grouping them."""

import fcntl
from collections.abc import Iterable
from pathlib import Path

from qshard.cluster.etcd.labels import Seat, read_label
from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.errors import InputError


def disks_under(folder: Path) -> list[MemberDisk]:
    """Every member's files at any depth of `folder`. No etcd may be running on them."""
    if not folder.is_dir():
        raise InputError(f"{folder} is not a folder. If it is an archive, unpack it first")
    parts = (*folder.glob("**/member/snap"), *folder.glob("**/member/wal"))
    found = sorted({part.parents[1].resolve() for part in parts})
    if not found:
        raise InputError(
            f"{folder} holds no files of etcd. Name a coordinator's node folder, a backup of one, "
            "or a superseded folder in one"
        )
    disks = [MemberDisk(data.parent, data.name) for data in found]
    for disk in filter(_is_in_use, disks):
        raise InputError(
            f"etcd is running on {disk.data}. Name only folders that are not in use, or end its "
            "node first"
        )
    return disks


def seat_of(disk: MemberDisk) -> Seat:
    """The member's address and those of all voters. Without a record it counts as a lone member."""
    return read_label(disk.data / "seat", Seat) or Seat(str(disk.data), ())


def in_histories(disks: Iterable[MemberDisk]) -> list[list[MemberDisk]]:
    """Group the disks of each generation, with each member once and its newest files first.

    Two folders of one member may have gone different ways, so they never vote together.
    """
    groups: list[list[MemberDisk]] = []
    for disk in sorted(disks, key=_age, reverse=True):
        fitting = (group for group in groups if all(_are_peers(disk, peer) for peer in group))
        if (group := next(fitting, None)) is None:
            groups.append(group := [])
        group.append(disk)
    return groups


def _age(disk: MemberDisk) -> tuple[int, tuple[int, int]]:
    return disk.generation.number, disk.position()


def _are_peers(disk: MemberDisk, other: MemberDisk) -> bool:
    seat, other_seat = seat_of(disk), seat_of(other)
    is_same_etcd = disk.generation == other.generation and seat.voters == other_seat.voters
    return is_same_etcd and seat.address != other_seat.address


def _is_in_use(disk: MemberDisk) -> bool:
    """etcd holds a lock on its database for as long as it runs."""
    try:
        with disk.database.open("rb") as database:
            fcntl.flock(database, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False
