"""The examples and the documents' code run as written, and reach the right numbers."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
from typer.main import get_command

from qshard.cli.app import build_app

ROOT = Path(__file__).parents[2]
# Ground-state energies by exact diagonalisation, and how close each ansatz must come.
EXPECTED = {
    "spin_chain.py": (-12.381490, 0.02),
    "dissociation.py": (0.0, 1.6e-3),
    "pennylane_vqe.py": (-2.175411, 1.6e-3),
    "qiskit_vqe.py": (-13.191405, 0.02),
}


def output_of(command, folder):
    path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    environment = os.environ | {"PATH": path}
    done = subprocess.run(command, cwd=folder, env=environment, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return done.stdout


def code_in(page, language):
    text = (ROOT / "docs" / page).read_text()
    blocks = re.findall(rf"^```{language}\n(.*?)^```", text, re.MULTILINE | re.DOTALL)
    assert blocks
    return "\n".join(blocks)


@pytest.mark.parametrize("script", sorted((ROOT / "examples").glob("*.py")), ids=lambda p: p.name)
def test_example(script, tmp_path):
    exact, tolerance = EXPECTED[script.name]
    found = float(output_of([sys.executable, script], tmp_path).split()[-1])
    assert exact - 1e-6 <= found < exact + tolerance


def test_tutorial(tmp_path):
    script = "trap 'qshard cluster down' ERR\n" + code_in("tutorial.md", "sh")
    output = output_of(["bash", "-euc", script], tmp_path)
    assert output.count("within chemical accuracy") == 2
    assert (tmp_path / "water.html").exists()


@pytest.mark.parametrize("page", ["python.md", "adapters.md"])
def test_python_in_the_documents(page, tmp_path):
    code = code_in(page, "python")
    promised = re.findall(r"^print\(.*\)  # (.*)$", code, re.MULTILINE)
    assert output_of([sys.executable, "-c", code], tmp_path).splitlines() == promised


def test_every_command_and_option_is_documented():
    pages = "".join((ROOT / "docs" / page).read_text() for page in ("cli.md", "optimizers.md"))
    commands, words = [get_command(build_app())], set()
    for command in commands:
        commands += getattr(command, "commands", {}).values()
        words |= set(getattr(command, "commands", {}))
        words |= {name for each in command.params for name in each.opts if name.startswith("--")}
    assert words - set(re.findall(r"[\w-]+", pages)) == set()
