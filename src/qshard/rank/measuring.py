"""The check that psi is as it was, after phases that only measure it."""

from collections.abc import Iterable, Iterator
from contextlib import contextmanager

import numpy as np

from qshard.arrays import Ints
from qshard.errors import CorruptionError
from qshard.kernels.state.projection import PROJECTION_UNIT, PROJECTIONS, project_grid
from qshard.rank.padding import check_padding
from qshard.rank.state import MOST_TURNING_ERROR, Digest, LocalState


@contextmanager
def measuring(state: LocalState, before: Digest, phases: Iterable[str]) -> Iterator[None]:
    """Raise `CorruptionError` if psi is damaged while these phases run, or was since its digest.

    Passes through rotated bases change its last bits, and so its digest. They keep up its checksum
    instead, which shows any change of a value at rest. A projection shows what that cannot: values
    that have changed places, or were damaged while a thread turned them.
    """
    passes = (stored for name in phases for stored in state.program.plan.phases[name].passes)
    projection = _projection(state) if any(stored.turns_psi for stored in passes) else None
    yield
    check_padding(state)
    if projection is None:
        state.check_unchanged(before, "measured")
        return
    change = np.abs((_projection(state) - projection) * PROJECTION_UNIT).max()
    if state.digest().unexplained or change > MOST_TURNING_ERROR:
        raise CorruptionError("the state is damaged: it changed while it was measured")


def _projection(state: LocalState) -> Ints:
    total = np.zeros(PROJECTIONS, np.int64)
    for _, grid in state.digest_keys(state.layout):
        state.scan(project_grid, state.work.psi, *grid, total)
    return state.mesh.all_reduce(total)
