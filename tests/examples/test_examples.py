"""The examples and the documents' code run as written, and reach the right numbers.

So does the code of release efa06bf. It is run a second time only where today's differs.
"""

import os
import re
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest
from typer.main import get_command

from qshard.cli.app import build_app

ROOT = Path(__file__).parents[2]
RELEASED = tomllib.loads((ROOT / "tests/compat/manual.toml").read_text())
# Ground-state energies by exact diagonalisation, and how close each ansatz must come.
EXPECTED = {
    "spin_chain.py": (-12.381490, 0.02),
    "casscf.py": (-38.909400, 1e-6),
    "deflation.py": (-1.412899, 1e-3),
    "photoemission.py": (0.457668, 1e-5),
    "quench.py": (-3.619321, 1e-5),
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


def versions_of(name, language="python"):
    """Today's code in that file, and the release's."""
    code = (ROOT / name).read_text()
    if name.endswith(".md"):
        code = "\n".join(re.findall(rf"^```{language}\n(.*?)^```", code, re.MULTILINE | re.DOTALL))
    assert code
    found = {RELEASED.get(re.sub(r"^docs/\w+/", "docs/", name), code): "released", code: "today"}
    return [pytest.param(name, text, id=f"{name}-{when}") for text, when in found.items()]


def each_version(*names, language="python"):
    versions = [version for name in names for version in versions_of(name, language)]
    return pytest.mark.parametrize(("name", "code"), versions)


def run_commands(script, folder):
    return output_of(["bash", "-euc", f"trap 'qshard cluster down' ERR\n{script}"], folder)


@each_version(*sorted(f"examples/{path.name}" for path in (ROOT / "examples").glob("*.py")))
def test_example(name, code, tmp_path):
    exact, tolerance = EXPECTED[Path(name).name]
    found = float(output_of([sys.executable, "-c", code], tmp_path).split()[-1])
    assert exact - 1e-6 <= found < exact + tolerance


@each_version("docs/guide/tutorial.md", language="sh")
def test_tutorial(name, code, tmp_path):
    assert run_commands(code, tmp_path).count("within chemical accuracy") == 2
    assert (tmp_path / "water.html").exists()


@each_version(
    "docs/guide/python.md",
    "docs/guide/adapt.md",
    "docs/guide/exact.md",
    "docs/guide/excited-states.md",
    "docs/guide/evolution.md",
    "docs/guide/spectra.md",
    "docs/guide/losses.md",
    "docs/guide/orbitals.md",
    "docs/guide/multireference.md",
    "docs/guide/adapters.md",
    "docs/guide/materials.md",
    "docs/reference/gates.md",
    "docs/reference/inputs.md",
)
def test_python_in_the_documents(name, code, tmp_path):
    promised = re.findall(r"^print\(.*\)  # (.*)$", code, re.MULTILINE)
    assert output_of([sys.executable, "-c", code], tmp_path).splitlines() == promised


@each_version("docs/guide/chemistry.md")
def test_chemistry_page(name, code, tmp_path):
    *_, reference, exact = output_of([sys.executable, "-c", code], tmp_path).split("\n")[0].split()
    assert [float(reference), float(exact)] == pytest.approx([-74.963, -75.013], abs=1e-3)


def test_the_released_snippets_that_need_the_user_s_files(tmp_path):
    preparation = (
        "qshard ansatz lih --output .; cp FCIDUMP molecule.fcidump; cp hamiltonian.txt h.txt\n"
    )
    commands = RELEASED["README.md, commands"] + RELEASED["docs/cluster.md"]
    output = run_commands(preparation + commands, tmp_path)
    assert "step 500/500" in output and "step 100/100" in output
    printed = output_of([sys.executable, "-c", RELEASED["README.md, Python"]], tmp_path)
    assert float(printed.split()[0]) == pytest.approx(-7.88, abs=0.01)


def test_every_command_and_option_is_documented():
    pages = "".join(
        (ROOT / "docs/reference" / page).read_text() for page in ("cli.md", "optimizers.md")
    )
    commands, words = [get_command(build_app())], set()
    for command in commands:
        commands += getattr(command, "commands", {}).values()
        words |= set(getattr(command, "commands", {}))
        words |= {name for each in command.params for name in each.opts if name.startswith("--")}
    assert words - set(re.findall(r"[\w-]+", pages)) == set()
