"""The evolution of any state in real or imaginary time, as a durable run."""

from collections.abc import Mapping
from contextlib import nullcontext
from typing import Unpack

import numpy as np
from msgspec.structs import replace
from numpy.typing import ArrayLike

from qshard import codec
from qshard.api.connection import (
    Cluster,
    Connection,
    Resources,
    RunLike,
    connected,
    run_name,
    run_ref,
    started,
)
from qshard.api.inputs import (
    CircuitLike,
    OperatorLike,
    ParamsLike,
    check_named_qubits,
    load_point,
)
from qshard.api.losses import span_of_stored
from qshard.api.meaning import with_meaning_of
from qshard.api.named_states import StateLike, check_alike, load_states, problem_on
from qshard.api.run_states import ResultAtStep, RunState
from qshard.api.runs import OnStep, detach_from, follow_to_end, temporary_run
from qshard.api.sameness import hamiltonian_of
from qshard.api.spin_order import order_label
from qshard.api.stored_terms import in_stored_terms
from qshard.arrays import Complexes, Floats
from qshard.chemistry import SpinOrder
from qshard.cluster.client.client import RunSnapshot
from qshard.cluster.protocol.events import RunStatus
from qshard.cluster.protocol.options import Options, SaveState, check_schedule
from qshard.cluster.protocol.records import HistoryGapError
from qshard.errors import InputError
from qshard.model.circuit import Circuit
from qshard.model.evolution import SHORT_TIME, EvolutionForm
from qshard.model.numbers import flag
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.paths import FilePath
from qshard.procedures.evolution import KIND, EvolutionSettings
from qshard.rank.loss_terms import TargetState
from qshard.storage.manifest import TEMPORARY

_MOST_TIMES, _LONGEST_PHASE = 20_000, 1e9
"""The times travel with every entry of the ledger."""


class Evolution(ResultAtStep, frozen=True, eq=False):
    """What `evolve` has observed, with an entry in each array for each time that was reached."""

    times: Floats
    energies: Floats
    """NaN if a `step` was given without a Hamiltonian."""
    overlaps: Complexes
    """<start|state>, with the phase of the Hamiltonian's constant."""
    values: dict[str, Floats]
    """The means of the observables, by name."""
    log_norms: Floats
    """In imaginary time the state is normalised, and would have exp of this as its length."""
    run: str | None
    status: RunStatus

    @property
    def state(self) -> RunState:
        """The state at the last time, for `evolve`, `analyze`, `overlap` or a `Loss`."""
        if self.run is None:
            raise InputError("an evolution keeps its state only if it is given a run")
        return RunState(self.snapshot or self.run)


def evolve(
    state: StateLike,
    hamiltonian: OperatorLike | None,
    times: ArrayLike,
    observables: Mapping[str, OperatorLike] | None = None,
    *,
    run: FilePath | None = None,
    imaginary: bool = False,
    step: CircuitLike | tuple[CircuitLike, ParamsLike] | None = None,
    spin_order: SpinOrder | None = None,
    save_state: SaveState | None = None,
    on_step: OnStep | None = None,
    detach: bool = False,
    **resources: Unpack[Resources],
) -> Evolution:
    """Apply exp(-iHt) to a state, and observe it at each time. The same call again resumes the run.

    Args:
        state: That at time 0: a run, one of its states, or a circuit with its parameters.
        hamiltonian: H. None is that of the state's run. With a `step` it is only measured, and
            None is none: the energies are then NaN, and the last state has no Hamiltonian.
        times: They are reached in the given order. Each is one step of the run.
        observables: Operators by name.
        run: A directory, or with `cluster` a name. Without one, nothing is kept.
        imaginary: Apply exp(-Ht) instead, and normalise the state. The run fails before a time
            at which rounding may have grown to 1e-10, since the start lacks the lowest state.
        step: A circuit that is applied instead, such as one step of Trotter's formula. The times
            then count how often.
        spin_order: Of the qubits, if neither the state nor the operators show it.
        save_state: When the state is written, besides every minute or so unless it is "never".
        on_step: Called with each time's commit.
        detach: Return as soon as a standing cluster has started or queued the run.
        **resources: Where it runs.
    """
    check_schedule(None, save_state)
    moments = _checked_times(times, imaginary := flag(imaginary, "imaginary"), step is not None)
    observables = {} if observables is None else observables
    if not (isinstance(observables, Mapping) and all(isinstance(key, str) for key in observables)):
        raise InputError("observables must be a dictionary from names to operators")
    if detach and run is None:
        raise InputError("an evolution that is detached needs a run")
    with started(resources, detach) as (connection, options):
        given = state, hamiltonian, [*observables.values()], spin_order
        duration = float(abs(moments).max())
        problem, start = evolution_problem(connection, options, *given, imaginary, step, duration)
        assert problem.hamiltonian is not None
        weight = abs(problem.hamiltonian.coefficients).sum()
        if step is None and weight * abs(np.diff(moments, prepend=0)).sum() > _LONGEST_PHASE:
            raise InputError(
                "these times would take billions of applications of H. Check the units"
            )
        settings = EvolutionSettings(start, moments, tuple(observables))
        with temporary_run(connection, KIND) if run is None else nullcontext(run_name(run)) as name:
            ref, entry = connection.client.look_up(name)
            # In imaginary time, a change of H can grow without bound.
            gain = np.inf if imaginary else max(1.0, 2 * duration * (step is None))
            problem = in_stored_terms(connection, ref, entry, problem, gain)
            encoded = codec.encode(settings)
            saving = "never" if run is None else save_state
            events = connection.client.train(
                ref, problem, start.params, None, len(moments), saving, options, KIND, encoded,
                labels=order_label(problem) | ({TEMPORARY: 1} if run is None else {}),
            )  # fmt: skip
            if detach:
                detach_from(connection, events)
            else:
                follow_to_end(connection, events, on_step)
            found = evolution_of(connection, connection.client.snapshot(events.run))
        return found if run is not None else replace(found, run=None)


def read_evolution(run: RunLike, *, cluster: Cluster = None) -> Evolution:
    """What a run of `evolve` has observed so far, also while it goes on.

    If some rows are lost, this raises `HistoryGapError`, whose `result` has the others.
    """
    with connected(cluster) as connection:
        return evolution_of(connection, connection.client.snapshot(run_ref(run)))


def evolution_problem(
    connection: Connection,
    options: Options,
    state: StateLike,
    hamiltonian: OperatorLike | None,
    observables: list[OperatorLike],
    spin_order: SpinOrder | None,
    imaginary: bool = False,
    step: CircuitLike | tuple[CircuitLike, ParamsLike] | None = None,
    duration: float = 0.0,
) -> tuple[Problem, TargetState]:
    """Make the problem of an evolution, and its start as the ranks are told of it."""
    (source,) = load_states(connection, replace(options, storage=None, layout=None), state)
    check_named_qubits(state, hamiltonian, *observables)
    operator = PauliSum.from_terms([]) if hamiltonian is None and step is not None else hamiltonian
    problem = with_meaning_of(problem_on(source, operator, observables, spin_order), source)
    span = span_of_stored(source) if source.stored else None
    form = EvolutionForm(imaginary, None if step is None else _bound(step, problem), span)
    if form.step and form.step.spin_order and problem.circuit.meaning.kind != "spins":
        problem = replace(problem, circuit=problem.circuit.with_spin_order(form.step.spin_order))
    form = replace(form, duration=duration) if duration > SHORT_TIME else form
    problem = replace(problem, evolution=form)
    return problem, TargetState(np.array(source.params), None, source.stored)


def _bound(step: CircuitLike | tuple[CircuitLike, ParamsLike], problem: Problem) -> Circuit:
    circuit, values = load_point(*step) if isinstance(step, tuple) else load_point(step, None)
    if circuit.parameters and not isinstance(step, tuple):
        raise InputError("the step has parameters, so give it as a pair (circuit, parameters)")
    check_alike(problem, Problem(circuit))
    return circuit.bind(dict(zip(circuit.parameters, values.tolist(), strict=True)))


def _checked_times(times: ArrayLike, imaginary: bool, has_step: bool) -> Floats:
    found = np.atleast_1d(times if isinstance(times, np.ndarray) else np.array(times, object))
    try:
        found = np.array([*map(float, found)]) if found.dtype.kind != "c" else found[:0]
    except (TypeError, ValueError):
        found = found[:0]
    if not (0 < len(found) <= _MOST_TIMES and np.isfinite(found).all()):
        raise InputError(
            f"times must be a list of 1 to {_MOST_TIMES:,} real numbers. For imaginary time, give "
            "imaginary=True"
        )
    if imaginary and has_step:
        raise InputError("a circuit is no step in imaginary time. Give only one of the two")
    if (imaginary or has_step) and (np.diff(found, prepend=0) < 0).any():
        raise InputError("in imaginary time, or with a step, times must rise from 0 or more")
    if has_step and (found % 1).any():
        raise InputError("with a step, times count how often it is applied, and must be whole")
    return found


def evolution_of(connection: Connection, run: RunSnapshot) -> Evolution:
    """Read the rows of a run at one step."""
    if run.entry.spec.kind != KIND:
        raise InputError(f"the run {run.name} is no evolution")
    settings = codec.decode(run.entry.spec.settings, EvolutionSettings)
    by_step, gaps = connection.client.surviving_answers(run)
    answers = [*by_step.values()]
    rows = np.reshape([each.numbers for each in answers], (-1, 3 + len(settings.names)))
    energies, status = np.array([each.value for each in answers]), connection.client.status(run)
    if answers and not energies.any() and _has_only_a_step(connection.client.problem(run)):
        energies, status = energies * np.nan, replace(status, energy=None)
    found = Evolution(
        times=settings.times[[*by_step]],
        energies=energies,
        overlaps=rows[:, 0] + 1j * rows[:, 1],
        values=dict(zip(settings.names, rows.T[3:].copy(), strict=True)),
        log_norms=rows[:, 2].copy(),
        run=run.name,
        status=status,
    )._at(run)
    if gaps:
        raise HistoryGapError(f"{gaps}. The error's `result` has the other rows", result=found)
    return found


def _has_only_a_step(problem: Problem) -> bool:
    return bool(problem.evolution and problem.evolution.step and not hamiltonian_of(problem))
