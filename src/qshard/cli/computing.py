"""`evaluate`, `simulate` and `overlap`."""

from typing import TYPE_CHECKING, Annotated

from typer import Argument, Option

import qshard
from qshard.cli.losses import LossOptions, StartOption, start_named
from qshard.cli.options import (
    CircuitFile,
    DeterminantsFile,
    HamiltonianFile,
    Json,
    ParamsFile,
    ResourceOptions,
    RunSpinOrder,
)
from qshard.cli.output import print_json, print_table, say
from qshard.cli.states import StateOptions, print_state
from qshard.units import counted, duration, size

if TYPE_CHECKING:
    from qshard.api.evaluation import Cost


def evaluate(
    circuit: CircuitFile,
    hamiltonian: HamiltonianFile,
    *,
    params: ParamsFile = None,
    determinants: DeterminantsFile = None,
    start: StartOption = None,
    gradient: Annotated[bool, Option("--gradient", help="Also every derivative.")] = False,
    spin_order: RunSpinOrder = None,
    json: Json = False,
    loss: LossOptions,
    resources: ResourceOptions,
) -> None:
    """Compute the energy at one point."""
    found = qshard.evaluate(
        circuit,
        loss.of(hamiltonian),
        params,
        gradient=gradient,
        determinants=determinants,
        start=start_named(start),
        spin_order=spin_order,
        **resources.keywords,
    )
    if json:
        print_json(found)
        return
    slopes = [] if found.gradient is None else found.gradient.tolist()
    print_table([("energy", found.energy), *((f"gradient[{k}]", v) for k, v in enumerate(slopes))])
    if found.rounding_bound:
        say(
            f"Rounding to a grid has changed none of these by more than {found.rounding_bound:.2g}."
        )
    _say_cost(found)


def simulate(
    circuit: CircuitFile,
    *,
    params: ParamsFile = None,
    start: StartOption = None,
    state: StateOptions,
    run: Annotated[
        str | None, Option(help="Save here between stages; the same command then resumes.")
    ] = None,
    json: Json = False,
    resources: ResourceOptions,
) -> None:
    """Run a circuit, and read amplitudes, probabilities or samples of its state."""
    asked = state.keywords(usual_largest=not json)
    found = qshard.simulate(
        circuit, params, start=start_named(start), run=run, **asked, **resources.keywords
    )
    if json:
        print_json(found)
    else:
        print_state(found)
        _say_cost(found)


def overlap(
    bra: Annotated[str, Argument(metavar="RUN", help="Its state is conjugated.")],
    ket: Annotated[str, Argument(metavar="RUN", help="In the same orbitals.")],
    *,
    json: Json = False,
    resources: ResourceOptions,
) -> None:
    """Compute the inner product of two runs' states. Two circuits need the memory of one."""
    found = qshard.overlap(bra, ket, **resources.keywords)
    if json:
        print_json({"overlap": found, "fidelity": abs(found) ** 2})
    else:
        print_table([("overlap", f"{found:.12f}"), ("fidelity", f"{abs(found) ** 2:.12f}")])


def _say_cost(cost: "Cost") -> None:
    say(
        f"{duration(cost.seconds)} on {counted(cost.active_ranks, 'rank')}, "
        f"{size(cost.bytes_sent)} exchanged, after {duration(cost.setup_seconds)} of set-up."
    )
