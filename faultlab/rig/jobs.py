"""A training run as its commands name it, its reference run without faults, and its conclusion."""

import tempfile
from dataclasses import dataclass, replace
from functools import cache
from pathlib import Path

from faultlab.checker import check
from faultlab.record import Concluded, Demand, Outcome
from faultlab.rig.lab import SUCCESS, Abandoned, Command, Lab
from faultlab.rig.sandbox import NoSandbox, Sandbox
from faultlab.rig.workloads import Storage

ENDLESS = 10**9
STOPPED = Demand(code=1, phrases=("the run is stopped",))
"""For the client of a run that `qshard stop` will end."""
COMPILED_VARIABLE = "FAULTLAB_KERNELS_ARE_COMPILED"
"""Set by whoever has compiled the kernels beforehand, for this processor and the older one."""

_STEPS_AFTER_A_STOP = 7
_COMPILING_S = 3000


@dataclass(frozen=True)
class Job:
    run: str
    workload: str = "ladder"
    optimizer: str = "adam"
    learning_rate: float = 0.01
    ranks: int = 4
    min_ranks: int = 1
    threads: int = 1
    transport: str = "auto"
    save_state: int | str = 5
    cluster: Path | None = None
    point: int = 0
    """Chooses the first parameters."""
    label: str = ""
    """Tells it from other runs that have had its name."""
    spare_memory_gib: float | str = "auto"
    """A large state's plan depends on the machines, unless this is a number."""

    @property
    def subject(self) -> str:
        """What the record calls it."""
        return self.label or self.run

    @property
    def locator(self) -> list[object]:
        """The arguments of `status`, `stop` and the like."""
        return [self.run, *(["--cluster", self.cluster] if self.cluster else [])]

    def inputs(self, lab: Lab) -> list[object]:
        return lab.workload(self.workload).files(lab.folder, self.point)

    def arguments(self, lab: Lab, steps: int) -> list[object]:
        names = (
            "optimizer",
            "learning_rate",
            "ranks",
            "min_ranks",
            "threads",
            "transport",
            "save_state",
        )
        options = [
            word for name in names for word in (f"--{name}".replace("_", "-"), getattr(self, name))
        ]
        options += ["--storage", lab.storage]
        if self.spare_memory_gib != "auto":
            options += ["--spare-memory-gib", self.spare_memory_gib]
        files = self.inputs(lab)
        return ["train", *files, "--steps", steps, "--json", *options, "--run", *self.locator]

    def train(
        self,
        lab: Lab,
        steps: int = ENDLESS,
        demand: Demand = SUCCESS,
        env: dict[str, str] | None = None,
    ) -> Command:
        return lab.start(self.arguments(lab, steps), "train", self.subject, demand, env)

    def status(self, lab: Lab, demand: Demand = SUCCESS) -> Command:
        arguments = "status", *self.locator, "--json"
        return lab.start(arguments, "status", self.subject, demand).wait()

    def outcome(self, lab: Lab) -> Outcome:
        (status,) = lab.ask("status", *self.locator)
        history = "history", *self.locator
        return Outcome(status, lab.ask(*history), lab.ask(*history, "--notices"))

    def reference_run(self, lab: Lab, steps: int) -> Outcome:
        """Started alike, on a private cluster, with the other settings at their defaults."""
        alike = Job("", self.workload, self.optimizer, self.learning_rate, self.ranks)
        alike = replace(alike, point=self.point, spare_memory_gib=self.spare_memory_gib)
        return _undisturbed(alike, steps, lab.storage, isinstance(lab.sandbox, NoSandbox))

    def finish(self, lab: Lab) -> None:
        """Give a run that is at rest a few last steps, and conclude it."""
        steps = lab.ask("status", *self.locator)[0]["step"] + _STEPS_AFTER_A_STOP
        self.train(lab, steps).wait()
        self.conclude(lab, steps)

    def conclude(self, lab: Lab, steps: int, repair: bool = False) -> None:
        """Record all that the checker needs. `repair` is for files that went with a disk."""
        lab.run("verify", *self.locator, *["--repair"] * repair, demand=Demand(6))
        self.record_outcome(lab, steps, self.outcome(lab))

    def record_outcome(self, lab: Lab, steps: int, found: Outcome) -> None:
        """Record it beside its reference run's, and the reference's energy."""
        energy = lab.workload(self.workload).energy(found.status["params"])
        twin = self.reference_run(lab, steps)
        lab.recorder.add(Concluded(self.subject, steps, found, twin, energy))


def compile_kernels(lab: Lab, env: dict[str, str] | None = None) -> None:
    """Compile the kernels, so that no deadline of the trial has to allow for it."""
    if COMPILED_VARIABLE in lab.sandbox.environment:
        return
    evaluation = ["evaluate", *lab.workload("ladder").files(lab.folder), "--threads", 1]
    if lab.start(evaluation, env=env).wait(_COMPILING_S).code:
        raise Abandoned


@cache
def _undisturbed(job: Job, steps: int, storage: Storage, is_outside: bool) -> Outcome:
    kind = NoSandbox if is_outside else Sandbox
    with tempfile.TemporaryDirectory() as folder, Lab(Path(folder), storage, kind) as lab:
        job = replace(job, run=f"{folder}/reference_run", save_state="never")
        job.train(lab, steps).wait()
        return job.outcome(lab)
    raise RuntimeError(f"the reference run failed: {check(lab.recorder.entries)}")
