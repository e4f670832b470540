"""Will it fit, and how long will it take? A model of a placed plan on described machines."""

from typing import Literal

import numpy as np
from msgspec import Struct

from qshard.arithmetic.plan import Plan
from qshard.compiler.sector.subgroups import saving_of
from qshard.forecast.churn import forecast_churn
from qshard.forecast.early_zeros import early_shares
from qshard.forecast.hardware import Hardware
from qshard.forecast.memory import Memory
from qshard.forecast.step_time import step_time
from qshard.placement.moves import PassRange, Remap
from qshard.placement.placement import Placement, place_whole
from qshard.placement.traffic import Traffic
from qshard.placement.walk import runs_in_a_step
from qshard.units import COMPILING_BYTES

_SPARE_START_STEPS = 1.0
"""A spare builds its tables, touches its memory and proves itself by repeating a step."""
_SLOW_STEPS, _SLOWDOWN = 0.5, 3
"""So many steps run that much slower before a slow machine is replaced."""
_DAY_S = 86400
_SAVES_KEPT = 2
"""The last stays until the next is committed."""


class AmpleMemory(Struct, frozen=True):
    """A step on machines that have all the memory that is of use."""

    memory_bytes: int
    """Of one machine."""
    wire_bytes: int
    step_seconds: float
    spare_memory_gib: float | None = None
    """If the run must be started with this `--spare-memory-gib` for that."""


class Forecast(Struct, frozen=True):
    """What `plan` predicts for one step: memory, traffic and time."""

    qubits: int
    real: bool
    storage: Literal["full", "sector"]
    vectors: int
    active_ranks: int
    machines: int
    shards: int
    passes: dict[str, int]
    remaps: dict[str, int]
    """Those that send data between ranks."""
    exchanged_shards: dict[str, float]
    """What the average rank sends, in units of its part of one vector."""
    busiest_exchanged_shards: float
    """The same in a whole step for the rank that sends most. It differs if loads are uneven."""
    hamiltonian_layouts: int
    bytes_sent: int
    """By all ranks in one step. Zeros that the plan proves are not sent."""
    memory_per_rank_bytes: int
    """For the fullest rank alone on a machine, with all that the machine needs beside it."""
    memory_per_machine_bytes: int
    """At least what a node needs while it compiles its kernels."""
    fits: bool | None
    disk_per_save_bytes: int
    disk_per_machine_bytes: int
    """Without a shard folder: its part of two saves, and on several machines as much in copies."""
    compute_seconds: float
    exchange_seconds: float
    """Between machines, without what is hidden behind computing."""
    step_seconds: float
    """Those two, and coordination."""
    steps_per_hour: float
    """Committed ones, with the time that failures and slow machines cost."""
    days: float | None
    """For the steps asked about, at that rate."""
    hardware: Hardware
    machines_needed: int | None = None
    """The fewest that hold the state. It is worked out if no number of ranks was given."""
    machines_for_step: int | None = None
    """About the fewest that reach the step time asked for. None if no number does."""
    reordered_bytes_sent: int | None = None
    """If the circuit's excitations would send far less in the order that `qshard ansatz` uses."""
    group_order: int = 1
    """Of the Abelian group of which one irrep is stored, such as 8 for D2h."""
    group_saving: float = 1.0
    """How many times less memory the state takes for that."""
    parities: tuple[str, ...] = ()
    """Those for which a full vector leaves out a qubit each, such as "X0 X1 X2 = +1"."""
    half_storage: bool = False
    """Whether a step holds only the state before the circuit's last singles."""
    even_storage: bool = False
    """Whether it holds that state in the whole sector, and sends only the even half."""
    useful_share: float = 1.0
    """Of the time: what is left by lost machines and slow ones, with enough spares."""
    spare_machines: int = 0
    """With so many, 99 losses in 100 find a spare."""
    notice_needed_seconds: float = 0.0
    """For a machine to leave without the loss of any work."""
    positions_per_step: int = 0
    """How many the run would save inside each step, against losses with too little notice."""
    bytes_between_zones: int = 0
    """The part of `bytes_sent` that leaves a zone."""
    wire_bytes: int = 0
    """What TCP carries between machines after packing, if the state is dense and random."""
    spare_memory_per_machine_bytes: int = 0
    """What a job takes beyond its need, to send less, if the machines' memory is given."""
    ample_memory: AmpleMemory | None = None
    """If more memory would shorten a step by 5% or more."""
    steps_per_unit_time: float | None = None
    """An evolution applies H so often, and up to 100 times more for each time that it observes."""


def forecast(
    plan: Plan, placement: Placement, hardware: Hardware, steps: int | None = None
) -> Forecast:
    plan = plan.on(placement.ownership)
    ownership, shape = placement.ownership, (plan.whole or plan).shape
    sector, tapering = shape.sector, shape.tapering
    saved = place_whole(plan.whole, ownership).ownership if plan.whole else ownership
    rank_bytes = 8 * ownership.most_doubles
    between_ranks, per_zone = Traffic(ownership), hardware.ranks_per_zone(ownership.ranks)
    between_zones, far = Traffic(ownership, per_zone) if per_zone < ownership.ranks else None, 0.0
    together, packed = min(hardware.ranks_per_machine, ownership.ranks), 0.0
    between_machines = Traffic(ownership, together) if together > 1 else between_ranks
    labels = "forward", "hamiltonian", "backward"
    passes, remaps = dict.fromkeys(labels, 0), dict.fromkeys(labels, 0)
    exchanged = dict.fromkeys(labels, 0.0)
    layouts, early = set(), list(early_shares(plan)) if ownership.ranks > 1 else []
    sent = np.zeros(ownership.ranks)
    unevenness = ownership.fullest_share
    for name in plan.chains[0]:
        phase, runs = plan.phases[name], runs_in_a_step(plan, placement.phases, name)
        label = "forward" if name == "forward" else "hamiltonian"
        for action in placement.in_a_step(plan)[name].counted_actions:
            if isinstance(action, PassRange):
                # Until the adjoint's first pass, moves only leave the Hamiltonian's last layout.
                label = "backward" if name == "backward" else label
                passes[label] += action.stop - action.start
                if name == "hamiltonian":
                    layouts.add(frozenset(action.layout[ownership.shard_bits :]))
            is_early = name == "forward" and passes[label] < len(early)
            share = runs * (early[passes[label]] if is_early else 1.0)
            volumes = between_ranks.sent(action, phase) * share
            far += float((between_zones.sent(action, phase) * share).sum()) if between_zones else 0
            for each in between_machines.transmissions(action, phase):
                packed += float((each.volumes * share).sum()) * each.share
            remaps[label] += isinstance(action, Remap) and bool(volumes.any())
            exchanged[label] += float(volumes.mean()) * unevenness
            sent += volumes

    needs = Memory(plan, ownership, hardware.cores_per_rank)
    memory = max(needs.fullest_machine(together), COMPILING_BYTES)
    seconds = step_time(plan, placement, hardware)
    step_s = sum(seconds)
    churn = forecast_churn(step_s, together * rank_bytes, plan.vectors, hardware)
    committed_s = churn.committed_s * _slowdown(step_s, hardware)
    saved_vectors = plan.vectors if plan.search else 1
    saves_on_disk = _SAVES_KEPT * (2 if ownership.ranks > together else 1)
    return Forecast(
        qubits=plan.qubits,
        real=plan.shape.real,
        storage=plan.shape.storage,
        half_storage=plan.shape.is_half,
        even_storage=plan.shape.is_even,
        group_order=shape.group_order,
        group_saving=saving_of(sector) if sector else float(1 << len(tapering)),
        parities=tuple(map(str, tapering)),
        vectors=plan.vectors,
        active_ranks=ownership.ranks,
        machines=-(-ownership.ranks // together),
        shards=ownership.bounds[-1],
        passes=passes,
        remaps=remaps,
        exchanged_shards=exchanged,
        busiest_exchanged_shards=float(sent.max()) * unevenness,
        hamiltonian_layouts=len(layouts),
        bytes_sent=round(sent.sum() * rank_bytes),
        memory_per_rank_bytes=needs.fullest_machine(1),
        memory_per_machine_bytes=memory,
        fits=None if hardware.memory_bytes is None else memory <= hardware.memory_bytes,
        disk_per_save_bytes=8 * saved.stored_doubles,
        disk_per_machine_bytes=saves_on_disk * saved_vectors * 8 * together * saved.most_doubles,
        compute_seconds=seconds.compute_s,
        exchange_seconds=seconds.exchange_s,
        step_seconds=step_s,
        steps_per_hour=3600 / committed_s,
        days=None if steps is None else steps * committed_s / _DAY_S,
        hardware=hardware,
        spare_memory_per_machine_bytes=together * placement.spare_bytes,
        useful_share=step_s / committed_s,
        spare_machines=churn.spares,
        notice_needed_seconds=churn.notice_needed_s,
        positions_per_step=churn.checkpoints,
        wire_bytes=round(packed * rank_bytes),
        bytes_between_zones=round(far * rank_bytes),
        steps_per_unit_time=plan.evolution.half_width if plan.evolution else None,
    )


def _slowdown(step_s: float, hardware: Hardware) -> float:
    """Slow machines take a share of each day, and at worst there is always one."""
    lost_s = (_SLOW_STEPS * (_SLOWDOWN - 1) + _SPARE_START_STEPS) * step_s
    return 1 / max(1 / _SLOWDOWN, 1 - hardware.slow_machines_per_day * lost_s / _DAY_S)
