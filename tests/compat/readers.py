"""Runs of format 7 that read another run's state, as folders and in a store, and a doubted run.

Release 0.5.0 wrote the archive, which is evidence, so never make it again:

    PYTHON_OF_THE_RELEASE -m tests.compat.readers
"""

import json
import os
import re
import shutil
import subprocess
import tempfile
from contextlib import suppress
from pathlib import Path

import pytest

import qshard
from qshard import faults
from tests.compat import clusters, store_clusters
from tests.support import readers
from tests.support.commands import qshard as command

FORMAT, NAME, SOURCE, DOUBTED = 7, "readers", "ground", "doubted"
_MOUNT = Path("/mnt")


def _train(cluster):
    """Its audit needs two machines."""
    circuit = qshard.build_ansatz("kupccgsd", readers.STRONG).circuit
    problem = circuit, readers.STRONG, [0.1] * len(circuit.parameters)
    options = {"ranks": 2, "min_ranks": 2, "threads": 1, "storage": "full"}
    qshard.train(*problem, run=DOUBTED, steps=3, cluster=cluster, **options)


def _begin_all(prefix, cluster):
    readers.search(f"{prefix}{SOURCE}", cluster)
    for kind, reader in readers.READERS.items():
        reader.begin(f"{prefix}{kind}", f"{prefix}{SOURCE}", cluster)


def store(folder, armed):
    """Fill the folder. Its private runs name their source by a path that no machine has."""
    subprocess.run(["mount", "--bind", folder, _MOUNT], check=True)
    os.environ[faults.FOLDER_VARIABLE], expected = armed, {}
    with qshard.Connection() as private:
        _begin_all(f"{_MOUNT}/folders/", private)
        for kind, reader in readers.READERS.items():
            twin = shutil.copytree(_MOUNT / "folders" / kind, Path(armed, "twins", kind))
            reader.go_on(twin, _MOUNT / "folders" / SOURCE, private)
            expected[kind] = readers.bits_of(twin, private)
    Path(folder, "expected.json").write_text(json.dumps(expected, indent=1))
    command("cluster", "init", file := Path(folder, "cluster.toml"), "--store", f"{folder}/store")
    file.write_text(re.sub("[0-9a-f]{64}", "0" * 64, file.read_text()))
    command("cluster", "up", file, "--nodes", 2)
    with qshard.Connection(file) as cluster:
        _begin_all("", cluster)
        faults.arm(Path(armed), "defect.derivative", "damage", times=1000, node="node1")
        with suppress(qshard.QshardError):
            _train(cluster)
        assert cluster.client.look_up(DOUBTED)[1].audit.doubt
    command("cluster", "down", file)


def go_on_in_the_store(file):
    """The source stays for its readers, which get the release's bits, and the doubt stays too."""
    expected = json.loads(Path(file).with_name("expected.json").read_text())
    command("cluster", "up", file, "--nodes", 1)
    with qshard.Connection(file) as cluster:
        with pytest.raises(qshard.InputError, match=", ".join(sorted(readers.READERS))):
            qshard.delete(SOURCE, cluster=cluster)
        for kind, reader in readers.READERS.items():
            reader.go_on(kind, SOURCE, cluster)
            assert readers.bits_of(kind, cluster) == expected[kind], kind
        (kept,) = cluster.client.look_up(SOURCE)[1].kept
        assert {*kept.readers} == {*readers.READERS}
        assert qshard.status(DOUBTED, cluster=cluster).step == 3
        assert not qshard.verify(DOUBTED, cluster=cluster).problems
        with pytest.raises(qshard.QshardError, match="in doubt"):
            qshard.analyze(run=DOUBTED, cluster=cluster)


def main():
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryDirectory() as armed:
        clusters.call_in_namespaces(store, folder, armed)
        store_clusters.write_archive(folder, clusters.archive_of(FORMAT, NAME))


if __name__ == "__main__":
    main()
