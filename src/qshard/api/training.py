"""Training runs. Each step is committed to the run's ledger before it is reported."""

import os
from functools import partial
from typing import Unpack

import numpy as np
from msgspec.structs import asdict, replace

from qshard import codec
from qshard.api.choices import Fields, OptimizerChoice, completed, optimizer_for
from qshard.api.connection import (
    Resources,
    RunLike,
    log,
    run_name,
    run_ref,
    started,
)
from qshard.api.inputs import (
    CircuitLike,
    ParamsLike,
    load_circuit_for,
    load_params,
    load_point,
    load_problem,
    read_operator,
    show_reference,
)
from qshard.api.losses import (
    LossLike,
    at_one_step,
    checks_on,
    gain_of,
    operator_of,
    settings_of,
    started_from,
    with_loss,
)
from qshard.api.meaning import with_meaning_of
from qshard.api.named_states import StateLike
from qshard.api.notes import ChemistryNotes, Penalties
from qshard.api.pools import PoolLike, with_pool
from qshard.api.run_states import readout_label
from qshard.api.runs import OnStep, detach_from, follow, intact_problem
from qshard.api.spin_order import order_label
from qshard.api.starts import require_one_start, start_for
from qshard.api.stored_terms import in_stored_terms
from qshard.api.warm_start import (
    EarlierResult,
    inherited_order,
    is_start_of,
    lowest_start,
    require_same_order,
    warm_starts,
)
from qshard.chemistry import Molecule, SpinLattice, SpinOrder
from qshard.cluster.protocol.events import RunStatus
from qshard.cluster.protocol.options import SaveState, check_schedule
from qshard.errors import InputError
from qshard.formats.determinants import DeterminantsLike
from qshard.model.adaptation import AdaptLimits
from qshard.model.problem import Problem
from qshard.optimizers.settings import Method
from qshard.paths import FilePath, local_path
from qshard.storage.manifest import RunEntry


def train(
    circuit: CircuitLike,
    hamiltonian: LossLike,
    params: ParamsLike = None,
    *,
    run: FilePath,
    steps: int,
    optimizer: OptimizerChoice = None,
    save_state: SaveState | None = None,
    spin_order: SpinOrder | None = None,
    penalties: Penalties | Fields | None = None,
    determinants: DeterminantsLike | None = None,
    start: StateLike | None = None,
    warm_start: FilePath | None = None,
    pool: PoolLike | None = None,
    limits: AdaptLimits | Fields | None = None,
    on_step: OnStep | None = None,
    detach: bool = False,
    **resources: Unpack[Resources],
) -> RunStatus:
    """Train until the run has `steps` steps or converges. The same call again resumes it.

    The `hamiltonian` may be a `Loss`.
    Whatever is not given stays as the run has stored it. A new run uses Adam, interleaved spins
    and no penalties. Parameters that the run `warm_start` also has, by name, start from its result,
    adapted to this molecule's orbitals if both circuits are qshard's ansatz circuits.
    The spin order is by default the one that the circuit or parameters carry. A circuit that
    carries none, and begins as that run's does, takes that run's.
    `determinants` replace the circuit's reference, as in `start_from`, and so are part of it.
    With a `start`, such as a state of `exact`, the circuit acts on that instead of on all zeros.

    With a `pool` this is ADAPT-VQE: its generators are added after the circuit, within `limits`.
    A new run then uses L-BFGS.

    With `detach` it returns as soon as a standing cluster has started or queued the run.
    """
    check_schedule(steps, save_state)
    require_one_start(start, determinants=determinants, a_warm_start=warm_start)
    with started(resources, detach) as (connection, options):
        ref, entry = connection.client.look_up(run_name(run))
        default: Method = "adam" if pool is None else "lbfgs"
        settings = optimizer_for(optimizer, entry.spec.optimizer if entry else None, default)
        loss, hamiltonian = hamiltonian, operator_of(hamiltonian)
        content = read_operator(hamiltonian)
        earlier = intact_problem(connection, ref) if entry else None
        stored_order = ChemistryNotes.order_of(earlier) if earlier else None
        stated = spin_order or stored_order
        circuit = load_circuit_for(circuit, hamiltonian)
        readout = readout_label(circuit, entry)
        if params is not None:
            circuit, params = load_point(circuit, params)
        start, loss = at_one_step(connection, options, start, loss)
        circuit, origin = started_from(connection, options, circuit, start, content, stated)
        if warm_start is not None:
            local_path(warm_start)  # The label keeps it as it is written.
        warm, source = None, "" if warm_start is None else os.path.normpath(warm_start)
        may_be_gone = entry and entry.spec.labels.get("warm_start") == source
        if source and (not may_be_gone or connection.client.look_up(run_name(source))[1]):
            warm = EarlierResult.read(connection, warm_start or source)
        if warm and not (stated or entry or circuit.spin_order):
            starting = partial(start_for, content, determinants, circuit, is_trial=True)
            stated = inherited_order(warm, circuit, starting)
        is_molecular = isinstance(content, Molecule)
        notes = ChemistryNotes.of(earlier) if earlier and is_molecular else ChemistryNotes()
        weights = completed(Penalties, penalties, asdict(notes.penalties))
        problem = load_problem(
            start_for(content, determinants, circuit, stated),
            hamiltonian if isinstance(hamiltonian, SpinLattice) else content,
            stated,
            weights,
            checks=checks_on(origin),
        )
        if isinstance(content, Molecule) and not origin:
            show_reference(content)
        if entry and params is None and warm_start is None:
            first = entry.spec.initial_params
            if len(first) != len(problem.circuit.parameters):  # The run will refuse this circuit.
                first = np.zeros(len(problem.circuit.parameters))
        else:
            if params is None and warm_start is not None:
                params = [0.0] * len(problem.circuit.parameters)
            first = load_params(params, problem.circuit)
        labels: dict[str, str | int | float] = {}
        if source:
            labels = {"warm_start": source, "params": codec.content_hash(first.tobytes())}
        if entry and source and not warm and entry.spec.labels.items() >= labels.items():
            first = entry.spec.initial_params
        elif warm:
            if not entry:
                require_same_order(warm, problem)
            starts = warm_starts(warm, problem, first)
            if entry and is_start_of(entry.spec.initial_params, starts):
                first = entry.spec.initial_params
            else:
                first = lowest_start(connection, options, problem, starts)
        if pool is not None:
            stored = earlier.adaptation if earlier else None
            problem = with_pool(problem, pool, limits, settings, stored)
        elif limits is not None:
            raise InputError("limits are for a circuit that grows, so give a pool too")
        problem = with_spin_order(problem, entry, stored_order)
        problem, terms = with_loss(connection, options, problem, loss, origin)
        gain = gain_of(loss, problem.hamiltonian)
        problem = in_stored_terms(connection, ref, entry, problem, gain)
        problem = problem if entry else with_meaning_of(problem, origin)
        labels |= order_label(problem) | readout
        events = connection.client.train(
            ref,
            problem,
            first,
            settings,
            steps,
            save_state,
            options,
            settings=settings_of(terms),
            labels=labels,
        )
        return detach_from(connection, events) if detach else follow(connection, events, on_step)


def resume(
    run: RunLike,
    *,
    steps: int | None = None,
    replan: bool = False,
    from_audit: bool = False,
    save_state: SaveState | None = None,
    on_step: OnStep | None = None,
    detach: bool = False,
    **resources: Unpack[Resources],
) -> RunStatus:
    """Go on from the last committed step, to a total of `steps` if that is given.

    Whatever is not given stays as the run has stored it. `detach` is as for `train`.
    With `from_audit`, a run that has failed first gives up the steps since its last audit.
    """
    check_schedule(steps, save_state)
    with started(resources, detach) as (connection, options):
        events = connection.client.resume(
            run_ref(run), steps, save_state, options, replan, from_audit
        )
        return detach_from(connection, events) if detach else follow(connection, events, on_step)


def with_spin_order(problem: Problem, entry: RunEntry | None, stored: SpinOrder | None) -> Problem:
    """Note the circuit's order beside an operator on qubits, unless the run began without one."""
    if not (order := problem.circuit.spin_order) or problem.notes:
        return problem
    if stored not in (None, order):
        raise InputError(f"this run has {stored} spins, not {order}; choose another --run")
    noted = replace(problem, notes=ChemistryNotes(spin_order=order).stored())
    if entry is None or stored or codec.content_hash(codec.encode(noted)) == entry.spec.problem:
        return noted
    if order != "interleaved":
        log.warning(
            "warning: this run did not store a spin order when it began, so give "
            "--spin-order %s (spin_order=) to analyze and ci_matrix too.",
            order,
        )
    return problem
