"""The things that happen to a cluster's coordinators, and the checks between them."""

import asyncio
import itertools
import time
from contextlib import closing, contextmanager, suppress

from qshard.cluster.admin.backups import import_folders
from qshard.cluster.etcd.advice import SOLE_SURVIVOR_FILE
from qshard.cluster.etcd.maintenance import up_to_date_members
from qshard.cluster.etcd.member_status import ask_member_statuses
from qshard.errors import QshardError
from qshard.storage.backends import open_ledger
from qshard.storage.containment import RunCopy
from qshard.storage.etcd.ledger import OWN_PREFIX, EtcdLedger
from qshard.storage.run_import import RunImport
from qshard.wire.cluster_file import ClusterFile, Coordinator, SharedDirectory
from tests.storage.histories import judge
from tests.storage.histories.machines import Machine, Network, cluster_file, say
from tests.support.etcd import eventually

ONE, THREE, OTHER, FIVE = (0,), (0, 1, 2), (0, 1, 3), (0, 1, 2, 3, 4)
CLIENT_PATIENCE_S = 6
"""A request that is not served in this time is given up, which is never a failure."""


class History:
    """`is_exact` says that no second history can arise, so that no answer may ever be stale."""

    def __init__(self, folder, members, is_exact=False, weakening=""):
        self.folder, self.members, self.is_exact = folder, members, is_exact
        self.network = Network(len(FIVE))
        self.machines = [Machine(number, folder, members, weakening) for number in FIVE]
        self.confirmed, self.deleted, self.gone = set(), {}, set()
        self.numbers = itertools.count(1)
        self.patience_s = 90
        """For one request to the ledger."""

    def listed(self):
        return [self.machines[number] for number in self.members]

    def snapshot(self, number):
        return self.machines[number].snapshot(self.folder / f"snapshot{next(self.numbers)}")

    def change_members(self, members):
        """As the manual says: end the nodes, and give the new file to those that it lists."""
        for number in {*self.members, *members}:
            self.machines[number].kill()
        self.members = members
        for machine in self.listed():
            machine.members = members

    def restore(self, backup):
        """Put back the snapshots, by machine, that were taken of a whole stopped cluster."""
        self.change_members(tuple(backup))
        for number, snapshot in backup.items():
            self.machines[number].roll_back(snapshot, looks_original=False)
        self.change_members(tuple(backup))

    def running_with(self, members):
        machines = (self.machines[number] for number in members)
        return [
            machine for machine in machines if machine.is_running and machine.members == members
        ]

    def await_quorum(self, members, has_operator=False):
        """Whether these members serve. A part of them gets the time of one election."""
        running = self.running_with(members)
        apart = sum(machine.number in self.network.side for machine in running)
        together = max(apart, len(running) - apart)
        is_hopeful = has_operator or together == len(members)
        deadline = time.monotonic() + (CLIENT_PATIENCE_S if is_hopeful else 2)
        while 2 * together > len(members) and time.monotonic() < deadline:
            if 2 * sum(map(is_serving, running)) > len(members):
                return True
            if has_operator:
                self.obey_advice(members)
            time.sleep(0.2)
        return False

    @contextmanager
    def leading(self, members, patience_s=None):
        """Lead the ledger of these members, and then note what each machine's disk holds."""
        file = cluster_file(members, ledger_s=patience_s or self.patience_s)
        try:
            with closing(open_ledger(file)) as ledger:
                leader = judge.Leader(ledger, self.numbers, self.confirmed, self.deleted)
                if self.is_exact:
                    self._assert_exact(ledger)
                yield leader
        finally:
            self.note_disks()

    def note_disks(self):
        for machine in self.machines:
            with suppress(QshardError):
                if is_serving(machine):
                    facts = judge.facts_in(EtcdLedger(machine.client, OWN_PREFIX))
                    machine.held |= facts if is_serving(machine) else set()

    def settle(self):
        """Mend everything, and demand all that the listed machines' disks hold."""
        self.network.partition(())
        for machine in self.machines:
            machine.disarm()
            if machine.members != self.members:
                machine.kill()
        for machine in self.listed():
            machine.members = self.members
        eventually(self._is_settled, timeout_s=150)
        with closing(open_ledger(cluster_file(self.members, ledger_s=90))) as ledger:
            held = set().union(*(machine.held for machine in self.listed()))
            withheld = set() if self.is_exact else judge.withheld(held, ledger, self.deleted)
            self._judge(held - withheld, ledger)
            if withheld:
                served = judge.facts_in(ledger)
                self._ask_for_deleted(withheld, ledger)
                self._judge(held | served, ledger)
            names = sorted(judge.runs_in(ledger))
        self.note_disks()
        say(f"settled with {names}")
        return names

    def obey_advice(self, members):
        """Give the operator's word wherever a supervisor asks for it."""
        running = [members.index(machine.number) for machine in self.running_with(members)]
        statuses = asyncio.run(ask_member_statuses(cluster_file(members), running))
        for index, status in statuses.items():
            if SOLE_SURVIVOR_FILE in status.waiting:
                say(f"the operator's word for m{members[index]}")
                (self.machines[members[index]].folder / SOLE_SURVIVOR_FILE).touch()

    def _judge(self, held, ledger):
        judge.assert_kept(held, judge.facts_in(ledger), self.deleted)
        judge.assert_in_force(ledger)
        if self.is_exact:
            self._assert_exact(ledger)

    def _ask_for_deleted(self, wanted, ledger):
        """Import these versions from the folders that were kept. They must come back stopped."""
        (scratch := self.folder / f"scratch{next(self.numbers)}").mkdir()
        coordinators, place = (Coordinator("127.0.0.1", 1),), SharedDirectory(str(scratch))
        file = ClusterFile(data_folder="unused", coordinators=coordinators, ledger=place)
        import_folders(file, [old for one in self.listed() for old in one.folder.glob("supers*")])
        before = judge.runs_in(ledger)
        for name, run in judge.runs_in(found := open_ledger(file)).items():
            if any(fact.begins(judge.Version.of(run)) for fact in wanted):
                say(RunImport(ledger, "", "undone").add(name, RunCopy(found.run_log(name))))
        for name, run in judge.runs_in(ledger).items():
            assert name in before or run.activity.state != "running", f"{name} came back running"

    def _is_settled(self):
        time.sleep(0.2)  # Each look costs a TLS handshake with every machine.
        for machine in self.listed():
            machine.start()
        if all(map(is_serving, self.listed())):
            return not any(any(machine.folder.glob("sealed.*")) for machine in self.listed())
        if not self.is_exact:
            self.obey_advice(self.members)
        return False

    def _assert_exact(self, ledger):
        judge.assert_kept(self.confirmed, served := judge.facts_in(ledger), self.deleted)
        assert not [name for name in judge.runs_in(ledger) if "fork" in name], "a run is doubled"
        returned = self.gone & {fact.submission for fact in served if not isinstance(fact, int)}
        assert not returned, f"deleted runs have come back: {returned}"


def is_serving(machine):
    """Whether its member holds all that its etcd has committed."""
    return machine.is_running and bool(up_to_date_members(machine.client, 0))
