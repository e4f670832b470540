"""What a client works out before it submits: the plan, and whether the run can take it.

The planner is imported late, because it loads Numba and many commands never plan.
"""

from collections.abc import Callable
from contextlib import suppress
from functools import cache, partial
from typing import Literal, TypeAlias

import numpy as np
from msgspec.structs import replace

from qshard import codec
from qshard.arithmetic.drift import drift_check_of
from qshard.arithmetic.planner_version import planner_version_of, require_planner
from qshard.arithmetic.retired import has_retired_passes
from qshard.arrays import Floats
from qshard.cluster.client.backend import ClusterBackend
from qshard.cluster.protocol import calls, records
from qshard.cluster.protocol.options import JobOptions, Options
from qshard.compiler.miscompiled import is_miscompiled, may_be_miscompiled, refuse_miscompiled
from qshard.errors import InputError, RefusedError
from qshard.forecast.machines import MachineSize
from qshard.model.circuit import Circuit
from qshard.model.loss import LossForm
from qshard.model.problem import Problem
from qshard.optimizers.curvatures import estimate_curvatures
from qshard.optimizers.settings import OptimizerSettings, has_reduced_hessian, needs_metric
from qshard.procedures.kinds import procedure_at, procedure_of
from qshard.procedures.training import Training
from qshard.rank.loss_terms import LossTerms, points_in
from qshard.state.layout import Shape
from qshard.storage.growth import Growth
from qshard.storage.manifest import RunEntry, RunSpec, identity_of

MakePlan: TypeAlias = Callable[[bool, bool], bytes]
"""Makes an encoded plan. It is told whether a gradient is needed, and whether to be strict."""

_FEWEST_REVIEWED_QUBITS = 22
"""With fewer, a single call takes less time than finding out why it has no sector."""


def plan_at(
    kind: str,
    params: Floats,
    plan: MakePlan,
    optimizer: OptimizerSettings | None,
    settings: bytes = b"",
) -> bytes:
    """Make the plan of a run that starts or goes on at these parameters."""
    procedure = procedure_of(kind)
    gradient = procedure.needs_lam(optimizer)
    points = [params, *points_in(procedure.targets_in(settings))]
    has_loss = settings and issubclass(procedure, Training)
    loss = codec.decode(settings, LossTerms) if has_loss else LossTerms()
    drift = drift_check_of(usual := plan(gradient, False))

    def holds(moves: bool) -> bool:
        with suppress(InputError):  # A trial outside an angle's domain may retreat to any point.
            return drift is None or drift.holds_at(points, loss.overweight, moves)
        return False

    if holds(moves=True):
        return usual
    try:
        return plan(gradient, True)
    except (InputError, RefusedError):  # A strict plan may lack the sector that the run needs.
        if not holds(moves=False):
            raise
    return usual


def as_planned(problem: Problem, optimizer: OptimizerSettings | None) -> Problem:
    """Products with the metric need the plan of a loss, also if that is only the energy."""
    if not (optimizer and needs_metric(optimizer) and optimizer.metric_products):
        return problem
    most = min(optimizer.metric_products, len(problem.circuit.parameters))
    return replace(problem, loss=replace(problem.loss or LossForm(), products=most))


def regrown(plan: MakePlan, start: Problem, growth: Growth, gradient: bool, strict: bool) -> bytes:
    """Make a `plan` for an adaptive run's start, and grow it as far as the run has grown."""
    from qshard.arithmetic.plan import Plan
    from qshard.compiler.growth import grown_plan

    first = codec.decode(plan(gradient, strict), Plan)
    return codec.encode(grown_plan(first, start, growth.chosen.tolist(), growth.layers))


def creation_for(
    kind: str,
    entry: RunEntry | None,
    problem: Problem,
    params: Floats,
    optimizer: OptimizerSettings | None,
    plan: MakePlan,
    fetch_stored_problem: Callable[[], bytes],
    settings: bytes = b"",
) -> calls.Creation:
    """A run that exists is not planned again."""
    params, count = np.array(params, np.float64), len(problem.circuit.parameters)
    if params.shape != (count,) or not np.isfinite(params).all():
        raise InputError(f"the circuit needs {count} finite parameters, not {params}")
    sources = (each.stored for each in procedure_of(kind).targets_in(settings))
    settings = _as_stored(kind, entry, settings)
    planned = b"" if entry else plan_at(kind, params, plan, optimizer, settings)
    encoded = codec.encode(problem)
    if entry and codec.content_hash(encoded) != entry.spec.problem:
        # An earlier release may have stored the same problem without fields that were added since.
        stored = fetch_stored_problem()
        if codec.encode(codec.decode(stored, Problem)) == encoded:
            encoded = stored
    is_new_energy = not (entry or problem.loss)
    preconditioned = is_new_energy and optimizer is not None and has_reduced_hessian(optimizer)
    spec = RunSpec(
        kind=kind,
        problem=codec.content_hash(encoded),
        plan=codec.content_hash(planned),
        arithmetic=arithmetic(),
        initial_params=params,
        optimizer=optimizer,
        relaxes=problem.orbital_space is not None,
        grows=problem.adaptation is not None,
        curvatures=estimate_curvatures(problem) if preconditioned else None,
        identity=identity_of(entry.spec) if entry else calls.new_token(),
        settings=settings,
        meaning=problem.circuit.meaning,
    )
    if is_new_energy and optimizer and optimizer.name == "adam":
        from qshard.optimizers.first_gradient import first_gradient

        spec = replace(spec, first_gradient=first_gradient(problem, params))
    return calls.Creation(spec, encoded, planned, tuple(filter(None, sources)))


def _as_stored(kind: str, entry: RunEntry | None, settings: bytes) -> bytes:
    """Compare a call's settings with its run's. Return those, which may name other files."""
    if not (entry and entry.spec.kind == kind and entry.spec.settings and settings):
        return settings  # The run refuses any difference.
    procedure = procedure_of(kind)
    if procedure.question_in(entry.spec.settings) != procedure.question_in(settings):
        raise InputError(f"this run was started with {procedure.other_settings}")
    return entry.spec.settings


class PlanMaker:
    """Plans a client's problems. It keeps the last run's plan, for further starts."""

    def __init__(self, backend: ClusterBackend) -> None:
        self._backend = backend
        self._last: tuple[str, list[MachineSize] | None, bytes] = "", None, b""
        """A plan's inputs, the machines' sizes if the planner asked for them, and the plan."""
        self._reviewed: set[tuple[int, int]] = set()

    def plan(
        self, problem: Problem, options: JobOptions, is_for_run: bool, gradient: bool, strict: bool
    ) -> bytes:
        from qshard.compiler.planner import Planner, is_tiny
        from qshard.compiler.response_planner import part_planners, with_others
        from qshard.compiler.rounding import as_chosen
        from qshard.compiler.space_planner import planner_for
        from qshard.forecast.sizing import plan_for_job

        is_free = options.storage == "auto" and options.layout is None and options.min_ranks == 1
        is_alone = options.ranks == 1 or options.chooses_ranks
        if not is_for_run and is_free and is_alone and is_tiny(problem):
            hasty = Planner(problem, gradient=gradient, storage="auto", hasty=True, strict=strict)
            return codec.encode(hasty.plan(1))
        machines, key = self._backend.machines_for(options), None
        assert machines.sizes
        machines = machines._replace(sizes=(sizes := cache(machines.sizes)))
        machines = machines._replace(spare_bytes=options.spare_bytes)
        if is_for_run:  # Free memory changes no plan, and the leader checks it too.
            known = machines._replace(free_bytes=None, sizes=None)
            inputs = problem, options, gradient, strict, known
            key = codec.content_hash(codec.encode(inputs))
        last_key, last_sizes, plan = self._last
        if key != last_key or (last_sizes is not None and last_sizes != sizes()):
            advise = is_for_run or self._is_new_and_large(problem.circuit)
            plan_by = partial(plan_for_job, machines=machines, threads=options.threads)
            layout, storage = options.layout, options.storage
            if problem.response:
                parts = part_planners(problem, layout, storage)
                plan = codec.encode(with_others(*(plan_by(each, advise=False) for each in parts)))
            else:
                planner = planner_for(
                    problem, layout, gradient=gradient, storage=storage, strict=strict
                )
                planner.rounding = options.rounding
                planned = plan_by(planner, advise=advise)
                plan = codec.encode(as_chosen(planned, planner.problem, options.rounding))
            if key:
                self._last = key, sizes() if sizes.cache_info().currsize else None, plan
        return plan

    def plan_like(
        self, shape: Shape, problem: Problem, options: JobOptions, gradient: bool, strict: bool
    ) -> bytes:
        """Plan with the storage and split of a run's `shape`, whatever ranks there are."""
        from qshard.compiler.space_planner import planner_for
        from qshard.forecast.sizing import plan_like_run, with_storage_of

        planner = partial(planner_for, problem, options.layout, gradient=gradient, strict=strict)
        free_bytes = self._backend.machines_for(replace(options, ranks=1)).free_bytes
        has_its_own = problem.space or problem.circuit.qubits > shape.qubits + len(shape.tapering)
        stored_alike = None
        if options.storage == "auto" and not has_its_own:
            stored_alike = with_storage_of(shape, lambda storage: planner(storage=storage))
        chosen = stored_alike or planner(storage=options.storage)
        return codec.encode(plan_like_run(chosen, shape, free_bytes))

    def _is_new_and_large(self, circuit: Circuit) -> bool:
        """An optimizer may send the same gates with other numbers at every call."""
        size = circuit.qubits, len(circuit.gates)
        if circuit.qubits < _FEWEST_REVIEWED_QUBITS or size in self._reviewed:
            return False
        self._reviewed.add(size)
        return True


def require_storage(entry: RunEntry | None, given: Options) -> None:
    """A run keeps the storage of its plan. "auto" accepts any, and "irrep" any with a symmetry."""
    if entry is None or given.storage in (None, "auto"):
        return
    if given.storage in ("half", "even") and entry.spec.kind == "simulate":
        return  # Without a Hamiltonian, the planner reads it as "auto".
    goal, manifest = records.goal_of(entry), entry.manifest
    planned = goal.options.storage if goal else given.storage
    kind = procedure_of(entry.spec.kind)  # Vectors that are loaded are always of the run's plan.
    latest = manifest if manifest and manifest.plan == entry.spec.plan else None
    if known := entry.saved if kind.loads_vectors else latest:
        shape = known.state.shape
        is_irrep = given.storage == "irrep" and shape.group_order > 1 and not shape.is_half
        planned = "irrep" if is_irrep else shape.storage_option
        if entry.spec.grows and {planned, given.storage} == {"sector", "even"}:
            return  # Only some of its rounds have even storage.
    if planned != given.storage:
        remedy = f"Use resume --replan --storage {given.storage}"
        raise InputError(
            f"this run was planned with --storage {planned}, and {given.storage} storage rounds "
            f"otherwise. {'Choose another --run' if kind.needs_client else remedy}"
        )


def arithmetic() -> int:
    from qshard.arithmetic.plan import ARITHMETIC_VERSION

    return ARITHMETIC_VERSION


def is_outdated(entry: RunEntry, plan: bytes, problem: Problem) -> bool:
    """Whether this release cannot run the stored plan of a simulation, or must not."""
    is_foreign = entry.spec.arithmetic != arithmetic() or has_retired_passes(plan)
    return is_foreign or is_miscompiled(problem, plan)


def require_arithmetic(entry: RunEntry) -> None:
    if entry.spec.arithmetic != arithmetic():
        raise InputError(
            f"this run was planned for arithmetic {entry.spec.arithmetic}, and this release has "
            f"{arithmetic()}, which rounds otherwise. Use resume --replan"
        )


def require_current_plan(
    entry: RunEntry, fetch: Callable[[Literal["problem", "plan"]], bytes], steps: int | None
) -> None:
    """Refuse a training that needs `--replan`, before a write shuts out the release that ran it."""
    require_arithmetic(entry)
    records.require_kernels(entry, lambda: fetch("plan"), steps)
    if entry.growth and procedure_at(entry, steps).will_plan_again:
        if may_be_miscompiled(plan := fetch("plan")):
            refuse_miscompiled(codec.decode(fetch("problem"), Problem), plan)
        require_planner(planner_version_of(plan))
