"""Machines that come and go under new names leave nothing in the lease or the leader."""

from contextlib import contextmanager

from qshard.cluster.coordinator import absences, scheduler
from qshard.cluster.coordinator.absences import MOST_IN_REPAIR, REBOOT_S, REPAIR_S, Absences
from qshard.cluster.protocol import calls
from qshard.errors import QshardError
from tests.simulation.nodes import Cluster
from tests.simulation.scenario import _isolated
from tests.simulation.test_cut_off_leader import NO_FAULTS, let_pass
from tests.simulation.users import User
from tests.simulation.world import World

WORKERS = "n1", "n2", "n3"


@contextmanager
def drained_workers(folder):
    """Yield a cluster, and a function that runs a command of an operator to its end."""
    world = World(0)
    with _isolated(world):
        cluster = Cluster(world, str(folder), 1, [0, 1, 1, 1], 1)
        for node in cluster.nodes:
            node.boot()
        user = User(cluster, NO_FAULTS, None, [], 0)

        def command(action):
            results = []
            user._process.spawn(lambda: results.append(action(user.client)))
            assert world.run_until(lambda: results, world.now + 100)
            return results[0]

        let_pass(world, 5)
        command(lambda client: [client.drain(name) for name in WORKERS])
        yield cluster, command
    assert not world.problems


def names_in_lease(cluster):
    return {name for name in WORKERS if repr(name) in repr(cluster.leader._main._election.lease)}


def test_drains_outlast_a_reboot_of_all_and_expire_through_changes_of_leader(tmp_path, monkeypatch):
    for name, value in ("REBOOT_S", 60), ("REPAIR_S", 200), ("MOST_IN_REPAIR", 1):
        monkeypatch.setattr(absences, name, value)
    with drained_workers(tmp_path) as (cluster, command):
        head, rebooted, *_ = cluster.nodes

        def drained_after(terms):
            for _ in range(terms):
                head.restart_coordinator()
                let_pass(cluster.world, 30)
            return command(lambda client: client.cluster_status().drained)

        head._main._leading[1].scheduler.health.slowed("n3", "it is slow", 0, cluster.world.now)
        let_pass(cluster.world, 3)
        for node in cluster.nodes[1:]:
            node.halt()
        assert drained_after(terms=1) == WORKERS
        rebooted.boot()
        assert drained_after(terms=2) == ("n1", "n2")
        assert names_in_lease(cluster) == {"n1", "n2"}
        assert drained_after(terms=6) == ("n1",)
        assert names_in_lease(cluster) == {"n1"}


def test_a_leader_keeps_nothing_in_memory_of_a_machine_that_has_gone(tmp_path, monkeypatch):
    for name in "REBOOT_S", "REPAIR_S":
        monkeypatch.setattr(absences, name, 20)
    with drained_workers(tmp_path) as (cluster, _):
        leader = cluster.leader._main
        membership, health = leader._leading[0], leader._leading[1].scheduler.health
        health.slowed("n1", "it is slow", 0, cluster.world.now)
        health.speeds.found_slow("n1", False, 3, cluster.world.now)
        membership.excused.add("n1")
        for node in cluster.nodes[1:3]:
            node.halt()
            let_pass(cluster.world, 40)
        for part in membership, health, health.speeds, leader._roll_call, leader._election:
            assert "'n1'" not in repr(vars(part))


def test_lifting_an_absent_machine_removes_its_name_and_no_repeat_drains_it(tmp_path, monkeypatch):
    monkeypatch.setattr(scheduler, "_KEPT_REQUESTS", 2)
    with drained_workers(tmp_path) as (cluster, command):
        cluster.nodes[1].halt()
        let_pass(cluster.world, 20)
        command(lambda client: client.lift("n1"))
        let_pass(cluster.world, 3)
        assert names_in_lease(cluster) == {"n2", "n3"}
        cluster.nodes[1].boot()
        let_pass(cluster.world, 5)

        def repeat_first_drain(client):
            try:
                return client._backend.leader().ask(calls.Drain("n1", after=0), calls.Done)
            except QshardError as error:
                return error

        assert "n1 is left as it is" in str(command(repeat_first_drain))
        assert cluster.leader._main._leading[1].scheduler.drain_count == 4
        assert names_in_lease(cluster) == {"n2", "n3"}


def test_two_months_of_spot_machines_take_bounded_room():
    """Twenty are drained and withdrawn in each hour."""
    record, known, largest = Absences({}, 0), set(), 0
    for hour in range(24 * 60):
        known |= {f"spot-{hour}-{number}" for number in range(20)}
        known -= record.find_gone(known, known, hour * REBOOT_S)
        largest = max(largest, len(known))
    assert largest == MOST_IN_REPAIR + 2 * 20
    assert record.find_gone(known, known, (hour + 1) * REBOOT_S + REPAIR_S) == known
