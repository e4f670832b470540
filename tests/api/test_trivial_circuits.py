"""Circuits with next to no work plan and run at the sizes where the large paths switch on."""

from functools import cache

import numpy as np
import pytest

import qshard
from tests.compiler.pinned import molecule

ANGLE, HALF = 0.6, np.sqrt(0.5)
KINDS = "empty", "determinant", "one rotation", "one excitation", "Clifford"


def circuit_of(kind, qubits):
    """Return a circuit, its few amplitudes, and their derivatives by its parameter, if any."""
    builder, filled = qshard.CircuitBuilder(qubits), 2 * (qubits // 4)
    start = (1 << filled) - 1 if kind in ("determinant", "one excitation") else 0
    for qubit in range(start.bit_count()):
        builder.x(qubit)
    cos, sin = np.cos(ANGLE / 2), np.sin(ANGLE / 2)
    if kind == "one rotation":
        builder.ry(builder.parameter(), qubits - 1)
        other = 1 << qubits - 1
    elif kind == "one excitation":  # An RY between the two places of one electron.
        low, high = filled - 1, qubits - 1
        builder.cx(high, low).cry(builder.parameter(), low, high).cx(high, low)
        other = start ^ 1 << low ^ 1 << high
    elif kind == "Clifford":
        builder.h(0).s(0)
        for qubit in range(qubits - 1):
            builder.cx(qubit, qubit + 1)
        return builder.build(), {0: HALF, (1 << qubits) - 1: 1j * HALF}, None
    else:
        return builder.build(), {start: 1.0}, None
    return builder.build(), {start: cos, other: sin}, {start: -sin / 2, other: cos / 2}


@cache
def operator_of(qubits):
    return 0.01 * molecule(qubits // 2)


def element(bra, operator, ket):
    total = operator.constant * sum(np.conj(bra[index]) * ket[index] for index in ket)
    for row, column in ((row, column) for row in bra for column in ket):
        own = operator.x == row ^ column
        x, z = operator.x[own], operator.z[own]
        phases = 1j ** (np.bitwise_count(x & z) + 2 * np.bitwise_count(z & column))
        total += np.conj(bra[row]) * ket[column] * (operator.coefficients[own] @ phases)
    return total.real


@pytest.mark.parametrize("storage", ["full", "auto"])
@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize(
    ("qubits", "ranks"),
    [
        (26, 3),
        *(pytest.param(*own, marks=pytest.mark.slow) for own in [(22, None), (28, 15), (38, 512)]),
    ],
)
def test_they_plan(qubits, ranks, kind, storage):
    circuit = circuit_of(kind, qubits)[0]
    forecast = qshard.plan(circuit, operator_of(qubits), ranks=ranks, storage=storage)
    assert forecast.vectors == 2


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize(
    ("qubits", "storage", "ranks"),
    [
        pytest.param(*size, ranks, marks=() if (size[0], ranks) == (26, 2) else pytest.mark.slow)
        for size in [(22, "full"), (26, "auto")]
        for ranks in (None, 2, 3)
    ],
)
def test_they_run(qubits, storage, ranks, kind, cluster):
    """Both sizes take just over 16 MiB. Other circuits than the determinants take a full vector."""
    qubits = qubits if kind in ("determinant", "one excitation") else 22
    (circuit, state, slopes), operator = circuit_of(kind, qubits), operator_of(qubits)
    where = {"storage": storage, "ranks": ranks, "cluster": cluster}
    params = [ANGLE] * len(circuit.parameters)
    found = qshard.evaluate(circuit, operator, params, gradient=True, **where)
    wanted = [element(state, operator, state)]
    wanted += [2 * element(slopes, operator, state)] if slopes else []
    np.testing.assert_allclose([found.energy, *found.gradient], wanted, rtol=0, atol=1e-10)
    saved = qshard.simulate(circuit, params, amplitudes=list(state), **where)
    np.testing.assert_allclose(list(saved.amplitudes.values()), list(state.values()), atol=1e-10)
