"""From a description of a molecule to its integrals, a circuit, and a trained state."""

import os
import shlex
from contextlib import closing
from pathlib import Path
from typing import Any, Unpack

import numpy as np
from msgspec import Struct
from msgspec.structs import asdict, replace

from qshard import chemistry, codec
from qshard.api.analysis import Analysis, analyze
from qshard.api.choices import (
    Fields,
    OptimizerChoice,
    completed,
    fields_in,
    optimizer_for,
    with_floats,
)
from qshard.api.connection import Resources, log, run_name, started
from qshard.api.inputs import load_problem, show_reference
from qshard.api.notes import ChemistryNotes, Penalties
from qshard.api.pools import with_pool
from qshard.api.runs import OnStep, follow
from qshard.api.solution import Solution, solution_from
from qshard.api.sources import load_system
from qshard.api.warm_start import continued_circuit, lowest_start, warm_starts
from qshard.api.yardsticks import PendingYardstick
from qshard.chemistry import AmplitudeSource, Ansatz, AnsatzName, Molecule, SpinLattice, SpinOrder
from qshard.chemistry.molecule import Occupation
from qshard.chemistry.pools import PoolName, build_pool
from qshard.chemistry.yardsticks import require_exact_in_reach
from qshard.cluster.protocol.calls import RunRef
from qshard.cluster.protocol.options import SaveState, check_schedule
from qshard.errors import InputError, RefusedError
from qshard.model.adaptation import AdaptLimits
from qshard.model.problem import Problem
from qshard.optimizers.settings import OptimizerSettings
from qshard.paths import FilePath
from qshard.units import UNLIMITED_STEPS, counted

DEFAULT_STEPS = 200
_GRADIENT_TOLERANCE = 1e-5
_INTEGRAL_NOISE = 1e-7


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


def solve(
    molecule: Any,
    *,
    run: FilePath,
    steps: int | None = None,
    ansatz: AnsatzName | AnsatzSettings | Fields | None = None,
    optimizer: OptimizerChoice = None,
    penalties: Penalties | Fields | None = None,
    warm_start: FilePath | None = None,
    exact: bool | None = None,
    save_state: SaveState | None = None,
    on_step: OnStep | None = None,
    **resources: Unpack[Resources],
) -> Solution:
    """Build an ansatz for what `load_molecule` takes or a lattice, train it, and analyse it.

    The result is compared with the `exact` energy if asked, or by default if that is cheap, and
    otherwise with CCSD(T). The same call again resumes the run, and a setting that is not given
    stays as the run has stored it. A new run trains `uccsd`, or on a lattice `hva`, by `lbfgs` for
    up to 200 steps.
    """
    check_schedule(steps, save_state)
    with started(resources) as (connection, options):
        client, loaded = connection.client, load_system(molecule)
        if exact:
            require_exact_in_reach(loaded)
        ref, entry = client.look_up(run_name(run))
        earlier = client.problem(ref) if entry else None
        stored = ChemistryNotes.of(earlier) if earlier else ChemistryNotes()
        defaults = {"name": usual_ansatz(loaded), "spin_order": stored.spin_order}
        choice = completed(AnsatzSettings, ansatz, defaults | stored.ansatz)
        weights = completed(Penalties, penalties, asdict(stored.penalties))
        optimizer = optimizer_for(
            optimizer, entry.spec.optimizer if entry else None, "lbfgs", _GRADIENT_TOLERANCE
        )
        reference, occupation = _reference_of(loaded)
        built = choice.build(loaded)
        circuit = built.circuit
        sizes = (
            (circuit.qubits, "qubit"),
            (len(circuit.gates), "gate"),
            (len(built.params), "parameter"),
        )
        log.info("Ansatz %s: %s", choice.name, ", ".join(counted(*each) for each in sizes))
        problem = load_problem(circuit, loaded, choice.spin_order, weights)
        origin = Path(warm_start).name if warm_start else stored.warm_start
        recipes = _recipes(choice, optimizer, ChemistryNotes.of(problem), occupation, origin)
        notes = replace(ChemistryNotes.of(problem), recipe=recipes[0])
        default_steps = UNLIMITED_STEPS if choice.name == "adapt" else DEFAULT_STEPS
        if earlier:
            _require_alike(run, earlier, problem, recipes)
            notes = stored.with_remarks(client.surviving_history(ref).events)
            total = steps or (None if entry and entry.activity.total_steps else default_steps)
            events = client.resume(ref, total, save_state, options)
        else:
            notes = replace(
                notes, reference_energy=reference, ansatz=asdict(choice), warm_start=origin
            )
            start = built.params
            if warm_start is not None and choice.name == "adapt":
                problem, start = continued_circuit(connection, options, warm_start, problem)
            elif warm_start is not None:
                starts = warm_starts(connection, warm_start, problem, start)
                start = lowest_start(connection, options, problem, starts, cold=start)
            if choice.name == "adapt":
                usual = "fermionic" if isinstance(loaded, Molecule) else "qubit-excitation"
                pool = build_pool(choice.pool or usual, loaded, choice.spin_order)
                log.info("The pool has %s.", counted(len(pool.parameters), "generator"))
                if pool.parameters:  # Otherwise the reference is exact.
                    problem = with_pool(problem, pool, choice.limits, optimizer)
            problem = replace(problem, notes=notes.stored())
            events = client.train(
                ref, problem, start, optimizer, steps or default_steps, save_state, options
            )
        with closing(PendingYardstick(client, events.run, notes, loaded, exact)) as pending:
            outcome = follow(connection, events, on_step)
            resources["cluster"] = connection
            analysis = _analysis(events.run, resources)
            return solution_from(pending.result(), outcome, analysis)


def usual_ansatz(system: Molecule | SpinLattice) -> AnsatzName:
    return "hva" if isinstance(system, SpinLattice) or system.on_sites else "uccsd"


def _reference_of(system: Molecule | SpinLattice) -> tuple[float, Occupation | None]:
    if isinstance(system, SpinLattice):
        return system.reference_energy, None
    show_reference(system)
    return chemistry.reference_energy(system), chemistry.reference_occupation(system)


def _analysis(run: RunRef, resources: Resources) -> Analysis:
    """The variance needs two vectors, which a run of SPSA may have no room for."""
    try:
        return analyze(run=run, variance=True, **resources)
    except RefusedError as error:
        log.warning("warning: the variance is left out: %s", error)
        return analyze(run=run, **resources)


def _recipes(choice: AnsatzSettings, optimizer: OptimizerSettings, *rest: object) -> list[str]:
    """The hash of a run's choices, with 1 read as 1.0, and then as release 0.1.0 took them."""
    fields = (
        (codec.fields_to_hash(a, first_released=6), codec.fields_to_hash(b, first_released=14))
        for a, b in ((with_floats(choice), with_floats(optimizer)), (choice, optimizer))
    )
    return [codec.content_hash(codec.encode((*each, *rest))) for each in fields]


def _require_alike(run: FilePath, earlier: Problem, problem: Problem, recipes: list[str]) -> None:
    """PySCF's last digits vary, so the run keeps its own integrals if they are close.

    It also keeps its own circuit, which an earlier release may have built with fewer excitations.
    """
    assert problem.hamiltonian is not None
    quoted = shlex.quote(os.fspath(run))
    anew = f"start a new run from its result with --warm-start {quoted}"
    change = earlier.hamiltonian and earlier.hamiltonian - problem.hamiltonian
    if (
        ChemistryNotes.of(earlier).recipe not in recipes
        or change is None
        or np.abs(change.coefficients).max(initial=abs(change.constant)) >= _INTEGRAL_NOISE
    ):
        raise InputError(
            f"the run {run} was started with another molecule, ansatz or optimizer, or with other "
            f"orbitals by an earlier release. Go on with it as it is (qshard resume {quoted}), "
            f"or {anew}"
        )
    if not earlier.adaptation and earlier.circuit.parameters != problem.circuit.parameters:
        log.warning(
            "warning: the run goes on with its stored circuit of %s. To train this one, %s.",
            counted(len(earlier.circuit.parameters), "parameter"),
            anew,
        )
