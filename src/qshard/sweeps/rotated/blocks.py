"""The steps that apply the terms within one spin to a band or a borrowed panel."""

from collections.abc import Iterator, Sequence
from math import comb
from typing import NamedTuple

import numpy as np

from qshard.arithmetic.rotated import SpinBlock
from qshard.arrays import Floats, Ints
from qshard.kernels.rotated import tables as at
from qshard.kernels.rotated.addresses import LINE
from qshard.numerics.bit_tables import bit_counts, deposit_bits
from qshard.numerics.checksums import checked_cache
from qshard.state.layout import members_of
from qshard.state.strings import strings
from qshard.sweeps.rotated.orders import Entries, reordering_signs
from qshard.sweeps.rotated.steps import PanelStep, hop_step, overlap_step, turn_steps, unless_empty
from qshard.sweeps.rotated.weights import weights_within

_FEWEST_TABLED_CORES = 2000
"""A smaller part would not repay the threads' waits for its tables."""


class _Part(NamedTuple):
    """The strings of a panel that a block's terms connect."""

    electrons: int
    spectators: int
    """The occupied orbitals outside the block, numbered on from those inside."""
    entries: Entries


def block_steps(
    blocks: Sequence[SpinBlock],
    panel: Ints,
    orbitals: int,
    has_lam: bool,
    skips_zeros: bool = False,
) -> Iterator[PanelStep]:
    """Yield the steps that add the terms of the slot PSI to LAM, or without lam to the energy.

    Where a part's hops have tables of weights, all bands take that part before the next.
    """
    for block in blocks:
        for steps in steps_by_part(block, panel, orbitals, has_lam):
            tabled = [step for step in steps if _has_table(step)]
            yield from (step._replace(kind=at.FILL_TABLE) for step in tabled)
            yield from unless_empty(np.asarray(steps[0].table), steps) if skips_zeros else steps
            yield from (step._replace(kind=at.DROP_TABLE) for step in tabled)


def steps_by_part(
    block: SpinBlock, panel: Ints, orbitals: int, has_lam: bool, places: Ints | None = None
) -> Iterator[list[PanelStep]]:
    """Yield the steps for each part of a panel of these strings. Parts can run side by side.

    `places` finds the strings of a borrowed panel, whose energy is added also if there is a lam.
    Its hops get no tables of weights, since a round has too few panels to repay them.
    """
    moved, others = members_of(block.orbitals), members_of((1 << orbitals) - 1 - block.orbitals)
    weights = [weights_within(basis, moved, others) for basis in block.bases]
    layers = [[np.searchsorted(moved, pairs) for pairs in basis.layers] for basis in block.bases]
    found, chains = 0 if places is None else places, dict[int, list[PanelStep]]()
    for electrons, spectators, entries in _parts(panel.tobytes(), moved, others):
        if electrons not in chains:
            part = strings(len(moved), electrons)
            hops = list(_hops(len(moved), electrons, weights, bool(others) and places is None))
            if has_lam:
                chains[electrons] = list(_chain(part, layers, hops, places is not None))
            else:
                chains[electrons] = list(_chain_for_energy(part, layers, hops))
        steps = [PanelStep(at.GATHER, at.PSI, at.X, len(entries), entries, detail=found)]
        first_core = spectators | (1 << electrons - 1) - 1
        for step in chains[electrons]:
            steps.append(step._replace(detail=first_core) if step.kind == at.HOP else step)
        if has_lam:
            steps.append(
                PanelStep(at.SCATTER, at.Y, at.LAM, len(entries), entries, np.ones(1), found)
            )
        yield steps


def _hops(
    orbitals: int, electrons: int, weights: list[Floats], has_room: bool
) -> Iterator[PanelStep]:
    """Yield a part's hops. Their tables lie behind the part, in the panels X and Y in turn."""
    cores, members = comb(orbitals, electrons - 1), orbitals - electrons + 1
    is_tabled = has_room and cores >= _FEWEST_TABLED_CORES and members in at.TABLED_MEMBERS
    size = 8 * cores * comb(members + 1, 2)
    for number, own in enumerate(weights):
        start = LINE * comb(orbitals, electrons) + number // 2 * size
        place = ((at.X, at.Y)[number % 2], start, start + size) if is_tabled else (0, 0, 0)
        yield hop_step((at.X, at.Y), orbitals, (electrons, 0), own, table_place=place)


def _has_table(step: PanelStep) -> bool:
    return step.kind == at.HOP and isinstance(step.table, tuple) and bool(step.table[at.TABLE_END])


def _chain(
    part: Ints, layers: list[list[Ints]], hops: list[PanelStep], is_borrowed: bool
) -> Iterator[PanelStep]:
    """Turn X to the last basis, and collect the hops in Y on the way back."""
    for own in layers:
        yield from turn_steps(at.X, part, own, goes_back=False)
    for number, hop in reversed(list(enumerate(hops))):
        yield hop._replace(length=at.CLEARS) if hop is hops[-1] else hop
        if number:
            yield from turn_steps(at.X, part, layers[number], goes_back=True)
        else:
            yield overlap_step(
                (at.Y, at.X),
                len(part),
                energy=is_borrowed,
                lam_sum=not is_borrowed,
                then=at.DISCARDED,
            )
        yield from turn_steps(at.Y, part, layers[number], goes_back=True)


def _chain_for_energy(
    part: Ints, layers: list[list[Ints]], hops: list[PanelStep]
) -> Iterator[PanelStep]:
    for own, hop in zip(layers, hops, strict=True):
        yield from turn_steps(at.X, part, own, goes_back=False)
        yield hop._replace(length=at.CLEARS)
        yield overlap_step((at.X, at.Y), len(part), energy=1, lam_sum=0, then=at.DISCARDED)
    yield PanelStep(at.DISCARD, at.X, length=len(part))


@checked_cache(64)
def _parts(panel: bytes, moved: tuple[int, ...], others: tuple[int, ...]) -> list[_Part]:
    """Cut a panel into parts. Those with equally many electrons, and so equal tables, adjoin."""
    every = np.frombuffer(panel, np.int64)
    renamed = deposit_bits(every, np.argsort(moved + others).tolist())
    inside = (1 << len(moved)) - 1
    electrons = bit_counts(renamed & inside)
    keys = electrons << at.MOST_ORBITALS | renamed
    order = np.argsort(keys)
    entries = LINE * order + at.NEGATED * reordering_signs(every, moved)[order]
    starts = np.flatnonzero(np.diff(keys[order] & ~inside, prepend=-1))
    return [
        _Part(int(electrons[first]), int(renamed[first]) & ~inside, own)
        for first, own in zip(
            order[starts], np.split(entries.astype(np.uint32), starts[1:]), strict=True
        )
        if electrons[first]
    ]
