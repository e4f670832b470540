"""Wrote each format's folder with its release. Those files are evidence, so never make them again.

    PYTHONPATH=CHECKOUT_OF_THE_RELEASE/src unshare --map-root-user --uts \\
        python -m tests.compat.store_runs FORMAT

Runs record their host's name, so the script sets a neutral one in a namespace of its own.
To pin a later format, add its folder and its trainings to `runs`, and run this with that release.
It adds only what the folder lacks.
"""

import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path

from tests.compat import (
    clusters,
    drift_inputs,
    growing,
    halved_inputs,
    inputs,
    irrep_inputs,
    lent_inputs,
    programs,
    rotated_inputs,
    runs,
    sector_inputs,
    start_inputs,
)
from tests.support.commands import QSHARD, qshard

_WRITERS = (
    *(inputs, sector_inputs, irrep_inputs, drift_inputs),
    *(rotated_inputs, halved_inputs, lent_inputs),
)
"""Of each format's inputs."""


def store_training(name):
    training = runs.TRAININGS[name]
    run = runs.FOLDERS[training.format] / "runs" / name
    options = "--run", run, "--ranks", training.ranks, "--steps", training.stored_steps
    runs.train(name, *options, env=os.environ | runs.forcing(training.forced))
    with tempfile.TemporaryDirectory() as scratch:
        copy = shutil.copytree(run, Path(scratch, name))
        stored = runs.outcome(copy)
        qshard("resume", copy, "--steps", training.steps, "--threads", 1)
        return {"stored": stored, "resumed": runs.outcome(copy)}


def store_search(name):
    search = runs.SEARCHES[name]
    run = runs.FOLDERS[search.format] / "runs" / name
    runs.train(name, "--run", run, "--ranks", search.ranks, "--steps", search.stored_steps)
    with tempfile.TemporaryDirectory() as scratch:
        runs.finish_search(copy := shutil.copytree(run, Path(scratch, name)), search.ranks)
        return {"stored": runs.search_outcome(run), "resumed": runs.search_outcome(copy)}


def store_python_run():
    runs.train_in_python(run := runs.FOLDERS[1] / "runs/python", steps=2)
    with tempfile.TemporaryDirectory() as scratch:
        runs.train_in_python(copy := shutil.copytree(run, Path(scratch, "run")), steps=4)
        return {"stored": runs.outcome(run), "resumed": runs.outcome(copy)}


def store_growing_run(number, name):
    growing.train(name, run := runs.FOLDERS[number] / "runs" / name, growing.STORED_STEPS)
    with tempfile.TemporaryDirectory() as scratch:
        growing.train(name, copy := shutil.copytree(run, Path(scratch, "run")), growing.STEPS)
        return {"stored": runs.outcome(run), "resumed": runs.outcome(copy)}


def store_programs(folder):
    with tempfile.NamedTemporaryFile() as file:
        clusters.call_in_namespaces(programs.store, folder, file.name)
        return json.load(file)


def interrupt_simulation(number, run):
    options = "--run", run, "--ranks", "4", "--threads", "1"
    command = *QSHARD, *runs.SIMULATE[number].split(), *options
    with subprocess.Popen(command, cwd=runs.inputs(number)) as process:
        while process.poll() is None:
            with suppress(OSError, ValueError):
                if runs.newest_entry(run)["saved"]:
                    process.send_signal(signal.SIGINT)
                    break
    assert runs.newest_entry(run)["saved"]["passes_done"], "it finished before the signal"


def main(number):
    assert Path("/proc/self/uid_map").read_text().split()[2] == "1", "run this under unshare"
    socket.sethostname("example")
    (folder := runs.FOLDERS[number] / "runs").mkdir(parents=True, exist_ok=True)
    if not runs.inputs(number).exists():
        _WRITERS[number - 1].write_inputs(runs.inputs(number))
    if number == 3:
        start_inputs.write_inputs(runs.inputs(number))
    file = folder.with_name("expected.json")
    expected = json.loads(file.read_text()) if file.exists() else {}
    stores = {n: store_training for n, each in runs.TRAININGS.items() if each.format == number}
    stores |= dict.fromkeys(growing.NAMES.get(number, ()), partial(store_growing_run, number))
    with ThreadPoolExecutor(6) as pool:
        results = {n: pool.submit(store, n) for n, store in stores.items() if n not in expected}
    expected |= {name: result.result() for name, result in results.items()}
    for name, search in runs.SEARCHES.items():
        if search.format == number and name not in expected:
            expected[name] = store_search(name)
    if (key := runs.simulation_key(number)) not in expected:
        expected[key] = runs.simulation_outcome(number, folder / f"{key}-finished", ranks=4)
        interrupt_simulation(number, folder / f"{key}-interrupted")
    if number == 1 and "python" not in expected:
        expected["python"] = store_python_run()
    if number == programs.FORMAT:
        expected |= store_programs(folder)
    lines = (f"{json.dumps(name)}: {json.dumps(value)}" for name, value in expected.items())
    file.write_text("{\n" + ",\n".join(lines) + "\n}\n")


if __name__ == "__main__":
    main(int(sys.argv[1]))
