"""Wrote each format's cluster-*.tar.xz with its release, after `store_runs` had run.

PYTHONPATH=CHECKOUT_OF_THE_RELEASE/src python -m tests.compat.store_clusters FORMAT

It needs format 5 or later. Git has the script that stored the earlier ones.
"""

import os
import re
import subprocess
import sys
import tarfile
import tempfile
from functools import partial
from pathlib import Path

from qshard import faults
from tests.cluster.test_checkpoints import ForcedSave
from tests.compat import clusters, runs
from tests.support.commands import QSHARD, qshard

LEFT_OUT = re.compile(r"(\.(log|tmp|pem)|/store/reserve)$")
"""Messages, which name the machine's folders, and files that are made anew at each start."""


def train_until_the_power_cut(number, ledger, folder, faults_folder):
    (unfinished, finished), inputs = clusters.RUNS[number], runs.inputs(number)
    os.environ[faults.FOLDER_VARIABLE] = faults_folder
    file, has_store = Path(folder, "cluster.toml"), ledger == "store"
    place = "--ledger", ledger, "--hosts", ",".join(["127.0.0.1"] * 3)
    qshard("cluster", "init", file, *(("--store", f"{folder}/store") if has_store else place))
    file.write_text(re.sub("[0-9a-f]{64}", "0" * 64, file.read_text()))

    def start(name, *more):
        training = runs.TRAININGS[name]
        steps = training.steps if name == unfinished else training.stored_steps
        options = f"--run {name} --steps {steps} --ranks {training.ranks}"
        command = *QSHARD, *training.command.split(), *options.split(), *more, "--cluster", file
        return subprocess.Popen(command, cwd=inputs, env=os.environ | runs.forcing(training.forced))

    nodes = start_nodes(file, [1, 1, 1, 3], runs.forcing("shares"), has_store)
    assert not start(finished).wait()
    qshard("cluster", "down", file)
    assert not any(node.wait() for node in nodes)

    usual = file.read_text()
    file.write_text(re.sub("settle_s = .*", "settle_s = 1e-4", usual))  # Any step is worth saving.
    start_nodes(file, [1, 1, 1, 1], runs.forcing(runs.TRAININGS[unfinished].forced), has_store)
    step = runs.TRAININGS[unfinished].stored_steps + 1
    save = ForcedSave(partial(faults.arm, Path(faults_folder)), step=step, phase="backward")
    start(unfinished, "--save-state=7")
    save.make()
    file.write_text(usual)


def start_nodes(file, cores_by_node, variables, has_store):
    """Start them under the names that `cluster up` gives, and return once all take ranks."""
    nodes = []
    for index, cores in enumerate(cores_by_node):
        options = f"--name node{index} --cores {cores}"
        options += f" --coordinator {index if index < 3 else -1}" * (not has_store)
        command = *QSHARD, "node", "--cluster", file, *options.split()
        nodes.append(subprocess.Popen(command, env=os.environ | variables))
    on_all = "solve h2o --run gone --steps 1 --no-exact --ranks 4 --min-ranks 4"
    qshard(*on_all.split(), "--cluster", file)
    qshard("delete", "gone", "--cluster", file)
    return nodes


def write_archive(folder, path):
    file = Path(folder, "cluster.toml")
    file.write_text(file.read_text().replace(folder, clusters.FOLDER_MARK))
    with tarfile.open(path, "x:xz") as archive:
        archive.add(folder, ".", filter=lambda each: None if LEFT_OUT.search(each.name) else each)


def main(number):
    for ledger in clusters.ledgers_of(number):
        with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryDirectory() as armed:
            clusters.call_in_namespaces(train_until_the_power_cut, number, ledger, folder, armed)
            write_archive(folder, clusters.archive_of(number, ledger))


if __name__ == "__main__":
    main(int(sys.argv[1]))
