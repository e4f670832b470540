"""Losses other than the energy, and how a call makes a problem and a request of one."""

import dataclasses
import math
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import combinations
from numbers import Real
from typing import TypeAlias, TypeVar

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from qshard import codec
from qshard.api.connection import Connection
from qshard.api.inputs import FitChecks, OperatorLike
from qshard.api.meaning import meaning_of
from qshard.api.named_states import StateLike, acting_on, check_alike, load_states
from qshard.api.run_states import StateSource
from qshard.api.sameness import same_orbitals, suits_state
from qshard.api.spin_order import order_of_state, order_on_start, proved_order
from qshard.chemistry import Molecule, SpinOrder
from qshard.chemistry.spin_terms import order_of_molecular_terms
from qshard.cluster.protocol.options import Options
from qshard.errors import InputError
from qshard.model.circuit import Circuit
from qshard.model.loss import LossForm, Origin, StoredSpan
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.rank.loss_terms import LossTerms, TargetState

_LARGEST_WEIGHT = 1e10


@dataclass(frozen=True, eq=False)
class Loss:
    """A weighted sum that takes a Hamiltonian's place. Its value is the result's `energy`.

    It is `energy` times the mean of the `hamiltonian`, plus `variance` times its variance, plus for
    each pair (weight, state) of `fidelities` that weight times |<state|psi>|^2. A state is whatever
    `overlap` takes, and needs one more vector of memory.
    """

    hamiltonian: OperatorLike | None = None
    fidelities: Sequence[tuple[float, StateLike]] = ()
    variance: float = 0.0
    energy: float = 1.0

    def __post_init__(self) -> None:
        try:
            pairs = tuple((_weight(weight), state) for weight, state in self.fidelities)
        except (TypeError, ValueError) as error:
            if isinstance(error, InputError):
                raise
            raise InputError("fidelities must be a list of pairs (weight, state)") from None
        vars(self).update(
            fidelities=pairs, variance=_weight(self.variance), energy=_weight(self.energy)
        )
        if isinstance(self.hamiltonian, Loss):
            raise InputError("a loss's hamiltonian must be an operator, and not another loss")
        if self.hamiltonian is None and (self.variance or not pairs):
            wanting = "a variance" if self.variance else "a loss without fidelities"
            raise InputError(f"{wanting} needs a hamiltonian")


LossLike: TypeAlias = OperatorLike | Loss
_AnyLoss = TypeVar("_AnyLoss", bound=LossLike | None)


def operator_of(loss: LossLike) -> OperatorLike:
    """Return the Hamiltonian, which is zero for a loss that has none."""
    if not isinstance(loss, Loss):
        return loss
    return PauliSum.from_terms([]) if loss.hamiltonian is None else loss.hamiltonian


def states_in(start: StateLike | None, loss: LossLike | None) -> list[StateLike]:
    """List a call's states: those of its fidelities, and last its start."""
    states = [state for _, state in loss.fidelities] if isinstance(loss, Loss) else []
    return states if start is None else [*states, start]


def read_states(connection: Connection, options: Options, *states: StateLike) -> list[StateSource]:
    """Load states as their runs have stored them, whatever storage the call asks for."""
    return load_states(connection, replace(options, storage=None, layout=None), *states)


def at_one_step(
    connection: Connection, options: Options, start: StateLike | None, loss: _AnyLoss
) -> tuple[StateSource | None, _AnyLoss]:
    """Read a call's start and its loss's states together, since their runs may be going on."""
    sources = read_states(connection, options, *states_in(start, loss))
    origin = None if start is None else sources.pop()
    if not isinstance(loss, Loss):
        return origin, loss
    pairs = [(weight, each) for (weight, _), each in zip(loss.fidelities, sources, strict=True)]
    return origin, dataclasses.replace(loss, fidelities=pairs)


def gain_of(loss: LossLike, hamiltonian: PauliSum | None) -> float:
    """Bound how much more a loss changes than the mean of its Hamiltonian, if that is changed."""
    if not (isinstance(loss, Loss) and hamiltonian):
        return 1.0
    spread = math.fsum(abs(hamiltonian.coefficients))
    return max(1.0, abs(loss.energy) + 4 * spread * abs(loss.variance))


def with_loss(
    connection: Connection,
    options: Options,
    problem: Problem,
    loss: LossLike | None,
    start: StateSource | None = None,
) -> tuple[Problem, LossTerms | UnsetType]:
    """Add what the plan needs of a loss to its Hamiltonian's problem, and return the rest.

    The `start` is that which `started_from` has returned with the problem's circuit.
    """
    problem = with_origin(problem, start)
    origin = [TargetState(start.params, None, start.stored)] if start and start.stored else []
    if not isinstance(loss, Loss):
        if not origin or loss is None:
            return problem, UNSET
        loss = Loss(loss)
    if not (origin or loss.fidelities or loss.variance or loss.energy != 1):
        return problem, UNSET
    sources = read_states(connection, options, *states_in(None, loss))
    for source in sources:
        check_alike(problem, source.problem, same_orbitals if start else suits_state)
    for pair in combinations([source.problem for source in sources], 2):
        check_alike(*pair)
    others: dict[bytes, Circuit] = {}
    own, targets = codec.encode(problem.circuit), []
    for source in sources:
        number, encoded = None, codec.encode(source.problem.circuit)
        if not source.stored and (encoded != own or origin):
            others.setdefault(encoded, source.problem.circuit)
            number = [*others].index(encoded)
        targets.append(TargetState(source.params, number, source.stored))
    spans = tuple(dict.fromkeys(span_of_stored(source) for source in sources if source.stored))
    targets += origin
    form = LossForm(len(targets), tuple(others.values()), spans, bool(loss.variance))
    weights, energy = (weight for weight, _ in loss.fidelities), loss.energy
    terms = LossTerms(
        0.0 if loss.hamiltonian is None else energy, loss.variance, (*weights,), (*targets,)
    )
    return replace(problem, loss=form), terms


def started_from(
    connection: Connection,
    options: Options,
    circuit: Circuit,
    start: StateLike | None,
    hamiltonian: PauliSum | Molecule | None = None,
    stated: SpinOrder | None = None,
) -> tuple[Circuit, StateSource | None]:
    """Find the state on which a circuit is to act. If gates make that, they go before its own.

    The circuit takes over its meaning. If the Hamiltonian needs a spin order and none is `stated`,
    the state may show one.
    """
    if start is None:
        return circuit, None
    (source,) = read_states(connection, options, start)
    check_alike(source.problem, Problem(circuit), is_order_settled=bool(stated))
    known, order = meaning_of(source.problem), circuit.spin_order or order_of_state(source.problem)
    if isinstance(hamiltonian, Molecule) and not (order or stated):
        order = order_on_start(source, circuit)
    elif isinstance(hamiltonian, PauliSum) and not (order or stated):
        is_molecular = order_of_molecular_terms(hamiltonian, circuit.qubits)
        order = proved_order(source.problem) if is_molecular else None
    known = replace(known, kind=circuit.meaning.kind or known.kind, spin_order=order)
    known = replace(known, sites=known.sites or circuit.meaning.sites)
    if not source.stored:
        first = source.problem.circuit.bind(source.params.tolist()).with_readout(None)
        circuit = first.compose(circuit).with_readout(circuit.readout)
    return circuit.with_meaning(known), source


def checks_on(start: StateSource | None) -> FitChecks:
    """Choose how a circuit is checked against a molecule. A start may have other electrons."""
    if start is None:
        return "all"
    return "width" if start.stored or order_of_state(start.problem) else "order"


def with_origin(problem: Problem, start: StateSource | None) -> Problem:
    """Check a problem against its start, and note one that is stored."""
    if start:
        problem = acting_on(problem, start.problem)
    if not (start and (stored := start.stored)):
        return problem
    origin = Origin(span_of_stored(start), stored.state.phase, stored.state.digest)
    return replace(problem, origin=origin)


def span_of_stored(source: StateSource) -> StoredSpan:
    space, search = source.problem.space, source.problem.search
    assert source.stored and space and search
    return StoredSpan(
        source.stored.state.shape.real, space.reference, search.conserved, space.flips
    )


def settings_of(terms: LossTerms | UnsetType) -> bytes:
    """Encode a run's loss."""
    return codec.encode(terms) if terms else b""


def _weight(value: object) -> float:
    number = getattr(value, "item", lambda: value)() if getattr(value, "ndim", 0) == 0 else value
    if not (isinstance(number, Real) and math.fabs(number) <= _LARGEST_WEIGHT):
        raise InputError(
            f"a loss's weight must be a real number of a size up to {_LARGEST_WEIGHT:.0e}, not "
            f"{value!r:.60}. In a pair of fidelities the weight comes first"
        )
    return float(number)
