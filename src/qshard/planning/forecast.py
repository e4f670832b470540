"""Will it fit, and how long will it take? A model of a placed plan on described machines."""

import math

import numpy as np
from msgspec import Struct

from qshard.errors import InputError
from qshard.planning.memory import machine_bytes
from qshard.planning.moves import Remap, Run
from qshard.planning.placement import Placement
from qshard.planning.plan import STEP_PHASES, Plan
from qshard.planning.timing import compute_seconds, exchange_seconds
from qshard.planning.traffic import Traffic

_RECOVERY_S = 15.0
_DAY_S = 86400


class Hardware(Struct, frozen=True):
    """A cluster of like machines."""

    cores_per_rank: int = 16
    ranks_per_machine: int = 1
    memory_bytes: int | None = None
    """Of one machine."""
    network_bytes_per_s: float = 12.5e9
    """What one machine sends in an all-to-all with plain sockets."""
    core_speed: float = 1.0
    """Relative to the core that the model was fitted on; see docs/capacity.md."""
    failures_per_day: float = 0.0
    """In the whole cluster."""

    def __post_init__(self) -> None:
        for name in "cores_per_rank", "ranks_per_machine", "network_bytes_per_s", "core_speed":
            if not getattr(self, name) > 0:
                raise InputError(f"{name} must be above 0, not {getattr(self, name)}")
        if not self.failures_per_day >= 0:
            raise InputError(f"failures_per_day must be at least 0, not {self.failures_per_day}")


class Forecast(Struct, frozen=True):
    qubits: int
    real: bool
    vectors: int
    active_ranks: int
    shards: int
    passes: dict[str, int]
    remaps: dict[str, int]
    """Those that send data between ranks."""
    exchanged_shards: dict[str, float]
    """What the average rank sends, in units of its part of one vector, if nothing is zero."""
    busiest_exchanged_shards: float
    """The same in a whole step for the rank that sends most. It differs if loads are uneven."""
    hamiltonian_layouts: int
    bytes_sent: int
    """By all ranks in one step, if nothing is zero."""
    memory_per_rank_bytes: int
    """For the largest rank alone on a machine, with all that the machine needs beside it."""
    memory_per_machine_bytes: int
    fits: bool | None
    disk_per_save_bytes: int
    compute_seconds: float
    exchange_seconds: float
    step_seconds: float
    days: float | None
    """For the steps asked about, with the work that failures cost."""


def forecast(
    plan: Plan, placement: Placement, hardware: Hardware, steps: int | None = None
) -> Forecast:
    ownership = placement.ownership
    rank_bytes = 8 * ownership.most_doubles
    between_ranks = Traffic(ownership)
    between_machines = Traffic(ownership, hardware.ranks_per_machine)
    labels = "forward", "hamiltonian", "backward"
    passes, remaps = dict.fromkeys(labels, 0), dict.fromkeys(labels, 0)
    exchanged = dict.fromkeys(labels, 0.0)
    layouts = set()
    sent = np.zeros(ownership.ranks)
    transfers = []
    unevenness = ownership.most_doubles * ownership.ranks / (1 << plan.shape.axes)
    for name in (name for name in STEP_PHASES if name in plan.phases):
        phase = plan.phases[name]
        label = "forward" if name == "forward" else "hamiltonian"
        for action in placement.phases[name].actions:
            if isinstance(action, Run):
                # Until the adjoint's first pass, moves only leave the Hamiltonian's last layout.
                label = "backward" if name == "backward" else label
                passes[label] += action.stop - action.start
                if name == "hamiltonian":
                    layouts.add(frozenset(action.layout[ownership.shard_bits :]))
            volumes = between_ranks.sent(action, phase)
            remaps[label] += isinstance(action, Remap) and bool(volumes.any())
            exchanged[label] += float(volumes.mean()) * unevenness
            sent += volumes
            transfers.append(float(between_machines.sent(action, phase).max()) * rank_bytes)

    together = min(hardware.ranks_per_machine, ownership.ranks)
    largest = range(ownership.ranks - together, ownership.ranks)
    memory = machine_bytes(plan, placement, largest, hardware.cores_per_rank)
    compute_s = compute_seconds(plan, placement, hardware.cores_per_rank) / hardware.core_speed
    exchange_s = exchange_seconds(plan, transfers, hardware.network_bytes_per_s / together)
    step_s = compute_s + exchange_s
    return Forecast(
        qubits=plan.qubits,
        real=plan.shape.real,
        vectors=plan.vectors,
        active_ranks=ownership.ranks,
        shards=ownership.bounds[-1],
        passes=passes,
        remaps=remaps,
        exchanged_shards=exchanged,
        busiest_exchanged_shards=float(sent.max()) * unevenness,
        hamiltonian_layouts=len(layouts),
        bytes_sent=round(sent.sum() * rank_bytes),
        memory_per_rank_bytes=machine_bytes(plan, placement, largest[-1:], hardware.cores_per_rank),
        memory_per_machine_bytes=memory,
        fits=None if hardware.memory_bytes is None else memory <= hardware.memory_bytes,
        disk_per_save_bytes=8 << plan.shape.axes,
        compute_seconds=compute_s,
        exchange_seconds=exchange_s,
        step_seconds=step_s,
        days=None if steps is None else steps * _with_failures(step_s, hardware) / _DAY_S,
    )


def _with_failures(step_s: float, hardware: Hardware) -> float:
    """The expected time until one attempt at a step gets through, for failures at random."""
    rate = hardware.failures_per_day / _DAY_S
    if not rate:
        return step_s
    return math.expm1(min(rate * step_s, 100)) * (1 / rate + _RECOVERY_S + step_s / 4)
