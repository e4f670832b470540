"""The etcd program: finding it, and running it with its output kept."""

import json
import os
import re
import shutil
import subprocess
import sys
import threading
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from qshard.errors import InputError
from qshard.permissions import private_opener, write_private

FULL_DISK = re.compile("no space left on device|disk quota exceeded", re.IGNORECASE)

_OLDEST_READER = (3, 4)
_FIRST_SOUND_PATCH = {(3, 4): 22, (3, 5): 6, (3, 6): 0, (3, 7): 0}
"""Of each release that can be a member. These are the least that etcd's makers recommend."""
_HOW_TO_INSTALL = (
    "Install etcd 3.4 from 3.4.22, 3.5 from 3.5.6, 3.6 or 3.7 on each coordinator's machine: apt "
    "install etcd-server, or without root: conda install --channel conda-forge 'etcd=3.5'"
)
_VERSION_S = 60.0
_LONGEST_ERROR = 400
_FATAL = re.compile(r'^panic|^fatal|^flag provided|^invalid |"level":"(fatal|panic)"')

_DIE_WITH_PARENT = """
import ctypes, os, signal, sys
ctypes.CDLL(None).prctl(1, signal.SIGKILL)  # PR_SET_PDEATHSIG
if os.getppid() == int(sys.argv[1]):
    os.execv(sys.argv[2], sys.argv[2:])
"""


class EtcdProgram(NamedTuple):
    """An installed etcd, with its major, minor and patch version."""

    path: str
    version: tuple[int, int, int]


def find_member_etcd() -> EtcdProgram:
    """Find etcd, and refuse a release that cannot be trusted with a ledger."""
    path, (major, minor, patch) = program = find_etcd()
    if (major, minor) not in _FIRST_SOUND_PATCH:
        flaw = "too new: qshard knows neither its options nor its files"
    elif patch < _FIRST_SOUND_PATCH[major, minor]:
        flaw = "too old: a crash can leave such a release's database at odds with its log"
    else:
        return program
    raise InputError(f"{path} is etcd {major}.{minor}.{patch}, which is {flaw}. {_HOW_TO_INSTALL}")


def find_etcd() -> EtcdProgram:
    """Find an etcd that can at least read the files of a stopped member."""
    if not (path := shutil.which("etcd")):
        raise InputError(
            f"this cluster keeps its ledger in etcd, which is not on the PATH. {_HOW_TO_INSTALL}"
        )
    try:
        said = subprocess.run(
            [path, "--version"],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            env=_environment(),
            timeout=_VERSION_S,
            check=False,
        ).stdout.decode(errors="replace")
    except (OSError, subprocess.TimeoutExpired) as error:
        said = str(error)
    if not (found := re.search(r"etcd Version: ((\d+)\.(\d+)\.(\d+)\S*)", said)):
        raise InputError(f"{path} does not run: {said[:_LONGEST_ERROR].strip()}. {_HOW_TO_INSTALL}")
    if (version := (int(found[2]), int(found[3]), int(found[4]))) < _OLDEST_READER:
        raise InputError(f"{path} is etcd {found[1]}, which is too old. {_HOW_TO_INSTALL}")
    return EtcdProgram(path, version)


class EtcdProcess(subprocess.Popen[bytes]):
    """A running etcd. It dies with the thread that starts it.

    Its errors go to `log_path`. The last is also kept here, since the disk may be full.
    """

    def __init__(self, program: EtcdProgram, flags: Mapping[str, object], log_path: Path) -> None:
        command = [program.path, *(f"--{name}={value}" for name, value in flags.items())]
        super().__init__(
            [sys.executable, "-I", "-S", "-c", _DIE_WITH_PARENT, str(os.getpid()), *command],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            env=_environment(),
        )
        self._fatal_line = self._last_line = ""
        self._reader = threading.Thread(target=self._read, args=(log_path,), daemon=True)
        try:
            self._reader.start()
        except RuntimeError:
            with self:
                self.kill()
            raise

    def last_error(self) -> str:
        """Say in etcd's own words why it has exited."""
        self._reader.join(1.0)
        line = self._fatal_line or self._last_line
        with suppress(ValueError, KeyError, TypeError):
            record = json.loads(line)
            line = record["msg"] + (f": {record['error']}" if "error" in record else "")
        return line[:_LONGEST_ERROR]

    def _read(self, log_path: Path) -> None:
        assert self.stdout
        with suppress(OSError):
            write_private(log_path, b"")
        with self.stdout:
            for raw in self.stdout:
                if line := raw.decode(errors="replace").strip():
                    self._last_line = line
                if not self._fatal_line and _FATAL.search(line):
                    self._fatal_line = line
                if not line.startswith('{"level":"warn"'):
                    with suppress(OSError), open(log_path, "ab", opener=private_opener) as log:
                        log.write(raw)


def _environment() -> dict[str, str]:
    """etcd would obey ETCD_* and proxy variables."""
    return {"GOMAXPROCS": "4", "LD_LIBRARY_PATH": os.environ.get("LD_LIBRARY_PATH", "")}
