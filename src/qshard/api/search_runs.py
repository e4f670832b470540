"""Starts the run of a search for eigenstates."""

from collections.abc import Mapping
from functools import partial

import numpy as np
from msgspec.structs import replace

from qshard import codec
from qshard.api.connection import Connection, log
from qshard.api.run_states import StateSource, order_of_results
from qshard.api.sameness import same_orbitals
from qshard.api.search_problem import System, Wanted, search_problem
from qshard.api.stored_orbitals import with_request
from qshard.api.wanted import Question
from qshard.chemistry import Molecule, SpinLattice
from qshard.cluster.client import RunEvents
from qshard.cluster.protocol.calls import RunRef
from qshard.cluster.protocol.options import Options, SaveState
from qshard.compiler.search_space import unseen_weight, with_whole_residuals
from qshard.errors import InputError
from qshard.model.search import CONJUGATE_VECTORS, LANCZOS_VECTORS
from qshard.procedures.exact import KIND, ONLY_UNASKED
from qshard.state.layout import Shape
from qshard.units import UNLIMITED_STEPS, counted

_METHODS = {LANCZOS_VECTORS: "Lanczos's method", CONJUGATE_VECTORS: "conjugate gradients"}


def start_search(
    connection: Connection,
    options: Options,
    run: RunRef,
    asked: Question | System,
    wanted: Wanted,
    warm: StateSource | None = None,
    steps: int | None = None,
    save_state: SaveState | None = None,
    like: Shape | None = None,
    notes: Mapping[str, str] = {},
) -> RunEvents:
    """Describe, plan and submit a search. Lanczos's method makes its state only when asked to."""
    if warm and warm.stored:
        raise InputError("a warm start is a trained run, and this one is itself exact")
    if warm and (order := order_of_results(warm.problem)) not in (None, wanted.spin_order):
        raise InputError(f"the warm start has {order} spins, not {wanted.spin_order}")
    wanted = wanted._replace(memory_bytes=partial(_memory_size, connection))
    system = asked.system if isinstance(asked, Question) else asked
    problem = search_problem(asked, wanted, warm.problem.circuit if warm else None)
    notes = {**problem.notes, KIND: recipe_of(system, wanted.electrons), **notes}
    problem = with_request(replace(problem, notes=notes), system)
    problem = problem if wanted.orbitals else with_whole_residuals(problem)
    if warm and not same_orbitals(warm.problem, problem):
        log.warning(
            "warning: the warm start is in other orbitals, so its early estimate may be poor."
        )
    assert problem.space
    is_lanczos = problem.space.vectors == LANCZOS_VECTORS
    log.info(
        "Seeking %s of %s by %s, in %d vectors.",
        *(counted(wanted.states, "state"), counted(problem.circuit.qubits, "qubit")),
        *(_METHODS.get(problem.space.vectors, "Davidson's method"), problem.space.vectors),
    )
    params = warm.params if warm else np.zeros(0)
    is_measured = isinstance(asked, Question) and asked.unheld_momentum
    needs_states = not is_lanczos or is_measured or wanted.orbitals or unseen_weight(problem)
    goal = steps or UNLIMITED_STEPS, save_state or ("final" if needs_states else ONLY_UNASKED)
    settings = codec.encode(wanted.states)
    return connection.client.train(run, problem, params, None, *goal, options, KIND, settings, like)


def _memory_size(connection: Connection) -> float:
    nodes = connection.client.cluster_status(settled=True).nodes
    return sum(node.memory_size_bytes for node in nodes if node.slots)


def recipe_of(system: System, electrons: tuple[int, int] | None) -> str:
    """Hash what chooses a system's states, apart from its Hamiltonian."""
    choices: object = electrons
    if isinstance(system, SpinLattice):
        choices = system.down
    elif isinstance(system, Molecule):
        target, group = system.target, system.point_group
        irrep = group.irrep_name(target.irrep) if group and target.irrep is not None else None
        occupied = system.occupied if target.keeps_reference else None
        choices = system.electrons, target.multiplicity, irrep, occupied
    return codec.content_hash(codec.encode(choices))
