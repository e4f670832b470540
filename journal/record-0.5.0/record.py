"""Records clients of one ledger while machines fail. `audit.py` runs it in namespaces of its own.

record.py FOLDER INPUTS LEDGER SEED FAULT_SECONDS LIMIT_SECONDS
"""

import json
import logging
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from contextlib import contextmanager, suppress
from pathlib import Path
from random import Random

import psutil

import qshard

HERE, QSHARD = Path(__file__).parent, str(Path(sys.executable).with_name("qshard"))
NODES, SLOTS, SERVER = 6, 3, 200
OWNERS = [
    ["kept", "lent"],
    ["scipy", "evolve", "lbfgs", "casscf", "start", "spsa"],
    ["loss", "green", "exact", "sweep", "adapt", "simulate"],
    ["natural", "spectrum", "imaginary", "solve", "search", "adam"],
]
LEADER_FAULTS = "kill", "pause", "cut", "deafen", "mute", "replace"
WORKER_FAULTS = *LEADER_FAULTS, "kill_rank", "pause_rank", "kill_process", "split", "end", "drain"


def shell(line, prefix=()):
    subprocess.run([*prefix, "sh", "-ec", line], check=True)


def send(number, processes):
    for process in processes:
        with suppress(psutil.Error):
            process.send_signal(number)


def family(child):
    with suppress(psutil.Error):
        if child.poll() is None:
            top = psutil.Process(child.pid)
            return [top, *top.children(recursive=True)]
    return []


def kill(*children):
    """Stop all first, so that none sees another die."""
    doomed = [process for child in children for process in family(child)]
    send(signal.SIGSTOP, doomed)
    send(signal.SIGKILL, doomed + [process for child in children for process in family(child)])
    for child in children:
        child.wait()


class Machine:
    """A network namespace on the bridge, with a link of 400 Mbit/s."""

    def __init__(self, number, coordinator=None):
        self.name, self.address, self.coordinator = f"m{number}", f"10.9.0.{number}", coordinator
        holder = subprocess.Popen(["unshare", "--net", "sleep", "7200"])
        while Path(f"/proc/{holder.pid}/ns/net").readlink() == Path("/proc/self/ns/net").readlink():
            time.sleep(0.005)
        self.prefix = "nsenter", "--target", str(holder.pid), "--net"
        shell(f"ip link add {self.name} type veth peer name wire netns {holder.pid}")
        shell(f"ip link set {self.name} master hub up")
        shell(
            f"ip link set lo up; ip addr add {self.address}/24 dev wire; ip link set wire up;"
            "ip route add default via 10.9.0.250;"
            "tc qdisc replace dev wire root tbf rate 400mbit burst 256kb latency 100ms",
            self.prefix,
        )


class Lab:
    def __init__(self, folder, inputs, ledger, seed):
        self.folder, self.inputs, self.ledger, self.dice = folder, inputs, ledger, Random(seed)
        self.is_store, self.disks = ledger in ("folder-store", "bucket"), folder / "disks"
        self.file, self.log = self.disks / "cluster.toml", (folder / "faults.log").open("a", 1)
        self.clients, self.struck, self.made, self.last = {}, Counter(), NODES, None
        self.kinds = [self.dice.sample(kinds, len(kinds)) for kinds in OWNERS]
        self.disks.mkdir()
        shell(
            "ip link set lo up; ip link add hub type bridge; ip addr add 10.9.0.250/24 dev hub;"
            "ip link set hub address 02:00:00:00:00:fa up; nft add table bridge lab;"
            "nft add chain bridge lab in '{ type filter hook prerouting priority 0; }';"
            "nft add chain bridge lab out '{ type filter hook postrouting priority 0; }'"
        )
        seats = [None] * NODES if self.is_store else [0, 1, 2] + [-1] * (NODES - 3)
        self.machines = [Machine(k + 1, seat) for k, seat in enumerate(seats)]
        hosts = ["--hosts", ",".join(own.address for own in self.machines[:3]), "--ledger", ledger]
        where = {
            "folder-store": ["--store", self.disks / "store"],
            "bucket": ["--store", "s3://audit/cluster"],
            "etcd": hosts,
            "directory": [*hosts, "--ledger-folder", self.disks / "ledger"],
        }[ledger]
        if ledger == "bucket":
            self.server = Machine(SERVER)
            (self.disks / "minio" / "audit").mkdir(parents=True)
            self.start_server()
        words = "cluster", "init", self.file, "--listen", "0.0.0.0", "--data-folder", self.disks
        subprocess.run([QSHARD, *map(str, [*words, *where])], check=True)
        for machine in self.machines:
            self.start(machine)
        qshard.cluster_status(self.file, wait_for=NODES, timeout=600)

    def note(self, what, **fields):
        self.log.write(json.dumps({"at": time.time(), "what": what, **fields}) + "\n")

    def spawn(self, name, words):
        with (self.folder / f"{name}.out").open("a") as out:
            return subprocess.Popen([*map(str, words)], stdout=out, stderr=out)

    def start_server(self):
        address = f"{self.server.address}:9000"
        words = "minio", "server", "--quiet", "--certs-dir", self.disks / "certs", "--address"
        self.server.node = self.spawn(
            "minio", [*self.server.prefix, *words, address, self.disks / "minio"]
        )
        ready = "curl", "-sfm1", "--noproxy", "*", f"http://{address}/minio/health/cluster"
        while subprocess.run(ready, check=False).returncode:
            time.sleep(0.2)

    def start(self, machine):
        words = [QSHARD, "node", "--cluster", self.file, "--name", machine.name, "--slots", SLOTS]
        words += ["--cores", SLOTS, "--memory-gib", 4, "--notice", 10]
        words += [] if self.is_store else ["--coordinator", machine.coordinator]
        machine.node = self.spawn(machine.name, [*machine.prefix, *words])

    def client(self, role, name, *rest):
        words = [sys.executable, HERE / "client.py", role, name, self.folder, self.inputs]
        self.clients[name] = self.spawn(name, [*words, self.file, *rest])
        return self.clients[name]

    def survey(self, timeout):
        box = []

        def ask():
            with suppress(qshard.QshardError):
                box.append(qshard.cluster_status(self.file))

        thread = threading.Thread(target=ask, daemon=True)
        thread.start()
        thread.join(timeout)
        return box[0] if box else None

    def await_health(self, patience):
        """A second lost disk, or a cold start, may rightly make etcd wait for its operator."""
        end = time.time() + patience
        while time.time() < end:
            members = (found := self.survey(5)) and found.ledger.members
            if found and not found.ledger.trouble and set(members.values()) == {"running"}:
                return
            time.sleep(0.3)
        self.note("unhealthy", ledger=repr(found and found.ledger))

    def aim(self):
        """Wait for a run in mid-course, of a kind that has been struck least. Return its job."""
        began, found, jobs = time.time(), None, []
        while time.time() < began + 30:
            found = self.survey(3)
            jobs = [
                job
                for job in (found.jobs if found else ())
                if job.machines and job.state == "running" and 0 < job.step != job.steps
            ]
            jobs.sort(key=lambda job: self.struck[job.run.split("-")[0]])
            if jobs and self.struck[jobs[0].run.split("-")[0]] <= (time.time() - began) // 2:
                break
            time.sleep(0.03)
        return found, jobs

    def strike(self, fault, whom):
        found, jobs = self.aim()
        named = {own.name: own for own in self.machines}
        working = [named[name] for name in (jobs[0].machines if jobs else ()) if name in named]
        leading = [
            own
            for own in self.machines
            if found
            and whom == "leader"
            and found.coordinator.pid in [p.pid for p in family(own.node)]
        ]
        self.last, self.job = found, jobs[0] if jobs else None
        machine = self.dice.choice(leading or working or self.machines)
        self.lasts = self.dice.choice([2, 4, 11] if whom != "leader" else [7, 11])
        hit = [job.run for job in jobs if whom != "worker" or machine.name in job.machines]
        self.struck.update(run.split("-")[0] for run in hit)
        whom = "worker" if whom == "leader" and not leading else whom
        self.note("fault", fault=fault, whom=whom, machine=machine.name, runs=hit)
        getattr(self, fault)(machine)
        self.note("healed")
        for own in self.machines:
            if own.node.poll() is not None:
                self.note("ended by itself", machine=own.name, code=own.node.returncode)
                self.start(own)

    def kill(self, machine):
        kill(machine.node)
        time.sleep(min(self.lasts, 4))
        self.start(machine)

    def pause(self, machine, processes=None):
        send(signal.SIGSTOP, held := processes or family(machine.node))
        time.sleep(self.lasts)
        send(signal.SIGCONT, held)

    @contextmanager
    def dropping(self, *rules):
        shell("nft '" + "; ".join(f"add rule bridge lab {rule} drop" for rule in rules) + "'")
        yield
        shell("nft flush table bridge lab")

    def unplugged(self, *machines):
        ways = "in iifname", "out oifname"
        return self.dropping(*(f"{way} {own.name}" for own in machines for way in ways))

    def cut(self, machine):
        with self.unplugged(machine):
            time.sleep(self.lasts)

    def deafen(self, machine):
        with self.dropping(f"out oifname {machine.name} ether type ip"):
            time.sleep(self.lasts)

    def mute(self, machine):
        with self.dropping(f"in iifname {machine.name} ether type ip"):
            time.sleep(self.lasts)

    def split(self, machine):
        """Cut this machine off from the other nodes, but not from clients or the store."""
        others = ", ".join(own.address for own in self.machines if own is not machine)
        ways = f"in iifname {machine.name} ip daddr", f"out oifname {machine.name} ip saddr"
        with self.dropping(*(f"{way} {{ {others} }}" for way in ways)):
            time.sleep(11)

    def ranks(self, machine):
        nodes = self.last.nodes if self.last else ()
        pids = {pid for node in nodes if node.name == machine.name for pid in node.rank_pids}
        found = [own for own in family(machine.node) if own.pid in pids]
        self.note("ranks", found=len(found))
        return found

    def kill_rank(self, machine):
        send(signal.SIGKILL, self.ranks(machine)[::2])

    def pause_rank(self, machine):
        if ranks := self.ranks(machine):
            self.pause(machine, ranks[::2])

    def kill_process(self, machine):
        children = psutil.Process(machine.node.pid).children()
        send(signal.SIGKILL, self.dice.sample(children, min(1, len(children))))

    def kill_client(self, _):
        for number in range(len(OWNERS)):
            self.note("client killed", client=f"c{number}")
            kill(self.clients[f"c{number}"])
            self.client("own_runs", f"c{number}", *self.kinds[number])

    def end(self, machine):
        machine.node.terminate()
        with suppress(subprocess.TimeoutExpired):
            machine.node.wait(15)
        kill(machine.node)
        self.start(machine)

    def drain(self, machine):
        """Both commands may give up while no node leads. The lift is repeated until one does."""
        with suppress(qshard.QshardError):
            qshard.cluster_drain(machine.name, self.file, timeout=8)
        while True:
            with suppress(qshard.QshardError):
                return qshard.cluster_lift(machine.name, self.file)
            time.sleep(1)

    def replace(self, *machines):
        """Machines vanish with their disks. In a store, the new ones have other addresses."""
        with self.unplugged(*machines):
            kill(*(own.node for own in machines))
            for own in machines:
                shutil.rmtree(self.disks / own.name)
                if self.is_store:
                    shell(f"ip link delete {own.name}")
            time.sleep(2)
        for own in machines:
            if self.is_store:
                self.made += 1
                self.machines.remove(own)
                self.machines.append(own := Machine(self.made))
            self.start(own)
        if self.ledger == "etcd":
            time.sleep(3)
            self.await_health(90)

    def restart_all(self, _):
        with self.unplugged(*self.machines):
            kill(*(own.node for own in self.machines))
        for own in self.dice.sample(self.machines, NODES):
            self.start(own)
            time.sleep(self.dice.uniform(0, 0.5))

    def lose_all(self, _=None):
        """For etcd, that is all machines but its members."""
        self.replace(*self.machines[3 * (self.ledger == "etcd") :])

    def kill_server(self, _):
        kill(self.server.node)
        time.sleep(self.lasts)
        self.start_server()

    def pause_server(self, _):
        self.pause(self.server)

    def cut_server(self, _):
        self.cut(self.server)

    def deck(self):
        """Every third fault is of a leader, and the losses of all machines come early."""
        leaders = [(fault, "leader") for fault in (*LEADER_FAULTS, "split")]
        others = [(fault, "worker") for fault in WORKER_FAULTS]
        whole = ["restart_all", "lose_all", "kill_client"]
        whole += ["kill_server", "pause_server", "cut_server"] * (self.ledger == "bucket")
        piles = [self.dice.sample(own, len(own)) for own in (others, leaders, whole)]
        while any(piles):
            for number in 0, 1, 0, 2:
                if piles[number]:
                    card = piles[number].pop()
                    yield (card, "all") if number == 2 else card

    def await_nodes(self, deadline):
        """Wait until the leader knows every living node, and no dead one."""
        found = None
        while time.time() < deadline:
            living = {own.pid for machine in self.machines for own in family(machine.node)}
            pids = [node.pid for node in found.nodes] if (found := self.survey(5)) else []
            if len(pids) == NODES and living >= set(pids):
                return
            time.sleep(0.3)
        self.note("unhealthy", nodes=repr(found))

    def review(self, name, deadline):
        """Only files on the nodes' own disks may need a repair."""
        self.client("review", name, *["repair"] * (not self.is_store))
        self.await_clients(deadline)

    def await_clients(self, deadline):
        for name, child in self.clients.items():
            with suppress(subprocess.TimeoutExpired):
                child.wait(max(0.1, deadline - time.time()))
            if child.returncode != 0:
                self.note("client failed", client=name, code=child.returncode)
                kill(child)
        self.clients.clear()


def record(folder, inputs, ledger, seed, seconds, limit):
    deadline = time.time() + limit
    lab = Lab(folder, inputs, ledger, f"{ledger}{seed}")
    lab.client("ground", "ground")
    lab.await_clients(deadline)
    for number, kinds in enumerate(lab.kinds):
        lab.client("own_runs", f"c{number}", *kinds)
    for role, name in ("churn", "churn"), ("look", "look0"), ("look", "look1"):
        lab.client(role, name)
    lab.note("began", ledger=ledger, seed=seed)
    until, cards = time.time() + seconds, []
    while time.time() < until:
        time.sleep(lab.dice.uniform(1, 4))
        cards = cards or list(lab.deck())
        lab.strike(*cards.pop(0))
    (folder / "calm").touch()
    lab.note("calm")
    lab.await_clients(deadline)
    lab.await_nodes(deadline)
    lab.review("before", deadline)
    lost = list(lab.machines) if lab.is_store else [lab.dice.choice(lab.machines)]
    lab.note("fault", fault="last loss", whom="all", machine=None if lab.is_store else lost[0].name)
    lab.replace(*lost)
    lab.note("healed")
    lab.review("after", deadline)
    if not lab.is_store:
        lab.await_nodes(deadline)
        lab.review("settled", deadline)
    lab.note("ended")
    kill(*(own.node for own in lab.machines))


if __name__ == "__main__":
    logging.getLogger("qshard").addHandler(logging.NullHandler())
    assert len(Path("/proc/self/net/route").read_text().splitlines()) <= 1, "use audit.py"
    record(Path(sys.argv[1]), Path(sys.argv[2]), sys.argv[3], *map(int, sys.argv[4:]))
    os._exit(0)  # A survey's thread may still wait.
