"""Finds the files of a vector that another run has stored, for the ranks that are to load it."""

import asyncio
from pathlib import Path

from msgspec.structs import replace

from qshard.cluster.coordinator.run_job import RunContext
from qshard.cluster.protocol import calls, records
from qshard.errors import InputError, QshardError
from qshard.procedures.kinds import procedure_at
from qshard.rank.loss_terms import StoredVector, TargetState
from qshard.storage.directory import has_shards_elsewhere
from qshard.storage.ledger import DamagedError
from qshard.storage.view import RunView

MOST_REPAIRS = 3
"""Of the states that one request or one step reads."""


class LostTargetError(DamagedError):
    """A run needs another run's `vector`, of which no intact files are left."""

    def __init__(self, vector: StoredVector) -> None:
        super().__init__(f"this run needs a state of {vector.run}, whose files are lost or damaged")
        self.vector = vector


async def as_stored(context: RunContext, vector: StoredVector) -> StoredVector:
    """Let ranks read only files that a run's record names. Amid a repair it may name none."""
    if context.is_private and await asyncio.to_thread(has_shards_elsewhere, Path(vector.run)):
        raise InputError(
            f"the cluster of {vector.run} keeps its amplitudes elsewhere. To read them, start "
            "the cluster and give the run's name and --cluster"
        )
    ref = calls.RunRef(vector.run, vector.identity)
    view = await asyncio.to_thread(records.open_run, RunView, context.log_of(ref.name), ref)
    for saved in view.entry.vectors.values():
        if (saved.state.shape, saved.state.digest) == (vector.state.shape, vector.state.digest):
            return replace(vector, state=saved.state)
    if vector.state.digest in procedure_at(view.entry).awaited_digests:
        return replace(vector, state=replace(vector.state, attempt=None, file_hashes=b""))
    raise QshardError(f"the run {vector.run} has replaced that state's files. Ask again")


async def with_readable_files(
    context: RunContext, target: TargetState, was_unread: bool
) -> TargetState:
    """Name the files that a run's target has now. After ranks failed to read them, mend them."""
    if not target.stored:
        return target
    try:
        found = await as_stored(context, target.stored)
    except InputError as error:
        raise InputError(f"this run needs a state of {target.stored.run}, but {error}") from error
    is_lost = not found.state.attempt
    if is_lost or (was_unread and not await context.store.mend(found.run, [found.state], True)):
        raise LostTargetError(found)
    return replace(target, stored=found)
