"""One energy and its gradient, or the amplitudes and samples of one state."""

import time
from collections.abc import Iterable
from typing import Any, Unpack

from msgspec import Struct

from qshard.api.connection import Resources, announce, run_name, started
from qshard.api.inputs import (
    CircuitLike,
    ParamsLike,
    load_circuit,
    load_circuit_for,
    load_point,
    load_problem,
    load_sampled,
    read_operator,
)
from qshard.api.losses import (
    LossLike,
    at_one_step,
    checks_on,
    operator_of,
    started_from,
    with_loss,
    with_origin,
)
from qshard.api.meaning import with_meaning_of
from qshard.api.named_states import StateLike
from qshard.api.questions import Questions
from qshard.api.run_states import readout_label
from qshard.api.starts import require_one_start, start_for
from qshard.arrays import Floats
from qshard.chemistry import SpinOrder
from qshard.cluster.protocol.events import Result
from qshard.displays import show_briefly
from qshard.formats.determinants import DeterminantsLike
from qshard.model.circuit import as_overlap
from qshard.model.numbers import flag, listed
from qshard.model.problem import Problem
from qshard.paths import FilePath
from qshard.rank.requests import Evaluate, Prepare


class Cost(Struct, frozen=True, eq=False, kw_only=True):
    seconds: float
    """Of the computation alone."""
    setup_seconds: float
    """Everything else in the call: reading, planning, starting ranks and failed attempts."""
    active_ranks: int
    bytes_sent: int
    bytes_sent_by_rank: tuple[int, ...]
    wire_bytes: int
    """What TCP carried of `bytes_sent`, after packing. Shared memory carried the rest of them."""
    retries: int
    phase_seconds: dict[str, float]

    _repr_pretty_ = show_briefly


class Evaluation(Cost, frozen=True, eq=False):
    """What `evaluate` computed, and what it cost. The gradient is None unless it was asked for."""

    energy: float
    gradient: Floats | None
    rounding_bound: float
    """The most that the plan's grid has changed the energy or a derivative. Without one it is 0."""


class Simulation(Cost, frozen=True, eq=False):
    """What `simulate` read from a state, and what it cost.

    A basis state is an integer whose bit k is qubit k.
    """

    qubits: int
    amplitudes: dict[int, complex]
    counts: dict[int, int]
    marginals: Floats | None
    seed: int | None
    """Gives the same counts again, on any ranks."""
    measured: tuple[int, ...] | None
    """The qubit that each bit of a count's key reads, or -1. None if bit k is qubit k."""


def evaluate(
    circuit: CircuitLike,
    hamiltonian: LossLike,
    params: ParamsLike = None,
    *,
    gradient: bool = False,
    determinants: DeterminantsLike | None = None,
    start: StateLike | None = None,
    spin_order: SpinOrder | None = None,
    **resources: Unpack[Resources],
) -> Evaluation:
    """The energy or a `Loss`, and if asked its adjoint gradient, which needs twice the memory.

    `determinants` replace the circuit's reference, as in `start_from`. Without a `spin_order`,
    it is the one that the circuit or parameters carry. Otherwise spins are interleaved, and a
    circuit that seems to have them blocked is refused. With a `start`, it acts on that state.
    """
    began = time.perf_counter()
    with started(resources) as (connection, options):
        content = read_operator(operator := operator_of(hamiltonian))
        loaded, values = load_point(load_circuit_for(circuit, operator), params)
        require_one_start(start, determinants=determinants)
        start, hamiltonian = at_one_step(connection, options, start, hamiltonian)
        loaded, source = started_from(connection, options, loaded, start, content, spin_order)
        loaded = start_for(content, determinants, loaded, spin_order)
        problem = load_problem(loaded, content, spin_order, checks=checks_on(source), params=values)
        problem, terms = with_loss(connection, options, problem, hamiltonian, source)
        request = Evaluate(values, flag(gradient, "gradient"), loss=terms)
        result = connection.session(problem, options).request(request)
        found, cost = result.outcome, cost_fields(result, began)
        assert found.energy is not None
        return Evaluation(found.energy, found.gradient, found.rounding_bound, **cost)


def simulate(
    circuit: CircuitLike,
    params: ParamsLike = None,
    *,
    amplitudes: Iterable[int] = (),
    largest: int = 0,
    marginals: Iterable[int] = (),
    shots: int = 0,
    seed: int | None = None,
    start: StateLike | None = None,
    run: FilePath | None = None,
    **resources: Unpack[Resources],
) -> Simulation:
    """Run a circuit, and read from its state.

    The chosen and the `largest` amplitudes, the distribution of some qubits, and samples.
    Samples are of the classical bits if the circuit ends in measurements.
    With a `start`, such as a state of `exact`, the circuit acts on that instead of on all zeros.

    With `run`, the state is saved between stages, and the same call again goes on from there.
    """
    began = time.perf_counter()
    with started(resources) as (connection, options):
        amplitudes, marginals = listed(amplitudes, "amplitudes"), listed(marginals, "marginals")
        is_only_sampled = shots and not (amplitudes or largest or marginals)
        loaded = load_sampled(circuit) if is_only_sampled else load_circuit(circuit)
        questions = Questions(loaded, amplitudes, largest, marginals, shots, seed)
        loaded, values = load_point(loaded, params)
        loaded, source = started_from(connection, options, loaded, start)
        problem, qubits = with_origin(Problem(loaded), source), loaded.qubits
        request = Prepare(
            values, queries=questions.queries, stored=source.stored if source else None
        )
        if run is None:
            if questions.is_first_amplitude and not source and (parts := as_overlap(loaded)):
                problem = Problem(parts[1], bra=parts[0])
            result = connection.session(problem, options).request(request)
        else:
            name, labels = run_name(run), readout_label(loaded)
            problem = with_meaning_of(problem, source)
            result = connection.client.simulate(name, problem, request, options, announce, labels)
        replies = questions.replies(result.outcome.answers)
        return Simulation(qubits, *replies, **cost_fields(result, began))


def cost_fields(result: Result, began: float) -> dict[str, Any]:
    fields = {name: getattr(result, name) for name in Cost.__struct_fields__}
    return fields | {"setup_seconds": time.perf_counter() - began - result.seconds}
