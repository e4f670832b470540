"""How new ranks get back the vectors of the last committed step."""

from collections.abc import Callable, Generator
from typing import Any, TypeVar

from qshard import codec
from qshard.procedures.procedure import Ask, Overrule, ProcedureAction

T = TypeVar("T")

UNSAVED_S = 60.0
"""Vectors are saved once so much work would be lost, or half as much has been repeated."""
_MOST_REPETITIONS = 3


def repeated(
    repeat: Callable[[], Generator[ProcedureAction, Any, T]], committed: T | None, proof: Ask
) -> Generator[ProcedureAction, Any, tuple[T, bool]]:
    """Repeat the work since the last save. Return what it reached, and whether that can be trusted.

    Damage that is too small for any check may have changed the committed step. So a repetition is
    also trusted if it comes out twice alike, on machines that pass the proof in between, and if
    the driver lets it overrule the commit.
    """
    reached = yield from repeat()
    for _ in range(_MOST_REPETITIONS - 1):
        if committed in (None, reached):
            break
        yield proof
        earlier, reached = reached, (yield from repeat())
        if reached == earlier:
            yield Overrule(codec.content_hash(codec.encode(reached))[:16])
            return reached, True
    return reached, committed in (None, reached)
