"""Measures a state: energy, variance, spin, dipole and density matrices, all on the shards."""

import time
from collections.abc import Iterable
from typing import Literal, Unpack

import numpy as np
from msgspec.structs import replace

from qshard.api.connection import Connection, Resources, RunLike, log, run_ref, started
from qshard.api.correlations import (
    Correlations,
    SpinMeasurements,
    orbital_correlations,
    summed_over_spin,
)
from qshard.api.entanglement import (
    EntanglementMeter,
    MutualInformation,
    ReducedState,
    chosen_qubits,
)
from qshard.api.evaluation import Simulation, cost_fields
from qshard.api.inputs import (
    CircuitLike,
    OperatorLike,
    ParamsLike,
    load_circuit_for,
    load_point,
    load_state,
    read_operator,
)
from qshard.api.meaning import meaning_of, orbitals_kind
from qshard.api.named_states import operator_on
from qshard.api.notes import ChemistryNotes
from qshard.api.orbitals import dipole_operators, orbitals_of
from qshard.api.questions import Questions
from qshard.api.run_states import StateSource, state_of
from qshard.api.sameness import hamiltonian_of
from qshard.api.sector import SectorAnalysis, sector_from, sector_operators
from qshard.api.spin_order import DoubtfulOrderError, order_of_states
from qshard.arrays import Complexes, Floats
from qshard.chemistry import Molecule, OrbitalBasis, SpinOrder, qubit_map
from qshard.chemistry.molecule import MAX_ORBITALS, electron_counts
from qshard.cluster.protocol.options import Options
from qshard.errors import InputError, RefusedError
from qshard.model.adaptation import EXCITATIONS
from qshard.model.numbers import listed, whole_numbers
from qshard.model.problem import Problem
from qshard.numerics.gf2 import Basis
from qshard.rank.queries import DensityMatrices, Expectations, Matrices, Query, Values
from qshard.rank.requests import Evaluate
from qshard.state.layout import mask_of
from qshard.state.strings import labels_of

_MOST_UNLABELLED_QUBITS = 18
_MOST_LEAVING = 0.1
"""Of the Hamiltonian's terms. For the variance, those are applied one by one."""


class Analysis(Simulation, frozen=True, eq=False):
    """What `analyze` measured on a state, besides the amplitudes and samples of a `Simulation`."""

    energy: float | None
    """Without the penalties that a run was trained with."""
    variance: float | None
    observables: list[float]
    sector: SectorAnalysis | None
    """None for an odd number of qubits, and where their order as spin orbitals is in doubt."""
    one_rdm: Floats | Complexes | None
    two_rdm: Floats | Complexes | None
    """Summed over spin, in PySCF's order. Complex if the state is.

    If the two spins have different orbitals, no sum exists, and a first axis holds up and down, or
    up-up, up-down and down-down. If the Hamiltonian mixes the spins, they are over its spinors.
    """
    dipole_au: Floats | None = None
    """x, y and z of the whole molecule's dipole, about the origin of its coordinates."""
    orbital_basis: OrbitalBasis | None = None
    """The orbitals of the density matrices, for a geometry or a PySCF object."""
    correlations: Correlations | None = None
    three_rdm: Floats | None = None
    """<p+ r+ t+ u s q> at [p, q, r, s, t, u], summed over spin."""
    reduced: ReducedState | None = None
    mutual_information: MutualInformation | None = None


def analyze(
    circuit: CircuitLike | None = None,
    hamiltonian: OperatorLike | None = None,
    params: ParamsLike = None,
    *,
    run: RunLike | None = None,
    state: int = 0,
    observables: Iterable[OperatorLike] = (),
    variance: bool = False,
    density_matrices: bool | Literal[3] = False,
    correlations: bool = False,
    reduced: Iterable[int] = (),
    reduced_orbitals: Iterable[int] = (),
    mutual_information: bool = False,
    amplitudes: Iterable[int] = (),
    largest: int = 8,
    marginals: Iterable[int] = (),
    shots: int = 0,
    seed: int | None = None,
    electrons: tuple[int, int] | None = None,
    spin_order: SpinOrder | None = None,
    restricted: bool | None = None,
    **resources: Unpack[Resources],
) -> Analysis:
    """Analyse a circuit's state, or a `run`'s result, whose state is computed afresh.

    `state` chooses among a run's several states, and 0 is the lowest.
    `electrons` (up, down) and `spin_order` are needed only if no molecule gives them. The
    `variance` needs two vectors and a second forward pass. `restricted` states whether both spins
    have the same orbitals, which Pauli terms that were cut or penalised may not show.

    `correlations` are between orbitals or sites if a molecule, `electrons` or `spin_order` says
    that there are electrons. Otherwise each qubit is a spin. So is `mutual_information`.
    The result's `reduced` is the state of up to 12 `reduced` qubits, or of 6 `reduced_orbitals`.
    `density_matrices=3` adds the three-particle matrix, of a real state in restricted orbitals.
    """
    began = time.perf_counter()
    electrons = None if electrons is None else electron_counts(electrons)
    with started(resources) as (connection, options):
        observables = listed(observables, "observables")
        if circuit is not None:
            circuit = load_circuit_for(circuit, hamiltonian, *observables)
        source = subject_of(
            connection, options, circuit, hamiltonian, params, run, spin_order, state
        )
        subject, values = source.problem, source.params
        notes, qubits = ChemistryNotes.of(subject), subject.circuit.qubits
        contents, has_sector = [*map(read_operator, observables)], True
        questions = Questions(subject.circuit, amplitudes, largest, marginals, shots, seed)
        kept = whole_numbers(reduced, "the reduced qubits")
        kept_orbitals = whole_numbers(reduced_orbitals, "the reduced orbitals")
        if kept and kept_orbitals:
            raise InputError("give either reduced qubits or reduced orbitals")
        needs_order = (
            density_matrices or electrons or kept_orbitals or Molecule in map(type, contents)
        )
        try:
            order = order_of_states([source], spin_order, electrons, contents, not needs_order)
        except DoubtfulOrderError as doubt:
            if (
                needs_order
                or mutual_information
                or not (contents or variance or correlations or kept or questions.is_chosen)
            ):
                raise
            log.warning("warning: the electrons and spin are left out, since %s.", doubt)
            order, has_sector = "interleaved", False
        meaning = meaning_of(subject)
        notes = replace(notes, spin_order=order, orbitals=meaning.sites or qubits // 2)
        operator = hamiltonian_of(subject) if run is not None else subject.hamiltonian
        fermionic = qubits == 2 * notes.orbitals and meaning.kind != "spins"
        if variance and operator is None:
            raise InputError("the variance needs a Hamiltonian")
        if (density_matrices or electrons or kept_orbitals) and not fermionic:
            raise InputError(f"the circuit's {qubits} qubits are not two for each orbital")
        has_orbitals = fermionic and (electrons or spin_order or meaning.kind == "electrons")
        modes, alone = qubit_map(qubits // 2, order).T.tolist(), [[k] for k in range(qubits)]
        kept_qubits = chosen_qubits(kept, alone, "qubits")
        kept_qubits += chosen_qubits(kept_orbitals, modes, "orbitals") if kept_orbitals else []
        of_orbitals = bool(correlations and has_orbitals)
        is_asked = notes.restricted or restricted or of_orbitals or density_matrices
        kind = (
            orbitals_kind(subject, order, restricted)
            if fermionic and is_asked
            else meaning.orbitals
        )
        is_shared = fermionic and kind in ("restricted", "shared")
        notes = replace(notes, restricted=kind == "restricted", spinors=kind == "spinors")
        if of_orbitals and not is_shared:
            raise InputError(
                "correlations need orbitals that both spins share; use restricted orbitals, or "
                "ask for the density matrices. If they do share them, give --restricted"
            )
        if density_matrices == 3 and not is_shared:
            raise InputError("the three-particle matrix needs orbitals that both spins share")
        pairs = SpinMeasurements(qubits if correlations and not has_orbitals else 0)
        if density_matrices and notes.spinors and qubits > MAX_ORBITALS:
            raise InputError(
                f"density matrices are measured for up to {MAX_ORBITALS} spinors, not {qubits}; "
                "choose a smaller active space"
            )
        if source.stored and density_matrices and notes.spinors:
            raise InputError("the density matrices of an exact state need orbitals, not spinors")
        spread = None
        if variance and source.stored:
            from qshard.api.residuals import measured_root  # It needs Numba.

            spread, variance = measured_root(connection, options, source).residual ** 2, False

        own = [operator_on(subject, each, order) for each in contents]
        spins = sector_operators(notes) if fermionic and has_sector else []
        basis = (
            hamiltonian.orbital_basis if isinstance(hamiltonian, Molecule) else orbitals_of(subject)
        )
        dipole = dipole_operators(basis, notes)
        energy = [operator] if operator and not variance else []
        measured = *own, *spins, *dipole, *pairs.operators, *energy
        over_orbitals = of_orbitals or (density_matrices and not notes.spinors)
        fermions = order if over_orbitals else None
        problem = Problem(subject.circuit, operator if variance else None, measured, fermions)
        if subject.space:
            from qshard.compiler.search_space import space_for_reading  # It needs Numba.

            problem = replace(problem, space=space_for_reading(problem, subject))
        problem = replace(problem, has_variance=variance)
        if variance and _keeps_more_than_its_pool(subject):
            problem = replace(problem, adaptation=subject.adaptation)
        queries: tuple[Query, ...] = *questions.queries, Expectations(), *pairs.queries
        if over_orbitals:
            queries = *queries, DensityMatrices(of_orbitals or not is_shared)

        session, moments = connection.session(problem, options, source.shape), None
        if variance and _leaves_its_irrep(problem, options):
            wider = connection.session(problem, replace(options, storage="sector"), source.shape)
            try:
                session, moments = wider, wider.request(Evaluate(values, variance=True))
            except RefusedError:
                log.warning(
                    "warning: the whole sector does not fit, so the variance is measured in the "
                    "circuit's irrep. That can take long, and the last digits may differ."
                )
        if variance and not moments:
            moments = session.request(Evaluate(values, variance=True))
        result = session.request(source.request(*queries))
        means, *rest = result.outcome.answers[len(questions.queries) :]
        assert isinstance(means, Values)
        found = means.values.tolist()
        matrices = next((each for each in rest if isinstance(each, Matrices)), None)
        if density_matrices and notes.spinors:
            matrices = _spinor_matrices(connection, options, source, order)
        correlated = None
        if pairs.queries:
            transverse = found[len(own + spins + dipole) :][: len(pairs.operators)]
            correlated = pairs.correlations(transverse, rest[: len(pairs.queries)])
        elif of_orbitals and matrices:
            correlated = orbital_correlations(matrices)
            matrices = summed_over_spin(matrices) if density_matrices else None
        if moments:
            result = replace(result, seconds=result.seconds + moments.seconds)

        spin_means = found[len(own) : len(own) + len(spins)]
        sector = (
            sector_from(spin_means, electrons or notes.electrons, order, notes.spinors)
            if spins
            else None
        )
        if sector and sector.has_left:
            log.warning("%s", sector.complaint)
        meter, sites = (
            EntanglementMeter(connection, options, source),
            modes if has_orbitals else alone,
        )
        three = None
        if density_matrices == 3 and matrices:
            from qshard.api.three_particle import three_particle_matrix  # It needs Numba.

            three = three_particle_matrix(connection, options, source, order, matrices.two)
        return Analysis(
            qubits,
            *questions.replies(result.outcome.answers),
            energy=moments.outcome.energy if moments else found[-1] if operator else None,
            variance=moments.outcome.variance if moments else spread,
            observables=found[: len(own)],
            sector=sector,
            one_rdm=matrices.one if matrices else None,
            two_rdm=matrices.two if matrices else None,
            dipole_au=means.values[len(own) + len(spins) :][:3].copy() if dipole else None,
            orbital_basis=basis,
            correlations=correlated,
            three_rdm=three,
            reduced=meter.reduced_state(kept_qubits, not kept) if kept_qubits else None,
            mutual_information=meter.mutual_information(sites) if mutual_information else None,
            **cost_fields(result, began),
        )


def _keeps_more_than_its_pool(problem: Problem) -> bool:
    """Tell whether a growing circuit is so short that it keeps a parity by chance.

    It must then be stored as its run is. Otherwise much of H would leave the storage, and the
    variance would take as long as a hundred steps.
    """
    if problem.adaptation is None:
        return False
    own, pooled = (
        {mask_of(gate.qubits) for gate in circuit.gates if gate.name in EXCITATIONS}
        for circuit in (problem.circuit, problem.adaptation.pool)
    )
    return len(Basis(own)) < len(Basis(own | pooled))


def _leaves_its_irrep(problem: Problem, options: Options) -> bool:
    """Tell whether much of H would leave a storage that nobody has asked for."""
    if options.storage not in (None, "auto") or problem.circuit.qubits <= _MOST_UNLABELLED_QUBITS:
        return False
    from qshard.compiler.planner import Planner  # It needs Numba.

    assert problem.hamiltonian
    sector, flips = Planner(problem, storage="auto").shapes(1)[0].sector, problem.hamiltonian.x
    leaving = np.count_nonzero(labels_of(flips, sector.labels)) if sector else 0
    return bool(leaving > _MOST_LEAVING * len(flips))


def _spinor_matrices(
    connection: Connection, options: Options, source: StateSource, order: SpinOrder
) -> Matrices:
    """The qubits become the orbitals of one spin. The other's stay empty, and so take no memory."""
    circuit = source.problem.circuit
    widened = Problem(replace(circuit, qubits=2 * circuit.qubits), density_matrices="blocked")
    session = connection.session(widened, replace(options, layout=None), source.shape)
    (found,) = session.request(source.request(DensityMatrices())).outcome.answers
    assert isinstance(found, Matrices)
    qubits = qubit_map(circuit.qubits // 2, order).T.ravel()
    return Matrices(*(each[np.ix_(*[qubits] * each.ndim)] for each in (found.one, found.two)))


def subject_of(
    connection: Connection,
    options: Options,
    circuit: CircuitLike | None,
    hamiltonian: OperatorLike | None,
    params: ParamsLike,
    run: RunLike | None,
    spin_order: SpinOrder | None,
    state: int = 0,
) -> StateSource:
    if circuit is not None and run is None:
        if state:
            raise InputError("a circuit has one state. Only a run may have several")
        if hamiltonian is not None:
            return StateSource(*load_state(circuit, hamiltonian, params, spin_order))
        loaded, values = load_point(circuit, params)
        return StateSource(Problem(loaded), values)
    if run is None or any(each is not None for each in (circuit, hamiltonian, params)):
        raise InputError(
            "analyse either a circuit or a run. A run has its own Hamiltonian and parameters; "
            "give another operator as an observable"
        )
    return state_of(connection, options, connection.client.snapshot(run_ref(run)), state)
