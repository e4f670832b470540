"""Names one of a run's states, and finds what ranks need in order to hold it."""

import operator
from collections.abc import Iterable
from dataclasses import dataclass
from typing import NamedTuple, Self

import numpy as np
from msgspec import Struct
from msgspec.structs import asdict, astuple, replace

from qshard.api.connection import Connection, RunLike, connected, run_ref
from qshard.api.notes import ChemistryNotes
from qshard.api.runs import circuit_of
from qshard.api.stored_states import saved_result, stored_vector
from qshard.api.subspace import subspace_of
from qshard.arrays import Floats
from qshard.chemistry.spin_terms import order_of_molecular_terms
from qshard.cluster.client.client import RunSnapshot
from qshard.cluster.protocol.options import Options
from qshard.errors import InputError
from qshard.model.circuit import Circuit
from qshard.model.meaning import Meaning
from qshard.model.problem import Problem
from qshard.model.readout import changes_samples
from qshard.model.search import basis_state_circuit
from qshard.model.spin_order import SpinOrder
from qshard.procedures import response
from qshard.rank.loss_terms import StoredVector
from qshard.rank.queries import Query
from qshard.rank.requests import Prepare
from qshard.state.layout import Shape
from qshard.storage.manifest import RunEntry, lacks_a_point
from qshard.units import counted


@dataclass(frozen=True)
class RunState:
    """One of the states of a run that has several. They count from 0, by rising energy.

    With a run's name it means the newest step. That of a result, `found[k]`, stays at its step.
    """

    run: RunLike
    state: int = 0


class ResultAtStep(Struct, frozen=True, eq=False):
    """A result that keeps its run's snapshot apart from its fields, which are those of `--json`.

    Its `status` carries that, so that copies which take only the fields have it too.
    """

    @property
    def snapshot(self) -> RunSnapshot | None:
        """The run at this step, where `result[k]` stays whatever becomes of the run."""
        return self._beside_status.get("snapshot")

    @property
    def _beside_status(self) -> dict[str, RunSnapshot | None]:
        status: object = asdict(self)["status"]
        return vars(status)

    def _at(self, run: RunSnapshot) -> Self:
        self._beside_status["snapshot"] = run
        return self

    def __reduce__(self) -> tuple[object, ...]:
        return type(self), astuple(self), self._beside_status

    def __setstate__(self, state: dict[str, RunSnapshot | None]) -> None:
        self._beside_status.update(state)


class StateSource(NamedTuple):
    """A state as a problem's circuit with its parameters, or as a vector that a run has stored."""

    problem: Problem
    params: Floats
    stored: StoredVector | None = None
    """With it, the circuit is only a stand-in, and the problem's `space` gives the storage."""
    shape: Shape | None = None
    """Of its run's plan. A session that is planned like it has the same bits on any ranks."""

    def request(self, *queries: Query) -> Prepare:
        """Ask ranks to make or load the state, and to answer the queries."""
        return Prepare(self.params, queries=queries, stored=self.stored)


def snapshots_of(connection: Connection, runs: Iterable[RunLike]) -> list[RunSnapshot]:
    """Fix the step of each run of a call. A run that is named twice is at one step."""
    newest: dict[str, RunSnapshot] = {}
    found = []
    for run in runs:
        snapshot = connection.client.snapshot(run_ref(run))
        found.append(snapshot if snapshot is run else newest.setdefault(snapshot.name, snapshot))
    return found


def state_of(
    connection: Connection, options: Options, run: RunSnapshot, index: int = 0
) -> StateSource:
    """Find the source of a run's state with this number."""
    problem, params = _result_with_state(connection, run)
    if problem.evolution or problem.origin:
        require_state(run.name, index, 1)
        problem, stored = saved_result(connection, run, problem)
        return StateSource(problem, np.zeros(0), stored, stored.state.shape)
    if not (problem.search and problem.space):
        return _made_by_circuit(connection, options, run, problem, params, index)
    require_state(run.name, index, problem.search.count)
    stored = stored_vector(connection, run, index, options)
    circuit = basis_state_circuit(problem.circuit.qubits, problem.space.reference)
    circuit = circuit.with_meaning(problem.circuit.meaning)
    return StateSource(replace(problem, circuit=circuit), np.zeros(0), stored, stored.state.shape)


def circuit_state(connection: Connection, run: RunSnapshot, index: int) -> StateSource:
    """Find the source of a run's state, and refuse a run whose state no circuit makes."""
    problem, params = _result_with_state(connection, run)
    circuit_of(problem)
    return _made_by_circuit(connection, Options(), run, problem, params, index)


def _result_with_state(connection: Connection, run: RunSnapshot) -> tuple[Problem, Floats]:
    if run.entry.spec.kind == response.KIND:
        raise InputError(f"the run {run.name} holds spectra, and no state. Use read_spectrum")
    return result_of_run(connection, run)


def result_of_run(connection: Connection, run: RunSnapshot) -> tuple[Problem, Floats]:
    """Read a run's result, and refuse one that has none yet. Its circuit carries its meaning."""
    if lacks_a_point(run.entry):
        raise InputError(f"the run {run.name} has evaluated no point yet, and so has no state")
    problem, params = connection.client.result(run)
    meaning = run.entry.spec.meaning or Meaning().in_order(ChemistryNotes.order_of(problem))
    return replace(problem, circuit=problem.circuit.with_meaning(meaning)), params


def order_of_results(problem: Problem) -> SpinOrder | None:
    """Return the spin order that a run has stored, or else the one of its molecule's terms."""
    order = ChemistryNotes.order_of(problem) or problem.circuit.spin_order
    if order or not problem.hamiltonian or ChemistryNotes.of(problem).spin_sites:
        return order
    return order_of_molecular_terms(problem.hamiltonian, problem.circuit.qubits)


def readout_label(circuit: Circuit, entry: RunEntry | None = None) -> dict[str, str | int | float]:
    """Give the label in which a run keeps its final measurements, which its problem lacks.

    The run of `entry` must not have others, since its label cannot change.
    """
    label = " ".join(map(str, circuit.readout or ()))
    if entry and circuit.readout and entry.spec.labels.get("readout", label) != label:
        raise InputError(
            "this run was begun with other measurements, and its samples follow those. Give them "
            "again, or none. To sample other bits, give simulate this circuit and the run's params"
        )
    return {"readout": label} if changes_samples(circuit.readout, circuit.qubits) else {}


def _made_by_circuit(
    connection: Connection,
    options: Options,
    run: RunSnapshot,
    problem: Problem,
    params: Floats,
    index: int,
) -> StateSource:
    """Diagonalise among a run's several states. Offline, ranks on this machine do that."""
    require_state(run.name, index, ChemistryNotes.of(problem).state_count if problem.starts else 1)
    if (label := run.entry.spec.labels.get("readout")) is not None:
        readout = tuple(map(int, str(label).split()))
        problem = replace(problem, circuit=problem.circuit.with_readout(readout))
    shape = connection.client.shape(run)
    if problem.starts:
        with connected(None if connection.client.is_offline else connection) as ranks:
            params = subspace_of(ranks, options, shape, problem, params).points[index]
    return StateSource(replace(problem, starts=()), params, shape=shape)


def finer_shape(bra: StateSource, ket: StateSource) -> Shape | None:
    """Choose the shape that a session for both states is planned like. Plain circuits have none."""
    shapes = [side.shape for side in (bra, ket) if side.shape]
    return max(shapes, key=lambda shape: shape.global_bits, default=None)


def require_state(run: str, index: int, count: int) -> None:
    """Refuse the number of a state that a run of `count` states lacks."""
    if not 0 <= operator.index(index) < count:
        raise InputError(
            f"the run {run} has {counted(count, 'state')}, counted from 0, and so no state {index}"
        )
