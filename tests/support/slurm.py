"""A private SLURM on loopback: one controller, and several nodes on this machine."""

import getpass
import os
import signal
import socket
import subprocess
import time
from contextlib import ExitStack, suppress

import psutil

from tests.support.etcd import free_ports


def wait_until(condition, timeout_s=300):
    """SLURM can only be polled."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        assert time.monotonic() < deadline, "timed out"
        time.sleep(0.25)
    return value


class Slurm(ExitStack):
    def __init__(self, folder, nodes):
        super().__init__()
        self.folder, self.names = folder, [f"n{k}" for k in range(nodes)]
        self.environment = os.environ | {"SLURM_CONF": str(folder / "slurm.conf")}
        self._slurmds = {}

    def start(self):
        folder = self.folder
        (folder / "slurm.conf").write_text(self._configuration())
        (folder / "munge.key").write_bytes(os.urandom(128))
        (folder / "munge.key").chmod(0o600)
        files = (f"--{kind}-file={folder}/munge.{kind}" for kind in ("key", "pid", "seed", "log"))
        self._daemon("munged", "--foreground", "--force", f"--socket={folder}/munge", *files)
        wait_until((folder / "munge").exists)
        self._daemon("slurmctld", "-D")
        for name in self.names:
            self._slurmds[name] = self._daemon("slurmd", "-D", "-N", name)
        self.callback(self._cancel_jobs)
        wait_until(lambda: self.run("sinfo", "-hN", "-o%t").split() == ["idle"] * len(self.names))

    def run(self, *command, **options):
        options.setdefault("env", self.environment)
        arguments = [*map(str, command)]
        return subprocess.run(
            arguments, capture_output=True, text=True, timeout=60, **options
        ).stdout

    def job(self, number):
        words = self.run("scontrol", "show", "job", number).split()
        return dict(word.split("=", 1) for word in words if "=" in word)

    def cut_power(self, name):
        """Everything on the node dies at once, so that nothing can report on anything else."""
        marks = {"SLURM_CONF": self.environment["SLURM_CONF"], "SLURMD_NODENAME": name}
        doomed = {self._slurmds[name]}
        for process in psutil.process_iter(["environ"]):
            if marks.items() <= (process.info["environ"] or {}).items():
                with suppress(psutil.NoSuchProcess):
                    doomed |= {process, *(p for p in process.parents() if p.name() == "slurmstepd")}
        # Children first, since the kernel wakes stopped processes whose parent has died.
        youngest_first = sorted(doomed, key=lambda p: (p.create_time(), p.pid), reverse=True)
        for number in signal.SIGSTOP, signal.SIGKILL:
            for process in youngest_first:
                with suppress(psutil.NoSuchProcess):
                    process.send_signal(number)
        self.run("scontrol", "update", f"NodeName={name}", "State=DOWN", "Reason=test")

    def _cancel_jobs(self):
        self.run("scancel", "--me")
        wait_until(lambda: not self.run("squeue", "-h"), 90)

    def _daemon(self, *command):
        log = self.enter_context((self.folder / f"{command[0]}.out").open("ab"))
        process = self.enter_context(
            psutil.Popen(command, env=self.environment, stdout=log, stderr=log)
        )
        self.callback(_end, process)
        return process

    def _configuration(self):
        folder, host, user = self.folder, socket.gethostname(), getpass.getuser()
        controller, *ports = free_ports(1 + len(self.names))
        nodes = (
            f"NodeName={name} NodeHostname={host} NodeAddr=127.0.0.1 Port={port} CPUs=1"
            for name, port in zip(self.names, ports, strict=True)
        )
        settings = f"""
            ClusterName=test SlurmctldHost={host}(127.0.0.1) SlurmctldPort={controller}
            SlurmUser={user} SlurmdUser={user} AuthInfo=socket={folder}/munge,cred_expire=10
            CommunicationParameters=NoCtldInAddrAny,NoInAddrAny MailProg=/bin/true
            StateSaveLocation={folder}/state SlurmdSpoolDir={folder}/spool-%n
            SlurmctldPidFile={folder}/controller.pid SlurmdPidFile={folder}/%n.pid
            ProctrackType=proctrack/linuxproc TaskPlugin=task/none MpiDefault=none
            SlurmdParameters=config_overrides SchedulerParameters=sched_interval=2 ReturnToService=0
        """.split()
        return "\n".join([*settings, *nodes, "PartitionName=all Nodes=ALL Default=YES", ""])


def _end(process):
    with suppress(psutil.NoSuchProcess):
        process.terminate()
