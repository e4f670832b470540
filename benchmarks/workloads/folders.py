"""Writes a workload from its name, FAMILY-QUBITS or FAMILY-QUBITS-VARIANT.

A folder holds circuit.qasm and recipe.json, and for training also params.txt and hamiltonian.txt.
A variant is a spelling or an encoding. `Job.original` says which have the same answer.
"""

import sys
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks.recipe import Recipe
from benchmarks.workloads.ansatze import LATTICE, MOLECULAR, random_params
from benchmarks.workloads.encodings import encoded, encoding_gates, reordering_signs, tapered
from benchmarks.workloads.families import FORWARD, SU2, TRAINING
from benchmarks.workloads.molecules import Integrals, hydrogen_cluster, real_molecule
from benchmarks.workloads.spellings import (
    SPELLINGS,
    excitation_definitions,
    exported_qasm,
    native_qasm,
)
from qshard.formats import read_hamiltonian, write_operator
from qshard.model.pauli import PauliSum


def write_workload(folder: Path, seed: int = 0) -> None:
    family, width, variant = (folder.name + "-").split("-")[:3]
    folder.mkdir(parents=True, exist_ok=True)
    recipe, molecule = _recipe(family, int(width), variant, seed)
    if molecule:
        molecule.save(folder / "FCIDUMP")
        operator = read_hamiltonian(
            folder / "FCIDUMP", "blocked" if recipe.blocked else "interleaved"
        )
    else:
        operator = PauliSum.from_terms(
            (coefficient, " ".join(map("{}{}".format, letters, qubits)))
            for coefficient, letters, qubits in recipe.terms
        )
    if variant in ("parity", "bk"):
        gates = encoding_gates(variant, recipe.qubits)
        recipe.ops, operator = recipe.ops + gates, encoded(operator, gates)
    elif molecule and recipe.tapered:
        operator = tapered(operator, len(molecule.one_body), molecule.electrons)
    if recipe.params:
        np.savetxt(folder / "params.txt", recipe.params, "%.17g")
        (folder / "hamiltonian.txt").write_text(write_operator(operator))
    definitions = excitation_definitions() if family == "excite" and variant != "native" else ""
    text = (
        exported_qasm(recipe, variant) if variant in SPELLINGS else native_qasm(recipe, definitions)
    )
    (folder / "circuit.qasm").write_text(text)
    recipe.save(folder)


def _recipe(family: str, qubits: int, variant: str, seed: int) -> tuple[Recipe, Integrals | None]:
    rng = np.random.default_rng([qubits + 64 * seed, *family.encode()])
    if family in FORWARD:
        return Recipe(qubits, list(FORWARD[family](qubits, rng))), None
    if family in LATTICE:
        return LATTICE[family](qubits, rng), None
    if family in MOLECULAR:
        build, name = MOLECULAR[family]
        molecule = real_molecule(name, qubits // 2)
        return build(molecule, rng), molecule
    ops = list((TRAINING | SU2)[family](qubits, rng))
    recipe = Recipe(qubits, ops, random_params(ops, rng), tapered=variant == "tapered")
    recipe.blocked = variant in ("blocked", "tapered")
    if variant == "blocked":
        moved = [qubit // 2 + qubit % 2 * qubits // 2 for qubit in range(qubits)]
        recipe.ops = [replace(op, qubits=tuple(moved[q] for q in op.qubits)) for op in ops]
        recipe.ops += [] if family == "excite" else reordering_signs(qubits // 2)
    return recipe, hydrogen_cluster(qubits // 2 + recipe.tapered)


if __name__ == "__main__":
    write_workload(Path(sys.argv[1]))
