"""Wrote interrupted-copy.tar.xz: a ledger that 0.4.0 served with `/copying` still in it.

PYTHONPATH=CHECKOUT_OF_0.4.0/src python -m tests.compat.store_interrupted_copy

The copy failed at its first write, and the old folders were gone by the next try.
"""

import json
import os
import re
import shutil
import tarfile
import tempfile
from pathlib import Path
from subprocess import Popen

from qshard import faults
from tests.compat import clusters
from tests.compat.store_clusters import LEFT_OUT
from tests.support.commands import QSHARD, qshard, qshard_json
from tests.support.etcd import eventually

ARCHIVE = Path(__file__).with_name("interrupted-copy.tar.xz")


def serve_after_an_interrupted_copy(folder, armed):
    os.environ[faults.FOLDER_VARIABLE] = armed
    file = Path(folder, "cluster.toml")
    qshard("cluster", "init", file, "--ledger", "etcd", "--hosts", ",".join(["127.0.0.1"] * 3))
    file.write_text(re.sub("[0-9a-f]{64}", "0" * 64, file.read_text()))
    qshard("cluster", "up", file, "--nodes", 3)
    qshard("cluster", "down", file)
    for high_water in Path(folder).rglob("ledger.position"):
        high_water.unlink()

    fault = faults.arm(Path(armed), "import.copying", "io_error", times=1000)
    starting = Popen([*QSHARD, "cluster", "up", file, "--nodes", "3"])
    eventually(lambda: fault.firings)
    for sealed in [*Path(folder).rglob("sealed.*")]:
        shutil.rmtree(sealed)
    assert not starting.wait()
    qshard("solve", "lih", "--run", "lih", "--steps", 3, "--ranks", 1, "--cluster", file)
    history = qshard_json("history", "lih", "--cluster", file)
    Path(folder, "history.json").write_text(json.dumps(history))
    qshard("cluster", "down", file)


def main():
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryDirectory() as armed:
        clusters.call_in_namespaces(serve_after_an_interrupted_copy, folder, armed)
        file = Path(folder, "cluster.toml")
        file.write_text(file.read_text().replace(folder, clusters.FOLDER_MARK))
        with tarfile.open(ARCHIVE, "x:xz") as archive:
            archive.add(
                folder, ".", filter=lambda each: None if LEFT_OUT.search(each.name) else each
            )


if __name__ == "__main__":
    main()
