"""Every trial by name."""

from collections.abc import Callable
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Literal, TypeAlias, get_args

from faultlab.faults import lasting, machines, network, processes
from faultlab.faults.scene import Fault
from faultlab.record import Entry
from faultlab.rig.cluster import LedgerKind, Setup
from faultlab.rig.lab import Lab
from faultlab.rig.workloads import ELECTRON_WORKLOADS, Storage
from faultlab.trials import (
    checkpoints,
    endurance,
    files,
    growing,
    guards,
    handovers,
    lending,
    long_steps,
    orbitals,
    restarts,
    scripts,
    searches,
    sector_exchanges,
    sharing,
    slow_machines,
    soak,
    stores,
    tapered,
    timings,
    tours,
)
from qshard.wire.cluster_file import Timeouts

Trial: TypeAlias = Callable[[Lab], None]

_LEDGERS: tuple[Literal["directory", "etcd"], ...] = ("directory", "etcd")
_STORES: tuple[LedgerKind, ...] = ("store", "bucket")
_TRANSPORTS = ("auto", "tcp")
_DEFAULTS = Timeouts()
_PLACES = {
    "local": None,
    "directory": Setup("directory", timeouts=_DEFAULTS),
    "etcd": Setup("etcd", timeouts=_DEFAULTS),
}


def soak_setup(ledger: LedgerKind) -> Setup:
    """With etcd or a bucket, disks are lost. A shared folder's disk fills up."""
    return Setup(ledger, nodes=4, small_disk="shared" if ledger in ("directory", "store") else None)


def sharing_setup(ledger: LedgerKind) -> Setup:
    """A node has the memory for two jobs, and the slots for three."""
    return replace(soak_setup(ledger), slots=3, memory_gib=0.75)


def _scripts() -> dict[str, Trial]:
    found: dict[str, Trial] = {}

    def add(name: str, faults: tuple[Fault, ...], setup: Setup, transport: str = "auto") -> None:
        found[f"script/{name}/{setup.ledger}/{transport}"] = partial(
            scripts.on_a_cluster, faults=faults, setup=setup, transport=transport
        )

    for transport in _TRANSPORTS:
        for group, faults in scripts.ON_A_CLUSTER.items():
            for ledger in _LEDGERS:
                add(group, faults, Setup(ledger), transport)
        for group, faults in scripts.ON_ONE_MACHINE.items():
            found[f"script/{group}/local/{transport}"] = partial(
                scripts.on_one_machine, faults=faults, transport=transport
            )
        for group, (workload, faults) in sector_exchanges.SCRIPTS.items():
            found[f"script/{group}/local/{transport}"] = partial(
                sector_exchanges.on_a_sector, faults=faults, transport=transport, workload=workload
            )
        found[f"script/streams/local/{transport}"] = partial(
            scripts.in_streams, faults=processes.IN_STREAMS, transport=transport
        )
    for ledger in _LEDGERS:
        add("disks", machines.DISKS, Setup(ledger, small_disk=None))
    add("etcd", (machines.KILL_ETCD, *machines.ETCD_FILES), Setup("etcd", small_disk=None))
    add("bad-machines", lasting.BAD_MACHINES, Setup())
    add("bad-links", (network.LASTING_CUT,) * 3, Setup(), "tcp")
    add("full-node", (lasting.FULL_NODE,), Setup("etcd", small_disk="n0"))
    add("full-ledger", (lasting.FULL_LEDGER,), Setup())
    found["script/ranks/local/in-place"] = partial(
        scripts.on_one_machine, faults=scripts.IN_SWAPS, workload="wide"
    )
    found["script/drops/local/tcp"] = partial(
        scripts.on_one_machine, faults=processes.IN_DROPS, transport="tcp", workload="wide"
    )
    found["script/tour/local/tcp"] = partial(tours.on_a_molecule, faults=tours.IN_A_TOUR)
    found["script/frames/local/tcp"] = partial(
        scripts.on_one_machine,
        faults=scripts.BETWEEN_FRAMES,
        transport="tcp",
        workload="frames",
        disk_mib=128,
    )
    found["script/rotated-vector/local/tcp"] = partial(
        scripts.on_one_machine,
        faults=scripts.BETWEEN_FRAMES,
        transport="tcp",
        workload="rotated",
        disk_mib=512,
    )
    found["script/rotated-sector/local/tcp"] = partial(
        scripts.on_one_machine,
        faults=(*scripts.BETWEEN_FRAMES, *processes.IN_STREAMS),
        transport="tcp",
        workload="rotated",
    )
    found["script/rotated-sector/even/tcp"] = partial(
        tours.with_even_storage, faults=(*scripts.BETWEEN_FRAMES, *processes.IN_STREAMS)
    )
    for workload in "late-terms", "shared-angles":
        found[f"script/spin-swap/{workload}/tcp"] = partial(
            scripts.in_small_pieces, faults=sector_exchanges.IN_THE_ADJOINT, workload=workload
        )
    found["script/overlap/local/tcp"] = partial(
        scripts.in_small_pieces, faults=processes.IN_OVERLAPS
    )
    for workload, transport in zip(ELECTRON_WORKLOADS, _TRANSPORTS, strict=True):
        found[f"script/{workload}/local/{transport}"] = partial(
            scripts.on_one_machine,
            faults=scripts.ON_ONE_MACHINE["ranks"],
            transport=transport,
            workload=workload,
        )
    found["script/sector-electrons/etcd/tcp"] = partial(
        scripts.on_a_cluster,
        faults=(*scripts.IN_SWAPS, *machines.LOSSES),
        setup=Setup("etcd"),
        transport="tcp",
        workload="sector-electrons",
    )
    on_parities = partial(tapered.on_a_tapered_vector, workload="parities")
    found["script/tapered/local/auto"] = partial(
        on_parities, trial=scripts.on_one_machine, faults=scripts.ON_ONE_MACHINE["ranks"]
    )
    found["script/tapered/etcd/tcp"] = partial(
        on_parities,
        trial=scripts.on_a_cluster,
        faults=(*scripts.IN_SWAPS, *machines.LOSSES),
        setup=Setup("etcd"),
        transport="tcp",
    )
    return found


def _outliving(ledger: LedgerKind) -> dict[str, Trial]:
    """With the default timeouts, and a limit on the time without a commit."""
    setup, gap_s = Setup(ledger, nodes=6, slots=1, timeouts=_DEFAULTS), stores.LONGEST_GAP_S
    training = partial(stores.while_training, setup=setup, gap_s=gap_s)
    return {
        f"outlive/all/{ledger}": partial(training, faults=(stores.ALL_AT_ONCE,) * 3),
        f"outlive/in-turn/{ledger}": partial(
            training, faults=(*(stores.OLDEST,) * setup.nodes, stores.COORDINATORS)
        ),
        f"outlive/cut-off/{ledger}": partial(
            training, faults=(stores.CUT_OFF_COORDINATORS,), setup=replace(setup, nodes=8)
        ),
        f"outlive/exact/{ledger}": partial(stores.while_searching, setup=setup, gap_s=gap_s),
    }


SHORT: dict[str, Trial] = {
    **{
        f"soak/{ledger}": partial(soak.soak, setup=soak_setup(ledger), faults=25, seed=0, steps=60)
        for ledger in _LEDGERS
    },
    "sharing/etcd": partial(
        sharing.in_a_sandbox, setup=sharing_setup("etcd"), faults=15, seed=0, clients=6, steps=60
    ),
    **_scripts(),
    **{
        f"restart/{name}": partial(restarts.at_random_moments, circuit=name)
        for name in ("ladder", "complex", "conserving", *ELECTRON_WORKLOADS)
    },
    "restart/tapered": partial(
        tapered.on_a_tapered_vector, trial=restarts.at_random_moments, circuit="parities"
    ),
    "restart/line-search": partial(restarts.in_line_searches, circuit="complex"),
    "restart/growth": growing.restarts_around_growth,
    "restart/insertion": partial(growing.restarts_around_growth, batch=2),
    "growth/orbitals": orbitals.with_relaxing_orbitals,
    "growth/local": growing.around_growth,
    "growth/etcd": partial(growing.around_growth, setup=Setup("etcd", small_disk=None)),
    "exact/wrong-arithmetic": searches.with_wrong_arithmetic,
    "store/bucket": partial(
        stores.while_training, faults=(stores.ALL_AT_ONCE,), setup=Setup("bucket")
    ),
    "restart/simulation": restarts.in_a_simulation,
    **{
        f"two-commands/{point}": partial(restarts.two_commands, point=point)
        for point in ("commit.before", "ledger.placing")
    },
    "two-commands/late-commit": restarts.late_commit,
    "two-commands/long-pause": partial(
        restarts.two_commands, point="commit.before", longer_s=_DEFAULTS.silence_s
    ),
    "files/shards/local": files.damaged_shards,
    "files/shards/etcd": partial(files.damaged_shards, setup=Setup("etcd", small_disk=None)),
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
    **{f"long-steps/{name}": partial(long_steps.late_blows, ledger=name) for name in _LEDGERS},
    **{
        f"slow/{part}/{'all' if is_even else 'one'}": partial(
            slow_machines.turn_slower, part=part, is_even=is_even
        )
        for part in get_args(slow_machines.Part)
        for is_even in (False, True)
    },
    **{
        f"{name}/{party}/{blow}": partial(trials.strike_each_stage, party=party, blow=blow)
        for name, trials in (("handover", handovers), ("position", checkpoints))
        for party in get_args(handovers.Party)
        for blow in handovers.BLOWS
    },
    **{name: trial for ledger in _STORES for name, trial in _outliving(ledger).items()},
    "outlive/flaky-bucket": partial(
        stores.while_training,
        faults=(stores.ALL_AT_ONCE, stores.COORDINATORS, *machines.LOSSES, *machines.FREEZES) * 2,
        setup=Setup("flaky-bucket", nodes=4),
    ),
    "lent-psi": lending.while_psi_is_lent,
    "crowd/local": timings.crowd,
    "crowd/etcd": partial(timings.crowd, setup=Setup("etcd", 4, 64, _DEFAULTS)),
}


def run_trial(trial: Trial, folder: Path, storage: Storage = "full") -> list[Entry]:
    """The folder keeps the record and the nodes' logs."""
    with Lab(folder, storage) as lab:
        trial(lab)
    return lab.recorder.entries
