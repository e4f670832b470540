"""Repeating a late folder's deletions in a ledger that was founded from its earlier copies.

The deletion always frees the name. But a deleted run cannot be compared, so the ledger's copy is
first kept as a stopped fork, unless whoever deleted it surely had all of it. That is so if the
folder holds all that the ledger has imported, and the ledger has not written to the run since.
Nor may the ledger have had a leader or a `sole-survivor`: it may have been restored for that run.
"""

from collections.abc import Iterator
from contextlib import suppress

from qshard.cluster.etcd.importing import end_term
from qshard.cluster.etcd.stored_history import StoredHistory
from qshard.errors import InputError
from qshard.storage.containment import RunCopy
from qshard.storage.etcd.client import EtcdClient
from qshard.storage.etcd.generation_record import RECORD_KEY, UNREAD, GenerationRecord, read_record
from qshard.storage.etcd.ledger import OWN_PREFIX, keys_under
from qshard.storage.ledger import DamagedError, FencedError, Ledger
from qshard.storage.manifest import identity_of
from qshard.storage.names import RunName, has_deleted
from qshard.storage.run_import import RunImport
from qshard.storage.view import RunView


def repeat_deletions(history: StoredHistory, client: EtcdClient, ledger: Ledger) -> Iterator[str]:
    """Delete those runs from the `ledger` that `client` reaches, and yield a notice for each."""
    if not (old := history.ledger):
        return
    record = read_record(client)
    is_continued = record is not None and _continues(history, record)

    def repeat(name: str) -> str:
        spec = RunView(log := ledger.run_log(name)).spec
        # In this order, any write after the look at the revisions, or after the copy, fences it.
        named = RunName(log)
        delete = has_deleted(old.agreed.run_log(name), spec) and named.deleter(identity_of(spec))
        if not delete:
            return ""
        notice = f"deletes {name}, since {old.folder} shows that it was deleted"
        logs = f"runs/{name}", "cluster"
        if not (is_continued and all(_is_as_founded(client, each) for each in logs)):
            source = f"the ledger that had missed its deletion in {old.folder}"
            kept = RunImport(ledger, source, "undone").add(name, RunCopy(log), is_own=True)
            notice += f". A stopped copy is kept as {kept.kept_as}"
        delete()
        named.tidy()
        return notice

    for name in sorted(ledger.run_logs().keys() & old.names()):
        with suppress(DamagedError, InputError):
            while True:
                try:
                    yield from filter(None, [repeat(name)])
                    break
                except FencedError:  # It is being trained.
                    end_term(ledger)


def _continues(history: StoredHistory, record: GenerationRecord) -> bool:
    theirs = GenerationRecord("", history.reached())
    sources = (each for each in record.imported.items() if not each[0].startswith(UNREAD))
    is_whole = not (history.record.incomplete or record.incomplete)
    return is_whole and all(theirs.covers(*source) for source in sources)


def _is_as_founded(client: EtcdClient, logs: str) -> bool:
    """Tell whether all keys of these logs were written before the generation began to serve."""
    (record,) = client.call("kv/range", {"key": RECORD_KEY})["kvs"]
    keys = client.call("kv/range", {**keys_under(f"{OWN_PREFIX}/{logs}"), "keys_only": True})
    revisions = (int(key["mod_revision"]) for key in keys.get("kvs", ()))
    return all(revision < int(record["create_revision"]) for revision in revisions)
