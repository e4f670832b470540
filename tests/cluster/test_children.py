"""Child processes import what their parent does, and hear what it says."""

import asyncio
import os
import shutil
import socket
import subprocess
import sysconfig
import venv
from pathlib import Path

import qshard
from qshard.cluster.node.children import DEADLINE, keep_alive_until_hangup

CHILD = """
import subprocess, sys
from qshard.cluster.node.children import child_environment
program = "import dataclasses, qshard; print(qshard.__file__)"
subprocess.run([sys.executable, "-P", "-c", program], env=child_environment(), check=True)
"""


def test_a_backport_beside_qshard_does_not_hide_the_standard_module(tmp_path):
    venv.create(tmp_path / "env", symlinks=True)
    [packages] = tmp_path.glob("env/lib/*/site-packages")
    (packages / "rest.pth").write_text(sysconfig.get_path("purelib"))
    (packages / "dataclasses.py").write_text("raise SystemExit('the backport was imported')")
    shutil.copytree(Path(qshard.__file__).parent, packages / "qshard")
    environment = {name: value for name, value in os.environ.items() if name != "PYTHONPATH"}
    command = [tmp_path / "env/bin/python", "-c", CHILD]
    found = subprocess.check_output(command, env=environment, cwd=tmp_path, text=True)
    assert Path(found.strip()).parent == packages / "qshard"


def test_a_notice_that_comes_just_as_a_heartbeat_is_due_is_heard():
    async def give_notice(supervisor, line):
        loop, notices = asyncio.get_running_loop(), []
        child = asyncio.create_task(keep_alive_until_hangup(line, 1000, notices.append))
        for _ in range(5):
            await asyncio.sleep(0)
        supervisor.sendall(DEADLINE.pack(30))
        supervisor.shutdown(socket.SHUT_WR)
        later = loop.time() + 1001
        loop.time = lambda: later
        await child
        return notices

    supervisor, line = socket.socketpair()
    with supervisor, line:
        assert asyncio.run(give_notice(supervisor, line)) == [30]
