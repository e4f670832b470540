"""Carries trained parameters over to an ansatz that has other orbitals or another depth."""

import re
from collections import defaultdict
from collections.abc import Iterator
from math import prod
from operator import add

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from qshard.arrays import Complexes, Floats
from qshard.chemistry.ansatz.jastrow import givens_decomposition
from qshard.chemistry.determinants import reference_flips
from qshard.chemistry.molecule import SpinOrder, qubit_map
from qshard.chemistry.orbital_matching import transform_indices
from qshard.model.adaptation import EXCITATIONS
from qshard.model.circuit import Circuit

_NAME = re.compile(
    r"(?P<role>t|pair|single|rotation|jastrow|ry)(?P<layer>\d+)(?P<phase>_phase)?(?:_ab)?"
    r"(?P<orbitals>(?:_\d+[ab]?)+(?:_[ab])?)"
)
_FAMILIES = {
    "uccsd": r"t\d+(_\d+[ab]_\d+[ab]){1,2}",
    "pairs": r"pair\d+_\d+_\d+|single\d+_\d+_\d+(_[ab])?",
    "lucj": r"(rotation\d+(_phase(_\d+)?|_\d+)|jastrow\d+(_ab)?_\d+)_\d+(_[ab])?",
    "hardware-efficient": r"ry\d+_\d+",
}
"""The parameter names of each kind of ansatz. "pairs" covers `kupccgsd` and `givens`."""
_HUBBARD_NAME = re.compile(r"site\d+_\d+|(hop\d+|start)_\d+_\d+(_[ab])?")


class MolecularCircuit(Struct, frozen=True, eq=False):
    """A circuit of `build_ansatz`, whose parameter names tell each gate's role, layer and orbitals.

    The names survive an export to OpenQASM, while the gates do not.
    """

    circuit: Circuit
    spin_order: SpinOrder

    @property
    def modes(self) -> list[int]:
        """For each qubit, spin * orbitals + orbital."""
        return list(np.argsort(qubit_map(self.circuit.qubits // 2, self.spin_order), None).tolist())

    @property
    def filled(self) -> Floats:
        """The reference determinant: 1 at each filled [spin, orbital]."""
        modes = [self.modes[gate.qubits[0]] for gate in reference_flips(self.circuit)]
        return np.isin(np.arange(self.circuit.qubits), modes).reshape(2, -1).astype(float)

    @property
    def family(self) -> str | None:
        """None if the parameters are not named as an ansatz names them."""
        names, width = self.circuit.parameters, self.circuit.qubits
        for family, pattern in _FAMILIES.items():
            if names and all(re.fullmatch(pattern, name) for name in names):
                gates = [modes for _, _, modes in self.gates()]
                fits = gates and all(each and 0 <= min(each) <= max(each) < width for each in gates)
                return family if fits else None
        return None

    @property
    def fermionic_family(self) -> str | None:
        """The ansatz, if its names speak of orbitals and so hold in either spin order."""
        names = self.circuit.parameters
        if names and all(map(_HUBBARD_NAME.fullmatch, names)):
            return "hva"
        return None if self.family == "hardware-efficient" else self.family

    @property
    def last_layer(self) -> int:
        return max(layer for _, layer, _ in self.gates())

    def gates(self) -> Iterator[tuple[int, int, tuple[int, ...]]]:
        """For each gate that a name stands for: its parameter's index, its layer and its modes."""
        count = self.circuit.qubits // 2
        for index, name in enumerate(self.circuit.parameters):
            match = _NAME.fullmatch(name)
            assert match
            role, layer = match["role"], int(match["layer"])
            numbers = [int(each) for each in re.findall(r"\d+", match["orbitals"])]
            offsets = [count * (spin == "b") for spin in re.findall("[ab]", match["orbitals"])]
            if role == "ry":
                yield index, layer, tuple(self.modes[numbers[0] : numbers[0] + 1])
            elif role == "t":
                modes, half = [*map(add, numbers, offsets)], len(numbers) // 2
                yield index, layer, (*modes[half:], *modes[:half])
            elif role == "pair":
                yield index, layer, tuple(k + each for k in numbers[::-1] for each in (0, count))
            elif role != "jastrow":
                if role == "rotation":
                    numbers = [numbers[-1] - 1, numbers[-1]][bool(match["phase"]) :]
                for offset in offsets or (0, count):
                    yield index, layer, tuple(k + offset for k in numbers[::-1])


def transferred_params(
    old: MolecularCircuit, params: Floats, new: MolecularCircuit, orbitals: Floats
) -> Floats:
    """Parameters with which `new` prepares the state of `old`, or one near it.

    Column p of `orbitals` is old spin orbital p over the new ones. Both circuits have the same
    `family`. Layers and excitations that only `new` has do nothing.
    """
    if new.family == "hardware-efficient":
        return _hardware_efficient(old, params, new, orbitals)
    if new.family == "lucj":
        return _jastrow(old, params, new, orbitals)
    return _excitations(old, params, new, orbitals)


def relabelled(old: MolecularCircuit, orbitals: Floats) -> Circuit | None:
    """The circuit with each spin orbital replaced by the nearest new one, and with that one's sign.

    For fermionic excitations that is exact if orbitals only changed sign or place. None if two have
    the same nearest one, or other gates would have to move.
    """
    qubit_of = qubit_map(old.circuit.qubits // 2, old.spin_order).ravel()
    nearest = np.abs(orbitals).argmax(axis=0)[old.modes]
    targets, signs = qubit_of[nearest].tolist(), np.sign(orbitals[nearest, old.modes]).tolist()
    if targets == sorted(set(targets)) and min(signs) > 0:
        return old.circuit
    names = {gate.name for gate in old.circuit.gates}
    if len(set(targets)) < len(targets) or not names <= {"x", *EXCITATIONS}:
        return None
    gates = [
        replace(
            gate,
            qubits=tuple(targets[qubit] for qubit in gate.qubits),
            angles=tuple(prod(signs[k] for k in gate.qubits) * angle for angle in gate.angles),
        )
        for gate in old.circuit.gates
    ]
    return Circuit(old.circuit.qubits, old.circuit.parameters, gates)


def _excitations(
    old: MolecularCircuit, params: Floats, new: MolecularCircuit, orbitals: Floats
) -> Floats:
    """Each layer's amplitudes transform as a tensor. That is exact for changes of sign, and
    otherwise up to the order of the excitations. Layers beyond the new depth join the last one.
    """
    last = new.last_layer
    sources, targets = defaultdict(list), defaultdict(list)
    for index, layer, modes in old.gates():
        sources[min(layer, last), len(modes)].append((*modes, index))
    for index, layer, modes in new.gates():
        targets[layer, len(modes)].append((*modes, index))
    sums, uses = np.zeros((2, len(new.circuit.parameters)))
    for (layer, rank), rows in targets.items():
        if (layer, rank) in sources:
            *old_modes, indices = np.array(sources[layer, rank]).T
            generator = np.zeros((old.circuit.qubits,) * rank)
            np.add.at(generator, tuple(old_modes), params[indices])
            for axes in [(1, 0)] if rank == 2 else [(1, 0, 2, 3), (0, 1, 3, 2), (2, 3, 0, 1)]:
                generator = generator - generator.transpose(axes)
            *new_modes, indices = np.array(rows).T
            np.add.at(sums, indices, transform_indices(generator, orbitals.T)[tuple(new_modes)])
            np.add.at(uses, indices, 1)
    return np.asarray(sums / np.maximum(uses, 1))


def _hardware_efficient(
    old: MolecularCircuit, params: Floats, new: MolecularCircuit, orbitals: Floats
) -> Floats:
    """New layers go first, where their CZ gates meet a basis state and so do nothing.

    An orbital's change of sign is a Z, which reverses each RY on its qubit.
    """
    added = new.last_layer - old.last_layer
    trained = {(layer, modes): params[index] for index, layer, modes in old.gates()}
    start = np.zeros(len(new.circuit.parameters))
    for index, layer, (mode,) in new.gates():
        source = int(np.abs(orbitals[mode]).argmax())
        start[index] = np.sign(orbitals[mode, source]) * trained.get((layer - added, (source,)), 0)
    return start


def _jastrow(
    old: MolecularCircuit, params: Floats, new: MolecularCircuit, orbitals: Floats
) -> Floats:
    """The last orbital rotation absorbs the change of orbitals exactly."""
    values = dict(zip(old.circuit.parameters, params.tolist(), strict=True))
    if orbitals.shape[0] == orbitals.shape[1]:
        last = min(old.last_layer, new.last_layer)
        unitary = orbitals @ _rotation_from_layer(old, params, last)
        count = len(unitary) // 2
        for spin, block in enumerate((unitary[:count, :count], unitary[count:, count:])):
            for label, _, value in givens_decomposition(block):
                name = f"rotation{last}_{label}"
                values[name] = values[f"{name}_{'ab'[spin]}"] = value
    return np.array([values.get(name, 0.0) for name in new.circuit.parameters])


def _rotation_from_layer(old: MolecularCircuit, params: Floats, first: int) -> Complexes:
    """The product of the orbital rotations from layer `first` on, over spin orbitals."""
    unitary = np.eye(old.circuit.qubits, dtype=complex)
    # A rotation declares its parameters from its last gate to its first.
    for index, layer, modes in sorted(old.gates(), key=lambda gate: (gate[1], -gate[0])):
        if layer >= first and len(modes) == 1:
            unitary[modes[0]] *= np.exp(1j * params[index])
        elif layer >= first:
            cos, sin = np.cos(params[index]), np.sin(params[index])
            unitary[list(modes)] = np.array([[cos, sin], [-sin, cos]]) @ unitary[list(modes)]
    return unitary
