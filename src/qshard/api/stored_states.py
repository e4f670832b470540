"""The states that no circuit makes alone, as those of `exact` and `evolve`, and that ranks load."""

from msgspec.structs import replace

from qshard.api.connection import Connection, log
from qshard.api.runs import follow
from qshard.cluster.client.client import RunSnapshot
from qshard.cluster.protocol.calls import RunRef
from qshard.cluster.protocol.options import Options
from qshard.cluster.protocol.records import goal_of
from qshard.errors import InputError
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.model.search import EigenSearch, basis_state_circuit
from qshard.procedures.exact import SearchRecord, stored_states
from qshard.procedures.kinds import procedure_at
from qshard.rank.loss_terms import StoredVector
from qshard.units import UNLIMITED_STEPS


def stored_vector(
    connection: Connection, run: RunSnapshot, index: int, options: Options
) -> StoredVector:
    """Find the files of a finished search's state. A run that has none goes on to make them."""
    client, entry = connection.client, run.entry
    record, ref = SearchRecord.of(entry), RunRef(run.name, run.identity)
    is_being_read = (goal := goal_of(entry)) and goal.reader
    has_ended = record.latest.is_finished or record.saved.is_finished or is_being_read
    if has_ended and not stored_states(entry):
        entry = client.snapshot(ref).entry
        if entry.spec.plan == run.entry.spec.plan and not stored_states(entry):
            log.info("The run has saved no state yet, and applies H as often again to make it.")
            events = client.make_states(ref, replace(options, storage=None, layout=None))
            follow(connection, events, None)
            entry = client.snapshot(events.run).entry
        if entry.spec.plan != run.entry.spec.plan:
            raise InputError(
                f"the run {run.name} has begun its search again. Ask again by its name"
            )
    if not (states := stored_states(entry)):
        raise InputError(
            f"the run {run.name} has not found its states yet. Go on with qshard resume"
        )
    assert run.identity
    return StoredVector(run.name, run.identity, states[index])


def saved_result(
    connection: Connection, run: RunSnapshot, problem: Problem
) -> tuple[Problem, StoredVector]:
    """Find the state of an evolution or from an origin, with a problem like a search's for it."""
    entry, space, qubits = run.entry, connection.client.space(run), problem.circuit.qubits
    if entry.manifest:
        step = entry.manifest.result.step
    else:
        step = entry.steps.length if procedure_at(entry, UNLIMITED_STEPS).is_complete else -1
    if not ((saved := entry.saved) and saved.step == step):
        remedy = "Go on with qshard resume --save-state final"
        if entry.spec.kind == "simulate":
            remedy = "Run the same command again"
        elif problem.origin:
            remedy += ", or give its parameters to simulate with that start and a run"
        raise InputError(f"the run {run.name} has not saved its last state. {remedy}")
    assert space and run.identity
    every, conserved = (1 << qubits) - 1, tuple[int, ...]()
    if len(space.counts) == 1:
        conserved = tuple(filter(None, (every & space.row_axes, every & ~space.row_axes)))
    elif len({*map(sum, space.counts)}) == 1:
        conserved = (every,)
    no_terms = PauliSum.from_terms([])
    search = EigenSearch(count=1, conserved=conserved, tolerances=(0, 0), unit=1, diagonal=no_terms)
    circuit = basis_state_circuit(qubits, space.reference).with_meaning(problem.circuit.meaning)
    problem = Problem(circuit, problem.hamiltonian, notes=problem.notes, space=space, search=search)
    return problem, StoredVector(run.name, run.identity, saved.state)
