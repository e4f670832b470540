"""Wrote each format's cluster-*.tar.xz with its release, after `store_runs` had run.

PYTHONPATH=CHECKOUT_OF_THE_RELEASE/src python -m tests.compat.store_clusters FORMAT
"""

import os
import re
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

from qshard import faults
from tests.compat import clusters, runs
from tests.support.commands import QSHARD, qshard
from tests.support.etcd import eventually

LEFT_OUT = re.compile(r"\.(log|tmp|pem)$")
"""Messages, which name the machine's folders, and files that are made anew at each start."""


def train_until_the_power_cut(number, ledger, folder, faults_folder):
    (unfinished, finished), inputs = clusters.RUNS[number], runs.inputs(number)
    os.environ[faults.FOLDER_VARIABLE] = faults_folder
    file = Path(folder, "cluster.toml")
    qshard("cluster", "init", file, "--ledger", ledger, "--hosts", ",".join(["127.0.0.1"] * 3))
    file.write_text(re.sub("[0-9a-f]{64}", "0" * 64, file.read_text()))
    qshard("cluster", "up", file, "--nodes", 4)

    def arguments(name):
        training = runs.TRAININGS[name]
        steps = training.steps if name == unfinished else training.stored_steps
        options = f"--run {name} --steps {steps} --ranks {training.ranks} --threads 1"
        return *training.command.split(), *options.split(), "--cluster", file

    qshard(*arguments(finished), cwd=inputs)
    last = runs.TRAININGS[unfinished].stored_steps
    hang = faults.arm(Path(faults_folder), "commit.after", "hang", step=last)
    subprocess.Popen([*QSHARD, *arguments(unfinished), "--save-state=7"], cwd=inputs)
    eventually(lambda: hang.firings)


def main(number):
    for ledger in clusters.LEDGERS:
        with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryDirectory() as armed:
            clusters.call_in_namespaces(train_until_the_power_cut, number, ledger, folder, armed)
            file = Path(folder, "cluster.toml")
            file.write_text(file.read_text().replace(folder, clusters.FOLDER_MARK))
            with tarfile.open(clusters.archive_of(number, ledger), "x:xz") as archive:
                archive.add(
                    folder, ".", filter=lambda each: None if LEFT_OUT.search(each.name) else each
                )


if __name__ == "__main__":
    main(int(sys.argv[1]))
