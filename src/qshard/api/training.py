"""Training runs. Each step is committed to the run's ledger before it is reported."""

from typing import Unpack

import numpy as np

from qshard.api.connection import Connection, FilePath, Resources, log, run_name, started
from qshard.api.inputs import (
    CircuitLike,
    OperatorLike,
    ParamsLike,
    load_params,
    load_problem,
    read_operator,
    show_reference,
)
from qshard.api.notes import Penalties
from qshard.api.runs import OnStep, follow, status
from qshard.api.units import counted
from qshard.arrays import Floats
from qshard.chemistry import Molecule, SpinOrder
from qshard.cluster.events import RunStatus
from qshard.cluster.options import SaveState, check_schedule
from qshard.errors import InputError
from qshard.model.circuit import Circuit
from qshard.optimizers.settings import Method, OptimizerSettings


def train(
    circuit: CircuitLike,
    hamiltonian: OperatorLike,
    params: ParamsLike = None,
    *,
    run: FilePath,
    steps: int,
    optimizer: Method | OptimizerSettings = "adam",
    save_state: SaveState | None = None,
    spin_order: SpinOrder = "interleaved",
    penalties: Penalties | None = None,
    warm_start: FilePath | None = None,
    on_step: OnStep | None = None,
    **resources: Unpack[Resources],
) -> RunStatus:
    """Train until the run has `steps` steps or converges. The same call again resumes it.

    Parameters that the run `warm_start` also has, by name, start from its result.
    """
    check_schedule(steps, save_state)
    settings = OptimizerSettings(optimizer) if isinstance(optimizer, str) else optimizer
    with started(resources) as (connection, options):
        content = read_operator(hamiltonian)
        problem = load_problem(circuit, content, spin_order, penalties)
        if isinstance(content, Molecule):
            show_reference(content)
        if params is None and warm_start is not None:
            params = [0.0] * len(problem.circuit.parameters)
        start = warmed(
            connection, warm_start, problem.circuit, load_params(params, problem.circuit)
        )
        events = connection.client.train(
            run_name(run), problem, start, settings, steps, save_state, options
        )
        follow(events, on_step)
        return status(run, cluster=connection)


def resume(
    run: FilePath,
    *,
    steps: int | None = None,
    replan: bool = False,
    save_state: SaveState | None = None,
    on_step: OnStep | None = None,
    **resources: Unpack[Resources],
) -> RunStatus:
    """Go on from the last committed step, to a total of `steps` if that is given."""
    check_schedule(steps, save_state)
    with started(resources) as (connection, options):
        follow(connection.client.resume(run_name(run), steps, save_state, options, replan), on_step)
        return status(run, cluster=connection)


def warmed(connection: Connection, run: FilePath | None, circuit: Circuit, start: Floats) -> Floats:
    """`start`, with `run`'s result for each parameter of the same name."""
    if run is None:
        return start
    names = connection.client.problem(run_name(run)).circuit.parameters
    trained = dict(zip(names, status(run, cluster=connection).params.tolist(), strict=True))
    shared = len(trained.keys() & circuit.parameters)
    if not shared:
        raise InputError(f"no parameter of the run {run} has the name of one of this circuit's")
    log.info("%d of %s start from %s", shared, counted(len(start), "parameter"), run)
    return np.array([*map(trained.get, circuit.parameters, start.tolist())], np.float64)
