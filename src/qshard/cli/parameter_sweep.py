"""`sweep`."""

from dataclasses import replace
from decimal import Decimal, DecimalException
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, Literal

from msgspec.structs import asdict
from typer import Argument, Option

import qshard
from qshard.cli.molecules import AnsatzOptions, MoleculeOptions
from qshard.cli.options import (
    STEPS_HELP,
    Json,
    OptimizerOption,
    PenaltyOptions,
    ResourceOptions,
    SaveStateOption,
    TuningOptions,
    WarmStart,
    save_state_of,
)
from qshard.cli.output import Interrupted, print_csv, print_json, print_table
from qshard.cli.progress import SweepDisplay
from qshard.errors import InputError, QshardError
from qshard.units import counted

if TYPE_CHECKING:
    from qshard.api.sweeping import SweepPoint

_MOST_VALUES = 100_000


def sweep(
    source: MoleculeOptions,
    more: Annotated[
        list[str] | None, Argument(help="More molecules. With --circuit, all are Hamiltonians.")
    ] = None,
    *,
    run: Annotated[
        str, Option(help="A directory for the runs, or with --cluster the start of their names.")
    ],
    values: Annotated[
        str | None, Option(metavar="A,B,...|FIRST:LAST:STEP", help="Each replaces {} in MOLECULE.")
    ] = None,
    circuit: Annotated[Path | None, Option(help="Train this, instead of an ansatz.")] = None,
    starts: Annotated[int | None, Option(help="So many random starts for each problem.")] = None,
    params: Annotated[
        list[Path] | None, Option(help="A start for --circuit. May be repeated.")
    ] = None,
    steps: Annotated[int | None, Option(help=STEPS_HELP, show_default="200")] = None,
    solver: Annotated[
        Literal["circuit", "exact"], Option(help="Whether each point is a solve or an exact.")
    ] = "circuit",
    states: Annotated[int | None, Option(help="How many of the lowest.", show_default="1")] = None,
    optimize_orbitals: Annotated[
        bool | None, Option("--optimize-orbitals", help="Relax the orbitals, as CASSCF does.")
    ] = None,
    at_once: Annotated[
        int | None, Option(help="Runs at a time. By default, one a core, or 256 on a cluster.")
    ] = None,
    warm_start: WarmStart = None,
    exact: Annotated[
        bool | None, Option(help="Compare with full CI. By default, only if that is quick.")
    ] = None,
    save_state: SaveStateOption = None,
    format: Annotated[Literal["table", "csv"], Option(help="Of the results.")] = "table",
    json: Json = False,
    ansatz: AnsatzOptions,
    penalties: PenaltyOptions,
    optimizer: OptimizerOption = None,
    tuning: TuningOptions,
    resources: ResourceOptions,
) -> None:
    """Train many geometries or starts side by side, and print one table. It resumes like solve."""
    from qshard.api.parameter_sweep import Deferred
    from qshard.api.sweep_labels import labelled
    from qshard.formats.lattices import is_lattice

    if params and starts is not None:
        raise InputError("give either --starts or --params")
    texts = [source.molecule, *(more or ())]
    problems: dict[Any, Any] = labelled(texts if values is None else _filled(texts, values))
    if circuit is None:
        problems = {k: Deferred(replace(source, molecule=x).load) for k, x in problems.items()}
    elif source != MoleculeOptions(source.molecule):
        raise InputError("with --circuit the inputs are Hamiltonians, and take no molecule options")
    fields = ansatz.fields(None if circuit else tuning.seed)
    try:
        with SweepDisplay(len(problems) * (starts or len(params or [None]))) as display:
            rows = qshard.sweep(
                problems,
                run=run,
                circuit=circuit,
                starts=params or starts,
                steps=steps,
                solver=solver,
                states=states,
                optimize_orbitals=optimize_orbitals,
                spin_order=fields.pop("spin_order"),
                ansatz=fields,
                optimizer=tuning.fields(optimizer),
                penalties=penalties.weights,
                warm_start=warm_start,
                exact=exact,
                save_state=save_state_of(save_state),
                at_once=at_once,
                on_step=display.on_step,
                on_point=display.on_point,
                **resources.keywords,
            )
    except Interrupted as interruption:
        if resources.cluster:
            interruption.add_note("The cluster goes on with the runs that it has.")
        interruption.add_note("Saved steps are kept, and the same command goes on from them.")
        raise
    _show(rows, "json" if json else format, is_lattice(source.molecule))
    if unfinished := [row for row in rows if row.state != "done"]:
        first = unfinished[0]
        raise QshardError(
            f"{len(unfinished)} of {counted(len(rows), 'point')} did not finish. "
            f"{first.point}: {first.message or first.state}"
        )


def _filled(templates: list[str], values: str) -> dict[str, str]:
    if len(templates) > 1 or "{}" not in templates[0]:
        raise InputError("--values needs one MOLECULE with {} in it, such as 'H 0 0 0; H 0 0 {}'")
    words = _numbers_in(values) if ":" in values else values.replace(",", " ").split()
    return {word: templates[0].replace("{}", word) for word in words}


def _numbers_in(span: str) -> list[str]:
    """Expand a span in decimal, so that the third of 0.1:1:0.1 is 0.3 whatever its other bounds."""
    try:
        first, last, step = map(Decimal, span.split(":"))
        count = int((last - first) / step) + 1
    except (ValueError, OverflowError, DecimalException):
        count = 0
    if not 1 <= count <= _MOST_VALUES:
        raise InputError(f"--values {span} is no FIRST:LAST:STEP of 1 to {_MOST_VALUES:,} numbers")
    return [f"{(first + index * step).normalize():f}" for index in range(count)]


def _show(rows: list["SweepPoint"], style: str, on_lattice: bool) -> None:
    if style == "json":
        for row in rows:
            print_json(row)
    elif style == "csv":
        print_csv([_columns(row) for row in rows])
    else:
        cells = [_cells(row, on_lattice) for row in rows]
        columns = [name for name in max(cells, key=len) if any(x.get(name) for x in cells)]
        print_table([columns, *([each.get(name) or "-" for name in columns] for each in cells)])


def _columns(row: "SweepPoint") -> dict[str, Any]:
    """Leave out the arrays with their order, and give each higher state's energy a column."""
    arrays = "params", "spin_order", "energies", "nuclear_gradient"
    return {k: v for k, v in asdict(row).items() if k not in arrays} | _higher(row)


def _higher(row: "SweepPoint") -> dict[str, float]:
    return {f"energy_{k}": energy for k, energy in enumerate(row.energies or ()) if k}


def _cells(row: "SweepPoint", on_lattice: bool) -> dict[str, str]:
    unit = "1e-3" if on_lattice else "mHa"
    energies = {"energy": row.energy, **_higher(row), "reference": row.reference_energy}
    energies |= {"exact": row.exact_energy, "CCSD(T)": row.ccsd_t_energy}
    errors = {f"error ({unit})": row.exact_energy, f"above CCSD(T) ({unit})": row.ccsd_t_energy}
    state = "stalled" if row.stalled else "not converged" if row.doubt else row.state
    return {
        "point": row.point,
        "state": "converged" if row.converged else state if row.state == "done" else row.state,
        "steps": str(row.step),
        **{name: "" if value is None else f"{value:.10f}" for name, value in energies.items()},
        **{
            name: "" if row.energy is None or best is None else f"{1000 * (row.energy - best):.4f}"
            for name, best in errors.items()
        },
        "run": row.run,
    }
