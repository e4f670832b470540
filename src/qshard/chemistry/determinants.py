"""A start that is given as determinants with coefficients, and circuits that begin with it."""

from itertools import takewhile

import numpy as np
from msgspec import Struct, field
from msgspec.structs import replace

from qshard.arrays import Complexes, Ints
from qshard.chemistry.molecule import Occupation, SpinOrder, qubit_map
from qshard.errors import InputError
from qshard.model.circuit import Circuit, Gate
from qshard.model.superposition import superposition_gates


class Determinants(Struct, frozen=True):
    """A normalised state: basis states with equally many ones, the heaviest first."""

    states: tuple[int, ...] = field(name="states")
    real: tuple[float, ...] = field(name="real")
    imaginary: tuple[float, ...] = field(name="imaginary")

    @property
    def amplitudes(self) -> Complexes:
        return np.array([*map(complex, self.real, self.imaginary)])

    def occupation(self, orbitals: int, spin_order: SpinOrder) -> Occupation:
        """The orbitals that the heaviest one fills with up spins, and with down spins."""
        up, down = (self.states[0] >> qubit_map(orbitals, spin_order)) & 1
        return tuple(np.flatnonzero(up).tolist()), tuple(np.flatnonzero(down).tolist())

    def distance(self, other: "Determinants") -> float:
        """The largest difference of two amplitudes, with the best global phase."""
        states, places = np.unique([*self.states, *other.states], return_inverse=True)
        one, two = np.zeros((2, len(states)), complex)
        one[places[: len(self.states)]] = self.amplitudes
        two[places[len(self.states) :]] = other.amplitudes
        return float(abs(one - two * np.exp(1j * np.angle(np.vdot(two, one)))).max())

    def before(self, circuit: Circuit) -> Circuit:
        """The circuit with this state in place of the determinant that its first X gates make."""
        flips, ones = _reference_places(circuit), self.states[0].bit_count()
        if flips and len(flips) != ones:
            raise InputError(
                f"the circuit begins with {len(flips)} X gates, and the determinants have {ones} "
                "electrons. They take the place of those gates, so give as many, or none"
            )
        start = superposition_gates(np.array(self.states), self.amplitudes, range(circuit.qubits))
        gates = [*start, *without_reference(circuit).gates]
        return replace(circuit, gates=gates).with_meaning(circuit.meaning)


def without_reference(circuit: Circuit) -> Circuit:
    """Leave out the X gates with which a circuit begins."""
    flips = _reference_places(circuit)
    rest = [gate for place, gate in enumerate(circuit.gates) if place not in flips]
    return replace(circuit, gates=rest)


def reference_flips(circuit: Circuit) -> list[Gate]:
    """The X gates with which a circuit begins, among any gates that change no state."""
    return [circuit.gates[place] for place in _reference_places(circuit)]


def _reference_places(circuit: Circuit) -> list[int]:
    def may_lead(gate: Gate) -> bool:
        return gate.name in ("x", "gphase", "id", "u0") and not gate.controls

    leading = takewhile(may_lead, circuit.gates)
    return [place for place, gate in enumerate(leading) if gate.name == "x"]


def interleaving_signs(alpha: Ints, beta: Ints, orbitals: int) -> Ints:
    """What determinants gain if their up operators, all on the left, are sorted by orbital."""
    passed = np.zeros_like(beta)
    for shift in range(1, orbitals):
        passed ^= beta << shift
    signs: Ints = 1 - 2 * (np.bitwise_count(alpha & passed).astype(np.int64) & 1)
    return signs
