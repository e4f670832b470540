"""Names one of a run's states, and finds what ranks need in order to hold it."""

import operator
from dataclasses import dataclass
from typing import NamedTuple

from qshard.api.connection import Connection, RunLike, run_ref
from qshard.arrays import Floats
from qshard.errors import InputError
from qshard.model.problem import Problem
from qshard.units import counted


@dataclass(frozen=True)
class RunState:
    """One of the states of a run that has several. They count from 0, by rising energy."""

    run: RunLike
    state: int = 0


class StateSource(NamedTuple):
    """A state as a problem's circuit with its parameters."""

    problem: Problem
    params: Floats


def state_of(connection: Connection, run: RunLike, index: int = 0) -> StateSource:
    """Find the source of a run's state with this number."""
    found = connection.client.find(run_ref(run))
    require_state(found.name, index, 1)
    return StateSource(*connection.client.result(found))


def require_state(run: str, index: int, count: int) -> None:
    """Refuse the number of a state that a run of `count` states lacks."""
    if not 0 <= operator.index(index) < count:
        raise InputError(
            f"the run {run} has {counted(count, 'state')}, counted from 0, and so no state {index}"
        )
