"""A step on the ranks that a cluster chooses, beside a step on each number of ranks.

    python -m benchmarks.rank_choice WORKLOAD... --machines 4 --mbit 1000 10000 0

The machines are those of `benchmarks.limited_links`. Each rate gets a new cluster, which has
measured nothing. Every run with `--ranks` has a plan of its own, as a user's would.
"""

import argparse
import json
import sys
import tempfile
from contextlib import closing
from pathlib import Path

from benchmarks.limited_links import Cluster, Network, summary
from faultlab.rig.sandbox import Sandbox
from qshard.forecast.machines import halvings
from tests.support.programs import require_programs

_PORT = 7340


def compare(cluster: Cluster, workload: Path, machines: int, mbit_s: int, steps: int) -> None:
    def step_on(*options: object) -> dict:
        run = "-".join(map(str, [workload.name, *options[1:]]))
        return summary(cluster.train(workload, run, steps, options), mbit_s)

    chosen = step_on()
    seconds = {k: step_on("--ranks", k)["step_s"] for k in (machines, *halvings(machines, 1))}
    row = {"workload": workload.name, "mbit_s": mbit_s, "by_ranks_s": seconds}
    row |= {"chosen": chosen["ranks"], "chosen_s": chosen["step_s"], "energy": chosen["energy"]}
    print(json.dumps(row | {"over_best": round(chosen["step_s"] / min(seconds.values()), 2)}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="+", type=lambda text: Path(text).resolve())
    parser.add_argument("--machines", type=int, default=4)
    parser.add_argument("--cores", type=int, default=1, help="of each machine")
    parser.add_argument("--mbit", type=int, nargs="+", default=[1000], help="0 for no limit")
    parser.add_argument("--python", default=sys.executable, help="one with qshard installed")
    parser.add_argument("--steps", type=int, default=2, help="timed in each run")
    options = parser.parse_args()
    require_programs("ip", "nft")
    for mbit_s in options.mbit:
        with tempfile.TemporaryDirectory() as folder, closing(Sandbox()) as sandbox:
            network = Network(sandbox, options.machines, options.cores)
            network.limit(mbit_s)
            cluster = Cluster(network, options.python, Path(folder), _PORT)
            for workload in options.workloads:
                compare(cluster, workload, options.machines, mbit_s, options.steps)


if __name__ == "__main__":
    main()
