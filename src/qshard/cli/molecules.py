"""The commands that start from a molecule: `solve`, `ansatz` and `demo`."""

import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, Literal, TypeVar

from msgspec.structs import replace
from typer import Argument, Option

import qshard
from qshard.cli.analysis import analysis_rows
from qshard.cli.options import (
    STEPS_HELP,
    Detach,
    DeterminantsFile,
    Json,
    OptimizerOption,
    PenaltyOptions,
    ResourceOptions,
    RunOption,
    RunSpinOrder,
    SaveStateOption,
    TuningOptions,
    WarmStart,
    integers,
    pair,
    save_state_of,
)
from qshard.cli.output import print_json, print_table, say, write_files
from qshard.cli.progress import StepDisplay, show_outcome
from qshard.cli.spectrum import print_spectrum
from qshard.cli.states import print_state
from qshard.cli.training import following, show_detached
from qshard.errors import InputError, QshardError
from qshard.units import CHEMICAL_ACCURACY, UNLIMITED_STEPS, counted

if TYPE_CHECKING:
    from qshard.api.solution import Solution
    from qshard.arrays import Floats
    from qshard.chemistry import Molecule, SpinLattice

_DEMO_STEPS = 100
_System = TypeVar("_System")


def _about(panel: str, text: str, **settings: Any) -> Any:
    return Option(help=text, rich_help_panel=panel, **settings)


@dataclass
class MoleculeOptions:
    """The command-line arguments that `load_molecule` takes."""

    molecule: Annotated[
        str,
        Argument(
            help="'Li 0 0 0; H 0 0 1.6' in ångström, an XYZ file, an FCIDUMP, lih, h2o, "
            "'hubbard 3x2 u=4' or 'heisenberg 4x4'."
        ),
    ]
    basis: Annotated[str | None, _about("Molecule", "Any of PySCF's; sto-3g by default.")] = None
    charge: Annotated[int | None, _about("Molecule", "The total charge; 0 by default.")] = None
    spin: Annotated[int | None, _about("Molecule", "Unpaired electrons; 0 by default.")] = None
    unit: Annotated[
        Literal["angstrom", "bohr", "nm", "pm"] | None,
        _about("Molecule", "Of the positions; angstrom by default."),
    ] = None
    multiplicity: Annotated[
        int | None, _about("Molecule", "2S + 1 of the wanted state; spin + 1 by default.")
    ] = None
    irrep: Annotated[
        str | None,
        _about("Molecule", "Its symmetry, such as B1, or an FCIDUMP's number.", metavar="NAME"),
    ] = None
    active_space: Annotated[
        str | None, _about("Molecule", "Lower orbitals are frozen.", metavar="ELECTRONS,ORBITALS")
    ] = None
    orbitals: Annotated[
        str | None, _about("Molecule", "Or the active orbitals, from 0.", metavar="I,J,...")
    ] = None
    frozen: Annotated[
        str | None, _about("Molecule", "An FCIDUMP's other filled ones.", metavar="I,J,...")
    ] = None
    avas: Annotated[
        str | None, _about("Molecule", "Or atomic ones, like 'Fe 3d,O 2p'.", metavar="LABELS")
    ] = None
    occupied: Annotated[
        str | None, _about("Molecule", "The reference's orbitals, from 0.", metavar="UP[/DOWN]")
    ] = None

    def load(self) -> "Molecule | SpinLattice":
        from qshard.api.sources import load_system

        return self.unseen(load_system(self.molecule, **self.keywords))

    def unseen(self, system: _System) -> _System:
        """Let new orbitals, whose signs depend on the processor, take those of a stored run."""
        from qshard.chemistry import Molecule

        if isinstance(system, Molecule) and (self.avas or system.is_from_geometry):
            return replace(system, is_unseen=True)
        return system

    @property
    def keywords(self) -> dict[str, Any]:
        occupied = None
        if self.occupied is not None:
            up, *down = (integers(part, "--occupied") or [] for part in self.occupied.split("/", 1))
            occupied = up, down[0] if down else up
        return {
            "basis": self.basis,
            "charge": self.charge,
            "spin": self.spin,
            "unit": self.unit,
            "active_space": pair(self.active_space, "--active-space"),
            "orbitals": integers(self.orbitals, "--orbitals"),
            "frozen": integers(self.frozen, "--frozen"),
            "avas": None if self.avas is None else [each.strip() for each in self.avas.split(",")],
            "occupied": occupied,
            "multiplicity": self.multiplicity,
            "irrep": self.irrep,
        }


@dataclass
class AnsatzOptions:
    """The command-line options that make an `AnsatzSettings`."""

    ansatz: Annotated[
        Literal["uccsd", "kupccgsd", "lucj", "givens", "hardware-efficient", "hva", "adapt"] | None,
        _about(
            "Ansatz",
            "adapt grows as it trains, and is the most accurate.",
            show_default="uccsd; hva on a lattice; adapt with --states",
        ),
    ] = None
    layers: Annotated[int | None, _about("Ansatz", "Repetitions.")] = None
    start: Annotated[
        Literal["mp2", "ccsd", "zero"] | None,
        _about("Ansatz", "The amplitudes to start from.", show_default="mp2"),
    ] = None
    threshold: Annotated[
        float | None, _about("Ansatz", "Screen out weaker excitations.", show_default="0")
    ] = None
    spin_order: RunSpinOrder = None
    pool: Annotated[
        Literal["fermionic", "qubit-excitation", "pauli"] | None,
        _about("ADAPT-VQE", "The generators to choose from.", show_default="fermionic"),
    ] = None
    max_angles: Annotated[
        int | None, _about("ADAPT-VQE", "Add no more parameters.", show_default="10000")
    ] = None
    pool_gradient: Annotated[
        float | None,
        _about("ADAPT-VQE", "End when the pool's gradient is below this.", show_default="1e-4"),
    ] = None
    pool_gain: Annotated[
        float | None,
        _about("ADAPT-VQE", "Or when it promises less energy than this.", show_default="2e-5"),
    ] = None
    batch: Annotated[
        int | None, _about("ADAPT-VQE", "Generators a round. By default, by their gains.")
    ] = None

    def fields(self, seed: int | None) -> dict[str, Any]:
        """List the fields of `AnsatzSettings`, with None for those that were not given."""
        return {
            "name": self.ansatz,
            "layers": self.layers,
            "amplitudes": self.start,
            "threshold": self.threshold,
            "seed": seed,
            "spin_order": self.spin_order,
            "pool": self.pool,
            "max_angles": self.max_angles,
            "pool_gradient": self.pool_gradient,
            "pool_gain": self.pool_gain,
            "batch": self.batch,
        }


def solve(
    source: MoleculeOptions,
    *,
    run: RunOption,
    steps: Annotated[
        int | None, Option(help=STEPS_HELP, show_default="200; no limit for adapt")
    ] = None,
    states: Annotated[
        int | None, Option(metavar="K", help="Train one circuit on the K lowest states.")
    ] = None,
    determinants: DeterminantsFile = None,
    warm_start: WarmStart = None,
    exact: Annotated[
        bool | None, Option(help="Compare with full CI, not CCSD(T). By default, if it is cheap.")
    ] = None,
    optimize_orbitals: Annotated[
        bool | None,
        Option("--optimize-orbitals", help="Relax the orbitals in each step, as CASSCF does."),
    ] = None,
    save_state: SaveStateOption = None,
    detach: Detach = False,
    json: Json = False,
    circuit: AnsatzOptions,
    penalties: PenaltyOptions,
    optimizer: OptimizerOption = None,
    tuning: TuningOptions,
    resources: ResourceOptions,
) -> None:
    """From a molecule to its trained and analysed ground state. The same command resumes."""
    from qshard.api.connection import run_name, started
    from qshard.api.molecules import DEFAULT_STEPS
    from qshard.formats.lattices import is_lattice

    keywords = resources.keywords
    with started({"cluster": resources.cluster}) as (connection, _):
        keywords["cluster"] = connection
        entry = connection.client.look_up(run_name(run))[1]
        grows = circuit.ansatz == "adapt" or (circuit.ansatz is None and (states or 1) > 1)
        default = UNLIMITED_STEPS if grows else DEFAULT_STEPS
        total = steps or (entry and entry.activity.total_steps) or default
        with following(run, total, resources.cluster, json) as display:
            solution = qshard.solve(
                source.load(),
                run=run,
                steps=steps,
                states=states,
                ansatz=circuit.fields(tuning.seed),
                optimizer=tuning.fields(optimizer),
                penalties=penalties.weights,
                determinants=determinants,
                warm_start=warm_start,
                exact=exact,
                optimize_orbitals=optimize_orbitals,
                save_state=save_state_of(save_state),
                on_step=display,
                detach=detach,
                **keywords,
            )
    if isinstance(solution, qshard.RunStatus):
        show_detached(solution, run, resources.cluster, json)
    else:
        _show(solution, json, is_lattice(source.molecule))


def ansatz(
    source: MoleculeOptions,
    *,
    output: Annotated[Path, Option("--output", "-o", help="The folder to write to.")],
    determinants: DeterminantsFile = None,
    circuit: AnsatzOptions,
    seed: Annotated[int, _about("Ansatz", "For starting values that are random.")] = 0,
    force: Annotated[bool, Option("--force", help="Overwrite files that differ.")] = False,
    json: Json = False,
) -> None:
    """Write a molecule's circuit, starting parameters and Hamiltonian, for `train` or elsewhere."""
    from qshard import chemistry, formats
    from qshard.api.inputs import load_operator, show_reference
    from qshard.api.molecules import chosen_ansatz, usual_ansatz
    from qshard.api.starts import start_of_system
    from qshard.api.targets import aim_at
    from qshard.api.wanted import resolve
    from qshard.model.spin_order import in_spin_order

    if circuit.ansatz == "adapt":
        raise InputError("adapt's circuit grows in training. Use qshard solve, then qshard export")
    molecule = source.load()
    defaults = {"name": usual_ansatz(molecule)}
    settings = chosen_ansatz(circuit.fields(seed), defaults, determinants is not None)
    start, molecule = start_of_system(determinants, molecule, settings.name, settings.spin_order)
    molecule = aim_at(resolve(molecule), False, settings.spin_order).system
    built = settings.build(molecule)
    if start:
        built = chemistry.Ansatz(start.before(built.circuit), built.params)
    operator = load_operator(molecule, settings.spin_order)
    params = in_spin_order(built.params, built.circuit.spin_order)
    files = {
        output / "circuit.qasm": formats.write_qasm(built.circuit).encode(),
        output / "params.txt": formats.write_params(params).encode(),
    }
    if isinstance(molecule, chemistry.Molecule):
        show_reference(molecule)
        files[output / "FCIDUMP"] = formats.write_fcidump(molecule).encode()
    files[output / "hamiltonian.txt"] = formats.write_operator(operator).encode()
    write_files(files, force)
    sizes = {
        "qubit": molecule.qubits,
        "gate": len(built.circuit.gates),
        "parameter": len(built.params),
        "term": len(operator.coefficients),
    }
    if json:
        print_json({f"{noun}s": n for noun, n in sizes.items()} | {"files": [*map(str, files)]})
    else:
        print(", ".join(counted(count, noun) for noun, count in sizes.items()))
        print("Wrote", ", ".join(map(str, files)))


def demo(
    molecule: Annotated[Literal["lih", "h2o"], Argument(help="Each has 12 qubits.")] = "h2o",
    *,
    ranks: Annotated[int, Option(help="Processes that share the state.")] = 4,
    run: Annotated[str | None, Option(help="Keep the run in this directory.")] = None,
    json: Json = False,
) -> None:
    """Train a bundled molecule to chemical accuracy on several ranks."""
    say(
        f"Training {molecule} on {counted(ranks, 'rank')}. The first run also compiles the kernels."
    )
    with tempfile.TemporaryDirectory() as folder, StepDisplay(_DEMO_STEPS, json) as display:
        solution = qshard.solve(
            qshard.bundled_molecule(molecule),
            run=run or Path(folder, molecule),
            steps=_DEMO_STEPS,
            exact=True,
            on_step=display,
            ranks=ranks,
        )
    _show(solution, json)
    if not (solution.error is not None and abs(solution.error) < CHEMICAL_ACCURACY):
        raise QshardError("the demonstration did not reach chemical accuracy")


def _show(solution: "Solution", as_json: bool, on_lattice: bool = False) -> None:
    """A lattice's energies are in the units of its couplings."""
    show_outcome(solution.status, as_json)
    if as_json:
        print_json(replace(solution, analysis=replace(solution.analysis, orbital_basis=None)))
        return
    if solution.energies is not None and len(solution.energies) > 1:
        print_spectrum(solution, on_lattice)
        return
    rows = [("reference energy", f"{solution.reference_energy:.10f}")]
    if solution.state:
        reached = "converged" if solution.converged else "not converged"
        rows.insert(0, ("state", f"the lowest {solution.state}, {reached}"))
    rows.append(("trained energy", f"{solution.energy:.10f}"))
    if (error := solution.error) is not None and solution.exact_energy is not None and on_lattice:
        rows += [("exact energy", f"{solution.exact_energy:.10f}"), ("error", f"{error:.3g}")]
    elif error is not None and solution.exact_energy is not None:
        verdict = "within" if abs(error) < CHEMICAL_ACCURACY else "outside"
        rows.append(("exact energy (FCI)", f"{solution.exact_energy:.10f}"))
        rows.append(("error", f"{1000 * error:.4f} mHa, {verdict} chemical accuracy (1.6 mHa)"))
    elif error is not None:
        rows.append(("CCSD(T) energy", f"{solution.ccsd_t_energy:.10f}"))
        above = f"{error:.3g}" if on_lattice else f"{1000 * error:.4f} mHa"
        rows.append(("above CCSD(T)", f"{above} (CCSD(T) is an estimate too)"))
    if solution.variance is not None:
        unit = "" if on_lattice else " Ha^2"
        rows.append(("variance", f"{solution.variance:.3g}{unit} (0 in an eigenstate)"))
    analysis = solution.analysis
    shown = "energy", "variance"
    rows += [(name, str(value)) for name, value in analysis_rows(analysis) if name not in shown]
    if solution.nuclear_gradient is not None:
        rows += gradient_rows(solution.nuclear_gradient)
    print()
    print_table(rows)
    print()
    print_state(analysis, analysis.sector)
    if advice := _advice(solution):
        print(f"\n{advice}")


def _advice(solution: "Solution") -> str | None:
    if solution.converged or (solution.error is not None and solution.error < CHEMICAL_ACCURACY):
        return None
    if solution.status.stalled:
        return "The optimizer has stalled. Try another --optimizer, --start or --ansatz."
    if not solution.status.converged:
        return "The energy may still fall: run the same command with more --steps."
    if solution.error is None:
        return (
            "The error of this energy is not known. The same command with --exact computes it. "
            "The most accurate ansatz is adapt, with a small --pool-gain."
        )
    remedy = "--ansatz adapt"
    if solution.status.round is not None:
        remedy = "a smaller --pool-gain or --pool-gradient, or a larger --max-angles"
    return (
        "The optimizer has found a minimum of this circuit, which need not be the ground state. "
        f"For a lower energy, start a new run with {remedy}."
    )


def gradient_rows(gradient: "Floats") -> list[tuple[str, str]]:
    """Lay out a nuclear gradient, with a row for each atom."""
    return [
        (f"gradient, atom {atom}", " ".join(f"{slope:.6f}" for slope in slopes) + " Ha/bohr")
        for atom, slopes in enumerate(gradient.round(6) + 0.0)
    ]
