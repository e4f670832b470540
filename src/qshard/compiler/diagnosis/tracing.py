"""What each of the user's gates does once the Clifford gates before it are commuted past it."""

from collections.abc import Sequence

import numpy as np

from qshard.arrays import Ints
from qshard.compiler.lowering.angles import AngleTable
from qshard.compiler.lowering.row_kinds import (
    AXIS,
    CONTROL,
    FACTOR,
    FIXED_X,
    ROOT_X,
    ROOT_Y,
    ROOT_Z,
)
from qshard.compiler.lowering.split_circuit import SplitCircuit, expansions
from qshard.compiler.lowering.tableau import ITEM, KIND, NEGATIVE, CliffordTableau, X
from qshard.model.circuit import Circuit


class GateTrace:
    """A circuit's rows, as in `SplitCircuit`, each with the position of the gate that made it."""

    def __init__(self, circuit: Circuit) -> None:
        parts = list(expansions(circuit))
        gates = [gate for expansion in parts for gate in expansion]
        split = SplitCircuit(circuit.qubits, gates, AngleTable())
        positions = np.repeat(np.arange(len(parts)), list(map(len, parts)))
        self._rows, self._qubits = split.rows, circuit.qubits
        self._positions = np.repeat(positions, np.diff(split.row_stops, prepend=0))

    def rotations_that_flip(self, wires: int) -> list[int]:
        """The positions of the gates, other than Clifford gates, that flip just these wires."""
        rows = self._rows.copy()
        rows[:, 3] = self._positions
        operands = self._pulled_back(rows)
        is_acting = np.isin(operands[:, KIND], (AXIS, FACTOR, FIXED_X))
        positions: list[int] = np.unique(
            operands[is_acting & (operands[:, X] == wires), ITEM]
        ).tolist()
        return positions

    def first_that_flips(self, positions: Sequence[int]) -> int | None:
        """Among these gates, the first with a quarter turn that is not diagonal."""
        kinds, wires = self._rows[:, 0], self._rows[:, 1]
        is_turn = np.isin(kinds, (ROOT_X, ROOT_Y, ROOT_Z))
        turns = np.flatnonzero(is_turn & np.isin(self._positions, positions))
        bits = 1 << wires[turns]
        x, z = bits * (kinds[turns] != ROOT_Z), bits * (kinds[turns] != ROOT_X)
        flipping = turns[self._probed(turns, x, z)[:, X] != 0]
        return int(self._positions[flipping[0]]) if len(flipping) else None

    def _probed(self, places: Ints, x: Ints | int, z: Ints | int) -> Ints:
        """The Pauli strings (x, z), pulled back from just before these rows."""
        probes = np.zeros((len(places), 4), np.int64)
        probes[:, 0], probes[:, 1], probes[:, 2], probes[:, 3] = CONTROL, x, z, -1
        operands = self._pulled_back(np.insert(self._rows, places, probes, axis=0))
        return operands[operands[:, ITEM] == -1, : NEGATIVE + 1]

    def _pulled_back(self, rows: Ints) -> Ints:
        return CliffordTableau(self._qubits).absorb(rows, np.zeros(len(rows), np.int64))
