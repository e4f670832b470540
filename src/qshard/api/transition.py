"""Matrix elements between two states: operators, the dipole and transition density matrices."""

from collections.abc import Iterable
from typing import Unpack

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from qshard import codec
from qshard.api.connection import Resources, started
from qshard.api.inputs import OperatorLike, check_named_qubits, read_operator
from qshard.api.meaning import meaning_of, orbitals_kind, sites_of
from qshard.api.named_states import StateLike, check_alike, load_states, operator_on
from qshard.api.notes import ChemistryNotes
from qshard.api.orbitals import dipole_operators, orbitals_of
from qshard.api.overlap import across_orbitals, paired
from qshard.api.run_states import finer_shape
from qshard.api.sameness import hamiltonian_of
from qshard.api.spin_order import molecular_terms, order_of_states
from qshard.arrays import Numbers
from qshard.chemistry import Molecule, OrbitalBasis, SpinOrder
from qshard.errors import InputError
from qshard.model.problem import Problem
from qshard.rank.queries import Answer, DensityMatrices, Expectations, Matrices, Query, Values
from qshard.rank.requests import Prepare


class Transition(Struct, frozen=True, eq=False):
    """Elements <bra| ... |ket>, with their phases. The arrays are real if both states are."""

    overlap: complex
    operators: Numbers
    """Those that were given, in order."""
    dipole_au: Numbers | None = None
    """x, y and z, for a geometry or a PySCF object."""
    one_rdm: Numbers | None = None
    two_rdm: Numbers | None = None
    """As PySCF's `trans_rdm12` has them, or `trans_rdm12s` if the spins have different orbitals.

    The latter leaves out down with up, which is up with down in another order.
    """
    orbital_basis: OrbitalBasis | None = None
    """The orbitals of those matrices."""


def transition(
    bra: StateLike,
    ket: StateLike,
    *,
    operators: Iterable[OperatorLike] = (),
    density_matrices: bool = False,
    spin_order: SpinOrder | None = None,
    restricted: bool | None = None,
    **resources: Unpack[Resources],
) -> Transition:
    """Compute matrix elements between two states, in two vectors on the ranks.

    Each is a run, a `RunState` such as `solution[1]`, or a pair of a circuit and its parameters.
    They may differ in their circuits and irreps. Small runs of one molecule in different orbitals
    have only an overlap and a dipole. `spin_order` is needed only if no run gives it.
    `restricted` is as for `analyze`.
    """
    with started(resources) as (connection, options):
        left, right = load_states(connection, options, bra, ket)
        contents = [*map(read_operator, operators := [*operators])]
        for state in bra, ket:
            check_named_qubits(state, *operators)
        is_plain = not (contents or density_matrices or spin_order)
        if is_plain and (across := across_orbitals(connection, options, left, right)):
            return Transition(across[0], np.zeros(0), across[1])
        check_alike(left.problem, right.problem)
        known = max(right.problem, left.problem, key=_knowledge)
        notes, basis, qubits = ChemistryNotes.of(known), orbitals_of(known), known.circuit.qubits
        has_molecule = any(isinstance(each, Molecule) for each in contents)
        if density_matrices or spin_order or has_molecule or molecular_terms(known, contents):
            order = order_of_states([left, right], spin_order, operators=contents)
            notes = replace(notes, spin_order=order)
        notes = replace(notes, orbitals=sites_of(known))
        order, orbitals = notes.spin_order, notes.orbitals
        kind = orbitals_kind(known, order, restricted) if density_matrices else None
        has_spins = meaning_of(known).kind == "spins"
        if density_matrices and (qubits != 2 * orbitals or has_spins or kind == "spinors"):
            raise InputError(
                "transition density matrices need a qubit for each spin of each orbital. "
                "Give the wanted elements as operators"
            )
        if codec.encode(left.problem.circuit) == codec.encode(right.problem.circuit):
            both, points = Problem(right.problem.circuit), [left.params, right.params]
        else:
            both = paired(left.problem.circuit, right.problem.circuit, "switch")
            points = [np.concatenate([left.params, right.params, [on]]) for on in (1.0, 0.0)]

        def answer(problem: Problem, query: Query) -> Answer:
            if left.stored or right.stored:
                from qshard.api.stored_pairs import answer_between_stored  # It needs Numba.

                measured = problem.observables, problem.density_matrices
                return answer_between_stored(connection, options, left, right, query, *measured)
            request = Prepare(points[1], queries=(query,), bra=Prepare(points[0]))
            like = finer_shape(left, right)
            session = connection.session(replace(problem, is_transition=True), options, like)
            return session.request(request).outcome.answers[0]

        own = [operator_on(known, operator, order) for operator in contents]
        dipole = dipole_operators(basis, notes)
        means = answer(replace(both, observables=(*own, *dipole)), Expectations())
        assert isinstance(means, Values)
        (overlap,), elements, moment = np.split(means.values, [1, 1 + len(own)])
        found = Transition(complex(overlap), elements, moment if dipole else None)
        if not density_matrices:
            return found
        by_spin = kind == "separate"
        matrices = answer(replace(both, density_matrices=order), DensityMatrices(by_spin))
        assert isinstance(matrices, Matrices)
        return replace(found, one_rdm=matrices.one, two_rdm=matrices.two, orbital_basis=basis)


def _knowledge(problem: Problem) -> tuple[bool, ...]:
    """Rank a state by how much it tells of its orbitals."""
    told = ChemistryNotes.of(problem).electrons, problem.circuit.meaning.orbitals
    return tuple(map(bool, (orbitals_of(problem), *told, hamiltonian_of(problem), problem.notes)))
