"""Matrix elements between two states, of which lam holds the bra and psi the ket.

A sector's density matrices are measured between the two vectors. Anything else follows from its
means in their sum and their difference (the polarisation identity), which need no third vector.
"""

from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from qshard.arrays import Floats
from qshard.errors import InputError
from qshard.numerics.softmath import cos, sin
from qshard.rank.algebra.grids import real_parts
from qshard.rank.answers import answer_all
from qshard.rank.health import expect
from qshard.rank.measuring import measuring
from qshard.rank.queries import Answer, DensityMatrices, Matrices, Query, Values
from qshard.rank.sector_density import measure_densities
from qshard.rank.state import Digest, LocalState

_DOUBLES_AT_ONCE = 1 << 16


def answer_between(state: LocalState, prepare: Callable[[bool], Digest], query: Query) -> Answer:
    """Answer `DensityMatrices`, or `Expectations` with the overlap as the first value.

    `prepare` makes psi the bra if it is given True, and else the ket.
    """
    plan = state.program.plan
    if isinstance(query, DensityMatrices) and plan.shape.real and not plan.shape.sector:
        raise InputError("real vectors give only the symmetric half of transition density matrices")
    bra, ket, phase = _hold_both(state, prepare)
    if isinstance(query, DensityMatrices) and plan.shape.sector:
        parts = _sector_matrices(state, bra, ket, query.by_spin)
    else:
        parts = _hermitian_parts(state, query)
        if not plan.shape.real:
            _hold_both(state, prepare)
            multiply_by_i(state, state.vectors[1])
            others = _hermitian_parts(state, query)
            parts = [part + 1j * other for part, other in zip(parts, others, strict=True)]
    if phase:
        parts = [cos(phase) * part + 1j * (sin(phase) * part) for part in parts]
    return Matrices(*parts) if isinstance(query, DensityMatrices) else Values(*parts)


def _hold_both(
    state: LocalState, prepare: Callable[[bool], Digest]
) -> tuple[Digest, Digest, float]:
    """Fill both vectors. Return their digests, and the phase that they leave out of an element."""
    bra, bra_phase = prepare(True), state.keep("phases", state.phase)
    _in_pieces(state, lambda psi, lam: np.copyto(lam, psi))
    state.verify_checksums()
    ket = prepare(False)
    with state.as_psi(1):
        state.check_unchanged(bra, "kept beside another")
    return bra, ket, state.keep("phases", state.phase - bra_phase)


def _sector_matrices(
    state: LocalState, bra: Digest, ket: Digest, by_spin: bool
) -> list[NDArray[Any]]:
    state.work.lam = state.vectors[1]
    with measuring(state, ket, ["density"]):
        found = state.keep("density matrices", measure_densities(state, "density", 1.0))
    with state.as_psi(1):
        state.check_unchanged(bra, "measured")
    return [*(found if by_spin else found.summed())]


def _hermitian_parts(state: LocalState, query: Query) -> list[NDArray[Any]]:
    """Measure half of <lam| ... |psi> + <psi| ... |lam>. Both vectors are lost."""

    def add_and_subtract(psi: Floats, lam: Floats) -> None:
        psi += lam
        psi *= 0.5
        lam -= psi

    _in_pieces(state, add_and_subtract)
    layout, added = state.layout, state.adopt()
    with state.as_psi(1):
        subtracted = state.digest()
    expect(state.program.plan, "the norm of two mixtures", added.norm + subtracted.norm, 1.0)
    of_sum = state.keep("results", _means(state, added, query))
    _in_pieces(state, np.copyto)
    state.layout = layout
    state.check_unchanged(subtracted, "kept beside another")
    of_difference = _means(state, state.adopt(), query)
    pairs = zip(of_sum, of_difference, strict=True)
    return state.keep("results", [one - other for one, other in pairs])


def _means(state: LocalState, digest: Digest, query: Query) -> list[NDArray[Any]]:
    """Measure psi as it is, without dividing by its norm, which may be zero."""
    plan = state.program.plan
    with measuring(state, digest, plan.analysis):
        (answer,) = answer_all(state, 1.0, (query,))
    if isinstance(answer, Matrices):
        return [answer.one, answer.two]
    assert isinstance(answer, Values)
    operators = (name for name in plan.analysis if plan.phases[name].kind == "operator")
    constants = np.array([state.program.constants[name][0] for name in operators])
    return [np.append(digest.norm, answer.values + constants * (digest.norm - 1))]


def _in_pieces(state: LocalState, change: Callable[[Floats, Floats], None]) -> None:
    """Let the threads apply `change` to matching pieces of psi and lam."""
    psi, lam = state.vectors[:2]
    firsts = iter(range(0, len(psi), _DOUBLES_AT_ONCE))

    def work(*_: object) -> None:
        for first in firsts:
            change(psi[first:][:_DOUBLES_AT_ONCE], lam[first:][:_DOUBLES_AT_ONCE])
            state.note_file_progress()

    state.team.run(work)


def multiply_by_i(state: LocalState, vector: Floats) -> None:
    """Multiply one of the rank's complex vectors by i, in place."""
    for _, grid in state.ownership.grids_of(state.mesh.rank, state.layout):
        rows, columns, distance = real_parts(grid, state.imaginary_bit)
        height = max(_DOUBLES_AT_ONCE // len(columns), 1)
        for first in range(0, len(rows), height):
            real = grid.starts[rows[first : first + height], None] + columns
            vector[real], vector[real + distance] = 0.0 - vector[real + distance], vector[real]
            state.note_file_progress()
