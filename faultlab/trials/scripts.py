"""Named faults, one after another, on one run that several clients follow."""

from collections.abc import Sequence
from dataclasses import replace
from random import Random

from faultlab.faults import machines, network, processes
from faultlab.faults.scene import Fault, Scene
from faultlab.record import Demand
from faultlab.rig.cluster import Cluster, Setup
from faultlab.rig.edits import edit_product
from faultlab.rig.jobs import STOPPED, Job, compile_kernels
from faultlab.rig.lab import Command, Lab
from faultlab.rig.load import Load

ON_ONE_MACHINE: dict[str, tuple[Fault, ...]] = {
    "ranks": (*processes.DEATHS, *processes.DAMAGE, *processes.FAILED_COMMITS, processes.FULL_DISK),
    "overseers": (*processes.OVERSEERS, *processes.STALLS),
}
ON_A_CLUSTER: dict[str, tuple[Fault, ...]] = {
    "ranks": (network.LASTING_CUT, *ON_ONE_MACHINE["ranks"], *network.NOISE),
    "overseers": (*ON_ONE_MACHINE["overseers"], *processes.WITH_STANDBYS),
    "machines": (*machines.LOSSES, *network.CUTS),
}
IN_SWAPS = tuple(f for f in ON_ONE_MACHINE["ranks"] if f.name.endswith(("-swap", "-chunk")))
BETWEEN_FRAMES = tuple(f for f in ON_ONE_MACHINE["ranks"] if "hamiltonian" in f.name)

_DISK_MIB = 64
_QUEUED_STEPS = 12


def on_one_machine(
    lab: Lab,
    faults: Sequence[Fault],
    transport: str = "auto",
    workload: str = "ladder",
    seed: int = 0,
    disk_mib: int = _DISK_MIB,
) -> None:
    """`qshard train` without a cluster file, and so with the default timeouts."""
    compile_kernels(lab)
    lab.sandbox.mount_disk(disk := lab.folder / "disk", disk_mib)
    job = Job(str(disk / "run"), workload, min_ranks=4, transport=transport)
    with Load(lab) as load:
        trainer = job.train(lab, demand=STOPPED)
        lab.await_steps()
        load.onlookers(lambda: job)
        play(Scene(lab, Random(seed), lambda: job, disk), faults, trainer, load)
    job.finish(lab)
    lab.observe_nothing_left("the run")


def in_streams(lab: Lab, faults: Sequence[Fault], transport: str) -> None:
    """One irrep of water is too small to stream anything."""
    workload = "excitations" if lab.storage == "irrep" else "conserving"
    on_one_machine(lab, faults, transport, workload)


def in_small_pieces(lab: Lab, faults: Sequence[Fault], workload: str = "wide") -> None:
    """A small state overlaps its remaps as a large one does. The reference run does not."""
    edits = {"PIECE_BYTES = 16 << 20": "PIECE_BYTES = 1", "BYTES = 512 << 10": "BYTES = 1"}
    edit_product(lab, "placement/schedule/phases.py", edits)
    on_one_machine(lab, faults, "tcp", workload)


def on_a_cluster(
    lab: Lab,
    faults: Sequence[Fault],
    setup: Setup,
    transport: str = "auto",
    workload: str = "ladder",
    seed: int = 0,
) -> None:
    """A second run and evaluations of a low priority wait in the queue all the while."""
    compile_kernels(lab)
    cluster = Cluster(lab, setup)
    job = Job("first", workload, min_ranks=4, transport=transport, cluster=cluster.file)
    second = replace(job, run="second", workload="conserving")
    with Load(lab) as load:
        trainer = job.train(lab, demand=STOPPED)
        lab.await_steps()
        load.onlookers(lambda: job)
        load.evaluations(cluster.file, priority=-1)
        queued = second.train(lab, _QUEUED_STEPS)
        lab.wait_until("jobs queue", lambda: len((cluster.survey() or {}).get("queue", [])) == 3)
        play(Scene(lab, Random(seed), lambda: job, cluster.disk, cluster), faults, trainer, load)
    queued.wait()
    second.conclude(lab, _QUEUED_STEPS, repair=setup.small_disk != "shared")
    job.finish(lab)
    cluster.shut_down()


def play(scene: Scene, faults: Sequence[Fault], trainer: Command, load: Load) -> None:
    """The one training command must live through all of them."""
    lab = scene.lab

    def watch_trainer() -> None:
        if trainer.ended.is_set() and not load.ending.is_set():
            lab.observe(7, "the run goes on by itself", False)
            lab.abandoned.set()

    load.repeat(watch_trainer, pause_s=0.2)
    for fault in faults:
        scene.strike(fault)
    load.ending.set()
    lab.run("stop", *scene.job().locator, demand=Demand(10))
    trainer.wait()
