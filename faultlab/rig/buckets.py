"""A bucket that every machine of a sandbox reaches."""

import signal
import subprocess
import sys

import psutil

from faultlab.rig.lab import DEADLINE_S, Lab
from faultlab.rig.s3 import BUCKET, MISHAPS, environment_for, server_command
from faultlab.rig.sandbox import send

_HOST, _SERVER_PORT, _PROXY_PORT = "10.0.0.1", 9000, 9001
_PROBE = (
    "from qshard.storage.store.opening import open_bucket; "
    f"open_bucket('s3://{BUCKET}', 60).listing('probe')"
)


class BucketServer:
    """MinIO on the hub. If it `is_flaky`, all requests pass a proxy that mistreats some."""

    url = f"s3://{BUCKET}/cluster"

    def __init__(self, lab: Lab, is_flaky: bool) -> None:
        self._lab, self._is_flaky = lab, is_flaky
        self._processes: list[psutil.Popen] = []
        lab.sandbox.shell(f"ip address add {_HOST}/32 dev lo")
        lab.sandbox.environment |= environment_for(_SERVER_PORT, _HOST)
        self._start("minio", *server_command(lab.folder / "minio", f"{_HOST}:{_SERVER_PORT}"))
        if is_flaky:
            proxy = sys.executable, "-m", "faultlab.rig.s3", _HOST, _PROXY_PORT, _SERVER_PORT
            self._start("proxy", list(map(str, proxy)), {})
        self._await_answer()

    def turn_flaky(self) -> None:
        """Send the requests of all later processes through the proxy, if there is one."""
        if self._is_flaky:
            self._lab.sandbox.environment |= environment_for(_PROXY_PORT, _HOST)
            self._await_answer()

    def shut_down(self) -> None:
        send(signal.SIGKILL, self._processes)
        psutil.wait_procs(self._processes, DEADLINE_S)
        if self._is_flaky:
            lines = (self._lab.folder / "proxy.log").read_text().splitlines()
            met = {line.partition(":")[0] for line in lines if ": PUT" in line}
            self._lab.observe(10, f"writes have met every mishap ({met})", met >= set(MISHAPS))

    def _start(self, name: str, command: list[str], variables: dict[str, str]) -> None:
        with (self._lab.folder / f"{name}.log").open("ab") as log:
            spawn = self._lab.sandbox.spawn
            self._processes.append(spawn(command, env=variables, stdout=log, stderr=log))

    def _await_answer(self) -> None:
        def answers() -> bool:
            probe = [sys.executable, "-c", _PROBE]
            return not self._lab.sandbox.spawn(probe, stderr=subprocess.DEVNULL).wait(DEADLINE_S)

        self._lab.wait_until("the bucket answers", answers)
