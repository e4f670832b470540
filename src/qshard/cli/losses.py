"""The options that make a loss of a command's Hamiltonian, and `metric`."""

import re
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

from typer import Option

import qshard
from qshard.cli.options import CircuitFile, Json, ParamsFile, ResourceOptions, integers
from qshard.cli.output import print_json, print_table
from qshard.errors import InputError

if TYPE_CHECKING:
    from qshard.api.run_states import RunState


def _term(text: str, default: str, **more: Any) -> Any:
    return Option(help=text, show_default=default, rich_help_panel="Another loss", **more)


@dataclass
class LossOptions:
    fidelity: Annotated[
        list[str] | None,
        _term(
            "Add that weight times the fidelity with a run's state. May be repeated.",
            "none",
            metavar="WEIGHT:[STATE:]RUN",
        ),
    ] = None
    variance: Annotated[float | None, _term("Add this times the variance.", "0")] = None
    energy_weight: Annotated[float | None, _term("Multiply the energy by this.", "1")] = None

    def of(self, hamiltonian: Path | None) -> Any:
        """Return the `Loss`, or the Hamiltonian itself if no option was given."""
        if not self.fidelity and self.variance is None and self.energy_weight is None:
            return hamiltonian
        energy = 1.0 if self.energy_weight is None else self.energy_weight
        fidelities = [*map(_fidelity, self.fidelity or ())]
        return qshard.Loss(hamiltonian, fidelities, self.variance or 0.0, energy)


def _fidelity(text: str) -> tuple[float, "RunState"]:
    weight, _, state = text.partition(":")
    try:
        return float(weight), state_named(state)
    except ValueError:
        raise InputError(
            f"--fidelity takes WEIGHT:RUN or WEIGHT:STATE:RUN, such as 3:ground, not {text!r}"
        ) from None


StartOption = Annotated[
    str | None, Option(metavar="[STATE:]RUN", help="The circuit acts on this run's state.")
]


def start_named(text: str | None) -> "RunState | None":
    return None if text is None else state_named(text)


def state_named(text: str) -> "RunState":
    """Read RUN, or STATE:RUN for one of a run's several states."""
    if not (parts := re.fullmatch(r"(?:(\d+):)?(.+)", text, re.DOTALL)):
        raise InputError("the run's name is empty")
    return qshard.RunState(parts[2], int(parts[1] or 0))


def metric(
    circuit: CircuitFile,
    *,
    params: ParamsFile = None,
    block: Annotated[
        str | None, Option(metavar="I,J,...", help="Only these parameters, counted from 0.")
    ] = None,
    json: Json = False,
    resources: ResourceOptions,
) -> None:
    """Compute the metric of a circuit's states, a complex matrix with a row for each parameter."""
    chosen = integers(block, "--block")
    found = qshard.metric(circuit, params, block=chosen, **resources.keywords)
    if json:
        print_json({"real": found.real, "imaginary": found.imag})
        return
    shown = found if found.imag.any() else found.real
    rows = (" ".join(f"{value:z14.10f}" for value in row) for row in shown.tolist())
    print_table(zip(chosen or range(len(found)), rows, strict=True))
