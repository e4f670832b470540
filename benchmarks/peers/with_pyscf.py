"""Circuits that conserve electrons, inside their one sector: NumPy for gates and PySCF for H."""

from collections.abc import Callable
from pathlib import Path

import numpy as np

from benchmarks.peers.sectors import Sector, read_integrals
from benchmarks.recipe import Op, Recipe


def prepare(folder: Path, recipe: Recipe, threads: int) -> Callable[[], list[float]]:
    integrals = read_integrals(folder)
    sector = Sector(integrals, (integrals["NELEC"] // 2,) * 2, recipe.blocked)
    gates = [_Gate(op, recipe, sector) for op in recipe.ops if op.name != "x"]
    kind = float if all(np.isrealobj(gate.weight) for gate in gates) else complex

    def step() -> list[float]:
        state = np.zeros(len(sector.rows) * len(sector.columns), kind)
        state[0] = 1
        for gate in gates:
            gate.apply(state, gate.addresses(), 1)
        image = sector.apply(state.reshape(len(sector.rows), -1)).ravel()
        energy, gradient = np.vdot(state, image).real, [0.0] * len(recipe.params)
        for gate in reversed(gates):
            addresses = gate.addresses()
            kets, bras = (gate.apply(vector, addresses, -1) for vector in (state, image))
            gradient[gate.parameter] += gate.slope(bras, kets)
        return [float(energy), *gradient]

    return step


class _Gate:
    """Turns determinants with the later qubits filled towards those with the earlier ones filled.

    A phase gate instead multiplies those with all its qubits filled.
    """

    def __init__(self, op: Op, recipe: Recipe, sector: Sector) -> None:
        self.parameter, (self._angle,) = op.parameter, recipe.angles(op)
        half = len(op.qubits) // 2
        fillings = [op.qubits] if op.name in ("p", "cp") else [op.qubits[half:], op.qubits[:half]]
        self._places = [_matching(sector, op.qubits, filled) for filled in fillings]
        self.weight = 1j if op.name in ("p", "cp") else 1.0
        """What the amplitude that moves is multiplied by."""
        if op.name == "xx_plus_yy":
            self.weight = -1j * np.exp(-1j * op.angles[0])
        elif op.name.startswith("fermionic"):
            spans = zip(op.qubits[::2], op.qubits[1::2], strict=True)
            string = sum((1 << high) - (2 << low) for low, high in spans)
            rows, columns = self._places[0]
            states = sector.rows[rows // len(sector.columns)] | sector.columns[columns]
            self.weight = (-1.0) ** np.bitwise_count(states & string)

    def addresses(self) -> list[np.ndarray]:
        return [rows + columns for rows, columns in self._places]

    def apply(self, vector: np.ndarray, addresses: list[np.ndarray], sign: int) -> list[np.ndarray]:
        """Returns the amplitudes that were there."""
        old = [vector[address] for address in addresses]
        if len(old) == 1:
            vector[addresses[0]] = old[0] * np.exp(1j * sign * self._angle)
        else:
            cosine, moved = np.cos(self._angle / 2), sign * np.sin(self._angle / 2) * self.weight
            vector[addresses[0]] = cosine * old[0] - np.conj(moved) * old[1]
            vector[addresses[1]] = moved * old[0] + cosine * old[1]
        return old

    def slope(self, bras: list[np.ndarray], kets: list[np.ndarray]) -> float:
        if len(kets) == 1:
            return float(-2 * np.vdot(bras[0], kets[0]).imag)
        if np.ndim(self.weight):
            return float(
                (
                    np.vdot(bras[1], self.weight * kets[0])
                    - np.vdot(self.weight * bras[0], kets[1])
                ).real
            )
        return float((self.weight * (np.vdot(bras[1], kets[0]) - np.vdot(kets[1], bras[0]))).real)


def _matching(
    sector: Sector, qubits: tuple[int, ...], filled: tuple[int, ...]
) -> tuple[np.ndarray, ...]:
    mask, value = (sum(1 << qubit for qubit in each) for each in (qubits, filled))
    rows, columns = (
        np.flatnonzero(bits & mask == value & np.bitwise_or.reduce(bits))
        for bits in (sector.rows, sector.columns)
    )
    return rows[:, None] * len(sector.columns), columns
