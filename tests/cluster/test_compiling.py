"""A first job compiles the kernels that it needs and no others, and says so."""

import os
import subprocess
import sys

import psutil

from tests.support import commands
from tests.support.clusters import are_gone, said, steps_in, train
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
