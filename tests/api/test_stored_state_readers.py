"""Every analysis of a stored state agrees with dense NumPy, whichever storage its run chose."""

import numpy as np
import pytest
from numpy.testing import assert_allclose
from scipy.linalg import expm

import qshard
from qshard import InputError, PauliSum
from qshard.chemistry import from_ladder_terms, jordan_wigner, qubit_map
from tests.support.searches import dense_matrix

SITES, QUBITS = 4, 8
CHAIN = qshard.hubbard(SITES, u=4.0)
STATES = np.arange(1 << QUBITS)


def close(found, wanted):
    assert_allclose(found, wanted, rtol=0, atol=1e-10)


def without(vectors, qubit):
    """Apply an annihilator along the last axis."""
    signs = (-1.0) ** np.bitwise_count(STATES & (1 << qubit) - 1)
    return np.where(STATES >> qubit & 1, 0, signs * vectors[..., STATES | 1 << qubit])


def densities(bra, ket, order):
    """PySCF's matrices, summed over spin."""
    modes = qubit_map(SITES, order)

    def lowered(vectors):
        return np.array([[without(vectors, qubit) for qubit in spin] for spin in modes])

    left, right = lowered(bra), lowered(ket)
    one = np.einsum("sqi,spi->pq", left.conj(), right)
    return one, np.einsum("trspi,tusqi->pqru", lowered(left).conj(), lowered(right))


def vector_of(run, cluster):
    found = qshard.analyze(run=run, amplitudes=STATES, cluster=cluster).amplitudes
    return np.array([found[k] for k in STATES.tolist()])


def perturbation(name, order):
    """Each keeps fewer counts than the one before, and the last is complex."""
    flips = [
        (0.3, [(p, 1), (q, 0)]) for x in qubit_map(SITES, order).T.tolist() for p, q in (x, x[::-1])
    ]
    return {
        "site": PauliSum.from_terms([(0.4, "Z0"), (-0.2, "Z5")]),
        "spin flips": from_ladder_terms(flips),
        "pairing": PauliSum.from_terms([(0.3, "X2 X3"), (-0.3, "Y2 Y3")]),
        "qubit flips": PauliSum.from_terms([(0.3, "X1"), (0.2, "Y6")]),
    }[name]


def check_readers(run, psi, operator, order, cluster, ranks=1):
    image = dense_matrix(operator, STATES) @ psi
    energy, (one, two) = np.vdot(psi, image).real, densities(psi, psi, order)
    asked = {"variance": True, "density_matrices": True, "correlations": True, "ranks": ranks}
    found = qshard.analyze(run=run, spin_order=order, cluster=cluster, **asked)
    close([found.energy, found.variance], [energy, np.linalg.norm(image - energy * psi) ** 2])
    close(found.one_rdm, one)
    close(found.two_rdm, two)
    up, down = STATES >> qubit_map(SITES, order)[..., None] & 1
    close(found.correlations.double_occupancy, up * down @ abs(psi) ** 2)
    between = qshard.transition(run, run, density_matrices=True, spin_order=order, cluster=cluster)
    close(between.one_rdm, one)
    close(between.two_rdm, two)


@pytest.fixture(scope="module", params=["interleaved", "blocked"])
def ground(request, cluster, tmp_path_factory):
    run = tmp_path_factory.mktemp("ground") / "r"
    qshard.exact(CHAIN, spin_order=request.param, run=run, cluster=cluster)
    return run, vector_of(run, cluster), request.param


@pytest.mark.parametrize(
    ("name", "storage"),
    [("site", "auto"), ("spin flips", "auto"), ("spin flips", "full"), ("pairing", "auto")],
)
def test_a_quenched_state(name, storage, ground, cluster, tmp_path):
    start, psi, order = ground
    operator = jordan_wigner(CHAIN, order) + perturbation(name, order)
    qshard.evolve(start, operator, [0.7], run=tmp_path, storage=storage, cluster=cluster)
    psi = expm(-0.7j * dense_matrix(operator, STATES)) @ psi
    check_readers(tmp_path, psi, operator, order, cluster)
    between = qshard.transition(start, tmp_path, density_matrices=True, cluster=cluster)
    close(between.two_rdm, densities(ground[1], psi, order)[1])


@pytest.mark.parametrize("name", ["spin flips", "pairing", "qubit flips"])
@pytest.mark.parametrize("is_trained", [False, True])
def test_a_state_that_keeps_more_than_its_hamiltonian(name, is_trained, ground, cluster, tmp_path):
    start, _, order = ground
    operator, gates = (
        jordan_wigner(CHAIN, order) + perturbation(name, order),
        qshard.CircuitBuilder(8),
    )
    circuit = gates.fermionic_single(gates.parameter(), *qubit_map(SITES, order)[0, :2]).build()
    if is_trained:
        qshard.train(circuit, operator, [0.3], start=start, run=tmp_path, steps=1, cluster=cluster)
    else:
        qshard.evolve(start, operator, [2], step=(circuit, [0.3]), run=tmp_path, cluster=cluster)
    check_readers(tmp_path, vector_of(tmp_path, cluster), operator, order, cluster)


@pytest.mark.parametrize("order", ["interleaved", "blocked"])
@pytest.mark.parametrize("is_step", [False, True])
def test_a_state_of_one_irrep_on_several_ranks(is_step, order, cluster, tmp_path):
    molecule = qshard.load_molecule("H 0 0 0; H 0 0 1; H 0 0 2; H 0 0 3")
    own = {"storage": "irrep", "ranks": 2, "cluster": cluster}
    start = qshard.exact(molecule, spin_order=order, run=tmp_path / "start", **own)[0]
    operator = jordan_wigner(molecule, order) + perturbation("spin flips", order)
    step = qshard.CircuitBuilder(QUBITS).rzz(0.4, 1, 6).build() if is_step else None
    qshard.evolve(start, operator, [1], step=step, run=(run := tmp_path / "r"), **own)
    check_readers(run, vector_of(run, cluster), operator, order, cluster, ranks=3)


@pytest.mark.parametrize("seed", range(6))
def test_a_random_state_whose_sides_are_no_spins(seed, cluster, tmp_path):
    random, order = np.random.default_rng(seed), ["interleaved", "blocked"][seed % 2]
    first, step = qshard.CircuitBuilder(QUBITS), qshard.CircuitBuilder(QUBITS)
    for qubit in random.choice(QUBITS, 2 + seed % 3, replace=False).tolist():
        first.x(qubit)
    for _ in range(2 + seed):
        step.fermionic_single(random.normal(), *random.choice(QUBITS, 2, replace=False).tolist())
    operator, given = jordan_wigner(CHAIN, order), {"run": tmp_path, "cluster": cluster}
    qshard.evolve(first.build(), operator, [1], step=step.build(), spin_order=order, **given)
    check_readers(tmp_path, vector_of(tmp_path, cluster), operator, order, cluster)


def test_the_variance_of_a_stored_state_leaves_out_penalties(ground, cluster, tmp_path):
    start, _, order = ground
    gates, given = qshard.CircuitBuilder(QUBITS), {"run": tmp_path, "cluster": cluster}
    circuit = gates.ry(gates.parameter(), 0).build()
    qshard.train(circuit, CHAIN, [0.3], start=start, steps=1, penalties={"number": 2.0}, **given)
    check_readers(
        tmp_path, vector_of(tmp_path, cluster), jordan_wigner(CHAIN, order), order, cluster
    )


@pytest.mark.parametrize("is_fitted", [False, True])
def test_a_missing_hamiltonian_stays_missing(is_fitted, ground, cluster, tmp_path):
    start, _, order = ground
    given, ansatz = {"run": tmp_path, "cluster": cluster}, qshard.build_ansatz("hva", CHAIN, order)
    if is_fitted:
        loss = qshard.Loss(fidelities=[(-1.0, start)])
        qshard.train(ansatz.circuit, loss, ansatz.params, steps=1, **given)
    else:
        found = qshard.evolve(start, None, [0, 1], step=qshard.Circuit(QUBITS), **given)
        assert np.isnan(found.energies).all() and found.status.energy is None
    assert qshard.analyze(**given).energy is None
    with pytest.raises(InputError, match="needs a Hamiltonian"):
        qshard.analyze(variance=True, **given)
    with pytest.raises(InputError, match="no Hamiltonian of its own"):
        qshard.greens_function(tmp_path, [0], cluster=cluster)
    with pytest.raises(InputError, match="no Hamiltonian of its own"):
        qshard.evolve(tmp_path, None, [1.0], cluster=cluster)
