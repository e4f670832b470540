"""Pools of generators for ADAPT-VQE on a molecule."""

from collections.abc import Iterator
from itertools import combinations, product
from typing import Literal, TypeAlias, get_args

from qshard.chemistry.ansatz.builder import MolecularBuilder
from qshard.chemistry.ansatz.hamiltonian_variational import spin_pool
from qshard.chemistry.lattices import SpinLattice
from qshard.chemistry.molecule import Molecule, SpinOrder
from qshard.chemistry.symmetry import symmetry_labels
from qshard.errors import InputError
from qshard.model.circuit import Circuit, Gate

PoolName: TypeAlias = Literal["fermionic", "qubit-excitation", "pauli"]
Modes: TypeAlias = tuple[int, ...]
"""The spin orbitals that an excitation fills, then those that it empties. Alpha counts first."""

_GATES = {
    "fermionic": {2: "fermionic_single", 4: "fermionic_double"},
    "qubit-excitation": {2: "single_excitation", 4: "double_excitation"},
}


def build_pool(
    name: str,
    molecule: Molecule | SpinLattice,
    spin_order: SpinOrder = "interleaved",
    paired: bool = True,
) -> Circuit:
    """A molecule's pool for ADAPT-VQE, as a circuit with one parameter for each generator.

    The generalized singles and doubles that keep the spins' counts and the symmetry.

    In a closed shell, a "fermionic" one shares its parameter with its mirror image in spin, if
    `paired`.
    "qubit-excitation" leaves out the Jordan-Wigner strings. "pauli" also splits each into single
    Pauli strings, which do not keep the electrons. With complex integrals the "fermionic" pool
    also has the imaginary excitations, and with spinors those that flip a spin.
    """
    if name not in get_args(PoolName):
        raise InputError(f"there is no pool {name!r}; choose from {', '.join(get_args(PoolName))}")
    if isinstance(molecule, SpinLattice):
        if name != "qubit-excitation":
            raise InputError("the pool of a spin lattice is qubit-excitation")
        return spin_pool(molecule)
    if molecule.is_complex and name == "qubit-excitation":
        raise InputError("this pool is real; for complex integrals use fermionic or pauli")
    builder, count = MolecularBuilder(molecule, spin_order), molecule.orbitals
    builder.gates.clear()
    qubit = builder.qubit[0] + builder.qubit[1]
    moves = list(_generalized_moves(molecule))
    if name == "pauli":
        for modes in dict.fromkeys(tuple(sorted(each)) for each in moves):
            qubits = tuple(qubit[mode] for mode in modes)
            for paulis in map("".join, product("XY", repeat=len(modes))):
                if paulis.count("Y") % 2 or molecule.is_complex:
                    angle = 2.0 * builder.parameter(f"{paulis}_{_label(modes, count)}", 0.0)
                    builder.gates.append(Gate("pauli_rotation", qubits, (angle,), paulis=paulis))
        return builder.finish().circuit
    is_paired = paired and name == "fermionic" and builder.closed_shell
    for members in _spin_complements(moves, count) if is_paired else ([each] for each in moves):
        angle = 2.0 * builder.parameter(_label(members[0], count), 0.0)
        for modes in members:
            qubits = tuple(qubit[mode] for mode in modes)
            builder.gates.append(Gate(_GATES[name][len(modes)], qubits, (angle,)))
    return builder.finish_excitations().circuit


def _spin_complements(moves: list[Modes], count: int) -> Iterator[list[Modes]]:
    """Each move with its mirror image in spin, unless that is the same move."""

    def unordered(modes: Modes) -> tuple[int, int]:
        middle = len(modes) // 2
        new, old = 1 << modes[0] | 1 << modes[middle - 1], 1 << modes[middle] | 1 << modes[-1]
        return min(new, old), max(new, old)

    mirrored = set()
    for modes in moves:
        if (own := unordered(modes)) not in mirrored:
            image = tuple((mode + count) % (2 * count) for mode in modes)
            mirrored.add(unordered(image))
            yield [modes] if own in mirrored else [modes, image]


def _generalized_moves(molecule: Molecule) -> Iterator[Modes]:
    labels, count = symmetry_labels(molecule).tolist(), molecule.orbitals
    for size in 1, 2:
        alike: dict[tuple[int, int], list[tuple[int, ...]]] = {}
        for modes in combinations(range(2 * count), size):
            symmetry = labels[modes[0]] ^ (labels[modes[1]] if size == 2 else 0)
            betas = 0 if molecule.spinors else sum(mode // count for mode in modes)
            alike.setdefault((symmetry, betas), []).append(modes)
        for group in alike.values():
            yield from (new + old for old, new in combinations(group, 2) if not {*old} & {*new})


def _label(modes: Modes, count: int) -> str:
    return "_".join(f"{mode % count}{'ab'[mode // count]}" for mode in modes)
