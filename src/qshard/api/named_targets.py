"""Recognises the states that a program of `open_run` names, after their runs have gone on.

Only that program can go on with its run. So the run notes which runs it was given, and then keeps
their states as they were, also if those runs are trained further or removed.
"""

import os
from collections.abc import Sequence
from pathlib import Path

import msgspec
from msgspec import Struct, field

from qshard import codec
from qshard.api.connection import Connection, log, run_ref
from qshard.api.losses import read_states
from qshard.api.named_states import StateLike
from qshard.api.run_states import RunState, StateSource
from qshard.cluster.protocol.calls import RunRef
from qshard.cluster.protocol.options import Options
from qshard.errors import InputError
from qshard.storage.containment import origin_of
from qshard.storage.ledger import DamagedError
from qshard.storage.manifest import RunEntry

_LABEL = "states"


class _NamedRun(Struct, frozen=True):
    """A run's state, as a call has named it."""

    name: str = field(name="name")
    """As a path from the program's own run, since the folders above both may be renamed."""
    index: int = field(name="index")
    origin: str = field(name="origin", default="")
    """Empty if there is no such run."""
    step: int = field(name="step", default=0)


class _Note(Struct, frozen=True):
    """What a run keeps in its label."""

    question: str = field(name="question")
    """A hash of all that the call gave, but for its states and its Hamiltonian's terms."""
    runs: list[_NamedRun | None] = field(name="runs")
    hashes: list[str] = field(name="hashes")
    """Of each state as it was then."""


def states_label(
    connection: Connection,
    reader: str,
    question: str,
    states: Sequence[StateLike],
    sources: Sequence[StateLike],
) -> dict[str, str | int | float]:
    """Give the label for a new run, from the states as they were named and as they were read."""
    runs = [_run_of(connection, reader, state) for state in states]
    hashes = [_hash_of(each) for each in sources if isinstance(each, StateSource)]
    note = msgspec.json.encode(_Note(question, runs, hashes)).decode()
    return {_LABEL: note} if any(runs) else {}


def names_its_states(
    connection: Connection,
    options: Options,
    reader: str,
    entry: RunEntry,
    question: str,
    states: Sequence[StateLike],
) -> bool:
    """Tell whether a call is the one that began a run, whatever has become of its states' runs."""
    if _LABEL not in entry.spec.labels:
        return False
    note, changed = msgspec.json.decode(str(entry.spec.labels[_LABEL]), type=_Note), []
    if note.question != question:
        return False
    for state, before, known in zip(states, note.runs, note.hashes, strict=True):
        now = _run_of(connection, reader, state)
        is_comparable = before and now and before.index == now.index
        if before and now and is_comparable and _is_same_run(connection, reader, before, now):
            changed += [before] * (before.step != now.step)
        elif _hash_of(*read_states(connection, options, state)) != known:
            return False
    for run in changed:
        log.warning(
            "warning: the run goes on with the state that %s had at step %d. For another, choose "
            "another run.",
            *(Path(run.name).name, run.step),
        )
    return True


def _is_same_run(connection: Connection, reader: str, before: _NamedRun, now: _NamedRun) -> bool:
    """Another name means that run only once it has left its place. Till then it names a copy."""
    if now.name != before.name:
        try:
            _, entry = connection.client.look_up(os.path.normpath(Path(reader, before.name)))
        except DamagedError:  # It may still be there, so only the state's content can tell.
            return False
        except InputError:  # No run can be there.
            entry = None
        if entry and origin_of(entry.spec) == before.origin:
            return False
    if now.origin:
        return before.origin == now.origin
    return Path(before.name).name == Path(now.name).name


def _run_of(connection: Connection, reader: str, state: StateLike) -> _NamedRun | None:
    named = RunState(state) if isinstance(state, str | os.PathLike | RunRef) else state
    if not isinstance(named, RunState):
        return None
    ref, entry = connection.client.look_up(run_ref(named.run))
    known = (origin_of(entry.spec), entry.steps.length) if entry else ("", 0)
    name = os.path.relpath(Path(os.sep, ref.name), Path(os.sep, reader))
    return _NamedRun(name, int(named.state), *known)


def _hash_of(source: StateSource) -> str:
    stored = source.stored and (source.stored.state.content, source.stored.state.phase)
    return codec.content_hash(codec.encode((source.problem.circuit, source.params, stored)))
