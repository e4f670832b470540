"""Time qshard beside other simulators on this machine's cores, checking every answer."""

import argparse
import re
from pathlib import Path

import msgspec

from benchmarks.bench import Bench
from benchmarks.cases import Slowdown, all_cases
from benchmarks.limits import measure_limits, shares
from benchmarks.results import Report, measure

_DENSE_STEPS = re.compile(r"(step|large)/(ladder|scramble)-\d+")
"""Other cases skip most of a dense state, or spend their time outside the kernels."""


def main() -> None:
    root = Path(__file__).resolve().parent.parent
    parser = argparse.ArgumentParser("python -m benchmarks", description=__doc__)
    add = parser.add_argument
    add("pattern", nargs="?", default="", help="a regular expression that picks cases by name")
    add("--list", action="store_true", help="only print the cases' names")
    add("--prepare", action="store_true", help="only generate the workloads")
    add("--json", type=Path, help="also write the results to this file")
    add("--folder", type=Path, default=root / "build/benchmarks", help="where workloads are kept")
    add("--reuse-peers", action="store_true", help="take the peers' timings from the last run")
    add("--source", type=Path, default=root / "src", help="time the qshard in this folder")
    options = parser.parse_args()
    cases = {name: case for name, case in all_cases() if re.search(options.pattern, name)}
    if not cases:
        parser.error(f"no case matches {options.pattern!r}; --list shows them all")
    if options.list:
        print(*cases, sep="\n")
        return
    bench = Bench(options.folder, options.source, options.reuse_peers)
    jobs = [case.job for case in cases.values()]
    jobs += [case.baseline for case in cases.values() if isinstance(case, Slowdown)]
    bench.generate({each.workload for job in jobs for each in (job, job.original)})
    if options.prepare:
        return
    limits, results = measure_limits(bench.cores), []
    print(
        f"{bench.cores} cores: {limits.fmas_per_s / 1e9:.0f} G FMA/s, "
        f"{limits.bytes_per_s / 1e9:.0f} GB/s"
    )
    for name, case in cases.items():
        result = measure(bench, name, case)
        if _DENSE_STEPS.fullmatch(name):
            folder, (_, forecast) = bench.folder / case.job.workload, bench.plan(case.job)
            result.shares = shares(folder, forecast, result.phase_seconds, limits)
        print(result, flush=True)
        results.append(result)
        if options.json:
            report = Report(bench.cores, limits, results)
            options.json.write_bytes(msgspec.json.format(msgspec.json.encode(report)) + b"\n")


if __name__ == "__main__":
    main()
