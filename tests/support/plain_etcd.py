"""Real etcd members without supervisors, to make old folders and to import them."""

from contextlib import ExitStack

from qshard.cluster.etcd.folder_copy import open_copy
from qshard.cluster.etcd.launch import launch
from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.cluster.etcd.program import find_etcd
from qshard.storage.etcd.access import own_client
from qshard.storage.etcd.ledger import OWN_PREFIX, EtcdLedger
from qshard.storage.etcd.old_ledger import OldLedger
from tests.support.etcd import EtcdCluster, eventually


class PlainEtcd(ExitStack):
    def __init__(self, folder, size=1):
        super().__init__()
        self.file = EtcdCluster(folder, size, ledger_s=90).file
        self.disks = [MemberDisk(folder / f"node{index}/etcd") for index in range(size)]
        self.client = own_client(self.file)
        self.ledger = EtcdLedger(self.client, OWN_PREFIX)
        self.processes = [
            launch(find_etcd(), self.file, index, disk, {}) for index, disk in enumerate(self.disks)
        ]
        self.callback(self.client.close)
        self.callback(self.kill, *range(size))

    def kill(self, *members):
        for member in members:
            self.processes[member].kill()
            self.processes[member].wait()

    def stop(self, *members):
        """Kill members once their databases hold all that was written."""
        self.client.call("kv/put", {"key": b"last"})
        last = max(disk.high_water() for disk in self.disks)[1]
        eventually(lambda: all(self.disks[member].applied_index() >= last for member in members))
        self.kill(*members)

    def old(self, *members):
        disks = [self.disks[member] for member in members] or self.disks
        copies = [open_copy(disk.data, self, self.file.timeouts) for disk in disks]
        return OldLedger(copies, len(self.disks))
