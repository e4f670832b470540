"""Each request by which an import changes etcd lands late, lands twice, or precedes a crash."""

import shutil
import threading
from contextlib import contextmanager, suppress
from itertools import count

import pytest

from qshard.cluster.admin.backups import import_folders
from qshard.storage.containment import RunCopy
from qshard.storage.directory import DirectoryLedger
from qshard.storage.etcd.client import EtcdClient
from qshard.storage.ledger import UnavailableError
from qshard.storage.run import Run
from qshard.storage.run_import import RunImport
from tests.storage.etcd.test_generations import restart
from tests.storage.etcd.test_identity import PATIENT
from tests.storage.etcd.test_importing import PLAN, STEPS, steps_by_name, train
from tests.storage.histories.delays import is_change
from tests.support.etcd import EtcdCluster, await_no_old_folders, eventually
from tests.support.plain_etcd import PlainEtcd
from tests.support.runs import commit_step, delete_run

SEND = EtcdClient.call_member
EVERY = None


class Meddler:
    """Meets the changing request with this `number`, or `EVERY` one.

    A "late" request fails unsent, and a "repeated" one loses its answer. Both then land again after
    each later change. After a "crash" the request has landed, and no other does.
    """

    def __init__(self, cluster, fault, number):
        self.cluster, self.fault, self.number = cluster, fault, number
        self.seen, self.held, self.lock = [], [], threading.Lock()

    @contextmanager
    def meddling(self):
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(
                EtcdClient, "call_member", lambda *given, **more: self.call(*given, **more)
            )
            yield

    @property
    def has_crashed(self):
        return self.fault == "crash" and bool(self.held)

    def call(self, client, member, method, request, timeout_s):
        if not is_change(method, request) or client.endpoints != self.cluster.client.endpoints:
            return SEND(client, member, method, request, timeout_s)
        with self.lock:
            if self.has_crashed:
                client.close()
                raise UnavailableError("the power is off")
            if (method, request) not in self.seen:
                self.seen.append((method, request))
                if self.number in (EVERY, len(self.seen) - 1):
                    if self.fault != "late":
                        SEND(client, member, method, request, 60)
                    self.held.append((member, method, request))
                    raise UnavailableError("timed out")
            answer = SEND(client, member, method, request, timeout_s)
            self.deliver()
            return answer

    def deliver(self):
        """Send the oldest last, or the others could put back what it has undone."""
        for member, method, request in reversed(self.held):
            SEND(self.cluster.client, member, method, request, 60)


def assert_whole_after_more_work(cluster, meddler, expected):
    cluster.await_serving(*cluster.everyone)
    assert steps_by_name(cluster.ledger) == expected
    for name in expected:
        (run := Run(cluster.ledger.run_log(name))).begin_epoch()
        commit_step(run)
    delete_run(cluster.ledger.run_log("new"))
    meddler.deliver()
    await_no_old_folders(cluster)
    restart(cluster)
    further = {name: steps + 1 for name, steps in expected.items() if name != "new"}
    assert steps_by_name(cluster.ledger) == further
    assert not [line for line in cluster.news if "read back" in line or "lacks all" in line]


def start_cold(cluster, meddler, _):
    train(cluster.ledger, "long", STEPS, plan=PLAN)
    train(cluster.ledger, "new", 2)
    with meddler.meddling():
        restart(cluster)
        members = cluster.members.values()
        eventually(lambda: meddler.has_crashed or all(each._served_at for each in members))
        if meddler.has_crashed:
            cluster.stop(*cluster.everyone)
    if meddler.has_crashed:
        restart(cluster)
    assert_whole_after_more_work(cluster, meddler, {"long": STEPS, "new": 2})


def import_by_command(cluster, meddler, backup):
    folder, earlier = backup
    RunImport(cluster.ledger, "").add("long", RunCopy(earlier.run_log("long")))
    train(cluster.ledger, "taken", 1)
    with meddler.meddling(), suppress(*[UnavailableError] * (meddler.fault == "crash")):
        assert import_folders(cluster.file, [folder]).is_whole
    if meddler.has_crashed:
        restart(cluster)
        cluster.await_serving(*cluster.everyone)
        assert import_folders(cluster.file, [folder]).is_whole
    expected = {"long": STEPS, "new": 2, "taken": 1, "taken.fork1": 3}
    assert_whole_after_more_work(cluster, meddler, expected)


@pytest.fixture(scope="module")
def backup(tmp_path_factory):
    """Give a member's folder, and a ledger with the beginning of its run `long`."""
    folder, earlier = tmp_path_factory.mktemp("old"), DirectoryLedger(tmp_path_factory.mktemp("e"))
    with PlainEtcd(folder) as etcd:
        run = train(etcd.ledger, "long", 2, "running")
        RunImport(earlier, "").add("long", RunCopy(etcd.ledger.run_log("long")))
        for _ in range(STEPS - 2):
            commit_step(run)
        train(etcd.ledger, "new", 2, plan=PLAN)
        train(etcd.ledger, "taken", 3)
        etcd.stop(0)
    return folder, earlier


def play(folder, backup, work, size, fault, number):
    """Return how many requests met the fault."""
    with EtcdCluster(folder, size, **PATIENT) as cluster:
        work(cluster, meddler := Meddler(cluster, fault, number), backup)
    shutil.rmtree(folder, ignore_errors=True)
    return len(meddler.held)


@pytest.mark.parametrize("work", [start_cold, import_by_command])
@pytest.mark.parametrize(
    ("size", "fault", "number"), [(3, "late", EVERY), (1, "repeated", EVERY), (5, "crash", 3)]
)
def test_an_import_loses_no_run_to_its_own_requests(tmp_path, backup, work, size, fault, number):
    assert play(tmp_path, backup, work, size, fault, number) >= (5 if number is EVERY else 1)


@pytest.mark.slow
@pytest.mark.timeout(3000)
@pytest.mark.parametrize("work", [start_cold, import_by_command])
@pytest.mark.parametrize("fault", ["late", "repeated", "crash"])
@pytest.mark.parametrize("size", [1, 3, 5])
def test_an_import_loses_no_run_to_any_one_request(tmp_path, backup, work, size, fault):
    numbers = (n for n in count() if not play(tmp_path / str(n), backup, work, size, fault, n))
    print(f"{(requests := next(numbers))} requests met the fault")
    assert requests >= 5
