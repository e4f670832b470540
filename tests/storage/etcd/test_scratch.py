"""A killed reader of old folders leaves no copy of the ledger in `TMPDIR`."""

import os
import signal
import subprocess
import sys

from tests.support.etcd import eventually

READER = """
import os, signal
from qshard.cluster.etcd.scratch import scratch_folder
with scratch_folder() as folder:
    (folder / "db").write_text("a ledger")
    os.killpg(os.getpid(), signal.SIGKILL)
"""


def test_the_copy_goes_when_its_process_group_is_killed(tmp_path):
    (scratch := tmp_path / "two words").mkdir()
    environment = os.environ | {"TMPDIR": str(scratch)}
    command = [sys.executable, "-c", READER]
    reader = subprocess.run(command, env=environment, start_new_session=True, check=False)
    assert reader.returncode == -signal.SIGKILL
    eventually(lambda: not any(scratch.glob("qshard-etcd-*")))
