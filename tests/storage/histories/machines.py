"""Machines that each run a real supervisor and etcd, in a process and a network of their own.

They must be made inside `call_in_namespaces`, whose own network routes between them.
"""

import ctypes
import multiprocessing
import os
import shutil
import signal
import subprocess
import tempfile
import time
from contextlib import suppress

import psutil

from qshard import faults
from qshard.cluster.etcd.member import EtcdMember
from qshard.storage.disk import file_stamp
from qshard.storage.etcd.access import own_client
from qshard.wire.cluster_file import ClusterFile, Coordinator, OwnEtcd, Timeouts
from tests.storage.histories.delays import delay_requests
from tests.storage.histories.weakenings import WEAKENINGS
from tests.support.etcd import eventually

PROCESSES = multiprocessing.get_context("forkserver")
PROCESSES.set_forkserver_preload([__name__])


def host_of(number):
    return f"10.9.{number}.2"


def cluster_file(members, **timeouts):
    return ClusterFile(
        secret="5" * 64,
        listen="0.0.0.0",
        data_folder="unused",
        coordinators=tuple(
            Coordinator(host_of(number), 7000, 7001, 7002, 7003) for number in members
        ),
        ledger=OwnEtcd(needs_permit=False),
        timeouts=Timeouts(regroup_s=5, **timeouts),
    )


def ip(*commands, namespace=()):
    text = "\n".join(commands)
    subprocess.run(["ip", *namespace, "-batch", "-"], input=text, text=True, check=True)


def say(text):
    print(f"{time.monotonic() % 1000:7.2f} {text}", flush=True)


class Network:
    def __init__(self, size):
        script = "mount -t tmpfs none /run && echo 1 > /proc/sys/net/ipv4/ip_forward"
        subprocess.run(["sh", "-c", script], check=True)
        self.size, self.side, self._rules = size, (), []
        for number in range(size):
            ip(
                f"netns add m{number}",
                f"link add to{number} type veth peer name wire netns m{number}",
                f"address add 10.9.{number}.1/24 dev to{number}",
                f"link set to{number} up",
            )
            ip(
                f"address add {host_of(number)}/24 dev wire",
                "link set wire up",
                "link set lo up",
                f"route add default via 10.9.{number}.1",
                namespace=("-netns", f"m{number}"),
            )

    def partition(self, side):
        """Drop all packets between these machines and the others. Clients still reach all."""
        ip(*(f"rule delete {rule}" for rule in self._rules))
        self.side = tuple(side)
        self._rules = [
            f"from {host_of(source)} to {host_of(target)} blackhole"
            for source in range(self.size)
            for target in range(self.size)
            if (source in side) != (target in side)
        ]
        ip(*(f"rule add {rule}" for rule in self._rules))


class Machine:
    def __init__(self, number, folder, members, weakening):
        self.number, self.folder, self._weakening = number, folder / f"m{number}/etcd", weakening
        self.members = members
        """The machines that its cluster file lists."""
        self.held = frozenset()
        """For the judge: all that its member was seen to serve. It goes back with the disk."""
        self.is_delayed = False
        """Whether the requests of its supervisor are delayed, from its next start on."""
        self._process = None
        self.client = own_client(cluster_file([number], ledger_s=2))
        """Asks this machine's member alone."""

    @property
    def is_running(self):
        process = self._process  # Another thread may be killing it.
        return bool(process) and psutil.pid_exists(process.pid)

    def start(self, fatal_point=None):
        """Start its supervisor, which is killed if it reaches the named fault point."""
        if not self.is_running and self.number in self.members:
            self.kill()
            armed = self.folder.with_name("faults")
            if fatal_point:
                faults.arm(armed, fatal_point, "kill")
            arguments = (
                self.number,
                self.members,
                self.folder,
                armed,
                self._weakening,
                self.is_delayed,
            )
            self._process = PROCESSES.Process(target=supervise, args=arguments, daemon=True)
            self._process.start()

    def disarm(self):
        shutil.rmtree(self.folder.with_name("faults"), ignore_errors=True)

    def kill(self):
        if self._process:
            self._process.kill()
            self._process.join()
            eventually(lambda: not self._signal(signal.SIGKILL))
        self._process = None
        self.disarm()
        self.client._drop_idle(0)

    def snapshot(self, place):
        """Copy the disk at one instant, with the cluster file. Returns what `roll_back` needs."""
        self.folder.mkdir(parents=True, exist_ok=True)
        eventually(lambda: self._signal(signal.SIGSTOP) <= {psutil.STATUS_STOPPED})
        copy(self.folder, place)
        self._signal(signal.SIGCONT)
        return place, self.members, self.held

    def roll_back(self, snapshot, looks_original):
        """A disk that goes back below the file system shows no sign of that."""
        self.empty()
        place, self.members, self.held = snapshot
        copy(place, self.folder)
        if looks_original and (anchor := self.folder / "anchor").exists():
            anchor.with_suffix(".stamp").write_text(f"{file_stamp(anchor)}\n")

    def empty(self):
        self.kill()
        shutil.rmtree(self.folder, ignore_errors=True)
        self.held = frozenset()

    def _signal(self, number):
        """Signal the supervisor's process group, and return the states of its living processes."""
        states = set()
        for process in psutil.process_iter() if self._process else ():
            with suppress(psutil.NoSuchProcess, ProcessLookupError):
                if os.getpgid(process.pid) == self._process.pid:
                    process.send_signal(number)
                    states.add(process.status())
        return states - {psutil.STATUS_ZOMBIE}


def copy(source, target):
    subprocess.run(["cp", "-a", "--sparse=always", source, target], check=True)


def supervise(number, members, folder, armed, weakening, is_delayed):
    os.setpgrp()
    subprocess._USE_VFORK = False  # The parent of a stopped `vfork` never stops for a snapshot.
    assert ctypes.CDLL(None).setns(os.open(f"/run/netns/m{number}", os.O_RDONLY), 0) == 0
    faults._folder, tempfile.tempdir = str(armed), str(folder.parents[1])
    if weakening:
        WEAKENINGS[weakening]()
    if is_delayed:
        delay_requests()
    file, index = cluster_file(members), members.index(number)
    EtcdMember(file, index, folder, lambda news: say(f"    m{number}: {news}")).start()
    while True:
        signal.pause()
