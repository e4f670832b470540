"""The overlap of two states, computed in the memory of one."""

from os import PathLike
from typing import TypeAlias, Unpack

import numpy as np

from qshard.api.ci_matrix import matrix_of
from qshard.api.connection import Connection, Resources, RunLike, started
from qshard.api.inputs import CircuitLike, ParamsLike, load_point
from qshard.api.notes import ChemistryNotes
from qshard.api.orbitals import orbitals_of
from qshard.api.run_states import RunState, StateSource, finer_shape, snapshots_of, state_of
from qshard.api.sameness import same_orbitals
from qshard.api.spin_order import order_of_state
from qshard.arrays import Numbers
from qshard.chemistry.nonorthogonal import differ_comparably, overlap_and_dipole
from qshard.cluster.protocol.calls import RunRef
from qshard.cluster.protocol.options import Options
from qshard.errors import InputError
from qshard.model.circuit import Circuit
from qshard.model.problem import Problem
from qshard.rank.queries import Amplitudes, Expectations, States, Values
from qshard.rank.requests import Prepare

StateLike: TypeAlias = RunLike | RunState | Circuit | tuple[CircuitLike, ParamsLike]
"""A run or one of its states, a circuit with its parameters, or a `Circuit` that has none."""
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


def load_states(connection: Connection, options: Options, *states: StateLike) -> list[StateSource]:
    """Find the sources of the states that a user has named, with each run at one step."""
    named = [RunState(x) if isinstance(x, str | PathLike | RunRef) else x for x in states]
    runs = iter(snapshots_of(connection, [x.run for x in named if isinstance(x, RunState)]))
    return [
        state_of(connection, options, next(runs), each.state)
        if isinstance(each, RunState)
        else _circuit_state(each)
        for each in named
    ]


def _circuit_state(state: StateLike) -> StateSource:
    if isinstance(state, Circuit) and not state.parameters:
        state = state, None
    if isinstance(state, tuple) and len(state) == 2:
        circuit, values = load_point(*state)
        return StateSource(Problem(circuit), values)
    raise InputError(
        f"a state is a run or a pair (circuit, parameters), and not a {type(state).__name__} alone"
    )


def check_alike(bra: Problem, ket: Problem) -> None:
    """Refuse two states whose qubits are known to mean different things."""
    if bra.circuit.qubits != ket.circuit.qubits:
        raise InputError(f"the states have {bra.circuit.qubits} and {ket.circuit.qubits} qubits")
    left, right = map(order_of_state, (bra, ket))
    if left and right and left != right:
        raise InputError(
            f"one state has {left} spins and the other {right} ones, so their "
            "qubits are different spin orbitals. Compare their ci_matrix instead"
        )
    if not same_orbitals(bra, ket):
        advice = (
            "Solve both from one mean field or FCIDUMP, or together with --states. For their "
            "bare amplitudes, compare their ci_matrix"
        )
        if bra.orbitals or ket.orbitals:
            advice = (
                "A run with --optimize-orbitals has orbitals of its own. Compare their ci_matrix "
                "and mo_coeff instead"
            )
        raise InputError(
            "the two states are in different orbitals, so their qubits do not mean the same. "
            + advice
        )
