"""Builders of ansatz circuits: the reference state, then gates with named parameters."""

from collections.abc import Iterable

import numpy as np
from msgspec import Struct

from qshard.arrays import Floats
from qshard.chemistry.molecule import Molecule, SpinOrder, qubit_map
from qshard.chemistry.occupation import reference_occupation, reference_qubits
from qshard.displays import show_briefly
from qshard.model.circuit import Circuit, Gate
from qshard.model.expression import Expression, parameter, substitute
from qshard.model.gates import GATES, IMAGINARY
from qshard.model.meaning import Meaning
from qshard.model.spin_order import in_spin_order


class Ansatz(Struct, frozen=True, eq=False):
    """A parameterised circuit, and the values at which its training starts."""

    circuit: Circuit
    params: Floats

    def with_spin_order(self, order: SpinOrder) -> "Ansatz":
        """Return the same ansatz, whose circuit and parameters carry this spin order."""
        meaning = Meaning(sites=self.circuit.qubits // 2).in_order(order)
        return Ansatz(self.circuit.with_meaning(meaning), in_spin_order(self.params, order))

    _repr_pretty_ = show_briefly


class AnsatzBuilder:
    """Collects the gates of an ansatz, and the names and starting values of its parameters."""

    def __init__(self, qubits: int, filled: Iterable[int], seed: int = 0) -> None:
        self.qubits = qubits
        self.gates = [Gate("x", (qubit,)) for qubit in filled]
        self._parameters: dict[str, tuple[Expression, complex]] = {}
        self._rng = np.random.default_rng(seed)

    def parameter(self, name: str, start: complex) -> Expression:
        """Asking for a name again gives the same parameter."""
        new = parameter(len(self._parameters)), complex(start)
        return self._parameters.setdefault(name, new)[0]

    def noise(self, width: float) -> float:
        """Moves a start off the reference, where many slopes vanish."""
        return width * (2 * self._rng.random() - 1)

    def finish(self) -> Ansatz:
        starts = np.array([start.real for _, start in self._parameters.values()], float)
        return Ansatz(Circuit(self.qubits, list(self._parameters), self.gates), starts)


class MolecularBuilder(AnsatzBuilder):
    """An `AnsatzBuilder` that starts at a molecule's reference and addresses its orbitals."""

    def __init__(self, molecule: Molecule, spin_order: SpinOrder, seed: int = 0) -> None:
        super().__init__(molecule.qubits, reference_qubits(molecule, spin_order), seed)
        alpha, beta = reference_occupation(molecule)
        self.spin_order = spin_order
        self.closed_shell = molecule.restricted and alpha == beta
        self.qubit: list[list[int]] = qubit_map(molecule.orbitals, spin_order).tolist()
        """By spin, then by orbital."""
        self._is_complex = molecule.is_complex

    def finish(self) -> Ansatz:
        return super().finish().with_spin_order(self.spin_order)

    def finish_excitations(self) -> Ansatz:
        """Finish the ansatz.

        With complex integrals, each excitation is followed by its imaginary partner. The partner of
        the parameter `name` is `imag_name`, and takes its start's imaginary part.
        """
        if self._is_complex:
            pairs = [*self._parameters.items()]
            partners = tuple(self.parameter(f"imag_{name}", x.imag) for name, (_, x) in pairs)
            gates, self.gates = self.gates, []
            for gate in gates:
                self.gates.append(gate)
                if GATES[gate.name].fermionic:
                    angles = (substitute(gate.angles[0], partners),)
                    self.gates.append(Gate(gate.name + IMAGINARY, gate.qubits, angles))
        return self.finish()

    def spin_parameter(self, name: str, spin: int, start: float) -> Expression:
        """Get one spin's parameter, which in a closed shell both spins share."""
        return self.parameter(name if self.closed_shell else f"{name}_{'ab'[spin]}", start)

    def orbital_rotation(self, name: str, p: int, q: int, starts: Iterable[float]) -> list[Gate]:
        """Moves electrons from orbital q to p, with one starting amplitude for each spin."""
        return [
            excitation(self.spin_parameter(name, spin, start), row[p], row[q])
            for spin, (row, start) in enumerate(zip(self.qubit, starts, strict=True))
        ]

    def pair_move(self, name: str, p: int, q: int, start: complex) -> Gate:
        """Moves both electrons of orbital q to p."""
        alpha, beta = self.qubit
        return excitation(self.parameter(name, start), alpha[p], beta[p], alpha[q], beta[q])


def excitation(amplitude: Expression, *modes: int) -> Gate:
    """exp(amplitude (T - T†)), where T fills the first half of `modes` from the second."""
    name = "fermionic_single" if len(modes) == 2 else "fermionic_double"
    return Gate(name, modes, (2.0 * amplitude,))
