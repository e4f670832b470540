"""The lowest eigenstates of a molecule, a lattice or an operator, found on the ranks."""

import os
import shlex
from collections.abc import Sequence
from typing import Any, Literal, Unpack, overload

from msgspec.structs import replace

from qshard import codec
from qshard.api.connection import Connection, Resources, log, run_name, run_ref, started
from qshard.api.inputs import read_operator
from qshard.api.notes import ChemistryNotes
from qshard.api.orbitals import orbitals_of
from qshard.api.relaxed_search import checked_weights, relaxing_start
from qshard.api.relaxed_solution import any_nuclear_gradient, in_final_orbitals, saddle_doubt
from qshard.api.run_states import ResultAtStep, RunState, state_of
from qshard.api.runs import OnStep, detach_from, follow, intact_problem
from qshard.api.same_target import has_target
from qshard.api.sameness import in_orbitals_of, is_unseen, relaxation_differences, require_same
from qshard.api.search_problem import System, Wanted, require_whole_search, search_problem
from qshard.api.search_results import measured_roots, wanted_states
from qshard.api.search_runs import recipe_of, start_search
from qshard.api.sources import load_system
from qshard.api.spin_order import known_order, order_of_new_search, order_of_search
from qshard.api.wanted import Question, resolve
from qshard.api.warm_start import is_start_of
from qshard.arrays import Floats
from qshard.chemistry import Molecule, SpinLattice, SpinOrder
from qshard.chemistry.foreign import is_fermionic, is_foreign_molecule
from qshard.chemistry.molecule import electron_counts
from qshard.chemistry.operators import total_spin
from qshard.chemistry.states.momenta import require_same_component
from qshard.chemistry.states.survey import state_name
from qshard.cluster.client.client import RunSnapshot
from qshard.cluster.protocol.events import RunStatus
from qshard.cluster.protocol.options import Options, SaveState, check_schedule, whole_number
from qshard.displays import show_briefly
from qshard.errors import InputError
from qshard.formats.fcidump import is_fcidump
from qshard.formats.text import read_text
from qshard.model.numbers import real_number
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.paths import FilePath, names_file
from qshard.procedures.exact import KIND
from qshard.rank.eigen.progress import Eigenvalue
from qshard.storage.manifest import RunEntry

_MOST_STATES, _MOST_VECTORS = 100, 400


class ExactStates(ResultAtStep, frozen=True, eq=False):
    """The lowest eigenstates that `exact` found. `found[k]` names state k for `overlap`."""

    energies: list[float]
    """Lowest first."""
    residuals: list[float]
    """The length of (H - E) psi for each. An eigenvalue lies at most so far from the energy."""
    spins: list[float | None]
    """The total spin S of each, where the Hamiltonian keeps it and it is known."""
    applications: int
    """Of H to a vector. Each is one step of the run, and so is each move of the orbitals."""
    converged: bool
    """False with a `doubt`, or if the run reached its `steps`. The last energy is then a bound."""
    state: str | None
    """What was asked for, such as "singlet of symmetry A1"."""
    run: str
    status: RunStatus
    weights: list[float] | None = None
    """With optimised orbitals, as are the next two: each state's share of the energy."""
    mo_coeff: Floats | None = None
    """The core and active orbitals, as columns."""
    nuclear_gradient: Floats | None = None
    """Of the states' weighted energy, with a row for each atom, in hartree a bohr."""
    doubt: str | None = None
    """Why a search that has ended is not `converged`: its orbitals are at a saddle."""

    def __getitem__(self, state: int) -> RunState:
        return RunState(self.snapshot or self.run, range(len(self.energies))[state])

    _repr_pretty_ = show_briefly


@overload
def exact(
    system: Any,
    *,
    run: FilePath,
    states: int | None = None,
    warm_start: FilePath | RunState | None = None,
    electrons: tuple[int, int] | None = None,
    spin_order: SpinOrder | None = None,
    optimize_orbitals: bool | None = None,
    weights: Sequence[float] | None = None,
    tolerance: float | None = None,
    vectors: int | None = None,
    steps: int | None = None,
    save_state: SaveState | None = None,
    on_step: OnStep | None = None,
    detach: Literal[False] = False,
    **resources: Unpack[Resources],
) -> ExactStates: ...
@overload
def exact(
    system: Any, *, run: FilePath, detach: bool, **keywords: Any
) -> ExactStates | RunStatus: ...
def exact(  # type: ignore[misc]
    system: Any,
    *,
    run: FilePath,
    states: int | None = None,
    warm_start: FilePath | RunState | None = None,
    electrons: tuple[int, int] | None = None,
    spin_order: SpinOrder | None = None,
    optimize_orbitals: bool | None = None,
    weights: Sequence[float] | None = None,
    tolerance: float | None = None,
    vectors: int | None = None,
    steps: int | None = None,
    save_state: SaveState | None = None,
    on_step: OnStep | None = None,
    detach: bool = False,
    **resources: Unpack[Resources],
) -> ExactStates | RunStatus:
    """Find the lowest eigenstates of what `solve` takes, or of any Hamiltonian, as a durable run.

    A molecule's states have its multiplicity, and its irrep if it has one. The same call again
    resumes the run. `analyze(run=..., state=k)` reads the states.

    Args:
        system: A molecule, a lattice, a `PauliSum`, or a file with one of them.
        run: A directory, or with `cluster` a name.
        states: How many are wanted. By default, one.
        warm_start: A trained run whose state is refined first, for an early estimate.
        electrons: For an operator, the numbers of up and down spins to search among, in states
            of any total spin. ffsim's Hamiltonians need them.
        spin_order: Of the qubits. By default it is the warm start's, or the only one in which an
            operator keeps its `electrons`, or interleaved.
        optimize_orbitals: Relax all of a molecule's orbitals for the states, which is CASSCF.
        weights: Of the states in the energy that those orbitals lower. By default a CAS
            object's own, or else equal ones.
        tolerance: The residual to reach. By default 1e-10, which makes the energies right to 1e-8.
            A state that lies d lower than one that is found is missed by a chance of tolerance / d.
        vectors: How many the ranks hold. One state needs 2, for Lanczos's method, and in 4 it
            applies H less than half as often. Davidson's method needs `states` + 6 or more.
        steps: The most applications of H, in all.
        save_state: When the vectors are written, besides every ten minutes unless it is "never".
        on_step: Called with each committed application.
        detach: Return the run's status as soon as a standing cluster has started or queued it.
        **resources: Where it runs.
    """
    check_schedule(steps, save_state)
    states, vectors = checked_counts(states, vectors)
    if shares := checked_weights(weights, states):
        states = checked_counts(len(shares), vectors)[0]
    if tolerance is not None and not (tolerance := real_number(tolerance, "the tolerance")) > 0:
        raise InputError(f"--tolerance is {tolerance}, but must be above 0")
    electrons = None if electrons is None else electron_counts(electrons)
    with started(resources, detach) as (connection, options):
        client, loaded, question = connection.client, load_searched(system, electrons), None
        if electrons and not isinstance(loaded, PauliSum) and not is_foreign_molecule(system):
            raise InputError("--electrons is for an operator. A molecule or lattice has its own")
        any_spin, electrons = bool(electrons), electrons if isinstance(loaded, PauliSum) else None
        ref, entry = client.look_up(run_name(run))
        if entry and entry.spec.kind != KIND:
            raise InputError(
                f"the run {run} is no search for eigenstates. Choose another --run, and start from "
                f"this one with --warm-start {shlex.quote(os.fspath(run))}"
            )
        earlier = intact_problem(connection, ref) if entry else None
        if not isinstance(loaded, PauliSum):
            count = earlier.search.count if earlier and earlier.search else states or 1
            loaded = in_orbitals_of(earlier, loaded)
            question = resolve(
                loaded, count, is_search=True, has_run=bool(entry), any_spin=any_spin
            )
            loaded = question.system
        relaxing, notes = None, dict[str, str]()
        if bool(earlier and earlier.relaxation) if optimize_orbitals is None else optimize_orbitals:
            question, relaxing, notes = relaxing_start(question, earlier, shares)
            loaded, shares = (
                question.system,
                shares or checked_weights(relaxing.weights or None, None),
            )
        elif shares:
            raise InputError("--weights is for --optimize-orbitals")
        if warm_start is not None and not isinstance(warm_start, RunState):
            warm_start = RunState(warm_start)
        if entry and earlier:
            if electrons and isinstance(loaded, PauliSum):  # Release 0.4.1 did not ask the terms.
                spin_order = spin_order or order_of_search(loaded, electrons, known_order(earlier))
            settings = states, spin_order, vectors, tolerance, shares
            others = _other_choices(earlier, loaded, electrons, *settings)
            others += relaxation_differences(earlier, relaxing)
            again = _with_settings_of(earlier, question or loaded, electrons)
            require_same(run, earlier, again, others, is_unseen(loaded))
            if question:
                require_same_component(question.system, orbitals_of(earlier))
                require_whole_search(os.fspath(run), earlier, question)
            if warm_start and not _began_at(connection, options, earlier, entry, warm_start):
                raise InputError(
                    f"the run {run} was not started from that result. Go on with it without "
                    "--warm-start, or choose another --run"
                )
            events = client.resume(ref, steps, save_state, options)
        else:
            warm = None
            if warm_start:
                origin = client.snapshot(run_ref(warm_start.run))
                warm = state_of(connection, options, origin, warm_start.state)
            order = spin_order or order_of_new_search(loaded, electrons, warm)
            choices = electrons, options.storage or "auto", vectors, tolerance
            wanted = Wanted(count := states or 1, order, *choices, is_order_stated=bool(spin_order))
            wanted = wanted._replace(orbitals=relaxing, weights=shares or (1 / count,) * count)
            goal = question or loaded, wanted, warm, steps, save_state
            events = start_search(connection, options, ref, *goal, notes=notes)
        if detach:
            return detach_from(connection, events)
        if question:
            question.report_lower_state()  # Meanwhile the ranks start.
        status = follow(connection, events, on_step)
        roots = measured_roots(connection, options, end := client.snapshot(events.run))
        relaxed = client.result(end)[0] if relaxing else None
        if question and status.converged:
            question = in_final_orbitals(question, relaxed) if relaxed else question
            question.require_enough([*wanted_states(connection, options, end, question)])
        if tolerance and status.converged and max(x.residual for x in roots) > 2 * tolerance:
            log.warning("warning: rounding or broken symmetry keeps a residual above --tolerance.")
        found = _result(roots, end.name, loaded, status)
        if relaxed:
            resources |= {"cluster": connection, "storage": None, "layout": None}
            found = _with_orbitals(found, relaxed, end, resources)
        return found._at(end)


def checked_counts(states: int | None, vectors: int | None) -> tuple[int | None, int | None]:
    states = None if states is None else whole_number("states", states, 1, _MOST_STATES)
    vectors = None if vectors is None else whole_number("vectors", vectors, 2, _MOST_VECTORS)
    return states, vectors


def load_searched(source: Any, electrons: tuple[int, int] | None = None, **options: Any) -> System:
    """Load a molecule or lattice as `load_system` does, or else an operator.

    The `electrons` go to another library's integrals, which may not count them.
    """
    is_file = isinstance(source, str | os.PathLike) and names_file(source)
    if (
        is_file
        and not is_fcidump(read_text(source))
        and all(value is None for value in options.values())
    ):
        try:
            return read_operator(source)
        except InputError as as_operator:
            try:
                return load_system(source)
            except InputError as as_geometry:
                raise InputError(
                    f"as an operator: {as_operator}. As a geometry: {as_geometry}"
                ) from None
    if isinstance(source, PauliSum) or is_fermionic(source):
        return read_operator(source)
    electrons = electrons if is_foreign_molecule(source) else None
    return load_system(source, electrons=electrons, **options)


def _with_settings_of(
    earlier: Problem, asked: Question | System, electrons: tuple[int, int] | None
) -> Problem:
    """Describe the search for these states, with the settings of a stored one."""
    search, order = earlier.search, ChemistryNotes.of(earlier).spin_order
    assert search
    wanted = Wanted(search.count, order, electrons, tolerance=min(search.tolerances))
    has_width = search.is_warm and isinstance(asked, PauliSum)
    return search_problem(asked, wanted, earlier.circuit if has_width else None)


def _other_choices(
    earlier: Problem, system: System, electrons: tuple[int, int] | None, *given: object
) -> list[str]:
    """Name the choices that are not a stored search's. One that is not given stays as it is."""
    assert earlier.search and earlier.space
    (states, order, vectors, tolerance, weights), count = given, earlier.search.count
    differs = {
        "filling, spin or symmetry": earlier.notes[KIND] != recipe_of(system, electrons)
        or not (isinstance(system, PauliSum) or has_target(earlier, system)),
        "--states": states not in (None, count),
        "--spin-order": order not in (None, ChemistryNotes.order_of(earlier) or order),
        "--vectors": vectors not in (None, earlier.space.vectors, earlier.space.vectors + 1),
        "--weights": weights not in ((), earlier.search.weights),
        "--tolerance": tolerance is not None
        and earlier.search.tolerances != (tolerance, tolerance),
    }
    names = " and ".join(name for name in differs if differs[name])
    return [f"another {names}"] if names else []


def _began_at(
    connection: Connection, options: Options, search: Problem, entry: RunEntry, given: RunState
) -> bool:
    """Tell whether a search had this warm start. One that has been deleted since may be any."""
    origin, exists = connection.client.look_up(run_ref(given.run))
    is_warm = bool(search.search and search.search.is_warm)
    if not (is_warm and exists):
        return is_warm
    warm = state_of(connection, options, connection.client.snapshot(origin), given.state)
    has_circuit = codec.encode(warm.problem.circuit) == codec.encode(search.circuit)
    return has_circuit and is_start_of(entry.spec.initial_params, [warm.params])


def _with_orbitals(
    found: ExactStates, relaxed: Problem, run: RunSnapshot, resources: Resources
) -> ExactStates:
    assert relaxed.search and relaxed.search.weights
    basis = orbitals_of(relaxed)
    if doubt := saddle_doubt(relaxed) if found.converged else None:
        log.warning("warning: the run has not converged to a minimum: %s.", doubt)
    return replace(
        found,
        converged=found.converged and not doubt,
        doubt=doubt,
        weights=[*relaxed.search.weights],
        mo_coeff=basis.mo_coeff if basis else None,
        nuclear_gradient=any_nuclear_gradient(run, basis, resources) if found.converged else None,
    )


def _result(roots: list[Eigenvalue], name: str, system: System, status: RunStatus) -> ExactStates:
    kind = state_name(system) if isinstance(system, Molecule) and not system.spinors else None
    spins = [None if x.spin_squared is None else total_spin(x.spin_squared) for x in roots]
    if mixed := [
        k for k, spin in enumerate(spins) if spin is not None and not (2 * spin).is_integer()
    ]:
        log.warning(
            "warning: state %d is a mixture of total spins that have the same energy.%s",
            *(mixed[0], " --multiplicity chooses one." * (not isinstance(system, SpinLattice))),
        )
    energies, residuals = [root.energy for root in roots], [root.residual for root in roots]
    return ExactStates(
        energies, residuals, spins, status.step, status.converged, kind, name, status
    )
