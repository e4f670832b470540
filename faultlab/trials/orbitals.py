"""ADAPT-VQE with optimised orbitals is handed over, damaged and killed, and must keep its bits."""

from random import Random

from faultlab.faults.scene import Fault, Scene
from faultlab.faults.slowness import shape
from faultlab.rig.cluster import Cluster, Setup
from faultlab.rig.jobs import STOPPED, compile_kernels
from faultlab.rig.lab import Lab
from faultlab.rig.load import Load
from faultlab.trials.growing import GrowingJob
from faultlab.trials.handovers import MBIT_S, RANKS, TIMEOUTS
from faultlab.trials.scripts import play
from qshard.faults import arm

_SETUP = Setup(
    "etcd",
    small_disk=None,
    nodes=3 + RANKS + 1,
    slots=1,
    timeouts=TIMEOUTS,
    coordinators_work=False,
)
_FAULTS = (
    Fault("damage-in-the-orbitals", lambda scene: scene.trip("memory.orbitals", "damage")),
    Fault("kill-in-the-orbitals", lambda scene: scene.trip("memory.orbitals", "kill")),
    Fault(
        "kill-before-a-commit", lambda scene: scene.trip("commit.before", "kill"), hits_leader=True
    ),
)


def with_relaxing_orbitals(lab: Lab) -> None:
    """Rank 0, which holds the integrals and the orbitals, moves first. Then the faults follow."""
    compile_kernels(lab)
    cluster = Cluster(lab, _SETUP)
    for name in filter(cluster.slots_of, cluster.names):
        shape(cluster, name, 10 * MBIT_S)
    job = GrowingJob("run", ranks=RANKS, save_state="final", cluster=cluster.file, relaxes=True)
    job.begin(lab)

    def hands_rank_0_over() -> bool:
        lab.await_steps(1)
        if not (ranks := lab.ask("status", *job.locator)[0]["ranks"]):
            return False
        # No code asks this point for damage, so it only counts.
        taken = arm(lab.points, "handover.rank", "damage", stage="transfer", rank=0)
        lab.run("cluster", "drain", ranks[0]["host"], "--cluster", cluster.file)
        lab.run("cluster", "lift", ranks[0]["host"], "--cluster", cluster.file)
        taken.disarm()
        return bool(taken.firings)

    with Load(lab) as load:
        trainer = job.train(lab, demand=STOPPED)
        lab.wait_until("rank 0 is handed over", hands_rank_0_over)
        load.onlookers(lambda: job)
        play(Scene(lab, Random(0), lambda: job, lab.folder, cluster), _FAULTS, trainer, load)
    job.finish(lab)
    cluster.shut_down()
