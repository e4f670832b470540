"""Lattices on any bonds agree with matrices that are built here from Kronecker products."""

from functools import reduce
from itertools import combinations

import numpy as np
import pytest
from numpy.testing import assert_allclose
from scipy import sparse

import qshard
from qshard import chemistry
from qshard.formats.lattices import parse_lattice
from tests.support.commands import qshard_json

BONDS = {(0, 1): 1.0, (0, 2): -0.5, (1, 2): 1.0}


def lowering_operators(qubits, are_fermions):
    lower, below = sparse.csr_array([[0, 1], [0, 0]]), np.diag([1, -1 if are_fermions else 1])
    return [
        reduce(sparse.kron, [*[np.eye(2)] * (qubits - 1 - k), lower, *[below] * k]).toarray()
        for k in range(qubits)
    ]


def site_operators(qubits, are_fermions):
    """Return Sz, S- and n of each site."""
    modes = lowering_operators(qubits, are_fermions)
    if not are_fermions:
        return [np.eye(1 << qubits) / 2 - a.T @ a for a in modes], [a.T for a in modes], None
    sites = list(zip(modes[::2], modes[1::2], strict=True))
    sz, number = ([a.T @ a + sign * b.T @ b for a, b in sites] for sign in (-1, 1))
    return np.array(sz) / 2, [b.T @ a for a, b in sites], number


def random_bonds(sites, seed):
    rng = np.random.default_rng(seed)
    return {bond: rng.normal() for bond in combinations(range(sites), 2) if rng.random() < 0.6}


@pytest.mark.parametrize("seed", range(3))
def test_the_exact_energy_of_spins_on_random_bonds(seed):
    bonds, (sz, lower, _) = random_bonds(7, seed), site_operators(7, False)
    matrix = sum(
        2 * j * (0.7 * sz[p] @ sz[q] + (lower[p].T @ lower[q] + lower[q].T @ lower[p]) / 2)
        for (p, q), j in bonds.items()
    )
    sector = np.bitwise_count(np.arange(128)) == 3
    lattice = qshard.heisenberg(7, j=2, delta=0.7, bonds=bonds)
    lowest = np.linalg.eigvalsh(matrix[sector][:, sector])[0]
    assert lattice.exact_energy() == pytest.approx(lowest, abs=1e-9)
    neel = sum(1 << site for site in lattice.neel_sites)
    assert lattice.reference_energy == pytest.approx(matrix[neel, neel], abs=1e-12)


@pytest.mark.parametrize("bonds", [random_bonds(4, 0), random_bonds(4, 3), {(0, 1): 9, (2, 3): 1}])
def test_the_exact_energy_of_electrons_on_any_bonds(bonds):
    modes, (sz, _, number) = lowering_operators(8, True), site_operators(8, True)
    hops = sum(
        -t * modes[2 * p + spin].T @ modes[2 * q + spin]
        for (p, q), t in bonds.items()
        for spin in (0, 1)
    )
    matrix = hops + hops.T + sum(3 * (n @ n - n) / 2 for n in number)
    sector = (np.diag(sum(number)) == 3) & (np.diag(sum(sz)) == 0.5)
    found = chemistry.exact_energy(qshard.hubbard(4, u=3, electrons=(2, 1), bonds=bonds))
    assert found == pytest.approx(np.linalg.eigvalsh(matrix[sector][:, sector])[0], abs=1e-9)


def test_second_neighbours():
    majumdar_ghosh = parse_lattice("heisenberg 10 j2=0.5 periodic")
    assert majumdar_ghosh.exact_energy() == pytest.approx(-3.75, abs=1e-9)
    frustrated = qshard.heisenberg((4, 4), j2=0.5, periodic=True)
    assert frustrated.exact_energy() == pytest.approx(-8.457923, abs=1e-6)
    stripes = qshard.heisenberg((4, 4), j2=1.5, periodic=True)
    assert stripes.reference_energy == -12
    hopping = parse_lattice("hubbard 3x2 t2=-0.25").one_body[0]
    assert hopping[1].tolist() == [-1, 0, -1, 0.25, -1, 0.25]


def test_the_starts_follow_the_bonds_however_the_sites_are_numbered(cluster):
    sites = [3, 0, 1, 5, 2, 4]
    chain = qshard.heisenberg(bonds=np.array([sites[:-1], sites[1:]], float).T)
    assert chain.reference_energy == -5 / 4
    ansatz = qshard.build_ansatz("hva", chain)
    singlets = [np.pi / 2 * name.startswith("dimer") for name in ansatz.circuit.parameters]
    found = qshard.evaluate(ansatz.circuit, chain, singlets, cluster=cluster)
    assert found.energy == pytest.approx(-9 / 4, abs=1e-12)


@pytest.mark.parametrize(
    "text",
    [
        "0 1 1\n2 0 -0.5  # weak\n\n1 2 1",
        "Triangle, in meV\n\nsite 1;site 2;J (meV)\n0;1;1\n0;2;-0,5\n1;2;1,0\n",
        "site 1 site 2 J [eV]\n0 1 1\n0 2 -0,5\n1 2 1\n",
        'J,j,i,Notes\n1,1,0,\n-0.5,2,0,"weak, 2"\n1,2,1\n',
        "Source\tTarget\tWeight\tLabel\n0\t1\t1\ta\n0\t2\t-0.5\tb\n1\t2\t1\tc\n",
        "j,I,J\n1,0,1\n-0.5,0,2\n1,1,2\n",
        "# t i j\n1 0 1\n-0.5 0 2\n1 1 2\n",
        "# A frustrated triangle\n# t i j\n# -----\n\n1 0 1\n-0.5 0 2\n1 1 2\n",
        "# Columns: J, i, j\n1 0 1\n-0.5 0 2\n1 1 2\n",
        "# J i j\n1,0,1\n-0.5,0,2\n1,1,2\n",
        "# Extended Hubbard model: t U V\n0 1 1\n0 2 -0.5\n1 2 1\n",
        "# Hamiltonian: J_ij S_i S_j\n0 1 1\n0 2 -0.5\n1 2 1\n",
        "J i j\n(1, 0, 1)\n(-0.5, 0, 2)\n(1, 1, 2)\n",
        "i,j,exchange_interaction_GHz\n0,1,1\n0,2,-0.5\n1,2,1\n",
        "i,j,exchange_constant_meV\n0,1,1\n0,2,-0.5\n1,2,1\n",
        "[[ 0.   1.   1. ]\n [ 0.   2.  -0.5]\n [ 1.   2.   1. ]]\n",
        "\ufeffi,j,J\r\n0,1,1\r\n0,2,-0.5\r\n1,2,1\r\n,,\r\n",
        '"site 1";"site 2";"J"\n"0";"1";"1"\n0;2;\N{MINUS SIGN}0.5\n1;2;1\n',
        "site 1,site 2,J\n0,1,1\n0,2,-0.5\n1,2,1\n",
        ",0,1,2\n0,0,1,1.0\n1,0,2,-0.5\n2,1,2,1.0\n",
        "\ti\tj\tJ\n0\t0\t1\t1.0\n1\t0\t2\t-0.5\n2\t1\t2\t1.0\n",
        "0.0e+00 1.0e+00 1.0e+00\n0.0e+00 2.0e+00 -5.0D-01\n\t1\t2\t1\n",
        "0 1 {}\n0 2 {'weight': -0.5}\n1 2 {}\n",
        "[(0, 1),\n (0, 2, -0.5),\n (1, 2)]\n",
    ],
)
def test_a_file_of_bonds_as_people_save_it(text, tmp_path):
    (path := tmp_path / "My Bonds.csv").write_bytes(text.encode())
    assert qshard.read_bonds(path) == BONDS
    assert parse_lattice(f"Heisenberg bonds='{path}'").couplings == BONDS


@pytest.mark.parametrize("line", ["1 0", "1 2,5", "1,,2", "1.5 2", "a b", "1 nan"])
def test_a_bad_bond_is_named_by_its_line(line, tmp_path):
    (path := tmp_path / "bonds").write_text(f"0 1\n{line}\n")
    with pytest.raises(qshard.InputError, match="line 2"):
        qshard.read_bonds(path)


@pytest.mark.parametrize(("storage", "ranks"), [("sector", 1), ("sector", 3), ("full", 2)])
@pytest.mark.parametrize("text", ["heisenberg 4x2 j2=0.5 down=3", "hubbard 4 t2=1 electrons=2,1"])
def test_correlations(text, storage, ranks, cluster):
    lattice, are_fermions = parse_lattice(text), text.startswith("hubbard")
    circuit = qshard.build_ansatz("hva", lattice, layers=2).circuit
    params = np.random.default_rng(0).normal(size=len(circuit.parameters))
    options = {"storage": storage, "ranks": ranks, "cluster": cluster}
    options["density_matrices"] = are_fermions and ranks > 1
    found = qshard.analyze(
        circuit, lattice, params, correlations=True, amplitudes=range(256), **options
    )
    psi = np.array([found.amplitudes[index] for index in range(256)])
    sz, lower, number = site_operators(8, are_fermions)

    def products(operators):
        images = np.array(operators) @ psi
        return (images.conj() @ images.T).real

    transverse = (products(lower) + products(np.swapaxes(lower, 1, 2))) / 2
    wanted = {"sz": sz @ psi @ psi.conj(), "sz_sz": products(sz)}
    wanted["spin_spin"] = products(sz) + transverse
    if are_fermions:
        wanted |= {"density": number @ psi @ psi.conj(), "density_density": products(number)}
        wanted["double_occupancy"] = (np.diag(products(number)) - wanted["density"]) / 2
    for name, values in wanted.items():
        assert_allclose(getattr(found.correlations, name), values, rtol=0, atol=1e-10, err_msg=name)
    plain = qshard.analyze(circuit, lattice, params, **options)
    assert found.energy == pytest.approx(plain.energy, abs=1e-12)
    assert (found.two_rdm is None) == (plain.two_rdm is None)
    if options["density_matrices"]:
        assert_allclose(found.two_rdm, plain.two_rdm, rtol=0, atol=1e-12)


def test_correlations_of_more_spins_than_one_distribution_holds(cluster):
    lattice = qshard.heisenberg(19, down=1, periodic=True)
    circuit, sites = qshard.build_ansatz("hva", lattice).circuit, np.arange(19)
    params = np.random.default_rng(0).normal(size=len(circuit.parameters))
    found = qshard.analyze(
        circuit, None, params, correlations=True, amplitudes=1 << sites, cluster=cluster
    )
    psi, spins = np.array([found.amplitudes[1 << site] for site in sites]), 0.5 - np.eye(19)
    transverse = np.outer(psi.conj(), psi).real
    np.fill_diagonal(transverse, 0.5)
    wanted = spins * abs(psi) ** 2 @ spins + transverse
    assert_allclose(found.correlations.spin_spin, wanted, rtol=0, atol=1e-10)


def test_the_command_line_solves_a_file_of_bonds_and_gives_correlations(tmp_path):
    (tmp_path / "ring.csv").write_text("i,j\n0,2\n2,1\n1,3\n3,0\n")
    *_, solved = qshard_json("solve", "heisenberg bonds=ring.csv", "--run", "r", cwd=tmp_path)
    assert solved["converged"] and solved["energy"] == pytest.approx(-2, abs=1e-6)
    (found,) = qshard_json("analyze", "r", "--correlations", cwd=tmp_path)
    assert_allclose(found["correlations"]["spin_spin"][0], [0.75, 0.25, -0.5, -0.5], atol=1e-3)


@pytest.mark.parametrize("cell", ["(1.0)", "#DIV/0!", "#N/A", '"#NAME?"'])
def test_a_strength_that_a_spreadsheet_spoiled_is_refused(tmp_path, cell):
    path = tmp_path / "bonds.csv"
    path.write_text(f"0,1,3\n1,2,{cell}\n")
    with pytest.raises(qshard.InputError, match="line 2"):
        qshard.read_bonds(path)


@pytest.mark.parametrize(
    ("text", "line", "cause"),
    [
        ("0,1,3\n1,2,\n", 2, "missing"),
        ("0 1\n1 2 0.5\n", 1, "missing"),
        ("i,j,J\n0,1,\n1,2,\n", 2, "missing"),
        ("0\t1\t3\n1\t\t2\n", 2, "missing"),
        (",1,3\n1,2,3\n2,3,1\n", 1, "missing"),
        ("0\t1\n#REF!\t2\n2\t0\n", 2, "not a number"),
        ("#REF!,#REF!\n0,1\n", 1, "not a number"),
        ("0;1;1,000\n", 1, "with a point"),
        ("i,j,distance\n0,1,2\n", 1, "'distance'"),
        ("i,j,coupling_type\n0,1,2\n", 1, "'coupling_type'"),
        ("# i j distance\n\n0 1 2.5\n", 1, "'distance'"),
        ("# Extended Hubbard model: t U V\n0 1 3\n1 2 3\n", 1, "another order"),
        ("# A chain\n# Columns: J i j (units: meV)\n2 0 1\n3 1 2\n", 2, "another order"),
        ("# J (K) | i | j  # note: a chain\n2 0 1\n3 1 2\n", 1, "another order"),
        ("# (J, i, j)\n(2, 0, 1)\n(3, 1, 2)\n", 1, "another order"),
        ("i,j,J1,J2\n0,1,2,1\n", 1, "'J2'"),
        ('"i" "j"\n1 0 2\n', 2, "3 values, for 2 columns"),
    ],
)
def test_a_table_in_doubt_is_refused(tmp_path, text, line, cause):
    (path := tmp_path / "bonds.csv").write_text(text)
    with pytest.raises(qshard.InputError, match=f"line {line}: .*{cause}"):
        qshard.read_bonds(path)


@pytest.mark.parametrize("header", ["bond,i,j", ",source,target", "index,first,second"])
def test_a_column_that_counts_the_bonds_is_no_site(tmp_path, header):
    (path := tmp_path / "bonds.csv").write_text(f"{header}\n1,0,2\n2,1,2\n")
    assert qshard.read_bonds(path) == {(0, 2): 1, (1, 2): 1}
