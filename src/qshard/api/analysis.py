"""What a state is like. Everything is computed on the shards, from one forward pass."""

import os
import time
from collections.abc import Iterable
from typing import Unpack

from msgspec.structs import replace

from qshard.api.connection import Connection, FilePath, Resources, log, started
from qshard.api.evaluation import Simulation, cost_fields
from qshard.api.inputs import (
    CircuitLike,
    OperatorLike,
    ParamsLike,
    load_circuit,
    load_operator,
    load_params,
    load_problem,
)
from qshard.api.notes import Notes
from qshard.api.questions import Questions
from qshard.api.sector import Sector, sector_from, sector_operators
from qshard.arrays import Floats
from qshard.chemistry import SpinOrder
from qshard.errors import InputError
from qshard.model.problem import Problem
from qshard.rank.queries import DensityMatrices, Expectations, Matrices, Query, Values
from qshard.rank.requests import Evaluate, Prepare


class Analysis(Simulation, frozen=True, eq=False):
    energy: float | None
    """Without the penalties that a run was trained with."""
    variance: float | None
    observables: list[float]
    sector: Sector | None
    """None for an odd number of qubits, which cannot be spin orbitals."""
    one_rdm: Floats | None
    two_rdm: Floats | None
    """Summed over spin, in PySCF's order."""


def analyze(
    circuit: CircuitLike | None = None,
    hamiltonian: OperatorLike | None = None,
    params: ParamsLike = None,
    *,
    run: FilePath | None = None,
    observables: Iterable[OperatorLike] = (),
    variance: bool = False,
    density_matrices: bool = False,
    amplitudes: Iterable[int] = (),
    largest: int = 8,
    marginals: Iterable[int] = (),
    shots: int = 0,
    seed: int | None = None,
    electrons: tuple[int, int] | None = None,
    spin_order: SpinOrder | None = None,
    **resources: Unpack[Resources],
) -> Analysis:
    """Analyse a circuit's state, or a `run`'s result, whose state is computed afresh.

    `electrons` (up, down) and `spin_order` are needed only if no molecule gives them. The
    `variance` needs two vectors and a second forward pass.
    """
    began = time.perf_counter()
    with started(resources) as (connection, options):
        subject, values = _subject(connection, circuit, hamiltonian, params, run, spin_order)
        notes, qubits = Notes.of(subject), subject.circuit.qubits
        order = spin_order or notes.spin_order
        notes = replace(notes, spin_order=order, orbitals=notes.orbitals or qubits // 2)
        operator = subject.hamiltonian and notes.without_penalties(subject.hamiltonian)
        fermionic = qubits == 2 * notes.orbitals
        if variance and operator is None:
            raise InputError("the variance needs a Hamiltonian")
        if (density_matrices or electrons) and not fermionic:
            raise InputError(f"the circuit's {qubits} qubits are not two for each orbital")

        own = [load_operator(each, order) for each in observables]
        spins = sector_operators(notes) if fermionic else []
        energy = [operator] if operator and not variance else []
        problem = Problem(
            subject.circuit, None, (*own, *spins, *energy), order if density_matrices else None
        )
        questions = Questions(qubits, amplitudes, largest, marginals, shots, seed)
        extra: list[Query] = [DensityMatrices()] if density_matrices else []
        request = Prepare(values, queries=(*questions.queries, Expectations(), *extra))
        result = connection.session(problem, options).request(request)
        means, *rest = result.outcome.answers[len(questions.queries) :]
        assert isinstance(means, Values)
        found = means.values.tolist()
        matrices = next((each for each in rest if isinstance(each, Matrices)), None)
        moments: tuple[float | None, float | None] = (found[-1] if energy else None), None
        if variance:
            session = connection.session(Problem(subject.circuit, operator), options)
            second = session.request(Evaluate(values, variance=True))
            result = replace(result, seconds=result.seconds + second.seconds)
            moments = second.outcome.energy, second.outcome.variance

        spin_means = found[len(own) : len(own) + len(spins)]
        sector = sector_from(spin_means, electrons or notes.electrons, order) if spins else None
        if sector and sector.has_left:
            log.warning("%s", sector.complaint)
        return Analysis(
            qubits,
            *questions.replies(result.outcome.answers),
            *moments,
            observables=found[: len(own)],
            sector=sector,
            one_rdm=matrices.one if matrices else None,
            two_rdm=matrices.two if matrices else None,
            **cost_fields(result, began),
        )


def _subject(
    connection: Connection,
    circuit: CircuitLike | None,
    hamiltonian: OperatorLike | None,
    params: ParamsLike,
    run: FilePath | None,
    spin_order: SpinOrder | None,
) -> tuple[Problem, Floats]:
    if circuit is not None and run is None:
        if hamiltonian is None:
            problem = Problem(load_circuit(circuit))
        else:
            problem = load_problem(circuit, hamiltonian, spin_order or "interleaved")
        return problem, load_params(params, problem.circuit)
    if run is None or any(each is not None for each in (circuit, hamiltonian, params)):
        raise InputError(
            "analyse either a circuit or a run. A run has its own Hamiltonian and parameters; "
            "give another operator as an observable"
        )
    problem = connection.client.problem(os.fspath(run))
    notes = Notes.of(problem)
    if notes.electrons and spin_order not in (None, notes.spin_order):
        raise InputError(f"the run {run} has {notes.spin_order} spins, not {spin_order}")
    return problem, connection.client.status(os.fspath(run)).params
