"""Times commits and a cold start on three members. From the repository's root:

python -m journal.ledger-generations.measure MEBIBYTES
"""

import os
import statistics
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from tests.storage.etcd.test_member import supervisor_process
from tests.support.etcd import EtcdCluster, commit_steps, eventually, saved_steps


def start_all(cluster, stack):
    for index in cluster.everyone:
        cluster.folders[index].with_suffix(".toml").unlink(missing_ok=True)
        stack.enter_context(supervisor_process(cluster, index))


def median_commit_ms(cluster):
    log, entry, seconds = cluster.ledger.cluster_log("timed"), os.urandom(72_000), []
    for number in range(400):
        began = time.monotonic()
        assert log.append(number, entry)
        seconds.append(time.monotonic() - began)
    return 1000 * statistics.median(seconds)


with tempfile.TemporaryDirectory() as folder:
    cluster = EtcdCluster(Path(folder), ledger_s=600)
    with ExitStack() as stack:
        start_all(cluster, stack)
        cluster.await_serving(*cluster.everyone)
        commit_steps(cluster, 5)
        print(f"a commit of 72 kB: {median_commit_ms(cluster):.1f} ms", flush=True)
        for page in range(8 * int(sys.argv[1])):
            cluster.ledger.cluster_log("filler").put(f"page{page}", os.urandom(128 << 10))
    with ExitStack() as stack:
        began = time.monotonic()
        start_all(cluster, stack)
        assert saved_steps(cluster) == 5
        print(f"serves after a power cut: {time.monotonic() - began:.1f} s", flush=True)
        eventually(lambda: not any(Path(folder).glob("*/sealed.*")), 900)
        print(f"old folders are gone: {time.monotonic() - began:.1f} s")
