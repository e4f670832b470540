"""Shows where the time of each traced step went, as Markdown.

    QSHARD_TRACE=traces qshard train ...      # or in the environment of each `qshard node`
    python -m benchmarks.step_table traces

Gather all machines' folders under one. Their clocks must agree to well within a phase's length.
Ranks are looked at every 50 ms, so the shares of a phase that lasts under a second are rough.
Of each run's requests of one kind, only the longest get tables. The last table counts them all.
"""

import argparse
import sys
from collections import Counter, defaultdict
from heapq import nlargest
from itertools import groupby
from pathlib import Path
from typing import get_args

import msgspec
import numpy as np

from qshard.rank.trace import RankActivity, RequestTrace

ACTIVITIES = get_args(RankActivity)
_PERCENTS = 50, 90, 100
_SLIP_S = 0.05
"""By which the date may be adjusted during a request."""
_MOST_PHASES = 12
"""The natural gradient has two for each product with the metric."""
_SAME_PHASE = {"basis": "hamiltonian", "singles": "hamiltonian"}
_LAUNCHES = {
    None: "",
    "planned": " with a planned launch (for another plan, or after the probe)",
    "other": " with a new launch (a fault, a move, an audit or a resume)",
}


def read_requests(folder):
    """Return the ranks' traces of each request, in the order of time. Attempts are kept apart."""
    requests = defaultdict(dict)
    for path in folder.rglob("*.jsonl"):
        for line in filter(None, path.read_bytes().splitlines()):
            try:
                trace = msgspec.json.decode(line, type=RequestTrace)
            except msgspec.DecodeError as error:
                print(f"A line of {path} is left out: {error}", file=sys.stderr)
            else:
                requests[trace.run, trace.step, trace.ticket][trace.rank] = trace
    found = ([ranks[rank] for rank in sorted(ranks)] for ranks in requests.values())
    return sorted(found, key=ends_of)


def ends_of(traces):
    return min(each.began for each in traces), max(each.intervals[-1].end for each in traces)


def spans_of(trace, began=0.0):
    """Return each phase's start and end. The first and last reach to the ends of the request.

    A phase that comes again gets a number, and those past `_MOST_PHASES` count as one. None starts
    before `began`, though the ranks went on from a saved position.
    """
    starts, counts = {}, Counter()
    for name, entered in groupby(trace.phases, lambda each: _SAME_PHASE.get(each[0], each[0])):
        counts[name] += 1
        label, start = f"{name} {counts[name]}".removesuffix(" 1"), next(entered)[1]
        label = label if len(starts) < _MOST_PHASES else "later phases"
        starts.setdefault(label, max(began, start if starts else min(start, trace.began)))
    ends = [*list(starts.values())[1:], trace.intervals[-1].end]
    return {name: (start, end) for (name, start), end in zip(starts.items(), ends, strict=False)}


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
    began = ends_of(traces)[0]
    spans = [spans_of(each, began) for each in traces]
    kinds = *ACTIVITIES, "rank's CPU", "idle"
    yield ["Phase", "Ended by 50%, 90%, all, s", "Tail, s", "Computed: the same, s", *kinds]
    for trace, own in zip(traces, spans, strict=True):
        own["whole step"] = ends_of([trace])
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
    """Yield the median rank's figures, and those of ranks that were awaited or worked longest.

    Short waits name no peer, so a slow rank need not be among the awaited.
    """
    awaited = sum((Counter(each.awaited_s) for each in traces), Counter())
    spent = [seconds_in(each, 0, np.inf) for each in traces]
    names = "computing", "computing CPU", "sending", "disk", "frozen", "idle"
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
        yield [name, *(f"{each:.3g}" for each in np.percentile(figures, share, axis=0))]
    longest = np.argmax([own["computing"] + own["disk"] + own["frozen"] for own in spent])
    for place in dict.fromkeys([*np.argsort(-figures[:, 0])[:count], longest]):
        name = f"{traces[place].rank} on {traces[place].node}"
        yield [name, *(f"{each:.3g}" for each in figures[place])]


def markdown(rows):
    head, *body = rows
    return "\n".join(f"| {' | '.join(row)} |" for row in (head, ["---"] * len(head), *body))


def launch_between(before, traces):
    """Say which of `_LAUNCHES` came between two requests of a run. Each launch begins an epoch.

    A launch that failed leaves no trace, so more than one is never taken for planned.
    """
    if not before or (launches := traces[0].epoch - before[0].epoch) == 0:
        return None
    is_needed = traces[0].plan_hash != before[0].plan_hash or before[0].kind == "Probe"
    return "planned" if is_needed and launches == 1 else "other"


def heading(traces, before):
    """Name a request, and account for the time since the run's request `before`, if any."""
    first, (began, ended) = traces[0], ends_of(traces)
    text = f"{title_of(first)}, step {first.step}, on {first.ranks or len(traces)} ranks"
    if not is_whole(traces):
        return f"{text}: only {len(traces)} of them have a trace of it"
    text += f": {ended - began:.3g} s"
    if before:
        text += f", after a gap of {began - ends_of(before)[1]:.3g} s"
        text += _LAUNCHES[launch_between(before, traces)]
    if count := moved(traces):
        text += f". {count} went on from a handover or a saved position, and show only the rest"
    return text


def moved(traces):
    """Count the ranks that took the request over in its middle."""
    return sum(each.phases[0][1] < each.began - _SLIP_S for each in traces if each.phases)


def title_of(trace):
    return f"{Path(trace.run).name or 'no run'} ({trace.kind})"


def seconds_of(traces):
    return np.ptp(ends_of(traces))


def is_whole(traces):
    return len(traces) >= traces[0].ranks


def with_predecessors(requests):
    """Yield each request with the last whole one of its run, or None."""
    last = {}
    for traces in requests:
        yield traces, last.get(run := traces[0].run)
        if run and is_whole(traces):
            last[run] = traces


def request_rows(pairs_by_title):
    """Yield the typical and slowest seconds of each kind of request, and what lay between them."""
    yield [
        *("Requests", "Count", "Median, s", "99th percentile, s", "Slowest, s", "In all, s"),
        *("Gaps before them, s", "Planned launches", "Other launches"),
    ]
    for title, pairs in pairs_by_title.items():
        seconds = [seconds_of(traces) for traces, _ in pairs]
        gaps_s = sum(ends_of(own)[0] - ends_of(before)[1] for own, before in pairs if before)
        times = (f"{s:.3g}" for s in (*np.percentile(seconds, (50, 99, 100)), sum(seconds), gaps_s))
        launches = Counter(launch_between(before, traces) for traces, before in pairs)
        yield [title, str(len(pairs)), *times, str(launches["planned"]), str(launches["other"])]


def paragraphs(requests, awaited, longest):
    """Yield tables for the `longest` requests of each title, and a line for signs of a fault."""
    pairs, by_title = list(with_predecessors(requests)), defaultdict(list)
    for traces, before in pairs:
        if is_whole(traces):
            by_title[title_of(traces[0])].append((traces, before))
    in_full = {
        id(traces)
        for own in by_title.values()
        for traces in nlargest(longest, (traces for traces, _ in own), key=seconds_of)
    }
    for traces, before in pairs:
        is_odd = not is_whole(traces) or launch_between(before, traces) == "other" or moved(traces)
        if is_odd or id(traces) in in_full:
            yield heading(traces, before)
        if id(traces) in in_full:
            yield markdown(phase_rows(traces))
            yield markdown(rank_rows(traces, awaited))
    yield markdown(request_rows(by_title))


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("folder", type=Path)
    parser.add_argument("--awaited", type=int, default=3, help="how many awaited ranks to list")
    parser.add_argument(
        "--longest", type=int, default=4, help="how many requests of each run and kind get tables"
    )
    given = parser.parse_args()
    if not (requests := read_requests(given.folder)):
        parser.error(f"there are no traces in {given.folder}")
    print(*paragraphs(requests, given.awaited, given.longest), sep="\n\n")


if __name__ == "__main__":
    main()
