"""Spectra and Green's functions agree with dense matrices and with PySCF."""

import numpy as np
from pyscf.fci import addons, direct_spin1
from scipy.sparse.linalg import LinearOperator, gmres

import qshard
from tests.oracle import oracle, problems, sector_problems
from tests.oracle.molecular_problems import molecular_problem
from tests.oracle.problems import INPUTS
from tests.oracle.test_evolution import dense_state, matrix_of
from tests.oracle.test_losses import assert_close, drawn_options

SEEDS = range(1, 3)
STEPS = 20
"""They suffice as far from the real axis as the spectrum is wide."""


def check_spectra(dice, qubits, ops, built, terms, fermions, probes, cluster):
    params = np.array([dice.number() for _ in range(INPUTS)])
    state, matrix = dense_state(ops, qubits, params), matrix_of(qubits, terms, fermions)
    levels, vectors = np.linalg.eigh(matrix)
    levels -= np.vdot(state, matrix @ state).real
    z = (1 + np.ptp(levels)) * np.array([1j, 0.4 - 1j])
    resolvents = np.einsum("ak,zk,bk->zab", vectors, 1 / (z[:, None] - levels), vectors.conj())
    given = drawn_options(dice, cluster) | {"steps": STEPS}
    given |= {"hamiltonian": sector_problems.pauli_sum(terms, fermions)}
    given |= {"spin_order": None if qubits % 2 else "interleaved"}

    def assert_agrees(found, operator):
        image = operator @ state
        size = np.vdot(image, image).real
        assert_close(found.at(z), resolvents @ image @ image.conj(), "spectrum", size)

    sums, dense = [*map(sector_problems.pauli_sum, probes)], [matrix_of(qubits, x) for x in probes]
    found = qshard.spectrum((built, params), {"a": sums[0], "b": sums[1]}, **given)
    assert_agrees(found.parts["a"], dense[0])
    assert_agrees(found.parts["b"], dense[1])
    found = qshard.spectrum((built, params), sums[1], imaginary_part=sums[2], **given)
    assert_agrees(found, dense[1] + 1j * dense[2])
    if qubits % 2:
        return

    orbitals, spin = dice.some(range(qubits // 2), min(qubits // 2, 2)), dice.pick([0, 1])
    indices, wanted = np.arange(1 << qubits), 0
    for sign in 1, -1:
        images = []
        for bit in (1 << 2 * orbital + spin for orbital in orbitals):
            signs = (-1.0) ** np.bitwise_count(indices & (bit - 1))
            images.append(signs * state[indices ^ bit] * ((indices & bit > 0) == (sign > 0)))
        parts = np.conj(images) @ vectors
        parts = parts if sign > 0 else parts.conj()
        wanted += np.einsum("pk,zk,qk->zpq", parts, 1 / (z[:, None] - sign * levels), parts.conj())
    found = qshard.greens_function((built, params), orbitals, spin=["up", "down"][spin], **given)
    assert_close(found.at(z), wanted, "Green's function")
    assert not found.status.failures


def test_a_seeded_sector_responds_as_its_matrix_does(seed, cluster):
    problem = sector_problems.sector_problem(seed + 300, [4, 6, 6, 8, 8, 9])
    dice, qubits, nowhere = problem.dice, problem.qubits, np.zeros(1, int)
    fermions = sector_problems.fermionic_operator(problem)
    terms = {(0, 0): 7.3} | sector_problems.pauli_terms(problem, nowhere, dice.pick([0, 0, 2]))
    probes = [
        {(1 << dice.pick(range(qubits)), 0): 0.7} if dice.odds(0.3) else {(0, 1): -2.0}
        for _ in range(3)
    ]
    probes = [x | sector_problems.pauli_terms(problem, nowhere, dice.pick([0, 3])) for x in probes]
    built = sector_problems.built(problem.ops, qubits)
    check_spectra(dice, qubits, problem.ops, built, terms, fermions, probes, cluster)


def test_a_seeded_full_vector_responds_as_its_matrix_does(seed, cluster):
    dice = problems.Dice(seed + 340)
    qubits = dice.pick([1, 2, 5, 6, 8])
    ops = [op for op in problems.generic(dice, qubits)[:25] if op.name not in ("u2", "u3")]
    built = qshard.parse_qasm(oracle.qasm(ops, qubits, INPUTS))
    terms, *probes = (problems.pauli_sum(dice, qubits) for _ in range(4))
    check_spectra(dice, qubits, ops, built, terms, (), probes, cluster)


def resolved(problem, electrons, shift, z, vector):
    """Solve (z - H + shift) x = vector with PySCF's H."""
    sector = len(problem.labels), electrons
    absorbed = direct_spin1.absorb_h1e(problem.one_body, problem.two_body, *sector, 0.5)

    def times(flat):
        real, imaginary = (
            direct_spin1.contract_2e(absorbed, part.reshape(vector.shape).copy(), *sector).ravel()
            for part in (flat.real, flat.imag)
        )
        return (z + shift) * flat - real - 1j * imaginary

    system = LinearOperator((vector.size,) * 2, times, dtype=complex)
    return gmres(system, vector.ravel().astype(complex), rtol=1e-13, restart=60)[0]


def test_a_seeded_molecule_responds_in_other_irreps_as_pyscf_s_does(seed, cluster, tmp_path):
    problem = molecular_problem(seed + 380, orbitals=8, symmetric=True)
    dice, labels, (up, down) = problem.dice, problem.labels, problem.electrons
    state = problem.state(problem.params)
    energy, z = np.vdot(state, problem.hamiltonian_times(state)).real, 1 + 15j
    given = drawn_options(dice, cluster) | {"storage": "irrep", "steps": STEPS}
    given |= {
        "hamiltonian": problem.write_fcidump(tmp_path / "f"),
        "spin_order": problem.spin_order,
    }
    start, column = (problem.circuit(), problem.params), dice.pick(range(8))

    def moved(ladder, electrons, orbital, vector=state):
        real, imaginary = (
            ladder(x.copy(), 8, electrons, orbital) for x in (vector.real, vector.imag)
        )
        return real + 1j * imaginary

    wanted = 0
    for sign, ladder in (1, addons.cre_b), (-1, addons.des_b):
        images = [moved(ladder, (up, down), orbital) for orbital in range(8)]
        point = z if sign > 0 else -z.conjugate()
        solution = resolved(problem, (up, down + sign), energy, point, images[column])
        elements = np.array([np.vdot(each, solution) for each in images])
        wanted += elements if sign > 0 else -elements.conj()
    found = qshard.greens_function(start, columns=[column], spin="down", **given)
    assert_close(found.at(z)[:, 0], wanted, "column")

    irrep = dice.pick(sorted({*(labels ^ labels[0]).tolist()})[1:])
    hops = dice.rng.normal(size=(8, 8)) * (np.bitwise_xor.outer(labels, labels) == irrep)
    hops += hops.T
    real, imaginary = (
        direct_spin1.contract_1e(hops, x.copy(), 8, (up, down)) for x in (state.real, state.imag)
    )
    image = np.array(real) + 1j * np.array(imaginary)
    operator = qshard.Molecule.from_integrals(0.0, hops, np.zeros((8,) * 4), (up, down))
    wanted = np.vdot(image, resolved(problem, (up, down), energy, z, image))
    assert_close(qshard.spectrum(start, operator, **given).at(z), wanted, "another irrep")
