"""What users do to runs, and the judge of what is left. Neither uses the import's rule.

Each step records a number that follows from every plan that led to it, and each order has a
receipt with a text of its own. Energies are equal in all histories, so they give nothing away.
"""

import zlib
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from qshard import codec
from qshard.cluster.coordinator.election import Lease
from qshard.optimizers.settings import OptimizerSettings
from qshard.storage.manifest import Activity, RunSpec
from qshard.storage.names import RunName
from qshard.storage.register import Register
from qshard.storage.run import Run
from qshard.storage.view import NoSuchRunError, RunView
from tests.support.runs import commit_step, make_state


class Version(NamedTuple):
    """A run as it stood at one time."""

    submission: str
    steps: tuple
    orders: tuple

    @classmethod
    def of(cls, run):
        steps = tuple(record.bytes_sent for record in run.history())
        return cls(
            run.spec.labels["submission"], steps, tuple(one.request for one in run.receipts())
        )

    def begins(self, other):
        steps, orders = other.steps[: len(self.steps)], other.orders[: len(self.orders)]
        return self == (other.submission, steps, orders)

    def __repr__(self):
        return f"<{self.submission} with {len(self.steps)} steps and {self.orders}>"


class TracedRun(Run):
    """Copies the number that stands for a step's bits from its state to its row of history."""

    def commit(self, advance, record):
        super().commit(advance, replace(record, bytes_sent=int(advance.manifest.state.phase)))


def runs_in(ledger):
    runs = {}
    for name in ledger.run_logs():
        try:
            runs[name] = RunView(ledger.run_log(name))
        except NoSuchRunError:
            continue
    return runs


def lease_in(ledger):
    register = Register(ledger.cluster_log("leader"), Lease)
    return register, register.load() or Lease()


def facts_in(ledger):
    """The version of each run, and the leader's term."""
    return frozenset({*map(Version.of, runs_in(ledger).values()), lease_in(ledger)[1].term})


def versions_in(facts):
    return {fact for fact in facts if isinstance(fact, Version)}


def lost(facts, keepers):
    return [fact for fact in versions_in(facts) if not any(map(fact.begins, versions_in(keepers)))]


def withheld(facts, ledger, deleted):
    """All that a ledger may leave out: a user deleted that very run, and this ledger shows it."""
    names = (RunName(ledger.run_log(name)).read() for name in ledger.run_logs())
    shown = {identity for name in names for identity in name.deleted}
    gone = {version.submission for version, identities in deleted.items() if identities & shown}
    return {fact for fact in lost(facts, {*facts_in(ledger), *deleted}) if fact.submission in gone}


def assert_kept(facts, served, deleted):
    """Each version must be the beginning of one that is served, or that a user has deleted."""
    keepers = versions_in({*served, *deleted})
    (term,) = served - keepers
    for fact in lost(facts, keepers):
        raise AssertionError(f"LOST: {fact}. There are only {keepers}")
    for fact in {*facts} - versions_in(facts):
        assert fact <= term, f"the term has gone back from {fact} to {term}"


def assert_in_force(ledger):
    """Each run is whole, is as its own steps and orders left it, and is queued if it should be."""
    queue = lease_in(ledger)[1].queue
    for name, run in runs_in(ledger).items():
        version = Version.of(run)
        orders = [order.split() for order in version.orders]
        latest = {"replan": "first", "length": "0"} | dict(orders)
        assert not run.verify(), run.verify()
        assert [record.step for record in run.history()] == [*range(1, run.step + 1)]
        assert run.blob(run.spec.plan).decode() == latest["replan"], name
        assert run.activity.total_steps == int(latest["length"]), name
        assert not run.step or run.manifest.state.phase == version.steps[-1], name
        if run.activity.state == "running":
            assert name in queue and orders[-1][0] != "stop", (name, queue, orders)


class Leader:
    """Writes to the ledger as a coordinator does in one term.

    `deleted` gets each version that it deletes, with the identities that it had then.
    """

    def __init__(self, ledger, numbers, confirmed, deleted):
        self._ledger, self._numbers = ledger, numbers
        self._confirmed, self._deleted = confirmed, deleted
        self._leases, lease = lease_in(ledger)
        self._leases.store(replace(lease, term=lease.term + 1, leader=0))

    def names(self):
        return sorted(runs_in(self._ledger))

    def submit(self, name):
        log, number = self._ledger.run_log(name), next(self._numbers)
        spec = RunSpec(
            problem=codec.content_hash(b"problem"),
            plan=codec.content_hash(b"first"),
            arithmetic=1,
            initial_params=np.zeros(3),
            optimizer=OptimizerSettings(),
            labels={"submission": f"{name}#{number}"},
            identity=f"{number:016x}",
        )
        Run.create(log, spec, b"problem", b"first", RunName(log).read().vacancy)
        self.order(name, "length")

    def order(self, name, kind):
        """Stop a run, or let it go on with a new length or a new plan."""
        run, number = self._take(name), next(self._numbers)
        if kind != "stop":
            self._set_queued(name, True)
        state = "stopped" if kind == "stop" else "running"
        steps = number if kind == "length" else run.activity.total_steps
        run.acknowledge(f"{kind} {number}")
        if kind == "replan":
            run.replan(str(number).encode(), 1, Activity(state=state, total_steps=steps))
        else:
            run.note(Activity(state=state, total_steps=steps))
        self._confirmed.add(Version.of(run))
        self._set_queued(name, kind != "stop")

    def train(self, name, steps):
        if self._take(name).activity.state != "running":
            self.order(name, "length")
        return self.commit_steps(self._take(name), steps)

    def commit_steps(self, run, steps):
        version = Version.of(run)
        for _ in range(steps):
            before = run.manifest.state.phase if run.manifest else 0.0
            value = zlib.crc32(f"{before} {run.spec.plan}".encode())
            commit_step(run, state=replace(make_state(), phase=float(value)))
            self._confirmed.discard(version)
            self._confirmed.add(version := version._replace(steps=(*version.steps, value)))
        return run

    def delete(self, name):
        """Returns the submission. A deletion excuses only the version that it has seen."""
        self.order(name, "stop")
        named = RunName(log := self._ledger.run_log(name))
        delete = named.deleter(identity := named.identity())
        self._deleted.setdefault(version := Version.of(RunView(log)), set()).add(identity)
        delete()
        named.tidy()
        return version.submission

    def _take(self, name):
        run = TracedRun(self._ledger.run_log(name))
        run.begin_epoch(term=self._leases.value.term)
        return run

    def _set_queued(self, name, is_queued):
        lease = self._leases.value
        others = (queued for queued in lease.queue if queued != name)
        self._leases.store(replace(lease, queue=(*others, *[name] * is_queued)))
