"""Saving a rank's shards, loading a stored state, and running the forward pass in parts."""

from qshard.faults import fault_context
from qshard.placement.moves import PassRange, moves_between
from qshard.rank.loading import read_between_passes, read_into
from qshard.rank.state import LocalState
from qshard.state.layout import Layout
from qshard.storage.ledger import DamagedError
from qshard.storage.manifest import CIRCUIT_END
from qshard.storage.places import AnyPlace
from qshard.storage.shard_files import write_shards
from qshard.storage.state import ShardRecord, StoredState

AS_ORIGIN = -1
"""In place of a pass: another plan's vector is loaded for the forward sweep to act on."""


def shard_records(
    state: LocalState, digests: list[int], folder: AnyPlace, save_as: str | None
) -> tuple[ShardRecord, ...]:
    """Describe this rank's shards, and with `save_as` write them to files."""
    shards = zip(state.ownership.shards_of(state.mesh.rank), digests, strict=True)
    records = tuple(ShardRecord.of(state.ownership, shard, digest) for shard, digest in shards)
    if save_as is None:
        return records
    fault_context(phase="save")
    state.timeline.enter("save")
    with state.stopwatch.timing("save"):
        arguments = folder, save_as, records, state.work.psi, state.note_file_progress
        return state.replay.result_of(tuple[ShardRecord, ...], write_shards, *arguments)


def load_state(state: LocalState, folder: AnyPlace, stored: StoredState, start_pass: int) -> None:
    """The state before `start_pass`, from files written by any number of ranks."""
    state.layout = state.replay.result_of(Layout, _load, state, folder, stored, start_pass)


def _load(state: LocalState, folder: AnyPlace, stored: StoredState, start_pass: int) -> Layout:
    fault_context(phase="load")
    if start_pass == CIRCUIT_END:
        read_into(state, folder, stored, state.program.placement.resting_layout)
    elif start_pass == AS_ORIGIN:
        read_into(state, folder, stored, state.program.placement.start_layout)
    elif stored.ownership.sector:
        program = state.program
        state.layout = [program.placement.start_layout, *program.layouts_after["forward"]][
            start_pass
        ]
        read_between_passes(state, folder, stored)
    else:
        state.layout = stored.layout
        read_between_passes(state, folder, stored)
    if state.whole_digest(state.adopt()) != stored.digest:
        raise DamagedError("the state that was loaded does not have its manifest's digest")
    return state.layout


def run_forward_between(state: LocalState, start_pass: int, stop_pass: int | None) -> None:
    """psi is the state before `start_pass`. A sector is as the pass before that leaves it."""
    placed = state.program.placement.phases["forward"]
    runs = [
        (at, action) for at, action in enumerate(placed.actions) if isinstance(action, PassRange)
    ]
    chosen = [(at, run) for at, run in runs if start_pass <= run.start < (stop_pass or run.stop)]
    if start_pass == 0:
        first = 0
    elif state.ownership.sector:
        first = 1 + max(at for at, run in runs if run.stop <= start_pass)
    else:
        first, layout = (chosen[0][0], chosen[0][1].layout) if chosen else (0, placed.layout_after)
        state.execute(moves_between(state.layout, layout, state.ownership.shard_bits))
    state.run("forward", part=slice(first, chosen[-1][0] + 1 if chosen else 0))
