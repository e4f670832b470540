"""Seeded circuits that conserve numbers of ones, named FAMILY-QUBITS with any variants after that.

The variants are `water` (five electrons of each spin, in place of a half-filled hydrogen cluster),
`blocked` (for `excite` and the `ansatz.NAME` families, which `qshard ansatz` writes), `freeK`
(K more qubits, which belong to no count and control some gates), the names of `SPELLINGS`, and
for `uccsd`, `adapt` and `excite` the molecules of `symmetric.SPECIES`, whose irrep they keep.
"""

import math
import subprocess
import sys
from collections.abc import Iterator
from functools import partial
from itertools import combinations, count
from pathlib import Path

import numpy as np
from msgspec.structs import replace
from numpy.random import Generator
from pyscf import gto

from benchmarks.recipe import Op, Recipe
from benchmarks.workloads import molecules
from benchmarks.workloads.ansatze import random_params
from benchmarks.workloads.families import excite
from benchmarks.workloads.molecules import Integrals
from benchmarks.workloads.orders import UCCSD_ORDERS, Excitation, fabric, hubbard_lattice, hva
from benchmarks.workloads.spellings import (
    SPELLINGS,
    excitation_definitions,
    exported_qasm,
    native_qasm,
)
from benchmarks.workloads.symmetric import SPECIES, symmetric_molecule
from qshard.chemistry.ansatz.ordering import ordered_for_locality
from qshard.model.circuit import Gate

_EXCITATIONS, _ADAPT_EXCITATIONS, _CHAIN_LAYERS = 1200, 3000, 12


def singles_and_doubles(
    molecule: Integrals, most: int = _EXCITATIONS
) -> tuple[list[Excitation], list[Excitation]]:
    """All singles, and the doubles with the largest MP2 amplitudes, the largest last."""
    qubits, filled, mp2 = 2 * len(molecule.one_body), molecule.electrons, molecule.mp2_doubles()

    def direct(i: int, j: int, a: int, b: int) -> float:
        keeps_spin = (i % 2, j % 2) == (a % 2, b % 2)
        return keeps_spin * mp2[i // 2, j // 2, (a - filled) // 2, (b - filled) // 2]

    strengths = {
        (i, j, a, b): abs(direct(i, j, a, b) - direct(i, j, b, a))
        for i, j in combinations(range(filled), 2)
        for a, b in combinations(range(filled, qubits), 2)
    }
    singles = [(i, a) for i in range(filled) for a in range(filled + i % 2, qubits, 2)]
    singles = [*filter(molecule.allows, singles)][:most]
    doubles = sorted(filter(strengths.get, strengths), key=strengths.get)
    return singles, doubles[max(len(singles) + len(doubles) - most, 0) :]


def _strongest(molecule: Integrals, most: int = _EXCITATIONS) -> list[Excitation]:
    return UCCSD_ORDERS["pennylane"](*singles_and_doubles(molecule, most))


def _fermionic(moves: list[tuple[int, ...]]) -> Iterator[Op]:
    for number, modes in enumerate(moves):
        yield Op("fermionic_double" if len(modes) == 4 else "fermionic_single", modes, (), number)


def uccsd(molecule: Integrals, rng: Generator) -> Iterator[Op]:
    """Ordered so that long runs stay on few qubits, doubles first.

    A point group leaves few excitations, so further layers repeat them until there are enough.
    """
    moves: list[Excitation] = []
    while not moves or (molecule.labels and len(moves) < _EXCITATIONS):
        gates = [Gate("x", modes) for modes in _strongest(molecule, _EXCITATIONS - len(moves))]
        parts = ([gate for gate in gates if len(gate.qubits) == size] for size in (4, 2))
        moves += [gate.qubits for part in parts if part for gate in ordered_for_locality(part)]
    return _fermionic(moves)


def ordered_uccsd(order: str, molecule: Integrals, rng: Generator) -> Iterator[Op]:
    return _fermionic(UCCSD_ORDERS[order](*singles_and_doubles(molecule)))


def adapt(molecule: Integrals, rng: Generator) -> Iterator[Op]:
    """The same excitations, drawn at random, as ADAPT-VQE might pick them."""
    moves = _strongest(molecule)
    return _fermionic([moves[k] for k in rng.integers(len(moves), size=_ADAPT_EXCITATIONS)])


def random_excitations(molecule: Integrals, rng: Generator) -> Iterator[Op]:
    drawn = (op for _ in count() for op in excite(2 * len(molecule.one_body), rng))
    kept = (op for op in drawn if op.name != "x" and molecule.allows(op.qubits))
    return (replace(next(kept), parameter=number) for number in range(_EXCITATIONS))


def spin_orbit(molecule: Integrals, rng: Generator) -> Iterator[Op]:
    """Random excitations that keep only the total number of electrons."""
    for number in range(_EXCITATIONS):
        name, size = ("double_excitation", 4) if number % 4 else ("single_excitation", 2)
        yield Op(
            name, tuple(rng.permutation(2 * len(molecule.one_body))[:size].tolist()), (), number
        )


def lucj(molecule: Integrals, rng: Generator) -> Iterator[Op]:
    """Three complex orbital rotations, with local controlled phases between. Spins are blocked."""
    size, numbers = len(molecule.one_body), count()
    for layer in range(3):
        ops = [Op("p", (p,), (), next(numbers)) for p in range(size)]
        for depth in range(size):
            for p in range(depth % 2, size - 1, 2):
                ops.append(Op("xx_plus_yy", (p, p + 1), (math.pi / 2,), next(numbers)))
                ops.append(Op("p", (p,), (), next(numbers)))
        ops += [Op("cp", (p, p + 1), (), next(numbers)) for p in range(size - 1) if layer < 2]
        yield from ops
        yield from (replace(op, qubits=tuple(p + size for p in op.qubits)) for op in ops)
        yield from (Op("cp", (p, p + size), (), next(numbers)) for p in range(size) if layer < 2)


def chain(qubits: int, rng: Generator) -> Recipe:
    """An XXZ ring from the Neel state. Each bond has an fSim gate, and each site a field."""
    bonds = [(q, (q + 1) % qubits) for odd in (0, 1) for q in range(odd, qubits, 2)]
    ops, numbers = [Op("x", (q,)) for q in range(0, qubits, 2)], count()
    for _ in range(_CHAIN_LAYERS):
        for bond in bonds:
            ops.append(Op("xx_plus_yy", bond, (0.0,), next(numbers)))
            ops.append(Op("cp" if bond[0] % 2 else "rzz", bond, (), next(numbers)))
        ops += [Op("rz", (q,), (), next(numbers)) for q in range(qubits)]
    terms = [(0.7 if p == "Z" else 1.0, 2 * p, bond) for bond in bonds for p in "XYZ"]
    return Recipe(qubits, ops, terms=terms)


_MOLECULAR = {
    "uccsd": uccsd,
    "adapt": adapt,
    "excite": random_excitations,
    "spinorbit": spin_orbit,
    "lucj": lucj,
    "fabric": fabric,
    "hva": hva,
    **{f"uccsd.{order}": partial(ordered_uccsd, order) for order in UCCSD_ORDERS},
}


def write_conserving(folder: Path, seed: int) -> None:
    """circuit.qasm, params.txt and either FCIDUMP or hamiltonian.txt, and recipe.json for peers."""
    family, width, *variants = folder.name.split("-")
    free = sum(int(each.removeprefix("free")) for each in variants if each.startswith("free"))
    qubits, rng = int(width) - free, np.random.default_rng([seed, *folder.name.encode()])
    folder.mkdir(parents=True)
    if family == "chain":
        recipe = chain(qubits, rng)
        lines = (
            f"{weight} [{' '.join(map('{}{}'.format, letters, sites))}]"
            for weight, letters, sites in recipe.terms
        )
        (folder / "hamiltonian.txt").write_text(" +\n".join(lines))
    else:
        size, is_lattice = qubits // 2, family == "hva"
        if species := SPECIES.keys() & variants:
            molecule = symmetric_molecule(*species, size)
        else:
            molecule = (
                hubbard_lattice(size) if is_lattice else molecule_of(size, "water" in variants)
            )
        molecule.save(folder / "FCIDUMP")
        blocked = family == "lucj" or "blocked" in variants
        if family.startswith("ansatz."):
            _write_ansatz(folder, family.removeprefix("ansatz."), blocked, seed)
            return
        ops = [Op("x", (qubit,)) for qubit in range(molecule.electrons) if not is_lattice]
        ops += _MOLECULAR[family](molecule, rng)
        moved = molecule.electrons if family == "lucj" else len(ops) * blocked
        ops[:moved] = [
            replace(op, qubits=tuple(q // 2 + q % 2 * qubits // 2 for q in op.qubits))
            for op in ops[:moved]
        ]
        recipe = Recipe(qubits, ops, blocked=blocked)
    _add_free_qubits(recipe, free, rng)
    recipe.params = random_params(recipe.ops, rng)
    recipe.save(folder)
    np.savetxt(folder / "params.txt", recipe.params, "%.17g")
    spelling = next((each for each in variants if each in SPELLINGS), None)
    definitions = excitation_definitions()
    text = exported_qasm(recipe, spelling) if spelling else native_qasm(recipe, definitions)
    (folder / "circuit.qasm").write_text(text)


def molecule_of(orbitals: int, is_water: bool) -> Integrals:
    if not is_water:
        return molecules.hydrogen_cluster(orbitals)
    water = gto.M(atom=molecules.GEOMETRIES["h2o"], basis="cc-pvdz", verbose=0)
    return molecules.active_space(water, orbitals, water.nelectron)


def _write_ansatz(folder: Path, name: str, blocked: bool, seed: int) -> None:
    order = "blocked" if blocked else "interleaved"
    options = "--ansatz", name, "--spin-order", order, "--seed", str(seed), "--output", folder
    command = sys.executable, "-m", "qshard", "ansatz", folder / "FCIDUMP", *options, "--force"
    subprocess.run(command, check=True, capture_output=True)
    Recipe(0, [], blocked=blocked).save(folder)


def _add_free_qubits(recipe: Recipe, free: int, rng: Generator) -> None:
    """Each is turned ten times, and then changes the sign of some other qubit."""
    numbers = count(1 + max(op.parameter or 0 for op in recipe.ops))
    first = sum(op.name == "x" for op in recipe.ops)
    for qubit in [*range(recipe.qubits, recipe.qubits + free)] * 10:
        place, other = rng.integers(first, len(recipe.ops)), int(rng.integers(recipe.qubits))
        recipe.ops[place:place] = Op("ry", (qubit,), (), next(numbers)), Op("cz", (qubit, other))
    recipe.qubits += free
