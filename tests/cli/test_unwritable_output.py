"""Output that cannot be written, and threads that cannot start, give the documented exit codes."""

import os
import resource
import subprocess

import pytest

from tests.support.commands import QSHARD, SmallProblem, qshard

BUFFERED = {name: value for name, value in os.environ.items() if name != "PYTHONUNBUFFERED"}


def run(*words, **streams):
    streams = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE} | streams
    return subprocess.run([*QSHARD, *words], env=BUFFERED, text=True, timeout=300, **streams)


@pytest.fixture
def full_disk():
    with open("/dev/full", "w") as file:  # noqa: PTH123
        yield file


def test_a_result_on_a_full_disk_is_one_line_and_exit_1(full_disk):
    done = run("--version", stdout=full_disk)
    assert (done.returncode, done.stderr) == (1, "error: [Errno 28] No space left on device\n")


def test_a_closed_pipe_is_silence_and_exit_1():
    reader, writer = os.pipe()
    os.close(reader)
    with os.fdopen(writer) as pipe:
        done = run("--version", stdout=pipe)
    assert (done.returncode, done.stderr) == (1, "")


def test_a_log_on_a_full_disk_changes_no_exit_code(full_disk, tmp_path):
    assert run("status", tmp_path / "absent", stderr=full_disk).returncode == 2


def test_a_limit_on_threads_is_named(tmp_path):
    def limit():
        for kind in resource.RLIMIT_AS, resource.RLIMIT_STACK:
            resource.setrlimit(kind, (8 << 30, 8 << 30))

    if resource.getrlimit(resource.RLIMIT_STACK)[1] != resource.RLIM_INFINITY:
        pytest.skip("the stack cannot be made as large as the address space")
    environment = os.environ | {"OPENBLAS_NUM_THREADS": "1"}
    words = "evaluate", *SmallProblem(tmp_path).arguments
    assert "ulimit -v" in qshard(*words, expect=3, preexec_fn=limit, env=environment).stderr
