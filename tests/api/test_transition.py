"""Elements between two states, against the NumPy reference."""

import numpy as np
import pytest
from msgspec.structs import replace
from numpy.testing import assert_allclose

import qshard
from qshard.model import reference
from qshard.model.builder import CircuitBuilder
from qshard.model.circuit import Gate
from tests.compiler.pinned import excitations, ladder, molecule


def _from(circuit, filled, *last):
    gates = [gate for gate in circuit.gates if gate.name != "x"]
    return replace(circuit, gates=[*(Gate("x", (qubit,)) for qubit in filled), *gates, *last])


def _with_constant_gates():
    builder = ladder(8, 1, ("ry", "rz"))
    mix = np.linalg.qr(np.random.default_rng(2).normal(size=(4, 8)).view(complex))[0]
    builder.h(0).ccx(0, 1, 5).cz(2, 6).swap(1, 7).add("unitary", [6, 3], matrix=mix)
    return builder.p(builder.parameter(), 4).build()


def _two_orbitals():
    builder = CircuitBuilder(4).x(0).x(1)
    return builder.fermionic_double(builder.parameter(), 2, 3, 0, 1).build()


SYMMETRIC, PHASED = (
    excitations(4, 2, 9, irreps=2).circuit,
    excitations(4, 2, 7, phases=True).circuit,
)
PAIRS = {
    "one circuit": (SYMMETRIC, SYMMETRIC),
    "two irreps": (_from(SYMMETRIC, [0, 1, 3, 4]), excitations(4, 2, 8, irreps=2).circuit),
    "complex": (PHASED, _from(SYMMETRIC, [2, 3, 4, 5], Gate("z", (2,)))),
    "two values of Sz": (_from(SYMMETRIC, [0, 1, 2, 4]), SYMMETRIC),
    "an ion": (_from(SYMMETRIC, [0, 1, 2]), SYMMETRIC),
    "real vectors": (ladder(8, 2).build(),) * 2,
    "constant gates": (_with_constant_gates(), ladder(8, 2).build()),
    "idle qubits": (_two_orbitals(),) * 2,
}


def _emptied(vectors, qubits):
    """Apply each annihilator to the vectors, along a new first axis."""
    indices = np.arange(1 << qubits)
    signs = (1 - 2.0 * (np.bitwise_count(indices % (1 << qubit)) % 2) for qubit in range(qubits))
    return np.array(
        [
            vectors[..., indices | 1 << k] * sign * (~indices >> k & 1)
            for k, sign in enumerate(signs)
        ]
    )


def assert_elements(found, operators, bra, ket):
    qubits = len(ket).bit_length() - 1
    images = [ket, *(reference.apply_terms(op, ket) + op.constant * ket for op in operators)]
    assert_allclose([found.overlap, *found.operators], images @ bra.conj(), atol=1e-12, rtol=0)
    once, modes = [_emptied(vector, qubits) for vector in (bra.conj(), ket)], (qubits // 2, 2)
    twice = (_emptied(vectors, qubits).reshape(*modes, *modes, -1) for vectors in once)
    one = np.einsum("qai,pai->pq", *(vectors.reshape(*modes, -1) for vectors in once))
    assert_allclose(found.one_rdm, one, atol=1e-12, rtol=0)
    assert_allclose(found.two_rdm, np.einsum("rbpai,sbqai->pqrs", *twice), atol=1e-12, rtol=0)


@pytest.mark.parametrize("ranks", [1, 3])
@pytest.mark.parametrize("name", PAIRS)
def test_elements_between_two_circuits_are_right_with_their_phases(name, ranks, cluster):
    rng, qubits = np.random.default_rng(5), PAIRS[name][0].qubits
    states = [(circuit, rng.normal(size=len(circuit.parameters))) for circuit in PAIRS[name]]
    terms = [(0.5, "X3"), (0.7, "X1 Y2"), (0.3, "X2 Z0 X3"), (1.5, f"X{qubits // 2} X3")]
    operators = [molecule(qubits // 2), qshard.PauliSum.from_terms(terms)]
    found = qshard.transition(
        *states, operators=operators, density_matrices=True, ranks=ranks, cluster=cluster
    )
    assert_elements(found, operators, *(reference.state(*state) for state in states))


def test_a_state_with_itself_gives_its_means(cluster):
    state, operator = (SYMMETRIC, np.linspace(0.1, 0.9, 9)), molecule(4)
    found = qshard.transition(state, state, operators=[operator], cluster=cluster)
    wanted = 1, reference.expectation(SYMMETRIC, operator, state[1])
    assert_allclose([found.overlap, *found.operators], wanted, atol=1e-12, rtol=0)
    assert qshard.transition(state, state, cluster=cluster).overlap == pytest.approx(1, abs=1e-12)
