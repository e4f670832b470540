"""Opening a store, founding one, and making sure that it is the cluster's."""

import logging
from functools import partial
from importlib.util import find_spec
from pathlib import Path

from qshard.errors import InputError
from qshard.storage.failures import sort_failure
from qshard.storage.ledger import STORE_LABEL, StoreLedger, UnavailableError
from qshard.storage.store.bucket import Bucket
from qshard.storage.store.bucket_ledger import BucketStore
from qshard.storage.store.folder import FolderStore
from qshard.wire.cluster_file import Store, Timeouts

_READS_AT_ONCE = 16

log = logging.getLogger("qshard.api")


def open_bucket(url: str, timeout_s: float) -> Bucket:
    """Open a bucket, in which a request is given up after `timeout_s` without a byte."""
    if not find_spec("boto3"):
        raise InputError(f"{url} needs boto3. Install it with: pip install 'qshard[s3]'")
    from qshard.storage.store import s3

    return Bucket(url, partial(s3.send, timeout_s), at_once=_READS_AT_ONCE)


def open_store(store: Store, timeouts: Timeouts) -> StoreLedger:
    """Open a store's ledger. It is first reached when a log is used."""
    if store.is_bucket:
        return BucketStore(open_bucket(store.location, timeouts.lease_s), store.identity)
    return FolderStore(Path(store.location), store.identity)


def found_store(store: Store, ledger: StoreLedger) -> None:
    """Give a place the cluster's label, unless it has another's. Any runs there are kept."""
    try:
        if ledger.read_label() is None:
            ledger.require_atomic_writes()
            ledger.write_label()
        is_ours = ledger.read_label() == store.identity
    except UnavailableError as error:
        raise InputError(f"cannot make a store in {store.location}: {error}") from error
    if not is_ours:
        raise InputError(
            f"{store.location} holds a cluster already. Use that cluster's file, or another store. "
            f"If the file is lost, end the nodes, remove {store.location}/{STORE_LABEL}, and give "
            "this command again. The runs are kept"
        )
    for hazard in ledger.hazards():
        log.warning("Change the settings of %s: %s.", store.location, hazard)


def require_store(store: Store, ledger: StoreLedger, tests_writes: bool = False) -> None:
    """Refuse a place that is not the cluster's store, or that refuses this machine.

    Raises `UnavailableError` if it may yet answer.
    """
    try:
        if (label := ledger.read_label()) == store.identity and ledger.is_of_other_kind():
            here, there = ("bucket", "folder") if store.is_bucket else ("folder", "bucket")
            raise InputError(
                f"{store.location} is a copy of a store in a {there}, which a {here} cannot serve. "
                f"Copy it to a {there}, and name that as `location`. To bring its runs into a "
                f"{here}, make a new store there, and give: qshard cluster import THIS_FILE"
            )
        if label == store.identity and tests_writes:
            ledger.require_atomic_writes()
    except UnavailableError as error:
        if sort_failure(error) == "refused":
            raise InputError(f"this machine cannot use the cluster's store: {error}") from error
        raise
    if label is None:
        advice = "Check the endpoint" if store.is_bucket else "Check that it is mounted"
        raise InputError(
            f"this machine does not find the cluster's store: {store.location}/{STORE_LABEL} is "
            f"missing. {advice}"
        )
    if label != store.identity:
        raise InputError(f"{store.location} is the store of another cluster than this file's")
