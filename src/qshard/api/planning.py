"""Will it fit, and how long will it take? Answered with no state and no ranks."""

import math
from collections.abc import Sequence
from typing import Any

from msgspec.structs import asdict, replace

from qshard.api.choices import Fields, OptimizerChoice, completed, optimizer_for
from qshard.api.connection import connected
from qshard.api.exact import checked_counts, load_searched
from qshard.api.inputs import (
    CircuitLike,
    OperatorLike,
    load_circuit_for,
    load_operator,
    read_operator,
)
from qshard.api.losses import Loss, LossLike, at_one_step, operator_of, started_from, with_loss
from qshard.api.named_states import StateLike
from qshard.api.probing import read_probe
from qshard.api.response_problem import planned_response
from qshard.api.search_problem import Wanted, search_problem
from qshard.api.starts import require_one_start, start_for
from qshard.arithmetic.grid import RoundingChoice
from qshard.chemistry import SpinOrder
from qshard.cluster.client.submission import as_planned
from qshard.cluster.protocol.options import (
    DEFAULTS,
    MAX_RANKS,
    Auto,
    Options,
    check_schedule,
    whole_number,
)
from qshard.compiler.planner import Planner
from qshard.compiler.response_planner import part_planners
from qshard.compiler.space_planner import planner_for
from qshard.errors import InputError
from qshard.forecast.advice import review_storage
from qshard.forecast.forecast import Forecast
from qshard.forecast.gate_order import reordered_bytes
from qshard.forecast.hardware import Hardware
from qshard.forecast.machine_counts import MachineSearch, forecast_within_memory, with_ample_memory
from qshard.formats.determinants import DeterminantsLike
from qshard.model.evolution import EvolutionForm
from qshard.model.numbers import flag
from qshard.model.problem import Problem
from qshard.optimizers.settings import needs_gradient
from qshard.paths import FilePath
from qshard.state.sector import Storage

_BYTES_A_CORE = 4 << 30
"""The memory of a machine that is counted, if none is given."""
_OF_MEMORY = "memory_per_rank_bytes", "memory_per_machine_bytes", "fits", "machines_needed"
"""For spectra these may be set by a plan that only makes images, and the rest by one with H."""


def plan(
    circuit: CircuitLike | Any,
    hamiltonian: LossLike | None = None,
    *,
    ranks: int | None = None,
    gradient: bool = True,
    optimizer: OptimizerChoice = None,
    hardware: Hardware | Fields | None = None,
    cluster: FilePath | None = None,
    steps: int | None = None,
    step_seconds: float | None = None,
    planned_ranks: int | None = None,
    layout: Sequence[int] | None = None,
    spin_order: SpinOrder | None = None,
    storage: Storage | None = None,
    rounding: RoundingChoice | None = None,
    spare_memory_gib: float | Auto | None = None,
    determinants: DeterminantsLike | None = None,
    start: StateLike | None = None,
    exact: bool = False,
    states: int | None = None,
    vectors: int | None = None,
    evolve: bool = False,
    imaginary: bool = False,
    spectrum: OperatorLike | None = None,
    greens_function: Sequence[int] | None = None,
) -> Forecast:
    """Predict memory, traffic and time on described machines, without making a state.

    For one training step, or with no Hamiltonian for one forward pass. It may be a `Loss`. For
    the `optimizer` "natural", the step is the longest that it can take.

    Without `ranks` it counts the machines that hold the state, and those that reach `step_seconds`.
    The forecast is then for the latter, or else for all of the `cluster`, or else for the former.
    The machines are as `probe` found the `cluster`, but for what `hardware` gives.
    `planned_ranks` asks about a run that began on that many ranks and goes on with `ranks`.
    `determinants` replace the circuit's reference, as in `start_from`. `start` is as for `train`.

    With `exact`, the first argument, `states` and `vectors` are those of `qshard.exact`, and a step
    is one application of H. Machines are counted for the fewest vectors that will do.
    A step is the same with `evolve`, which is for the circuit's state, in real or `imaginary` time.
    So it is for the `spectrum` of an operator or the `greens_function` of some orbitals, in the
    circuit's state or with `exact` in the lowest one.
    """
    ranks, planned_ranks = (
        None if value is None else whole_number(name, value, 1, MAX_RANKS)
        for name, value in (("ranks", ranks), ("planned-ranks", planned_ranks))
    )
    if ranks is None and planned_ranks:
        raise InputError("--planned-ranks needs --ranks, the number that the run goes on with")
    if step_seconds is not None and (ranks or not step_seconds > 0):
        raise InputError("--step-seconds must be above 0, and takes the place of --ranks")
    steps, _ = check_schedule(steps, None)
    gradient, evolve = flag(gradient, "gradient"), flag(evolve, "evolve")
    options = Options(
        layout=layout, storage=storage, rounding=rounding, spare_memory_gib=spare_memory_gib
    ).applied_to(DEFAULTS)
    site = None if cluster is None else read_probe(cluster)
    described = completed(Hardware, hardware, asdict(site.hardware) if site else {})
    if exact and (hamiltonian or determinants):
        raise InputError("--exact takes one molecule, lattice or Hamiltonian, and no circuit")
    if (evolve or imaginary) and (exact or hamiltonian is None or isinstance(hamiltonian, Loss)):
        raise InputError("--evolve takes a circuit and a Hamiltonian")
    responds = spectrum is not None or greens_function is not None
    if responds and (
        evolve or imaginary or not (exact or hamiltonian) or isinstance(hamiltonian, Loss)
    ):
        raise InputError("spectra take a circuit and a Hamiltonian, or --exact and a molecule")
    others = exact or evolve or imaginary or responds or None
    require_one_start(start, determinants=determinants, another_kind_of_job=others)
    if exact:
        machines = -(-(planned_ranks or ranks or 0) // described.ranks_per_machine)
        room = machines and machines * (described.memory_bytes or math.inf)
        states, vectors = checked_counts(states, vectors)
        order = spin_order or "interleaved"
        wanted = Wanted(states or 1, order, None, options.storage, vectors, None, lambda: room)
        problem = search_problem(load_searched(circuit), wanted)
    elif states or vectors:
        raise InputError("--states and --vectors are for --exact")
    else:
        loss, hamiltonian = hamiltonian, None if hamiltonian is None else operator_of(hamiltonian)
        content = None if hamiltonian is None else read_operator(hamiltonian)
        loaded = load_circuit_for(circuit, hamiltonian)
        with connected(cluster) as connection:  # It is used only to look up the runs of states.
            start, loss = at_one_step(connection, Options(), start, loss)
            loaded, origin = started_from(connection, Options(), loaded, start)
            order = loaded.spin_order_under(spin_order) or "interleaved"
            operator = None if content is None else load_operator(content, order)
            problem = Problem(start_for(content, determinants, loaded, order), operator)
            problem, _ = with_loss(connection, Options(), problem, loss, origin)
        settings = optimizer_for(optimizer, None)
        if evolve or imaginary:
            problem = replace(problem, evolution=EvolutionForm(flag(imaginary, "imaginary")))
        elif operator is not None:
            problem = as_planned(problem, settings)
        gradient &= needs_gradient(settings)
    sizes = ranks, planned_ranks, described, site.machines if site else None, steps
    if responds:
        problem = planned_response(problem, order, spectrum, greens_function, options.storage)
        parts = part_planners(problem, options.layout, options.storage)
        applying = (
            own for own, part in zip(parts, problem.response, strict=True) if part.has_hamiltonian
        )
        slowest = max(applying, key=lambda own: own.state_bytes(1))
        found = _forecast(slowest, *sizes, step_seconds)
        if (largest := max(slowest, *parts, key=lambda own: own.state_bytes(1))) is slowest:
            return found
        needs = _forecast(largest, *sizes, None)
        if not ranks and needs.machines > found.machines:
            found = _forecast(slowest, needs.active_ranks, None, needs.hardware, None, steps, None)
        elif not ranks:
            needs = replace(
                _forecast(largest, found.active_ranks, None, found.hardware, None, None, None),
                machines_needed=needs.machines_needed,
            )
        return replace(found, **{name: getattr(needs, name) for name in _OF_MEMORY})
    planner = planner_for(problem, options.layout, gradient=gradient, storage=options.storage)
    planner.rounding = options.rounding
    review_storage(planner, warn=True)
    planner = planner.with_spare(options.spare_bytes // 8)
    return _forecast(planner, *sizes, step_seconds)


def _forecast(
    planner: Planner,
    ranks: int | None,
    planned_ranks: int | None,
    described: Hardware,
    site_machines: int | None,
    steps: int | None,
    step_seconds: float | None,
) -> Forecast:
    if ranks:
        chosen, found = forecast_within_memory(
            planner, planned_ranks or ranks, ranks, described, steps
        )
        found = found if planned_ranks else with_ample_memory(planner, found, ranks)
        planned = chosen.plan(planned_ranks or ranks)
        return replace(found, reordered_bytes_sent=reordered_bytes(chosen, planned, found))

    if described.memory_bytes is None:
        cores = (
            described.cores_per_machine or described.cores_per_rank * described.ranks_per_machine
        )
        described = replace(described, memory_bytes=cores * _BYTES_A_CORE)
    search = MachineSearch(planner, described, steps)
    needed = search.fewest_that_fit()
    machines, is_reached = site_machines or needed, False
    if step_seconds:
        machines, is_reached = search.fewest_that_reach(step_seconds, needed)
    for_step = machines if is_reached else None
    found = replace(search.forecast(machines), machines_needed=needed, machines_for_step=for_step)
    found = with_ample_memory(planner, found, machines * described.ranks_per_machine)
    planner = planner.halved if found.half_storage and planner.halved else planner
    planned = planner.plan(machines * described.ranks_per_machine)
    return replace(found, reordered_bytes_sent=reordered_bytes(planner, planned, found))
