"""`plan`."""

from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, cast

from typer import Option

import qshard
from qshard.cli.losses import LossOptions, StartOption, start_named
from qshard.cli.options import (
    HAMILTONIAN,
    CircuitFile,
    DeterminantsFile,
    Json,
    LayoutOption,
    RoundingOption,
    RunSpinOrder,
    SpareMemoryOption,
    StorageOption,
    integers,
    number_or_word,
)
from qshard.cli.output import print_json, print_table
from qshard.errors import RefusedError
from qshard.optimizers.settings import Method
from qshard.units import counted, duration, figures, size

if TYPE_CHECKING:
    from qshard.forecast.forecast import Forecast
    from qshard.forecast.hardware import Hardware

_GROUPS = {2: "Cs, Ci or C2", 4: "C2v, C2h or D2", 8: "D2h"}


def _machines(text: str, default: object, *names: str) -> Any:
    return Option(
        *names,
        help=text,
        min=0,
        max=1e12,
        show_default=str(default),
        rich_help_panel="The machines",
    )


@dataclass
class HardwareOptions:
    """What is not given is as a cluster's probe found it, or else the default of `Hardware`."""

    threads: Annotated[
        int | None, _machines("Cores for each rank.", 16, "--threads", "--cores")
    ] = None
    ranks_per_machine: Annotated[
        int | None, _machines("They share memory and the network link.", 1)
    ] = None
    cores_per_machine: Annotated[
        int | None, _machines("If its ranks must share them.", "enough")
    ] = None
    memory_gib: Annotated[
        float | None, _machines("Of one machine.", "4 a core, or with --ranks enough")
    ] = None
    network_gbit: Annotated[float | None, _machines("Gbit/s that one machine sends.", 25)] = None
    zones: Annotated[int | None, _machines("They are spread evenly over so many.", 1)] = None
    round_trip_ms: Annotated[float | None, _machines("Between two idle machines.", 0.1)] = None
    core_speed: Annotated[
        float | None, _machines("Relative to the manual's reference core.", 1)
    ] = None
    failures_per_day: Annotated[
        float | None, _machines("In the whole cluster, without notice.", 0)
    ] = None
    losses_per_hour: Annotated[
        float | None, _machines("Machines that the cloud withdraws from the whole cluster.", 0)
    ] = None
    notice: Annotated[float | None, _machines("Seconds of warning before each.", 30)] = None
    burst: Annotated[int | None, _machines("So many are withdrawn at once.", 1)] = None
    replacement_seconds: Annotated[
        float | None, _machines("Until a new machine has joined for a lost one.", 180)
    ] = None
    slow_machines_per_day: Annotated[
        float | None, _machines("Each turns three times slower, until a spare replaces it.", 0)
    ] = None

    @property
    def fields(self) -> dict[str, float | None]:
        return {
            "cores_per_rank": self.threads,
            "ranks_per_machine": self.ranks_per_machine,
            "memory_bytes": None if self.memory_gib is None else int(self.memory_gib * (1 << 30)),
            "network_bytes_per_s": self.network_gbit and self.network_gbit * 1e9 / 8,
            "core_speed": self.core_speed,
            "failures_per_day": self.failures_per_day,
            "losses_per_hour": self.losses_per_hour,
            "notice_s": self.notice,
            "burst": self.burst,
            "zones": self.zones,
            "replacement_s": self.replacement_seconds,
            "slow_machines_per_day": self.slow_machines_per_day,
            "cores_per_machine": self.cores_per_machine,
            "round_trip_s": self.round_trip_ms and self.round_trip_ms / 1000,
        }


def plan(
    circuit: CircuitFile,
    hamiltonian: Annotated[Path | None, HAMILTONIAN] = None,
    *,
    ranks: Annotated[
        int | None, Option(help="Processes that share the state. Without it, machines are counted.")
    ] = None,
    step_seconds: Annotated[
        float | None, Option(help="Also count the machines that make a step this short.")
    ] = None,
    cluster: Annotated[
        Path | None, Option(help="Take the machines from this cluster's last probe.")
    ] = None,
    planned_ranks: Annotated[
        int | None, Option(min=1, help="The run began on this many, and goes on with --ranks.")
    ] = None,
    steps: Annotated[int | None, Option(help="Also say how long this many steps take.")] = None,
    optimizer: Annotated[Method, Option(help="spsa needs no gradient.")] = "adam",
    metric_products: Annotated[
        int | None, Option(help="For natural, the most in a step.", show_default="100")
    ] = None,
    exact: Annotated[
        bool,
        Option("--exact", help="For qshard exact. Its molecule or Hamiltonian replaces CIRCUIT."),
    ] = False,
    states: Annotated[int | None, Option(help="With --exact.", show_default="1")] = None,
    vectors: Annotated[int | None, Option(help="With --exact.", show_default="by size")] = None,
    evolve: Annotated[
        bool, Option("--evolve", help="For qshard evolve. A step is one application of H.")
    ] = False,
    imaginary: Annotated[bool, Option("--imaginary", help="With --evolve.")] = False,
    spectrum: Annotated[
        Path | None,
        Option(help="For qshard spectrum with this operator. A step is as for --evolve."),
    ] = None,
    greens_function: Annotated[
        str | None, Option(metavar="P,Q,...", help="Likewise, for these orbitals.")
    ] = None,
    layout: LayoutOption = None,
    storage: StorageOption = None,
    rounding: RoundingOption = None,
    spare_memory_gib: SpareMemoryOption = None,
    determinants: DeterminantsFile = None,
    start: StartOption = None,
    spin_order: RunSpinOrder = None,
    json: Json = False,
    loss: LossOptions,
    hardware: HardwareOptions,
) -> None:
    """Say whether a problem fits on described machines and how long it takes, without a state."""
    found = qshard.plan(
        circuit,
        loss.of(hamiltonian),
        ranks=ranks,
        optimizer={"name": optimizer, "metric_products": metric_products},
        hardware=hardware.fields,
        cluster=cluster,
        step_seconds=step_seconds,
        steps=steps,
        planned_ranks=planned_ranks,
        layout=integers(layout, "--layout"),
        determinants=determinants,
        start=start_named(start),
        spin_order=spin_order,
        storage=storage,
        rounding=rounding,
        spare_memory_gib=cast("float | None", number_or_word(spare_memory_gib)),
        exact=exact,
        states=states,
        vectors=vectors,
        evolve=evolve,
        imaginary=imaginary,
        spectrum=spectrum,
        greens_function=integers(greens_function, "--greens-function"),
    )
    if json:
        print_json(found)
    else:
        _print_forecast(found, ranks, steps, step_seconds)
    if found.fits is False:
        raise RefusedError(
            f"a machine needs {size(found.memory_per_machine_bytes)} and has "
            f"{size(found.hardware.memory_bytes or 0)}; use more machines, "
            + ("or fewer --vectors" if exact else "or --optimizer spsa for one vector")
        )
    if step_seconds and not found.machines_for_step:
        raise RefusedError(
            f"no number of these machines makes a step as short as {duration(step_seconds)}; "
            f"{found.machines:,} take about {duration(found.step_seconds)}, and more gain little"
        )


def describe_machine(hardware: "Hardware") -> str:
    cores = hardware.cores_per_machine or hardware.cores_per_rank * hardware.ranks_per_machine
    memory = f"{size(hardware.memory_bytes)}, " if hardware.memory_bytes else ""
    return (
        f"{counted(cores, 'core')} of speed {hardware.core_speed:.2g}, {memory}"
        f"{hardware.network_bytes_per_s * 8e-9:.3g} Gbit/s, "
        f"{counted(hardware.ranks_per_machine, 'rank')}"
    )


def _churn_rows(found: "Forecast") -> list[tuple[str, str]]:
    hardware, useful = found.hardware, f"about {found.useful_share:.0%}"
    if found.positions_per_step:
        useful += f", with {counted(found.positions_per_step, 'position')} saved in each step"
    slots = found.spare_machines * min(hardware.ranks_per_machine, found.active_ranks)
    rows = [
        ("useful time", useful),
        ("spares to keep", f"{counted(found.spare_machines, 'machine')} (--spares {slots})"),
    ]
    if hardware.losses_per_hour:
        needed = f"about {duration(found.notice_needed_seconds)}"
        if hardware.notice_s < found.notice_needed_seconds:
            needed += f"; with {hardware.notice_s:g} s, each withdrawal loses work"
        rows.append(("notice needed", needed))
    return rows


def _spare_memory_rows(found: "Forecast") -> list[tuple[str, str]]:
    taken = found.spare_memory_per_machine_bytes
    return [("spare memory used", f"{size(taken)} more on each machine")] if taken else []


def _print_forecast(
    found: "Forecast", ranks: int | None, steps: int | None, step_seconds: float | None
) -> None:
    vectors = counted(found.vectors, "real vector" if found.real else "complex vector")
    idle = (ranks or 0) - found.active_ranks
    spares = f", the most that the plan allows; the other {idle} are spares" * (idle > 0)
    failures, slow = found.hardware.failures_per_day, found.hardware.slow_machines_per_day
    losses = found.hardware.losses_per_hour
    storage = "half" if found.half_storage else "even" if found.even_storage else found.storage
    rows = [
        ("state", f"{counted(found.qubits, 'qubit')}, {vectors}, {storage} storage"),
        ("each machine", describe_machine(found.hardware)),
    ]
    if found.group_order > 1:
        examples = None if found.parities else _GROUPS.get(found.group_order)
        group = f"a group of order {found.group_order}" + f" (as {examples})" * bool(examples)
        rows.insert(1, ("symmetry", f"{group}: {found.group_saving:.1f} times less memory"))
        rows[2:2] = [("parity", each) for each in found.parities]
    if found.machines_needed:
        rows.append(
            ("machines needed", f"{found.machines_needed:,} to hold the state, without spares")
        )
    if step_seconds and found.machines_for_step:
        rows.append((f"machines for {step_seconds:g} s", f"{found.machines_for_step:,}"))
    rows += [
        (
            "ranks",
            f"{found.active_ranks:,} on {counted(found.machines, 'machine')}, "
            f"with {counted(found.shards, 'shard')}{spares}",
        ),
        ("memory per rank", size(found.memory_per_rank_bytes)),
        ("memory per machine", size(found.memory_per_machine_bytes)),
        *_spare_memory_rows(found),
        ("disk per save", size(found.disk_per_save_bytes)),
        ("disk per machine", f"{size(found.disk_per_machine_bytes)}, without a shard folder"),
        ("sent per step", f"about {size(found.bytes_sent)} by all ranks"),
        (
            "time per step",
            f"about {duration(found.step_seconds)}: {duration(found.compute_seconds)} computing, "
            f"{duration(found.exchange_seconds)} exchanging",
        ),
        (
            "steps per hour",
            f"about {figures(found.steps_per_hour)} committed, "
            + (f"with failures {failures:g} times a day" if failures else "without failures")
            + f", with {losses:g} withdrawals an hour" * (losses > 0)
            + f", and a slow machine {slow:g} times a day" * (slow > 0),
        ),
    ]
    if (zones := found.hardware.zones) > 1:
        rows.append((f"between {zones} zones", f"about {size(found.bytes_between_zones)} a step"))
    if ample := found.ample_memory:
        stated = f" with --spare-memory-gib {gib}" if (gib := ample.spare_memory_gib) else ""
        step = (
            f"about {duration(ample.step_seconds)} a step, and {size(ample.wire_bytes)} on the wire"
        )
        rows.append(
            ("with more memory", f"{step}, on machines of {size(ample.memory_bytes)}{stated}")
        )
    if rate := found.steps_per_unit_time:
        rows.append(("steps per unit of time", f"about {figures(rate)}, and some for each row"))
    if found.spare_machines:
        rows += _churn_rows(found)
    if steps is not None and found.days is not None:
        rows.append((f"time for {counted(steps, 'step')}", f"about {duration(found.days * 86400)}"))
    print_table(rows)
    print()
    phases = [
        (name, found.passes[name], remaps, f"{found.exchanged_shards[name]:.2f}")
        for name, remaps in found.remaps.items()
    ]
    print_table([("phase", "passes", "remaps", "shards sent by a rank"), *phases])
    if found.reordered_bytes_sent is not None:
        print(
            f"\nIn another order these gates would send {size(found.reordered_bytes_sent)} a step "
            f"instead of {size(found.bytes_sent)}. That order keeps\nlong runs of gates on few "
            "qubits, as qshard ansatz does. It is another circuit, with other\nenergies, so "
            "qshard never changes yours."
        )
