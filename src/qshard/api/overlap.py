"""The overlap of two states, computed in the memory of one."""

from os import PathLike
from typing import TypeAlias, Unpack

import numpy as np

from qshard.api.ci_matrix import matrix_of
from qshard.api.connection import Connection, Resources, RunLike, started
from qshard.api.inputs import CircuitLike, ParamsLike, load_circuit, load_params
from qshard.api.notes import ChemistryNotes
from qshard.api.orbitals import orbitals_of, require_same_orbitals
from qshard.api.run_states import RunState, StateSource, finer_shape, state_of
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
        left, right = (load_state(connection, options, state) for state in (bra, ket))
        if across := across_orbitals(connection, options, left, right):
            return across[0]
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


def paired(bra: Circuit, ket: Circuit, *further: str) -> Problem:
    """Give both circuits one list of parameters: the bra's, the ket's, and any `further` ones.

    They stay free, so that other values reuse the plan.
    """
    names = [f"bra_{name}" for name in bra.parameters] + [f"ket_{name}" for name in ket.parameters]
    empty = Circuit(ket.qubits, [*names, *further])
    return Problem(empty.compose(ket, prefix="ket_"), bra=empty.compose(bra, prefix="bra_"))


def load_state(connection: Connection, options: Options, state: StateLike) -> StateSource:
    """Find the source of a state that a user has named."""
    if isinstance(state, Circuit) and not state.parameters:
        state = state, None
    if isinstance(state, tuple) and len(state) == 2:
        circuit = load_circuit(state[0])
        return StateSource(Problem(circuit), load_params(state[1], circuit))
    if isinstance(state, str | PathLike | RunRef):
        state = RunState(state)
    if isinstance(state, RunState):
        return state_of(connection, options, state.run, state.state)
    raise InputError(
        f"a state is a run or a pair (circuit, parameters), and not a {type(state).__name__} alone"
    )


def check_alike(bra: Problem, ket: Problem) -> None:
    """Refuse two states whose qubits are known to mean different things."""
    if bra.circuit.qubits != ket.circuit.qubits:
        raise InputError(f"the states have {bra.circuit.qubits} and {ket.circuit.qubits} qubits")
    require_same_orbitals(bra, ket)
    left, right = map(ChemistryNotes.order_of, (bra, ket))
    if left and right and left != right:
        raise InputError(
            f"one run has {left} spins and the other {right} ones, so their "
            "qubits are different spin orbitals. Compare their ci_matrix instead"
        )
