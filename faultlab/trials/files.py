"""Stored files are damaged, and inputs changed, while a run is at rest."""

import re
import shutil
import time
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from random import Random

from faultlab.faults.scene import Scene
from faultlab.record import Demand, Fired, Forfeited
from faultlab.rig.cluster import Cluster, Setup
from faultlab.rig.jobs import Job, compile_kernels
from faultlab.rig.lab import Lab

_STEPS_BETWEEN = 3


def damaged_shards(lab: Lab, setup: Setup | None = None) -> None:
    """Each file must be named by `verify` and by the next `train`, which also repairs it."""
    compile_kernels(lab)
    cluster = Cluster(lab, setup) if setup else None
    job = Job("run", cluster=cluster.file) if cluster else Job(str(lab.folder / "run"))
    steps, earlier = _STEPS_BETWEEN, lab.folder / "earlier-shard"
    job.train(lab, steps).wait()
    shutil.copy(_shard_files(lab, job)[0], earlier)
    damages: list[tuple[str, Callable[[Path, Path], object]]] = [
        ("missing", lambda path, _: path.unlink()),
        ("short", lambda path, _: path.write_bytes(path.read_bytes()[:-8])),
        ("altered", lambda path, _: _flip(path)),
        ("swapped", _swap),
        ("altered", lambda path, _: shutil.copy(earlier, path)),
    ]
    for kind, damage in damages:
        began, (path, *_, other) = time.time(), _shard_files(lab, job)
        damage(path, other)
        named = (f"{re.escape(str(path))} is {kind}",)
        lab.run("verify", *job.locator, demand=Demand(6, 1, named))
        job.train(lab, steps := steps + _STEPS_BETWEEN, Demand(6, 0, named)).wait()
        lab.recorder.add(Fired(f"{kind}-shard-file", began))
    _flip(_shard_files(lab, job)[1])
    lab.run("verify", *job.locator, "--repair", demand=Demand(6, 0, ("is altered",)))
    job.conclude(lab, steps)
    if cluster:
        cluster.shut_down()


def damaged_ledger(lab: Lab) -> None:
    compile_kernels(lab)
    run = lab.folder / "run"
    job, step, began = Job(str(run)), 70, time.time()
    with Scene(lab, Random(0), lambda: job, run).armed("commit.after", "pause", step=step):
        trainer = job.train(lab)
    lab.kill_all()
    trainer.wait()
    (own,) = run.glob("run-*")
    entries = sorted((own / "log").glob("*[0-9]"))
    files = [*entries, *(path.with_suffix(".copy") for path in entries)]
    for path in (own / "objects").iterdir():
        _flip(path)
        lab.run("verify", run, demand=Demand(6, 1, (re.escape(str(path)),)))
        _flip(path)
    for path in files:
        _flip(path)
    before = [path.read_bytes() for path in files]
    job.train(lab, demand=Demand(6, 1, ("no intact entry",))).wait()
    lab.observe(6, "a refused run is left as it is", before == [p.read_bytes() for p in files])
    for path in files:
        if path.stem != entries[-1].name:
            _flip(path)
    lab.recorder.add(Forfeited(job.run, step))
    job.train(lab, step + 5, Demand(6, 0, (re.escape(str(entries[-1])),))).wait()
    lab.recorder.add(Fired("altered-ledger-entry", began))

    began, step = time.time(), step + 10
    with Scene(lab, Random(0), lambda: job, run).armed("commit.after", "pause", step=step):
        trainer = job.train(lab)
    lab.kill_all()
    trainer.wait()
    _flip(newest := max((own / "log").glob("*[0-9]")))
    kept = lab.ask("status", *job.locator)[0]["step"]
    lab.observe(5, f"step {step} outlives one copy of its entry ({kept})", kept == step)
    job.train(lab, step + 5, Demand(6, 0, (re.escape(str(newest)),))).wait()
    lab.recorder.add(Fired("one-copy-of-a-ledger-entry-altered", began))
    job.conclude(lab, step + 5)


def changed_inputs(lab: Lab) -> None:
    compile_kernels(lab)
    job = Job(str(lab.folder / "run"))
    job.train(lab, _STEPS_BETWEEN).wait()
    refusal = Demand(6, 2, ("started with other inputs",))
    for changed in replace(job, learning_rate=0.010000001), replace(job, optimizer="sgd"):
        changed.train(lab, 9, refusal).wait()
    edits: dict[str, Callable[[str], str]] = {
        "ladder.qasm": lambda text: re.sub("c[xz] ", _other_gate, text, count=1),
        "ladder.txt": lambda text: text.replace("[Z0]", "[X0]", 1),
        "ladder-0.params": lambda text: text.replace("0.", "0.0", 1),
    }
    for name, edit in edits.items():
        path = lab.folder / "inputs" / name
        path.write_text(edit(text := path.read_text()))
        job.train(lab, 9, refusal).wait()
        path.write_text(text)
    job.finish(lab)


def _other_gate(found: re.Match[str]) -> str:
    return "cz " if found[0] == "cx " else "cp(1) "


def _shard_files(lab: Lab, job: Job) -> list[Path]:
    shards = lab.ask("status", *job.locator)[0]["manifest"]["shards"]
    return [next(lab.folder.glob(f"**/{shard['file']}")) for shard in shards]


def _flip(path: Path) -> None:
    """Twice undoes it."""
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.write_bytes(data)


def _swap(one: Path, other: Path) -> None:
    data = one.read_bytes()
    one.write_bytes(other.read_bytes())
    other.write_bytes(data)
