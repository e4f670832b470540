"""Reads a state out as the CI matrix of PySCF and ffsim."""

from typing import Unpack

import numpy as np
from msgspec.structs import replace

from qshard.api.analysis import subject_of
from qshard.api.connection import Connection, Resources, RunLike, log, started
from qshard.api.inputs import CircuitLike, OperatorLike, ParamsLike
from qshard.api.meaning import meaning_of
from qshard.api.notes import ChemistryNotes
from qshard.api.run_states import StateSource
from qshard.api.spin_order import order_of_states
from qshard.arrays import Numbers
from qshard.chemistry import SpinOrder
from qshard.chemistry.fci import ci_strings
from qshard.chemistry.molecule import check_size, electron_counts
from qshard.cluster.protocol.options import Options
from qshard.errors import InputError
from qshard.model.problem import Problem
from qshard.rank.queries import MAX_STATES, AmplitudeBlock, NonZeros

_TOLERATED_LEAK = 1e-8
_SMALLEST_PIECE, _USUAL_PIECES = 1 << 20, 32
"""Small pieces reuse the memory of every process on their way, but each checks the whole state."""


def ci_matrix(
    circuit: CircuitLike | None = None,
    molecule: OperatorLike | None = None,
    params: ParamsLike = None,
    *,
    run: RunLike | None = None,
    state: int = 0,
    electrons: tuple[int, int] | None = None,
    spin_order: SpinOrder | None = None,
    **resources: Unpack[Resources],
) -> Numbers:
    """A circuit's state, or a `run`'s, as [alpha string, beta string] in PySCF's order and signs.

    Only these amplitudes come to this process, as real numbers if they all are. `electrons`
    (alpha, beta) and `spin_order` are needed only if no molecule gives them. `state` chooses
    among a run's several states.
    """
    with started(resources) as (connection, options):
        source = subject_of(connection, options, circuit, molecule, params, run, spin_order, state)
        return matrix_of(connection, options, source, electrons, spin_order)


def matrix_of(
    connection: Connection,
    options: Options,
    source: StateSource,
    electrons: tuple[int, int] | None = None,
    spin_order: SpinOrder | None = None,
) -> Numbers:
    """Read a state's CI matrix from the ranks."""
    subject = source.problem
    notes, qubits = ChemistryNotes.of(subject), subject.circuit.qubits
    counts = notes.electrons if electrons is None else electron_counts(electrons)
    orbitals = (meaning := meaning_of(subject)).sites or qubits // 2
    if counts is None or (qubits % 2 and not meaning.sites) or meaning.kind == "spins":
        raise InputError(
            "a CI matrix needs two qubits for each orbital, and a molecule or electrons="
        )
    check_size(orbitals, counts)
    order = order_of_states([source], spin_order, counts)
    rows, columns, passed = ci_strings(orbitals, counts, order)
    session = connection.session(
        Problem(subject.circuit, space=subject.space and replace(subject.space, vectors=1)),
        options,
        source.shape,
    )
    matrix = np.empty((len(rows), len(columns)))
    piece = min(max(matrix.size // _USUAL_PIECES, _SMALLEST_PIECE), MAX_STATES)
    height = max(piece // len(columns), 1)
    for first in range(0, len(rows), height):
        part = slice(first, first + height)
        request = replace(source.request(AmplitudeBlock(rows[part], columns)), reads_on=first > 0)
        (answer,) = session.request(request).outcome.answers
        assert isinstance(answer, NonZeros)
        found = answer.values.reshape(-1, len(columns))
        matrix = matrix.astype(np.result_type(matrix, found), copy=False)
        is_odd = np.bitwise_count(rows[part, None] & passed).view(np.int8) & 1
        np.multiply(found, 1 - 2 * is_odd, out=matrix[part])
    if (missing := 1 - np.vdot(matrix, matrix).real) > _TOLERATED_LEAK:
        extra = ", or has a 1 on a qubit beyond the molecule's" * (qubits > 2 * orbitals)
        log.warning(
            "warning: a weight of %.3g lies outside %d+%d electrons%s.", missing, *counts, extra
        )
    return matrix
