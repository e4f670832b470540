import re
import runpy
import subprocess
import sys
from pathlib import Path

import pytest

DOCS = Path(__file__).parents[2] / "docs"


def test_the_gate_page_is_current():
    page = runpy.run_path(str(DOCS / "make_gates.py"))["page"]()
    assert (DOCS / "reference/gates.md").read_text("utf-8") == page, "run docs/make_gates.py"


@pytest.mark.parametrize(
    "name", ["reference/gates.md", "reference/inputs.md", "guide/chemistry.md"]
)
def test_examples_run(name, tmp_path):
    examples = re.findall(r"```python\n(.*?)```", (DOCS / name).read_text("utf-8"), re.DOTALL)
    assert examples
    for example in examples:
        subprocess.run([sys.executable, "-c", example], cwd=tmp_path, check=True)
