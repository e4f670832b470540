"""Runs that an old release left unfinished: upgrade.py NEW_FOLDER SEED OLD_CHECKOUT

The twins are computed by the old release too.
"""

import json
import os
import signal
import subprocess
import sys
import time
from contextlib import contextmanager
from pathlib import Path

import stored
import workload
from checker import BITS, MANIFEST_BITS, exact
from commands import ask, claim, qshard
from guests import answers, interrupted, simulation
from machines import isolate, send
from recorder import training

STEPS = 80


@contextmanager
def release(checkout):
    ours = os.environ["PYTHONPATH"]
    os.environ["PYTHONPATH"] = str(checkout / "src")
    yield
    os.environ["PYTHONPATH"] = ours


def end_of(run, *on):
    manifest = ask("status", run, *on)[0]["manifest"]
    history = [[row[key] for key in BITS] for row in ask("history", run, *on)]
    return exact([history, [manifest[key] for key in MANIFEST_BITS]])


def cut_short(arguments):
    """Past the first page of history. Returns the steps that were told."""
    command = ["qshard", *map(str, arguments), "--json"]
    process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    told = [json.loads(process.stdout.readline()) for _ in range(66)]
    crash()
    process.wait()
    return told


def crash():
    """This process is the first of a process namespace, so all others in it are its own."""
    assert os.getpid() == 1
    while pids := [
        int(exe.parent.name) for exe in Path("/proc").glob("[0-9]*/exe") if is_other(exe)
    ]:
        send(pids, signal.SIGKILL)
        time.sleep(0.05)


def is_other(exe):
    return exe.parent.name != "1" and exe.exists()


def opens_whole(name, run, told, *on):
    verdict, history = ask("verify", run, *on)[0], ask("history", run, *on)
    claim(
        verdict["files"] and not verdict["problems"] and history[: len(told)] == told,
        f"{name}: opens with {len(history)} steps and {verdict['files']} files",
    )
    return len(history)


def private(folder, old, problem, ranks, optimizer, moves):
    name, options = f"{problem.name} {optimizer} from {ranks} ranks", ("--optimizer", optimizer)
    run, twin = folder / name / "run", folder / name / "twin"
    with release(old):
        ask(*training(problem, ranks, twin, STEPS, "never"), *options)
        told = cut_short([*training(problem, ranks, run, STEPS, 7), *options])
        before = ask("status", run)[0]["manifest"]
    step = opens_whole(name, run, told)
    claim(step < STEPS and ask("status", run)[0]["manifest"] == before, f"{name}: same manifest")
    for number, count in enumerate(moves, 1):
        steps = step + (STEPS - step) * number // len(moves)
        way = "--transport", "tcp" if number % 2 else "auto"
        ask("resume", run, "--ranks", count, "--steps", steps, "--save-state", 1, *way)
    claim(end_of(run) == end_of(twin), f"{name}: resumed on {moves} with the twin's bits")
    claim(not ask("verify", run)[0]["problems"], f"{name}: intact")


def standing(folder, old, problem, ledger):
    file, twin = folder / ledger / "cluster.toml", folder / ledger / "twin"
    on, hosts = ("--cluster", file), ",".join(["127.0.0.1"] * 3)
    with release(old):
        ask(*training(problem, 4, twin, STEPS, "never"))
        assert qshard("cluster", "init", file, "--ledger", ledger, "--hosts", hosts).code == 0
        ask("cluster", "up", file, "--nodes", 4)
        ask(*training(problem, 3, "finished", 3, "final"), *on)
        finished = end_of("finished", *on)
        told = cut_short([*training(problem, 4, "left", STEPS, 7), *on])
    upgraded = time.time()
    ask("cluster", "up", file, "--nodes", 4)
    ask("status", "left", "--watch", *on)
    opens_whole(ledger, "left", told, *on)
    later = sum(row["time"] > upgraded for row in ask("history", "left", *on))
    claim(
        later and end_of("left", *on) == end_of(twin),
        f"{ledger}: went on by itself for {later} steps, with the twin's bits",
    )
    opens_whole(f"{ledger}, a finished run", "finished", [], *on)
    claim(end_of("finished", *on) == finished, f"{ledger}: the finished run is as it was")
    qshard("cluster", "down", file)


def half_simulated(folder, old, problem):
    run = folder / "half"
    with release(old):
        twin = ask(*simulation(problem, folder / "whole", 6))[0]
        saved = interrupted(["qshard", *simulation(problem, run, 6)], run)
    row = ask(*simulation(problem, run, 7, "--transport", "tcp"))[0]
    damage = [e for e in stored.entry(run)["events"]["recent"] if "damage" in e["kind"]]
    claim(
        saved["passes_done"] and not damage and answers(row) == answers(twin),
        f"a simulation restored after {saved['passes_done']} passes has the twin's answers",
    )


def main(folder, seed, old):
    small, large, deep, molecule = (folder / name for name in ("small", "large", "deep", "chain"))
    workload.write(small, 21, 5, "real", seed)
    workload.write(large, 23, 3, "complex", seed)
    workload.write(deep, 23, 60, "complex", seed)
    chain = "; ".join(f"H 0 {0.1 * (k % 3)} {1.1 * k}" for k in range(10))
    assert qshard("ansatz", chain, "--output", molecule).code == 0
    private(folder, old, large, 4, "adam", [4, 3, 7])
    private(folder, old, small, 6, "lbfgs", [7, 6, 1])
    private(folder, old, molecule, 4, "adam", [3, 4])
    half_simulated(folder, old, deep)
    for ledger in "directory", "etcd":
        standing(folder, old, small, ledger)


if __name__ == "__main__":
    isolate()
    main(Path(sys.argv[1]).resolve(), int(sys.argv[2]), Path(sys.argv[3]).resolve())
