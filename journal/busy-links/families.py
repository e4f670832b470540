"""One release's steps on 32 namespaces, of which a sector uses 31. Run it for each in turn.

PYTHONPATH=. python journal/busy-links/families.py PYTHON FOLDER STEPS FAMILY-QUBITS:MBIT...

journal/fewer-bytes/measure.py writes the workloads. MACHINES sets another number of namespaces.
"""

import os
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

from benchmarks.limited_links import Cluster, Network, summary
from faultlab.rig.sandbox import Sandbox
from tests.support.programs import require_programs

python, folder, steps, *cases = sys.argv[1:]
machines = int(os.environ.get("MACHINES", "32"))
require_programs("ip", "nft")
with tempfile.TemporaryDirectory() as scratch, closing(Sandbox()) as sandbox:
    network = Network(sandbox, machines, 1)
    cluster = Cluster(network, python, Path(scratch), 7340)
    for name, mbit_s in (case.split(":") for case in cases):
        network.limit(int(mbit_s))
        ranks = machines - (not name.startswith(("ladder", "scramble", "su2")))
        options, began = ["--threads", 1, "--ranks", ranks], time.monotonic()
        reports = cluster.train(Path(folder, name), f"{name}-{mbit_s}", int(steps), options)
        row = summary(reports, int(mbit_s))
        print(
            name,
            mbit_s,
            *(f"{each['seconds']:.2f}" for each in reports),
            f"wire {row['wire_s']:.2f} cpu {row['processor_s']:.2f} retries {row['retries']}",
            f"energy {row['energy']:.13f} in all {time.monotonic() - began:.0f}",
            flush=True,
        )
