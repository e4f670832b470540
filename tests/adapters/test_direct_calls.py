"""Calls that users make of the adapters themselves, which their hosts would not."""

import threading
from concurrent.futures import ThreadPoolExecutor

import ffsim
import numpy as np
import pytest
from pyscf import fci, gto, scf
from qiskit import QuantumCircuit
from qiskit.quantum_info import SparsePauliOp

import qshard
from qshard.adapters.pyscf import FciSolver
from qshard.adapters.qiskit import Estimator, to_circuit, to_qiskit
from qshard.cluster.client.session import Session

SITES = 4


@pytest.fixture(scope="module")
def cluster():
    with qshard.Connection() as connection:
        yield connection


def ring(flux=0.0):
    hops = np.diag(0.05 * np.arange(SITES)) - np.exp(1j * flux) * np.roll(np.eye(SITES), 1, 1)
    repulsion = np.zeros((SITES,) * 4)
    np.einsum("pppp->p", repulsion)[:] = 2
    return np.real_if_close(hops + hops.conj().T), repulsion


@pytest.mark.parametrize("kind", ["adapt", "exact"])
def test_complex_integrals_give_complex_density_matrices(kind, cluster):
    (one, two), electrons = ring(0.3), (2, 1)
    operator = ffsim.linear_operator(ffsim.MolecularHamiltonian(one, two), SITES, electrons)
    state = np.linalg.eigh(operator @ np.eye(operator.shape[0], dtype=complex))[1][:, 0]
    wanted = ffsim.rdms(state, SITES, electrons, spin_summed=False).swapaxes(1, 2)
    assert abs(wanted.imag).max() > 1e-2
    solver = FciSolver(kind, cluster=cluster)
    energy, ci = solver.kernel(one, two, SITES, electrons)
    assert np.array(solver.make_rdm1s(ci, SITES, electrons)) == pytest.approx(wanted, abs=1e-4)
    first, second = solver.make_rdm12(ci, SITES, electrons)
    rebuilt = np.einsum("pq,qp", one, first) + np.sum(two * second) / 2
    assert rebuilt == pytest.approx(energy, abs=1e-10)


@pytest.mark.parametrize("kind", ["adapt", "exact"])
def test_a_rough_solution_is_for_the_electrons_that_are_asked_for(kind, cluster):
    solver = FciSolver(kind, **({"cluster": cluster} if kind == "exact" else {}))
    solver.kernel(*ring(), SITES, (1, 1))
    wanted = fci.direct_spin1.kernel(*ring(), SITES, (2, 1))[0]
    assert solver.approx_kernel(*ring(), SITES, (2, 1))[0] == pytest.approx(wanted, abs=1e-6)


def test_a_rough_solution_does_not_follow_a_start_of_another_sz():
    solver = FciSolver()
    triplet = solver.kernel(*ring(), SITES, (2, 0))[1]
    wanted = solver.kernel(*ring(), SITES, (1, 1))[0]
    found = solver.approx_kernel(*ring(), SITES, (1, 1), ci0=triplet)[0]
    assert found == pytest.approx(wanted, abs=1e-6)


@pytest.mark.parametrize("kind", [int, np.float32, complex])
def test_the_repulsion_may_have_any_type_of_number(kind):
    one, two = ring()
    found = FciSolver().kernel(one, two.astype(kind), SITES, (1, 1))[0]
    assert found == pytest.approx(fci.direct_spin1.kernel(one, two, SITES, (1, 1))[0], abs=1e-6)


def test_a_mole_whose_electrons_were_set_is_stored_with_their_charge():
    mole = gto.M(atom="Be 0 0 0; H 0 0 1.3", spin=1, verbose=0)
    mole.nelectron, mole.spin = 4, 0
    molecule = qshard.load_molecule(scf.RHF(mole).run(), active_space=(2, 2))
    assert gto.M(**molecule.orbital_basis.mole, verbose=0).nelec == (2, 2)


def test_exporting_a_circuit_of_doubtful_order_names_a_remedy_that_works():
    given, layer = QuantumCircuit(8), ffsim.random.random_ucj_op_spin_balanced(4, seed=1)
    given.append(ffsim.qiskit.PrepareHartreeFockJW(4, (2, 2)), range(8))
    given.append(ffsim.qiskit.UCJOpSpinBalancedJW(layer), range(8))
    circuit = to_circuit(given)
    with pytest.raises(qshard.InputError, match=r'circuit.with_spin_order\("blocked"\)'):
        to_qiskit((circuit, []), spin_order="interleaved")
    assert to_qiskit((circuit.with_spin_order("blocked"), []), spin_order="interleaved").size()


def test_a_job_that_waits_holds_up_no_other(monkeypatch, cluster):
    waits, may_go, request = threading.Event(), threading.Event(), Session.request

    def first_waits(session, asked):
        if not waits.is_set():
            waits.set()
            may_go.wait()
        return request(session, asked)

    def mean():
        (result,) = (
            Estimator(cluster=cluster).run([(QuantumCircuit(1), SparsePauliOp("Z"))]).result()
        )
        return result.data.evs

    monkeypatch.setattr(Session, "request", first_waits)
    with ThreadPoolExecutor(2) as threads:
        first = threads.submit(mean)
        try:
            assert waits.wait(300) and threads.submit(mean).result(300) == 1
        finally:
            may_go.set()
        assert first.result() == 1


def test_few_of_many_jobs_ask_at_once_and_another_priority_passes_them(monkeypatch, cluster):
    arrived, may_go, request = threading.Semaphore(0), threading.Event(), Session.request
    waiting = []

    def ordinary_ones_wait(session, asked):
        if not session._options.priority:
            waiting.append(asked)
            arrived.release()
            may_go.wait()
        return request(session, asked)

    def job(priority):
        estimator = Estimator(cluster=cluster, priority=priority)
        return estimator.run([(QuantumCircuit(1), SparsePauliOp("Z"))])

    monkeypatch.setattr(Session, "request", ordinary_ones_wait)
    jobs = [job(0) for _ in range(40)]
    try:
        assert all(arrived.acquire(timeout=300) for _ in range(4))
        assert job(1).result()[0].data.evs == 1
        assert len(waiting) == 4
    finally:
        may_go.set()
    assert [each.result()[0].data.evs for each in jobs] == [1] * 40
