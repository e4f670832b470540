import re
import subprocess
import sys
from importlib.util import find_spec
from pathlib import Path

import pennylane
import pytest

NEEDING_TORCH = 9


@pytest.mark.parametrize(("shots", "passes"), [("None", 398), ("20000", 383)])
def test_pennylanes_own_suite(shots, passes, tmp_path):
    """The tests of `pl-device-test`, without the option that excuses unsupported operations."""
    suite = Path(pennylane.__file__).parent / "devices" / "tests"
    device = "--device=qshard.qubit", f"--shots={shots}", "--device-kwargs", "ranks=2"
    command = sys.executable, "-m", "pytest", suite, "-q", "-p", "no:cacheprovider", *device
    done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout[-5000:]
    passes -= 0 if find_spec("torch") else NEEDING_TORCH
    assert int(re.findall(r"(\d+) passed", done.stdout)[-1]) >= passes
