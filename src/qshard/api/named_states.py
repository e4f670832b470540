"""The states that a user names in a call, and whether they can be compared."""

from collections.abc import Callable
from os import PathLike
from typing import TypeAlias

from msgspec.structs import replace

from qshard.api.connection import Connection, RunLike
from qshard.api.inputs import (
    CircuitLike,
    OperatorLike,
    ParamsLike,
    check_width,
    load_operator,
    load_point,
    load_problem,
    read_operator,
)
from qshard.api.meaning import meaning_of
from qshard.api.notes import ChemistryNotes
from qshard.api.run_states import RunState, StateSource, snapshots_of, state_of
from qshard.api.sameness import hamiltonian_of, inheriting_orbitals, same_orbitals, suits_state
from qshard.api.spin_order import (
    known_order,
    molecular_terms,
    order_of_state,
    order_of_states,
    proved_order,
)
from qshard.chemistry import Molecule, SpinLattice, SpinOrder
from qshard.cluster.protocol.calls import RunRef
from qshard.cluster.protocol.options import Options
from qshard.errors import InputError
from qshard.model.circuit import Circuit
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem

StateLike: TypeAlias = RunLike | RunState | StateSource | Circuit | tuple[CircuitLike, ParamsLike]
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
    if isinstance(state, StateSource):
        return state
    if isinstance(state, Circuit) and not state.parameters:
        state = state, None
    if isinstance(state, tuple) and len(state) == 2:
        circuit, values = load_point(*state)
        return StateSource(Problem(circuit), values)
    raise InputError(
        f"a state is a run or a pair (circuit, parameters), and not a {type(state).__name__} alone"
    )


def problem_on(
    source: StateSource,
    hamiltonian: OperatorLike | None,
    observables: list[OperatorLike],
    spin_order: SpinOrder | None,
) -> Problem:
    """Load operators that are to act on a state, in its spin order. None is its run's H."""
    if (given := hamiltonian_of(source.problem) if hamiltonian is None else hamiltonian) is None:
        raise InputError("this state has no Hamiltonian of its own, and so needs a Hamiltonian")
    contents, meaning = [*map(read_operator, (given, *observables))], meaning_of(source.problem)
    order = known_order(source.problem, spin_order)
    if Molecule in map(type, contents) or molecular_terms(source.problem, contents):
        order = order_of_states([source], spin_order, operators=contents)
    given = given if isinstance(given, SpinLattice) else contents[0]
    circuit = source.problem.circuit.with_meaning(meaning)
    problem = load_problem(circuit, given, order, checks="width")
    if not spin_order:  # Its `order` may be a guess.
        guessed = replace(problem.circuit.meaning, kind=meaning.kind)
        problem = replace(problem, circuit=problem.circuit.with_meaning(guessed))
    problem = acting_on(problem, source.problem)
    notes, electrons = ChemistryNotes.of(problem), ChemistryNotes.of(source.problem).electrons
    if notes.electrons or order:  # The state need not have the molecule's own electrons.
        notes = replace(
            notes, electrons=electrons or notes.electrons, spin_order=order or "interleaved"
        )
        problem = replace(problem, notes=problem.notes | notes.stored())
    measured = tuple(operator_on(problem, each, order or "interleaved") for each in contents[1:])
    return replace(problem, observables=measured)


def operator_on(problem: Problem, operator: PauliSum | Molecule, order: SpinOrder) -> PauliSum:
    """Map an observable to the qubits of a problem's state."""
    meaning = meaning_of(problem)
    if isinstance(operator, Molecule):
        check_width(problem.circuit.with_meaning(meaning), operator)
    return load_operator(operator, order, meaning.sites)


def acting_on(problem: Problem, state: Problem) -> Problem:
    """Check a problem against the state that it starts from, and give it that state's orbitals."""
    own, known = meaning_of(problem).kind, meaning_of(state).kind
    if own and known and own != known:
        raise InputError(
            f"the state is one of {known}, but the Hamiltonian or spin order is for {own}, and a "
            "lattice of spins has no electrons. To act on the bare qubits, give only Pauli terms"
        )
    check_alike(problem, state, suits_state, is_order_settled=True)
    return inheriting_orbitals(problem, state)


def check_alike(
    bra: Problem,
    ket: Problem,
    share_orbitals: Callable[[Problem, Problem], bool] = same_orbitals,
    is_order_settled: bool = False,
) -> None:
    """Refuse two states whose qubits are known to mean different things.

    Unless a call `is_order_settled`, one state's terms may also rule out the other's spin order.
    """
    if bra.circuit.qubits != ket.circuit.qubits:
        raise InputError(f"the states have {bra.circuit.qubits} and {ket.circuit.qubits} qubits")
    left, right = map(order_of_state, (bra, ket))
    if bool(left) != bool(right) and not is_order_settled:
        left, right = left or proved_order(bra), right or proved_order(ket)
    if left and right and left != right:
        raise InputError(
            f"one state has {left} spins and the other {right} ones, so their "
            "qubits are different spin orbitals. Compare their ci_matrix instead"
        )
    if not share_orbitals(bra, ket):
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
