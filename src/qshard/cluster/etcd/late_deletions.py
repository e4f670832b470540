"""Repeating a late folder's deletions in a ledger that was founded from its earlier copies.

A deleted run cannot be compared. So it goes only if the folder holds all that the ledger has
imported, and the ledger has not written to the run since. Whoever deleted it then had all of it.
Nor may the ledger have had a leader or a `sole-survivor`: it may have been restored for that run.
"""

from contextlib import suppress

from qshard.cluster.etcd.stored_history import StoredHistory
from qshard.errors import InputError
from qshard.storage.etcd.client import EtcdClient
from qshard.storage.etcd.generation_record import RECORD_KEY, UNREAD, GenerationRecord, read_record
from qshard.storage.etcd.ledger import OWN_PREFIX, keys_under
from qshard.storage.ledger import DamagedError, FencedError, Ledger
from qshard.storage.manifest import identity_of
from qshard.storage.names import RunName, has_deleted
from qshard.storage.view import RunView


def repeat_deletions(history: StoredHistory, client: EtcdClient, ledger: Ledger) -> list[str]:
    """Delete those runs from the `ledger` that `client` reaches, and return their names."""
    old, deleted = history.ledger, list[str]()
    if not (old and (record := read_record(client)) and _continues(history, record)):
        return deleted
    for name in sorted(ledger.run_logs().keys() & old.names()):
        with suppress(DamagedError, InputError, FencedError):
            spec = RunView(log := ledger.run_log(name)).spec
            if has_deleted(old.agreed.run_log(name), spec):
                # In this order, any write after the look at the revisions fences the deletion.
                delete = (named := RunName(log)).deleter(identity_of(spec))
                if delete and all(
                    _is_as_founded(client, each) for each in (f"runs/{name}", "cluster")
                ):
                    delete()
                    named.tidy()
                    deleted.append(name)
    return deleted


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
