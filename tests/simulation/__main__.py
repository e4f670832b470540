"""Run the seeds from FIRST up to STOP. Without STOP, print the log of that one seed."""

import argparse
import sys
from collections import Counter
from multiprocessing import Pool

from tests.simulation.scenario import simulate


def summary(seed):
    return simulate(seed)._replace(lines=[])


def run_many(seeds, processes, until):
    counts, seconds, failed, done = Counter(), 0.0, 0, 0
    with Pool(processes) as pool:
        for seed, outcome in zip(seeds, pool.imap(summary, seeds), strict=True):
            counts, seconds, done = counts + outcome.counts, seconds + outcome.seconds, done + 1
            if problems := "; ".join(outcome.problems):
                failed += 1
                print(f"seed {seed}: {problems}", flush=True)
            if until and until in problems:
                break
    print(", ".join(f"{kind} {count:,}" for kind, count in counts.most_common()))
    print(f"{failed} of {done:,} seeds failed, in {seconds / 3600:.1f} simulated hours")
    return failed


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.simulation", description=__doc__)
    parser.add_argument("first", metavar="FIRST", type=int)
    parser.add_argument("stop", metavar="STOP", type=int, nargs="?")
    parser.add_argument("--processes", type=int, default=1)
    parser.add_argument("--until", metavar="TEXT", help="stop at a problem with this text")
    given = parser.parse_args()
    if given.stop is not None:
        return run_many(range(given.first, given.stop), given.processes, given.until)
    outcome = simulate(given.first)
    print(*outcome.lines, sep="\n")
    return outcome.problems


if __name__ == "__main__":
    sys.exit(bool(main()))
