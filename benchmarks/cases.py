"""What is compared with what, and the ratio that each comparison should reach."""

import re
from collections.abc import Iterator

from msgspec import Struct

_SPELLED = {
    "uccsd": ("qiskit", "pennylane", "optimized", "cz", "routed"),
    "fabric": ("pennylane", "optimized", "cz", "routed"),
    "lucj": ("qiskit", "optimized", "cz"),
    "heisenberg": ("qiskit", "optimized", "cz"),
    "trotter": ("qiskit", "optimized"),
    "hubs": ("qiskit", "optimized", "cz", "routed"),
    "ladder": ("optimized", "cz"),
}
_DOUBLE_PRECISION = ("aer", "kokkos", "qulacs")


class Job(Struct, frozen=True):
    """qshard on a workload, with the cores divided among the ranks."""

    workload: str
    ranks: int = 1

    @property
    def family(self) -> str:
        return self.workload.split("-")[0]

    @property
    def qubits(self) -> int:
        return int(self.workload.split("-")[1])

    @property
    def trains(self) -> bool:
        return self.family not in ("qft", "random", "volume")

    @property
    def original(self) -> "Job":
        """The job that has the same answer and the simplest form."""
        own_answer = re.fullmatch(r".*-tapered|excite-\d+-blocked", self.workload)
        return Job(self.workload if own_answer else f"{self.family}-{self.qubits}")

    @property
    def checker(self) -> str | None:
        """The peer whose answer counts. None can train beyond 26 qubits in reasonable time."""
        if not self.trains:
            return "aer"
        if self.family in ("excite", "uccsd", "fabric", "lucj"):
            return "pyscf"
        return "qulacs" if self.qubits <= 26 else None


class Speedup(Struct, frozen=True):
    """The best of the peers should take at least `target` times as long."""

    job: Job
    peers: tuple[str, ...]
    target: float | None


class Slowdown(Struct, frozen=True):
    """The job should take at most `target` times as long as `baseline`."""

    job: Job
    baseline: Job
    target: float


class Deadline(Struct, frozen=True):
    """A "step", the "start" up to the first commit, or a "plan" should take at most `target` s."""

    job: Job
    what: str
    target: float


Case = Speedup | Slowdown | Deadline


def all_cases() -> Iterator[tuple[str, Case]]:
    """With their names, GROUP/WORKLOAD."""
    for family, target in ("ladder", 100), ("scramble", 40), ("excite", 10):
        best = "pyscf" if family == "excite" else "qulacs"
        yield f"step/{family}-24", Speedup(Job(f"{family}-24"), (best,), target)
        for qubits, goal in (16, 5), (20, 10):
            job = Job(f"{family}-{qubits}")
            yield f"trial/{job.workload}", Speedup(job, (best, "lightning"), goal)
        yield f"start/{family}-20", Deadline(Job(f"{family}-20"), "start", 3)
    yield "start/ladder-38", Deadline(Job("ladder-38", 512), "plan", 60)
    yield "large/ladder-28", Deadline(Job("ladder-28"), "step", 5)
    yield "large/ladder-28-ranks", Slowdown(Job("ladder-28", 16), Job("ladder-28"), 1.3)
    for workload in (f"{f}-{qubits}" for qubits in (26, 28) for f in ("qft", "random", "volume")):
        yield f"forward/{workload}", Speedup(Job(workload), _DOUBLE_PRECISION, 4)
        yield f"forward/{workload}-qsim", Speedup(Job(workload), ("qsim",), 1)
    variants = [("ladder", "blocked", 1.1), ("excite", "blocked", 1.1)]
    for family, variant, target in variants + [
        ("ladder", e, 5) for e in ("parity", "bk", "tapered")
    ]:
        job = Job(f"{family}-24-{variant}")
        yield f"encoding/{job.workload}", Slowdown(job, Job(f"{family}-24"), target)
    yield "spelling/excite-24", Slowdown(Job("excite-24"), Job("excite-24-native"), 1.5)
    for family, spellings in _SPELLED.items():
        native = Job(f"{family}-24")
        if family != "ladder":
            yield f"ansatz/{native.workload}", Speedup(native, (native.checker,), None)
        for job in (Job(f"{native.workload}-{spelling}") for spelling in spellings):
            yield f"spelling/{job.workload}", Slowdown(job, native, 1.5)
