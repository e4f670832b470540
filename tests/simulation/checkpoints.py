"""The stand-in ranks' disks. Their small files are real, for the agents to copy and remove."""

import shutil
from pathlib import Path
from typing import NamedTuple

import xxhash

from qshard.cluster.node.settings import NodeSettings
from qshard.rank.requests import CheckpointReply, Step
from qshard.storage.checkpoint import CheckpointFile
from qshard.storage.saved_files import checkpoint_file_name, files_of_entry


class OwnDiskSettings(NodeSettings, frozen=True):
    """The nodes share their folder, but for the shard files."""

    def shard_folder(self, run):
        return Path(self.folder, "shards", self.name, run)


class Snapshot(NamedTuple):
    request: object
    point: object
    left_s: float
    is_damaged: bool
    """The request's own checks find that at its end."""


def write_file(path, content):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(content)
    return xxhash.xxh3_128_digest(content)


class StandInDisks:
    """All machines' files."""

    def __init__(self, cluster):
        self._cluster, self._snapshots = cluster, {}
        self.damaged_share = 0.0
        self._unnamed = set()
        """Checkpoints that the ledger has yet to name, and that no lost disk has held."""
        self.doomed = {}
        """For each run, the folders of saves that vanish from all disks once they are named."""
        self._first_files = {}

    def loses_at_once(self, run, path):
        """Tell whether a file is gone before it can be copied or named. Each run's first may be."""
        is_forced = self._cluster.world.forced == "lost save"
        return is_forced and self._first_files.setdefault(run, path) == path

    def lose_doomed(self, run, entry):
        named, doomed = {state.attempt for state in entry.states}, self.doomed.get(run, set())
        for folder in [each for each in doomed if each.name in named]:
            doomed.remove(folder)
            self._cluster.world.counts["doomed save"] += folder.exists()
            copies = (self._disk_of(node) / run / folder.name for node in self._cluster.nodes)
            for each in folder, *copies:
                shutil.rmtree(each, ignore_errors=True)

    def wipe(self, node):
        self._unnamed.clear()
        shutil.rmtree(self._disk_of(node), ignore_errors=True)

    def save(self, server, order, request, point):
        world, mesh = self._cluster.world, server.mesh
        is_damaged = mesh.is_damaged or world.rng.random() < self.damaged_share
        if order.folder not in self._snapshots:
            self._snapshots[order.folder] = Snapshot(request, point, mesh.left_s, is_damaged)
            self._unnamed.add(order.folder)
        for path in self._paths_of(server, order.folder):
            file_hash = write_file(path, order.folder.encode())
        newcomers = server.newcomers_in(request) if isinstance(request, Step) else []
        if not all(stages.is_tested or request.step == 1 for stages in newcomers):
            world.complain("a position holds the work of an untested machine")
        return CheckpointReply(file=CheckpointFile(len(order.folder), file_hash))

    def restore(self, server, saved):
        """Return the snapshot, or None if some rank's file is not on its machine."""
        paths = [
            path for peer in server.mesh.servers for path in self._paths_of(peer, saved.folder)
        ]
        if self._cluster.world.forced == "lost position":
            for node in self._cluster.nodes:
                folder = self._disk_of(node) / server.launch.run / saved.folder
                shutil.rmtree(folder, ignore_errors=True)
        if not all(path.exists() for path in paths):
            return None
        world = self._cluster.world
        if any(path.read_text() != saved.folder for path in paths):
            world.complain("a rank finds a part of a file, or another file")
        snapshot, last = self._snapshots[saved.folder], self._cluster.manifest_of(server.launch.run)
        is_known = isinstance(snapshot.request, Step) and last and last.epoch <= server.launch.epoch
        if is_known and last.step >= snapshot.request.step:
            world.complain("ranks go on from a position of another step")
        return snapshot

    def check_checkpoint(self, run, entry):
        """Complain if a checkpoint of several machines is named with a lone file, in silence."""
        if not ((saved := entry.checkpoint) and saved.folder in self._unnamed):
            return
        self._unnamed.remove(saved.folder)
        world = self._cluster.world
        world.counts["checked position"] += 1
        lone = [name for name in self.lone_files(run, entry) if name.startswith(saved.folder)]
        is_told = any(f"{run}: a saved file is on only one machine" in each for each in world.lines)
        if lone and len(saved.machines) > 1 and not is_told:
            world.complain(f"{lone[0]} was named while it was on one machine")

    def lone_files(self, run, entry):
        """Name the run's files that are on one machine, though two could have them."""
        disks = [self._disk_of(node) / run for node in self._cluster.nodes if node.slots]
        names = (file.name for file in files_of_entry(entry))
        return [name for name in names if sum((d / name).exists() for d in disks) == 1 < len(disks)]

    def _disk_of(self, node):
        return Path(self._cluster.folder, "shards", node.host.name)

    def _paths_of(self, server, folder):
        return [server.shard_folder / folder / checkpoint_file_name(at) for at in server.own_ranks]
