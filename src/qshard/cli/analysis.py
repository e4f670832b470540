"""`analyze`."""

from collections.abc import Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, Literal

from msgspec.structs import replace
from typer import Argument, Option

import qshard
from qshard.cli.losses import state_named
from qshard.cli.options import (
    HAMILTONIAN,
    Json,
    ParamsFile,
    ResourceOptions,
    Restricted,
    integers,
    pair,
)
from qshard.cli.output import print_json, print_table, say
from qshard.cli.states import StateOptions, print_state
from qshard.paths import names_file
from qshard.permissions import private_opener

if TYPE_CHECKING:
    from qshard.api.analysis import Analysis
    from qshard.api.correlations import Correlations
    from qshard.api.transition import Transition


def analyze(
    source: Annotated[str, Argument(metavar="RUN|CIRCUIT", help="A run, or an OpenQASM file.")],
    hamiltonian: Annotated[Path | None, HAMILTONIAN] = None,
    *,
    params: ParamsFile = None,
    state_number: Annotated[
        int, Option("--state", metavar="K", help="One of a run's several states. 0 is the lowest.")
    ] = 0,
    observable: Annotated[
        list[Path] | None, Option(help="Another operator to measure. May be repeated.")
    ] = None,
    variance: Annotated[bool, Option("--variance", help="Of the energy. Two vectors.")] = False,
    density_matrices: Annotated[
        Path | None, Option(metavar="FILE.npz", help="Write one_rdm, two_rdm and their orbitals.")
    ] = None,
    correlations: Annotated[
        bool, Option("--correlations", help="Of spin and density, between sites or orbitals.")
    ] = False,
    reduced: Annotated[
        str | None, Option(metavar="Q,Q,...", help="The state and entropy of up to 12 qubits.")
    ] = None,
    reduced_orbitals: Annotated[
        str | None, Option(metavar="P,Q,...", help="Likewise, of up to 6 orbitals.")
    ] = None,
    mutual_information: Annotated[
        bool, Option("--mutual-information", help="Between sites or orbitals, and their entropies.")
    ] = False,
    state: StateOptions,
    electrons: Annotated[
        str | None, Option(metavar="UP,DOWN", help="The sector to check, if no FCIDUMP gives it.")
    ] = None,
    spin_order: Annotated[
        Literal["interleaved", "blocked"] | None, Option(help="As the inputs show, or interleaved.")
    ] = None,
    restricted: Restricted = None,
    json: Json = False,
    resources: ResourceOptions,
) -> None:
    """Describe a state: energy, electrons, spin, largest determinants and more."""
    is_circuit = names_file(source) or source.endswith(".qasm")
    subject: dict[str, Any] = {"circuit" if is_circuit else "run": source}
    found = qshard.analyze(
        **subject,
        hamiltonian=hamiltonian,
        params=params,
        state=state_number,
        observables=observable or (),
        variance=variance,
        density_matrices=density_matrices is not None,
        correlations=correlations,
        reduced=integers(reduced, "--reduced") or (),
        reduced_orbitals=integers(reduced_orbitals, "--reduced-orbitals") or (),
        mutual_information=mutual_information,
        electrons=pair(electrons, "--electrons"),
        spin_order=spin_order,
        restricted=restricted,
        **state.keywords(usual_largest=True),
        **resources.keywords,
    )
    if json:
        print_json(found if density_matrices else replace(found, orbital_basis=None))
    else:
        print_table([*analysis_rows(found), *zip(observable or (), found.observables, strict=True)])
        print()
        print_state(found, found.sector)
        if found.correlations:
            _print_correlations(found.correlations)
        if shared := found.mutual_information:
            matrices: dict[str, dict[Any, Any]] = {
                "site": {"entropy": shared.entropies},
                "I": dict(enumerate(shared.pairs)),
            }
            _print_rows(matrices, len(shared.entropies))
    if density_matrices is not None:
        _save_matrices(found, density_matrices)


def nevpt2(
    state: Annotated[str, Argument(metavar="[STATE:]RUN", help="With optimised orbitals.")],
    *,
    json: Json = False,
    resources: ResourceOptions,
) -> None:
    """Correct a state's energy by strongly contracted NEVPT2."""
    found = qshard.nevpt2(state_named(state), **resources.keywords)
    if json:
        print_json(found)
        return
    classes = {f"of it, class {name}": part for name, part in found.classes.items()}
    rows = {"energy": found.energy, "correction": found.correction} | classes
    print_table((name, f"{value:z.10f}") for name, value in rows.items())


def analysis_rows(found: "Analysis") -> list[tuple[str, object]]:
    rows: dict[str, object] = {"energy": found.energy, "variance": found.variance}
    if sector := found.sector:
        moments = {"N": sector.number, "Sz": sector.sz, "S^2": sector.spin_squared}
        rows |= {k: f"{round(v, 10) + 0.0:.10f}" for k, v in moments.items() if v is not None}
        up, down = sector.electrons
        rows[f"outside {up}+{down} electrons"] = f"at most {min(round(sector.leak, 10), 1):.2g}"
    if found.reduced:
        rows["entropy"] = f"{found.reduced.entropy:.10f}"
    if found.dipole_au is not None:
        rows["dipole (a.u.)"] = " ".join(f"{value:.6f}" for value in found.dipole_au.round(6) + 0.0)
    return [(name, value) for name, value in rows.items() if value is not None]


def _print_correlations(found: "Correlations") -> None:
    """Print a row for each mean on a site, and then a matrix for each product."""
    means = {"<Sz>": found.sz, "<n>": found.density, "<n_up n_down>": found.double_occupancy}
    tables: dict[str, dict[Any, Any]] = {"spin" if found.density is None else "orbital": means}
    products = {"<Sz Sz>": found.sz_sz, "<S.S>": found.spin_spin, "<n n>": found.density_density}
    tables |= {name: dict(enumerate(rows)) for name, rows in products.items() if rows is not None}
    _print_rows(tables, len(found.sz))


def _print_rows(tables: Mapping[str, Mapping[Any, Any]], sites: int) -> None:
    for title, rows in tables.items():
        cells = [
            [name, *(f"{value: .6f}" for value in row.round(6) + 0.0)]
            for name, row in rows.items()
            if row is not None
        ]
        print_table([[title, *(f" {site}" for site in range(sites))], *cells])
        print()


def write_matrices(found: "Analysis | Transition", path: Path) -> None:
    """Write the density matrices and their orbitals as an .npz file."""
    import numpy as np

    arrays: dict[str, Any] = {"one_rdm": found.one_rdm, "two_rdm": found.two_rdm}
    if basis := found.orbital_basis:
        arrays |= {"mo_coeff": basis.mo_coeff, "ncore": basis.ncore}
    with open(path, "wb", opener=private_opener) as file:
        np.savez(file, **arrays)


def _save_matrices(found: "Analysis", path: Path) -> None:
    import numpy as np

    assert found.one_rdm is not None
    write_matrices(found, path)
    rows = np.atleast_2d(np.linalg.eigvalsh(found.one_rdm))
    first, *down = (" ".join(f"{value:.6f}" for value in row[::-1]) for row in rows)
    if down:
        say(f"Wrote {path}, with matrices for each spin, since their orbitals differ.")
        say(f"Natural occupations of spin up: {first}\nNatural occupations of spin down: {down[0]}")
    else:
        say(f"Wrote {path}. Natural occupations: {first}")
