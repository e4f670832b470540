"""The promises, checked against the ledger after each write, and against what users are told."""

import re
from collections import Counter
from contextlib import contextmanager
from dataclasses import dataclass, field

from qshard.cluster.client.leader import UnreachableError
from qshard.cluster.protocol.records import goal_of, is_unfinished
from qshard.storage.ledger import DamagedError
from qshard.storage.manifest import RunEntry, identity_of, progress_of
from qshard.storage.view import NoSuchRunError, RunView
from tests.simulation.ranks import energy_of, ranks_that_fit

_AT_REST = "stopped", "failed", "done"
_MOST_OVERLAP_S = 2.0
"""By which steps on either side of a change of leader may both count the time of a commit."""


@dataclass
class _Run:
    name: str
    problem: int
    created_at: float
    entry: RunEntry
    stops_left: int = 0
    replanned_at: int = 0
    was_steered: bool = False
    """Whether anybody has stopped it, or given it another goal."""
    may_be_deleted: bool = False
    is_gone: bool = False
    job_before: bytes | None = None
    """The goal that a new plan or new options have just replaced. Their refusal brings it back."""
    is_under_way: bool = False
    """It has had ranks since it last rested, so it outlives a refusal and keeps a new goal."""
    seatings: list[tuple[str, ...]] = field(default_factory=list)
    """The machines of its last step in rank order, and then those of each later entry."""


class Judge:
    """A call may take effect at any time, or never, but not twice."""

    def __init__(self, world, ledger, names, newcomers):
        self._newcomers = newcomers
        self._world, self._ledger = world, ledger
        self._current, self._runs = dict.fromkeys(names), {}
        self._problems, self._count = {}, 0
        self._creations_left, self._goals_left, self._submissions = Counter(), Counter(), Counter()
        self._deleting, self._given_up = Counter(), set()
        self._changes_left, self._submitting = Counter(), Counter()
        self._watchers, self._clearing = {}, 0

    @property
    def unfinished(self):
        runs = (run for run in self._current.values() if run and run.problem not in self._given_up)
        return [run.name for run in runs if run.entry.activity.state in ("queued", "running")]

    @property
    def entries(self):
        return {name: run.entry for name, run in self._current.items() if run}

    def cannot_fit(self, name, nodes):
        if (run := self._current.get(name)) is None:
            return False
        most = sum(ranks_that_fit(run.problem, node.slots) for node in nodes)
        return run.entry.activity.state == "refused" and goal_of(run.entry).options.min_ranks > most

    def new_problem(self):
        self._count += 1
        return self._count

    def problem_of(self, ref):
        return self._runs[ref.identity].problem

    @contextmanager
    def submitting(self, number, given, problem_hash=None):
        """`given` are the parts of the goal. The hash is of a command that may create the run."""
        self._goals_left[number] += 1
        self._submissions[number] += 1
        self._changes_left.update((number, *each) for each in given.items())
        if problem_hash:
            self._problems[problem_hash] = number
            self._creations_left[number] += 1
        self._submitting[number] += 1
        try:
            with self._watching() as seen:
                yield
        except UnreachableError:
            self._given_up.add(number)  # The run may be stored, and in no leader's queue.
            raise
        finally:
            self._submitting[number] -= 1
        has_held = any(
            run.problem == number
            and entry.activity.state not in _AT_REST
            and given.items() <= _parts_of_goal(entry).items()
            for run, entry in seen
        )
        self._require(has_held, f"problem {number} was confirmed with {given}, to no effect")

    @contextmanager
    def stopping(self, ref):
        self._allow_stop(run := self._runs[ref.identity])
        with self._watching() as seen:
            yield
        self._require_rest(run, seen)

    @contextmanager
    def clearing(self):
        """A run whose submission is not confirmed need not be in the queue yet."""
        runs = [run for run in self._current.values() if run]
        unsure = self._given_up | (+self._submitting).keys()
        for run in runs:
            self._allow_stop(run)
        self._clearing += 1
        try:
            with self._watching() as seen:
                yield
        finally:
            self._clearing -= 1
        self._world.counts["clear"] += 1
        for run in runs:
            if run.problem not in unsure:
                self._require_rest(run, seen)

    @contextmanager
    def _watching(self):
        """Each run with each of its entries during a call."""
        key = object()
        self._watchers[key] = [(run, run.entry) for run in self._current.values() if run]
        try:
            yield self._watchers[key]
        finally:
            del self._watchers[key]

    def _allow_stop(self, run):
        run.stops_left, run.was_steered = run.stops_left + 1, True

    def _require_rest(self, run, seen):
        has_rested = any(each is run and not is_unfinished(entry) for each, entry in seen)
        self._require(has_rested or run.is_gone, f"{run.name} went on through a confirmed stop")

    @contextmanager
    def deleting(self, name):
        if before := self._current[name]:
            before.may_be_deleted = True
        self._deleting[name] += 1
        try:
            yield
        finally:
            self._deleting[name] -= 1
        self._require(not before or before.is_gone, f"{name} is there after it was deleted")

    def is_told(self, ref, number, step, expected):
        run = self._runs[ref.identity]
        self._world.counts["step"] += 1
        is_next = expected in (None, step.step)
        self._require(is_next, f"a user was told step {step.step} in place of step {expected}")
        self._require(step.step <= run.entry.steps.length, "a user was told an uncommitted step")
        is_right = step.energy == energy_of(number, step.step - 1)
        self._require(is_right, f"problem {number} was given {step.energy} at step {step.step}")

    def has_followed(self, ref, steps, following):
        run = self._runs[ref.identity]
        manifest = run.entry.manifest
        if not run.was_steered and self._submissions[run.problem] == 1:
            last = manifest.step if manifest and manifest.converged else steps
            self._require(following == last + 1, f"a user was told {following - 1} of {last} steps")

    def audit(self):
        for name, before in self._current.items():
            try:
                entry = RunView(self._ledger.run_log(name)).entry
            except NoSuchRunError:
                entry = None
            except DamagedError as error:
                return self._world.complain(str(error))
            run = entry and self._runs.get(identity_of(entry.spec))
            if before and run is not before:
                self._world.counts["deletion"] += 1
                self._require(before.may_be_deleted, f"{name} was lost, and nobody deleted it")
                self._require(not entry, f"{name} was replaced by another run")
                before.is_gone = True
            if run:
                self._require(not run.is_gone, f"the deleted run {name} is back")
                self._changed(run, entry)
            self._current[name] = run or (entry and self._created(name, entry))
            for seen in self._watchers.values() if entry else ():
                seen.append((self._current[name], entry))
        return None

    def _created(self, name, entry):
        number = self._problems[entry.spec.problem]
        for step in [step for step in self._newcomers if step[0] == number]:
            del self._newcomers[step]  # Of a deleted run with the same problem.
        self._creations_left[number] -= 1
        self._require(self._creations_left[number] >= 0, f"{name} was created again")
        run = _Run(name, number, self._world.now, entry, may_be_deleted=self._deleting[name] > 0)
        self._runs[identity_of(entry.spec)] = run
        for _ in range(self._clearing):
            self._allow_stop(run)
        return run

    def _changed(self, run, entry):
        before, now, name = run.entry, entry.activity, run.name
        run.entry, was = entry, before.activity
        self._require(entry.steps.length >= before.steps.length, f"{name} has lost steps")
        self._require(progress_of(entry) >= progress_of(before), f"{name} has gone backwards")
        if entry.steps.length > before.steps.length:
            step = entry.steps.recent[-1]
            is_right = step.energy == energy_of(run.problem, entry.steps.length - 1)
            self._require(is_right, f"{name} has {step.energy} at step {step.step}")
            newcomers = self._newcomers[run.problem, entry.epoch, step.step]
            are_tested = step.step == 1 or all(stages.is_tested for stages in newcomers)
            self._require(are_tested, f"an untested machine computed step {step.step} of {name}")
            age_s = self._world.now - run.created_at + _MOST_OVERLAP_S
            self._require(0 <= step.seconds <= age_s, f"a step of {name} is older than the run")
            run.job_before, run.is_under_way, run.seatings = None, True, []
        self._check_audit(run, before, entry)
        if added := entry.events.length - before.events.length:
            run.is_under_way |= any(each.kind == "started" for each in entry.events.recent[-added:])
        run.is_under_way &= now.state not in _AT_REST
        is_taken_back = now.state == "refused" and now.job == run.job_before
        is_restarted = was.state in _AT_REST and now.state not in _AT_REST
        is_replanned = entry.change == "replan" and entry.events.length > before.events.length
        if now.job != was.job or is_restarted or is_replanned:
            is_resized = was.job and goal_of(before).options != goal_of(entry).options
            is_on_trial = (is_replanned or is_resized) and not (is_taken_back or run.is_under_way)
            run.job_before = was.job if is_on_trial else None
        if is_restarted or (now.total_steps != was.total_steps and not is_taken_back):
            self._goals_left[run.problem] -= 1
            what = "was restarted" if was.state == "stopped" else "was submitted again"
            is_asked = self._goals_left[run.problem] >= 0
            self._require(is_asked, f"{name} {what}, and nobody asked for that")
        for part, value in _parts_of_goal(entry).items() - _parts_of_goal(before).items():
            # The rest of a first goal may be defaults.
            if (goal_of(before) or part == "steps") and not is_taken_back:
                self._changes_left[run.problem, part, value] -= 1
                is_asked = self._changes_left[run.problem, part, value] >= 0
                self._require(is_asked, f"{name} got {part} {value}, which no command brought")
        if now.state == "stopped" and was.state != "stopped":
            run.stops_left -= 1
            self._require(run.stops_left >= 0, f"{name} was stopped, and nobody asked for that")
        self._require(now.state != "failed", f"{name} failed: {now.message}")

    def _check_audit(self, run, before, entry):
        machines, audit, step = entry.activity.machines, entry.audit, entry.steps.length
        run.seatings += [machines] if machines else []
        if audit.step > before.audit.step:
            self._world.counts["passed audit"] += 1
            is_alone = {len(machines) for machines in run.seatings} == {1}
            is_repeated = audit.step == step and (len({*run.seatings}) > 1 or is_alone)
            self._require(is_repeated, f"{run.name} passed an audit in the seats of its step")
        is_open = entry.activity.state == "done" and audit.deferred
        self._require(not is_open, f"{run.name} is done, and a leaver's step was not repeated")
        if entry.activity.state == "done" and run.seatings and len(run.seatings[0]) > 1:
            has_no_proof = entry.manifest.plan != entry.spec.plan or step <= run.replanned_at
            is_excused = has_no_proof or len(run.seatings[-1]) == 1
            self._require(audit.step == step or is_excused, f"{run.name} is done unaudited")
        if entry.change == "replan":
            run.replanned_at = step

    def _require(self, holds, problem):
        if not holds:
            self._world.complain(problem)


def _parts_of_goal(entry):
    if (goal := goal_of(entry)) is None:
        return {}
    options = {name: getattr(goal.options, name) for name in ("priority", "spares", "min_ranks")}
    return {"steps": goal.steps, "save_state": goal.save_state, **options}


def judge_decision(cluster, faults, message):
    """Called with each line that qshard logs. These mistakes cost only time."""
    if found := re.search(r"(n[0-9]+) is set aside for", message):
        hits = [kind for kind, node in faults if node == found[1]]
        if len(hits) < 3:
            cluster.world.complain(f"{found[1]} is in quarantine after only {hits}")
    found = re.match("(.): the leader ended or was lost", message)
    if found and all(kind in ("kill leader", "lost reply") for kind, _ in faults):
        for mesh in cluster.meshes.values():
            kept = [each for each in mesh.servers if each.kept_ranks]
            if len(kept) == mesh.size and kept[0].launch.run == found[1]:
                cluster.world.complain(f"the ranks of {found[1]} are alive, and not adopted")
