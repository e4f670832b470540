"""Commit times and disk use over a long run. From the repository's root:

python -m journal.ledger.measure directory|etcd STEPS GLOBAL_BITS
"""

import os
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import psutil

from qshard.storage.directory import DirectoryLedger
from qshard.storage.view import RunView
from tests.support.etcd import EtcdCluster
from tests.support.runs import begun_run, commit_step, make_state


def main(kind, steps, global_bits):
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        etcd = stack.enter_context(EtcdCluster(folder)) if kind == "etcd" else None
        log = (etcd.ledger if etcd else DirectoryLedger(folder)).run_log("run")
        started = time.perf_counter()
        run = begun_run(
            log, problem=os.urandom(5 << 20), plan=os.urandom(25 << 20), parameters=1200
        )
        print(f"created with 30 MiB of blobs in {time.perf_counter() - started:.2f} s")
        state = make_state(38, global_bits, min(512, 1 << global_bits))
        for _ in range(4):
            for _ in range(steps // 4):
                commit_step(run, state=state)
            ms = [1e3 * record.commit_seconds for record in run.history(run.step - steps // 4)]
            own = etcd.folders[0] if etcd else folder
            disk = sum(path.stat().st_blocks for path in own.rglob("*")) * 512
            line = f"step {run.step}: commit ms {np.percentile(ms, [50, 99, 100]).round(1)}"
            line += f", disk {disk / 1e6:.1f} MB, descriptors {psutil.Process().num_fds()}"
            if etcd:
                size = int(etcd.client.call("maintenance/status", {})["dbSize"])
                memory = psutil.Process(etcd.members[0].pid).memory_info().rss
                line += f", database {size / 1e6:.0f} MB, member's memory {memory / 1e6:.0f} MB"
            print(line, flush=True)
        started = time.perf_counter()
        assert len(RunView(log).history()) == run.step
        print(f"history read in {time.perf_counter() - started:.2f} s")
        print(f"entry: {max(map(len, log.entries().values()))} bytes")


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]), int(sys.argv[3]))
