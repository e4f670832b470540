"""The steps of a program, and the lists of them that turn a panel or apply a hop."""

from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from qshard.arrays import Floats, Ints
from qshard.kernels.rotated import tables as at
from qshard.kernels.vector import LANES
from qshard.numerics.bit_tables import bit_counts
from qshard.state.strings import BINOMIALS
from qshard.sweeps.rotated.cores import cores_of
from qshard.sweeps.rotated.fetches import fetches_of
from qshard.sweeps.rotated.orders import Entries
from qshard.sweeps.rotated.turns import turn_of
from qshard.sweeps.rotated.weights import pair_doubles

Word: TypeAlias = "int | NDArray[Any] | tuple[Word, ...]"
"""The kernel gets the address of an array, and for a tuple that of an array of its words."""


class PanelStep(NamedTuple):
    """A row of the table of steps. Each kind reads only some of the fields."""

    kind: int
    source: int = at.X
    target: int = at.X
    length: int = 0
    table: Word = 0
    weights: Word = 0
    detail: Word = 0


def turn_steps(
    slot: int, strings: Ints, layers: Sequence[Ints], goes_back: bool
) -> list[PanelStep]:
    if not layers:
        return []
    runs, entries = turn_of(strings, layers, goes_back)
    return [PanelStep(at.TURN, slot, slot, len(runs), entries, runs, goes_back)]


def groups_of(strings: Ints, orbitals: int) -> tuple[tuple[int, int], ...]:
    """Return each number of electrons above 0 in a panel, and where its strings start."""
    counts, starts, sizes = np.unique(bit_counts(strings), return_index=True, return_counts=True)
    assert orbitals <= at.MOST_ORBITALS
    assert np.array_equal(sizes, BINOMIALS[orbitals, counts]), "a hop needs its whole side local"
    return tuple(zip(counts[counts > 0].tolist(), starts[counts > 0].tolist(), strict=True))


def hop_step(
    slots: tuple[int, int],
    orbitals: int,
    group: tuple[int, int],
    within: Floats | None,
    fetches: Entries | None = None,
    table_place: tuple[int, int, int] = (0, 0, 0),
) -> PanelStep:
    """Return the step that adds a hop of the first slot to the second.

    Without weights `within` it takes the lanes' weights, and needs its band's table of `fetches`.
    With them, it may have a slot, a start and an end for a table of each core's weights.
    """
    cores = cores_of(orbitals, *group, LANES if within is None else 1)
    if fetches is None:
        (fetches,) = fetches_of(orbitals, (group,), None)
    sizes = (
        cores.members,
        at.lower_members(cores.members),
        8 * pair_doubles(orbitals),
        len(cores.chunks),
    )
    tables = cores.chunks, cores.lower, cores.upper, cores.opened, cores.closed, fetches
    weights, first_core = 0 if within is None else within, (1 << group[0] - 1) - 1
    return PanelStep(at.HOP, *slots, 0, sizes + tables + table_place, weights, first_core)


def overlap_step(
    slots: tuple[int, int], length: int, *, energy: int, lam_sum: float, then: int = at.STAYS
) -> PanelStep:
    """Return the step that adds these multiples of an overlap to the energy and to lam's sum.

    The second slot is `then` left as it is, discarded, or moved to another slot.
    """
    factor = np.array([lam_sum], float) if lam_sum else 0
    return PanelStep(at.OVERLAP, *slots, length, then, factor, energy)


def unless_empty(entries: Entries, steps: Iterable[PanelStep]) -> list[PanelStep]:
    """Put the steps behind one that skips them where psi is zero in the listed strings."""
    if not (guarded := list(steps)):
        return []
    skip = PanelStep(at.SKIP_EMPTY_BAND, at.PSI, at.PSI, len(guarded), entries, 0, len(entries))
    return [skip, *guarded]


def noting_overlap(hops: Iterable[PanelStep]) -> list[PanelStep]:
    """Make hops into lam add their change of the overlap to lam's sum."""
    return [step._replace(length=step.length | at.NOTES_OVERLAP) for step in hops]


def constant_steps(slots: tuple[int, int], entries: Entries, constant: Floats) -> list[PanelStep]:
    """Return the steps that add a multiple of the first slot to the second.

    The `entries` list the panel's strings in order.
    """
    source, target = slots
    steps = [PanelStep(at.SCATTER, source, target, len(entries), entries, constant)]
    if target == at.LAM:
        steps.append(PanelStep(at.OVERLAP, source, source, len(entries), at.STAYS, constant))
    return steps


def energy_steps(hops: Sequence[PanelStep], source: int, length: int) -> list[PanelStep]:
    """Surround hops into the slot Y with the steps that add up only their energy."""
    return [
        PanelStep(at.CLEAR, target=at.Y, length=length),
        *hops,
        overlap_step((source, at.Y), length, energy=1, lam_sum=0, then=at.DISCARDED),
    ]
