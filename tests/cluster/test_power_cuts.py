"""A power cut that drops all that was not synced.

The files are on ext4 in an image. The cut freezes every process and copies the image, which holds
only what the file system has written to its device. The copy is then mounted in its place.
"""

import os
import signal
import subprocess
import sys
from contextlib import closing, suppress
from pathlib import Path

import psutil
import pytest

from qshard.cluster.client import Client
from tests.support.clusters import (
    ENDLESS,
    StandingCluster,
    are_gone,
    assert_matches_reference_run,
    train,
    until_step,
)
from tests.support.etcd import eventually
from tests.support.programs import require_programs

CONFIRMED = 70


def call(*command):
    subprocess.run([*map(str, command)], check=True)


def cut_power(folder):
    (folder / "disk/unsynced").write_bytes(b"lost")
    frozen = set()
    while others := set(psutil.Process().children(recursive=True)) - frozen:
        for process in others:
            with suppress(psutil.NoSuchProcess):
                process.send_signal(signal.SIGSTOP)
        frozen |= others
    eventually(lambda: all(map(is_at_rest, frozen)))
    call("cp", "--sparse=always", folder / "image", folder / "after")
    for process in frozen:
        with suppress(psutil.NoSuchProcess):
            process.kill()
    eventually(lambda: are_gone(frozen))
    call("mount", "-o", "loop", folder / "after", folder / "disk")
    assert not any(path.read_bytes() for path in folder.glob("disk/unsynced"))


def is_at_rest(process):
    """A thread stops only when its system call has returned."""
    with suppress(FileNotFoundError, ProcessLookupError):
        stats = Path(f"/proc/{process.pid}/task").glob("*/stat")
        return all(each.read_text().rpartition(") ")[2][0] in "TZX" for each in stats)
    return not process.is_running()


def assert_whole(client, run):
    client.stop(run)
    step = client.status(run).step
    assert step >= CONFIRMED
    verdict = client.verify(run)
    assert verdict.files and not verdict.problems, verdict
    assert_matches_reference_run(client, run, list(client.resume(run, step + 3)))


def train_through_a_power_cut(folder, ledger):
    folder = Path(folder)
    (disk := folder / "disk").mkdir()
    call("mkfs.ext4", "-q", "-E", "lazy_itable_init=0", folder / "image", "1G")
    call("mount", "-o", "loop,commit=600", folder / "image", disk)
    if ledger == "run folder":
        client = Client()
        until_step(train(client, disk / "run", ENDLESS, save_state=5), step=CONFIRMED)
        cut_power(folder)
        with Client() as after:
            assert_whole(after, str(disk / "run"))
        return
    with closing(StandingCluster(disk, 3, ledger)) as cluster:
        cluster.start(*range(4))
        until_step(train(cluster.client, "run", ENDLESS, save_state=5), step=CONFIRMED)
        cut_power(folder)
        cluster.nodes.clear()
        cluster.start(*range(4))
        assert_whole(cluster.client, "run")


@pytest.mark.skipif(not os.access("/dev/loop-control", os.W_OK), reason="needs loop devices")
@pytest.mark.parametrize("ledger", ["run folder", "directory", "etcd"])
def test_no_confirmed_step_or_saved_state_is_lost(tmp_path, ledger):
    require_programs("etcd", "mkfs.ext4")
    program = (
        f"import {__spec__.name} as m; m.train_through_a_power_cut(*{[str(tmp_path), ledger]})"
    )
    unshare = "unshare", "--mount", "--pid", "--mount-proc", "--kill-child"
    root = Path(__file__).parents[2]
    subprocess.run([*unshare, sys.executable, "-c", program], check=True, cwd=root)
