"""Reading an import back, to find the runs of the old copies that the new ledger lacks.

Each copy is read by itself, so nothing here depends on the keys that the import chose.
"""

from collections.abc import Iterable, Iterator
from contextlib import suppress

from qshard.errors import InputError
from qshard.storage.containment import RunCopy
from qshard.storage.etcd.old_ledger import OldLedger
from qshard.storage.ledger import DamagedError, Ledger
from qshard.storage.names import has_deleted


def missing_runs(old: OldLedger, ledger: Ledger) -> Iterator[tuple[str, RunCopy]]:
    """Find each readable run that `ledger` does not contain, and that nobody has deleted."""
    listed = ledger.run_logs().keys()
    for name in old.names():
        copies = old.distinct_copies(name)
        for copy in copies:
            try:
                run = RunCopy(copy.run_log(name))
            except (DamagedError, InputError):
                continue
            own_name = [name] * (name in listed or not copy.lists(name))
            # A damaged key may have put a deleted run's entry under a name that never existed.
            homes = {name} if copy.lists(name) else {name, *listed}
            logs = *(holder.run_log(name) for holder in copies), *map(ledger.run_log, homes)
            if not (
                _is_held(run, ledger, own_name)
                or any(has_deleted(log, run.spec) for log in logs)
                or _is_held(run, ledger, listed - {name})
            ):
                yield name, run


def _is_held(run: RunCopy, ledger: Ledger, names: Iterable[str]) -> bool:
    for name in names:
        with suppress(DamagedError, InputError):
            live = RunCopy(ledger.run_log(name))
            lost = (blob for blob in live.blob_names if not live.has_blob(blob))
            if live.contains(run) and not any(map(run.has_blob, lost)):
                return True
    return False
