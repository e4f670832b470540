import os
import re
import shutil
import subprocess
import sys

import grimp
import pytest

from qshard.numerics.cache import PACKAGE, sources_of

MODULE = """
from constants import FACTOR
from qshard.numerics.jit import compiled

@compiled
def scale(x):
    return FACTOR * x

print(scale(2), scale(0.25), sum(scale.stats.cache_hits.values()))
"""


@pytest.fixture
def run(tmp_path):
    """Runs a program that prints two results, and how many of them came from the cache."""
    (tmp_path / "constants.py").write_text("FACTOR = 3")
    (tmp_path / "program.py").write_text(MODULE)

    def run(**variables):
        usual = {"NUMBA_CACHE_DIR": "", "XDG_CACHE_HOME": str(tmp_path / "cache")}
        environment = os.environ | usual | {"TMPDIR": str(tmp_path)} | variables
        command = [sys.executable, "-B", tmp_path / "program.py"]
        done = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=120)
        return done.stdout.strip() or done.stderr

    return run


def test_each_signature_and_cpu_has_a_file_of_its_own(run, tmp_path):
    assert run() == "6 0.75 0"
    assert run(NUMBA_CPU_NAME="generic") == "6 0.75 0"
    assert run() == "6 0.75 2"
    assert len([path for path in (tmp_path / "cache").rglob("*") if path.is_file()]) == 4


def test_files_spoilt_by_a_power_cut_are_replaced(run, tmp_path):
    run()
    first, second = (tmp_path / "cache").rglob("*.code")
    first.write_bytes(b"")
    second.write_bytes(second.read_bytes()[:-100] + bytes(100))
    assert run() == "6 0.75 0"
    assert run() == "6 0.75 2"


def test_a_changed_constant_in_a_neighbouring_file_is_noticed(run, tmp_path):
    run()
    (tmp_path / "constants.py").write_text("FACTOR = 4")
    assert run() == "8 1.0 0"


@pytest.mark.parametrize(
    "statement",
    [
        "from qshard.state.far import FACTOR",
        "from qshard.state import far\nFACTOR = far.FACTOR",
        "from qshard.state import (\n    slices,\n    far as other,\n)\nFACTOR = other.FACTOR",
        "import qshard.state.far\nFACTOR = qshard.state.far.FACTOR",
    ],
    ids=["name", "module", "brackets", "plain"],
)
def test_only_edits_to_imported_modules_compile_again(run, tmp_path, statement):
    package = shutil.copytree(PACKAGE, tmp_path / "qshard")
    (package / "state/far.py").write_text("FACTOR = 3")
    (package / "model/near.py").write_text(statement)
    (package / "compiler/user.py").write_text(MODULE.replace("constants", "qshard.model.near"))
    (tmp_path / "program.py").write_text("import qshard.compiler.user")
    assert run() == "6 0.75 0"
    (package / "compiler/unrelated.py").write_text("FACTOR = 5")
    assert run() == "6 0.75 2"
    (package / "state/far.py").write_text("FACTOR = 4")
    assert run() == "8 1.0 0"


def test_the_sources_of_compiled_code_are_those_that_a_parser_finds():
    def file_of(module):
        path = PACKAGE.parent.joinpath(*module.split("."))
        return path / "__init__.py" if path.is_dir() else path.with_suffix(".py")

    graph, jit = grimp.build_graph("qshard", cache_dir=None), "qshard.numerics.jit"
    decorator = re.compile(r"^@(compiled|kernel|entry)", re.MULTILINE)
    compiling = [name for name in graph.modules if decorator.search(file_of(name).read_text())]
    graph.remove_module(jit)
    assert "qshard.compiler.sector.stages.graph" in compiling
    for module in compiling:
        imported = {module, jit, "qshard.numerics.cache", *graph.find_upstream_modules(module)}
        found, wanted = sources_of(file_of(module)), set(map(file_of, imported))
        assert found >= wanted, module
        always_imported = {"__init__.py", "fork_guard.py", "import_time.py"}
        assert {path.name for path in found - wanted} <= always_imported, module
        lazy = [name for name in imported if file_of(name).with_suffix(".pyi").exists()]
        assert not lazy, f"{module} takes names from {lazy}, which hides where they come from"


def test_without_a_home_folder_a_private_temporary_one_serves(run, tmp_path):
    homeless = {"XDG_CACHE_HOME": "", "HOME": os.devnull}
    assert run(**homeless) == "6 0.75 0"
    assert run(**homeless) == "6 0.75 2"
    (tmp_path / f"qshard-cache-{os.getuid()}").chmod(0o777)
    assert "Set XDG_CACHE_HOME" in run(**homeless)


def test_whatever_the_umask_no_other_user_can_reach_a_cached_file(run, tmp_path):
    before = os.umask(0)
    try:
        run()
    finally:
        os.umask(before)
    files = list((tmp_path / "cache").rglob("*.code"))
    assert files
    for file in files:
        folders = [each for each in file.parents if tmp_path in each.parents]
        assert any(each.stat().st_mode & 0o077 == 0 for each in folders)


@pytest.mark.parametrize("change", ["mode", "owner"])
def test_nothing_is_loaded_from_a_folder_that_another_user_could_fill(run, tmp_path, change):
    if change == "owner" and os.geteuid():
        pytest.skip("only root can give a folder away")
    run()
    for folder in filter(os.path.isdir, (tmp_path / "cache").rglob("*")):
        folder.chmod(0o777) if change == "mode" else os.chown(folder, 65534, -1)
    assert run() == "6 0.75 0"
    assert run() == "6 0.75 2"


INTERRUPTED = """
import ctypes, signal
import numpy as np
from qshard.numerics.jit import compiled

send = ctypes.CDLL(None)["raise"]
send.argtypes = [ctypes.c_int]

@compiled
def two_arrays(number):
    send(number)
    return np.zeros(1), np.zeros(1)

signal.signal(signal.SIGINT, signal.default_int_handler)
two_arrays(0)
try:
    two_arrays(int(signal.SIGINT))
except BaseException as error:
    print(type(error).__name__)
"""


def test_ctrl_c_inside_compiled_code_is_a_keyboard_interrupt(run, tmp_path):
    (tmp_path / "program.py").write_text(INTERRUPTED)
    assert run() == "KeyboardInterrupt"


LOADED_THEN_CALLED = """
import sys
import numpy as np
from qshard.numerics.jit import compiled

@compiled
def total(values):
    return np.cumsum(values)[-1]

@compiled
def doubled(values):
    return 2 * total(values)

print(total(np.arange(4)), "numba.np.arraymath" in sys.modules, doubled(np.arange(4)))
"""


def test_stored_code_loads_without_the_compiler_and_links_into_a_new_caller(run, tmp_path):
    (tmp_path / "program.py").write_text(LOADED_THEN_CALLED)
    assert run() == "6 True 12"
    [caller] = (tmp_path / "cache").rglob("*.doubled-*")
    caller.unlink()
    assert run() == "6 False 12"


UPGRADED_MEANWHILE = """
import pathlib, time, constants, qshard
file = pathlib.Path(constants.__file__)
imported_at = time.time()
while file.stat().st_ctime <= imported_at:  # The files' clock is coarse.
    file.write_text("FACTOR = 4")
"""


def test_code_of_a_module_that_was_replaced_after_its_import_is_not_stored(run, tmp_path):
    (tmp_path / "late.py").write_text(MODULE)
    (tmp_path / "program.py").write_text("import os\nexec(os.environ['BEFORE'])\nimport late")
    assert run(BEFORE=UPGRADED_MEANWHILE) == "6 0.75 0"
    assert run(BEFORE="") == "8 1.0 0"
    assert run(BEFORE="") == "8 1.0 2"


def test_a_clock_that_is_off_does_not_hide_an_upgrade(run, tmp_path):
    shutil.copytree(PACKAGE, tmp_path / "qshard", ignore=shutil.ignore_patterns("__pycache__"))
    (tmp_path / "qshard/late.py").write_text(MODULE.replace("constants", "qshard.constants"))
    (tmp_path / "program.py").write_text(
        "import os\nexec(os.environ['BEFORE'])\nimport qshard.late"
    )
    upgraded = (
        "import pathlib, time; now = time.time; time.time = lambda: now() + 3600\n"
        "from qshard import constants; pathlib.Path(constants.__file__).write_text('FACTOR = 40')"
    )
    for hits in 0, 2:
        (tmp_path / "qshard/constants.py").write_text("FACTOR = 3")
        assert run(BEFORE=upgraded) == "6 0.75 0"
        assert run(BEFORE="") == f"80 10.0 {hits}"
