"""Draws journal/earlier-figures/scaling.svg: python benchmarks/plot_scaling.py"""

import json
from collections import defaultdict
from pathlib import Path
from statistics import median

import matplotlib.pyplot as plt

HERE = Path(__file__).parent
STRONG_QUBITS = 28
WEAK_SHARD_BITS = 24


def draw(axes: plt.Axes, label: str, steps: list[dict]) -> None:
    by_machines = defaultdict(list)
    for step in steps:
        by_machines[step["machines"]].append(step)
    counts = sorted(by_machines)
    whole = [median(step["seconds"] for step in by_machines[n]) for n in counts]
    arithmetic = [median(map(arithmetic_seconds, by_machines[n])) for n in counts]
    (line,) = axes.loglog(counts, whole, "o-", label=label)
    axes.loglog(counts, arithmetic, "s--", color=line.get_color(), label="of which in passes")
    for count, seconds in zip(counts, whole, strict=True):
        axes.annotate(f"{seconds:.0f}", (count, seconds), (-5, 7), textcoords="offset points")


def arithmetic_seconds(step: dict) -> float:
    return sum(step["phase_seconds"][name] for name in ("forward", "hamiltonian", "backward"))


def main() -> None:
    steps = list(map(json.loads, (HERE / "scaling.jsonl").read_text().splitlines()))
    steps = [step for step in steps if step["workload"].startswith("ladder")]
    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "scaling"})
    figure, (left, right) = plt.subplots(1, 2, figsize=(9, 3.6), sharey=True, layout="constrained")
    draw(left, f"ladder-{STRONG_QUBITS}", [s for s in steps if s["qubits"] == STRONG_QUBITS])
    alike = [s for s in steps if 1 << s["qubits"] == s["machines"] << WEAK_SHARD_BITS]
    draw(right, f"2^{WEAK_SHARD_BITS} amplitudes a machine", alike)
    counts = [1 << k for k in range(7)]
    for axes, title in (left, "Strong scaling"), (right, "Weak scaling"):
        axes.set_xticks(counts, map(str, counts))
        axes.set_xticks([], minor=True)
        axes.set(title=title, xlabel="virtual machines with 2 cores", ylim=(1, 200))
        axes.yaxis.set_major_formatter("{x:g}")
        axes.grid(alpha=0.3)
        axes.legend(fontsize="small")
    left.set_ylabel("seconds a step")
    figure.savefig(HERE.parent / "journal/earlier-figures/scaling.svg", metadata={"Date": None})


if __name__ == "__main__":
    main()
