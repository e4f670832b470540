"""What an operator is told when the members wait."""

from pathlib import Path

from qshard.cluster.etcd.member_disk import IMPORTED, SEALED
from qshard.cluster.etcd.member_status import Proposal, Statuses
from qshard.cluster.etcd.rejoin import MemberAction, have_all_followed
from qshard.cluster.etcd.sources import ledgers_in
from qshard.cluster.etcd.witness import HIGH_WATER_FILE
from qshard.wire.cluster_file import ClusterFile

SOLE_SURVIVOR_FILE = "sole-survivor"
"""An operator creates this file in a member's folder to go on without what is missing."""
OBEYED_FILE = "sole-survivor.obeyed"
"""Its name once the ledger serves, until the node's coordinator has obeyed it too."""


def way_out(action: MemberAction, cluster: ClusterFile, statuses: Statuses, folder: Path) -> str:
    """What follows the text of one of `DEADLOCKS`."""
    if action is MemberAction.AWAIT_FOLDER:
        places = "".join(
            f". Member {member} kept them in {status.former_folder}"
            for member, status in sorted(statuses.items())
            if status.former_folder
        )
        return (
            f"{places}. Check each coordinator's mounts, --name and --data-folder, or restore a "
            f"backup, and start it again. To begin an empty ledger, {_give_word(folder)}"
        )
    if action is MemberAction.AWAIT_PERMIT:
        return (
            ". If it has had runs, check each coordinator's mounts, --name and --data-folder, or "
            "restore a backup. If this is its first start, or to begin an empty ledger, give: "
            "qshard cluster found CLUSTER_FILE"
        )
    if action is MemberAction.AWAIT_ONE_LEDGER:
        held = ", ".join(
            f"member {member} has {ledger or 'one of an earlier release'}"
            for member, status in sorted(statuses.items())
            for ledger in sorted(ledgers_in(status.folders))
        )
        return (
            f" ({held}). Start each coordinator with the --name and --data-folder of the ledger "
            f"that you want. If that is not the one in {folder}, move this folder away, with the "
            f"{HIGH_WATER_FILE} of each node that has served it. To keep the "
            f"runs of all in one ledger, {_give_word(folder)}"
        )
    missing = ", ".join(
        f"coordinator {index} on {coordinator.host}"
        for index, coordinator in enumerate(cluster.coordinators)
        if index not in statuses
    )
    return (
        f". Start {missing}, empty if the disk is lost. If it runs, give it this release and "
        "secret, open its supervisor port, and raise connect_s if it is slow. To go on without "
        f"what others may hold, {_give_word(folder)}"
    )


def describe_shortfall(cause: str, folder: Path) -> str:
    return (
        f"waits: {cause}. Check each coordinator's --name and --data-folder, or restore a backup. "
        f"To go on with what can be read, {_give_word(folder)}"
    )


def describe_full_disk(cause: str, folder: Path) -> str:
    return (
        f"has a full disk ({cause}). Make room for {folder}. Any {IMPORTED}* there is an older "
        f"copy that can be moved away, unlike {SEALED}*"
    )


def describe_laggards(statuses: Statuses, proposal: Proposal) -> str:
    """Name the members that hold up the import into a new generation."""
    late = [m for m in sorted(statuses) if not have_all_followed({m: statuses[m]}, proposal)]
    return (
        f"waits for members {late} to seal their files and enter the new generation. If that "
        "lasts, see their nodes' logs, and restart or end those nodes"
    )


def describe_no_quorum(cluster: ClusterFile, running: list[int]) -> str:
    ports = ", ".join(
        f"{cluster.coordinators[member].host}:{cluster.coordinators[member].etcd_peer_port}"
        for member in running
    )
    return (
        f"waits: the members at {ports} run, but have made no quorum. Check that each can reach "
        "the others' ports"
    )


def describe_trouble(statuses: Statuses) -> str:
    """What clients are told. Members mostly wait for the same, so only one speaks of that."""
    ordered = [statuses[member] for member in sorted(statuses)]
    waiting = next((status.waiting for status in ordered if status.waiting), "")
    return ". ".join(filter(None, [*(status.failure for status in ordered), waiting]))


def _give_word(folder: Path) -> str:
    return f"create {folder / SOLE_SURVIVOR_FILE} on this member's machine"
