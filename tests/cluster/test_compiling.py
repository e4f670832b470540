"""A first job compiles the kernels that it needs and no others, and says so."""

import os
import subprocess
import sys

import psutil
import pytest

import qshard
from qshard.cluster.node.prebuilt import TARGETS
from qshard.kernels.registers import WIDE
from qshard.numerics.cache import cache_root
from qshard.numerics.code_files import read_code, write_code
from tests.support import commands
from tests.support.clusters import are_gone, descendant, logged, said, steps_in, train
from tests.support.etcd import eventually
from tests.support.linked_cache import use_linked_cache

CIRCUIT = 'OPENQASM 3.0; include "stdgates.inc"; qubit[2] q; ry(0.3) q[0]; cx q[0], q[1];'


def test_a_run_that_waits_for_a_compiling_node_is_told_so(standing, tmp_path, monkeypatch):
    use_linked_cache(tmp_path, monkeypatch, ["*.molecular.pairs.*"])
    cluster = standing()
    cluster.start(0, slots=4)
    events = list(train(cluster.client, "a", 2))
    [message] = said(events, "compiling")
    assert "on n0" in message and len(steps_in(events)) == 2
    assert not said(cluster.client.history("a"), "compiling")


def test_a_node_compiles_first_what_the_waiting_job_needs(standing, tmp_path, monkeypatch, arm):
    absent = "*.molecular.pairs.*", "*.cycle_rows-*"
    cache = use_linked_cache(tmp_path, monkeypatch, absent)
    cluster = standing()
    cluster.start(0, slots=0)
    held = arm("fork_server.loading", "pause")
    cluster.start(1)
    events = train(cluster.client, "a", 1, ranks=1)
    eventually(lambda: logged("a job is waiting"))
    loader = descendant(eventually(lambda: held.firings)[0].pid)
    eventually(lambda: loader.status() == "stopped")
    loader.resume()
    assert len(steps_in(events)) == 1
    (later,) = loader.children()  # It would compile the other kernels.
    assert later.is_running() and list(cache.rglob(absent[0]))


def test_a_built_cache_is_used_on_every_processor_of_its_instruction_set(tmp_path):
    def platform(**variables):
        program = (
            "from qshard.cluster.node.prebuilt import use_prebuilt; use_prebuilt(); "
            "from qshard.numerics.cache import imported_code_set as files; print(files().platform)"
        )
        environment = os.environ | {"XDG_CACHE_HOME": str(tmp_path), "NUMBA_CACHE_DIR": ""}
        return subprocess.check_output([sys.executable, "-c", program], env=environment | variables)

    native, (root,) = platform(), tmp_path.glob("qshard/*")
    for target in TARGETS:
        (root / f"prebuilt-{qshard.__version__}-{target}").touch()
    assert native != platform() == platform(**TARGETS["avx512" if WIDE else "avx2"])


def test_a_built_cache_is_marked_where_its_kernels_went(tmp_path, monkeypatch, mocker):
    used = cache_root()
    marks = set(used.glob("prebuilt-*"))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    mocker.patch("subprocess.run").return_value.returncode = 0
    folder = qshard.compile_kernels()
    assert folder.is_relative_to(tmp_path) and len([*folder.glob("prebuilt-*")]) == len(TARGETS)
    assert set(used.glob("prebuilt-*")) == marks


def test_a_built_cache_is_used_in_an_image_that_is_read_only(tmp_path):
    built, writable = tmp_path / f"qshard/user-{os.geteuid()}", tmp_path / "writable"
    writable.mkdir(0o700)
    write_code(built, name := "sources/qshard.kernel.code", b"code")
    for target in TARGETS:
        (built / f"prebuilt-{qshard.__version__}-{target}").touch()
    program = (
        "import os, pathlib, sys; from qshard.cluster.node import prebuilt; "
        "prebuilt.cache_root = lambda: pathlib.Path(sys.argv[1]); "  # Root can write anywhere.
        "prebuilt.use_prebuilt(); print(os.environ.get('NUMBA_CPU_NAME'))"
    )
    environment = os.environ | {"XDG_CACHE_HOME": str(tmp_path), "NUMBA_CACHE_DIR": ""}
    found = subprocess.check_output([sys.executable, "-c", program, writable], env=environment)
    assert found.decode().strip() == TARGETS["avx512" if WIDE else "avx2"]["NUMBA_CPU_NAME"]
    assert read_code(writable, name) == b"code"


@pytest.mark.slow
def test_nothing_is_compiled_after_the_command_that_builds_the_cache(
    standing, tmp_path, monkeypatch
):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    built = set(qshard.compile_kernels().rglob("qshard.kernels.*"))
    cluster = standing()
    cluster.start(0, slots=4)
    assert not said(list(train(cluster.client, "a", 2)), "compiling")
    assert set(tmp_path.rglob("qshard.kernels.*")) == built


def test_a_private_cluster_compiles_only_what_its_job_needs(tmp_path, monkeypatch):
    absent = "*.apply_paulis-*", "*.run_gate_passes-*", "*.link_loop.advance-*"
    cache = use_linked_cache(tmp_path, monkeypatch, absent)
    (circuit := tmp_path / "c.qasm").write_text(CIRCUIT)
    (operator := tmp_path / "h.txt").write_text("1.0 [X0 X1]")

    first, second = (commands.qshard("evaluate", circuit, operator) for _ in range(2))
    assert "compiling kernels" in first.stderr and "compiling" not in second.stderr
    assert "0.29552" in first.stdout and "0.29552" in second.stdout
    assert [len(list(cache.rglob(each))) for each in absent] == [1, 0, 0]


SLOW_TO_COMPILE = """
import pathlib, sys, threading
from qshard.numerics.jit import entry

@entry("void()")
def nothing():
    pass

if sys.argv[0] == "-c" and "--parent" not in sys.argv:
    pathlib.Path("compiling").touch()
    threading.Event().wait()
"""


def test_compilers_die_with_the_process_that_started_them(tmp_path):
    (tmp_path / "slow.py").write_text(SLOW_TO_COMPILE)
    program = "import slow; from qshard.numerics.jit import load_entries; load_entries()"
    environment = os.environ | {"XDG_CACHE_HOME": str(tmp_path), "NUMBA_CACHE_DIR": ""}
    environment["PYTHONPATH"] = os.pathsep.join([str(tmp_path), *sys.path])
    command = [sys.executable, "-c", program, "--parent"]
    with subprocess.Popen(command, cwd=tmp_path, env=environment) as parent:
        try:
            eventually((tmp_path / "compiling").exists)
            compilers = psutil.Process(parent.pid).children()
        finally:
            parent.kill()
    try:
        assert compilers and eventually(lambda: are_gone(compilers))
    finally:
        for each in compilers:
            if each.is_running():
                each.kill()
