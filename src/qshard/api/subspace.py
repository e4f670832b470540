"""Diagonalises the Hamiltonian among the states that one circuit makes of several starts.

The circuit is linear, so a mixture of two starts gives that mixture of their states. Its mean of an
operator then yields the element between the two, and one vector is enough.
"""

from collections.abc import Callable
from itertools import combinations
from typing import NamedTuple
from weakref import WeakKeyDictionary

import numpy as np

from qshard import codec
from qshard.api.connection import Connection
from qshard.api.notes import ChemistryNotes
from qshard.api.orbitals import dipole_operators, orbitals_of
from qshard.arrays import Floats, Numbers
from qshard.chemistry import spin_squared_operator
from qshard.chemistry.axial import LARGEST_EXCESS
from qshard.chemistry.states.configurations import StartVectors
from qshard.cluster.client import Session
from qshard.cluster.protocol.options import Options
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.model.starts import at_start
from qshard.numerics.eigen import eigh, product
from qshard.rank.queries import Expectations, Values
from qshard.rank.requests import Prepare
from qshard.state.layout import Shape


class Subspace(NamedTuple):
    """The eigenstates of the Hamiltonian within a circuit's states, by rising energy."""

    points: list[Floats]
    """The parameters at which the circuit prepares each."""
    matrices: Numbers
    """[operator, bra, ket]. The first operator is the Hamiltonian."""

    @property
    def means(self) -> Floats:
        """Return each operator's mean in each state."""
        return np.array(self.matrices.diagonal(0, 1, 2).real)


_last_measured: WeakKeyDictionary[Session, tuple[bytes, Subspace]] = WeakKeyDictionary()
"""With its parameters and starts, so that a run's states are analysed without measuring again."""


def subspace_of(
    connection: Connection, options: Options, shape: Shape | None, problem: Problem, params: Floats
) -> Subspace:
    """Diagonalise a run's result. The operators are H, any S^2, and any x, y and z of the dipole.

    The plan follows the run's own storage and split, so no bit depends on today's ranks.
    """
    notes = ChemistryNotes.of(problem)
    assert problem.hamiltonian and notes.state and notes.state.starts
    spins = [spin_squared_operator(notes.orbitals, notes.spin_order)] if notes.restricted else []
    dipole = dipole_operators(orbitals_of(problem), notes)
    operators: tuple[PauliSum, ...] = notes.without_penalties(problem.hamiltonian), *spins, *dipole
    if wanted := notes.state.wanted:
        operators += (wanted[1].squared(notes.orbitals, notes.spin_order),)
    measuring = Problem(problem.circuit, None, operators)
    session = connection.session(measuring, options, shape)

    def means_at(point: Floats) -> Floats:
        (answer,) = session.request(Prepare(point, queries=(Expectations(),))).outcome.answers
        assert isinstance(answer, Values)
        return answer.values

    last, key = _last_measured.get(session), codec.encode((params, notes.state.starts))
    if last is None or last[0] != key:
        found = diagonalised(means_at, params, notes.state.starts)
        _last_measured[session] = last = key, found
    return _with_momentum(last[1], wanted[0], wanted[1].wanted) if wanted else last[1]


def _with_momentum(found: Subspace, count: int, momentum: int) -> Subspace:
    """Keep the lowest states of this Lz, by the last operator. If those are too few, others too."""
    is_other = abs(found.means[-1] - momentum**2) > LARGEST_EXCESS
    kept = np.sort(np.argsort(is_other, kind="stable")[:count])
    return Subspace([found.points[k] for k in kept], found.matrices[:-1, kept[:, None], kept])


def diagonalised(
    means_at: Callable[[Floats], Floats], params: Floats, starts: StartVectors
) -> Subspace:
    """Build the operators' matrices from their means at mixtures, and diagonalise the first."""
    opening, vectors, is_complex = starts.opening, np.array(starts.amplitudes), starts.has_phases

    def point_of(amplitudes: Numbers) -> Floats:
        return at_start(params, opening.values(amplitudes))

    own = np.array([means_at(point_of(vector)) for vector in vectors])
    matrices = np.array([np.diag(means) for means in own.T], complex if is_complex else float)
    for bra, ket in combinations(range(len(vectors)), 2):
        for factor in (1, 1j) if is_complex else (1,):
            mixed = means_at(point_of(factor * vectors[bra] + vectors[ket]))
            matrices[:, bra, ket] += factor * (mixed - (own[bra] + own[ket]) / 2)
        matrices[:, ket, bra] = matrices[:, bra, ket].conj()
    mixing = eigh(matrices[0] - own[0, 0] * np.eye(len(vectors)))[1]
    leading = mixing.real[abs(mixing.real).argmax(axis=0), range(len(vectors))]
    mixing = mixing * np.where(leading < 0, -1.0, 1.0)
    turned = [product(mixing.conj().T, product(matrix, mixing)) for matrix in matrices]
    return Subspace([*map(point_of, product(mixing.T, vectors))], np.array(turned))
