"""PySCF's CASCI and CASSCF with qshard's solver inside, against PySCF's own."""

import numpy as np
import psutil
import pytest
from pyscf import fci, gto, mcscf

import qshard
from qshard.adapters.pyscf import FciSolver
from qshard.cluster.admin.standing import init_cluster
from tests.support.etcd import free_ports


@pytest.fixture(scope="module")
def cluster():
    with qshard.Connection() as connection:
        yield connection


def mean_field(atoms, **options):
    return gto.M(atom=atoms, basis="6-31g", verbose=0, **options).RHF().run(conv_tol=1e-11)


def both(kind, field, orbitals, electrons, solver):
    own, inside = kind(field, orbitals, electrons).run(), kind(field, orbitals, electrons)
    inside.fcisolver = solver
    return own, inside.run()


@pytest.mark.parametrize("ranks", [1, 2])
def test_casscf_on_twelve_qubits_and_its_nuclear_gradient(ranks, cluster):
    field = mean_field("N 0 0 0; N 0 0 1.3")
    own, inside = both(
        mcscf.CASSCF, field, 6, 6, FciSolver(cluster=cluster if ranks > 1 else None, ranks=ranks)
    )
    wanted, found = (each.nuc_grad_method().kernel() for each in (own, inside))
    print(own.e_tot, inside.e_tot - own.e_tot, abs(found - wanted).max(), len(inside.ci.params))
    assert inside.converged and abs(inside.e_tot - own.e_tot) < 1e-5
    assert abs(wanted).max() > 0.1
    np.testing.assert_allclose(found, wanted, atol=1e-4)


def test_casci_on_an_open_shell_with_symmetry(cluster):
    field = mean_field("C 0 0 0; H 0 0.99 0.42; H 0 -0.99 0.42", spin=2, symmetry=True)
    solver = FciSolver({"spin_order": "blocked"}, cluster=cluster)
    own, inside = both(mcscf.CASCI, field, 6, 6, solver)
    assert inside.e_tot == pytest.approx(own.e_tot, abs=1e-5)
    assert solver.spin_square(inside.ci, 6, 6) == pytest.approx((2, 3), abs=1e-4)
    np.testing.assert_allclose(inside.make_rdm1s(), own.make_rdm1s(), atol=1e-3)
    assert abs(np.vdot(solver.ci_matrix(inside.ci), own.ci)) == pytest.approx(1, abs=1e-5)
    inside.analyze()


def test_a_scanner_follows_the_geometry_with_a_fixed_ansatz(cluster):
    field = mean_field("Li 0 0 0; H 0 0 1.6")
    own, inside = both(mcscf.CASCI, field, 3, 2, FciSolver("uccsd", cluster=cluster))
    scanners = [each.nuc_grad_method().as_scanner() for each in (own, inside)]
    (wanted, forces), (found, slopes) = (each("Li 0 0 0; H 0 0 1.7") for each in scanners)
    assert found == pytest.approx(wanted, abs=1e-6)
    np.testing.assert_allclose(slopes, forces, atol=1e-4)


@pytest.mark.parametrize("ranks", [None, 2])
def test_a_fixed_spin_and_natural_orbitals_with_a_cluster_only_if_ranks_are_asked_for(ranks):
    others = psutil.Process().children()
    field = mean_field("O 0 0 0; O 0 0 1.2")
    own, inside = (mcscf.CASCI(field, 4, (3, 3)).set(natorb=True) for _ in range(2))
    own.ci = np.diag([0.1, 0.3, 0.5, 0.8])  # From its usual start, PySCF ends on a higher singlet.
    with FciSolver(ranks=ranks) as inside.fcisolver:
        energies = [each.fix_spin_(0.5, ss=0).kernel()[0] for each in (own, inside)]
        assert energies[1] == pytest.approx(energies[0], abs=1e-5)
        np.testing.assert_allclose(inside.make_rdm1(), own.make_rdm1(), atol=1e-3)
        one = inside.fcisolver.make_rdm1(inside.ci, 4, 6)
        assert abs(one - np.diag(one.diagonal())).max() < 1e-3
        assert bool({*psutil.Process().children()} - {*others}) == bool(ranks)


def test_natural_orbitals_carry_the_state_along(cluster):
    field = mean_field("H 0 0 0; H 0 0 1; H 0 1 2; H 1 0 3")
    own, inside = (mcscf.CASCI(field, 5, 4).set(natorb=True) for _ in range(2))
    inside.fcisolver = FciSolver(cluster=cluster)
    assert inside.kernel()[0] == pytest.approx(own.kernel()[0], abs=1e-5)
    assert inside.ci.analysis.energy == pytest.approx(inside.e_tot, abs=1e-9)
    np.testing.assert_allclose(inside.make_rdm1(), own.make_rdm1(), atol=2e-3)


def test_natural_orbitals_keep_the_point_group(cluster):
    field = mean_field("O 0 0 0.1173; H 0 0.7572 -0.4692; H 0 -0.7572 -0.4692", symmetry=True)
    own, inside = (mcscf.CASCI(field, 5, 6).set(natorb=True) for _ in range(2))
    inside.fcisolver = FciSolver(cluster=cluster, storage="irrep")
    assert inside.kernel()[0] == pytest.approx(own.kernel()[0], abs=1e-5)
    assert inside.ci.analysis.energy == pytest.approx(inside.e_tot, abs=1e-9)
    assert qshard.plan(inside.ci.circuit, ranks=1, storage="irrep").group_order >= 4


def test_what_the_solver_cannot_do_is_refused(cluster):
    field = mean_field("Li 0 0 0; H 0 0 1.6", symmetry="C2v")
    for change, cause in ({"nroots": 0}, "from 1 to 32 states"), ({"wfnsym": "Eg"}, "no symmetry"):
        cas = mcscf.CASCI(field, 4, 2)
        cas.fcisolver = FciSolver(cluster=cluster).set(**change)
        with pytest.raises(qshard.InputError, match=cause):
            cas.kernel()


@pytest.mark.parametrize("order", ["interleaved", "blocked"])
def test_a_ci_matrix_has_its_energy_in_pyscf(order, cluster, monkeypatch):
    monkeypatch.setattr("qshard.api.ci_matrix.MAX_STATES", 13)
    molecule = qshard.load_molecule("H 0 0 0; H 0 0 1; H 0 1 2; H 1 0 3; H 0 0 4", spin=1)
    circuit = qshard.build_ansatz("uccsd", molecule, order).circuit
    params = np.random.default_rng(0).normal(size=len(circuit.parameters))
    options = {"spin_order": order, "cluster": cluster, "ranks": 2}
    matrix = qshard.ci_matrix(circuit, molecule, params, **options)
    energy = fci.direct_spin1.energy(molecule.one_body[0], molecule.two_body[0], matrix, 5, (3, 2))
    wanted = qshard.evaluate(circuit, molecule, params, **options).energy
    assert molecule.constant + energy == pytest.approx(wanted, abs=1e-10)


def test_a_ci_matrix_of_forty_four_qubits(cluster):
    circuit = qshard.CircuitBuilder(44).x(0).x(1).fermionic_double(0.6, 42, 43, 0, 1).build()
    matrix = qshard.ci_matrix(circuit, electrons=(1, 1), cluster=cluster)
    np.testing.assert_allclose(matrix, np.diag([np.cos(0.3), *[0] * 20, np.sin(0.3)]), atol=1e-12)


def test_on_a_standing_cluster_the_solver_leaves_no_runs_and_solve_its_yardstick(tmp_path):
    path = tmp_path / "cluster.toml"
    init_cluster(path, port=free_ports(1)[0], data_folder=str(tmp_path / "nodes"))
    try:
        qshard.cluster_up(path, nodes=2, slots=1)
        with FciSolver(cluster=path) as solver:
            own, inside = both(mcscf.CASCI, mean_field("Li 0 0 0; H 0 0 1.6"), 5, 2, solver)
        assert inside.e_tot == pytest.approx(own.e_tot, abs=1e-6)
        assert not qshard.cluster_status(path).runs
        found = qshard.solve("lih", run="lih", steps=2, cluster=path)
        notices = [getattr(each, "message", "") for each in qshard.history("lih", cluster=path)]
        assert notices.count(f"target's full CI energy: {found.exact_energy!r}") == 1
    finally:
        qshard.cluster_down(path)
