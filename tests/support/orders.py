"""Schedules in any order that the tasks' footprints allow, and an audit of those footprints."""

from random import Random

import numpy as np

from qshard.placement.lending.rounds import class_doubles
from qshard.placement.moves import LentRound
from qshard.placement.schedule import phases, rounds
from qshard.placement.schedule.cells import cells_of, piece_of
from qshard.placement.schedule.memory import ClassSums, RoundBuffers, Shards
from qshard.placement.schedule.tasks import ComputeSlice, SendPiece, Wait, WorkSchedule
from qshard.rank.executor import Executor
from qshard.state.slices import Slice


def in_any_order(tasks, seed):
    """Schedule by chance. A seed fixes how far later tasks run ahead, and how late ranks wait."""
    rng, cells = Random(f"{seed} {len(tasks)}"), cells_of(tasks)
    haste, patience = (Random(f"{seed} {what}").choice([0, 0.7, 1]) for what in ("haste", "wait"))
    ready = [cell for own in cells for cell in own if not cell.unmet]
    left, stretches, on_the_wire, sends = [*map(len, cells)], [], [], 0

    def release(ended):
        for follower in (follower for cell in ended for follower in cell.followers):
            follower.unmet -= 1
            ready.extend([follower] * (not follower.unmet))

    while ready or on_the_wire:
        if on_the_wire and not (ready and rng.random() < patience):
            number, ended = on_the_wire.pop(0)
            stretches[-1].append(Wait(number))
            release(ended)
            continue
        rng.shuffle(ready)
        if rng.random() < haste:
            ready.sort(key=lambda cell: cell.task)
        taken = [ready.pop()]
        at, task = taken[0].task, tasks[taken[0].task]
        stretches += [[]] * (left[at] == len(cells[at]))
        room = rng.randint(1, max(1, len(cells[at]) >> task.depth)) if task.is_exchange else 1
        while len(taken) < room and (more := [k for k, own in enumerate(ready) if own.task == at]):
            taken.append(ready.pop(more[-1]))
        left[at] -= len(taken)
        if task.is_exchange:
            on_the_wire.append((sends := sends + 1, taken))
            stretches[-1].append(SendPiece(at, piece_of(taken), sends, False, not left[at]))
        else:
            part = Slice(taken[0].fixed, *taken[0].values)
            stretches[-1].append(ComputeSlice(at, part, not left[at]))
            release(taken)
    return WorkSchedule(tasks, stretches)


def shuffle_schedules(patch, seed):
    """Give phases, and the rounds inside passes, random orders."""
    for module in phases, rounds:
        patch.setattr(module, "schedule", lambda tasks: in_any_order(tasks, seed))
    patch.setattr("qshard.sweeps.sector.borrowing.in_rounds", rounds.in_rounds.__wrapped__)


def audit_footprints(patch):
    """Fail if a task changes a double of the vectors that its footprint does not name.

    Each rank must have a machine of its own, or others would write its memory.
    """
    run, compute, footprints = Executor.run, Executor._compute, {}

    def noting(executor, schedule, phase):
        footprints.update((id(task.action), task.footprint) for task in schedule.tasks)
        run(executor, schedule, phase)

    def auditing(executor, action, phase, part):
        state, writes = executor.state, footprints[id(action)].writes
        is_quiet = writes and not executor._travelling and state.work.lam is not None
        before = [vector.view(np.int64).copy() for vector in state.vectors[:2]] if is_quiet else []
        compute(executor, action, phase, part)
        for name, old, new in zip(("psi", "lam"), before, state.vectors, strict=False):
            changed = old != new.view(np.int64)
            for memory in writes:
                changed[_doubles_of(memory, name, action, state, phase)] = False
            assert not changed.any(), f"{action} has written {name} outside its footprint"

    patch.setattr(Executor, "run", noting)
    patch.setattr(Executor, "_compute", auditing)


def _doubles_of(memory, vector, action, state, phase):
    ownership = state.ownership
    if isinstance(memory, Shards) and memory.vector == vector:
        home = ownership.home << ownership.shard_bits
        return slice(home) if memory.scope == "home" else slice(home, None)
    if not (isinstance(action, LentRound) and vector == "psi" and memory.lies_in):
        return slice(0)
    stops, size = state.program.plan.phases[phase].lent_stops, 2 * action.run.loan.doubles
    sums = class_doubles(stops, ownership, len(state.work.psi))
    if isinstance(memory, RoundBuffers):
        return slice(sums + size * memory.number, sums + size * (memory.number + 1))
    assert isinstance(memory, ClassSums)
    return slice(sums)
