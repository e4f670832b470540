"""The stand-in ranks' saved positions. Only their folders are real, for the agents to remove."""

from collections import defaultdict
from typing import NamedTuple

from qshard.rank.requests import PositionReply, Step
from qshard.storage.saved_position import PositionFile


class Snapshot(NamedTuple):
    request: object
    point: object
    left_s: float
    is_damaged: bool
    """The request's own checks find that at its end."""


class StandInDisks:
    """All machines' position files."""

    def __init__(self, cluster):
        self._cluster, self._snapshots = cluster, {}
        self._files = defaultdict(set)
        """By node, each file's folder and rank."""
        self.damaged_share = 0.0

    def wipe(self, node):
        self._files.pop(node, None)

    def save(self, server, order, request, point):
        world, mesh = self._cluster.world, server.mesh
        (server.shard_folder / order.folder).mkdir(parents=True, exist_ok=True)
        is_damaged = mesh.is_damaged or world.rng.random() < self.damaged_share
        self._snapshots.setdefault(order.folder, Snapshot(request, point, mesh.left_s, is_damaged))
        for rank in server.own_ranks:
            self._files[server.node].add((order.folder, rank))
        for rank, partner in enumerate(order.partners):
            if partner in server.own_ranks:
                self._files[server.node].add((order.folder, rank))
                if rank in server.own_ranks:
                    world.complain(f"both copies of rank {rank} are on one machine")
        newcomers = server.newcomers_in(request) if isinstance(request, Step) else []
        if not all(stages.is_tested or request.step == 1 for stages in newcomers):
            world.complain("a position holds the work of an untested machine")
        return PositionReply(file=PositionFile(0, b""))

    def restore(self, server, saved):
        """Return the snapshot, or None if some rank's file is on none of the machines."""
        world, mesh = self._cluster.world, server.mesh
        files = set().union(*(self._files[peer.node] for peer in mesh.servers))
        if not all((saved.folder, rank) in files for rank in range(len(saved.files))):
            return None
        if not (server.shard_folder / saved.folder).exists():
            world.counts["removed position"] += 1  # A leader that was replaced may ask for one.
            return None
        self._files[server.node] |= {(saved.folder, rank) for rank in server.own_ranks}
        snapshot, last = self._snapshots[saved.folder], self._cluster.manifest_of(server.launch.run)
        is_known = isinstance(snapshot.request, Step) and last and last.epoch <= server.launch.epoch
        if is_known and last.step >= snapshot.request.step:
            world.complain("ranks go on from a position of another step")
        return snapshot
