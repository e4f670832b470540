"""Time the import of a large ledger: PYTHONPATH=. python measure.py RUNS PLAN_KIB [--merge]."""

import os
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from qshard.cluster.etcd.folder_copy import open_copy
from qshard.cluster.etcd.importing import found_ledger, import_ledger
from qshard.storage.etcd.old_ledger import OldLedger
from tests.support.plain_etcd import PlainEtcd
from tests.support.runs import begun_run, commit_step


@contextmanager
def timed(what):
    began = time.monotonic()
    yield
    print(f"{what}: {time.monotonic() - began:.1f} s", flush=True)


def write_plainly(path, size):
    """The disk's limit: one member writes everything to its log and to its database."""
    block = os.urandom(512 << 10)
    with path.open("wb", buffering=0) as file:
        for _ in range(2 * size // len(block)):
            file.write(block)
            os.fdatasync(file)
    path.unlink()


def main(runs, plan_bytes, folder):
    with PlainEtcd(folder / "old", 3) as source, ThreadPoolExecutor(6) as threads:

        def create(number):
            log = source.ledger.run_log(f"run{number}")
            commit_step(begun_run(log, plan=os.urandom(plan_bytes), parameters=200))

        def read(disk):
            return open_copy(disk.data, source, source.file.timeouts)

        list(threads.map(create, range(runs)))
        source.kill(0, 1, 2)
        with timed("opening three copies after a kill"):
            copies = list(threads.map(read, source.disks))
        with timed("comparing them"):
            old = OldLedger(copies, 3)
        size = sum(size for size, _ in copies[0].listing.keys.values())
        print(f"{size / 2**20:.0f} MiB in {len(copies[0].listing.keys)} keys")
        with PlainEtcd(folder / "new", 3) as target, timed("copying in bulk"):
            found_ledger(target.client, old)
        with timed("writing as much to plain files"):
            list(threads.map(write_plainly, [folder / name for name in "abc"], [size] * 3))
        if "--merge" in sys.argv:
            with PlainEtcd(folder / "merged", 3) as target, timed("run by run"):
                import_ledger(target.ledger, old)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(int(sys.argv[1]), int(sys.argv[2]) << 10, Path(scratch))
