"""`python -m faultlab`. The exit code is 1 if a promise is broken."""

import tempfile
from collections import Counter
from fnmatch import fnmatch
from functools import partial
from pathlib import Path
from typing import Annotated, Literal

import typer

from faultlab import checker
from faultlab.catalogue import LONG, SHORT, Trial, run_trial, sharing_setup, soak_setup
from faultlab.mutants import MUTANTS
from faultlab.record import Concluded, Entry, Fired, Observed, Started, only, read_record
from faultlab.rig.cluster import LedgerKind
from faultlab.rig.lab import Lab
from faultlab.rig.sandbox import NoSandbox
from faultlab.rig.workloads import Storage
from faultlab.trials import orders as ordering
from faultlab.trials import sharing
from faultlab.trials import soak as soaking

Folder = Annotated[Path | None, typer.Option(help="For records and logs. By default a new one.")]

_TRIALS = SHORT | LONG | {f"mutant/{name}": each.run for name, each in MUTANTS.items()}

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False, no_args_is_help=True)


@app.command()
def trials() -> None:
    """List the trials."""
    print("\n".join(_TRIALS))


@app.command()
def run(patterns: list[str], folder: Folder = None, storage: Storage = "full") -> None:
    """Run the trials whose names match, such as 'script/*/etcd/*', one after another."""
    chosen = {n: t for n, t in _TRIALS.items() if any(fnmatch(n, each) for each in patterns)}
    if not chosen:
        raise typer.BadParameter("no trial has such a name. See: python -m faultlab trials")
    _run(chosen, folder, storage)


@app.command()
def soak(
    faults: int = 250,
    seed: int = 0,
    ledger: LedgerKind = "etcd",
    folder: Folder = None,
    storage: Storage = "full",
) -> None:
    """Strike a busy cluster with random faults."""
    trial = partial(soaking.soak, setup=soak_setup(ledger), faults=faults, seed=seed)
    _run({f"soak/{ledger}/{seed}": trial}, folder, storage)


@app.command()
def share(
    faults: int = 100,
    seed: int = 0,
    clients: int = 8,
    ledger: LedgerKind = "etcd",
    folder: Folder = None,
    storage: Storage = "full",
) -> None:
    """Strike a cluster that many clients share, with runs of mixed sizes and priorities."""
    setup = sharing_setup(ledger)
    trial = partial(sharing.in_a_sandbox, setup=setup, faults=faults, seed=seed, clients=clients)
    _run({f"sharing/{ledger}/{seed}": trial}, folder, storage)


@app.command()
def orders(
    rounds: int = 5,
    seed: int = 0,
    ledger: Literal["directory", "etcd"] = "etcd",
    folder: Folder = None,
    storage: Storage = "full",
) -> None:
    """Stop, resume, delete and import runs while machines fail. A round has each fault once."""
    trial = partial(ordering.under_faults, ledger=ledger, rounds=rounds, seed=seed)
    _run({f"orders/{ledger}/{seed}": trial}, folder, storage)


@app.command()
def load(
    cluster: Path,
    folder: Path,
    seconds: float = 300,
    seed: int = 0,
    clients: int = 8,
    steps: int = 200,
    storage: Storage = "full",
) -> None:
    """Put the clients of `share` on your own cluster while you break it, and judge the record."""
    if folder.exists():
        raise typer.BadParameter(f"{folder} exists. Choose another")
    with Lab(folder, storage, NoSandbox) as lab:
        sharing.from_outside(lab, cluster.absolute(), seconds, seed, clients, steps)
    raise typer.Exit(_report(lab.recorder.entries))


@app.command()
def check(record: Path) -> None:
    """Judge a stored record.jsonl again."""
    raise typer.Exit(_report(read_record(record)))


def _run(chosen: dict[str, Trial], folder: Path | None, storage: Storage) -> None:
    folder, failed = folder or Path(tempfile.mkdtemp(prefix="faultlab-")), False
    for name, trial in chosen.items():
        home = folder / name.replace("/", "-")
        if home.exists():
            raise typer.BadParameter(f"{home} exists. Choose another --folder")
        print(f"{name}, in {home}", flush=True)
        failed |= _report(run_trial(trial, home, storage))
    raise typer.Exit(failed)


def _report(record: list[Entry]) -> bool:
    """True if a promise is broken."""
    faults, runs = Counter(each.name for each in only(Fired, record)), only(Concluded, record)
    lines = [f"{count:6}  {name}" for name, count in faults.items()]
    lines += [f"holds: {each.claim}" for each in only(Observed, record) if each.holds]
    violations = checker.check(record)
    lines += map(str, violations)
    lines.append(
        f"{faults.total()} faults, {len(only(Started, record))} commands, {len(runs)} runs, "
        f"{sum(len(each.found.steps) for each in runs)} steps, "
        f"{record[-1].time - record[0].time:.0f} s: {len(violations)} violations"
    )
    print("\n".join(dict.fromkeys(lines)), flush=True)
    return bool(violations)


app(prog_name="python -m faultlab")
