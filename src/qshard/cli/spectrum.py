"""Prints the several states that `solve` has trained."""

from typing import TYPE_CHECKING, Any

from qshard.cli.output import print_table
from qshard.units import several_of

if TYPE_CHECKING:
    from qshard.api.solution import Solution

_EV_IN_A_HARTREE = 27.211386245981


def print_spectrum(solution: "Solution", on_lattice: bool) -> None:
    """Print a row for each state. A lattice's energies are in the units of its couplings."""
    energies, exact = solution.energies, solution.exact_energies
    assert energies is not None
    gaps, errors = energies[1:] - energies[0], None if exact is None else energies - exact
    if on_lattice:
        differences = [("gap", gaps, ".6f"), ("error", errors, ".3g")]
    else:
        errors = None if errors is None else 1000 * errors
        differences = [("gap (eV)", _EV_IN_A_HARTREE * gaps, ".4f"), ("error (mHa)", errors, ".4f")]
    columns: list[tuple[str, Any, str]] = [
        ("state", range(len(energies)), "d"),
        ("energy", energies, ".10f"),
        *differences,
        ("variance", solution.variances, ".2g"),
        ("S^2", solution.spins_squared, "z.4f"),
        ("transition dipole (a.u.)", solution.transition_dipoles_au, ".4f"),
        ("oscillator strength", solution.oscillator_strengths, ".5f"),
    ]
    cells = [
        [title, *[""] * (len(energies) - len(values)), *(format(value, style) for value in values)]
        for title, values, style in columns
        if values is not None
    ]
    reached = "converged" if solution.converged else "not converged"
    print(f"\nThe lowest {several_of(solution.state or 'state', len(energies))}: {reached}\n")
    print_table(zip(*cells, strict=True))
    if solution.nuclear_gradient is not None:
        print("\nThe gradient of their mean energy, in Ha/bohr:")
        rows = enumerate(solution.nuclear_gradient)
        print_table([f"atom {atom}", *(f"{slope: z.6f}" for slope in row)] for atom, row in rows)
    if not (solution.status.converged or solution.status.stalled):
        print("\nThe energies may still fall: run the same command with more --steps.")
