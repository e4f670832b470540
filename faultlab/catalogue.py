"""Every trial by name."""

from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Literal, TypeAlias

from faultlab.record import Entry
from faultlab.rig.cluster import Setup
from faultlab.rig.lab import Lab
from faultlab.trials import endurance, files, guards, restarts, scripts, soak, timings
from qshard.wire.cluster_file import Timeouts

Trial: TypeAlias = Callable[[Lab], None]

_LEDGERS: tuple[Literal["directory", "etcd"], ...] = ("directory", "etcd")
_TRANSPORTS = ("auto", "tcp")
_DEFAULTS = Timeouts()
_PLACES = {
    "local": None,
    "directory": Setup("directory", timeouts=_DEFAULTS),
    "etcd": Setup("etcd", timeouts=_DEFAULTS),
}


def soak_setup(ledger: Literal["directory", "etcd"]) -> Setup:
    """With etcd nothing is shared, and disks are lost. With a directory the disk fills up."""
    return Setup(ledger, nodes=4, small_disk=ledger == "directory")


def _scripts() -> dict[str, Trial]:
    found: dict[str, Trial] = {}
    for transport in _TRANSPORTS:
        for group, faults in scripts.ON_A_CLUSTER.items():
            for ledger in _LEDGERS[group == "etcd" :]:
                setup = Setup(ledger, small_disk=group not in ("disks", "etcd"))
                found[f"script/{group}/{ledger}/{transport}"] = partial(
                    scripts.on_a_cluster, faults=faults, setup=setup, transport=transport
                )
        for group, faults in scripts.ON_ONE_MACHINE.items():
            found[f"script/{group}/local/{transport}"] = partial(
                scripts.on_one_machine, faults=faults, transport=transport
            )
    found["script/ranks/local/in-place"] = partial(
        scripts.on_one_machine, faults=scripts.IN_SWAPS, workload="wide"
    )
    return found


SHORT: dict[str, Trial] = {
    **{
        f"soak/{ledger}": partial(soak.soak, setup=soak_setup(ledger), faults=25, seed=0, steps=60)
        for ledger in _LEDGERS
    },
    **_scripts(),
    **{
        f"restart/{name}": partial(restarts.at_random_moments, workload=name)
        for name in ("ladder", "complex", "conserving")
    },
    "restart/line-search": partial(restarts.in_line_searches, workload="complex"),
    **{
        f"two-commands/{point}": partial(restarts.two_commands, point=point)
        for point in ("commit.before", "ledger.placing")
    },
    "files/shards/local": files.damaged_shards,
    "files/shards/etcd": partial(files.damaged_shards, setup=Setup("etcd", small_disk=False)),
    "files/ledger": files.damaged_ledger,
    "files/changed-inputs": files.changed_inputs,
    "guard/too-few-ranks": guards.too_few_ranks,
    "guard/strangers": guards.strangers,
    "guard/interruptions": guards.interruptions,
}
"""The default tests. None of them judges by speed."""

LONG: dict[str, Trial] = {
    **{f"endure/{name}": partial(endurance.endure, setup=each) for name, each in _PLACES.items()},
    **{f"recovery/{name}": partial(timings.recovery, setup=each) for name, each in _PLACES.items()},
    "crowd/local": timings.crowd,
    "crowd/etcd": partial(timings.crowd, setup=Setup("etcd", 4, 64, _DEFAULTS)),
}


def run_trial(trial: Trial, folder: Path) -> list[Entry]:
    """The folder keeps the record and the nodes' logs."""
    with Lab(folder) as lab:
        trial(lab)
    return lab.recorder.entries
