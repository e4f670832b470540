"""`train` and `resume`."""

import shlex
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

from typer import Option

import qshard
from qshard.cli.losses import LossOptions, StartOption, start_named
from qshard.cli.options import (
    STEPS,
    CircuitFile,
    Detach,
    DeterminantsFile,
    HamiltonianFile,
    Json,
    OptimizerOption,
    ParamsFile,
    PenaltyOptions,
    ResourceOptions,
    RunArgument,
    RunOption,
    RunSpinOrder,
    SaveStateOption,
    TuningOptions,
    WarmStart,
    save_state_of,
)
from qshard.cli.output import Interrupted, print_json, say
from qshard.cli.progress import StepDisplay, show_outcome

if TYPE_CHECKING:
    from qshard.cluster.protocol.events import RunStatus


def train(
    circuit: CircuitFile,
    hamiltonian: HamiltonianFile,
    *,
    run: RunOption,
    steps: Annotated[int, STEPS],
    params: ParamsFile = None,
    determinants: DeterminantsFile = None,
    start: StartOption = None,
    warm_start: WarmStart = None,
    save_state: SaveStateOption = None,
    spin_order: RunSpinOrder = None,
    detach: Detach = False,
    json: Json = False,
    optimizer: OptimizerOption = None,
    tuning: TuningOptions,
    loss: LossOptions,
    penalties: PenaltyOptions,
    resources: ResourceOptions,
) -> None:
    """Minimise the energy. Every step is saved, and the same command again resumes."""
    with following(run, steps, resources.cluster, json) as display:
        outcome = qshard.train(
            circuit,
            loss.of(hamiltonian),
            params,
            run=run,
            steps=steps,
            optimizer=tuning.fields(optimizer),
            save_state=save_state_of(save_state),
            spin_order=spin_order,
            penalties=penalties.weights,
            determinants=determinants,
            start=start_named(start),
            warm_start=warm_start,
            on_step=display,
            detach=detach,
            **resources.keywords,
        )
    if detach:
        show_detached(outcome, run, resources.cluster, json)
    else:
        show_outcome(outcome, json)


def resume(
    run: RunArgument,
    *,
    steps: Annotated[int | None, STEPS] = None,
    replan: Annotated[
        bool, Option("--replan", help="Plan anew. Last bits then differ, and a search starts over.")
    ] = False,
    from_audit: Annotated[
        bool, Option("--from-audit", help="Compute the steps since the last audit again.")
    ] = False,
    save_state: SaveStateOption = None,
    detach: Detach = False,
    json: Json = False,
    resources: ResourceOptions,
) -> None:
    """Go on from a run's last saved step, or extend it."""
    from qshard.cluster.client.trouble import as_part_of_work

    with as_part_of_work():
        total = steps or qshard.status(run, cluster=resources.cluster).steps
    with following(run, total, resources.cluster, json) as display:
        outcome = qshard.resume(
            run,
            steps=steps,
            replan=replan,
            from_audit=from_audit,
            save_state=save_state_of(save_state),
            on_step=display,
            detach=detach,
            **resources.keywords,
        )
    if detach:
        show_detached(outcome, run, resources.cluster, json)
    else:
        show_outcome(outcome, json)


def show_detached(status: "RunStatus", run: str, cluster: Path | None, as_json: bool) -> None:
    if as_json:
        print_json(status)
    say(f"{run} is {status.state}. To follow it: qshard status --watch {_locator(run, cluster)}")


@contextmanager
def following(run: str, steps: int, cluster: Path | None, as_json: bool) -> Iterator[StepDisplay]:
    """Shows a run's steps, and on an interruption says how to get back to it."""
    try:
        with StepDisplay(steps, as_json) as display:
            yield display
    except Interrupted as interruption:
        if cluster is None:
            interruption.add_note("Saved steps are kept, and the same command goes on from them.")
        else:
            interruption.add_note(
                f"The cluster goes on with the run. To end it: qshard stop {_locator(run, cluster)}"
            )
        raise


def _locator(run: str, cluster: Path | None) -> str:
    return shlex.join([run, "--cluster", str(cluster)])
