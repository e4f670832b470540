"""A simulated cluster. Each node runs qshard's own agent, and some its own coordinator."""

from collections import defaultdict
from contextlib import suppress
from ipaddress import ip_address
from types import SimpleNamespace

from qshard.cluster.coordinator.main import CoordinatorProcess
from qshard.cluster.node.agent import Agent
from qshard.cluster.protocol.seats import SeatFinder
from qshard.storage.etcd.ledger import EtcdLedger
from qshard.storage.view import NoSuchRunError, RunView
from qshard.wire import cluster_file
from qshard.wire.cluster_file import ClusterFile, Coordinator, SiteEtcd
from tests.simulation import bucket
from tests.simulation.checkpoints import OwnDiskSettings, StandInDisks
from tests.simulation.etcd import Line, Store
from tests.simulation.network import COORDINATOR_PORT, Host, HostProcess, StandInCopier
from tests.simulation.ranks import StandInForkServer
from tests.simulation.world import Killed

PREFIX = "/qshard"
_SUPERVISOR = SimpleNamespace(setblocking=lambda _: None)


class Cluster:
    """`write` makes the coordinators' writes to the ledger. `folder` gets the nodes' files.

    With no `coordinators`, it lives in a bucket.
    """

    def __init__(self, world, folder, coordinators, slots, step_s):
        self.world, self.folder, self.step_s = world, folder, step_s
        self.store, self.hosts, self.meshes = Store() if coordinators else bucket.Objects(), {}, {}
        self.ledger = EtcdLedger(self.store, PREFIX) if coordinators else self.store.ledger
        self.cuts_spare_store = False
        """Whether a machine that is cut off still reaches the bucket."""
        self.transfers, self.newcomers = {}, defaultdict(list)
        """The second has, by problem, epoch and step, the stand-ins that took that step over."""
        self.disks, self.has_ready_spares = StandInDisks(self), False
        self.exchange_s = 0.0
        """What ranks report. If it is long, new machines are tested by rehearsals."""
        self.write = lambda process, method, request: self.store.call(method, request)
        hosts = [self.add_host(f"n{index}") for index in range(len(slots))]
        self.file = ClusterFile(
            secret="0" * 64,
            data_folder=folder,
            listen="0.0.0.0",
            coordinators=tuple(
                Coordinator(host=each.address, port=COORDINATOR_PORT)
                for each in hosts[:coordinators]
            ),
            ledger=SiteEtcd(endpoints=(), ca_file="", cert_file="", key_file="")
            if coordinators
            else cluster_file.Store(bucket.URL, bucket.IDENTITY, saves_on_nodes=True),
        )
        self.nodes = [
            Node(
                self,
                host,
                slots[index],
                index if index < coordinators else None if coordinators else 0,
            )
            for index, host in enumerate(hosts)
        ]

    def add_host(self, name):
        host = Host(self.world, name, str(ip_address("192.0.2.1") + len(self.hosts)))
        self.hosts[host.address] = host
        return host

    def manifest_of(self, run):
        with suppress(NoSuchRunError):
            return RunView(self.ledger.run_log(run)).entry.manifest
        return None

    @property
    def leader(self):
        """The node whose coordinator leads in the latest term."""
        return max(self.nodes, key=lambda node: node.term)


class Node:
    """A machine, with the work of its supervisor: a process that ends is started again."""

    def __init__(self, cluster, host, slots, index):
        self.host, self.slots, self.cluster, self._index = host, slots, cluster, index
        self.on_agent_end = lambda: None
        self.step_s, self.meshes = cluster.step_s, cluster.meshes
        self.servers, self.agent, self.coordinator, self._main = {}, None, None, None
        self.is_frozen, self._boots = False, 0

    @property
    def term(self):
        return self._main._term if self._main and not self.coordinator.is_dead else 0

    @property
    def processes(self):
        return [each for each in (self.agent, self.coordinator) if each and not each.is_dead]

    def boot(self):
        self._boots += 1
        self.passed_rehearsals = set()
        """The problems for which it has had the usual result while it held no state."""
        self._settings = OwnDiskSettings(
            cluster=self.cluster.file,
            name=self.host.name,
            instance=f"{self.host.name}.{self._boots}",
            slots=self.slots,
            coordinator=self._index,
            seat=self.cluster.file.store and Coordinator(self.host.address, COORDINATOR_PORT),
            folder=self.cluster.folder,
            cores=2,
        )
        self._start_agent()
        if self._index is not None:
            self._start_coordinator()

    def halt(self):
        self._end_ranks()
        for process in self.processes:
            process.kill()

    def replace(self):
        """Lose the machine for good. The next boot is on one with a new name and address."""
        self.host.is_cut_off = True
        self.halt()
        self.cluster.disks.wipe(self)
        self.host = self.cluster.add_host(f"n{len(self.cluster.hosts)}")

    def give_notice(self, seconds):
        self.agent.call_soon(lambda: self._agent.take_notice(self.agent.time() + seconds))

    def restart_agent(self):
        self._end_ranks()
        self.agent.kill()
        self._start_agent()

    def restart_coordinator(self):
        self.coordinator.kill()
        self._start_coordinator()

    def _end_ranks(self):
        servers, self.servers = self.servers, {}
        for server in servers:
            server.end_ranks(is_noticed=not self.host.is_cut_off)

    def _start(self, role, run):
        process = HostProcess(self.host, self.cluster.hosts, role)
        process.node = self
        start_s = 0.2 + self.cluster.world.rng.random()
        process.call_later(start_s, lambda: process.create_task(run(_SUPERVISOR)))
        return process

    def _start_agent(self):
        async def run(supervisor):
            await agent.run(supervisor)
            self.on_agent_end()

        self.agent, file = self._start("agent", run), self.cluster.file
        store = file.store and self.cluster.store.ledger_of(self.agent, self.cluster)
        parts = StandInForkServer, StandInCopier, SeatFinder(file, store)
        agent = self._agent = Agent(self._settings, *parts)

    def _start_coordinator(self):
        def open_ledger(*_):
            return EtcdLedger(Line(process, self.cluster.store, self.cluster.write), PREFIX)

        def end_process(_):
            self.restart_coordinator()
            raise Killed

        def open_store(*_):
            return self.cluster.store.ledger_of(process, self.cluster)

        self._main = CoordinatorProcess(self._settings, open_ledger, end_process, open_store)
        process = self.coordinator = self._start("coordinator", self._main.run)
