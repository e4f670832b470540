"""Works out the cause of a failed attempt, and the machines at fault, from their reports."""

from collections import Counter
from collections.abc import Callable, Sequence

from qshard.cluster.protocol.orders import Cause, Failed, FileTrouble
from qshard.errors import AttemptError, QshardError

_ROOT_CAUSES_FIRST: tuple[Cause, ...] = (
    "input",
    "limit",
    "defect",
    "stored",
    "resource",
    "corruption",
    "crash",
    "stall",
    "link",
)


class Failure(AttemptError):
    """`culprits` names the machines at fault, as far as that can be told, the likeliest first."""

    def __init__(
        self, cause: Cause, message: str, culprits: tuple[str, ...] = (), files: FileTrouble = ""
    ) -> None:
        super().__init__(message)
        self.cause: Cause = cause
        self.culprits, self.files = culprits, files


class LocatedFailure(Failure):
    """The ranks have seen on which machine the state was damaged."""


class DigestMismatchError(Failure):
    """A state was computed again and came out otherwise. The `finding` has both digests."""

    causes = "A CPU is faulty, or the software has changed and the run needs resume --replan"

    def __init__(self, finding: str) -> None:
        super().__init__("corruption", f"{finding}. {self.causes}")
        self.finding = finding


class AuditError(QshardError):
    """Committed work is contradicted. `culprit` names the faulty machine, if that was found."""

    def __init__(self, message: str, culprit: str = "") -> None:
        super().__init__(message)
        self.culprit = culprit


def root_cause(reports: Sequence[tuple[str, Failed]]) -> tuple[str, Failed]:
    """One fault makes many reports, since a rank that stops breaks its neighbours' links."""
    return min(reports, key=lambda report: _ROOT_CAUSES_FIRST.index(report[1].cause))


def diagnose(reports: Sequence[tuple[str, Failed]], machine_of: Callable[[int], str]) -> Failure:
    name, first = root_cause(reports)
    if first.is_located:
        culprit = machine_of(first.suspects[0])
        return LocatedFailure("corruption", f"{culprit}: {first.message}", (culprit,))
    votes: Counter[str] = Counter()
    for reporter, report in reports:
        if report.cause == first.cause:
            named = {machine_of(rank) for rank in report.suspects}
            # Every rank finds that a sum over all ranks is wrong, so finding it is no evidence.
            if named or report.cause != "corruption":
                votes.update(named | {reporter})
    most = max(votes.values(), default=0)
    culprits = tuple(sorted(each for each, count in votes.items() if count == most))
    if first.cause == "link":
        # Later reports may only echo the first, so they just say which end is the likelier.
        ends = {name, *map(machine_of, first.suspects)}
        culprits = tuple(sorted(ends, key=lambda each: (-votes[each], each)))
    if first.cause == "limit":
        culprits = tuple(sorted(votes))
    if first.cause == "input":
        return Failure("input", first.message)
    message = f"{name}: {first.message}" if culprits else first.message
    return Failure(first.cause, message, culprits, first.files)


def holding_up(waits: dict[int, tuple[int, ...]]) -> set[int]:
    """The ranks at the bottom of a stall: those that wait for nobody, or else for each other."""
    if stuck := {rank for rank, awaited in waits.items() if not awaited}:
        return stuck
    ranks = set(waits)
    while True:
        awaited = {peer for rank in ranks for peer in waits[rank]}
        if finished := awaited - waits.keys():
            return finished | {rank for rank in ranks if finished & set(waits[rank])}
        if ranks <= awaited:
            return ranks
        ranks &= awaited


class NotYetError(QshardError):
    """The client is to ask again."""
