"""Many machines on one: a network namespace, a node, a data folder and one rank for each.

All traffic is routed through a hub, where a rule drops it silently. The caller must be the first
process of new network, mount and process namespaces, so it can reach nothing but its own.
"""

import os
import shutil
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

CLIENT = 999


def isolate():
    """Starts this program again in new namespaces. Everything in them ends when it does."""
    if os.getpid() != 1:
        flags = "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"
        os.execvp("unshare", ["unshare", *flags, sys.executable, *sys.argv])
    subprocess.run(["mount", "-t", "tmpfs", "none", "/run"], check=True)
    ip("link set lo up\n")


def address(node):
    return f"10.200.{node // 200}.{node % 200 + 2}"


def ip(commands, *options):
    subprocess.run(["ip", *options, "-batch", "-"], input=commands, text=True, check=True)


def inside(node):
    return ["nsenter", f"--net=/run/netns/m{node}"]


def send(pids, number):
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


class Machines:
    def __init__(self, folder, count, shared=False):
        """With `shared`, the ledger and the shard files are in folders that all machines see."""
        self.folder, self.count, self.file = folder, count, folder / "cluster.toml"
        self.nodes = {}
        (folder / "logs").mkdir(parents=True)
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        for node in *range(count), CLIENT:
            if Path(f"/run/netns/m{node}").exists():
                continue
            ip(
                f"netns add m{node}\nlink add v{node} type veth peer name eth0 netns m{node}\n"
                f"addr add 10.200.255.1 peer {address(node)} dev v{node}\n"
                f"link set v{node} mtu 9000 up\n"
            )
            ip(
                f"link set lo up\naddr add {address(node)} peer 10.200.255.1 dev eth0\n"
                "link set eth0 mtu 9000 up\nroute add default via 10.200.255.1\n",
                *("-netns", f"m{node}"),
            )
        hosts = ",".join(map(address, range(3)))
        options = "--listen", "0.0.0.0", "--port", "7000", "--hosts", hosts
        folders = "--ledger-folder", folder / "ledger", "--shard-folder", folder / "shards"
        options += folders if shared else ("--ledger", "etcd")
        init = "qshard", "cluster", "init", self.file, "--data-folder", folder / "data"
        subprocess.run([*init, *options], check=True)

    def start(self, node):
        command = ["qshard", "node", "--cluster", self.file, "--name", f"m{node}", "--cores", "1"]
        command += ["--advertise", address(node), "--coordinator", str(node if node < 3 else -1)]
        command += ["--rank-port", "9000", "--memory-gib", "3"]
        with (self.folder / "logs" / f"m{node}.log").open("a") as log:
            self.nodes[node] = subprocess.Popen([*inside(node), *command], stdout=log, stderr=log)

    def start_all(self):
        for node in range(self.count):
            self.start(node)
        done = self.ask("cluster", "status", "--wait-for", self.count, "--timeout", 300)
        assert done.returncode == 0, done.stderr

    def client(self, *arguments):
        return [*inside(CLIENT), "qshard", *map(str, arguments), "--cluster", self.file, "--json"]

    def ask(self, *arguments):
        return subprocess.run(self.client(*arguments), capture_output=True, text=True, timeout=900)

    def processes(self, *nodes):
        spaces, found = {Path(f"/run/netns/m{node}").stat().st_ino for node in nodes}, []
        for folder in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                if (folder / "ns/net").stat().st_ino in spaces:
                    found.append(int(folder.name))
        return found

    def ranks(self, node):
        """A rank is a fork: it has its parent's command line."""
        found = []
        for pid in self.processes(node):
            with suppress(OSError):
                parent = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1]
                ours, theirs = (Path(f"/proc/{p}/cmdline").read_bytes() for p in (pid, parent))
                found += [pid] * (ours == theirs and b"host" in ours)
        return found

    def kill(self, *nodes):
        while pids := self.processes(*nodes):
            send(pids, signal.SIGKILL)
            time.sleep(0.02)

    def wipe(self, node):
        shutil.rmtree(self.folder / "data" / f"m{node}")

    def drop(self, verb, *paths):
        """`verb` is add or del. A path is (source, target), where None is everybody."""
        ends = [[("all" if end is None else address(end)) for end in path] for path in paths]
        ip("".join(f"rule {verb} pref 9 from {one} to {other} blackhole\n" for one, other in ends))

    def links(self, node):
        """For each peer, how many connections this node's rank has with that peer's."""
        counts = {}
        for pid in self.processes(node)[:1]:
            for line in Path(f"/proc/{pid}/net/tcp").read_text().splitlines()[1:]:
                _, near, far, state = line.split()[:4]
                if state == "01" and any(9000 <= int(e[-4:], 16) < 9010 for e in (near, far)):
                    counts[far[:8]] = counts.get(far[:8], 0) + 1
        numbers = {bytes(map(int, address(n).split(".")))[::-1].hex(): n for n in range(self.count)}
        return {numbers[peer.lower()]: count for peer, count in counts.items()}
