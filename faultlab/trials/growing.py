"""Faults around the growth of an ADAPT-VQE circuit. Every round must come out as without them."""

import tempfile
from dataclasses import dataclass, replace
from pathlib import Path
from random import Random

from faultlab.faults.scene import Fault, Scene
from faultlab.record import Concluded, Demand
from faultlab.rig.cluster import Cluster, Setup
from faultlab.rig.jobs import STOPPED, Job, compile_kernels
from faultlab.rig.lab import Abandoned, Lab
from faultlab.rig.load import Load
from faultlab.rig.processors import older_cpu
from faultlab.rig.workloads import random_molecule
from faultlab.trials.restarts import kill_all_at, variants_of
from faultlab.trials.scripts import play
from qshard import formats
from qshard.faults import FaultAction
from qshard.model import reference


def _in_a_growth(point: str, action: FaultAction, **where: int | str) -> Fault:
    name = "-".join(map(str, (action, "in-a-growth-at", point, *where.values())))
    return Fault(name, lambda scene: scene.trip(point, action, 1, request="grow", **where))


def _in_the_leader(point: str, action: FaultAction) -> Fault:
    return Fault(f"{action}-at-{point}", lambda scene: scene.trip(point, action))


FAULTS = (
    _in_a_growth("rank.request", "kill", rank=1),
    _in_a_growth("rank.report", "kill", rank=0),
    _in_a_growth("memory.amplitude", "damage", phase="forward"),
    _in_a_growth("memory.amplitude", "damage", phase="hamiltonian", vector="psi"),
    _in_a_growth("memory.amplitude", "damage", phase="hamiltonian", vector="lam"),
    _in_a_growth("remap.halfway", "kill", phase="hamiltonian"),
    _in_the_leader("grow.before", "kill"),
    _in_the_leader("grow.after", "kill"),
    _in_the_leader("grow.before", "disk_full"),
    _in_the_leader("grow.after", "io_error"),
)


@dataclass(frozen=True)
class GrowingJob(Job):
    """A run that adds `batch` generators a round, and meets no limit. `begin` makes it."""

    batch: int = 1
    relaxes: bool = False
    """Whether it optimises its orbitals, among a core orbital and two empty ones."""

    def begin(self, lab: Lab) -> None:
        ansatz = "--ansatz", "adapt", "--batch", self.batch, "--pool-gain", 0, "--pool-gradient", 0
        options = "--steps", 1, "--ranks", self.ranks, "--threads", 1, "--storage", lab.storage
        whole = random_molecule(lab.storage, *((10, (4, 4)) if self.relaxes else (7, (3, 3))))
        (molecule := lab.folder / "FCIDUMP").write_text(formats.write_fcidump(whole))
        space = ["--optimize-orbitals", "--frozen=0", "--orbitals=1,2,3,4,5,6,7"] * self.relaxes
        lab.ask("solve", molecule, *space, *ansatz, *options, "--run", *self.locator)

    def arguments(self, lab: Lab, steps: int) -> list[object]:
        options = "--ranks", self.ranks, "--threads", self.threads, "--transport", self.transport
        saving = "--save-state", self.save_state
        return ["resume", *self.locator, "--steps", steps, "--json", *options, *saving]

    def conclude(self, lab: Lab, steps: int, repair: bool = False) -> None:
        """The reference energy is that of the exported circuit."""
        lab.run("verify", *self.locator, *["--repair"] * repair, demand=Demand(6))
        lab.ask("export", *self.locator, "--output", folder := lab.folder / "exported")
        circuit, found = formats.read_circuit(folder / "circuit.qasm"), self.outcome(lab)
        hamiltonian = formats.read_hamiltonian(folder / "hamiltonian.txt")
        energy = reference.expectation(circuit, hamiltonian, found.status["params"])
        with tempfile.TemporaryDirectory() as other, Lab(Path(other), lab.storage) as calm:
            alike = GrowingJob(
                f"{other}/reference_run",
                ranks=self.ranks,
                save_state="never",
                batch=self.batch,
                relaxes=self.relaxes,
            )
            alike.begin(calm)
            alike.train(calm, steps).wait()
            undisturbed = alike.outcome(calm)
            rounds = [
                [(each["step"], each["message"]) for each in run.notices if each["kind"] == "grown"]
                for run in (found, undisturbed)
            ]
            lab.observe(9, "each round is recorded once, as without faults", rounds[0] == rounds[1])
            lab.recorder.add(Concluded(self.run, steps, found, undisturbed, energy))
            return
        raise Abandoned


def around_growth(lab: Lab, setup: Setup | None = None) -> None:
    """Ranks fail while they measure the pool, and the leader on either side of the commit."""
    compile_kernels(lab)
    cluster = Cluster(lab, setup) if setup else None
    job = GrowingJob("first" if cluster else str(lab.folder / "run"))
    job = replace(job, cluster=cluster.file) if cluster else job
    job.begin(lab)
    with Load(lab) as load:
        trainer = job.train(lab, demand=STOPPED)
        lab.await_steps()
        load.onlookers(lambda: job)
        play(Scene(lab, Random(0), lambda: job, lab.folder, cluster), FAULTS, trainer, load)
    job.finish(lab)
    if cluster:
        cluster.shut_down()


def restarts_around_growth(lab: Lab, batch: int = 1) -> None:
    """Everything is killed, and other ranks or an older CPU measure the pool and plan the round."""
    job = GrowingJob(str(lab.folder / "run"), batch=batch)
    compile_kernels(lab)
    compile_kernels(lab, older_cpu())
    job.begin(lab)
    for number, (variant, env) in enumerate(variants_of(job)):
        point = "grow.after" if number % 2 else "grow.before"
        kill_all_at(lab, variant, point, env=env, round=3 * number + 2)
    for point in "epoch.after", "commit.after":
        kill_all_at(lab, job, point)
    job.finish(lab)
