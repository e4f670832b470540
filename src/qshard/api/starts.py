"""Starts a circuit from several determinants."""

from collections.abc import Iterator

import numpy as np

from qshard.api.inputs import CircuitLike, load_circuit
from qshard.api.run_states import StateSource
from qshard.api.spin_order import order_of_states
from qshard.chemistry import Molecule, SpinLattice, SpinOrder
from qshard.chemistry.determinants import Determinants
from qshard.errors import InputError
from qshard.formats.determinants import DeterminantsLike, load_determinants
from qshard.model.circuit import Circuit
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem


def start_from(
    determinants: DeterminantsLike | None,
    circuit: CircuitLike,
    spin_order: SpinOrder | None = None,
) -> Circuit:
    """The circuit with these determinants in place of the X gates that make its reference.

    They are a file, a mapping such as {"2200": 0.9, "2020": -0.3}, or the result of PySCF's
    `large_ci`, whose signs they have. They are normalised. None leaves the circuit as it is.
    The `spin_order` is by default the one that the circuit carries, or interleaved.
    """
    return start_for(None, determinants, circuit, spin_order)


def start_for(
    hamiltonian: PauliSum | Molecule | None,
    determinants: DeterminantsLike | None,
    circuit: CircuitLike,
    spin_order: SpinOrder | None,
    *,
    is_trial: bool = False,
) -> Circuit:
    """Add a start as `start_from` does, but take qubits beyond a molecule's for no orbitals.

    Unless the order `is_trial`, it is checked against the circuit.
    """
    loaded = load_circuit(circuit)
    if determinants is None:
        return loaded
    from qshard.compiler.circuit_fit import check_order_without_start  # They need Numba.
    from qshard.compiler.replaced_start import needs_start

    orbitals = hamiltonian.orbitals if isinstance(hamiltonian, Molecule) else None
    order = loaded.spin_order_under(spin_order)
    determinants = [*determinants] if isinstance(determinants, Iterator) else determinants
    start = load_determinants(determinants, loaded.qubits, order or "interleaved", orbitals)
    if not needs_start(loaded, start):
        return loaded
    if not (order or isinstance(hamiltonian, Molecule)):
        blocked = load_determinants(determinants, loaded.qubits, "blocked")
        if blocked != start:  # Bit strings have no order.
            order = order_of_states([StateSource(Problem(loaded, hamiltonian), np.zeros(0))], None)
            start = blocked if order == "blocked" else start
    if isinstance(hamiltonian, Molecule) and not is_trial:
        check_order_without_start(loaded, hamiltonian, spin_order)
    return start.before(loaded).with_spin_order(order).with_readout(loaded.readout)


def require_one_start(start: object, **others: object) -> None:
    """Refuse the options that cannot go with a `start`."""
    for name, value in others.items():
        if start is not None and value is not None:
            raise InputError(f"give either a start or {name.replace('_', ' ')}, but not both")


def start_of_system(
    determinants: DeterminantsLike | None,
    system: Molecule | SpinLattice,
    ansatz: str,
    spin_order: SpinOrder,
) -> tuple[Determinants | None, Molecule | SpinLattice]:
    """The start, and the system with the heaviest determinant as its reference."""
    if determinants is None:
        return None, system
    if ansatz == "hva":
        raise InputError("hva prepares its own start; with determinants, choose another --ansatz")
    start = load_determinants(determinants, system.qubits, spin_order)
    if isinstance(system, SpinLattice):
        if (count := start.states[0].bit_count()) != system.down:
            raise InputError(f"the start has {count} spins down, and the lattice {system.down}")
        return start, system
    up, down = start.occupation(system.orbitals, spin_order)
    counts = len(up), len(down)
    if counts != system.electrons and not (system.spinors and sum(counts) == sum(system.electrons)):
        raise InputError(
            "the determinants have {}+{} electrons, and the molecule has {}+{} in its {} active "
            "orbitals".format(*counts, *system.electrons, system.orbitals)
        )
    molecule = system.with_occupation(up, down)
    if system.target.irrep is not None and molecule.target.irrep is None:
        raise InputError("the heaviest determinant does not have the symmetry that was asked for")
    return start, molecule
