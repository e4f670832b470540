"""Finds the files of a vector that another run has stored, for the ranks that are to load it."""

import asyncio
from collections.abc import Iterable
from pathlib import Path

from msgspec.structs import replace

from qshard.cluster.coordinator.run_job import RunContext
from qshard.cluster.protocol import calls, records
from qshard.errors import InputError
from qshard.procedures.kinds import procedure_at
from qshard.rank.loss_terms import StoredVector
from qshard.storage.audit import require_undoubted
from qshard.storage.directory import has_shards_elsewhere
from qshard.storage.kept_states import kept_state
from qshard.storage.ledger import DamagedError
from qshard.storage.manifest import RunEntry, identity_of
from qshard.storage.state import StoredState
from qshard.storage.view import NoSuchRunError, RunView

MOST_REPAIRS = 3
"""Of the states that one request or one step reads."""


class LostTargetError(DamagedError):
    """A run needs other runs' vectors, of which no intact files are left."""

    def __init__(self, vectors: Iterable[StoredVector]) -> None:
        runs = " and of ".join(dict.fromkeys(vector.run for vector in vectors))
        super().__init__(f"this run needs a state of {runs}, whose files are lost or damaged")


async def as_stored(context: RunContext, vector: StoredVector) -> StoredVector:
    """Let ranks read only files that a run's record names. Amid a repair it may name none.

    Whichever run has the name now will do, if it has the state. Otherwise raise `InputError`.
    """
    if context.is_private and await asyncio.to_thread(has_shards_elsewhere, Path(vector.run)):
        raise InputError(
            f"the cluster of {vector.run} keeps its amplitudes elsewhere. To read them, start "
            "the cluster and give the run's name and --cluster"
        )
    ref = calls.RunRef(vector.run, vector.identity)
    try:
        entry = (await asyncio.to_thread(RunView, context.log_of(ref.name))).entry
    except NoSuchRunError:
        raise records.RunGoneError(ref, is_replaced=False) from None
    if (state := _files_in(entry, vector.state)) is None:
        if records.is_other(ref, entry.spec):
            raise records.RunGoneError(ref, is_replaced=True)
        raise InputError(f"the run {vector.run} has replaced that state's files. Ask again")
    kept = kept_state(entry, state.content)
    require_undoubted(vector.run, entry.audit.doubt or (kept.doubt if kept else ""))
    state = replace(state, phase=vector.state.phase)
    return StoredVector(vector.run, identity_of(entry.spec), state)


def require_repairable(run: str, entry: RunEntry, state: StoredState) -> None:
    """Refuse to wait for a lost state that a run only keeps, since it has gone on from there."""
    is_own = any(saved.state.content == state.content for saved in entry.vectors.values())
    if not (is_own or state.digest in procedure_at(entry).awaited_digests):
        raise DamagedError(
            f"the files of that state are lost or damaged, and {run} has replaced it, so it cannot "
            "compute it again. Any other run that gets the same bits will do"
        )


def _files_in(entry: RunEntry, wanted: StoredState) -> StoredState | None:
    content, vectors = wanted.content, [saved.state for saved in entry.vectors.values()]
    found = next((state for state in entry.states if state.content == content), None)
    if found not in vectors and wanted.digest in procedure_at(entry).awaited_digests:
        return replace(wanted, attempt=None, file_hashes=b"")
    return found
