"""A run whose optimizer is the user's own program, and which keeps every answer for it."""

import threading
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from typing import Unpack

import numpy as np
from numpy.typing import ArrayLike

from qshard import codec
from qshard.api.connection import Resources, announce, log, run_name, started
from qshard.api.inputs import (
    CircuitLike,
    load_circuit_for,
    load_operator,
    load_params,
    load_problem,
    read_operator,
)
from qshard.api.losses import (
    Loss,
    LossLike,
    at_one_step,
    checks_on,
    gain_of,
    operator_of,
    settings_of,
    started_from,
    states_in,
    with_loss,
)
from qshard.api.meaning import with_meaning_of
from qshard.api.named_states import StateLike
from qshard.api.named_targets import names_its_states, states_label
from qshard.api.notes import ChemistryNotes
from qshard.api.run_states import readout_label
from qshard.api.runs import intact_problem
from qshard.api.spin_order import order_label
from qshard.api.starts import require_one_start, start_for
from qshard.api.stored_terms import in_stored_terms, is_rounded_from
from qshard.api.training import with_spin_order
from qshard.arrays import Floats
from qshard.chemistry import Molecule, SpinLattice, SpinOrder
from qshard.cluster.client.proposing import Proposer
from qshard.errors import InputError
from qshard.formats.determinants import DeterminantsLike
from qshard.model.circuit import Circuit
from qshard.model.numbers import flag
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.paths import FilePath
from qshard.storage.history import StoredAnswer, point_hash


class Objective:
    """What `open_run` gives. Each call is one step of the run, and is committed before it returns.

    `step` counts the calls that have been answered, from the ledger or by the ranks.
    """

    def __init__(self, proposer: Proposer, circuit: Circuit, step: int) -> None:
        self._proposer, self._circuit, self.step = proposer, circuit, step
        self._ahead, self._turn = deque[StoredAnswer](), threading.Lock()

    def value_and_gradient(self, params: ArrayLike) -> tuple[float, Floats]:
        """The loss and its gradient, as SciPy's `minimize` takes them with `jac=True`."""
        answer = self._answer(params, wants_gradient=True)
        return answer.value, np.array(answer.numbers)

    def value(self, params: ArrayLike) -> float:
        """The loss alone, which saves the adjoint sweep."""
        return self._answer(params, wants_gradient=False).value

    def _answer(self, params: ArrayLike, wants_gradient: bool) -> StoredAnswer:
        point = np.array(load_params(params, self._circuit), float)
        with self._turn:
            if not self._ahead:
                self._ahead += self._proposer.answers(self.step + 1, point, wants_gradient)
            answer = self._ahead[0]
            is_elsewhere = answer.point != point_hash(point)
            if is_elsewhere or (wants_gradient and answer.numbers is None):
                self._require_domain(point, wants_gradient)
                raise self._refusal(
                    "at other parameters" if is_elsewhere else "without the gradient"
                )
            self.step += 1
            return self._ahead.popleft()

    def _require_domain(self, point: Floats, wants_gradient: bool) -> None:
        """Raise the error that the ranks gave for this point, if any. It has left no step."""
        from qshard.model.tape import AngleTape  # It loads Numba.

        angles = [angle for gate in self._circuit.gates for angle in gate.angles]
        tape = AngleTape(angles, len(point))
        tape.values(point)
        if wants_gradient:
            tape.derivatives(point)

    def _refusal(self, how: str) -> InputError:
        return InputError(
            f"this run's evaluation {self.step + 1} was made {how}. To get its earlier answers, a "
            "program must ask for the same points in the same order: check its start, settings, "
            "seeds and libraries. To go on in another way, give open_run replay=False or another "
            "run, and start from qshard.status(run).params"
        )


@contextmanager
def open_run(
    circuit: CircuitLike,
    hamiltonian: LossLike,
    *,
    run: FilePath,
    replay: bool = True,
    spin_order: SpinOrder | None = None,
    determinants: DeterminantsLike | None = None,
    start: StateLike | None = None,
    **resources: Unpack[Resources],
) -> Iterator[Objective]:
    """Open a run for an optimizer of your own, in a `with` block.

    The same program, run again, gets the committed answers back bit for bit, and then goes on.
    Without `replay`, its first point is taken as the step after the run's last.
    The run's result, as `status` and the analyses have it, is its lowest point.
    """
    replay = flag(replay, "replay")
    with started(resources) as (connection, options):
        ref, entry = connection.client.look_up(run_name(run))
        content = read_operator(operator := operator_of(loss := hamiltonian))
        earlier = intact_problem(connection, ref) if entry else None
        stored_order = ChemistryNotes.order_of(earlier) if earlier else None
        loaded, stated = load_circuit_for(circuit, operator), spin_order or stored_order
        require_one_start(start, determinants=determinants)
        loaded, states = start_for(content, determinants, loaded, stated), states_in(start, loss)
        question, labels = _question_of(loaded, content, loss, states), readout_label(loaded, entry)
        is_alike = earlier and _has_operator(earlier, content, loss, stated)
        is_named = partial(names_its_states, connection, options, ref.name)
        if entry and earlier and is_alike and is_named(entry, question, states):
            problem, settings = earlier, entry.spec.settings
        else:
            start, loss = at_one_step(connection, options, start, loss)
            labels |= states_label(connection, ref.name, question, states, states_in(start, loss))
            loaded, origin = started_from(connection, options, loaded, start, content, stated)
            given = operator if isinstance(operator, SpinLattice) else content
            problem = load_problem(loaded, given, stated, checks=checks_on(origin))
            problem = with_spin_order(problem, entry, stored_order)
            problem, terms = with_loss(connection, options, problem, loss, origin)
            gain, settings = gain_of(loss, problem.hamiltonian), settings_of(terms)
            problem = in_stored_terms(connection, ref, entry, problem, gain)
            problem = problem if entry else with_meaning_of(problem, origin)
        labels |= order_label(problem)
        with connection.client.proposer(ref, problem, settings, options, labels, announce) as own:
            if replay and own.known_steps:
                log.info("The run's first %d answers come from its ledger.", own.known_steps)
            yield Objective(own, problem.circuit, 0 if replay else own.known_steps)


def _question_of(
    circuit: Circuit, content: PauliSum | Molecule, loss: LossLike, states: list[StateLike]
) -> str:
    """Hash all that a program gives, but for its states and its Hamiltonian's terms."""
    own = loss if isinstance(loss, Loss) else Loss(content)
    weights = own.energy, own.variance, [weight for weight, _ in own.fidelities]
    electrons = content.electrons if isinstance(content, Molecule) else None
    return codec.content_hash(codec.encode((circuit, weights, len(states), electrons)))


def _has_operator(
    stored: Problem, content: PauliSum | Molecule, loss: LossLike, order: SpinOrder | None
) -> bool:
    if order != ChemistryNotes.order_of(stored):
        return False
    given = load_operator(content, order or "interleaved")
    return is_rounded_from(stored.hamiltonian, given, gain_of(loss, given))
