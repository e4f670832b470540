"""Runs the points of a sweep on one connection, each in a thread of its own."""

import logging
import os
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import cache, lru_cache, partial
from multiprocessing.pool import ThreadPool
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from msgspec import Struct
from msgspec.structs import force_setattr, replace

from qshard.api.connection import Connection, log
from qshard.api.exact import ExactStates
from qshard.api.inputs import (
    load_problem,
)
from qshard.api.notes import ChemistryNotes
from qshard.api.orbitals import with_orbitals
from qshard.api.same_target import has_target
from qshard.api.sameness import in_orbitals_of, system_differences
from qshard.api.solution import Solution
from qshard.api.sweep_labels import Label, run_names
from qshard.arrays import Floats
from qshard.chemistry import Molecule, SpinLattice, SpinOrder
from qshard.cluster.client.cancellation import cancelled
from qshard.cluster.client.leader import UnreachableError
from qshard.cluster.client.trouble import in_haste
from qshard.cluster.protocol.events import Committed, JobState, RunStatus
from qshard.displays import show_briefly
from qshard.errors import QshardError, RefusedError
from qshard.model.circuit import Circuit
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.model.spin_order import in_spin_order
from qshard.storage.ledger import checked_name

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
    energies: list[float] | None = None
    """Of several `states`, or of exact ones, lowest first."""
    nuclear_gradient: Floats | None = None
    """With optimised orbitals."""
    spin_order: SpinOrder | None = None
    """That of a trained run with electrons, which `params` carry too."""

    _repr_pretty_ = show_briefly

    def __post_init__(self) -> None:
        if self.params is not None:
            force_setattr(self, "params", in_spin_order(self.params, self.spin_order))


class PointCall(NamedTuple):
    """A point, and its call of `solve`, `exact` or `train`, which still lacks the run."""

    point: Label
    start: Label | None
    call: Callable[..., Solution | ExactStates | RunStatus]
    operator: Any
    params: Floats | None = None

    @property
    def label(self) -> str:
        return next(self.names())

    def names(self) -> Iterator[str]:
        """List the names that this point's run may have."""
        ends = [f".{each}" for each in self.start.names()] if self.start else [""]
        return (name + end for name in self.point.names() for end in ends)

    def widened(self, exists: Callable[[str], bool]) -> "PointCall":
        """Add the positions that an earlier, longer list of points or starts gave to runs."""
        point = self.point.widened(lambda k: any(map(exists, self._replace(point=k).names())))
        call = self._replace(point=point)
        start = self.start and self.start.widened(
            lambda k: any(map(exists, call._replace(start=k).names()))
        )
        return call._replace(start=start)


class Sweeping:
    """One sweep while it goes on, with a thread for each run that is followed."""

    def __init__(
        self,
        connection: Connection,
        name: str,
        settings: dict[str, Any],
        on_step: Callable[[str, Committed], object] | None,
        on_point: Callable[[SweepPoint], object] | None,
    ) -> None:
        self._client, self._settings = connection.client, {**settings, "cluster": connection}
        self._prefix = f"{name}." if connection.cluster_file else f"{Path(name)}{os.sep}"
        self._is_standing = bool(connection.cluster_file)
        self._on_step, self._on_point = on_step, on_point
        self._over, self._heard = threading.Event(), dict[str, int]()

    @property
    def is_over(self) -> bool:
        return self._over.is_set()

    def run_all(
        self, tasks: Sequence[PointCall], names: Sequence[str], at_once: int
    ) -> list[SweepPoint]:
        """Points are planned one by one, so that the first trains while the next is planned."""
        runs = [self._prefix + name for name in names]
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
        """Whether the run exists, even if it cannot be read.

        Its own point will fail, and say why.
        """
        try:
            return self._client.look_up(run)[1] is not None
        except UnreachableError:
            raise
        except QshardError:
            return True

    def run_names(self, tasks: Sequence[PointCall]) -> list[str]:
        """A point keeps its run, although other points may have changed its label."""

        @lru_cache(1)
        def problem_of(system: Any, spin_order: SpinOrder, qubits: int) -> Problem:
            problem = load_problem(Circuit(qubits), system, spin_order, checks="none")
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
                    or self._settings.get("warm_start") is not None
                    or np.array_equal(entry.spec.initial_params, start)
                )
                return is_start and not system_differences(stored, given)
            return False

        exists = cache(lambda name: self._exists(self._prefix + name))
        return run_names([task.widened(exists).names for task in tasks], exists, holds)

    def _run_point(self, task: PointCall, run: str) -> SweepPoint:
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
            row = _row_of(task.label, run, found)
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


def _row_of(point: str, run: str, found: Solution | ExactStates | RunStatus) -> SweepPoint:
    status = found if isinstance(found, RunStatus) else found.status
    row = SweepPoint(point, run, status.state, status.step, found.converged, status.energy)
    if isinstance(found, ExactStates):
        row = replace(row, doubt=found.doubt)
        return replace(row, energies=found.energies, nuclear_gradient=found.nuclear_gradient)
    row = replace(row, energy=found.energy, stalled=status.stalled)
    row = replace(row, params=status.params, spin_order=status.spin_order)
    if isinstance(found, RunStatus):
        return row
    return replace(
        row,
        reference_energy=found.reference_energy,
        exact_energy=found.exact_energy,
        ccsd_t_energy=found.ccsd_t_energy,
        doubt=found.doubt,
        energies=None if found.energies is None else found.energies.tolist(),
        nuclear_gradient=found.nuclear_gradient,
    )


def _label_message(record: logging.LogRecord) -> bool:
    """A point's warnings name it. What is routine for one run would be noise from many."""
    if not hasattr(_this_thread, "label"):
        return True
    record.msg, record.args = "%s: %s", (_this_thread.label, record.getMessage())
    is_routine = record.levelno < logging.WARNING or getattr(record, "kind", "") == "queued"
    return not (is_routine or _this_thread.sweeping.is_over)
