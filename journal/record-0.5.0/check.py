"""Judges a record against the promises, and then plants errors in it that it must find.

    check.py RECORD TWINS

Nothing here imports qshard. A violation is named by its rule, as the journal lists them.
"""

import json
import math
import re
import sys
from bisect import bisect_left
from collections import Counter
from copy import deepcopy
from functools import cache
from itertools import accumulate, pairwise
from pathlib import Path

import msgspec
import numpy as np
import problems as p
import reference as ref

STEP, ENERGY, NORM, ACCEPTED, TIME, RANKS, WIRE, BOUND, RETRIES = range(9)
TOLERANCE, GRID_BOUND, LONGEST_SILENCE_S = 1e-10, 2.5e-11, 300
ORDERS = "compute", "detach", "resume"
DESCENTS = "loss", "start", "natural", "sweep", "kept", "lent"
CIRCUITS = *DESCENTS, "adam", "spsa", "churn", "lbfgs", "scipy"
MAY_NAME_THE_LOST_DISK = ("after", "repair"), ("after", "verify"), ("settled", "repair")
MANIFEST = {"step", "shards", "layout", "params", "optimizer", "optimizer_owners"}


def load(folder):
    """Return the calls, the faults and the logs. Only a killed client may leave half a line."""
    calls = {}
    for path in sorted(folder.glob("*.jsonl")):
        for text in path.read_text().splitlines():
            line = json.loads(text[text.rindex('{"event"') :])
            if (event := line.pop("event")) == "sent":
                calls[line["call"]] = line | {"rows": [], "points": [], "ended": math.inf}
            elif event in ("step", "point"):
                calls[line["call"]]["rows" if event == "step" else "points"].append(line)
            else:
                calls[line["call"]] |= {"ended": line.pop("at"), **line}
    faults = folder / "faults.log"
    return {
        "calls": sorted(calls.values(), key=lambda call: call["at"]),
        "faults": [*map(json.loads, faults.read_text().splitlines())] if faults.exists() else [],
        "logs": {path.name: path.read_text() for path in folder.glob("*.out")},
    }


def complexes(pairs):
    return np.array(pairs) @ [1, 1j]


@cache
def gradient_at(kind, variant, x):
    return np.hstack(ref.value_and_gradient(kind, variant, x))


@cache
def amplitudes_at(kind, seed):
    return ref.state(kind, 0, p.angles(kind, seed))[p.PICKED]


def compared(answer):
    """Leave out what may differ between two runs that are started alike."""
    answer = dict(answer)
    if status := answer.get("status"):
        manifest = {key: status.get("manifest", {}).get(key) for key in ("optimizer", "plan")}
        answer["status"] = [status[key] for key in ("step", "energy", "params")] + [manifest]
    return answer


class Twins:
    def __init__(self, folder):
        self.folder, self.record = folder, load(folder)
        answered = [call for call in self.record["calls"] if "answer" in call]
        self.ends = {c["run"]: c["answer"] for c in answered if c["op"] == "compute"}
        self.points = {c["run"]: c["points"] for c in answered if c["op"] == "compute"}
        self.stored = {c["run"]: tuple(c["answer"]) for c in answered if c["op"] == "stored"}
        self.rows = {c["run"]: c["answer"]["rows"] for c in answered if c["op"] == "history"}

    def descent(self, run):
        """A descent can multiply the error of its start, so a stored one is taken as it is."""
        start = [self.stored[f"ground-{run.variant}-0"]] if run.kind == "start" else []
        return ref.descent(run.kind, run.problem, run.variant, *start)

    @cache  # noqa: B019
    def plan(self, kind):
        """Return the text of a twin's stored plan, whose hash a recorded run must share."""
        name = self.ends[f"{kind}-0-0"]["status"]["manifest"]["plan"]
        (path,) = self.folder.glob(f"runs/{kind}-0-0/run-*/objects/{name}")
        return repr(msgspec.msgpack.decode(path.read_bytes()[40:]))


class Run:
    """One life of a name, with the calls that can only have met that life."""

    def __init__(self, name, kind, variant):
        self.name, self.kind, self.variant, self.calls, self.told = name, kind, variant, [], []
        point = name.partition(".")[2]
        self.twin = f"{kind}-{variant}-0{'.' * bool(point)}{point}"
        self.problem = 3 * variant + p.POINTS.index(point[0]) if point else variant
        self.answered = lambda op: [c for c in self.calls if c["op"] == op and "answer" in c]


class Checker:
    def __init__(self, record, twins):
        self.calls, self.faults, self.logs = record["calls"], record["faults"], record["logs"]
        self.twins, self.found, self.counts, self.worst = twins, [], Counter(), 0.0
        self.deletions = [call for call in self.calls if call["op"] == "delete"]
        self.stop_calls = [call for call in self.calls if call["op"] == "stop"]
        self.runs, self.hasty = self._runs(), set()

    def demand(self, rule, holds, *words):
        self.counts[rule] += 1
        if not holds:
            self.found.append((rule, " ".join(map(str, words))[:600]))

    def near(self, got, wanted, *words):
        got, wanted = np.asarray(got), np.asarray(wanted)
        error = np.max(abs(got - wanted)) if got.shape == wanted.shape else math.inf
        self.worst = max(self.worst, error)
        self.demand("value", error <= TOLERANCE, *words, "is off by", error)

    def _runs(self):
        runs = {}
        for call in self.calls:
            if not (name := call["run"]):
                continue
            life = sum(own["at"] < call["at"] and "answer" in own for own in self.deletions)
            if name == "churn":
                if any(overlap(own, call) for own in self.deletions):
                    continue
                kind, variant = name, life % 2
            else:
                kind, variant, life = name.split("-")[0], int(name.split("-")[1]), 0
            is_sweep = kind == "sweep" and "." not in name
            for part in [f"{name}.{point}.0" for point in p.POINTS] if is_sweep else [name]:
                run = runs.setdefault((part, life), Run(part, kind, variant))
                run.calls.append(call)
                run.told += [line for line in call["rows"] if line["run"] == part]
        return list(runs.values())

    def judge(self):
        for run in self.runs:
            for rule in self.steps, self.reads, self.ends, self.stops, self.ranks, self.errors:
                rule(run)
        self.requests()
        self.whole()
        return self.found

    def steps(self, run):
        """Every step that anybody saw is the twin's, and has one time of commit."""
        twin, times = self.twins.rows[run.twin], {}
        streams = [[own["row"] for own in c["rows"] if own["run"] == run.name] for c in run.calls]
        histories = [call["answer"]["rows"] for call in run.answered("history")]
        for rows in streams + histories:
            numbers = [row[STEP] for row in rows]
            is_once = all(b == a + 1 for a, b in pairwise(numbers))
            self.demand("once", is_once, run.name, numbers)
            for row in rows:
                is_alike = row[:TIME] == (twin[row[STEP] - 1 :] or [[]])[0][:TIME]
                self.demand("bits", is_alike, run.name, row)
                is_same = times.setdefault(row[STEP], row[TIME]) == row[TIME]
                self.demand("kept", is_same, run.name, "committed twice:", row)
                self.demand("bound", 0 <= row[BOUND] <= GRID_BOUND, run.name, row)
        for rows in histories:
            self.demand("once", not rows or rows[0][STEP] == 1, run.name, "a history begins late")
        for call, rows in zip(run.calls, streams, strict=True):
            if rows and (status := call.get("answer", {}).get("status")):
                self.demand("once", rows[-1][STEP] == status["step"], call["call"], "missed steps")
            wanted = self.twins.points.get(run.twin, [])
            for k, line in enumerate(call["points"]):
                is_alike = k < len(wanted) and line["row"] == wanted[k]["row"]
                self.demand("bits", is_alike, run.name, line)
        longest = max(streams + histories, key=len)
        if run.kind in DESCENTS and longest:
            path = self.twins.descent(run)
            wanted = [own[:2] for own in path[longest[0][STEP] - 1 : longest[-1][STEP]]]
            self.near([row[ENERGY:ACCEPTED] for row in longest], wanted, run.name, "descent")

    def reads(self, run):
        """No read shows fewer steps than anybody had been told before it was sent."""
        known = [(line["at"], line["row"][0]) for line in run.told]
        known += [(line["at"], line["row"][0]) for c in run.calls for line in c["points"]]
        reads = [(call, len(call["answer"]["rows"])) for call in run.answered("history")]
        for call in run.calls:
            answer = call.get("answer")
            if status := answer if call["op"] == "status" else is_dict(answer).get("status"):
                reads.append((call, status["step"]))
                self.status(run, status)
        known = sorted(known + [(call["ended"], step) for call, step in reads])
        most = [0, *accumulate((step for _, step in known), max)]
        for call, step in reads:
            due = most[bisect_left(known, (call["at"], -1))]
            self.demand("kept", step >= due, run.name, call["call"], "shows", step, "after", due)

    def status(self, run, status):
        self.demand("ends", status["state"] != "failed", run.name, status["message"])
        if run.kind not in CIRCUITS or not status["step"]:
            return
        manifest = status.get("manifest", {"keys": [], "shards": [], "step": None})
        shards = manifest["shards"]
        is_whole = shards and not shards[0][0] and all(a[1] == b[0] for a, b in pairwise(shards))
        if run.kind not in ("loss", "start") and is_whole:
            is_whole = shards[-1][1] >= 1 << p.circuit(run.kind)[0]
        is_whole = is_whole and set(manifest["keys"]) >= MANIFEST and all(s[2] for s in shards)
        self.demand("manifest", is_whole and manifest["step"] == status["step"], run.name, manifest)
        if run.kind in p.BIG:
            energy, _, x = ref.descent(run.kind, 0, 0)[status["step"] - 1]
            self.near([status["energy"], *status["params"]], [energy, *x], run.name, "status")
        else:
            energy = ref.energy(run.kind, run.problem, tuple(status["params"]))
            self.near(status["energy"], energy, run.name, "the status at", status["step"])

    def ends(self, run):
        for call in run.answered("compute"):
            if call["steps"] == p.STEPS.get(run.kind) and state_of(call) != "stopped":
                whole = run.twin.partition(".")[0]
                is_alike = compared(call["answer"]) == compared(self.twins.ends[whole])
                self.demand("bits", is_alike, run.name, "ends unlike its twin:", call["call"])
                self.result(run, call["answer"])
        for call in run.answered("analyze"):
            end = self.twins.ends[run.twin]
            if run.kind == "evolve":
                wanted = ref.evolution(run.kind, run.variant)["values"][-1]
            elif run.kind == "ground":
                psi = ref.ground(run.variant)
                wanted = psi @ ref.apply_terms(p.DOUBLE, psi)
            else:
                wanted = ref.double_occupancy(run.kind, run.variant, tuple(end["status"]["params"]))
            self.near(call["answer"], [wanted], run.name, "analysis")
            is_alike = call["answer"] == run.answered("analyze")[0]["answer"]
            self.demand("bits", is_alike, run.name, "two analyses differ")
        self.files(run)
        if run.name != "churn":
            for reviewer in "before", "after":
                seen = [
                    c["answer"] for c in run.answered("status") if c["call"].startswith(reviewer)
                ]
                steps = len(self.twins.rows[run.twin])
                is_done = [(own["state"], own["step"]) for own in seen] == [("done", steps)]
                self.demand("ends", is_done, run.name, reviewer, "the last loss is not done")

    def files(self, run):
        """A lost disk's files may be named until its successor has joined and been repaired."""
        lost = [own.get("machine") for own in self.faults if own.get("fault") == "last loss"]
        lost = lost[0] if lost else None
        for call in run.answered("verify") + run.answered("repair"):
            reviewer, problems = call["call"].split("/")[0], call["answer"]["problems"]
            if lost and (reviewer, call["op"]) in MAY_NAME_THE_LOST_DISK:
                problems = [
                    own for own in problems if not re.fullmatch(f"{lost}: .* is missing", own)
                ]
            if (reviewer, call["op"]) != ("before", "repair"):
                self.demand("files", not problems, run.name, call["call"], problems)
        if lost and run.answered("verify"):
            is_last = run.answered("verify")[-1]["call"].startswith("settled")
            self.demand("files", is_last, run.name, "was not verified at the end")

    def result(self, run, answer):
        kind, variant, name = run.kind, run.variant, run.name
        if kind in ("exact", "ground", "search"):
            self.near(answer["energies"], ref.lowest(kind, variant), name)
        elif kind in ("evolve", "imaginary"):
            for key, wanted in ref.evolution(kind, variant).items():
                if key != "log_norms" or kind == "imaginary":
                    got = complexes(answer[key]) if key == "overlaps" else answer[key]
                    self.near(got, wanted, name, key)
        elif kind in ("spectrum", "green"):
            self.near(complexes(answer["values"]), ref.response(kind, variant), name)
        elif kind in ("solve", "adapt"):
            got = [answer[key] for key in ("exact_energy", "energy", "variance")]
            self.near(got, ref.solution(variant, tuple(answer["state"].items())), name)
        elif kind == "casscf":
            wanted = ref.casscf(variant, tuple(map(tuple, answer["mo_coeff"])))
            self.near(answer["energies"] * 2, wanted, name)
        elif kind == "simulate":
            self.near(complexes(answer["amplitudes"]), amplitudes_at(kind, variant), name)
        elif kind == "scipy":
            for x, value, gradient in answer["points"]:
                self.near([value, *gradient], gradient_at(kind, variant, tuple(x)), name)
        elif kind == "sweep":
            _, energy, x = answer["ends"][run.problem % 3]
            wanted = ref.descent(kind, run.problem, variant)[-1]
            self.near([energy, *x], [wanted[0], *wanted[2]], name)
        elif kind in DESCENTS:
            self.near(answer["status"]["params"], self.twins.descent(run)[-1][2], name)

    def stops(self, run):
        """A stopped run stays at its step until a command asks for it again."""
        orders = [call for call in run.calls if call["op"] in ORDERS]
        for stop in run.answered("stop"):
            begun = [c for c in orders if c["at"] < stop["ended"] and c["ended"] > stop["at"]]
            if not all(any(line["at"] < stop["at"] for line in c["rows"]) for c in begun):
                continue  # That command may have arrived after the stop.
            until = min([c["at"] for c in orders if c["at"] > stop["ended"]], default=math.inf)
            seen = [c for c in run.answered("status") if c["at"] > stop["ended"]]
            seen = [call["answer"] for call in seen if call["ended"] < until]
            for own in seen:
                stays = own["state"] in ("stopped", "done") and own["step"] == seen[0]["step"]
                self.demand("stop", stays, run.name, own["state"], own["step"], stop["call"])

    def ranks(self, run):
        """A step on fewer ranks than the twin's follows a notice."""
        twin = self.twins.rows[run.twin]
        for answer in [c["answer"] for c in run.answered("history") if "notices" in c["answer"]]:
            told = [own[2] for own in answer["notices"] if own[0] in ("degraded", "spares")]
            before, last = twin[0][RANKS] if twin else 0, 0
            for row, own in zip(answer["rows"], twin, strict=False):
                if row[RANKS] < min(before, own[RANKS]):
                    is_told = any(last <= at <= row[TIME] for at in told)
                    self.demand("announced", is_told, run.name, row)
                before, last = row[RANKS], row[TIME] - 60 if row[RANKS] == before else last
            for kind, _, _, message in answer["notices"]:
                accuses = kind == "rewound" or re.search(
                    ACCUSATION, re.sub(r"\S*/\S*", "", message)
                )
                self.demand("sound", not accuses, run.name, message)

    def errors(self, run):
        """A call may fail only for a stop, another problem, or a run that is not there."""
        whole = run.name.partition(".")[0]
        stops = [call for call in self.stop_calls if call["run"].partition(".")[0] == whole]
        first = min([c["at"] for c in run.calls if c["op"] in ORDERS], default=math.inf)
        exists = min([c["ended"] for c in run.calls if "answer" in c], default=math.inf)
        exists = min([exists, *(line["at"] for line in run.told)])
        for call in run.calls:
            message = call.get("message", "")
            if self.is_hasty(call):
                self.hasty.add(call["call"])
            elif call["op"] == "change":
                is_refused = call.get("type") == "InputError" or call["ended"] == math.inf
                self.demand("identity", is_refused, run.name, "took another problem", message)
            elif "answer" in call:
                self.demand("identity", call["ended"] > first, run.name, "answers after deletion")
                if call["op"] in ("compute", "resume") and state_of(call) != "done":
                    is_asked = state_of(call) == "stopped" and any(overlap(s, call) for s in stops)
                    self.demand("ends", is_asked, run.name, call["call"], "is", state_of(call))
            elif "no run" in message and call["op"] not in ORDERS:
                self.demand("kept", call["at"] < exists, run.name, call["call"], message)
            elif message:
                was_stopped = "stopped" in message[-120:] and any(overlap(s, call) for s in stops)
                self.demand("ends", was_stopped, run.name, call["op"], call["call"], message)

    def is_hasty(self, call):
        """A new client waits only `connect_s` for its first leader. A fault must explain that."""
        if not re.search(r"no leader answered at .* for 1\d s", call.get("message", "")):
            return False
        starts = [own["at"] for own in self.faults if own["what"] == "client killed"]
        is_new = call["type"] == "CommandError" or any(0 < call["at"] - at < 30 for at in starts)
        faults = [own for own in self.faults if own["what"] == "fault" and own["whom"] != "worker"]
        return is_new and any(call["at"] - 30 < own["at"] < call["ended"] for own in faults)

    def requests(self):
        for call in self.calls:
            if not call["run"] or call["op"] == "delete":
                self.demand(
                    "ends", "type" not in call, call["call"], call["op"], call.get("message")
                )
            if "answer" not in call or "seed" not in call:
                continue
            kind = "start" if call["op"] == "from-stored" else "adam"
            if call["op"] == "amplitudes":
                self.near(
                    complexes(call["answer"]), amplitudes_at(kind, call["seed"]), call["call"]
                )
            else:
                wanted = gradient_at(kind, call["variant"], tuple(p.angles(kind, call["seed"])))
                self.near(call["answer"], wanted, call["call"], call["op"])

    def whole(self):
        for variant in 0, 1:
            psi, wanted = np.array(self.twins.stored[f"ground-{variant}-0"]), ref.ground(variant)
            self.near(psi, wanted * np.sign(psi @ wanted), "the stored ground state", variant)
        killed = [own for own in self.faults if own["what"] == "client killed"]
        for call in self.calls:
            self.demand(
                "ends", call.get("type") != "Crash", call["call"], call.get("message", "")[-500:]
            )
            client = call["call"].split("/")[0]
            kills = [own["at"] for own in killed if own["client"] == client]
            end = min([call["ended"], *(at for at in kills if at > call["at"] - 1)])
            heard = [call["at"], *(line["at"] for line in call["rows"] + call["points"]), end]
            silence = max(b - a for a, b in pairwise(heard))
            self.demand(
                "ends", silence < LONGEST_SILENCE_S, call["call"], call["op"], call["run"], "hangs"
            )
        for own in self.faults:
            is_bad = own["what"] in ("ended by itself", "client failed", "unhealthy")
            self.demand("ends", not is_bad, own)
        self.demand("ends", self.faults[-1]["what"] == "ended", "the record is cut short")
        for name, text in self.logs.items():
            self.demand("sound", "Traceback" not in text, name, "has a traceback")
        for kind, word in (
            ("lent", "LentPass"),
            ("lent", "'roundings': [["),
            ("kept", "'roundings': [["),
        ):
            self.demand("coverage", word in self.twins.plan(kind).replace("[{", "[["), kind, word)
        self.demand("coverage", self.steps_with_copies(), "no step kept copies")
        done = {run.kind for run in self.runs if run.answered("compute")}
        self.demand("coverage", done == {name.split("-")[0] for name in self.twins.ends}, done)

    def steps_with_copies(self):
        """Copies are in no plan. They show in fewer bytes than the twin's, which keeps none."""
        twin = self.twins.rows["kept-0-0"]
        rows = [own["row"] for run in self.runs if run.kind == "kept" for own in run.told]
        rows = [row for row in rows if row[RANKS] == twin[0][RANKS] and row[STEP] <= len(twin)]
        return len({row[TIME] for row in rows if row[WIRE] < 0.9 * twin[row[STEP] - 1][WIRE]})


ACCUSATION = "digest|audit|corrupt|internal error|other bits|checksum"


def overlap(one, other):
    return one["at"] <= other["ended"] and other["at"] <= one["ended"]


def state_of(call):
    return call["answer"].get("status", {"state": "done"})["state"]


def is_dict(answer):
    return answer if isinstance(answer, dict) else {}


def main():
    import planted

    record, twins = load(folder := Path(sys.argv[1])), Twins(Path(sys.argv[2]))
    found = (checker := Checker(record, twins)).judge()
    runs, faults = checker.runs, [own for own in record["faults"] if own["what"] == "fault"]
    spans = {run: [own["row"][TIME] for own in run.told] for run in runs}
    spans |= {
        run: [row[TIME] for row in run.answered("history")[-1]["answer"]["rows"]]
        for run in runs
        if run.answered("history")
    }
    struck = Counter(
        run.kind
        for run, times in spans.items()
        if times and any(min(times) < own["at"] < max(times) for own in faults)
    )
    told = sum(len(call["rows"]) + len(call["points"]) for call in record["calls"])
    print(f"== {folder.name}: {len(record['calls'])} calls, {len(runs)} runs, {told} steps told")
    print(len(faults), "faults:", *(f"{own['fault']}/{own['whom']}" for own in faults))
    print("runs with a fault between two steps:", dict(struck))
    print("steps with kept copies:", checker.steps_with_copies(), "| checks:", dict(checker.counts))
    print(
        f"largest error of a value: {checker.worst:.1e} | new clients that gave up:",
        len(checker.hasty),
    )
    missed, tried = [], len(planted.ERRORS)
    for rule, plant in planted.ERRORS:
        wrong = deepcopy(record | {"calls": []}) | {
            "calls": json.loads(json.dumps(record["calls"]))
        }
        try:
            plant(wrong)
        except StopIteration:
            missed.append(f"({plant.__name__} has no place)")
            continue
        if not any(own[0] == rule for own in set(Checker(wrong, twins).judge()) - set(found)):
            missed.append(plant.__name__)
    print(f"planted errors: {tried - len(missed)} of {tried} found", *missed)
    print(f"{len(found)} violations", dict(Counter(rule for rule, _ in found)))
    for rule, text in list(dict.fromkeys(found))[:40]:
        print(f"  {rule}: {text}")
    sys.exit(bool(found or missed))


if __name__ == "__main__":
    main()
