"""`export` writes the molecule's Hamiltonian, whatever the run was trained with."""

import errno
import json
from pathlib import Path

import numpy as np
import pytest

from qshard import chemistry, formats, load_molecule
from qshard.cli.output import write_files
from qshard.model.spin_order import order_of_params
from tests.support.commands import qshard

CHAIN = "H 0 0 0; H 0 0 2.5; H 0 0 5; H 0 0 7.5"


@pytest.mark.parametrize("given", [(), ("--spin-penalty=0.3", "--spin-order=blocked")])
def test_the_penalties_are_left_out(tmp_path, given):
    molecule = load_molecule(CHAIN)
    (tmp_path / "FCIDUMP").write_text(formats.write_fcidump(molecule))
    qshard("solve", "FCIDUMP", "--ansatz=adapt", "--steps=1", "--run=run", *given, cwd=tmp_path)
    done = qshard("export", "run", "-o", "out", cwd=tmp_path)
    found = formats.read_hamiltonian(tmp_path / "out/hamiltonian.txt")
    error = found - chemistry.jordan_wigner(molecule, "blocked" if given else "interleaved")
    assert abs(error.constant) + np.abs(error.coefficients).sum() < 1e-12
    assert "penalties" in done.stderr


def test_a_full_disk_leaves_the_earlier_files_whole(tmp_path, mocker):
    def fill_up(path, content):
        write(path, content[:3])
        if len(content) > 3:
            raise OSError(errno.ENOSPC, "No space left on device")

    write = Path.write_bytes
    write_files(before := {tmp_path / "a": b"old", tmp_path / "b": b"older"}, force=False)
    mocker.patch.object(Path, "write_bytes", fill_up)
    with pytest.raises(OSError, match="No space"):
        write_files({tmp_path / "a": b"new", tmp_path / "b": b"newer"}, force=True)
    assert {path: path.read_bytes() for path in tmp_path.iterdir()} == before


def test_a_private_file_stays_private(tmp_path):
    (path := tmp_path / "params.txt").touch(0o600)
    write_files({path: b"1.0"}, force=True)
    assert (path.read_bytes(), path.stat().st_mode & 0o777) == (b"1.0", 0o600)


def test_what_is_written_carries_the_spin_order(tmp_path):
    def run(*arguments, **options):
        return qshard(*arguments, cwd=tmp_path, **options)

    run("ansatz", CHAIN, "--ansatz=hardware-efficient", "--spin-order=blocked", "-o", "in")
    run(
        "train", "in/circuit.qasm", "in/FCIDUMP", "--params=in/params.txt", "--run=run", "--steps=1"
    )
    run("export", "run", "-o", "out")
    for name, option in ("params.txt", "--params"), ("status.json", "--json"):
        (tmp_path / name).write_text(run("status", "run", option).stdout)
    for folder in "in", "out":
        assert formats.read_circuit(tmp_path / folder / "circuit.qasm").spin_order == "blocked"
    for name in "in/params.txt", "out/params.txt", "params.txt", "status.json":
        assert order_of_params(formats.read_params(tmp_path / name)) == "blocked"
    evaluate = "evaluate", "out/circuit.qasm", "in/FCIDUMP", "--params=params.txt"
    energy = json.loads((tmp_path / "status.json").read_text())["energy"]
    assert json.loads(run(*evaluate, "--json").stdout)["energy"] == pytest.approx(energy, abs=1e-10)
    assert "is blocked for" in run(*evaluate, "--spin-order=interleaved", expect=2).stderr
