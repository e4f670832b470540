"""The states of `exact`, which ranks load from a run's files since no circuit makes them."""

from msgspec.structs import replace

from qshard.api.connection import Connection, log
from qshard.api.runs import follow
from qshard.cluster.client.client import RunSnapshot
from qshard.cluster.protocol.calls import RunRef
from qshard.cluster.protocol.options import Options
from qshard.cluster.protocol.records import goal_of
from qshard.errors import InputError
from qshard.procedures.exact import SearchRecord, stored_states
from qshard.rank.loss_terms import StoredVector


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
