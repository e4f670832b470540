"""Complex integrals and spinors, against PySCF's own solvers."""

import numpy as np
import pyscf.fci.fci_dhf_slow
import pyscf.pbc.gto
import pyscf.pbc.scf
import pyscf.x2c
import pytest
from pyscf import gto, mcscf, scf

import qshard
from qshard import chemistry, formats
from qshard.chemistry.amplitudes import spin_orbital_integrals
from qshard.compiler.planner import make_plan
from qshard.model.problem import Problem

CHAIN = "H 0 0 0; H 0 0 0.9; H 0 0.3 2.0; H 0.4 0 2.9"


@pytest.fixture(scope="module")
def cluster():
    with qshard.Connection() as connection:
        yield connection


def chain_cell(basis="sto-3g", **options):
    lattice = np.diag([4.0, 4.0, 2.2])
    atoms = "H 0 0 0; H 0 0 0.9"
    return pyscf.pbc.gto.M(atom=atoms, a=lattice, basis=basis, verbose=0, **options)


def k_point_field(count, kind=pyscf.pbc.scf.KRHF, shift=0.0, **options):
    cell = chain_cell(**options)
    points = cell.make_kpts([1, 1, count], scaled_center=[0, 0, shift])
    return kind(cell, points).density_fit().run(conv_tol=1e-11)


def with_phases(molecule, seed=1):
    """The same molecule over orbitals that are mixed by a complex unitary."""
    rng, count = np.random.default_rng(seed), molecule.orbitals
    mix = np.linalg.qr(np.eye(count) + 0.1 * rng.normal(size=(count, count, 2)) @ [1, 1j])[0]
    mix = mix * np.exp(1j * rng.uniform(0, 6, count))
    one = mix.conj().T @ molecule.one_body[0] @ mix
    parts = molecule.two_body[0], mix.conj(), mix, mix.conj(), mix
    two = np.einsum("pqrs,pa,qb,rc,sd->abcd", *parts, optimize=True)
    return qshard.Molecule.from_integrals(molecule.constant, one, two, molecule.electrons)


def spin_orbit_field():
    system = gto.M(atom="I 0 0 0; H 0 0 1.6", basis="sto-3g", verbose=0)
    return scf.GHF(system).x2c1e().run(conv_tol=1e-10)


def by_pyscf(molecule):
    """Full CI over spin orbitals, which shares no code with qshard's."""
    one, two = (each.astype(complex) for each in spin_orbital_integrals(molecule))
    solve = pyscf.fci.fci_dhf_slow.FCI().set(verbose=0, conv_tol=1e-12).kernel
    return molecule.constant + solve(one, two, molecule.qubits, sum(molecule.electrons))[0].real


def energy_from(analysis, molecule):
    one, two = molecule.one_body[0], molecule.two_body[0]
    if molecule.spinors:
        order = np.argsort(chemistry.qubit_map(molecule.orbitals, "interleaved"), None)
        one, two = (each[np.ix_(*[order] * each.ndim)] for each in molecule.spinors)
    return molecule.constant + np.sum(one * analysis.one_rdm.T) + np.sum(two * analysis.two_rdm) / 2


@pytest.mark.parametrize("count", [2, 3])
def test_a_hydrogen_chain_with_k_points_has_the_energy_of_its_supercell(count, cluster, tmp_path):
    molecule = qshard.load_molecule(field := k_point_field(count))
    assert chemistry.reference_energy(molecule) == pytest.approx(field.e_tot, abs=1e-8)
    supercell = pyscf.pbc.tools.super_cell(field.cell, [1, 1, count])
    gamma = pyscf.pbc.scf.RHF(supercell).density_fit().run(conv_tol=1e-11)
    orbitals, size = gamma.mo_coeff, 2 * count
    one, two = orbitals.T @ gamma.get_hcore() @ orbitals, gamma.with_df.ao2mo(orbitals)
    ewald = pyscf.pbc.tools.madelung(supercell, np.zeros((1, 3))) * count
    exact = pyscf.fci.direct_spin1.kernel(one, two, size, size)[0] + gamma.energy_nuc() - ewald
    ansatz = {"name": "adapt", "pool_gain": 1e-8}
    found = qshard.solve(field, run=tmp_path / "run", ansatz=ansatz, ranks=2, cluster=cluster)
    print(f"{count} k-points: {found.energy:.10f} {found.exact_energy:.10f} {exact / count:.10f}")
    assert found.exact_energy == pytest.approx(exact / count, abs=1e-6)
    assert found.energy == pytest.approx(exact / count, abs=1e-6)


@pytest.mark.parametrize(
    ("make", "size"),
    [
        (lambda: k_point_field(3, shift=0.1, basis="6-31g"), (4, 5)),
        (lambda: k_point_field(2, pyscf.pbc.scf.KUHF, 0.2, spin=2), None),
        (lambda: k_point_field(2, pyscf.pbc.scf.KROHF, 0.2, spin=2), (2, 3)),
        (lambda: chain_cell().RHF(kpt=[0, 0, 0.2]).density_fit().run(), None),
        (lambda: gto.M(atom=CHAIN, verbose=0).GHF().run(), None),
        (lambda: pyscf.x2c.UHF(gto.M(atom=CHAIN, verbose=0)).run(), range(1, 7)),
        (spin_orbit_field, (6, 8)),
    ],
)
def test_a_mean_field_keeps_its_energy_and_survives_a_file(make, size):
    choice = {"orbitals" if isinstance(size, range) else "active_space": size}
    molecule = qshard.load_molecule(field := make(), **choice)
    assert chemistry.reference_energy(molecule) == pytest.approx(field.e_tot, abs=1e-7)
    again = formats.parse_fcidump(formats.write_fcidump(molecule))
    difference = chemistry.jordan_wigner(again) - chemistry.jordan_wigner(molecule)
    assert not len(difference.coefficients) and not difference.constant
    assert bool(again.spinors) == bool(molecule.spinors)
    if molecule.spinors or molecule.electrons[0] == molecule.electrons[1]:
        assert chemistry.exact_energy(molecule) == pytest.approx(by_pyscf(molecule), abs=1e-8)


def test_generalised_orbitals_and_a_magnetic_field_give_the_full_ci_energy():
    system = gto.M(atom=CHAIN, verbose=0)
    exact = mcscf.CASCI(system.RHF().run(), 4, 4).kernel()[0]
    assert chemistry.exact_energy(qshard.load_molecule(system.GHF())) == pytest.approx(exact)
    field = system.RHF()
    core = field.get_hcore() + 0.05j * system.intor("int1e_cg_irxp")[0]
    field.get_hcore = lambda *_: core
    molecule = qshard.load_molecule(field.run(), active_space=(2, 3))
    assert molecule.is_complex
    assert chemistry.reference_energy(molecule) == pytest.approx(field.e_tot, abs=1e-8)


def test_yardsticks_and_amplitudes_do_not_depend_on_phases():
    real = qshard.load_molecule(CHAIN)
    phases = np.exp(1j * np.arange(1, 5) ** 2)
    pair = np.outer(phases.conj(), phases)
    turned = qshard.Molecule.from_integrals(
        real.constant,
        real.one_body[0] * pair,
        real.two_body[0] * np.multiply.outer(pair, pair),
        (2, 2),
    )
    assert chemistry.ccsd_t_energy(turned) == pytest.approx(chemistry.ccsd_t_energy(real), abs=1e-7)
    assert chemistry.exact_energy(with_phases(real)) == pytest.approx(chemistry.exact_energy(real))
    for amplitudes in chemistry.mp2_amplitudes, chemistry.ccsd_amplitudes:
        plain, found = amplitudes(real), amplitudes(turned)
        factor = np.outer(phases[plain.filled % 4], phases[plain.empty % 4].conj())
        np.testing.assert_allclose(found.singles, plain.singles * factor, atol=1e-6)
        wanted = plain.doubles * factor[:, None, :, None] * factor[:, None, :]
        np.testing.assert_allclose(found.doubles, wanted, atol=1e-6)


@pytest.mark.parametrize(
    ("name", "error"),
    [("adapt", 1e-4), ("uccsd", 3e-4), ("kupccgsd", 2e-3), ("givens", 0.02), ("lucj", 0.03)],
)
def test_ansatzes_reach_a_complex_ground_state(name, error, cluster, tmp_path):
    real = qshard.load_molecule(CHAIN)
    molecule = with_phases(real)
    found = qshard.solve(molecule, run=tmp_path / "run", ansatz=name, cluster=cluster)
    assert -1e-9 < found.energy - chemistry.exact_energy(real) < error
    matrices = qshard.analyze(run=tmp_path / "run", density_matrices=True, cluster=cluster)
    assert energy_from(matrices, molecule) == pytest.approx(found.energy, abs=1e-9)


@pytest.mark.parametrize(("name", "order"), [("adapt", "interleaved"), ("uccsd", "blocked")])
def test_spin_orbit_coupling_through_solve(name, order, cluster, tmp_path, caplog):
    molecule = qshard.load_molecule(spin_orbit_field(), active_space=(6, 8))
    (tmp_path / "FCIDUMP").write_text(formats.write_fcidump(molecule))
    ansatz = {"name": name, "spin_order": order}
    found = qshard.solve(tmp_path / "FCIDUMP", run=tmp_path / "run", ansatz=ansatz, cluster=cluster)
    assert found.exact_energy == pytest.approx(by_pyscf(molecule), abs=1e-8)
    assert -1e-9 < found.error < 3e-5 < found.reference_energy - found.energy
    assert "sector" not in caplog.text
    matrices = qshard.analyze(run=tmp_path / "run", density_matrices=True, cluster=cluster)
    assert energy_from(matrices, molecule) == pytest.approx(found.energy, abs=1e-9)


def test_complex_molecules_take_the_molecular_passes_of_a_sector():
    molecule = with_phases(qshard.load_molecule(CHAIN + "; H 0 1 4; H 1 0 5; H 0 0 6; H 0 1 7"))
    circuit = qshard.build_ansatz("uccsd", molecule).circuit
    plan = make_plan(Problem(circuit, chemistry.jordan_wigner(molecule)), 1, storage="auto")
    kinds = {type(each).__module__ for each in plan.phases["hamiltonian"].passes}
    assert plan.shape.sector and kinds == {"qshard.arithmetic.sector_molecular"}


def test_complex_records_as_other_programs_write_them():
    text = """&FCI NORB=2, NELEC=2, MS2=0, NPROP=1 1 2 &END
    (0.7,0.0) 1 1 1 1
    (0.1, 0.2) 1 2 1 2
    (0.1,-0.2) 2 1 2 1
    (-1.0,0.0) 1 1 0 0
    (0.25,0.5) 2 1 0 0
    (0.5,0.0) 0 0 0 0"""
    molecule = formats.parse_fcidump(text)
    assert molecule.one_body[0, 0, 1] == 0.25 - 0.5j
    assert (molecule.two_body[1, 1, 0, 1, 0], molecule.two_body[1, 0, 1, 1, 0]) == (0.1 - 0.2j, 0)
    for old, bad, cause in ("-0.2", "0.2", "given before"), ("0.7,0.0", "0.7,0.1", "Hermitian"):
        with pytest.raises(qshard.InputError, match=cause):
            formats.parse_fcidump(text.replace(old, bad))


@pytest.mark.parametrize(("method", "points"), [("KUHF", 2), ("KRHF", 3)])
def test_a_coarse_mesh_is_no_unknown_term(method, points, caplog):
    options = {"basis": "gth-szv", "pseudo": "gth-pade", "ke_cutoff": 25, "verbose": 0}
    cell = pyscf.pbc.gto.M(atom="H 0 0 0; H 0 0.1 0.8", a=np.diag([3.2, 3.2, 2.4]), **options)
    field = getattr(pyscf.pbc.scf, method)(cell, cell.make_kpts([1, 1, points])).run()
    found = chemistry.reference_energy(qshard.load_molecule(field))
    assert 1e-6 < abs(found - field.e_tot) < 1e-3 and "ke_cutoff" in caplog.text
