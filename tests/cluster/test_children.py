"""Child processes import what their parent does."""

import os
import shutil
import subprocess
import sysconfig
import venv
from pathlib import Path

import qshard

CHILD = """
import subprocess, sys
from qshard.cluster.node.children import child_environment
program = "import dataclasses, qshard; print(qshard.__file__)"
subprocess.run([sys.executable, "-P", "-c", program], env=child_environment(), check=True)
"""


def test_a_backport_beside_qshard_does_not_hide_the_standard_module(tmp_path):
    venv.create(tmp_path / "env", symlinks=True)
    [packages] = tmp_path.glob("env/lib/*/site-packages")
    (packages / "rest.pth").write_text(sysconfig.get_path("purelib"))
    (packages / "dataclasses.py").write_text("raise SystemExit('the backport was imported')")
    shutil.copytree(Path(qshard.__file__).parent, packages / "qshard")
    environment = {name: value for name, value in os.environ.items() if name != "PYTHONPATH"}
    command = [tmp_path / "env/bin/python", "-c", CHILD]
    found = subprocess.check_output(command, env=environment, cwd=tmp_path, text=True)
    assert Path(found.strip()).parent == packages / "qshard"
