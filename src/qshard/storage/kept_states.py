"""Changes to the states that a run keeps, for other runs that read them or for itself."""

from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from qshard.storage.manifest import PSI, KeptState, RunEntry, SavedState
from qshard.storage.state import StateContent, StoredState


def kept_state(entry: RunEntry, content: StateContent) -> KeptState | None:
    """Find the record by which a run keeps this state, if it has one."""
    return next((each for each in entry.kept if each.state.content == content), None)


def with_reader(entry: RunEntry, content: StateContent, reader: str) -> tuple[KeptState, ...]:
    """Keep a state for one more reader. Nothing changes if the run does not have it."""
    own = (KeptState(each.state, step=each.step) for each in entry.saved_states)
    found = next((each for each in (*entry.kept, *own) if each.state.content == content), None)
    if found is None or reader in found.readers:
        return entry.kept
    return with_state(entry.kept, replace(found, readers=(*found.readers, reader)))


def with_readers(
    entry: RunEntry, readers: Mapping[StateContent, Iterable[str]]
) -> tuple[KeptState, ...]:
    """Replace the readers of some states, and give up those that are left without any."""
    kept = (
        replace(each, readers=tuple(readers.get(each.state.content, each.readers)))
        for each in entry.kept
    )
    return tuple(each for each in kept if each.readers or each.source)


def with_state(kept: Iterable[KeptState], new: KeptState) -> tuple[KeptState, ...]:
    """Add a state, in the place of any with the same content."""
    return *(each for each in kept if each.state.content != new.state.content), new


def in_new_files(kept: Iterable[KeptState], vectors: Iterable[SavedState]) -> tuple[KeptState, ...]:
    """Give readers the files of a state that the run has computed again, as in a repair."""
    new = {each.state.content: each for each in vectors}
    return tuple(
        replace(each, state=saved.state, step=saved.step, doubt="")
        if each.readers and (saved := new.get(each.state.content))
        else each
        for each in kept
    )


def doubted_since_audit(entry: RunEntry) -> tuple[KeptState, ...]:
    """Mark the states of the steps that a run gives up, if its audit has failed."""
    audit = entry.audit
    return tuple(
        replace(each, doubt=each.doubt or audit.doubt) if each.step > audit.step else each
        for each in entry.kept
    )


def with_readers_of(replaced: RunEntry, entry: RunEntry) -> RunEntry:
    """Have the entry that replaces another of its run keep what that one kept."""
    kept = entry.kept
    for old in replaced.kept:
        new = kept_state(entry, old.state.content)
        readers = dict.fromkeys([*old.readers, *(new.readers if new else ())])
        kept = with_state(kept, replace(old, readers=tuple(readers)))
    return replace(entry, kept=kept)


def with_attempts(entry: RunEntry, names: Mapping[str, str]) -> RunEntry:
    """Give the states of an entry the new names of their attempts."""

    def renamed(state: StoredState) -> StoredState:
        return replace(state, attempt=names.get(state.attempt or "", state.attempt))

    def all_renamed(vectors: dict[str, SavedState]) -> dict[str, SavedState]:
        return {name: replace(each, state=renamed(each.state)) for name, each in vectors.items()}

    vectors, former = all_renamed(entry.vectors), entry.former
    return replace(
        entry,
        saved=vectors.pop(PSI, None),
        other_vectors=vectors,
        kept=tuple(replace(each, state=renamed(each.state)) for each in entry.kept),
        former=former and replace(former, vectors=all_renamed(former.vectors)),
    )
