"""Spectra and Green's functions of any state, by Lanczos's method, as durable runs."""

from collections.abc import Callable, Mapping, Sequence
from contextlib import nullcontext
from typing import Any, Literal, Unpack, cast

import numpy as np
from msgspec.structs import replace
from numpy.typing import ArrayLike

from qshard import codec
from qshard.api.connection import Connection, Resources, run_name, started
from qshard.api.inputs import OperatorLike, check_named_qubits
from qshard.api.losses import span_of_stored
from qshard.api.meaning import meaning_of, sites_of, with_meaning_of
from qshard.api.named_states import StateLike, load_states, problem_on
from qshard.api.notes import ChemistryNotes
from qshard.api.orbitals import dipole_operators, orbitals_of
from qshard.api.response_problem import Asked, Requested, ladder_questions, routed
from qshard.api.response_results import GreensFunction, Spectrum, result_of
from qshard.api.run_states import StateSource
from qshard.api.runs import OnStep, detach_from, follow_to_end, temporary_run
from qshard.api.spin_order import order_label, order_of_states
from qshard.api.stored_terms import in_stored_terms
from qshard.arrays import Floats
from qshard.chemistry import Molecule, SpinOrder, qubit_map
from qshard.chemistry.foreign import is_fermionic
from qshard.cluster.protocol.options import Options, SaveState, check_schedule, whole_number
from qshard.compiler.response_routes import Perturbation
from qshard.errors import InputError, QshardError
from qshard.model.numbers import flag
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.paths import FilePath
from qshard.procedures.response import KIND, MOST_APPLICATIONS
from qshard.procedures.response_records import ResponseRecord, ResponseSettings
from qshard.rank.loss_terms import TargetState
from qshard.rank.queries import Expectations, Values
from qshard.storage.manifest import TEMPORARY, RunEntry

_STEPS = 300
_ROUNDED_PHASE = 1e-14


class SpectrumOptions(Resources, total=False):
    """What every call for spectra takes, besides where it runs."""

    hamiltonian: OperatorLike | None
    """By default that of the state's run, without penalties."""
    steps: int | None
    """The applications of H to each image, by default the run's or 300. More extend a run."""
    run: FilePath | None
    """A directory, or with `cluster` a name. Without one, nothing is kept."""
    spin_order: SpinOrder | None
    save_state: SaveState | None
    """"never" keeps no recurrence's vectors. More `steps` then repeat the earlier ones."""
    on_step: OnStep | None
    detach: bool


def spectrum(
    state: StateLike,
    operator: OperatorLike | Mapping[str, OperatorLike],
    *,
    imaginary_part: OperatorLike | None = None,
    **options: Unpack[SpectrumOptions],
) -> Spectrum:
    """Compute <state| A^dagger (z - H + E)^-1 A |state>. The same call again resumes the run.

    Args:
        state: A run, one of its states, or a circuit with its parameters. E is its energy.
        operator: A, which may lead to another sector or irrep, or several by name.
        imaginary_part: For an A that is not Hermitian: i times this is added to the operator.
        **options: The Hamiltonian, the steps, the run and where it runs.
    """
    named: Mapping[str, Any] = {"operator": operator}
    if isinstance(operator, Mapping) and not is_fermionic(operator):
        named = operator
    if not (named and all(isinstance(name, str) for name in named)):
        raise InputError("give an operator, or a dictionary from names to operators")
    if imaginary_part is not None and len(named) > 1:
        raise InputError("an imaginary part belongs to one operator, and not to several")

    def ask(problem: Problem, _: StateSource) -> Requested:
        loaded = problem.observables
        imaginary = None if imaginary_part is None else loaded[-1]
        return Requested(
            [Asked(name, Perturbation(loaded[k], imaginary)) for k, name in enumerate(named)]
        )

    given = [*named.values(), *([] if imaginary_part is None else [imaginary_part])]
    return cast(Spectrum, respond(state, given, ask, options))


def greens_function(
    state: StateLike,
    orbitals: Sequence[int] | None = None,
    *,
    spin: Literal["up", "down"] = "up",
    columns: Sequence[int] | None = None,
    diagonal: bool = False,
    **options: Unpack[SpectrumOptions],
) -> GreensFunction:
    """Compute the one-particle Green's function. The same call again resumes the run.

    Args:
        state: A run, one of its states, or a circuit with its parameters.
        orbitals: Those of its rows, counted from 0. By default all.
        spin: Of the electron that is added or removed.
        columns: Some of the orbitals, by default all. Each takes two recurrences.
        diagonal: Compute only G_pp, which saves a vector of memory for each orbital.
        **options: The Hamiltonian, the steps, the run and where it runs.
    """

    def ask(problem: Problem, source: StateSource) -> Requested:
        if meaning_of(problem).kind == "spins":
            raise InputError(
                "a lattice of spins has no electrons. Use structure_factor or spectrum"
            )
        order = _order(problem, source, options)
        chosen = orbitals, columns, spin, flag(diagonal, "diagonal")
        return ladder_questions(_modes(problem, order), order, *chosen)

    return cast(GreensFunction, respond(state, [], ask, options))


def structure_factor(
    state: StateLike,
    momenta: ArrayLike,
    *,
    positions: ArrayLike | None = None,
    **options: Unpack[SpectrumOptions],
) -> Spectrum:
    """Compute the spectrum of Sz(q), which is the sum of exp(i q r) Sz(r) / sqrt(sites).

    Args:
        state: A run, one of its states, or a circuit with its parameters. If a molecule or
            `spin_order` says that it has electrons, a site is an orbital, and else a qubit.
        momenta: The q, each a number or a vector. The result's `parts` are "0", "1" and so on.
        positions: The r of each site, likewise. By default a chain with the spacing 1.
        **options: The Hamiltonian, the steps, the run and where it runs.
    """

    def ask(problem: Problem, source: StateSource) -> Requested:
        qubits = problem.circuit.qubits
        spins = [[(0.5, f"Z{qubit}")] for qubit in range(qubits)]
        if meaning_of(problem).kind == "electrons":
            order = _order(problem, source, options)
            pairs = qubit_map(_modes(problem, order) // 2, order).T.tolist()
            spins = [[(-0.25, f"Z{up}"), (0.25, f"Z{down}")] for up, down in pairs]
        asked = []
        for number, phases in enumerate(_phases(momenta, positions, len(spins))):
            real, imaginary = (
                PauliSum.from_terms(
                    (weight * size / np.sqrt(len(spins)), string)
                    for size, terms in zip(wave, spins, strict=True)
                    for weight, string in terms
                    if abs(size) > _ROUNDED_PHASE * (1 + abs(phases).max())
                )
                for wave in (np.cos(phases), np.sin(phases))
            )
            asked.append(
                Asked(str(number), Perturbation(real, imaginary if len(imaginary.x) else None))
            )
        return Requested(asked)

    return cast(Spectrum, respond(state, [], ask, options))


def absorption(state: StateLike, **options: Unpack[SpectrumOptions]) -> Spectrum:
    """Compute the spectrum of a molecule's dipole, whose `parts` are "x", "y" and "z".

    The dipole is taken less its mean, so the weights are the squares of transition dipoles.
    """

    def ask(problem: Problem, source: StateSource) -> Requested:
        given = options.get("hamiltonian")
        basis = given.orbital_basis if isinstance(given, Molecule) else orbitals_of(source.problem)
        notes = ChemistryNotes.of(problem if isinstance(given, Molecule) else source.problem)
        if not (dipole := dipole_operators(basis, replace(notes, orbitals=sites_of(problem)))):
            raise InputError(
                "absorption needs the dipole, which a geometry or a PySCF object has, and an "
                "FCIDUMP lacks. Give its operators to spectrum"
            )
        named = zip("xyz", dipole, strict=True)
        return Requested([Asked(name, Perturbation(each)) for name, each in named], is_centred=True)

    return cast(Spectrum, respond(state, [], ask, options))


def _order(problem: Problem, source: StateSource, options: SpectrumOptions) -> SpinOrder:
    if order := ChemistryNotes.order_of(problem):
        return order
    measured = source._replace(problem=with_meaning_of(problem, source))
    return order_of_states([measured], options.get("spin_order"))


def _modes(problem: Problem, order: SpinOrder) -> int:
    """Count the qubits that are spin orbitals.

    If the state does not say, a narrower Hamiltonian does only where the blocked order needs that.
    """
    sites = meaning_of(problem).sites if order == "blocked" else problem.circuit.meaning.sites
    return 2 * sites or problem.circuit.qubits


def _phases(momenta: ArrayLike, positions: ArrayLike | None, sites: int) -> Floats:
    """Multiply each momentum by each site's position."""
    try:
        places = np.arange(float(sites)) if positions is None else np.array(positions, float)
        places, waves = places.reshape(len(places), -1), np.array(momenta, float)
        waves = waves[..., None] if places.shape[1] == 1 and waves.ndim < 2 else waves
        found = (np.atleast_2d(waves)[:, None] * places).sum(axis=2)
        if waves.shape[-1] == places.shape[1] and found.shape[1:] == (sites,) and found.size:
            return np.array(np.asarray_chkfinite(found))
    except (TypeError, ValueError):
        pass
    raise InputError(
        f"give one or more finite momenta, and the positions of the {sites} sites. Both are "
        "numbers, or vectors of one length"
    )


def respond(
    state: StateLike,
    operators: list[OperatorLike],
    ask: Callable[[Problem, StateSource], Requested],
    given: SpectrumOptions,
) -> Spectrum | GreensFunction:
    """Start, resume or extend a run. `ask` is given the problem, with the loaded operators."""
    own = SpectrumOptions.__annotations__.keys() - Resources.__annotations__.keys()
    resources = cast(Resources, {name: value for name, value in given.items() if name not in own})
    run, detach, hamiltonian = (
        given.get("run"),
        given.get("detach", False),
        given.get("hamiltonian"),
    )
    asked = given.get("steps")
    steps = _STEPS if asked is None else whole_number("steps", asked, 1, MOST_APPLICATIONS)
    check_schedule(None, given.get("save_state"))
    if detach and run is None:
        raise InputError("a spectrum that is detached needs a run")
    with started(resources, detach) as (connection, options):
        client = connection.client
        (source,) = load_states(connection, replace(options, storage=None, layout=None), state)
        check_named_qubits(state, hamiltonian, *operators)
        problem = problem_on(source, hamiltonian, operators, given.get("spin_order"))
        questions, problem = ask(problem, source), replace(problem, observables=())
        start = TargetState(np.array(source.params), None, source.stored)
        with temporary_run(connection, KIND) if run is None else nullcontext(run_name(run)) as name:
            ref, entry = client.look_up(name)
            problem = in_stored_terms(connection, ref, entry, problem)
            question = codec.content_hash(codec.encode((problem, start.key, questions)))
            if entry and entry.spec.kind == KIND:
                measured = codec.decode(entry.spec.settings, ResponseSettings)
                settings = codec.encode(replace(measured, state=start, question=question))
                problem = client.problem(ref)
                if asked is None and entry.activity.total_steps:
                    steps = measured.applications_in(entry.activity.total_steps)
            else:
                problem, settings = _new_run(
                    connection, options, source, problem, questions, question, steps
                )
            saving = "never" if run is None else given.get("save_state")
            events = client.train(
                ref, problem, start.params, None, steps, saving, options, KIND, settings,
                labels=order_label(problem) | ({TEMPORARY: 1} if run is None else {}),
            )  # fmt: skip
            if detach:
                detach_from(connection, events)
            else:
                follow_to_end(connection, events, given.get("on_step"))
                _require_steps(client.snapshot(events.run).entry, steps)
            found = result_of(connection, client.snapshot(events.run), steps)
        return found if run is not None else replace(found, run=None)


def _new_run(
    connection: Connection,
    options: Options,
    source: StateSource,
    problem: Problem,
    questions: Requested,
    question: str,
    steps: int,
) -> tuple[Problem, bytes]:
    """Measure the state's energy, and choose each image's storage."""
    assert problem.hamiltonian is not None
    centred = [each.probe.real for each in questions.asked if questions.is_centred]
    space = source.problem.space and replace(source.problem.space, vectors=1)
    measuring = Problem(problem.circuit, observables=(*centred, problem.hamiltonian), space=space)
    session = connection.session(measuring, replace(options, storage=None), source.shape)
    (means,) = session.request(source.request(Expectations())).outcome.answers
    assert isinstance(means, Values)
    *centres, energy = means.values.tolist()
    span = span_of_stored(source) if source.stored else None
    storage = options.storage or "auto"
    problem, starts, stride = routed(problem, span, questions.less(centres), storage)
    settings = ResponseSettings(
        state=TargetState(np.array(source.params), None, source.stored),
        energy=energy,
        question=question,
        starts=starts,
        stride=min(stride, steps),
        orbitals=questions.orbitals,
        columns=questions.columns,
    )
    return problem, codec.encode(settings)


def _require_steps(entry: RunEntry, steps: int) -> None:
    record, settings = ResponseRecord.of(entry), codec.decode(entry.spec.settings, ResponseSettings)
    if not all(record.has_reached(number, steps) for number in settings.recurrences):
        raise QshardError(
            f"the run ended short of the {steps} steps asked for, since another command lowered "
            "them. The same command goes on with it"
        )
