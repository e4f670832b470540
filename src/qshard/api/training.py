"""Training runs. Each step is committed to the run's ledger before it is reported."""

import os
from typing import Unpack

from qshard.api.connection import FilePath, Resources, started
from qshard.api.inputs import (
    CircuitLike,
    OperatorLike,
    ParamsLike,
    SpinOrder,
    load_params,
    load_problem,
)
from qshard.api.runs import OnStep, follow, status
from qshard.cluster.events import RunStatus
from qshard.cluster.options import SaveState, check_schedule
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
    on_step: OnStep | None = None,
    **resources: Unpack[Resources],
) -> RunStatus:
    """Train until the run has `steps` steps or converges. The same call again resumes it."""
    check_schedule(steps, save_state)
    settings = OptimizerSettings(optimizer) if isinstance(optimizer, str) else optimizer
    with started(resources) as (connection, options):
        problem = load_problem(circuit, hamiltonian, spin_order)
        start = load_params(params, problem.circuit)
        events = connection.client.train(
            os.fspath(run), problem, start, settings, steps, save_state, options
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
        follow(
            connection.client.resume(os.fspath(run), steps, save_state, options, replan), on_step
        )
        return status(run, cluster=connection)
