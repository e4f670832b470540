"""Problems whose terms are equal or nearly so: which are the same question, and which are not."""

import pickle
import shutil
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace
from pyscf import gto, qmmm, scf, symm
from pyscf.mcscf import avas
from scipy.linalg import block_diag, expm

import qshard
from qshard.api.inputs import load_operator
from qshard.chemistry import qubit_map
from qshard.chemistry.axis_rotation import quarter_turned
from qshard.chemistry.equivalent_orbitals import in_equivalent_orbitals
from qshard.chemistry.hamiltonian_parts import mean_field_of, repulsion_of
from qshard.chemistry.pyscf_orbitals import orbital_basis
from qshard.cli.molecules import MoleculeOptions
from qshard.formats import write_fcidump

WATER = "O 0 0 0; H 0 0.76 0.59; H 0 -0.76 0.59"
METHANE = "C 0 0 0; H .629 .629 .629; H -.629 -.629 .629; H -.629 .629 -.629; H .629 -.629 -.629"
HYDROXYL, TRIANGLE = "O 0 0 0; H 0 0 0.97", "H 1 0 0; H 0 1 0; H 0 0 1"
SQUARE = "H 0 0 0; H 1 0 0; H 1 1 0; H 0 1 0"
COMMANDS = pytest.mark.parametrize("command", [qshard.solve, qshard.exact])


def water(noise=0.0, field=0.0, kind="RHF"):
    """Water in orbitals that `noise` has turned, as another machine's rounding does."""
    mean_field = getattr(gto.M(atom=WATER, verbose=0), kind)().run(conv_tol=1e-12)
    generator = noise * np.random.default_rng(0).normal(size=(7, 7))
    mean_field.mo_coeff = mean_field.mo_coeff @ expm(generator - generator.T)
    one_body = mean_field.get_hcore() + field * mean_field.mol.intor("int1e_r")[2]
    mean_field.get_hcore = lambda *_: one_body
    return qshard.load_molecule(mean_field, active_space=(6, 5))


@pytest.mark.parametrize("kind", ["RHF", "UHF"])
def test_held_orbitals_go_on_only_if_their_rounding_changes_no_result(cluster, tmp_path, kind):
    same = {"run": tmp_path / "run", "cluster": cluster}
    qshard.solve(water(kind=kind), steps=1, **same)
    qshard.solve(water(noise=1e-14, kind=kind), steps=2, **same)
    with pytest.raises(qshard.InputError, match=r"rounded otherwise.*qshard resume"):
        qshard.solve(water(noise=3e-9, kind=kind), steps=2, **same)
    with pytest.raises(qshard.InputError, match="another Hamiltonian"):
        qshard.solve(water(noise=3e-9, field=2e-8, kind=kind), steps=2, **same)


@pytest.mark.parametrize("water", [water, partial(water, kind="UHF")], ids=["RHF", "UHF"])
def test_a_search_goes_on_in_otherwise_rounded_orbitals_only_if_they_are_no_input(
    cluster, tmp_path, mocker, water
):
    same = {"run": tmp_path / "given", "cluster": cluster}
    qshard.exact(water(), steps=1, **same)
    with pytest.raises(qshard.InputError, match=r"rounded otherwise.*qshard resume"):
        qshard.exact(water(noise=3e-9), steps=2, **same)

    machines = water(), water(noise=3e-9), water(noise=3e-9, field=2e-8)
    mocker.patch("qshard.chemistry.molecule_from_geometry", side_effect=machines)
    same["run"] = tmp_path / "geometry"
    qshard.exact(WATER, steps=1, **same)
    assert qshard.exact(WATER, **same).converged
    with pytest.raises(qshard.InputError, match="another Hamiltonian"):
        qshard.exact(WATER, **same)


def test_a_rounded_relativistic_core_is_told_from_another_hamiltonian(cluster, tmp_path):
    system = gto.M(atom="Br 0 0 0; H 0 0 1.4", symmetry=True, verbose=0)
    here = qshard.load_molecule(system.RHF().x2c().run(), active_space=(8, 5))
    rounded = replace(here.orbital_basis, mo_coeff=here.orbital_basis.mo_coeff * (1 + 1e-15))
    there = replace(here, constant=here.constant + 3e-10, orbital_basis=rounded)
    qshard.solve(here, run=tmp_path / "run", steps=1, cluster=cluster)
    with pytest.raises(qshard.InputError, match=r"rounded otherwise, by up to 3.0e-10.*resume"):
        qshard.solve(there, run=tmp_path / "run", steps=2, cluster=cluster)
    shifted = replace(here, constant=there.constant)
    with pytest.raises(qshard.InputError, match="another Hamiltonian"):
        qshard.solve(shifted, run=tmp_path / "run", cluster=cluster)


@COMMANDS
def test_sites_without_a_bond_make_another_lattice(cluster, tmp_path, command):
    same = {"run": tmp_path / "run", "steps": 1, "cluster": cluster}
    command("heisenberg 4 bonds=0-1,1-2,2-3 down=3", **same)
    with pytest.raises(qshard.InputError, match="another number of sites"):
        command("heisenberg 6 bonds=0-1,1-2,2-3 down=3", **same)


@COMMANDS
def test_an_irrep_of_another_group_is_another_state(cluster, tmp_path, command):
    def imidogen(symmetry):
        system = gto.M(atom="N 0 0 0; H 0 0 1.04", spin=2, symmetry=symmetry, verbose=0)
        return qshard.load_molecule(system.ROHF().run(), multiplicity=1, irrep="A2")

    command(imidogen(True), run=tmp_path / "run", steps=1, cluster=cluster)
    with pytest.raises(qshard.InputError, match="was started with"):
        command(imidogen("C2v"), run=tmp_path / "run", steps=1, cluster=cluster)


def test_many_tiny_terms_make_another_operator(cluster, tmp_path):
    terms = [(-1.0, "Z0 Z1"), (-0.1, "X0"), (-0.1, "X1")]
    qshard.exact(qshard.PauliSum.from_terms(terms), run=tmp_path / "run", cluster=cluster)
    changed = qshard.PauliSum.from_terms([*terms, (8e-11, "Z0"), (8e-11, "Z1")])
    with pytest.raises(qshard.InputError, match="Hamiltonian"):
        qshard.exact(changed, run=tmp_path / "run", cluster=cluster)


@pytest.mark.parametrize(
    ("command", "options"),
    [(qshard.solve, {}), (qshard.solve, {"optimize_orbitals": True}), (qshard.exact, {})],
)
def test_a_mirrored_charge_is_another_problem(cluster, tmp_path, command, options):
    def hydrogen(side):
        system = gto.M(atom="H 0 0 -0.37; H 0 0 0.37", verbose=0)
        return qmmm.mm_charge(system.RHF(), [(0, 0, 3 * side)], [1.0]).run(conv_tol=1e-12)

    one, other = map(hydrogen, (1, -1))
    other.mo_coeff = one.mo_coeff[::-1].copy()
    same = {"run": tmp_path / "run", "steps": 1, "cluster": cluster, **options}
    for _ in range(2):
        command(one.CASCI(2, 2), **same)
    with pytest.raises(qshard.InputError, match="mirror image"):
        command(other.CASCI(2, 2), **same)


def test_a_radical_whose_orbitals_came_out_turned_goes_on(cluster, tmp_path):
    system = gto.M(atom="O 0 0 0; H 0 0 0.97", basis="6-31g", spin=1, verbose=0)
    mean_field = system.ROHF().run(conv_tol=1e-12)
    same = {"run": tmp_path / "run", "cluster": cluster}
    qshard.solve(mean_field.CASCI(4, 5), steps=1, **same)
    for shell in slice(3, 5), slice(6, 8):
        mean_field.mo_coeff[shell] = [[0.6, 0.8], [-0.8, 0.6]] @ mean_field.mo_coeff[shell]
    assert qshard.solve(mean_field.CASCI(4, 5), steps=2, **same).status.step == 2


@COMMANDS
def test_the_other_of_two_degenerate_orbitals_is_another_active_space(cluster, tmp_path, command):
    along_x, along_y = (
        qshard.load_molecule("Li 0 0 0; H 0 0 1.6", orbitals=[1, k]) for k in (3, 4)
    )
    command(along_x, run=tmp_path / "run", steps=1, cluster=cluster)
    with pytest.raises(qshard.InputError, match="active space"):
        command(along_y, run=tmp_path / "run", steps=1, cluster=cluster)


@pytest.mark.parametrize("compare", [qshard.overlap, qshard.transition])
@pytest.mark.parametrize("has_orbitals", [True, False])
def test_states_are_compared_in_a_field_but_not_across_geometries(
    cluster, tmp_path, compare, has_orbitals
):
    near, far = (qshard.load_molecule(f"H 0 0 0; H 0 0 {length}") for length in (0.7, 1.4))
    in_field = replace(near, one_body=near.one_body + 0.01 * (1 - np.eye(2)), point_group=None)
    for name, molecule in {"near": near, "far": far, "field": in_field}.items():
        given = molecule if has_orbitals else replace(molecule, orbital_basis=None)
        qshard.exact(given, run=tmp_path / name, cluster=cluster)
    found = compare(tmp_path / "near", tmp_path / "field", cluster=cluster)
    assert 0.99 < abs(getattr(found, "overlap", found)) < 1 - 1e-6
    with pytest.raises(qshard.InputError, match="different orbitals"):
        compare(tmp_path / "near", tmp_path / "far", cluster=cluster)


def test_the_one_electron_part_is_read_back_from_the_qubits():
    parts = np.random.default_rng(1).normal(size=(2, 4, 4))
    one_body = parts[0] + parts[0].T + 1j * (parts[1] - parts[1].T)
    molecule = qshard.Molecule.from_integrals(0.0, one_body, np.zeros((4,) * 4), (1, 1))
    operator, up = load_operator(molecule, "interleaved"), qubit_map(4, "interleaved")[0]
    found = mean_field_of(operator, 8)[np.ix_(up, up)]
    np.testing.assert_allclose(found, one_body, rtol=0, atol=1e-14)
    assert not len(repulsion_of(operator).coefficients)


def test_a_settings_object_sets_the_history_too(cluster, tmp_path):
    same = {"run": tmp_path / "run", "steps": 1, "cluster": cluster}
    qshard.solve("lih", optimizer=qshard.OptimizerSettings("lbfgs", history=3), **same)
    with pytest.raises(qshard.InputError, match="optimizer"):
        qshard.solve("lih", optimizer=qshard.OptimizerSettings("lbfgs"), **same)


@pytest.mark.parametrize("name", ["number", "sz", "spin_squared"])
def test_a_penalty_of_zero_differs_from_none_given(cluster, tmp_path, name):
    same = {"run": tmp_path / "run", "steps": 1, "cluster": cluster}
    qshard.solve("lih", penalties=qshard.Penalties(**{name: 1.0}), **same)
    qshard.solve("lih", penalties=pickle.loads(pickle.dumps(qshard.Penalties())), **same)
    with pytest.raises(qshard.InputError, match="other penalties"):
        qshard.solve("lih", penalties=qshard.Penalties(**{name: 0.0}), **same)


@pytest.mark.parametrize("is_molecule", [True, False])
def test_an_added_point_leaves_the_first_its_run(cluster, tmp_path, is_molecule):
    same = {"run": tmp_path, "steps": 2, "cluster": cluster}
    points = [qshard.load_molecule("H 0 0 0; H 0 0 1", irrep=irrep) for irrep in (None, "A1g")]
    if not is_molecule:
        builder = qshard.CircuitBuilder(2)
        same["circuit"] = builder.ry(builder.parameter("a"), 0).build()
        points = [qshard.PauliSum.from_terms([(1.0, "Z0"), (x, "X0")]) for x in (0.0, 1e-8)]
    (before,) = qshard.sweep(points[:1], **same)
    old, new = qshard.sweep(points, **same)
    assert (old.run, old.state, new.state) == (before.run, "done", "done")
    (refused,) = qshard.sweep(points[:1], optimizer="sgd", **same)
    assert (refused.state, refused.step) == ("failed", before.step)


def test_density_matrices_leave_a_bare_circuits_qubits_spins(cluster):
    circuit = qshard.CircuitBuilder(4).h(0).x(1).cx(0, 1).z(0).x(2).build()
    found = qshard.analyze(circuit, correlations=True, density_matrices=True, cluster=cluster)
    assert found.correlations.spin_spin[0, 1] == pytest.approx(-0.75, abs=1e-12)
    assert found.one_rdm.trace() == pytest.approx(2, abs=1e-12)


def test_a_warm_start_that_has_moved_a_little_is_refused(cluster, tmp_path):
    builder = qshard.CircuitBuilder(2)
    inputs = builder.ry(builder.parameter("a"), 0).build(), qshard.PauliSum.from_terms([(1, "X0")])
    same = {"optimizer": {"name": "sgd", "learning_rate": 1e-8}, "cluster": cluster}
    warm = {"run": tmp_path / "run", "warm_start": tmp_path / "source", "steps": 1}
    qshard.train(*inputs, run=tmp_path / "source", steps=1, **same)
    qshard.train(*inputs, **warm, **same)
    qshard.resume(tmp_path / "source", steps=3, cluster=cluster)
    with pytest.raises(qshard.InputError, match="other inputs"):
        qshard.train(*inputs, **warm, **same)


def labelled(folder, labels, irrep):
    molecule = qshard.load_molecule("Li 0 0 0; H 0 0 1.6", active_space=(2, 5))
    uneven = replace(molecule, one_body=molecule.one_body + np.diag([0, 0, 0.1, 0, 0]))
    header = f"&FCI NORB=5,NELEC=2,MS2=0,ORBSYM={labels},ISYM={irrep},\n&END"
    (folder / "FCIDUMP").write_text(header + write_fcidump(uneven).partition("&END")[2])
    return qshard.load_molecule(folder / "FCIDUMP")


@pytest.mark.parametrize("states", [1, 2])
def test_an_older_run_is_refused_for_a_wider_irrep_of_the_same_number(
    states, cluster, tmp_path, mocker
):
    mocker.patch("qshard.api.molecules.with_target", lambda problem, _: problem)
    same = {"run": tmp_path / "run", "steps": 1, "states": states, "cluster": cluster}
    first, again = (qshard.solve(labelled(tmp_path, "1,1,2,3,1", 2), **same) for _ in range(2))
    assert first.energy == again.energy
    with pytest.raises(qshard.InputError, match="another ORBSYM"):
        qshard.solve(labelled(tmp_path, "1,1,2,2,1", 2), **same)


@COMMANDS
@pytest.mark.parametrize(
    ("first", "second"),
    [
        (("1,1,2,3,1", 2), ("1,1,3,2,1", 2)),
        (("1,1,2,3,1", 2), ("1,1,2,2,1", 2)),
        (("1,1,2,3,1", 4), ("1,1,4,1,1", 4)),
    ],
)
def test_an_irrep_of_other_labels_is_another_state(cluster, tmp_path, command, first, second):
    same = {"run": tmp_path / "run", "steps": 1, "cluster": cluster}
    for _ in range(2):
        command(labelled(tmp_path, *first), **same)
    with pytest.raises(qshard.InputError, match="another --run"):
        command(labelled(tmp_path, *second), **same)


@pytest.mark.parametrize("states", [1, 2])
@pytest.mark.parametrize("spins", [(1, None), (None, 1)])
def test_a_lattice_of_any_spin_is_not_its_singlet(cluster, tmp_path, states, spins):
    star = "hubbard 4 bonds=0-1,0-2,0-3"
    first, second = (qshard.load_molecule(star, multiplicity=each) for each in spins)
    same = {"run": tmp_path / "run", "states": states, "steps": 1, "cluster": cluster}
    qshard.solve(first, **same)
    with pytest.raises(qshard.InputError, match="was started with"):
        qshard.solve(second, **same)


def test_a_weak_field_outside_the_active_space_is_another_relaxation(cluster, tmp_path):
    mean_field = gto.M(atom="H 0 0 0; H 0 0 0.74", basis="cc-pvdz", verbose=0).RHF().run()
    same = {"run": tmp_path / "run", "steps": 1, "optimize_orbitals": True, "cluster": cluster}
    for _ in range(2):
        qshard.solve(mean_field.CASCI(2, 2), **same)
    one_body = mean_field.get_hcore() + 1e-5 * mean_field.mol.intor("int1e_r")[0]
    mean_field.get_hcore = lambda *_: one_body
    with pytest.raises(qshard.InputError, match="another field"):
        qshard.solve(mean_field.CASCI(2, 2), **same)


def test_a_rounded_geometry_goes_on_relaxing(cluster, tmp_path):
    atoms = "O 0 0 0; H 0 0.76 0.59; H 0 -0.760001 0.59"
    molecule = qshard.load_molecule(atoms, basis="6-31g", active_space=(4, 4))
    same = {"run": tmp_path / "run", "optimize_orbitals": True, "cluster": cluster}
    assert [qshard.solve(molecule, steps=steps, **same).status.step for steps in (1, 2)] == [1, 2]


def test_spinors_that_round_otherwise_are_told_from_another_hamiltonian(cluster, tmp_path):
    mean_field = gto.M(atom="H 0 0 0; H 0 0 1; H 0 1.1 0.3", spin=1, verbose=0).GHF().x2c1e().run()
    same = {"run": tmp_path / "run", "steps": 1, "exact": False, "cluster": cluster}
    qshard.solve(mean_field, **same)
    generator = 1e-10 * np.random.default_rng(0).normal(size=(6, 6))
    mean_field.mo_coeff = mean_field.mo_coeff @ expm(generator - generator.T)
    with pytest.raises(qshard.InputError, match=r"rounded otherwise.*qshard resume"):
        qshard.solve(rounded := qshard.load_molecule(mean_field), **same)
    with pytest.raises(qshard.InputError, match="another Hamiltonian"):
        qshard.solve(replace(rounded, constant=rounded.constant + 1e-8), **same)


def on_another_processor(mocker):
    """Have AVAS flip every other sign, and nearly swap each degenerate pair of N2's orbitals."""

    def with_other_choices(search, *inputs, **keywords):
        count, electrons, orbitals, *rest = kernel(search, *inputs, **keywords)
        energies = np.einsum("mp,mn,np->p", orbitals, search._scf.get_hcore(), orbitals)
        pairs = np.triu(abs(energies[:, None] - energies) < 1e-8, 1) * 1.2
        signs = (-1) ** np.arange(len(energies))
        return count, electrons, orbitals @ expm(pairs - pairs.T) * signs, *rest

    kernel = avas._kernel
    mocker.patch.object(avas, "_kernel", with_other_choices)


def sweep_of_one(molecule, run, **settings):
    (point,) = qshard.sweep({"point": molecule}, run=run, **settings)
    assert len(list(run.iterdir())) == 1, "it has begun another run"
    return SimpleNamespace(status=point)


@pytest.mark.parametrize(
    "command",
    [qshard.solve, partial(qshard.solve, optimize_orbitals=True), sweep_of_one, qshard.exact],
    ids=["solve", "orbitals", "sweep", "exact"],
)
def test_a_command_with_avas_goes_on_on_another_processor(cluster, tmp_path, mocker, command):
    def energy(run, steps, bond=1.1):
        molecule = MoleculeOptions(f"N 0 0 0; N 0 0 {bond}", avas="N 2p").load()
        found = command(molecule, run=tmp_path / run, steps=steps, cluster=cluster)
        return found.status.step, found.status.energy

    energy("run", 1)
    twin = energy("twin", 3)
    on_another_processor(mocker)
    assert energy("run", 3) == twin
    if command is not sweep_of_one:
        with pytest.raises(qshard.InputError, match="another Hamiltonian"):
            energy("run", 3, bond=1.10000001)


def in_other_axes(molecule, move):
    """Turn a molecule's orbitals in space. It has only s and p shells, and its atoms stay."""
    own = molecule.orbital_basis
    mole = gto.M(**own.mole, verbose=0)
    turn = block_diag(*(move if mole.bas_angular(k) else 1 for k in range(mole.nbas)))
    dipole = replace(own.dipole, integrals=np.tensordot(move, own.dipole.integrals, 1))
    return replace(
        molecule, orbital_basis=replace(own, mo_coeff=turn @ own.mo_coeff, dipole=dipole)
    )


@pytest.mark.parametrize(
    "command",
    [qshard.solve, partial(qshard.solve, optimize_orbitals=True), qshard.exact],
    ids=["solve", "orbitals", "exact"],
)
@pytest.mark.parametrize(
    ("atoms", "spin", "space", "move"),
    [
        ("O 0 0 0; H 0 0 0.97", 1, (5, 6), np.eye(3)[[1, 0, 2]]),
        ("C 0 0 0", 2, (4, 4), np.eye(3)[[1, 2, 0]]),
        ("O 0 0 0; H 0.3 0.4 0.8", 1, (5, 6), expm(np.cross(np.eye(3), [0.3, 0.4, 0.8]))),
    ],
    ids=["linear", "atom", "tilted"],
)
def test_a_radical_goes_on_where_rounding_fills_another_orbital_of_a_level(
    atoms, spin, space, move, command, cluster, tmp_path
):
    molecule = qshard.load_molecule(atoms, spin=spin, basis="6-31g", active_space=space)
    image = in_other_axes(molecule, move)
    twin = command(molecule, run=tmp_path / "twin", steps=2, cluster=cluster)
    command(molecule, run=tmp_path / "run", steps=1, cluster=cluster)
    found = command(image, run=tmp_path / "run", steps=2, cluster=cluster)
    assert found.status.energy == twin.status.energy
    with pytest.raises(qshard.InputError, match="mirror image"):
        command(replace(image, is_from_geometry=False), run=tmp_path / "run", cluster=cluster)


@pytest.mark.parametrize(
    ("atoms", "choices"),
    [
        ("Li 0 0 0; H 0 0 1.6", [{"orbitals": [1, 3]}, {"orbitals": [1, 4]}]),
        (WATER, [{"avas": "1 H 1s"}, {"avas": "2 H 1s"}]),
    ],
)
def test_a_mirrored_space_of_another_multiplicity_is_no_image(atoms, choices):
    first, second = (qshard.load_molecule(atoms, spin=0, multiplicity=3, **x) for x in choices)
    assert in_equivalent_orbitals(second, first.orbital_basis) is second


def with_functions_exchanged(molecule, order):
    """Give a molecule's orbitals the basis functions in this order, and PySCF's dipole for that."""
    own = molecule.orbital_basis
    core, active = (part[None, order] for part in (own.core, own.active))
    basis = orbital_basis(gto.M(**own.mole, verbose=0).RHF(), core, active)
    return replace(molecule, orbital_basis=basis)


@pytest.mark.parametrize("multiplicity", [2, 4])
def test_a_cation_goes_on_where_its_hole_points_along_another_axis(multiplicity, cluster, tmp_path):
    choices = {"charge": 1, "spin": 1, "active_space": (7, 5), "multiplicity": multiplicity}
    molecule = qshard.load_molecule(METHANE, **choices)
    image = with_functions_exchanged(molecule, [0, 1, 3, 4, 2, 5, 8, 6, 7])
    same = {"run": tmp_path / "run", "cluster": cluster}
    first = qshard.solve(molecule, steps=1, **same)
    found = qshard.solve(image, steps=2, **same)
    assert (found.status.step, found.state) == (2, first.state)
    mole = gto.M(atom=METHANE, symmetry=True, verbose=0)
    active = found.analysis.orbital_basis.active
    irreps = symm.label_orb_symm(mole, mole.irrep_id, mole.symm_orb, active)
    assert tuple(irreps) == molecule.point_group.orbitals
    with pytest.raises(qshard.InputError, match="mirror image"):
        qshard.solve(replace(image, is_from_geometry=False), **same)


@pytest.mark.parametrize(
    ("atoms", "options", "order"),
    [
        (SQUARE, {}, [1, 2, 3, 0]),
        (TRIANGLE, {"spin": 1}, [1, 2, 0]),
    ],
)
def test_a_mean_field_that_favours_other_equal_atoms_goes_on_with_the_run_s_dipole(
    atoms, options, order, cluster, tmp_path
):
    molecule = qshard.load_molecule(atoms, **options)
    same = {"run": tmp_path / "run", "cluster": cluster}
    qshard.solve(molecule, steps=1, **same)
    found = qshard.solve(with_functions_exchanged(molecule, order), steps=2, **same).analysis
    active, mole = molecule.orbital_basis.active, gto.M(atom=atoms, verbose=0, **options)
    density = active @ qshard.analyze(density_matrices=True, **same).one_rdm @ active.T
    wanted = scf.hf.dip_moment(mole, density, unit="AU", verbose=0)
    assert abs(found.orbital_basis.active - active).max() < 1e-10
    assert abs(found.dipole_au - wanted).max() < 1e-10


def test_no_image_exchanges_the_atoms_that_avas_may_have_named():
    molecule = qshard.load_molecule(TRIANGLE, spin=1, avas="0 H 1s")
    other = with_functions_exchanged(molecule, [1, 2, 0]).orbital_basis
    assert in_equivalent_orbitals(molecule, other) is molecule
    unnamed = replace(molecule, names_atoms=False)
    assert in_equivalent_orbitals(unnamed, other) is not unnamed


def test_a_cation_goes_on_in_other_axes_if_avas_names_only_its_centre(cluster, tmp_path):
    molecule = qshard.load_molecule(METHANE, charge=1, spin=1, basis="6-31g", avas="C 2s")
    order = [0, 1, 2, 4, 5, 3, 7, 8, 6, 9, 10, 15, 16, 11, 12, 13, 14]
    for each in molecule, with_functions_exchanged(molecule, order):
        qshard.solve(each, steps=1, run=tmp_path, cluster=cluster)


def test_a_geometry_goes_on_where_hartree_fock_converges_loosely(cluster, tmp_path, mocker):
    machines = water(), water(noise=1e-6)
    mocker.patch("qshard.chemistry.molecule_from_geometry", side_effect=machines)
    for steps in 1, 2:
        qshard.solve(WATER, steps=steps, run=tmp_path, cluster=cluster)


@COMMANDS
@pytest.mark.parametrize("noise", [3e-9, 1e-6])
def test_a_held_geometry_gets_no_answer_for_other_integrals(
    noise, command, cluster, tmp_path, mocker
):
    machines = water(), water(noise=noise)
    mocker.patch("qshard.chemistry.molecule_from_geometry", side_effect=machines)
    command(qshard.load_molecule(WATER), steps=1, run=tmp_path, cluster=cluster)
    with pytest.raises(qshard.InputError, match="qshard resume"):
        command(qshard.load_molecule(WATER), steps=2, run=tmp_path, cluster=cluster)


def test_a_square_goes_on_where_hartree_fock_ends_in_another_solution(cluster, tmp_path, mocker):
    """Rounding decides whether it pairs the atoms along the sides or along a diagonal."""
    mole, solutions = gto.M(atom=SQUARE, verbose=0), []
    for signs in [1, 1, -1, -1], [1, 0, -1, 0]:
        filled = np.array([[1, 1, 1, 1], signs]).T / 2
        field = mole.RHF().run(2 * filled @ filled.T, conv_tol=1e-12)
        solutions.append(qshard.load_molecule(field))
    mocker.patch("qshard.chemistry.molecule_from_geometry", side_effect=solutions)
    for steps in 1, 2:
        qshard.solve(SQUARE, steps=steps, run=tmp_path, cluster=cluster)


@COMMANDS
@pytest.mark.parametrize(
    ("atoms", "choices"),
    [
        (HYDROXYL, {"spin": 1, "active_space": (5, 6), "occupied": ((0, 1, 2), (0, 1))}),
        (HYDROXYL, {"spin": 1, "active_space": (7, 5), "multiplicity": 4}),
        ("C 0 0 0", {"spin": 2, "active_space": (4, 4), "multiplicity": 1}),
    ],
)
def test_a_radical_with_a_chosen_state_goes_on_in_other_axes(
    atoms, choices, command, cluster, tmp_path
):
    molecule = qshard.load_molecule(atoms, basis="6-31g", **choices)
    image = in_other_axes(molecule, np.eye(3)[[1, 0, 2] if atoms == HYDROXYL else [1, 2, 0]])
    twin = command(molecule, run=tmp_path / "twin", steps=2, cluster=cluster)
    command(molecule, run=tmp_path / "run", steps=1, cluster=cluster)
    found = command(image, run=tmp_path / "run", steps=2, cluster=cluster)
    assert (found.status.energy, found.state) == (twin.status.energy, twin.state)


def test_another_determinant_is_refused_in_other_axes_too(cluster, tmp_path):
    load = partial(qshard.load_molecule, HYDROXYL, spin=1, active_space=(3, 3))
    same = {"run": tmp_path, "steps": 1, "cluster": cluster}
    qshard.solve(load(occupied=((0, 1), (0,))), **same)
    with pytest.raises(qshard.InputError, match="was started with"):
        qshard.solve(in_other_axes(load(occupied=((0, 1), (1,))), np.eye(3)[[1, 0, 2]]), **same)


@pytest.mark.parametrize(
    ("atoms", "label"),
    [
        (METHANE, "1 H 1s"),
        ("O 0 0 -1.16; C 0 0 0; O 0 0 1.16", "0 O 2s"),
        ("N 0 0 0; N 0 0 4", "0 N 2p"),
    ],
)
def test_avas_takes_one_of_several_equal_atoms(atoms, label):
    molecule = qshard.load_molecule(atoms, avas=label)
    mole, basis = gto.M(atom=atoms, verbose=0), molecule.orbital_basis
    overlaps = basis.mo_coeff.T @ mole.intor("int1e_ovlp") @ basis.mo_coeff
    assert abs(overlaps - np.eye(len(overlaps))).max() < 1e-12
    count, electrons, _ = avas.avas(field := mole.RHF().run(), label)
    assert (molecule.orbitals, sum(molecule.electrons)) == (count, electrons)
    cas = field.CASCI(count, electrons)
    one_body, constant = cas.get_h1eff(basis.mo_coeff)
    assert abs(one_body - molecule.one_body).max() + abs(constant - molecule.constant) < 1e-10


def test_a_field_tells_the_axes_of_a_geometry_apart():
    molecule = qshard.load_molecule("O 0 0 0; H 0 0 0.97", spin=1)
    own, field = molecule.orbital_basis, 1e-8 * molecule.orbital_basis.dipole.integrals[0]
    stored = in_other_axes(molecule, np.eye(3)[[1, 0, 2]]).orbital_basis
    assert in_equivalent_orbitals(molecule, stored).orbital_basis is not own
    in_field = replace(molecule, one_body=molecule.one_body + field)
    assert in_equivalent_orbitals(in_field, stored).orbital_basis is own


@pytest.mark.parametrize(
    ("options", "angle"),
    [
        (MoleculeOptions("C 0 0 0; O 0.3 0.4 1.0", active_space="6,6"), 0.56),
        (MoleculeOptions("N 0 0 0; N 0 0 1.1", avas="N 2p", irrep="E1ux"), np.pi / 2),
    ],
)
def test_a_command_s_pairs_may_be_turned_about_the_axis(options, angle):
    molecule = options.load()
    own, is_pi = molecule.orbital_basis, np.isin(molecule.point_group.orbitals, [2, 3, 6, 7])
    turned = np.cos(angle) * own.active + np.sin(angle) * quarter_turned(own).active
    active = np.where(is_pi, turned, own.active) * (-1) ** np.arange(molecule.orbitals)
    found = in_equivalent_orbitals(molecule, replace(own, mo_coeff=np.hstack([own.core, active])))
    assert is_pi.any() and abs(found.orbital_basis.active - active).max() < 1e-12


def test_the_irreps_follow_a_degenerate_pair_that_has_changed_places():
    molecule = MoleculeOptions("N 0 0 0; N 0 0 1.1", avas="N 2p").load()
    irreps, own = molecule.point_group.orbitals, molecule.orbital_basis
    order = [{2: irreps.index(3), 3: irreps.index(2)}.get(x, k) for k, x in enumerate(irreps)]
    stored = replace(own, mo_coeff=np.hstack([own.core, own.active[:, order]]))
    found = in_equivalent_orbitals(molecule, stored)
    assert abs(found.orbital_basis.mo_coeff - stored.mo_coeff).max() < 1e-12
    assert [*found.point_group.orbitals] == [irreps[k] for k in order]
    assert abs(found.two_body[0] - molecule.two_body[0][np.ix_(*[order] * 4)]).max() < 1e-12


def test_a_caller_that_holds_other_avas_orbitals_gets_no_result_in_the_stored_ones(
    cluster, tmp_path, mocker
):
    same = {"run": tmp_path / "run", "steps": 1, "cluster": cluster}
    qshard.solve(qshard.load_molecule("N 0 0 0; N 0 0 1.1", avas="N 2p"), **same)
    on_another_processor(mocker)
    with pytest.raises(qshard.InputError, match="qshard resume"):
        qshard.solve(qshard.load_molecule("N 0 0 0; N 0 0 1.1", avas="N 2p"), **same)


@pytest.mark.parametrize("symmetry", [True, False])
def test_orbitals_that_may_change_their_irreps_make_another_problem(cluster, tmp_path, symmetry):
    systems = (
        gto.M(atom=WATER, basis="6-31g", symmetry=x, verbose=0) for x in (symmetry, not symmetry)
    )
    first, second = (qshard.load_molecule(x.RHF().run(), active_space=(4, 4)) for x in systems)
    same = {"run": tmp_path / "run", "steps": 1, "optimize_orbitals": True, "cluster": cluster}
    assert qshard.solve(first, **same).energy == qshard.solve(first, **same).energy
    with pytest.raises(qshard.InputError, match="another Hamiltonian"):
        qshard.solve(second, **same)


def test_a_search_is_refused_for_another_warm_start(cluster, tmp_path):
    for steps in 1, 3:
        qshard.solve("lih", run=tmp_path / str(steps), steps=steps, cluster=cluster)
    same = {"run": tmp_path / "run", "steps": 1, "cluster": cluster}
    for _ in range(2):
        qshard.exact("lih", warm_start=tmp_path / "1", **same)
    with pytest.raises(qshard.InputError, match="without --warm-start"):
        qshard.exact("lih", warm_start=tmp_path / "3", **same)


@COMMANDS
def test_an_ion_is_orthogonal_to_its_molecule_in_any_orbitals(cluster, tmp_path, command):
    for charge in 0, 1:
        molecule = qshard.load_molecule("Li 0 0 0; H 0 0 1.6", charge=charge, spin=charge)
        command(molecule, run=tmp_path / str(charge), cluster=cluster)
    assert qshard.overlap(tmp_path / "0", tmp_path / "1", cluster=cluster) == 0


@pytest.mark.parametrize("source", [WATER, gto.M(atom=WATER, verbose=0)])
@pytest.mark.parametrize(
    "options", [{"ansatz": "lucj"}, {"ansatz": "uccsd", "states": 2}, {"states": 2}]
)
def test_a_relaxing_circuit_that_mixes_irreps_goes_on(cluster, tmp_path, source, options):
    molecule = qshard.load_molecule(source, active_space=(4, 4))
    same = {"run": tmp_path / "run", "optimize_orbitals": True, "cluster": cluster, **options}
    assert [qshard.solve(molecule, steps=steps, **same).status.step for steps in (1, 2)] == [1, 2]


def test_another_frozen_core_makes_no_ion(cluster, tmp_path):
    for electrons in 4, 6:
        molecule = qshard.load_molecule(WATER, active_space=(electrons, 4))
        qshard.exact(molecule, run=tmp_path / str(electrons), cluster=cluster)
    with pytest.raises(qshard.InputError, match="different orbitals"):
        qshard.overlap(tmp_path / "4", tmp_path / "6", cluster=cluster)


def test_the_same_training_goes_on_after_its_warm_start_was_deleted(cluster, tmp_path):
    def train(run, steps, **settings):
        return qshard.train(
            ansatz.circuit, molecule, run=tmp_path / run, steps=steps, cluster=cluster, **settings
        )

    molecule, source = qshard.load_molecule("lih"), tmp_path / "source"
    ansatz = qshard.build_ansatz("uccsd", molecule)
    train("source", 2)
    twin, _ = train("twin", 3, warm_start=source), train("run", 1, warm_start=source)
    shutil.rmtree(source)
    assert train("run", 3, warm_start=source).params.tolist() == twin.params.tolist()
    for other in {"warm_start": tmp_path / "other"}, {"warm_start": source, "params": twin.params}:
        with pytest.raises(qshard.InputError):
            train("run", 4, **other)
