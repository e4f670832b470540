"""One seed: a cluster, its users and its faults. Then a calm, in which everything must finish."""

import gc
import logging
import tempfile
import traceback
from collections import Counter
from contextlib import contextmanager
from functools import partial
from typing import NamedTuple
from unittest.mock import patch

from qshard.cluster.coordinator import audit_times, checkpoints, durable_job, handover
from tests.simulation.etcd import written_key
from tests.simulation.faults import Faults, SilentLosses, SpotFaults, StoreFaults
from tests.simulation.judge import Judge, judge_decision
from tests.simulation.nodes import Cluster
from tests.simulation.users import SparesUser, SpotUser, Steerer, User
from tests.simulation.world import World, on_one_core

FIRST_STEERED_SEED = 16_000
"""From this one on there are also two `Steerer`s."""
FIRST_SPOT_SEED = 100_000
"""From this one on there are more workers instead, which are withdrawn with notice."""
FIRST_CHECKPOINT_SEED = 200_000
"""From this one on steps are longer, machines vanish with their disks, and runs keep spares."""
FIRST_MIXED_SEED = 1_000_000
"""From this one on `Steerer`s meet handovers, and with odd seeds also checkpoints."""
FIRST_STORE_SEED = 2_000_000
"""From this one on the cluster lives in a bucket. Every fourth seed is otherwise like the last."""
_CALM_AT_S, _SPOT_CALM_AT_S = 50, 30
_LONGEST_S = 1500
_MENDING_S = 300
"""Longer than a machine is passed over after it has kept a copy waiting."""
_COUNTED = {
    "leads in term": "term",
    "the last one's ranks": "adoption",
    "ranks moved": "handover",
    "cannot take ranks over": "failed spare",
    "is over, so the step": "expired notice",
    "s of a step, in": "saved position",
    "goes on from a saved position": "restored position",
    "without its saved position": "lost position",
    "position may be at fault": "suspect position",
    "was lost before it was copied": "lost save",
    "is ready as a spare": "ready spare",
    ", and tested": "tested spare",
    "paused between two steps": "loan",
    "gave its slots": "displacement",
    "is set aside": "quarantine",
    "adds 1 angle": "growth",
    "gathers the nodes": "rally",
    "refused:": "refusal",
    "change seats for an audit": "audit",
}


class Outcome(NamedTuple):
    problems: list[str]
    lines: list[str]
    counts: Counter
    seconds: float


class _Listener(logging.Handler):
    def __init__(self, world):
        super().__init__()
        self._world = world

    def emit(self, record):
        if self._world.process.is_dead:
            return
        self._world.note(message := record.getMessage())
        self._world.counts.update(kind for words, kind in _COUNTED.items() if words in message)
        self._world.on_log(message)
        if "other parameters than the leader holds" in message:  # No fault here damages them.
            self._world.complain(f"ranks went on from a stale or foreign point: {message}")
        if record.exc_info:
            self._world.complain("".join(traceback.format_exception(record.exc_info[1])[-3:]))


def simulate(seed, forced=""):
    """Play a seed. Each chance for the `forced` fault is taken.

    That is a blow at the order of this name, a "damaged position", a "lost position", a
    "lost save", a "short notice" or a "crashing machine".
    """
    world = World(seed, forced)
    with (
        tempfile.TemporaryDirectory(prefix="simulation-") as folder,
        on_one_core(),
        _isolated(world),
        patch.object(handover, "fault_point") as at_stage,
        patch.object(checkpoints, "fault_point", at_stage),
        patch.object(durable_job, "_WORK_PER_REHEARSAL", 0),  # These runs have only a few steps.
        patch.object(audit_times, "STEPS_PER_AUDIT", 5),
    ):
        at_stage.return_value = False
        is_spot, is_mixed = seed >= FIRST_SPOT_SEED, seed >= FIRST_MIXED_SEED
        steerers = 2 * (is_mixed or FIRST_STEERED_SEED <= seed < FIRST_SPOT_SEED)
        loses_disks = seed % 2 == 1 if is_mixed else seed >= FIRST_CHECKPOINT_SEED
        if (in_store := seed >= FIRST_STORE_SEED) and seed % 4 < 3:
            is_spot, loses_disks, steerers = False, False, seed % 4
        _play(world, folder, steerers, is_spot and at_stage, loses_disks, in_store)
    return Outcome(world.problems, world.lines, world.counts, world.now)


@contextmanager
def _isolated(world):
    """The collector is off, since it would run destructors at moments that no seed decides."""
    log, listener = logging.getLogger("qshard"), _Listener(world)
    level, log.propagate = log.level, False
    log.setLevel(logging.INFO)
    log.addHandler(listener)
    gc.disable()
    try:
        yield
    finally:
        world.close()
        log.removeHandler(listener)
        log.setLevel(level)
        log.propagate = True
        gc.enable()


def _play(world, folder, steerers, at_stage, loses_disks, in_store):
    rng = world.rng
    coordinators = rng.choice([1, 2, 2, 3])
    slots = [rng.choice([0, 2, 2, 3]) for _ in range(coordinators)]
    slots += [rng.choice([2, 3]) for _ in range(rng.randint(1, 2))]
    slots += [rng.choice([1, 2]) for _ in range(2 if at_stage else 0)]
    slots += [rng.choice([0, 1]) for _ in range(rng.randint(0, 3) if in_store else 0)]
    step_s = rng.choice([2, 4] if at_stage else [0.3, 1, 1, 6]) * (4 if loses_disks else 1)
    cluster = Cluster(world, folder, 0 if in_store else coordinators, slots, step_s)
    names = list("abcd"[: rng.choice([1, 1, 2, 4])])
    calm_at = _SPOT_CALM_AT_S if at_stage and not loses_disks else _CALM_AT_S
    spot_faults, spot_user = (SilentLosses, SparesUser) if loses_disks else (SpotFaults, SpotUser)
    faults = (spot_faults if at_stage else StoreFaults if in_store else Faults)(cluster, calm_at)
    judge = Judge(world, cluster.ledger, names, cluster.newcomers)

    def after_write(request):
        if b"/cluster/" not in written_key(request):
            judge.audit()
            for run, entry in judge.entries.items():
                cluster.disks.check_checkpoint(run, entry)
                cluster.disks.lose_doomed(run, entry)
        faults.after_write()

    cluster.store.after_write = after_write
    world.on_log = partial(judge_decision, cluster, faults.past)
    for node in cluster.nodes:
        node.boot()
    kinds = [spot_user] * rng.randint(1, 3) if at_stage else [User] * rng.randint(2, 5)
    if at_stage:
        at_stage.side_effect = faults.at_stage
    users = [kind(cluster, faults, judge, names, calm_at) for kind in kinds]
    users += [Steerer(cluster, faults, judge, names, _CALM_AT_S) for _ in range(steerers)]

    def is_finished():
        return faults.is_over and all(user.is_done for user in users) and not judge.unfinished

    if not world.run_until(lambda: world.problems or is_finished(), _LONGEST_S):
        waiting = sum(not user.is_done for user in users)
        world.complain(f"{waiting} users and the runs {judge.unfinished} wait for ever")
    if world.problems:
        return
    for user in users:
        user.client.close()
    inspector = User(cluster, faults, judge, names, 0)
    world.run_until(lambda: inspector.is_done, _LONGEST_S)
    inspector.inspect()
    if not world.run_until(lambda: world.problems or inspector.is_done, _LONGEST_S):
        world.complain("a node stays lost or drained, or a job stays in the queue")

    def is_idle():
        return not any(server.launch for node in cluster.nodes for server in node.servers)

    if not world.run_until(lambda: world.problems or is_idle(), _LONGEST_S):
        world.complain("ranks are left that no job has")

    def lone_files():
        return [name for each in judge.entries.items() for name in cluster.disks.lone_files(*each)]

    give_up_at = world.now + _MENDING_S
    while (lone := lone_files()) and world.now < give_up_at and not world.problems:
        until = world.now + 5
        world.run_until(lambda until=until: world.now >= until, give_up_at + 5)
    if lone and not world.problems:
        world.complain(f"{lone[0]} stays on one machine")
