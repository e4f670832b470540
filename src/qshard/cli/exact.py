"""`exact`."""

from typing import TYPE_CHECKING, Annotated

from typer import Option

import qshard
from qshard.cli.molecules import MoleculeOptions, gradient_rows
from qshard.cli.options import (
    Detach,
    Json,
    ResourceOptions,
    RunOption,
    RunSpinOrder,
    pair,
    save_state_of,
)
from qshard.cli.output import print_json, print_table
from qshard.cli.progress import show_outcome
from qshard.cli.training import following, show_detached
from qshard.errors import InputError
from qshard.units import UNLIMITED_STEPS

if TYPE_CHECKING:
    from qshard.api.exact import ExactStates


def exact(
    source: MoleculeOptions,
    *,
    run: RunOption,
    states: Annotated[int | None, Option(help="How many of the lowest.", show_default="1")] = None,
    warm_start: Annotated[
        str | None, Option(metavar="RUN", help="Refine this trained run's state first.")
    ] = None,
    electrons: Annotated[
        str | None, Option(metavar="UP,DOWN", help="For an operator: search only this sector.")
    ] = None,
    spin_order: RunSpinOrder = None,
    optimize_orbitals: Annotated[
        bool | None, Option("--optimize-orbitals", help="Relax the orbitals too: CASSCF.")
    ] = None,
    weights: Annotated[
        str | None,
        Option(metavar="A,B,...", help="Of the states, for those orbitals.", show_default="equal"),
    ] = None,
    tolerance: Annotated[
        float | None, Option(help="The residual to reach.", show_default="1e-10")
    ] = None,
    vectors: Annotated[
        int | None,
        Option(
            help="In memory. 2 or 4 for one state, or else states + 6 or more.",
            show_default="by size",
        ),
    ] = None,
    steps: Annotated[
        int | None, Option(help="The most applications of H, in all.", show_default="no limit")
    ] = None,
    save_state: Annotated[
        str | None,
        Option(
            metavar="final|never|K",
            help="When to write the vectors. Unless never, also every ten minutes.",
            show_default="final, but not with 2 vectors",
        ),
    ] = None,
    detach: Detach = False,
    json: Json = False,
    resources: ResourceOptions,
) -> None:
    """Find the lowest eigenstates of a molecule, a lattice or a file with any Hamiltonian."""
    from qshard.api.exact import load_searched

    keywords = resources.keywords
    with qshard.Connection(resources.cluster) as connection:
        connection.client.warm_up()
        keywords["cluster"] = connection
        with following(run, steps or UNLIMITED_STEPS, resources.cluster, json) as display:
            display.norm_name = "residual"
            found = qshard.exact(
                source.unseen(load_searched(source.molecule, **source.keywords)),
                run=run,
                states=states,
                warm_start=warm_start,
                electrons=pair(electrons, "--electrons"),
                spin_order=spin_order,
                optimize_orbitals=optimize_orbitals,
                weights=_weights(weights),
                tolerance=tolerance,
                vectors=vectors,
                steps=steps,
                save_state=save_state_of(save_state),
                on_step=display,
                detach=detach,
                **keywords,
            )
    if isinstance(found, qshard.RunStatus):
        show_detached(found, run, resources.cluster, json)
    else:
        _show(found, json)


def _weights(text: str | None) -> list[float] | None:
    try:
        return None if text is None else [*map(float, text.split(","))]
    except ValueError:
        raise InputError(f"--weights takes numbers with commas between, not {text!r}") from None


def _show(found: "ExactStates", as_json: bool) -> None:
    show_outcome(found.status, as_json)
    if as_json:
        print_json(found)
        return
    rows = [
        (
            number,
            f"{energy:.10f}",
            f"{energy - found.energies[0]:.10f}",
            f"{residual:.1e}",
            _shown(spin),
        )
        for number, (energy, residual, spin) in enumerate(
            zip(found.energies, found.residuals, found.spins, strict=True)
        )
    ]
    print()
    print_table([(found.state or "state", "energy", "above the lowest", "residual", "spin"), *rows])
    if found.nuclear_gradient is not None:
        print()
        print_table(gradient_rows(found.nuclear_gradient))
    if not found.status.converged:
        print("\nThese have not converged: run the same command with more --steps.")


def _shown(spin: float | None) -> str:
    return "" if spin is None else f"{spin:.4g}"
