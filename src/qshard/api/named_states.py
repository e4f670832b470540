"""The states that a user names in a call, and whether they can be compared."""

from os import PathLike
from typing import TypeAlias

from qshard.api.connection import Connection, RunLike
from qshard.api.inputs import CircuitLike, ParamsLike, load_point
from qshard.api.run_states import RunState, StateSource, snapshots_of, state_of
from qshard.api.sameness import same_orbitals
from qshard.api.spin_order import order_of_state
from qshard.cluster.protocol.calls import RunRef
from qshard.cluster.protocol.options import Options
from qshard.errors import InputError
from qshard.model.circuit import Circuit
from qshard.model.problem import Problem

StateLike: TypeAlias = RunLike | RunState | Circuit | tuple[CircuitLike, ParamsLike]
"""A run or one of its states, a circuit with its parameters, or a `Circuit` that has none."""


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
