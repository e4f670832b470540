"""Shows where the time of each traced step went, as Markdown.

    QSHARD_TRACE=traces qshard train ...      # or in the environment of each `qshard node`
    python -m benchmarks.step_table traces

Gather all machines' folders under one. Their clocks must agree to well within a phase's length.
"""

import argparse
from collections import Counter, defaultdict
from pathlib import Path
from typing import get_args

import msgspec
import numpy as np

from qshard.rank.trace import RankActivity, RequestTrace

ACTIVITIES = get_args(RankActivity)
_PERCENTS = 50, 90, 100
_SAME_PHASE = {"basis": "hamiltonian", "singles": "hamiltonian"}


def read_steps(folder):
    """Return the ranks' traces by run and step. Of a step that was repeated, the last counts."""
    decoder, steps = msgspec.json.Decoder(RequestTrace), defaultdict(dict)
    traces = (
        t for path in folder.rglob("*.jsonl") for t in decoder.decode_lines(path.read_bytes())
    )
    for trace in sorted(traces, key=lambda trace: trace.began):
        if trace.step and trace.phases:
            steps[trace.run, trace.step][trace.rank] = trace
    return {key: [ranks[rank] for rank in sorted(ranks)] for key, ranks in steps.items()}


def spans_of(trace):
    """Return each phase's start and end. The first and last reach to the ends of the request."""
    starts = {}
    for name, start in trace.phases:
        starts.setdefault(_SAME_PHASE.get(name, name), start if starts else trace.began)
    ends = [*list(starts.values())[1:], trace.intervals[-1].end]
    return {name: (start, end) for (name, start), end in zip(starts.items(), ends, strict=True)}


def seconds_in(trace, start, end):
    """Return the seconds of each activity between two moments, and those of CPU and idleness."""
    seconds, since = Counter(), trace.began
    for each in trace.intervals:
        if (inside := min(end, each.end) - max(start, since)) > 0:
            seconds[each.activity] += inside
            seconds["rank's CPU"] += each.rank_cpu_s * inside / (each.end - since)
            seconds["idle"] += each.idle_s * inside / (each.end - since)
            if each.activity == "computing":
                seconds["computing CPU"] += each.rank_cpu_s * inside / (each.end - since)
        since = each.end
    return seconds


def phase_rows(traces):
    """Yield, for each phase, when ranks ended it, and what they did until nine tenths had.

    Ranks wait for each other within a phase, and so end it together. The spread of the seconds
    that they computed shows the tail that this hides.
    """
    began, spans = min(each.began for each in traces), [spans_of(each) for each in traces]
    kinds = *ACTIVITIES, "rank's CPU", "idle"
    yield ["Phase", "Ended by 50%, 90%, all, s", "Tail, s", "Computed: the same, s", *kinds]
    for own in spans:
        own["whole step"] = min(own.values())[0], max(own.values())[1]
    for phase in spans[0]:
        stays = [(trace, *own[phase]) for trace, own in zip(traces, spans, strict=True)]
        ends = np.percentile([end - began for _, _, end in stays], _PERCENTS)
        computed = np.percentile([seconds_in(*each)["computing"] for each in stays], _PERCENTS)
        until = began + ends[1]
        spent = sum((seconds_in(t, start, min(end, until)) for t, start, end in stays), Counter())
        whole = sum(spent[each] for each in ACTIVITIES) or 1
        times = (
            ", ".join(f"{s:.1f}" for s in each) for each in (ends, np.diff(ends)[1:], computed)
        )
        yield [phase, *times, *(f"{spent[each] / whole:.0%}" for each in kinds)]


def rank_rows(traces, count):
    """Yield the median rank's figures, and those of the ranks that others awaited longest."""
    awaited = sum((Counter(each.awaited_s) for each in traces), Counter())
    spent = [seconds_in(each, 0, np.inf) for each in traces]
    names = "computing", "computing CPU", "sending", "idle"
    figures = np.array(
        [
            [
                awaited[trace.rank] / len(traces),
                trace.bytes_sent / 1e9,
                *map(own.__getitem__, names),
            ]
            for trace, own in zip(traces, spent, strict=True)
        ]
    )
    yield ["Rank", "Awaited by the mean rank, s", "Sent, GB", *(f"{each}, s" for each in names)]
    for name, share in ("median", 50), ("99th percentile", 99):
        yield [name, *(f"{each:.1f}" for each in np.percentile(figures, share, axis=0))]
    for place in np.argsort(-figures[:, 0])[:count]:
        yield [str(traces[place].rank), *(f"{each:.1f}" for each in figures[place])]


def markdown(rows):
    head, *body = rows
    return "\n".join(f"| {' | '.join(row)} |" for row in (head, ["---"] * len(head), *body))


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("folder", type=Path)
    parser.add_argument("--awaited", type=int, default=3, help="how many awaited ranks to list")
    given = parser.parse_args()
    for (run, step), traces in read_steps(given.folder).items():
        print(f"{Path(run).name}, step {step}, on {len(traces)} ranks", end="\n\n")
        print(markdown(phase_rows(traces)), end="\n\n")
        print(markdown(rank_rows(traces, given.awaited)), end="\n\n")


if __name__ == "__main__":
    main()
