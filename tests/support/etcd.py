"""Real etcd members on loopback. Tests never skip them: a missing etcd is fetched."""

import os
import re
import socket
import time
from contextlib import ExitStack, closing, suppress

from msgspec.structs import replace

from qshard.cluster.etcd.maintenance import up_to_date_members
from qshard.cluster.etcd.member import EtcdMember
from qshard.storage.backends import open_ledger
from qshard.storage.etcd.access import own_client
from qshard.storage.etcd.voters import Voters
from qshard.storage.view import RunView
from qshard.wire.cluster_file import ClusterFile, Coordinator, OwnEtcd, Timeouts
from tests.support.programs import require_programs
from tests.support.runs import begun_run, commit_step

_claims = ExitStack()


def free_ports(count):
    """Between those that `cluster init` picks and those of outgoing connections. The UDP port of
    the same number stays bound, so that no other test picks one while its server is down."""
    ports = []
    while len(ports) < count:
        port = (1 << 14) + int.from_bytes(os.urandom(2)) % (1 << 14)
        claim = _claims.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        with suppress(OSError):
            claim.bind(("127.0.0.1", port))
            socket.create_server(("127.0.0.1", port)).close()
            ports.append(port)
    return ports


def eventually(condition, timeout_s=90):
    """Poll until `condition` gives something true, and return that."""
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        assert time.monotonic() < deadline, "the condition never came true"
        time.sleep(0.05)
    return result


def stored_values(client, member, folder):
    """What this very member serves."""
    eventually(lambda: up_to_date_members(client, member))
    span = {"key": f"{folder}/".encode(), "range_end": f"{folder}0".encode()}
    pairs = client.call_member(member, "kv/range", span, 30)["kvs"]
    return {pair["key"]: pair.get("value") for pair in pairs}


def commit_steps(cluster, count):
    run = begun_run(cluster.ledger.run_log("run"))
    for _ in range(count):
        commit_step(run)


def saved_steps(cluster):
    view = RunView(cluster.ledger.run_log("run"))
    assert [record.step for record in view.history()] == list(range(1, view.step + 1))
    return view.step


def read_briefly(cluster):
    """For a ledger that is expected to wait."""
    brief = replace(cluster.file, timeouts=replace(cluster.file.timeouts, ledger_s=3))
    with closing(open_ledger(brief)) as ledger:
        return ledger.run_logs()


def await_obstacle(cluster, index):
    """Why that member's answers do not count."""
    with closing(Voters(cluster.file)) as voters:
        return eventually(lambda: voters._ask(index, 30).obstacle)


def await_news(cluster, pattern, since=0):
    eventually(lambda: any(re.search(pattern, line) for line in cluster.news[since:]))


def await_no_old_folders(cluster):
    """Wait until every member's sealed folders are imported and given up."""
    folders = [cluster.folders[index] for index in cluster.everyone]
    eventually(lambda: not any(any(folder.glob("sealed.*")) for folder in folders))


class EtcdCluster:
    """Supervised members in this process. Stopping one kills its etcd."""

    def __init__(self, folder, size=3, **timeouts):
        require_programs("etcd")
        ports = free_ports(4 * size)
        self.file = ClusterFile(
            data_folder=str(folder),
            coordinators=tuple(Coordinator("127.0.0.1", *ports[i::size]) for i in range(size)),
            ledger=OwnEtcd(needs_permit=False),
            timeouts=Timeouts(**timeouts),
        )
        self.everyone = range(size)
        self.folders = [folder / f"member{index}" for index in self.everyone]
        self.members = {}
        self.news = []
        self.ledger = open_ledger(self.file)
        self.client = own_client(self.file)

    def __enter__(self):
        self.start(*self.everyone)
        self.await_serving(*self.everyone)
        return self

    def __exit__(self, *_):
        self.stop(*self.members)
        self.ledger.close()
        self.client.close()
        print("\n".join(self.news))

    def use(self, file):
        """Another cluster file, for the members that start from now on."""
        self.ledger.close()
        self.client.close()
        self.file, self.everyone = file, range(len(file.coordinators))
        self.ledger, self.client = open_ledger(file), own_client(file)

    def start(self, *indices):
        for index in indices:
            self.members[index] = EtcdMember(
                self.file, index, self.folders[index], self.news.append
            )
            self.members[index].start()

    def stop(self, *indices):
        for index in indices:
            self.members.pop(index).stop()

    def await_serving(self, *indices):
        for index in indices:
            eventually(lambda index=index: up_to_date_members(self.client, index))

    def identity(self, index):
        self.await_serving(index)
        return self.client.call_member(index, "maintenance/status", {}, 30)["header"]["member_id"]
