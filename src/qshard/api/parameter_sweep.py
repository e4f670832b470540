"""Many geometries or starting points in one call: a committed run for each, and one table."""

import logging
import os
import threading
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from functools import cache, lru_cache, partial
from multiprocessing.pool import ThreadPool
from pathlib import Path
from typing import Any, NamedTuple, Unpack

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from qshard.api.choices import Fields, OptimizerChoice, completed, fields_in
from qshard.api.connection import Connection, Resources, log, run_name, started
from qshard.api.inputs import (
    CircuitLike,
    ParamsLike,
    load_circuit,
    load_params,
    load_problem,
    read_operator,
)
from qshard.api.molecules import (
    DEFAULT_STEPS,
    AnsatzSettings,
    solve,
    usual_ansatz,
)
from qshard.api.notes import ChemistryNotes, Penalties
from qshard.api.orbitals import with_orbitals
from qshard.api.same_target import has_target
from qshard.api.sameness import in_orbitals_of, system_differences
from qshard.api.solution import Solution
from qshard.api.sources import load_system
from qshard.api.sweep_labels import Label, labelled, run_names
from qshard.api.training import train
from qshard.arrays import Floats
from qshard.chemistry import AnsatzName, Molecule, SpinLattice, SpinOrder
from qshard.cluster.client.cancellation import cancelled
from qshard.cluster.client.leader import UnreachableError
from qshard.cluster.client.trouble import as_part_of_work, in_haste
from qshard.cluster.node.resources import usable_cores
from qshard.cluster.protocol.events import Committed, JobState, RunStatus
from qshard.cluster.protocol.options import Options, SaveState, check_schedule, whole_number
from qshard.errors import InputError, QshardError, RefusedError
from qshard.model.circuit import Circuit
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.paths import FilePath
from qshard.storage.ledger import checked_name

_MOST_AT_ONCE = 256
"""Each run that is followed takes a thread and a connection."""
_MOST_STARTS = 100_000
_POLL_S = 0.02

_this_thread = threading.local()
"""The `label` and the `sweeping` of the point that it works on, if any."""


class SweepPoint(Struct, frozen=True, eq=False):
    """One row of a sweep's table."""

    point: str
    run: str
    state: JobState
    step: int = 0
    converged: bool = False
    """For a molecule without a circuit, as in `Solution`. Otherwise the optimizer's."""
    energy: float | None = None
    reference_energy: float | None = None
    exact_energy: float | None = None
    """Like `reference_energy`, only for a molecule without a circuit."""
    message: str = ""
    """Why it is not done."""
    params: Floats | None = None
    ccsd_t_energy: float | None = None
    """Where full CI was not computed."""
    stalled: bool = False
    doubt: str | None = None
    """As in `Solution`."""


class _PointCall(NamedTuple):
    """A point, and its call of `solve` or `train`, which still lacks the run."""

    point: Label
    start: Label | None
    call: Callable[..., Solution | RunStatus]
    operator: Any
    params: Floats | None = None

    @property
    def label(self) -> str:
        return next(self.names())

    def names(self) -> Iterator[str]:
        """Those that its run may have."""
        ends = [f".{each}" for each in self.start.names()] if self.start else [""]
        return (name + end for name in self.point.names() for end in ends)

    def widened(self, exists: Callable[[str], bool]) -> "_PointCall":
        """Add the positions that an earlier, longer list of points or starts gave to runs."""
        point = self.point.widened(lambda k: any(map(exists, self._replace(point=k).names())))
        call = self._replace(point=point)
        start = self.start and self.start.widened(
            lambda k: any(map(exists, call._replace(start=k).names()))
        )
        return call._replace(start=start)


def sweep(
    problems: Iterable[Any] | Mapping[Any, Any],
    *,
    run: FilePath,
    circuit: CircuitLike | None = None,
    starts: int | Iterable[ParamsLike] | None = None,
    steps: int | None = None,
    ansatz: AnsatzName | AnsatzSettings | Fields | None = None,
    optimizer: OptimizerChoice = None,
    penalties: Penalties | Fields | None = None,
    spin_order: SpinOrder | None = None,
    warm_start: FilePath | None = None,
    exact: bool | None = None,
    save_state: SaveState | None = None,
    at_once: int | None = None,
    on_step: Callable[[str, Committed], object] | None = None,
    on_point: Callable[[SweepPoint], object] | None = None,
    **resources: Unpack[Resources],
) -> list[SweepPoint]:
    """`solve` each molecule, or `train` a `circuit` on each Hamiltonian, from each of `starts`.

    A mapping's keys label the points. `starts` is a number of random starts, or for a circuit their
    parameters. A point that fails does not stop the others: its row says why. The same call again
    resumes every run. The callbacks are called from several threads.
    """
    check_schedule(steps, save_state)
    sources = labelled(problems)
    if circuit is None:
        fields = fields_in(ansatz) | ({"spin_order": spin_order} if spin_order else {})
        tasks = _molecule_tasks(sources, fields, starts, partial(solve, steps=steps, exact=exact))
    elif fields_in(ansatz) or exact:
        raise InputError("an ansatz and exact energies are for molecules without a circuit")
    else:
        training = partial(_train, steps=steps, spin_order=spin_order)
        tasks = _circuit_tasks(sources, load_circuit(circuit), starts, training)
    with started(resources) as (connection, options):
        settings = {**resources, "cluster": connection, "optimizer": optimizer}
        settings |= {"penalties": penalties, "warm_start": warm_start, "save_state": save_state}
        sweeping = _Sweeping(connection, run_name(run), settings, on_step, on_point)
        most = _usual_at_once(connection, options) if at_once is None else at_once
        return sweeping.run_all(tasks, whole_number("at-once", most, 1, _MOST_AT_ONCE))


@as_part_of_work()
def _train(*inputs: Any, run: str, steps: int | None, **settings: Any) -> RunStatus:
    """A run that exists keeps its length."""
    entry = None if steps else settings["cluster"].client.look_up(run)[1]
    stored = entry.activity.total_steps if entry else None
    return train(*inputs, run=run, steps=steps or stored or DEFAULT_STEPS, **settings)


def _molecule_tasks(
    sources: dict[Label, Any], ansatz: Fields, starts: object, solving: Callable[..., Solution]
) -> list[_PointCall]:
    molecules = {label: _loaded(label, load_system, each) for label, each in sources.items()}
    if starts is None:
        return [
            _PointCall(label, None, partial(solving, m, ansatz=ansatz), m)
            for label, m in molecules.items()
        ]
    if isinstance(starts, Iterable):
        raise InputError("starting parameters need a circuit. qshard ansatz writes a molecule's")
    first = ansatz.get("seed", 0)
    seeds = range(first, first + whole_number("starts", starts, 1, _MOST_STARTS))
    _require_random_start(next(iter(molecules.values())), ansatz)
    return [
        _PointCall(
            label, Label(f"seed{seed}"), partial(solving, m, ansatz={**ansatz, "seed": seed}), m
        )
        for label, m in molecules.items()
        for seed in seeds
    ]


def _require_random_start(molecule: Molecule | SpinLattice, ansatz: Fields) -> None:
    usual = {"name": usual_ansatz(molecule)}
    one, other = (completed(AnsatzSettings, {**ansatz, "seed": seed}, usual) for seed in (0, 1))
    if np.array_equal(one.build(molecule).params, other.build(molecule).params):
        raise InputError(
            f"the ansatz {one.name} has no random start. For other starts, write its circuit with "
            "qshard ansatz, and give that as the sweep's circuit"
        )


def _circuit_tasks(
    sources: dict[Label, Any],
    circuit: Circuit,
    starts: int | Iterable[ParamsLike] | None,
    training: Callable[..., RunStatus],
) -> list[_PointCall]:
    points: dict[Label | None, Floats | None] = {None: None}
    if isinstance(starts, Iterable):
        points = {n: load_params(each, circuit) for n, each in labelled(starts).items()}
    elif starts is not None:
        count = len(circuit.parameters)
        points = {
            Label(f"seed{seed}"): np.random.default_rng(seed).uniform(-np.pi, np.pi, count)
            for seed in range(whole_number("starts", starts, 1, _MOST_STARTS))
        }
    operators = {label: _loaded(label, read_operator, each) for label, each in sources.items()}
    return [
        _PointCall(label, start, partial(training, circuit, operator, params), operator, params)
        for label, operator in operators.items()
        for start, params in points.items()
    ]


def _loaded(label: Label, load: Callable[[Any], Any], source: Any) -> Any:
    """Every input is read before any run starts."""
    try:
        return load(source)
    except InputError as error:
        raise InputError(f"point {label.name}: {error}") from error


def _usual_at_once(connection: Connection, options: Options) -> int:
    """A standing cluster queues the runs itself. This machine takes one for each core."""
    if connection.cluster_file:
        return _MOST_AT_ONCE
    cores = [each if isinstance(each, int) else 1 for each in (options.ranks, options.threads)]
    return min(max(1, usable_cores() // (cores[0] * cores[1])), _MOST_AT_ONCE)


class _Sweeping:
    """One sweep while it goes on, with a thread for each run that is followed."""

    def __init__(
        self,
        connection: Connection,
        name: str,
        settings: dict[str, Any],
        on_step: Callable[[str, Committed], object] | None,
        on_point: Callable[[SweepPoint], object] | None,
    ) -> None:
        self._client, self._settings = connection.client, settings
        self._prefix = f"{name}." if connection.cluster_file else f"{Path(name)}{os.sep}"
        self._is_standing = bool(connection.cluster_file)
        self._on_step, self._on_point = on_step, on_point
        self._over, self._heard = threading.Event(), dict[str, int]()

    @property
    def is_over(self) -> bool:
        return self._over.is_set()

    def run_all(self, tasks: Sequence[_PointCall], at_once: int) -> list[SweepPoint]:
        """Points are planned one by one, so that the first trains while the next is planned."""
        runs = [self._prefix + name for name in self._run_names(tasks)]
        if self._is_standing:
            runs = [*map(checked_name, runs)]
        log.addFilter(_label_message)
        try:
            with ThreadPool(min(at_once, len(tasks))) as pool:
                rows = []
                for task, run in zip(tasks, runs, strict=True):
                    rows.append(row := pool.apply_async(self._run_point, [task, run]))
                    while not (row.ready() or self._exists(run)):
                        row.wait(_POLL_S)
                return [row.get() for row in rows]
        finally:
            self._over.set()
            for run in runs:
                self._client.release(run)

    def _exists(self, run: str) -> bool:
        """So does one that cannot be read. Its own point will fail, and say why."""
        try:
            return self._client.look_up(run)[1] is not None
        except UnreachableError:
            raise
        except QshardError:
            return True

    def _run_names(self, tasks: Sequence[_PointCall]) -> list[str]:
        """A point keeps its run, although other points may have changed its label."""

        @lru_cache(1)
        def problem_of(system: Any, spin_order: SpinOrder, qubits: int) -> Problem:
            problem = load_problem(Circuit(qubits), system, spin_order, checks_fit=False)
            return with_orbitals(problem, getattr(system, "orbital_basis", None))

        def holds(name: str, point: int) -> bool:
            with suppress(QshardError):
                ref, entry = self._client.look_up(self._prefix + name)
                stored, start = self._client.problem(ref), tasks[point].params
                assert entry
                system, qubits = tasks[point].operator, stored.circuit.qubits
                if isinstance(system, Molecule | SpinLattice) and not has_target(stored, system):
                    return False
                qubits = system.qubits if isinstance(system, SpinLattice) else qubits
                order = ChemistryNotes.of(stored).spin_order
                given = problem_of(in_orbitals_of(stored, system), order, qubits)
                if isinstance(system, PauliSum):  # Its notes have at most the sweep's spin order.
                    given = replace(given, notes=stored.notes)
                is_start = (
                    start is None
                    or self._settings["warm_start"] is not None
                    or np.array_equal(entry.spec.initial_params, start)
                )
                return is_start and not system_differences(stored, given)
            return False

        exists = cache(lambda name: self._exists(self._prefix + name))
        return run_names([task.widened(exists).names for task in tasks], exists, holds)

    def _run_point(self, task: _PointCall, run: str) -> SweepPoint:
        _this_thread.label, _this_thread.sweeping = task.label, self
        cancelled.set(self._over)
        try:
            found = task.call(
                run=run, on_step=partial(self._hear, task.label, run), **self._settings
            )
        except QshardError as error:
            state: JobState = "refused" if isinstance(error, RefusedError) else "failed"
            row = SweepPoint(task.label, run, state, self._step_of(run), message=str(error))
        else:
            status, solved = (found.status, found) if isinstance(found, Solution) else (found, None)
            row = SweepPoint(
                task.label,
                run,
                status.state,
                status.step,
                found.converged,
                found.energy,
                reference_energy=solved.reference_energy if solved else None,
                exact_energy=solved.exact_energy if solved else None,
                params=status.params,
                stalled=status.stalled,
                ccsd_t_energy=solved.ccsd_t_energy if solved else None,
                doubt=solved.doubt if solved else None,
            )
        if self._on_point and not self.is_over:
            self._on_point(row)
        return row

    def _step_of(self, run: str) -> int:
        """Find how far a failed point's run has got, without waiting for a cluster that is away."""
        with suppress(QshardError), in_haste():
            if entry := self._client.look_up(run)[1]:
                return entry.steps.length
        return self._heard.get(run, 0)

    def _hear(self, label: str, run: str, step: Committed) -> None:
        self._heard[run] = step.step
        if self.is_over:
            raise QshardError("the sweep was interrupted")
        if self._on_step:
            self._on_step(label, step)


def _label_message(record: logging.LogRecord) -> bool:
    """A point's warnings name it. What is routine for one run would be noise from many."""
    if not hasattr(_this_thread, "label"):
        return True
    record.msg, record.args = "%s: %s", (_this_thread.label, record.getMessage())
    is_routine = record.levelno < logging.WARNING or getattr(record, "kind", "") == "queued"
    return not (is_routine or _this_thread.sweeping.is_over)
