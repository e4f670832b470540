"""`transition`."""

from pathlib import Path
from typing import Annotated

from typer import Argument, Option

import qshard
from qshard.cli.analysis import write_matrices
from qshard.cli.options import Json, ResourceOptions, Restricted, RunSpinOrder, pair
from qshard.cli.output import print_json, print_table, say


def transition(
    bra: Annotated[str, Argument(help="A run.")],
    ket: Annotated[str | None, Argument(help="Another run. By default the same.")] = None,
    *,
    states: Annotated[
        str | None,
        Option(metavar="I,J", help="Which of each run's.", show_default="0,0; in one run 0,1"),
    ] = None,
    operator: Annotated[
        list[Path] | None, Option(help="An operator to measure. May be repeated.")
    ] = None,
    density_matrices: Annotated[
        Path | None, Option(metavar="FILE.npz", help="Write one_rdm, two_rdm and their orbitals.")
    ] = None,
    spin_order: RunSpinOrder = None,
    restricted: Restricted = None,
    json: Json = False,
    resources: ResourceOptions,
) -> None:
    """Compute matrix elements between two states: the dipole, operators and density matrices."""
    left, right = pair(states, "--states") or (0, int(ket is None))
    found = qshard.transition(
        qshard.RunState(bra, left),
        qshard.RunState(bra if ket is None else ket, right),
        operators=operator or (),
        density_matrices=density_matrices is not None,
        spin_order=spin_order,
        restricted=restricted,
        **resources.keywords,
    )
    length = None if found.dipole_au is None else float((abs(found.dipole_au) ** 2).sum() ** 0.5)
    if json:
        shown = {name: getattr(found, name) for name in ("overlap", "operators", "dipole_au")}
        print_json(shown | {"transition_dipole_au": length})
    else:
        rows = [
            ("overlap", [found.overlap]),
            *zip(operator or (), found.operators[:, None], strict=True),
        ]
        if found.dipole_au is not None:
            rows += [("transition dipole (a.u.)", found.dipole_au), ("its length", [length])]
        print_table((name, " ".join(map(_number, values))) for name, values in rows)
    if density_matrices is not None:
        write_matrices(found, density_matrices)
        say(f"Wrote {density_matrices}.")


def _number(value: complex) -> str:
    return f"{value.real:z.10f}" + (f"{value.imag:+.10f}i" if round(value.imag, 10) else "")
