"""Finding the machine on which a state was damaged, in a job whose attempts keep failing.

Gates that send nothing keep the length of each rank's own part of a vector. The checks for damage
add up over all ranks, after remaps have spread it. This one only names a machine for what they
find, and fails nothing itself.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import TYPE_CHECKING

import numpy as np

from qshard.errors import CorruptionError
from qshard.numerics.exact import to_float
from qshard.placement.moves import Action, PassRange
from qshard.placement.traffic import Traffic
from qshard.rank.damage import LocatedDamageError

if TYPE_CHECKING:
    from qshard.rank.state import LocalState

_TOLERANCE = 1e-12
"""Of a squared length. The passes between two remaps round it by about 1e-15."""


class NormWatch:
    """Measures this rank's vectors after each action of a sweep, which must not overlap."""

    def __init__(self, state: "LocalState") -> None:
        self._state = state
        self._squares: list[float] | None = None
        """After the last action. None outside a sweep, and where a successor goes on with one."""
        self._lost, self._has_changed = b"", False
        self._suspect: int | None = None

    @contextmanager
    def naming(self) -> Iterator[None]:
        """Enclose a request. Damage that is found in it is blamed on the machine that caused it."""
        self._suspect = None
        try:
            yield
        except CorruptionError as error:
            if self._suspect is None or error.suspects:
                raise
            message = f"{error}. That began on rank {self._suspect}"
            raise LocatedDamageError(message, (self._suspect,)) from error

    @contextmanager
    def watching(self, phase: str) -> Iterator[None]:
        """Enclose a phase on all ranks. A change on several machines at once names none."""
        state = self._state
        if state.program.plan.phases[phase].kind not in ("gates", "adjoint"):
            yield
            return
        self._has_changed = False
        state.replay.result_of(None, self._begin)
        yield
        self._squares = None
        changes = state.mesh.all_gather(bytes([self._has_changed]))
        ranks = [rank for rank, changed in enumerate(changes) if any(changed)]
        if self._suspect is None and len({state.mesh.machines[rank] for rank in ranks}) == 1:
            self._suspect = ranks[0]

    def note(self, action: Action, phase: str, is_alone: bool) -> None:
        """Take in an action that has ended. It `is_alone` if no other ran since the last one."""
        if (before := self._squares) is None:
            return
        state, lost = self._state, self._lost
        after = self._measure()
        if is_alone and isinstance(action, PassRange) and lost == self._lost:
            plan = state.program.plan
            sent = Traffic(state.ownership).sent(action, plan.phases[phase])
            is_kept = np.allclose(after, before, rtol=_TOLERANCE, atol=0)
            self._has_changed |= not (is_kept or sent.any())

    def _begin(self) -> None:
        self._measure()

    def _measure(self) -> list[float]:
        state, work = self._state, self._state.work
        self._squares = [
            to_float(state.moments(vector)[1] - rounded)
            for vector, rounded in zip((work.psi, work.lam), work.rounded_squares, strict=True)
            if vector is not None
        ]
        self._lost = work.dropped_squares.tobytes() + work.late_square.tobytes()
        return self._squares
