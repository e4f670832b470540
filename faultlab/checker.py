"""Judges a record against the promises, by their numbers. It runs nothing and reads no files."""

import json
import re
from bisect import bisect_left
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import accumulate, pairwise, starmap
from math import comb, inf
from typing import NamedTuple

from faultlab.record import (
    Concluded,
    Entry,
    Exited,
    Fired,
    Forfeited,
    Json,
    Observed,
    Printed,
    Reference,
    Started,
    Warned,
    only,
)
from faultlab.sharing_checker import flaws_of_sharing

_TOLERANCE = 1e-10
_NO_RUN = re.compile("there is no run|the cluster has no run")
_BITS_OF_A_STEP = ("step", "energy", "gradient_norm", "accepted")
_BITS_OF_A_MANIFEST = ("step", "problem", "plan", "params", "energy", "optimizer", "result", "best")


class Violation(NamedTuple):
    promise: int
    message: str

    def __str__(self) -> str:
        return f"promise {self.promise}: {self.message}"


@dataclass
class _Transcript:
    """One command."""

    started: Started
    lines: list[tuple[float, Json]] = field(default_factory=list)
    garbage: list[str] = field(default_factory=list)
    errors: str = ""
    exited: Exited | None = None

    def __str__(self) -> str:
        return f"command {self.started.command} ({self.started.role} {self.started.subject})"

    @property
    def steps(self) -> list[Json]:
        return [line for _, line in self.lines if "retries" in line and "step" in line]

    @property
    def statuses(self) -> list[Json]:
        return [line for _, line in self.lines if "manifest" in line]

    @property
    def ended_at(self) -> float:
        return self.exited.time if self.exited else inf

    @property
    def has_succeeded(self) -> bool:
        return self.exited is not None and self.exited.code == 0

    @property
    def found_no_run(self) -> bool:
        return not self.has_succeeded and bool(_NO_RUN.search(self.errors))

    def option(self, name: str, default: int) -> int:
        arguments = self.started.arguments
        return int(arguments[arguments.index(name) + 1]) if name in arguments else default


def check(record: list[Entry]) -> list[Violation]:
    commands = _transcripts(record)
    found = [
        Violation(o.promise, f"not so: {o.claim}") for o in only(Observed, record) if not o.holds
    ]
    for command in commands:
        found += _check_ending(command)
    for reference in only(Reference, record):
        found += _check_evaluations(reference, _about(reference.point, commands))
    conclusions = only(Concluded, record)
    for end in conclusions:
        clients = _about(end.run, commands)
        forfeited = {each.step for each in only(Forfeited, record) if each.run == end.run}
        found += _check_against_reference_run(end)
        found += _check_steps_told(end, clients, forfeited)
        found += _check_statuses(end, clients, forfeited)
        found += _check_rank_counts(end, clients)
        found += _check_aborts(end, only(Fired, record))
        if any(client.started.role == "stop" for client in clients):
            found += _check_presence(clients)
            found += _check_orders(end, clients)
    surveys = [line for each in commands if each.started.role == "survey" for line in each.lines]
    found += starmap(Violation, flaws_of_sharing(surveys))
    told = {command.started.subject for command in commands if command.steps}
    for run in sorted(told - {end.run for end in conclusions}):
        found.append(Violation(7, f"{run} was never finished"))
    return found


def _transcripts(record: list[Entry]) -> list[_Transcript]:
    commands: dict[int, _Transcript] = {}
    for entry in record:
        match entry:
            case Started():
                commands[entry.command] = _Transcript(entry)
            case Printed() if commands[entry.command].started.role not in ("import", "other"):
                try:
                    commands[entry.command].lines.append((entry.time, json.loads(entry.text)))
                except ValueError:
                    commands[entry.command].garbage.append(entry.text)
            case Warned():
                commands[entry.command].errors += entry.text + "\n"
            case Exited():
                commands[entry.command].exited = entry
    return list(commands.values())


def _about(subject: str, commands: list[_Transcript]) -> list[_Transcript]:
    return [command for command in commands if command.started.subject == subject]


def _same(one: object, other: object) -> bool:
    """Unlike `==`, this tells 0.0 from -0.0."""
    return json.dumps(one, sort_keys=True) == json.dumps(other, sort_keys=True)


def _check_ending(command: _Transcript) -> Iterator[Violation]:
    demand, exited, said = command.started.demand, command.exited, command.errors[-600:]
    if command.garbage:
        yield Violation(9, f"{command} printed {command.garbage[0][:80]!r}, which is not JSON")
    if "Traceback" in command.errors:
        yield Violation(10, f"{command} printed a traceback: {said}")
    if exited is None:
        yield Violation(10, f"{command} never ended")
    elif not exited.signalled:
        last_line = command.errors.rstrip().rpartition("\n")[2]
        if exited.code != demand.code and not any(each in last_line for each in demand.excuses):
            yield Violation(demand.promise, f"{command} exited with {exited.code}: {said}")
        for phrase in demand.phrases:
            if not re.search(phrase, command.errors):
                yield Violation(demand.promise, f"{command} did not say {phrase!r}, but: {said}")


def _check_evaluations(reference: Reference, commands: list[_Transcript]) -> Iterator[Violation]:
    wanted, first = [reference.energy, *reference.gradient], None
    for command in commands:
        if command.exited and command.exited.code == 0 and len(command.lines) != 1:
            yield Violation(9, f"{command} gave {len(command.lines)} answers")
        for _, answer in command.lines:
            values = [answer["energy"], *answer["gradient"]]
            error = max(abs(a - b) for a, b in zip(values, wanted, strict=True))
            if not error <= _TOLERANCE:
                yield Violation(1, f"{command} is {error:.1e} from the reference")
            if not _same(values, first := first or values):
                yield Violation(8, f"{command} has other bits than an earlier one")


def _check_against_reference_run(end: Concluded) -> Iterator[Violation]:
    status, reference_run = end.found.status, end.reference_run.status
    numbers = [row["step"] for row in end.found.steps]
    if numbers != list(range(1, status["step"] + 1)):
        yield Violation(9, f"the history of {end.run} does not hold each step once")
    if status["state"] != "done" or not (status["step"] == end.steps or status["converged"]):
        yield Violation(7, f"{end.run} is {status['state']} at {status['step']} of {end.steps}")
    for row, reference_run_row in zip(end.found.steps, end.reference_run.steps, strict=False):
        if not all(_same(row[key], reference_run_row[key]) for key in _BITS_OF_A_STEP):
            yield Violation(8, f"{end.run} leaves its reference run at step {row['step']}")
            break
    ours, theirs = status["manifest"], reference_run["manifest"]
    differing = [key for key in _BITS_OF_A_MANIFEST if not _same(ours[key], theirs[key])]
    differing += [key for key in ("params", "energy") if not _same(status[key], reference_run[key])]
    differing += ["digest"] * (ours["state"]["digest"] != theirs["state"]["digest"])
    if differing:
        yield Violation(
            8, f"{end.run} ends with other {', '.join(differing)} than its reference run"
        )
    if not (error := abs(status["energy"] - end.reference_energy)) <= _TOLERANCE:
        yield Violation(1, f"the energy of {end.run} is {error:.1e} from the reference")


def _check_steps_told(
    end: Concluded, clients: list[_Transcript], forfeited: set[int]
) -> Iterator[Violation]:
    """A step that was lost and computed again has the same energy, but not the same time."""
    ledger = {row["step"]: row for row in end.found.steps}
    for client in clients:
        steps = client.steps
        for before, after in pairwise(row["step"] for row in steps):
            if after != before + 1:
                yield Violation(9, f"{client} was told step {after} after step {before}")
        for told in steps:
            kept = ledger.get(told["step"], {})
            if not all(_same(told[key], kept.get(key)) for key in _BITS_OF_A_STEP):
                yield Violation(9, f"{client} was told {told}, and the ledger has {kept}")
            elif told["time"] != kept["time"] and told["step"] not in forfeited:
                yield Violation(
                    4, f"{client} was told of a commit of step {told['step']} that is lost"
                )


def _check_statuses(
    end: Concluded, clients: list[_Transcript], forfeited: set[int]
) -> Iterator[Violation]:
    """No client sees less than any client had been told before it asked."""
    told = sorted(
        (time, line["step"] - (line["step"] in forfeited))
        for client in clients
        for time, line in client.lines
    )
    highest = [0, *accumulate((step for _, step in told), max)]
    energies = {row["step"]: row["energy"] for row in end.reference_run.steps}
    for client in clients:
        known = highest[bisect_left(told, (client.started.time, 0))]
        if client.started.role == "train" and client.steps and client.steps[0]["step"] <= known:
            yield Violation(9, f"{client} was told step {client.steps[0]['step']} after {known}")
        for status in client.statuses:
            if status["step"] < known:
                yield Violation(5, f"{client} saw step {status['step']} after {known} was saved")
            for flaw in _flaws(status, energies):
                yield Violation(6, f"{client} saw step {status['step']} with {flaw}")
    for flaw in _flaws(end.found.status, energies):
        yield Violation(6, f"{end.run} ends with {flaw}")


def _check_presence(clients: list[_Transcript]) -> Iterator[Violation]:
    """A run that has reported a step exists until somebody sets out to delete it."""
    born = min((time for client in clients for time, _ in client.lines), default=inf)
    for client in clients:
        deletions = [c for c in clients if c.started.role == "delete" and c is not client]
        is_doomed = any(each.started.time < client.ended_at for each in deletions)
        if client.found_no_run and client.started.time > born and not is_doomed:
            yield Violation(5, f"{client} found no run, and nobody had deleted it")


def _check_orders(end: Concluded, clients: list[_Transcript]) -> Iterator[Violation]:
    """An acknowledged order holds until the next one is given. A run has one owner.

    An import brings back the run as it was last stopped.
    """
    orders = [c for c in clients if c.started.role in ("train", "stop", "delete", "import")]
    answered = [
        c for c in clients if c.started.role == "status" and (c.has_succeeded or c.found_no_run)
    ]
    stopped_at = None
    for order, until in zip(orders, [*(c.started.time for c in orders[1:]), inf], strict=True):
        role = order.started.role
        if role == "train" or not (order.has_succeeded or order.found_no_run):
            continue
        witnesses = [c for c in answered if order.ended_at < c.started.time and c.ended_at < until]
        if role == "stop" and order.statuses:
            stopped_at = order.statuses[0]["step"]
            witnesses.append(order)
            if any(row["step"] > stopped_at and row["time"] < until for row in end.found.steps):
                yield Violation(9, f"{end.run} went on after {order} was acknowledged")
        wanted = [] if role == "delete" else [("stopped", stopped_at)]
        for witness in witnesses:
            if (seen := [(each["state"], each["step"]) for each in witness.statuses]) != wanted:
                yield Violation(9, f"{witness} saw {seen or 'no run'} after {order}")


def _flaws(status: Json, reference_run_energies: dict[int, float]) -> list[str]:
    if (manifest := status["manifest"]) is None:
        return ["no manifest"] * bool(status["step"])
    shards, shape, result = manifest["shards"], manifest["state"]["shape"], manifest["result"]
    axes, owners = shape["qubits"] + (not shape["real"]), manifest["optimizer_owners"]
    digest = sum(int(shard["digest"], 16) for shard in shards) % (1 << 64)
    starts, stops = [each["start"] for each in shards], [each["stop"] for each in shards]
    sound = {
        "the manifest of another step": manifest["step"] == status["step"],
        "another energy than the reference run's": manifest["energy"]
        == reference_run_energies.get(manifest["step"]),
        "a result from another step": result["energy"] == reference_run_energies.get(result["step"])
        and (status["energy"], status["params"]) == (result["energy"], result["params"]),
        "shards that do not cover the state": [*starts, _stored_doubles(manifest["state"])]
        == [0, *stops],
        "digests that do not add up": digest == int(manifest["state"]["digest"], 16),
        "a layout that is no permutation": sorted(manifest["layout"]) == list(range(axes)),
        "files of several attempts": len({str(s["file"]).split("/")[0] for s in shards}) == 1,
        "parameters without an owner": owners == sorted(owners)
        and (owners[0], owners[-1]) == (0, len(manifest["params"])),
    }
    return [flaw for flaw, is_sound in sound.items() if not is_sound]


def _stored_doubles(state: Json) -> int:
    shape = state["shape"]
    amplitudes = 1 << shape["qubits"]
    if sector := shape.get("sector"):
        rows, columns = sector["row_axes"].bit_count(), sector["column_axes"].bit_count()
        widths = state.get("widths") or [comb(columns, ones) for ones in range(columns + 1)]
        amplitudes = sum(
            comb(rows, k) * comb(columns + 1 - len(widths), m - local_ones) * width
            for k, m in sector["counts"]
            for local_ones, width in enumerate(widths[: m + 1])
        )
    return int(amplitudes * (1 if shape["real"] else 2))


def _check_rank_counts(end: Concluded, clients: list[_Transcript]) -> Iterator[Violation]:
    trainers = [client for client in clients if client.started.role == "train"]
    wanted = {client.option("--ranks", 0) for client in trainers}
    least = min(client.option("--min-ranks", 1) for client in trainers)
    announced = [n["time"] for n in end.found.notices if n["kind"] in ("degraded", "spares")]
    for before, row in pairwise([{"active_ranks": 0, "time": 0.0}, *end.found.steps]):
        ranks, subject = row["active_ranks"], f"step {row['step']} of {end.run}"
        if ranks == before["active_ranks"] or ranks in wanted:
            continue
        if ranks < least:
            yield Violation(11, f"{subject} ran on {ranks} ranks, and --min-ranks is {least}")
        if not any(before["time"] < time < row["time"] for time in announced):
            yield Violation(11, f"{subject} ran on {ranks} ranks, and no notice says so")


_TIMEOUT = re.compile("no rank made progress|silent for|timed out|^the leader ended or was lost")


def _shows_failure(notices: list[Json], fault: Fired) -> bool:
    """Tell whether a run's notices have a failed attempt, or an adoption, for this fault.

    A direct blow has a report of its own, so a timeout that came by chance does not stand for it.
    """
    kinds = ("failed", "adopted") if fault.hits_leader else ("failed",)
    since = (n for n in notices if n["kind"] in kinds and fault.began < n["time"] < fault.time)
    return any(not (fault.is_direct and _TIMEOUT.search(n["message"])) for n in since)


def _check_aborts(end: Concluded, faults: list[Fired]) -> Iterator[Violation]:
    for fault in faults:
        if fault.aborts == end.run and not _shows_failure(end.found.notices, fault):
            yield Violation(10, f"the history of {end.run} shows no failure for {fault.name}")
