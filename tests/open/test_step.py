"""Open bugs in the accuracy and the reach of a step's arithmetic."""

import numpy as np

import qshard
from tests.open.marks import expect, expect_no_error, open_bug
from tests.support.searches import dense_matrix


@open_bug("K238-imaginary-time-stops-early")
def test_a_start_with_little_of_the_lowest_state_is_cooled(cluster):
    terms = [(1.0, f"{p}{k} {p}{k + 1}") for k in range(9) for p in "XYZ"]
    chain, builder = qshard.PauliSum.from_terms(terms), qshard.CircuitBuilder(10)
    for qubit in range(5, 10):
        builder.x(qubit)
    half_filled = np.flatnonzero(np.bitwise_count(np.arange(1024)) == 5)
    levels, states = np.linalg.eigh(dense_matrix(chain, half_filled))
    weights = abs(states[-1]) ** 2 * np.exp(-6 * (levels - levels[0]))
    with expect_no_error("rounding errors may have grown"):
        found = qshard.evolve(builder.build(), chain, [3.0], imaginary=True, cluster=cluster)
    assert abs(found.energies[0] - weights @ levels / weights.sum()) < 1e-10


@open_bug("core-metric-shared-parameters-lose-digits")
def test_the_metric_of_many_layers_with_two_parameters(cluster):
    qubits, layers, point = 6, 150, np.array([2.7, 1.9])
    builder = qshard.CircuitBuilder(qubits)
    field, bond = builder.parameter(), builder.parameter()
    for _ in range(layers):
        for qubit in range(qubits):
            builder.rx(field, qubit)
        for qubit in range(qubits):
            builder.rzz(bond, qubit, (qubit + 1) % qubits)
    index = np.arange(1 << qubits)
    vectors = np.zeros((3, len(index)), np.clongdouble)  # The state and its two derivatives.
    vectors[0, 0] = 1

    def turn(parameter, pauli):
        half = np.longdouble(point[parameter]) / 2
        vectors[:] = np.cos(half) * vectors - 1j * np.sin(half) * pauli(vectors)
        vectors[1 + parameter] -= 0.5j * pauli(vectors)[0]

    for _ in range(layers):
        for qubit in range(qubits):
            turn(0, lambda own, bit=1 << qubit: own[:, index ^ bit])
        for qubit in range(qubits):
            is_odd = (index >> qubit ^ index >> (qubit + 1) % qubits) & 1
            turn(1, lambda own, signs=1 - 2 * is_odd: own * signs)
    products = vectors.conj() @ vectors.T
    wanted = products[1:, 1:] - np.outer(products[1:, 0], products[0, 1:])
    error = abs(qshard.metric(builder.build(), point, cluster=cluster) - wanted).max()
    assert error < 1e-6
    expect(error < 1e-10, error)


@open_bug("evolution-rounds-at-its-limit")
def test_an_evolution_at_the_largest_promised_size(cluster):
    """The sum of the two coefficients lies almost halfway between two doubles."""
    small, times = 2.0**-7 + 0.98 * 2.0**-53, np.linspace(97, 99, 9)
    operator = qshard.PauliSum.from_terms([(1.0, "Z0"), (small, "Z0 Z1")])
    observed = {"x": qshard.PauliSum.from_terms([(1e4, "X0")])}
    start = qshard.CircuitBuilder(2).h(0).build()
    found = qshard.evolve(start, operator, times, observed, ranks=1, cluster=cluster)
    wanted = 1e4 * np.cos(2 * (1 + np.longdouble(small)) * times)
    expect((error := abs(found.values["x"] - wanted).max()) < 1e-10, error)
