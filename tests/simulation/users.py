"""Users who share a few run names, each with qshard's own client in a thread."""

import re
from functools import partial

import numpy as np
from msgspec.structs import replace

from qshard import codec
from qshard.cluster.client import Client
from qshard.cluster.client.leader import Leader, UnreachableError
from qshard.cluster.client.standing import StandingBackend
from qshard.cluster.protocol.events import Committed
from qshard.cluster.protocol.options import Options
from qshard.cluster.protocol.seats import SeatFinder
from qshard.errors import InputError, QshardError, RefusedError
from qshard.model.adaptation import Adaptation, AdaptLimits
from qshard.model.circuit import Circuit
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.optimizers.settings import OptimizerSettings
from qshard.rank.requests import Evaluate
from tests.simulation.network import ClientChannel, HostProcess
from tests.simulation.ranks import energy_of, grows, plan_of

_OPERATOR = PauliSum.from_terms([(1.0, "Z0")])
_ANOTHER_USER_CAME_FIRST = re.compile(
    "has been deleted|started with other inputs|is no run|has no run|before deleting it"
    "|has no node|never got as far"
)


def _problem(number):
    adaptation = Adaptation(Circuit(1), AdaptLimits()) if grows(number) else None
    return Problem(Circuit(1, ["t"]), _OPERATOR, notes={"n": str(number)}, adaptation=adaptation)


class _Client(Client):
    """With a line into the simulation, and plans that are only a problem's number."""

    def __init__(self, cluster, leader):
        self._backend = StandingBackend(cluster, leader)

    def _planner(self, problem, *_, **__):
        return lambda *_: plan_of(int(problem.notes["n"]))


class User:
    """Does one thing after another until `leaves_at`, and tells the judge what it does and sees."""

    def __init__(self, cluster, faults, judge, names, leaves_at):
        self.is_done = False
        self._cluster, self._judge, self._names, self._leaves_at = cluster, judge, names, leaves_at
        self._world, self._rng, self._last = cluster.world, cluster.world.rng, None
        process = HostProcess(cluster.add_host(f"user{len(cluster.hosts)}"), cluster.hosts, "")

        def dial(file, coordinator):
            timeout_s = file.timeouts.connect_s / 4
            return ClientChannel(process, coordinator.host, timeout_s, faults.meddle_with_reply)

        store = cluster.file.store and cluster.store.ledger_of(process, cluster)
        finder = SeatFinder(cluster.file, store)
        leader = Leader(cluster.file, is_starting=True, clock=self._world, dial=dial, finder=finder)
        self.client = _Client(cluster.file, leader)
        self._habits = self._rng.choice(
            [
                [self._train, self._train, self._resume, self._stop, self._delete],
                [self._train, self._replace],
                [self._replace],
                [self._stop, self._resume, self._train, self._drain],
                [self._evaluate, self._evaluate, self._train],
            ]
        )
        self._process = process
        process.spawn(self._live)

    def inspect(self):
        """In the calm, once every user is done."""
        self.is_done = False
        self._process.spawn(self._inspect)

    def _inspect(self):
        nodes = self._cluster.nodes
        while True:
            status = self.client.cluster_status()
            waiting = [job for job in status.jobs if not self._judge.cannot_fit(job.run, nodes)]
            if len(status.nodes) == len(nodes) and not (status.drained or waiting):
                break
            self._world.note(f"{len(status.nodes)} nodes, {status.drained} drained, {waiting}")
            self._world.sleep(5)
        self.client.close()
        self.is_done = True

    def _live(self):
        while True:
            self._world.sleep(4 * self._rng.random())
            if self._world.now > self._leaves_at:
                break
            self._try(self._rng.choice(self._habits), self._rng.choice(self._names))
        self.is_done = True

    def _try(self, action, name):
        self._world.note(f"{action.__name__[1:]} {name}")
        try:
            action(name)
            self._world.note("done")
        except QshardError as error:
            self._world.note(f"error: {error}")
            is_race = isinstance(error, InputError) and _ANOTHER_USER_CAME_FIRST.search(str(error))
            if not (is_race or isinstance(error, RefusedError | UnreachableError)):
                self._world.complain(f"a user got the error: {error}")

    def _options(self):
        slots, rng = sum(node.slots for node in self._cluster.nodes), self._rng
        ranks = min(rng.choice([1, 1, 2, 3, 4, 8]), slots)
        return Options(
            ranks=rng.choice([ranks, ranks, "all", "auto"]),
            min_ranks=rng.choice([1, 1, min(ranks, 3)]),
            spares=rng.choice([0, 0, 0, 1]),
            priority=rng.choice([0, 0, 1]),
        )

    def _train(self, name):
        is_again = self._last and self._rng.random() < 0.2
        name, number = self._last = self._last if is_again else (name, self._judge.new_problem())
        problem, steps = _problem(number), self._rng.randint(1, 12)
        save_state = self._rng.choice(["never", "never", "final", 3])
        settings = OptimizerSettings(), steps, save_state, (options := self._options())
        given = {name: getattr(options, name) for name in ("priority", "spares", "min_ranks")}
        given |= {"steps": steps, "save_state": save_state}
        with self._judge.submitting(number, given, codec.content_hash(codec.encode(problem))):
            events = self.client.train(name, problem, np.zeros(1), *settings)
        self._follow(events, number, first=None if is_again else 1)

    def _resume(self, name):
        run = self.client.find(name)
        number = self._judge.problem_of(run)
        replan = not grows(number) and self._rng.random() < 0.2
        with self._judge.submitting(number, {"steps": (steps := self._rng.randint(1, 20))}):
            events = self.client.resume(run, steps, replan=replan)
        self._follow(events, number, first=None)

    def _follow(self, events, number, first):
        """Some leave at once, as with --detach."""
        if self._rng.random() < 0.3:
            return
        for event in events:
            if isinstance(event, Committed):
                self._judge.is_told(events.run, number, event, first)
                first = event.step + 1
        self._judge.has_followed(events.run, events.steps, first)

    def _stop(self, name):
        run = self.client.find(name)
        with self._judge.stopping(run):
            self.client.stop(run)

    def _delete(self, name):
        with self._judge.deleting(name):
            self.client.delete(name)

    def _replace(self, name):
        for action in self._stop, self._delete, self._train:
            self._try(action, name)

    def _drain(self, _):
        node = self._rng.choice(self._cluster.nodes).host.name
        try:
            self.client.drain(node)
            self._world.sleep(10 * self._rng.random())
        finally:
            self._until_answered(partial(self.client.lift, node))

    def _until_answered(self, call):
        while True:
            try:
                return call()
            except UnreachableError:
                self._world.sleep(1)

    def _evaluate(self, _):
        number = self._rng.randint(1, 3)
        session = self.client.session(_problem(number), self._options())
        for parameter in range(self._rng.randint(1, 3)):
            energy = session.request(Evaluate(np.array([float(parameter)]))).outcome.energy
            self._world.counts["evaluation"] += 1
            if energy != energy_of(number, parameter):
                self._world.complain(f"problem {number} was given the energy {energy}")


class Steerer(User):
    """Changes one option of a run at a time, and now and then clears the queue."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._habits = [*[self._change] * 8, self._clear]

    def _change(self, name):
        run, rng = self.client.find(name), self._rng
        part = rng.choice(["steps", "save_state", "priority", "spares"])
        given = {part: rng.randint(0, 1) if part == "spares" else rng.randint(1, 30)}
        is_option = part in ("priority", "spares")
        self._cluster.has_ready_spares |= bool(given.get("spares"))
        with self._judge.submitting(self._judge.problem_of(run), given):
            self.client.resume(run, **({"options": Options(**given)} if is_option else given))
        self._world.counts["change"] += 1

    def _clear(self, _):
        with self._judge.clearing():
            self.client.clear()


class SpotUser(User):
    """Trains on so few ranks that machines are left as spares."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        if self._rng.random() < 0.75:
            self._habits = [self._train, self._train, self._resume]

    def _options(self):
        ranks, priority = self._rng.choice([1, 2, 2, 3]), self._rng.choice([0, 0, 1])
        return Options(ranks=ranks, min_ranks=1, spares=0, priority=priority)


class SparesUser(SpotUser):
    """Also asks for spares, which are then kept ready."""

    def _options(self):
        return replace(super()._options(), spares=self._rng.choice([0, 1, 2]))
