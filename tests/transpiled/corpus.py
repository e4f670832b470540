"""For each seed, a conserving circuit as Qiskit's transpiler leaves it."""

import math
from typing import NamedTuple

import ffsim
import numpy as np
from qiskit import QuantumCircuit, qasm2, qasm3
from qiskit.transpiler import CouplingMap, generate_preset_pass_manager

import qshard
from qshard.adapters.qiskit import to_circuit
from tests.transpiled.families import FAMILIES, pick
from tests.transpiled.starts import STARTS, determinant

BASES = [
    "cx,rz,sx,x",
    "cz,rz,sx,x",
    "ecr,rz,sx,x",
    "cz,rzz,rx,rz,sx,x",
    "cx,u",
    "cz,u",
    "cx,rx,ry,rz",
    "rzz,rx,ry,rz",
    "rxx,rx,ry,rz",
    "iswap,rx,ry,rz",
]
COUPLINGS = ["none", "line", "ring", "grid", "heavy-hex"]
WIDTHS = [8, 8, 10]
SHARE_OF_ONE_DETERMINANT = 0.7


class Recipe(NamedTuple):
    """What a seed draws. A field can be replaced without changing the others."""

    seed: int
    family: str
    start: str
    qubits: int
    free: bool
    basis: str
    coupling: str
    idle: int
    level: int
    text: str
    scale: float = 1.0
    """Of the bound angles. Qiskit approximates blocks whose angles are small."""

    def __str__(self):
        parameters = "free" if self.free else "bound"
        return (
            f"{self.seed} {self.family} {self.start} {self.qubits}+{self.idle} {parameters} "
            f"{self.basis} {self.coupling} L{self.level} {self.text}"
        )


class Sample(NamedTuple):
    recipe: Recipe
    plain: QuantumCircuit
    """The same gates on one determinant, before transpiling."""
    transpiled: QuantumCircuit
    places: list[int]
    """Where each qubit of `plain` is at the end."""
    counts: list[tuple[list[int], int]]
    """Sets of qubits of `transpiled`, with their numbers of ones at the end."""

    @property
    def sector_size(self):
        """A sector also stores idle qubits, so they are shared among the other sets."""
        sets = [(len(group), ones) for group, ones in self.counts if ones]
        idle = np.array_split(range(len(self.counts) - len(sets)), len(sets))
        return math.prod(
            math.comb(n + len(more), k) for (n, k), more in zip(sets, idle, strict=True)
        )

    def circuit(self):
        """As qshard reads it."""
        if self.recipe.text == "memory":
            return to_circuit(self.transpiled)
        writer = qasm2 if self.recipe.text == "qasm2" else qasm3
        return qshard.parse_qasm(writer.dumps(self.transpiled))


def recipe_for(seed, families=FAMILIES):
    rng = np.random.default_rng([seed, 0])
    family = families[seed % len(families)].__name__
    start = pick(rng, STARTS) if rng.random() > SHARE_OF_ONE_DETERMINANT else determinant
    free, coupling = pick(rng, [False, True]) and "ffsim" not in family, pick(rng, COUPLINGS)
    return Recipe(
        seed,
        family,
        start.__name__,
        pick(rng, WIDTHS),
        free,
        pick(rng, BASES),
        coupling,
        pick(rng, [0, 0, 2]) * (coupling != "none"),
        pick(rng, range(4)),
        pick(rng, ["memory", "memory", "qasm3", "qasm3" if free else "qasm2"]),
    )


def coupling_map(name, qubits):
    """Of the lattices, the qubits that are nearest to a central one."""
    if name in ("none", "line", "ring"):
        return None if name == "none" else getattr(CouplingMap, f"from_{name}")(qubits)
    grid = name == "grid"
    lattice = CouplingMap.from_grid(8, 8) if grid else CouplingMap.from_heavy_hex(7)
    nearest = sorted(range(lattice.size()), key=lambda q: lattice.distance(27 if grid else 24, q))
    return lattice.reduce(nearest[:qubits])


def transpile(circuit, recipe):
    manager = generate_preset_pass_manager(
        recipe.level,
        basis_gates=recipe.basis.split(","),
        coupling_map=coupling_map(recipe.coupling, circuit.num_qubits + recipe.idle),
        seed_transpiler=recipe.seed,
    )
    if "ffsim" in recipe.family:
        manager.pre_init = ffsim.qiskit.PRE_INIT
    return manager.run(circuit)


def sample_for(recipe, families=FAMILIES):
    named = {each.__name__: each for each in (*families, *STARTS, determinant)}
    rng = np.random.default_rng([recipe.seed, 1])
    body = named[recipe.family](rng, recipe.qubits, recipe.free)
    if not recipe.free:
        values = recipe.scale * rng.uniform(-1, 1, body.circuit.num_parameters)
        body = body._replace(circuit=body.circuit.assign_parameters(values))
    plain = determinant(rng, body).compose(body.circuit)
    start = named[recipe.start](rng, body)
    whole = QuantumCircuit(start.num_qubits).compose(start)
    transpiled = transpile(whole.compose(body.circuit, range(recipe.qubits)), recipe)
    layout = transpiled.layout
    places = (layout.final_index_layout() if layout else range(whole.num_qubits))[: recipe.qubits]
    counts = [
        ([places[q] for q in group], len(set(group) & set(body.occupied))) for group in body.groups
    ]
    counts += [([q], 0) for q in range(transpiled.num_qubits) if q not in places]
    return Sample(recipe, plain, transpiled, list(places), counts)
