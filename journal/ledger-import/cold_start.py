"""Time a commit and a cold start of three members: PYTHONPATH=. python cold_start.py RUNS KIB."""

import os
import statistics
import sys
import tempfile
import time
from pathlib import Path

from tests.support.etcd import EtcdCluster, await_no_old_folders
from tests.support.runs import begun_run, commit_step


def seconds(action, *arguments):
    began = time.monotonic()
    action(*arguments)
    return time.monotonic() - began


def main(runs, plan_bytes, folder):
    with EtcdCluster(folder, ledger_s=90) as cluster:
        for number in range(runs):
            run = begun_run(cluster.ledger.run_log(f"run{number}"), plan=os.urandom(plan_bytes))
            commit_step(run)
        commit_s = statistics.median(seconds(commit_step, run) for _ in range(300))
        cluster.stop(0, 1, 2)
        cluster.start(0, 1, 2)
        start_s = seconds(cluster.await_serving, 0, 1, 2)
        await_no_old_folders(cluster)
        blocks = sum(path.stat().st_blocks for path in cluster.folders[0].rglob("*"))
    print(f"commit {1e3 * commit_s:.1f} ms, cold start {start_s:.1f} s, disk {blocks >> 11} MiB")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(int(sys.argv[1]), int(sys.argv[2]) << 10, Path(scratch))
