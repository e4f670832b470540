"""Times every documented call beside a yardstick, checks its answer, and prints the worst first.

    python -m benchmarks.calls [PATTERN] [--sizes small large] [--ranks 1 8] [--results FILE]

A yardstick is another library's call for the same answer, or else qshard's own call for comparable
work. Each is made once untimed, and its time is the median of the next three, or of as many as
begin within two seconds. The ranks share all usable cores. Rows that FILE has are not run again.
"""

import argparse
import json
import re
import time
from functools import cache
from itertools import product
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory

import numpy as np

import qshard
from benchmarks.calls import adapters, commands, functions
from benchmarks.calls.inputs import SIZES, Inputs
from benchmarks.calls.yardsticks import YARDSTICKS

ROWS = functions.ROWS | adapters.ROWS | commands.ROWS
_REPEATS, _PATIENCE_S = 3, 2.0


def timed(call, inputs):
    """The median seconds and the last answer."""
    call(inputs)
    seconds = []
    while len(seconds) < _REPEATS and sum(seconds) < _PATIENCE_S:
        began = time.perf_counter()
        answer = call(inputs)
        seconds.append(time.perf_counter() - began)
    return median(seconds), answer


@cache
def yardstick(name, inputs):
    return timed(YARDSTICKS[name], inputs)


def measure(name, inputs):
    row = ROWS[name]
    seconds, answer = timed(row.call, inputs)
    other_seconds, other = yardstick(row.yardstick, inputs)
    found, expected = row.check(inputs, answer) if row.check else (answer, other)
    np.testing.assert_allclose(found, expected, 0, row.tolerance, err_msg=name)
    return {"seconds": seconds, "yardstick": row.yardstick, "its_seconds": other_seconds}


def print_table(results):
    """One line for each call, with its seconds and in brackets their ratio to the yardstick's."""
    columns = sorted({(each["size"], each["ranks"]) for each in results}, key=_column_order)
    lines, worst = {}, {}
    for each in results:
        ratio, key = each["seconds"] / each["its_seconds"], (each["call"], each["yardstick"])
        cell = f"{each['seconds']:.2g} ({float(f'{ratio:.2g}'):g})"
        lines.setdefault(key, {})[each["size"], each["ranks"]] = cell
        worst[key] = max(worst.get(key, 0), ratio)
    print("| Call | Yardstick |", *(f"{size}, {ranks} |" for size, ranks in columns))
    print("|", *["--- |"] * (2 + len(columns)))
    for key in sorted(lines, key=worst.get, reverse=True):
        print("|", *(f"{cell} |" for cell in (*key, *(lines[key].get(c, "") for c in columns))))


def _column_order(column):
    return list(SIZES).index(column[0]), column[1]


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("pattern", nargs="?", default="", help="picks calls by name")
    parser.add_argument("--sizes", nargs="+", choices=SIZES, default=list(SIZES))
    parser.add_argument("--ranks", nargs="+", type=int, default=[1, 8])
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--results", type=Path, help="JSON lines, which are added to")
    options = parser.parse_args()
    with TemporaryDirectory() as scratch, qshard.Connection() as connection:
        file = options.results or Path(scratch, "results")
        file.touch()
        results = [json.loads(line) for line in file.read_text().splitlines()]
        done = {(each["call"], each["size"], each["ranks"]) for each in results}
        for size, ranks in product(options.sizes, options.ranks):
            inputs = Inputs(size, ranks, options.seed, connection, Path(scratch, f"{size}{ranks}"))
            for name, row in ROWS.items():
                is_due = (name, size, ranks) not in done and (row.has_ranks or ranks == 1)
                if is_due and re.search(options.pattern, name):
                    found = {"call": name, "size": size, "ranks": ranks} | measure(name, inputs)
                    results.append(found)
                    with file.open("a") as lines:
                        print(json.dumps(found), file=lines)
    print_table(results)


if __name__ == "__main__":
    main()
