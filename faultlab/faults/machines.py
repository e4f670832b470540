"""Faults of whole machines of a standing cluster. Each returns with the cluster whole again."""

import mmap
import re
import shutil
import signal
from collections.abc import Callable
from functools import partial

from faultlab.faults.scene import Fault, Scene
from faultlab.rig.sandbox import runs, send
from qshard.storage.envelope import FORMAT_VERSION

_ENVELOPE = b"qshard" + FORMAT_VERSION.to_bytes(2, "big")
_INSIDE_ITS_BODY = 50


def working_machine(scene: Scene) -> str:
    return str(scene.rng.choice(scene.lab.wait_until("ranks run", scene.ranks))["host"])


def leading_machine(scene: Scene) -> str:
    return scene.cluster.leader()


def _lose(choose: Callable[[Scene], str], scene: Scene, with_disk: bool = False) -> None:
    """The others must go on without it."""
    cluster, name = scene.cluster, choose(scene)
    cluster.kill(name)
    if with_disk:
        shutil.rmtree(cluster.folder_of(name))
    scene.lab.await_steps()
    cluster.start(name)
    cluster.await_health()


def _return_with_old_disk(scene: Scene) -> None:
    cluster, name = scene.cluster, scene.cluster.leader()
    folder, copy = cluster.folder_of(name), scene.lab.folder / "old-disk"
    cluster.kill(name)
    scene.lab.sandbox.shell('cp --archive --sparse=always "$1" "$2"', folder, copy)
    cluster.start(name)
    cluster.await_health()
    scene.lab.await_steps()
    cluster.kill(name)
    shutil.rmtree(folder)
    copy.rename(folder)
    cluster.start(name)
    cluster.await_health()


def _freeze_in_a_swap(scene: Scene) -> bool:
    """Its agent cannot kill the rank, which wakes halfway through a swap of a past epoch."""
    sandbox = scene.lab.sandbox
    rank = scene.trip("remap.halfway", "pause")
    if not (rank and (name := sandbox.machine_of(rank.pid))):
        return False
    send(signal.SIGSTOP, frozen := sandbox.processes(name))
    scene.lab.await_steps()
    send(signal.SIGCONT, [rank, *frozen])
    scene.cluster.await_health()
    return True


def _freeze(choose: Callable[[Scene], str], scene: Scene) -> None:
    """Wherever its processes happen to be, and until the others have given it up."""
    send(signal.SIGSTOP, frozen := scene.lab.sandbox.processes(choose(scene)))
    scene.lab.sleep(scene.cluster.setup.timeouts.silence_s)
    scene.lab.await_steps()
    send(signal.SIGCONT, frozen)
    scene.cluster.await_health()


def _cut_power(scene: Scene, lose_a_disk: bool = False) -> None:
    cluster = scene.cluster
    leader = cluster.leader()
    send(
        signal.SIGSTOP,
        [each for name in cluster.names for each in scene.lab.sandbox.processes(name)],
    )
    cluster.kill(*cluster.names)
    if lose_a_disk:
        shutil.rmtree(cluster.folder_of(leader))
    cluster.start(*scene.rng.sample(cluster.names, len(cluster.names)))
    cluster.await_health()


def _kill_etcd(scene: Scene) -> bool:
    processes = scene.lab.sandbox.processes(scene.rng.choice(scene.cluster.coordinators))
    members = [each for each in processes if runs(each, "etcd")]
    killed = send(signal.SIGKILL, members)
    scene.cluster.await_health()
    return bool(killed)


def _flip_bits_in_etcd(files: str, scene: Scene) -> None:
    """One bit in each copy of an entry or object, on one disk. Then the leader is replaced."""
    cluster, flipped = scene.cluster, 0
    cluster.kill(name := cluster.coordinators[0])
    for path in cluster.folder_of(name).glob(files):
        with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as data:
            for start in [found.start() for found in re.finditer(_ENVELOPE, data)]:
                data[start + _INSIDE_ITS_BODY] ^= 1
                flipped += 1
    scene.lab.observe(10, f"{files} on {name} held something to damage", flipped)
    cluster.start(name)
    cluster.await_health()
    for _ in cluster.coordinators:
        scene.trip("commit.after", "kill")
        scene.lab.await_steps()


LOSSES = (
    Fault("lose-machine", partial(_lose, working_machine)),
    Fault("lose-leader", partial(_lose, leading_machine), hits_leader=True),
    Fault("freeze-machine-in-swap", _freeze_in_a_swap),
    Fault("power-cut", _cut_power),
)

FREEZES = (
    Fault("freeze-machine", partial(_freeze, working_machine)),
    Fault("freeze-leader", partial(_freeze, leading_machine), hits_leader=True),
)

DISKS = (
    Fault("empty-disk", partial(_lose, leading_machine, with_disk=True), hits_leader=True),
    Fault("old-disk", _return_with_old_disk, hits_leader=True),
    Fault("power-cut-and-empty-disk", partial(_cut_power, lose_a_disk=True)),
)

KILL_ETCD = Fault("kill-etcd", _kill_etcd, aborts=False)

ETCD_FILES = (
    Fault("flip-bits-in-etcd-log", partial(_flip_bits_in_etcd, "etcd/**/*.wal"), hits_leader=True),
    Fault(
        "flip-bits-in-etcd-database",
        partial(_flip_bits_in_etcd, "etcd/**/snap/db"),
        hits_leader=True,
    ),
)
