"""The overlap of two states, computed in the memory of one."""

from typing import Unpack

import numpy as np

from qshard.api.ci_matrix import matrix_of
from qshard.api.connection import Connection, Resources, started
from qshard.api.named_states import StateLike, check_alike, load_states
from qshard.api.notes import ChemistryNotes
from qshard.api.orbitals import orbitals_of
from qshard.api.run_states import StateSource, finer_shape
from qshard.arrays import Numbers
from qshard.chemistry.nonorthogonal import differ_comparably, overlap_and_dipole
from qshard.cluster.protocol.options import Options
from qshard.model.circuit import Circuit
from qshard.model.problem import Problem
from qshard.rank.queries import Amplitudes, Expectations, States, Values
from qshard.rank.requests import Prepare

_LOST_WEIGHT = 1e-10


def overlap(bra: StateLike, ket: StateLike, **resources: Unpack[Resources]) -> complex:
    """The inner product <bra|ket> of two states, with its phase.

    Each is a run, or a pair of a circuit and its parameters. One vector is stored, of the smallest
    sector that the gates of both conserve. Large molecules must be in the same orbitals.
    """
    with started(resources) as (connection, options):
        left, right = load_states(connection, options, bra, ket)
        if across := across_orbitals(connection, options, left, right):
            return across[0]
        if _have_other_electrons(left, right):
            return 0j
        check_alike(left.problem, right.problem)
        if left.stored or right.stored:
            from qshard.api.stored_pairs import answer_between_stored  # It needs Numba.

            means = answer_between_stored(connection, options, left, right, Expectations())
            assert isinstance(means, Values)
            return complex(means.values[0])
        problem = paired(left.problem.circuit, right.problem.circuit)
        first = Amplitudes(np.zeros(1, np.int64))
        request = Prepare(np.append(left.params, right.params), queries=(first,))
        session = connection.session(problem, options, finer_shape(left, right))
        (found,) = session.request(request).outcome.answers
    assert isinstance(found, States)
    return complex(found.amplitudes[0])


def across_orbitals(
    connection: Connection, options: Options, bra: StateSource, ket: StateSource
) -> tuple[complex, Numbers] | None:
    """Compute the overlap and dipole of a molecule's small states, if their orbitals differ."""
    one, other = (orbitals_of(x.problem) if not x.problem.orbitals else None for x in (bra, ket))
    electrons, others = (ChemistryNotes.of(side.problem).electrons for side in (bra, ket))
    if not (
        one
        and other
        and electrons
        and electrons == others
        and differ_comparably(one, other, electrons)
    ):
        return None
    left, right = (matrix_of(connection, options, side) for side in (bra, ket))
    if min(np.vdot(each, each).real for each in (left, right)) < 1 - _LOST_WEIGHT:
        return None
    return overlap_and_dipole((one, other), (left, right), electrons)


def _have_other_electrons(bra: StateSource, ket: StateSource) -> bool:
    """Tell whether two runs' sectors make their states orthogonal in any orbitals."""
    first, second = (orbitals_of(side.problem) for side in (bra, ket))
    if not (first and second and first.core.shape == second.core.shape):
        return False  # The frozen electrons may make up the difference.
    sectors = [side.shape and side.shape.sector for side in (bra, ket)]
    counts = [sorted(each.counts[0]) for each in sectors if each and len(each.counts) == 1]
    one, other = (ChemistryNotes.of(side.problem).electrons for side in (bra, ket))
    if len(counts) < 2 or bra.problem.circuit.qubits != ket.problem.circuit.qubits:
        return False
    return bool(one and other and counts == [sorted(one), sorted(other)] and counts[0] != counts[1])


def paired(bra: Circuit, ket: Circuit, *further: str) -> Problem:
    """Give both circuits one list of parameters: the bra's, the ket's, and any `further` ones.

    They stay free, so that other values reuse the plan.
    """
    names = [f"bra_{name}" for name in bra.parameters] + [f"ket_{name}" for name in ket.parameters]
    empty = Circuit(ket.qubits, [*names, *further])
    return Problem(empty.compose(ket, prefix="ket_"), bra=empty.compose(bra, prefix="bra_"))
