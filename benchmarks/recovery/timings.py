"""What slow machines and late faults cost on a workload of any size, in faultlab's sandbox.

    python -m benchmarks.recovery.timings slow WORKLOAD cores|link [--even] [--mbit-s RATE]
    python -m benchmarks.recovery.timings long WORKLOAD BLOW... [--mbit-s RATE]

WORKLOAD is a folder from `benchmarks.workloads.folders`. Four machines have a rank of one thread
each, and a fifth is spare. Every energy is compared, bit by bit, with a run without faults.
"""

import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Literal

import typer

from faultlab.rig.cluster import Cluster, Setup
from faultlab.rig.jobs import Job, compile_kernels
from faultlab.rig.lab import Lab
from faultlab.rig.workloads import Storage
from faultlab.trials import long_steps, slow_machines
from tests.support.programs import require_programs

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False, no_args_is_help=True)


@dataclass(frozen=True)
class FolderJob(Job):
    """Its `workload` is a folder."""

    def inputs(self, lab: Lab) -> list[object]:
        folder = Path(self.workload).absolute()
        operator = (
            folder / "FCIDUMP" if (folder / "FCIDUMP").exists() else folder / "hamiltonian.txt"
        )
        return [folder / "circuit.qasm", operator, "--params", folder / "params.txt"]


@app.command()
def slow(
    workload: Path,
    part: slow_machines.Part,
    even: bool = False,
    mbit_s: float = 0,
    storage: Storage = "full",
) -> None:
    """One machine turns three times slower, or with --even all do."""
    with _checked_run(workload, slow_machines.WITH_A_SPARE, storage) as (cluster, job):
        found = slow_machines.slow_down(cluster, job, part, even, mbit_s)
        print(*(each["message"] for each in found.notices), sep="\n")
        slow_machines.judge(
            found, lambda claim, holds: print("met:" if holds else "MISSED:", claim)
        )


@app.command()
def seeded(
    workload: Path,
    part: slow_machines.Part,
    first_seed: int = 0,
    seeds: int = 10,
    even: bool = False,
    mbit_s: float = 0,
    times_slower: int | None = None,
    latest_s: float = 0,
    steps: int = 3,
    storage: Storage = "full",
) -> None:
    """Short runs in which a machine that the seed draws turns slow, after one without a fault."""
    with tempfile.TemporaryDirectory() as folder, Lab(Path(folder), storage) as lab:
        compile_kernels(lab)
        cluster, found = Cluster(lab, slow_machines.WITH_A_SPARE), []
        for seed in range(first_seed - 1, first_seed + seeds):
            job = FolderJob(f"run{seed + 1}", str(workload), save_state="never")
            times = times_slower if found else 1
            fault = seed, part, even, mbit_s, times, latest_s, steps
            job = replace(job, cluster=cluster.file)
            found.append(one := slow_machines.slow_from_seed(cluster, job, *fault))
            lost = (sum(one.seconds) - sum(found[0].seconds)) / min(found[0].seconds)
            print(f"{seed}: {one.fault}. Set aside: {one.set_aside}.", end=" ")
            print(f"Steps took {one.seconds} s, and {lost:.2f} were lost", flush=True)
        cluster.shut_down()
        wrong = sum(each.blames_a_sound_machine for each in found) + bool(found[0].set_aside)
        is_identical = all(each.energies == found[0].energies for each in found)
        print(f"{wrong} runs set a sound machine aside. Energies are bit-identical: {is_identical}")
        raise typer.Exit(bool(wrong) or not is_identical)
    raise typer.Exit(1)


@app.command()
def long(
    workload: Path,
    blows: list[str],
    mbit_s: float = 0,
    share: float = 0.7,
    ledger: Literal["directory", "etcd"] = "etcd",
    storage: Storage = "full",
) -> None:
    """Each blow comes when that share of a step is done."""
    if unknown := set(blows) - long_steps.BLOWS.keys():
        raise typer.BadParameter(f"{unknown} is none of {', '.join(long_steps.BLOWS)}")
    with _checked_run(workload, long_steps.setup_with(ledger), storage) as (cluster, job):
        for cost in long_steps.strike_late(cluster, job, blows, mbit_s, share):
            print("met:" if cost.is_within_limits else "MISSED:", cost, flush=True)


@contextmanager
def _checked_run(workload: Path, setup: Setup, storage: Storage) -> Iterator[tuple[Cluster, Job]]:
    folder, is_identical = Path(tempfile.mkdtemp(prefix="recovery-")), False
    print(f"logs are in {folder}", flush=True)
    with Lab(folder, storage) as lab:
        compile_kernels(lab)
        cluster = Cluster(lab, setup)
        job = FolderJob("run", str(workload), save_state="never", cluster=cluster.file)
        yield cluster, job
        energies = [row["energy"] for row in job.outcome(lab).steps]
        cluster.shut_down()
        twin = replace(job, run=str(folder / "twin"), cluster=None).train(lab, len(energies)).wait()
        is_identical = energies == [row["energy"] for row in twin.lines]
        print(f"{len(energies)} energies are {'' if is_identical else 'NOT '}bit-identical")
    raise typer.Exit(not is_identical)


if __name__ == "__main__":
    require_programs("ip", "nft")
    app()
