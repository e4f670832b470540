"""Time the passes through rotated bases on the busiest rank's real shard.

    PYTHONPATH=. python benchmarks/rotated_shard.py WORKLOAD_FOLDER@RANKS ... [--threads 32]

It prints core-nanoseconds for each double, by kind of pass, beside their forecast. Plans are kept
in the workloads' folders. So if an older checkout runs this file first, both time its plans.
"""

import argparse
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from benchmarks.shard_time import LoneRank, planned
from qshard.placement.moves import Action, PassRange

_KINDS = "RotatedPass", "LateTermsPass", "BandPass", "TurnPass"
_WARM_UP_DOUBLES = 1 << 29
"""A smaller shard is timed again, since its first step builds the tables."""


class RotatedRank(LoneRank):
    """Leaves out all other passes, and remembers the kind of the one that it runs."""

    kind = ""

    def _one_by_one(self, name: str) -> Iterator[Action]:
        for action in super()._one_by_one(name):
            if isinstance(action, PassRange):
                self.kind = type(self.plan.phases[name].passes[action.start]).__name__
                if self.kind in _KINDS:
                    yield action


def time_shard(folder: Path, ranks: int, threads: int) -> str:
    alone = RotatedRank(planned(folder, ranks, folder / f"{ranks}.plan"), ranks, threads)
    doubles = alone.placement.ownership.doubles_of(alone.rank)
    if doubles < _WARM_UP_DOUBLES:
        list(alone.step())
    seconds, forecast_s = Counter[str](), 0.0
    for timed in alone.step():
        seconds.update({alone.kind: timed.seconds})
        forecast_s += timed.forecast_s()
    scale = 1e9 * threads / doubles
    parts = ", ".join(f"{kind} {scale * spent_s:.0f}" for kind, spent_s in seconds.items())
    return f"{scale * seconds.total():.0f} ({parts}), forecast {scale * forecast_s:.0f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("workloads", nargs="+")
    parser.add_argument("--threads", type=int, default=32)
    options = parser.parse_args()
    for workload in options.workloads:
        folder, _, ranks = workload.rpartition("@")
        print(
            Path(workload).name, time_shard(Path(folder), int(ranks), options.threads), flush=True
        )


if __name__ == "__main__":
    main()
