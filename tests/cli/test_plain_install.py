"""With only the packages that `pip install .` brings, all works that needs no extra."""

import re
import subprocess
import sysconfig
import venv
from contextlib import suppress
from importlib import metadata
from pathlib import Path

import pytest

import qshard

REQUIREMENTS = Path(__file__).parents[2] / "requirements" / "runtime.txt"
IMPORT_ALL = """
import importlib, pathlib, qshard
root = pathlib.Path(qshard.__file__).parent
for path in root.rglob("*.py"):
    parts = path.relative_to(root).with_suffix("").parts
    if parts[0] != "adapters" and parts[-1] not in ("__main__", "s3", "pyscf_densities"):
        importlib.import_module(".".join(["qshard", *parts]).removesuffix(".__init__"))
"""


@pytest.fixture(scope="module")
def python(tmp_path_factory):
    """Run Python in a new environment, which has links to those packages alone."""
    folder = tmp_path_factory.mktemp("plain")
    venv.create(folder, symlinks=True)
    site = Path(sysconfig.get_path("purelib", "venv", {"base": folder}))
    linked = {Path(qshard.__file__).parent}
    for name in re.findall(r"(?m)^([\w.-]+)==", REQUIREMENTS.read_text()):
        with suppress(metadata.PackageNotFoundError):  # It is for another platform.
            package = metadata.distribution(name)
            tops = {file.parts[0] for file in package.files} - {"..", "__pycache__"}
            linked |= set(map(package.locate_file, tops))
    for path in linked:
        (site / path.name).symlink_to(path)

    def run(*arguments, expect=0):
        command = [folder / "bin" / "python", *arguments]
        done = subprocess.run(command, capture_output=True, text=True, cwd=folder, timeout=800)
        assert done.returncode == expect, done.stderr
        return done

    assert "No module named 'scipy'" in run("-c", "import scipy", expect=1).stderr
    return run


def test_every_module_but_those_of_extras_can_be_imported(python):
    python("-c", IMPORT_ALL)


def test_the_demo_trains(python):
    assert "chemical accuracy" in python("-m", "qshard", "demo").stdout


@pytest.mark.parametrize("command", ["solve", "exact"])
def test_a_molecule_is_solved_and_the_same_command_goes_on(python, command):
    for _ in range(2):
        done = python("-m", "qshard", command, "lih", "--run", command)
        assert "-7.88" in done.stdout


def test_a_geometry_is_refused_with_the_remedy(python):
    done = python("-m", "qshard", "solve", "H 0 0 0; H 0 0 0.7", "--run", "geometry", expect=2)
    assert "pip install 'qshard[pyscf]'" in " ".join(done.stderr.split())


def test_a_bucket_is_refused_with_the_remedy(python):
    done = python("-m", "qshard", "cluster", "init", "--store", "s3://bucket/work", expect=2)
    assert "qshard[s3]" in done.stderr
