"""Turns a description of a molecule into its integrals, a circuit, and a trained state."""

from collections.abc import Iterable, Iterator
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import Any, Literal, Unpack, overload

from msgspec import Struct, to_builtins
from msgspec.structs import asdict, replace

from qshard import chemistry, codec
from qshard.api.choices import (
    Fields,
    OptimizerChoice,
    completed,
    fields_in,
    optimizer_for,
    with_floats,
)
from qshard.api.connection import Resources, log, run_name, started
from qshard.api.exact_yardstick import ExactYardstick
from qshard.api.inputs import load_problem, show_reference
from qshard.api.notes import ChemistryNotes, ChosenState, Penalties
from qshard.api.orbitals import ORBITAL_SADDLE, orbitals_of, with_orbitals
from qshard.api.pools import with_pool
from qshard.api.relaxation import (
    RELAXING_TOLERANCES,
    first_orbitals,
    with_common_symmetry,
    with_relaxation,
)
from qshard.api.relaxed_solution import in_final_orbitals, judged_in_orbitals, saddle_doubt
from qshard.api.runs import OnStep, detach_from, follow
from qshard.api.same_target import PARITIES, has_target, with_target
from qshard.api.sameness import in_orbitals_of, is_unseen, relaxation_differences, require_same
from qshard.api.several_states import (
    aim_above_other_momenta,
    aim_at_several,
    state_count,
    with_starts,
)
from qshard.api.solution import Solution, analyses_of, solution_from
from qshard.api.sources import load_system
from qshard.api.spectrum import as_one_of_several, solution_of_several
from qshard.api.spin_order import order_label
from qshard.api.starts import start_of_system
from qshard.api.stored_orbitals import with_request
from qshard.api.targets import aim_at, aim_of_run
from qshard.api.wanted import resolve
from qshard.api.warm_start import (
    EarlierResult,
    continued_circuit,
    lowest_start,
    require_same_order,
    require_same_source,
    warm_starts,
)
from qshard.api.yardsticks import PendingYardstick
from qshard.chemistry import (
    AmplitudeSource,
    Ansatz,
    AnsatzName,
    Molecule,
    OrbitalBasis,
    SpinLattice,
    SpinOrder,
)
from qshard.chemistry.axial import (
    is_moved_by_a_penalty,
    require_harmless_penalty,
    wanted_momentum,
    with_any_momentum,
)
from qshard.chemistry.determinants import Determinants
from qshard.chemistry.pools import PoolName, build_pool
from qshard.chemistry.states.momenta import require_same_component
from qshard.cluster.protocol.events import RunStatus
from qshard.cluster.protocol.options import SaveState, check_schedule
from qshard.errors import InputError
from qshard.formats.determinants import DeterminantsLike
from qshard.model.adaptation import AdaptLimits
from qshard.model.problem import Problem
from qshard.model.starts import without_starts
from qshard.optimizers.scale import tolerance_scale
from qshard.optimizers.settings import OptimizerSettings
from qshard.paths import FilePath
from qshard.storage.ledger import DamagedError
from qshard.units import UNLIMITED_STEPS, counted, several_of

DEFAULT_STEPS = 200
_TOLERANCES = 1e-5, 0.0
"""Of the gradient and of the energy."""
_AVERAGED_ORBITALS_LIMITS = {"pool_gain": 4e-6}
"""They bring the mean energy within 0.1 mHa of state-averaged CASSCF's."""


class AnsatzSettings(Struct, frozen=True):
    """The choice of an ansatz, with the options that `build_ansatz` takes."""

    name: AnsatzName = "uccsd"
    layers: int | None = None
    amplitudes: AmplitudeSource = "mp2"
    """Where the parameters start."""
    threshold: float = 0.0
    """Screens out weak excitations."""
    seed: int = 0
    spin_order: SpinOrder = "interleaved"
    pool: PoolName | None = None
    """For "adapt", as are the `AdaptLimits` below. By default it is "fermionic"."""
    max_angles: int | None = None
    pool_gradient: float | None = None
    pool_gain: float | None = None
    batch: int | None = None
    """1 appends each generator by itself, which makes the most of a tight `max_angles`.

    It is not the default, since each generator then costs a measurement of the pool and a new
    plan. Use it when few gates matter more than time (journal/adapt-insertion.md).
    """

    def build(self, molecule: Molecule | SpinLattice) -> Ansatz:
        """The ansatz with these settings for a molecule or lattice."""
        if self.name != "adapt" and (self.pool or self.limits):
            raise InputError(f"a pool and its limits are for the ansatz adapt, not {self.name}")
        choices = self.spin_order, self.layers, self.amplitudes, self.threshold, self.seed
        return chemistry.build_ansatz(self.name, molecule, *choices)

    @property
    def limits(self) -> Fields:
        """The fields of `AdaptLimits` that are set here."""
        return fields_in({name: getattr(self, name) for name in AdaptLimits.__struct_fields__})


@overload
def solve(
    molecule: Any,
    *,
    run: FilePath,
    steps: int | None = None,
    states: int | None = None,
    ansatz: AnsatzName | AnsatzSettings | Fields | None = None,
    optimizer: OptimizerChoice = None,
    penalties: Penalties | Fields | None = None,
    determinants: DeterminantsLike | None = None,
    warm_start: FilePath | None = None,
    exact: bool | None = None,
    optimize_orbitals: bool | None = None,
    save_state: SaveState | None = None,
    on_step: OnStep | None = None,
    detach: Literal[False] = False,
    **resources: Unpack[Resources],
) -> Solution: ...
@overload
def solve(
    molecule: Any, *, run: FilePath, detach: bool, **keywords: Any
) -> Solution | RunStatus: ...
def solve(  # type: ignore[misc]
    molecule: Any,
    *,
    run: FilePath,
    steps: int | None = None,
    states: int | None = None,
    ansatz: AnsatzName | AnsatzSettings | Fields | None = None,
    optimizer: OptimizerChoice = None,
    penalties: Penalties | Fields | None = None,
    determinants: DeterminantsLike | None = None,
    warm_start: FilePath | None = None,
    exact: bool | None = None,
    optimize_orbitals: bool | None = None,
    save_state: SaveState | None = None,
    on_step: OnStep | None = None,
    detach: bool = False,
    **resources: Unpack[Resources],
) -> Solution | RunStatus:
    """Build an ansatz for what `load_molecule` takes or a lattice, train it, and analyse it.

    It trains for the molecule's target, and sets the penalties that this needs unless they are
    given. The result is compared with that state's `exact` energy if asked, or by default if that
    is cheap, and otherwise with CCSD(T) where that is valid. The same call again resumes the run,
    and a setting that is not given stays as the run has stored it. A new run trains `uccsd`, or on
    a lattice `hva`, by `lbfgs` for up to 200 steps. It trains `adapt` where a penalty on Lz would
    move the energy.

    With several `states`, one circuit (`adapt` by default) is trained for the mean energy of the
    target's lowest, and the solution has their `energies` and transition dipoles.

    `determinants`, as `start_from` takes them, are a multireference start. The heaviest is then the
    ansatz's reference, and cluster amplitudes start at zero.

    With `optimize_orbitals`, all orbitals relax in each step, as in CASSCF. The solution is then
    judged in its final orbitals, and has a nuclear gradient. That is off by default, since it
    changes the Hamiltonian, and a step takes about twice as long, or more if it is short. Use it
    for forces, or when Hartree-Fock's orbitals suit the active space poorly
    (journal/optimised-orbitals.md).

    With `detach` it returns the run's status as soon as a standing cluster has started or queued
    the run. The same call without it then waits for the end, and gives the solution.
    """
    check_schedule(steps, save_state)
    with started(resources, detach) as (connection, options):
        client, loaded = connection.client, load_system(molecule)
        ref, entry = client.look_up(run_name(run))
        try:
            earlier, damage = client.problem(ref) if entry else None, None
        except DamagedError as error:
            earlier, damage = None, error
        loaded, may_round = in_orbitals_of(earlier, loaded), is_unseen(loaded)
        stored = ChemistryNotes.of(earlier) if earlier else ChemistryNotes()
        relaxes = stored.optimizes_orbitals if optimize_orbitals is None else optimize_orbitals
        defaults: Fields = {"name": usual_ansatz(loaded), "spin_order": stored.spin_order}
        count = state_count(run, states, stored if earlier else None, determinants is not None)
        defaults = {**defaults, "name": "adapt"} if count > 1 else defaults
        choice = chosen_ansatz(ansatz, {**defaults, **stored.ansatz}, determinants is not None)
        first, system = start_of_system(determinants, loaded, choice.name, choice.spin_order)
        if stored.determinants and not first:
            system = _with_stored_start(system, stored.determinants, stored)
        if earlier and warm_start and stored.warm_start_source:
            require_same_source(connection, run, stored.warm_start_source, warm_start)
        question = resolve(system, count, has_run=bool(entry))
        all_orbitals, places = None, dict[str, str]()
        if relaxes:
            question, all_orbitals, places = first_orbitals(question, earlier)
        system = question.system
        others = relaxation_differences(earlier, all_orbitals) if earlier else []
        may_add_states = not (first or relaxes or penalties)
        if may_add_states and not earlier and _needs_lower_states(system):
            choice = chosen_ansatz(ansatz, {**defaults, "name": "adapt"}, False)
        grows = choice.name == "adapt"
        may_add_states &= grows
        if earlier:
            require_same_component(system, orbitals_of(earlier))
            aim = aim_of_run(system, stored.state, PARITIES in earlier.notes)
        elif may_add_states and (above := aim_above_other_momenta(question, choice.spin_order)):
            aim = above
            question.report_lower_state()
        elif count > 1:
            aim = aim_at_several(question, choice.name, choice.spin_order)
            question.report_lower_state()
        else:
            aim = aim_at(question, grows, choice.spin_order)
        if all_orbitals:
            aim, all_orbitals = with_common_symmetry(question, aim, all_orbitals, earlier)
        usual_weights = stored.penalties if earlier else aim.penalties
        is_same = earlier is None or has_target(earlier, system)
        if not is_same:  # The run will be refused.
            usual_weights = replace(usual_weights, lz=0.0)
        weights = _weights(penalties, usual_weights)
        if weights.lz and not (earlier or _weights(penalties, Penalties()).lz):
            assert isinstance(system, Molecule)
            require_harmless_penalty(system)
        asked, loaded = _asked_of(loaded, aim.state is not None, stored), aim.system
        reference = _reference_of(loaded, aim.state, weights)
        built = choice.build(loaded)
        if earlier and isinstance(loaded, Molecule) and wanted_momentum(loaded) is not None:
            own = without_starts(earlier.circuit, earlier.starts).parameters
            if own != built.circuit.parameters:  # Up to 0.4.0, Lz joined no symmetries.
                built = choice.build(with_any_momentum(loaded))
        built = built if first else aim.start or built
        circuit = first.before(built.circuit) if first else built.circuit
        sizes = (
            (circuit.qubits, "qubit"),
            (len(circuit.gates), "gate"),
            (len(built.params), "parameter"),
        )
        log.info("Ansatz %s: %s", choice.name, ", ".join(counted(*each) for each in sizes))
        problem = load_problem(circuit, loaded, choice.spin_order, weights)
        assert problem.hamiltonian
        scale = tolerance_scale(problem.hamiltonian)
        tolerances = (scale * usual for usual in (RELAXING_TOLERANCES if relaxes else _TOLERANCES))
        optimizer = optimizer_for(
            optimizer, entry.spec.optimizer if entry else None, "lbfgs", *tolerances
        )
        origin = Path(warm_start).name if warm_start else stored.warm_start
        notes = ChemistryNotes.of(problem)
        given = to_builtins(replace(notes, axial=None))  # New fields change a struct's bytes.
        recipes = [x for each in asked for x in _recipes(choice, optimizer, given, each, origin)]
        notes = replace(notes, recipe=recipes[0], state=aim.state, determinants=first)
        basis = loaded.orbital_basis if isinstance(loaded, Molecule) else None
        default_steps = UNLIMITED_STEPS if grows else DEFAULT_STEPS
        if earlier:
            if not (is_same and stored.recipe in recipes):
                others.append("another molecule, state, ansatz or optimizer")
            problem = with_orbitals(replace(problem, notes=notes.stored()), basis)
            require_same(run, earlier, problem, others, may_round)
            notes = stored.with_remarks(client.surviving_history(ref).events)
            total = steps or (None if entry and entry.activity.total_steps else default_steps)
            events = client.resume(ref, total, save_state, options)
        else:
            warm = None if warm_start is None else EarlierResult.read(connection, warm_start)
            notes = replace(
                notes,
                reference_energy=reference,
                is_judged_as_asked=True,
                ansatz=asdict(choice),
                warm_start=origin,
                warm_start_source=warm.source if warm else None,
                optimizes_orbitals=bool(relaxes),
            )
            start = built.params
            as_trained = partial(with_starts, starts=aim.state.starts if aim.state else None)
            if warm and grows:
                ways = partial(aim.ways_on_from, spin_order=choice.spin_order)
                problem, start = continued_circuit(
                    connection, options, warm, problem, start, ways, first, as_trained
                )
            elif warm:
                require_same_order(warm, problem)
                starts = warm_starts(warm, problem, start)
                starts = [as_trained(problem, each)[1] for each in starts]
                problem, start = as_trained(problem, start)
                start = lowest_start(connection, options, problem, starts, cold=start)
            else:
                problem, start = as_trained(problem, start)
            if grows:
                usual = "fermionic" if isinstance(loaded, Molecule) else "qubit-excitation"
                is_paired = not (aim.start or first)
                pool = build_pool(choice.pool or usual, aim.for_pool, choice.spin_order, is_paired)
                log.info("The pool has %s.", counted(len(pool.parameters), "generator"))
                if pool.parameters:  # Otherwise the reference is exact.
                    ceiling = None if choice.limits else aim.ceiling
                    limits = _AVERAGED_ORBITALS_LIMITS if relaxes and count > 1 else {}
                    limits = {**limits, **choice.limits}
                    problem = with_pool(problem, pool, limits, optimizer, ceiling=ceiling)
            total = steps or default_steps
            problem = replace(problem, notes=notes.stored())
            if all_orbitals:  # Their integrals are large, so they are let go.
                problem, all_orbitals = with_relaxation(problem, loaded, all_orbitals), None
            bare, problem = problem, with_target(with_orbitals(problem, basis), system)
            problem = with_request(plain := replace(problem, notes=problem.notes | places), system)
            if entry and damage:
                candidates = [problem, plain, *_as_releases_made_it(bare, basis, recipes)]
                candidates += map(_without_saddle, (problem, plain))
                problem = _with_stored_bytes(run, entry.spec.problem, candidates, damage)
                notes = ChemistryNotes.of(problem)
                start, total = (
                    entry.spec.initial_params,
                    steps or entry.activity.total_steps or total,
                )
            if damage:
                notes = notes.with_remarks(client.surviving_history(ref).events)
            goal, labels = (total, save_state), order_label(problem)
            events = client.train(ref, problem, start, optimizer, *goal, options, labels=labels)
        if detach:
            return detach_from(connection, events)
        outcome, has_starts = None, bool(aim.state and aim.state.starts)
        if relaxes or has_starts:  # The yardstick needs the final orbitals.
            outcome = follow(connection, events, on_step)
            question = in_final_orbitals(question, client.result(client.snapshot(events.run))[0])
        saddle = saddle_doubt(earlier or problem)
        if relaxes or codec.encode(basis) == codec.encode(orbitals_of(earlier or problem)):
            basis = None  # The run's own orbitals serve.
        resources["cluster"] = connection
        resources["storage"] = resources["layout"] = None  # A resuming call may leave them out.
        if has_starts:
            end = client.snapshot(events.run)
            found = solution_of_several(connection, end, question, basis, exact, resources)
            return (judged_in_orbitals(found, end, saddle, resources) if relaxes else found)._at(
                end
            )
        on_ranks = ExactYardstick(connection, options, exact)
        with closing(
            PendingYardstick(client, events.run, notes, question, exact, on_ranks)
        ) as pending:
            outcome = outcome or follow(connection, events, on_step)
            (analysis,) = analyses_of(events.run, question, notes, resources, basis)
            notes = pending.result(end := client.snapshot(events.run), analysis.variance)
        energies = None if notes.exact_energy is None else [notes.exact_energy]
        solution = solution_from(question, notes, outcome, [analysis], energies)
        solution = replace(solution, run=end.name)
        solution = judged_in_orbitals(solution, end, saddle, resources) if relaxes else solution
        return (as_one_of_several(solution) if states else solution)._at(end)


def _as_releases_made_it(
    problem: Problem, basis: OrbitalBasis | None, recipes: list[str]
) -> Iterator[Problem]:
    """Yield the problem with the notes of earlier releases, which have fewer fields."""
    yield with_orbitals(problem, basis)
    yield problem
    notes = ChemistryNotes.of(problem)
    state = notes.state and replace(notes.state, group=None)
    older = replace(notes, is_judged_as_asked=False, warm_start_source=None, state=state)
    for recipe in recipes:
        yield replace(problem, notes=replace(older, recipe=recipe).stored())


def _without_saddle(problem: Problem) -> Problem:
    """Leave out the note that releases up to 0.5.0 did not write."""
    return replace(problem, notes={k: x for k, x in problem.notes.items() if k != ORBITAL_SADDLE})


def _with_stored_bytes(
    run: FilePath, stored_hash: str, candidates: Iterable[Problem], damage: DamagedError
) -> Problem:
    """Return the candidate that has the hash of the run's damaged problem."""
    for problem in candidates:
        if codec.content_hash(codec.encode(problem)) == stored_hash:
            return problem
    raise DamagedError(
        f"the problem of the run {run} cannot be read, and this command makes another. Give every "
        f"option, the release and the kind of machine that the run began with. The cause: {damage}"
    )


def usual_ansatz(system: Molecule | SpinLattice) -> AnsatzName:
    return "hva" if isinstance(system, SpinLattice) or system.on_sites else "uccsd"


def _needs_lower_states(system: Molecule | SpinLattice) -> bool:
    """Tell whether only orthogonality to those of another Lz gives the wanted eigenstate."""
    return isinstance(system, Molecule) and is_moved_by_a_penalty(system)


def _weights(given: Penalties | Fields | None, usual: Penalties) -> Penalties:
    """A weight that a `Penalties` object leaves out stays as usual, and one of 0 turns that off."""
    if isinstance(given, Penalties):
        given = {name: x for name, x in given.stated.items() if x or getattr(usual, name)}
    return completed(Penalties, given, asdict(usual))


def _asked_of(
    system: Molecule | SpinLattice, has_state: bool, stored: ChemistryNotes
) -> list[object]:
    """What a run's recipe has of the state that was asked for, and what older recipes may have.

    The oldest have the reference. Later ones have it for a lattice, k-points or a `Mole`,
    unasked, and they have the irrep of PySCF's constant ISYM, but not one that a multiplicity
    dropped.
    """
    if isinstance(system, SpinLattice):
        return [None]
    if not has_state:
        return [chemistry.reference_occupation(system)]
    irrep, group = system.target.irrep, system.point_group
    if system.target.keeps_reference:
        return [(system.occupied, irrep)]
    older: list[object] = [(system.occupied, irrep)]
    if irrep is None and group and group.name == "ORBSYM":
        older.append((None, 0))
    elif irrep is not None and system.target.multiplicity:
        older.append((None, None))  # `has_target` checks that the run found this irrep.
    return [(None, irrep), *older * (not stored.is_judged_as_asked)]


def _reference_of(
    system: Molecule | SpinLattice, state: ChosenState | None, weights: Penalties
) -> float:
    if isinstance(system, SpinLattice):
        return system.reference_energy
    show_reference(system)
    if state:
        held = f", held by a spin penalty of {weights.spin_squared:g}" * bool(weights.spin_squared)
        count = ChemistryNotes(state=state).state_count
        name = several_of(state.name, count) if count > 1 else state.name
        log.info("Target: the lowest %s%s", name, held)
    return chemistry.reference_energy(system)


def _recipes(choice: AnsatzSettings, optimizer: OptimizerSettings, *rest: object) -> list[str]:
    """The hash of a run's choices, with 1 read as 1.0, and then as release 0.1.0 took them."""
    fields = (
        (codec.fields_to_hash(a, first_released=6), codec.fields_to_hash(b, first_released=14))
        for a, b in ((with_floats(choice), with_floats(optimizer)), (choice, optimizer))
    )
    return [codec.content_hash(codec.encode((*each, *rest))) for each in fields]


def chosen_ansatz(
    given: AnsatzSettings | Fields | str | None, defaults: Fields, has_determinants: bool
) -> AnsatzSettings:
    """MP2 would add once more the correlation that a start of determinants has.

    LUCJ starts from MP2 all the same, since its gradient can be zero at zero.
    """
    choice = completed(AnsatzSettings, given, defaults)
    if has_determinants and choice.name != "lucj":
        return completed(AnsatzSettings, given, {"amplitudes": "zero", **defaults})
    return choice


def _with_stored_start(
    system: Molecule | SpinLattice, start: Determinants, stored: ChemistryNotes
) -> Molecule | SpinLattice:
    """Let the stored start choose the symmetry, as it did when it was given.

    For another molecule the run is refused.
    """
    if isinstance(system, SpinLattice) or system.spinors:
        return system
    if (system.orbitals, system.electrons) != (stored.orbitals, stored.electrons):
        return system
    molecule = system.with_occupation(*start.occupation(system.orbitals, stored.spin_order))
    return molecule if molecule.target.irrep == system.target.irrep else system
