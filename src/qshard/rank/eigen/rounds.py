"""Relaxes the orbitals of a search between its rounds, each of which finds all wanted states.

A round starts from the last one's states, and is only as accurate as the gradient needs. Once the
orbitals have settled, a last round starts at random, since a state may have crossed below those.
"""

import math

import numpy as np
from msgspec.structs import replace

from qshard import codec
from qshard.errors import InputError
from qshard.model.relaxation import PackedIntegrals, PastMoves
from qshard.orbitals.derivatives import Densities
from qshard.orbitals.quasi_newton import moved, slope_at
from qshard.orbitals.self_test import check_relaxation
from qshard.orbitals.transformation import Transformation
from qshard.rank.algebra.grids import restore_row_order
from qshard.rank.algebra.operators import Operators
from qshard.rank.algebra.trips import PSI
from qshard.rank.eigen.progress import SearchProgress, SearchRound
from qshard.rank.lone_work import lone_work
from qshard.rank.relaxation import intact, kept_orbitals, spin_free, step_densities
from qshard.rank.state import LocalState

_SETTLED_GRADIENT = 2e-7
"""In the search's unit. Along a curvature of 0.001, the energy is then right to 2e-11."""
_FIRST_RESIDUAL = 1e-3
_RESIDUAL_BY_GRADIENT = 0.02
_LAST_ROUND_SLACK = 3.0
"""The last round's states are more accurate, so its gradient may be this much larger."""
_MOST_ROUNDS = 500


def next_round(
    operators: Operators, progress: SearchProgress, integrals: PackedIntegrals
) -> tuple[SearchRound, bool]:
    """Choose the next round. Return this one instead, and True, if it has been the last."""
    state, last = operators.state, progress.round or None
    densities = _mean_densities(operators, progress) if last else None
    encoded = b""
    if state.mesh.rank == 0:
        encoded = state.replay.result_of(bytes, _choose, state, integrals, last, densities)
    chosen = codec.decode(state.mesh.all_gather(encoded)[0], SearchRound)
    intact(state.keep("orbitals", chosen).orbitals)
    is_last = last is not None and chosen.number == last.number
    if is_last:
        states = _weighted_slots(state, progress)
        energies = [w * operators.mean_and_spread("hamiltonian", slot)[0] for w, slot in states]
        state.program.checks.densities(chosen.energy, math.fsum(energies), 1.0)
    return chosen, is_last


def _weighted_slots(state: LocalState, progress: SearchProgress) -> list[tuple[float, int]]:
    """List the weight and the vector of each state that counts."""
    search = state.program.plan.search
    assert search and search.weights
    return [pair for pair in zip(search.weights, progress.slots, strict=True) if pair[0]]


def _mean_densities(operators: Operators, progress: SearchProgress) -> Densities:
    """Measure each state's density matrices in psi, and add them up with the states' weights."""
    state, parts = operators.state, []
    for weight, slot in _weighted_slots(state, progress):
        trip = operators.trip()
        trip.write(PSI, trip.read(slot))
        trip.run()
        one, two = spin_free(step_densities(state, 0.0), 1.0)
        parts.append(state.keep("density matrices", Densities(weight * one, weight * two)))
        restore_row_order(state)
        trip = operators.trip()
        trip.read(PSI)  # That checks its digest.
        trip.run()
    mean = Densities(*(sum(matrices[1:], matrices[0]) for matrices in zip(*parts, strict=True)))
    return state.keep("density matrices", mean)


@lone_work()
def _choose(
    state: LocalState,
    integrals: PackedIntegrals,
    last: SearchRound | None,
    densities: Densities | None,
) -> bytes:
    """Do rank 0's part. Without a `last` round, the orbitals are the given ones."""
    space, search = state.program.plan.relaxation, state.program.plan.search
    assert space and search
    source = Transformation(integrals, space, state.team)
    at = source.at(intact(last.orbitals).rotation if last else np.eye(len(space.irreps)))
    checksums, rough = [*source.checksums, *at.checksums], _FIRST_RESIDUAL * search.unit
    if not (last and densities):
        chosen = SearchRound(0, kept_orbitals(space, at, math.inf, 0.0), rough)
    elif last.number >= _MOST_ROUNDS:
        raise InputError(
            f"the orbitals have not settled in {_MOST_ROUNDS} rounds, as happens when states keep "
            "changing places. Begin another run with more --states, or with other --weights"
        )
    else:
        slope = slope_at(source, at, densities)
        settled = max(_SETTLED_GRADIENT * search.unit, 10 * search.tolerances[0])
        orbitals = kept_orbitals(space, at, slope.whole_norm, 0.0)
        chosen = SearchRound(last.number + 1, orbitals, 0.0, slope.energy)
        if not last.residual and slope.norm < _LAST_ROUND_SLACK * settled:
            chosen = replace(chosen, number=last.number)
        elif slope.norm >= settled or (last.residual > settled and slope.norm):
            has_risen = slope.energy > last.energy + last.residual + search.resolution
            residual = min(rough, _RESIDUAL_BY_GRADIENT * max(slope.norm, settled))
            would_repeat = last.residual < 2 * residual  # Better states would not change the slope.
            known = PastMoves() if has_risen else last.past
            at, past = moved(source, at, densities, slope, known, would_repeat)
            orbitals, checksums = (
                kept_orbitals(space, at, slope.whole_norm, 0.0),
                [*checksums, *at.checksums],
            )
            chosen = replace(chosen, orbitals=orbitals, residual=residual, past=past, is_warm=True)
    encoded = codec.encode(chosen)
    check_relaxation()
    for checksum in checksums:
        checksum.check()
    return encoded
