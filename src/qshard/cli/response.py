"""`spectrum` and `greens-function`."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, Literal

from typer import Argument, Option

import qshard
from qshard.cli.evolution import numbers_or_range, state_given
from qshard.cli.options import (
    Detach,
    Json,
    ParamsFile,
    ResourceOptions,
    RunOption,
    RunSpinOrder,
    SaveStateOption,
    integers,
    save_state_of,
)
from qshard.cli.output import print_json, print_table
from qshard.cli.progress import show_outcome
from qshard.cli.training import following, show_detached
from qshard.errors import InputError
from qshard.units import UNLIMITED_STEPS

if TYPE_CHECKING:
    from qshard.api.response_results import GreensFunction, Poles, Spectrum

_State = Annotated[str, Argument(metavar="CIRCUIT|[STATE:]RUN", help="The state that is probed.")]
_LISTED_POLES = 12


@dataclass(kw_only=True)
class RecurrenceOptions:
    run: RunOption
    hamiltonian: Annotated[
        Path | None, Option(help="An operator or an FCIDUMP.", show_default="the state's run's")
    ] = None
    steps: Annotated[
        int | None,
        Option(
            help="Applications of H for each operator. More extend the run.",
            show_default="the run's, or 300",
        ),
    ] = None
    frequencies: Annotated[
        str | None,
        Option(metavar="W,W,...|FIRST:LAST:COUNT", help="Print the function there, not its poles."),
    ] = None
    width: Annotated[float, Option(help="The imaginary part of those frequencies.")] = 0.1
    params: ParamsFile = None
    save_state: SaveStateOption = None
    spin_order: RunSpinOrder = None
    detach: Detach = False
    json: Json = False


def spectrum(
    state: _State,
    operators: Annotated[
        list[Path] | None, Argument(metavar="[OPERATOR]...", help="Those that act on the state.")
    ] = None,
    *,
    absorption: Annotated[bool, Option("--absorption", help="Take the dipole instead.")] = False,
    momenta: Annotated[
        str | None,
        Option(
            metavar="Q,Q,...|FIRST:LAST:COUNT", help="Take Sz(q) of a chain instead, in radians."
        ),
    ] = None,
    given: RecurrenceOptions,
    resources: ResourceOptions,
) -> None:
    """Compute the poles and weights of operators on a state. The same command again resumes."""
    if bool(operators) + absorption + (momenta is not None) != 1:
        raise InputError("give operators, or --absorption, or --momenta, and only one of these")
    compute: Callable[..., Spectrum] = qshard.absorption
    if operators:
        compute = partial(qshard.spectrum, operator={str(path): path for path in operators})
    elif momenta is not None:
        compute = partial(qshard.structure_factor, momenta=numbers_or_range(momenta, "--momenta"))
    _run(compute, state, given, resources)


def greens_function(
    state: _State,
    *,
    orbitals: Annotated[
        str | None, Option(metavar="P,Q,...", help="Counted from 0.", show_default="all")
    ] = None,
    columns: Annotated[
        str | None, Option(metavar="Q,...", help="Some of the orbitals.", show_default="all")
    ] = None,
    diagonal: Annotated[bool, Option("--diagonal", help="Only G_pp, in less memory.")] = False,
    spin: Annotated[Literal["up", "down"], Option(help="Of the electron.")] = "up",
    given: RecurrenceOptions,
    resources: ResourceOptions,
) -> None:
    """Compute a state's one-particle Green's function. The same command again resumes."""
    chosen = {
        "orbitals": integers(orbitals, "--orbitals"),
        "columns": integers(columns, "--columns"),
    }
    compute = partial(qshard.greens_function, spin=spin, diagonal=diagonal)
    _run(partial(compute, **chosen), state, given, resources)


def _run(
    compute: Callable[..., "Spectrum | GreensFunction"],
    state: str,
    given: RecurrenceOptions,
    resources: ResourceOptions,
) -> None:
    points = None
    if given.frequencies is not None:
        frequencies = numbers_or_range(given.frequencies, "--frequencies")
        if not (given.width > 0 and frequencies):
            raise InputError("give some --frequencies, and a --width above 0")
        points = [complex(each, given.width) for each in frequencies]
    with following(given.run, UNLIMITED_STEPS, resources.cluster, given.json) as display:
        found = compute(
            state_given(state, given.params),
            hamiltonian=given.hamiltonian,
            steps=given.steps,
            run=given.run,
            spin_order=given.spin_order,
            save_state=save_state_of(given.save_state),
            on_step=display,
            detach=given.detach,
            **resources.keywords,
        )
    if given.detach:
        return show_detached(found.status, given.run, resources.cluster, given.json)
    show_outcome(found.status, given.json)
    if given.json:
        return print_json(_as_json(found, points))
    print()
    return _print_values(found, points) if points else _print_poles(found)


def _parts(found: "Spectrum | GreensFunction") -> dict[str, "Poles"]:
    if isinstance(found, qshard.Spectrum):
        return found.parts
    branches = ("removal", found.removal), ("addition", found.addition)
    return {f"{name} {orbital}": own for name, each in branches for orbital, own in each.items()}


def _as_json(found: "Spectrum | GreensFunction", points: list[complex] | None) -> dict[str, Any]:
    names = ["orbitals", "columns", "addition", "removal"]
    names = ["poles", "weights", "parts"] if isinstance(found, qshard.Spectrum) else names
    fields = {name: getattr(found, name) for name in (*names, "energy", "run", "status")}
    if points:
        fields |= {"z": points, "values": found.at(points), "errors": found.error_at(points)}
    return fields


def _print_poles(found: "Spectrum | GreensFunction") -> None:
    rows = [
        (name, f"{own.poles[k]:z.10f}", f"{own.weights[k]:.10f}")
        for name, own in _parts(found).items()
        for k in sorted((-own.weights).argsort()[:_LISTED_POLES])
    ]
    print_table([("of", "strongest poles", "weight"), *rows])


def _print_values(found: "Spectrum | GreensFunction", points: list[complex]) -> None:
    values, titles = found.at(points).reshape(len(points), -1), ["value"]
    if isinstance(found, qshard.GreensFunction):
        titles = [f"G {p} {q}" for p in found.orbitals for q in found.columns or (p,)]
    errors = found.error_at(points).reshape(len(points), -1).max(axis=1)
    rows = (
        (f"{z.real:zg}", *(f"{value:z.10f}" for value in own), f"{error:.0e}")
        for z, own, error in zip(points, values, errors, strict=True)
    )
    print_table([("frequency", *titles, "error below"), *rows])
