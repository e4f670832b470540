"""Circuits as researchers use them, in their native gates."""

import math
from itertools import combinations, count

import ffsim
import numpy as np
from ffsim.qiskit import UCJOpSpinBalancedJW
from numpy.random import Generator
from qiskit import QuantumCircuit

from benchmarks.recipe import Op, Recipe
from benchmarks.workloads.molecules import Integrals

_UCC_DOUBLES = 300


def uccsd(molecule: Integrals, rng: Generator) -> Recipe:
    """All singles and the doubles with the largest MP2 amplitudes, with alternating spins."""
    qubits, filled = 2 * len(molecule.one_body), molecule.electrons
    amplitudes = molecule.mp2_doubles()

    def strength(modes: tuple[int, ...]) -> float:
        i, j, a, b = modes
        orders = ((a, b, 1), (b, a, -1))
        return abs(
            sum(
                sign * amplitudes[i // 2, j // 2, (p - filled) // 2, (q - filled) // 2]
                for p, q, sign in orders
                if (i % 2, j % 2) == (p % 2, q % 2)
            )
        )

    quadruples = [
        (*holes, *particles)
        for holes in combinations(range(filled), 2)
        for particles in combinations(range(filled, qubits), 2)
    ]
    doubles = sorted(sorted(filter(strength, quadruples), key=strength)[-_UCC_DOUBLES:])
    singles = [(i, a) for i in range(filled) for a in range(filled + i % 2, qubits, 2)]
    ops = [Op("x", (qubit,)) for qubit in range(filled)]
    for parameter, modes in enumerate(doubles + singles):
        name = "fermionic_double" if len(modes) == 4 else "fermionic_single"
        ops.append(Op(name, modes, parameter=parameter))
    return _started(qubits, ops, rng)


def fabric(molecule: Integrals, rng: Generator) -> Recipe:
    """A brick wall of pair excitations and orbital rotations, with blocked spins."""
    size, parameters = len(molecule.one_body), count()
    ops = _blocked_reference(molecule)
    for layer in range(4 * size):
        for p in range(layer % 2, size - 1, 2):
            pair = (p, p + size, p + 1, p + 1 + size)
            ops.append(Op("double_excitation", pair, parameter=next(parameters)))
            shared = next(parameters)
            ops += [Op("single_excitation", (q, q + 1), parameter=shared) for q in (p, p + size)]
    return _started(2 * size, ops, rng, blocked=True)


def lucj(molecule: Integrals, rng: Generator) -> Recipe:
    """ffsim's local unitary cluster Jastrow circuit, with each of its angles made a parameter."""
    size = len(molecule.one_body)
    pairs = [(p, p + 1) for p in range(size - 1)], [(p, p) for p in range(size)]
    operator = ffsim.UCJOpSpinBalanced.from_t_amplitudes(
        molecule.mp2_doubles(), n_reps=4, interaction_pairs=pairs
    )
    circuit = QuantumCircuit(2 * size)
    circuit.append(UCJOpSpinBalancedJW(operator), circuit.qubits)
    circuit = circuit.decompose(reps=1).decompose(["orb_rot_jw", "diag_coulomb_jw"])
    ops, params = _blocked_reference(molecule), []
    for instruction in circuit.data:
        qubits = tuple(circuit.find_bit(qubit).index for qubit in instruction.qubits)
        angle, *phase = map(float, instruction.params)
        ops.append(Op(instruction.name, qubits, tuple(phase), len(params)))
        params.append(angle)
    return Recipe(2 * size, ops, params, blocked=True)


def heisenberg(qubits: int, rng: Generator) -> Recipe:
    """Exchange gates on the bonds of a two-dimensional lattice, from the Neel state."""
    side = math.isqrt(qubits)
    bonds = [
        (q, q + 1)
        for odd in (0, 1)
        for q in range(qubits - 1)
        if q % side in range(odd, side - 1, 2)
    ]
    bonds += [(q, q + side) for odd in (0, 1) for q in range(qubits - side) if q // side % 2 == odd]
    ops = [Op("x", (q,)) for q in range(qubits) if sum(divmod(q, side)) % 2]
    for parameter, bond in enumerate(bonds * 8):
        ops += [Op(name, bond, parameter=parameter) for name in ("rxx", "ryy", "rzz")]
    terms = [(1.0, 2 * letter, bond) for bond in bonds for letter in "XYZ"]
    return _started(qubits, ops, rng, terms=terms)


def trotter(qubits: int, rng: Generator) -> Recipe:
    """The same gates with constant angles, which a transpiler rebuilds. One bond trains."""
    recipe = heisenberg(qubits, rng)
    fixed = [Op(op.name, op.qubits, recipe.angles(op)) for op in recipe.ops[:-3]]
    ops = fixed + [Op(op.name, op.qubits, parameter=0) for op in recipe.ops[-3:]]
    return _started(qubits, ops, rng, terms=recipe.terms)


def hubs(qubits: int, rng: Generator) -> Recipe:
    """Two very busy qubits that all the others interact with, as in a central-spin model."""
    bonds = [(hub, q) for hub in (0, qubits - 1) for q in range(1, qubits - 1)]
    ops, parameters = [Op("h", (q,)) for q in range(qubits)], count()
    for layer in range(12):
        ops += [
            Op(("rzz", "rxx", "ryy")[layer % 3], bond, parameter=next(parameters)) for bond in bonds
        ]
        ops += [Op("ry", (q,), parameter=next(parameters)) for q in range(qubits)]
    terms = [(float(rng.normal()), letters, bond) for bond in bonds for letters in ("XX", "ZZ")]
    return _started(qubits, ops, rng, terms=terms + [(0.5, "X", (q,)) for q in range(qubits)])


def _blocked_reference(molecule: Integrals) -> list[Op]:
    size = len(molecule.one_body)
    return [Op("x", (p + spin * size,)) for spin in (0, 1) for p in range(molecule.electrons // 2)]


def random_params(ops: list[Op], rng: Generator) -> list[float]:
    """Far from 0 and pi, so that no amplitude or derivative is small by design."""
    size = len({op.parameter for op in ops} - {None})
    return (rng.uniform(0.1, np.pi - 0.1, size) * rng.choice((-1, 1), size)).tolist()


def _started(qubits: int, ops: list[Op], rng: Generator, **fields: object) -> Recipe:
    return Recipe(qubits, ops, random_params(ops, rng), **fields)


MOLECULAR = {"uccsd": (uccsd, "h2o"), "fabric": (fabric, "n2"), "lucj": (lucj, "nh3")}
LATTICE = {"heisenberg": heisenberg, "trotter": trotter, "hubs": hubs}
