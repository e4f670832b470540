"""What an operator is told when the members wait."""

from pathlib import Path

from qshard.cluster.etcd import rejoin
from qshard.cluster.etcd.rejoin import MemberAction
from qshard.cluster.etcd.reports import Statuses
from qshard.wire.cluster_file import ClusterFile

SOLE_SURVIVOR_FILE = "sole-survivor"
"""An operator creates this file in a member's folder to go on without what the missing hold."""

_MOST_NAMES = 4


def way_out(
    action: MemberAction, cluster: ClusterFile, statuses: Statuses, me: int, folder: Path
) -> str:
    """Follows the text of one of `DEADLOCKS`."""
    word = f"create {folder / SOLE_SURVIVOR_FILE} on this member's machine"
    if action is MemberAction.AWAIT_ONE_LEDGER:
        held = ", ".join(
            f"member {member} has {one.generation.ledger or 'one of an earlier release'}"
            for member, one in sorted(statuses.items())
            if one.has_history
        )
        return (
            f" ({held}). Start each coordinator with the --name and --data-folder of the ledger "
            f"that you want. If that is not the one in {folder}, move this folder away"
        )
    if action is MemberAction.AWAIT_ONE_HISTORY:
        sizes = ", ".join(
            f"member {member} is one of {len(one.voters)}"
            for member, one in sorted(statuses.items())
            if one.voters
        )
        return (
            f" (by their files, {sizes}). Only one side's runs can be kept. End the other side's "
            f"nodes, move their folders out of {folder.parent.parent}, and start them again. If "
            "you have only undone a shrink, the side that lists fewer holds every step"
        )
    sentences = [""]
    if missing := [
        f"coordinator {index} on {one.host}"
        for index, one in enumerate(cluster.coordinators)
        if index not in statuses
    ]:
        sentences.append(f"Start {', '.join(missing)}, empty if the disk is lost")
    if strays := {url for url in statuses[me].voters if url not in statuses[me].addresses}:
        sentences.append(
            f"etcd has members at {', '.join(sorted(strays))}, which the cluster file lacks. Most "
            "members must keep their addresses, so change one at a time"
        )
    if rejoin.is_hopeless(statuses):
        sentences.append(
            "etcd cannot start from any files here. If no other member has better ones, end the "
            "node, export the runs with --offline, and restore a backup"
        )
    elif witnesses := name_witnesses(statuses):
        sentences.append(
            f"Steps that no member here holds are known to {witnesses}. Check each coordinator's "
            f"--name and --data-folder. To discard those steps, {word}"
        )
    else:
        sentences.append(f"To go on without what others may hold, {word}")
    return ". ".join(sentences)


def describe_no_quorum(cluster: ClusterFile, running: list[int]) -> str:
    ports = ", ".join(
        f"{cluster.coordinators[member].host}:{cluster.coordinators[member].etcd_peer_port}"
        for member in running
    )
    return (
        f"waits: the members at {ports} run, but have made no quorum. Check that each can reach "
        "the others' ports. If one machine cannot be mended, end its node"
    )


def name_witnesses(statuses: Statuses) -> str:
    """Those who have seen entries that no member here holds."""
    names = sorted({each.witness for each in rejoin.overruled(statuses)})
    return ", ".join(names[:_MOST_NAMES]) + " and others" * (len(names) > _MOST_NAMES)


def describe_trouble(statuses: Statuses) -> str:
    """For clients. Members mostly wait for the same, so the one with the newest log speaks."""
    failures = [statuses[member].failure for member in sorted(statuses)]
    waiting = [(s.author.number, s.position, s.waiting) for s in statuses.values() if s.waiting]
    return ". ".join(filter(None, [*failures, max(waiting)[-1] if waiting else ""]))
