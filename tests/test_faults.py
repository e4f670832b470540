import errno
import os
import signal
import subprocess
import sys

import pytest

from qshard import faults
from tests.support import pauses
from tests.support.etcd import eventually


@pytest.fixture
def folder(tmp_path, monkeypatch):
    monkeypatch.setattr(faults, "_folder", str(tmp_path))
    monkeypatch.setattr(faults, "_context", {})
    return tmp_path


def test_a_point_fires_where_it_was_armed_and_only_so_often(folder):
    fault = faults.arm(folder, "here", "damage", times=2, rank=1, phase="forward")
    assert not faults.fault_point("here", rank=1)
    faults.fault_context(phase="forward")
    assert not faults.fault_point("here", rank=0) and not faults.fault_point("there", rank=1)
    assert [faults.fault_point("here", rank=1, step=step) for step in (4, 5, 6)] == [1, 1, 0]
    assert [(each.pid, each.where["step"]) for each in fault.firings] == [
        (os.getpid(), 4),
        (os.getpid(), 5),
    ]


def test_a_full_disk_until_it_is_disarmed(folder):
    fault = faults.arm(folder, "write", "disk_full", times=5)
    with pytest.raises(OSError) as raised:
        faults.fault_point("write")
    fault.disarm()
    assert raised.value.errno == errno.ENOSPC and not faults.fault_point("write")


def test_only_a_process_that_was_told_the_folder_is_killed(tmp_path):
    faults.arm(tmp_path, "here", "kill")
    command = [sys.executable, "-c", "from qshard.faults import *; fault_point('here')"]
    told = os.environ | {faults.FOLDER_VARIABLE: str(tmp_path)}
    codes = [subprocess.run(command, env=each).returncode for each in (None, told, told)]
    assert codes == [0, -signal.SIGKILL, 0]


LATE_STOP = """
import sys
from qshard import faults

def act(action, act=faults._act):
    sys.stdin.read()
    act(action)

faults._act = act
faults.fault_point("here")
"""


def test_a_test_sees_a_pause_only_once_the_process_has_stopped(tmp_path, monkeypatch):
    """The process has left its mark, and stops only when the test has found it still awake."""
    monkeypatch.setenv(faults.FOLDER_VARIABLE, str(tmp_path))
    pause, states = pauses.arm(tmp_path, "here", "pause"), pauses.thread_states
    with subprocess.Popen([sys.executable, "-c", LATE_STOP], stdin=subprocess.PIPE) as process:
        monkeypatch.setattr(
            pauses, "thread_states", lambda pid: (states(pid), process.stdin.close())[0]
        )
        eventually(lambda: pause.firings)
        found = states(process.pid)
        process.kill()
    assert "T" in found
