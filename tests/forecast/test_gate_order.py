"""`plan` says when excitations would send far less in another order."""

from itertools import combinations

import numpy as np
import pytest
from msgspec.structs import replace

import qshard
from qshard.chemistry.ansatz.builder import excitation
from qshard.chemistry.ansatz.ordering import ordered_for_locality
from qshard.model.builder import CircuitBuilder
from tests.support import commands

QUBITS = 20


def shuffled_doubles():
    builder = CircuitBuilder(QUBITS)
    for qubit in range(QUBITS // 2):
        builder.x(qubit)
    halves = (combinations(range(first, first + QUBITS // 2), 2) for first in (QUBITS // 2, 0))
    filled, emptied = map(list, halves)
    moves = [new + old for new in filled for old in emptied if spins(new) == spins(old)]
    chosen = np.random.default_rng(0).permutation(moves)[:300].tolist()
    gates = [excitation(builder.parameter(), *move) for move in chosen]
    return builder.build(), gates


def spins(modes):
    return sum(mode % 2 for mode in modes)


def with_gates(circuit, gates):
    return replace(circuit, gates=[*circuit.gates, *gates])


def test_the_advised_bytes_are_those_of_the_circuit_in_that_order(tmp_path):
    start, gates = shuffled_doubles()
    shuffled = qshard.plan(with_gates(start, gates), ranks=4)
    ordered = qshard.plan(with_gates(start, ordered_for_locality(gates)), ranks=4)
    assert shuffled.reordered_bytes_sent == pytest.approx(ordered.bytes_sent, rel=0.1)
    assert ordered.bytes_sent < 0.6 * shuffled.bytes_sent and ordered.reordered_bytes_sent is None
    (path := tmp_path / "c.qasm").write_text(qshard.write_qasm(with_gates(start, gates)))
    assert "In another order" in commands.qshard("plan", path, "--ranks=4").stdout


def test_layers_and_one_rank_get_no_advice():
    start, gates = shuffled_doubles()
    assert qshard.plan(with_gates(start, gates), ranks=1).reordered_bytes_sent is None
    layers = qshard.plan(with_gates(start, 8 * gates[:40]), ranks=4)
    assert layers.bytes_sent and layers.reordered_bytes_sent is None
