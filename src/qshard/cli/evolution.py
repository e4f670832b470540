"""`evolve`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

from typer import Argument, Option

import qshard
from qshard.cli.losses import state_named
from qshard.cli.options import (
    HAMILTONIAN,
    Detach,
    Json,
    ParamsFile,
    ResourceOptions,
    RunOption,
    RunSpinOrder,
    SaveStateOption,
    save_state_of,
)
from qshard.cli.output import print_json, print_table
from qshard.cli.progress import show_outcome
from qshard.cli.training import following, show_detached
from qshard.errors import InputError
from qshard.paths import local_path

if TYPE_CHECKING:
    from qshard.api.named_states import StateLike

_MOST_POINTS = 10**6


def evolve(
    start: Annotated[str, Argument(metavar="CIRCUIT|[STATE:]RUN", help="The state at time 0.")],
    hamiltonian: Annotated[Path | None, HAMILTONIAN] = None,
    *,
    run: RunOption,
    times: Annotated[
        str, Option(metavar="T,T,...|FIRST:LAST:COUNT", help="When the state is observed.")
    ],
    observable: Annotated[
        list[Path] | None, Option(help="An operator to measure. May be repeated.")
    ] = None,
    imaginary: Annotated[bool, Option("--imaginary", help="Apply exp(-Ht) instead.")] = False,
    step: Annotated[
        Path | None, Option(help="A circuit to apply instead. The times count how often.")
    ] = None,
    params: ParamsFile = None,
    save_state: SaveStateOption = None,
    spin_order: RunSpinOrder = None,
    detach: Detach = False,
    json: Json = False,
    resources: ResourceOptions,
) -> None:
    """Evolve a state in time. Each time's values are saved, and the same command again resumes."""
    state, moments = state_given(start, params), numbers_or_range(times, "--times")
    with following(run, len(moments), resources.cluster, json) as display:
        found = qshard.evolve(
            state,
            hamiltonian,
            moments,
            {str(path): path for path in observable or ()},
            run=run,
            imaginary=imaginary,
            step=step,
            spin_order=spin_order,
            save_state=save_state_of(save_state),
            on_step=display,
            detach=detach,
            **resources.keywords,
        )
    if detach:
        show_detached(found.status, run, resources.cluster, json)
        return
    show_outcome(found.status, json)
    if json:
        print_json(found)
        return
    columns = {"time": found.times, "energy": found.energies, "overlap": found.overlaps}
    if found.status.energy is None:
        del columns["energy"]
    columns |= {"log of the norm": found.log_norms} if imaginary else {}
    rows = zip(*columns.values(), *found.values.values(), strict=True)
    print()
    print_table([(*columns, *found.values), *([f"{x:z.10f}" for x in row] for row in rows)])


def state_given(text: str, params: Path | None) -> "StateLike":
    """Read a circuit's file, which may have parameters, or else [STATE:]RUN."""
    if Path(local_path(text)).is_file():
        return text, params
    if params:
        raise InputError(f"--params is for a circuit, and {text} is no file")
    return state_named(text)


def numbers_or_range(text: str, option: str) -> list[float]:
    """Read numbers with commas between, or FIRST:LAST:COUNT."""
    try:
        if ":" not in text:
            return [*map(float, text.rstrip(", ").split(",") if "," in text else text.split())]
        start, end, points = text.split(":")
        first, last, count = float(start), float(end), int(points)
    except ValueError:
        raise InputError(
            f"{option} takes numbers with commas between, or FIRST:LAST:COUNT, not {text!r}"
        ) from None
    if not (1 if first == last else 2) <= count <= _MOST_POINTS:
        raise InputError(
            f"in {option} {text}, the last number counts the points from FIRST to LAST, and is no "
            f"step. It must be between 2 and {_MOST_POINTS:,}"
        )
    return [first + (last - first) * k / max(count - 1, 1) for k in range(count)]
