"""Without a molecule, an operator's terms and a circuit's gates show the spin order."""

import numpy as np
import pytest
from msgspec.structs import replace
from pyscf import fci

import qshard
from qshard.api import training
from qshard.chemistry import jordan_wigner
from qshard.model.circuit import Circuit, Gate
from qshard.model.spin_order import order_of_params

H2 = qshard.load_molecule("H 0 0 0; H 0 0 0.735")
H4 = qshard.load_molecule("H 0 0 0; H 0 0 1; H 0 0 2; H 0 0 3.1")
ORDERS = ["interleaved", "blocked"]


def lowest_energy(molecule):
    integrals = molecule.one_body[0], molecule.two_body[0], molecule.orbitals, molecule.electrons
    return fci.direct_spin1.kernel(*integrals, ecore=molecule.constant, conv_tol=1e-13)[0]


def foreign(name, molecule, order):
    """Return a circuit and its values, as another library would give them."""
    ansatz = qshard.build_ansatz(name, molecule, order)
    return ansatz.circuit.with_spin_order(None), ansatz.params.copy()


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("molecule", [H2, H4])
def test_a_search_keeps_the_electrons_in_the_order_of_the_terms(molecule, order, cluster, tmp_path):
    terms = jordan_wigner(molecule, order)
    for _ in range(2):
        found = qshard.exact(terms, electrons=molecule.electrons, run=tmp_path, cluster=cluster)
        assert found.energies[0] == pytest.approx(lowest_energy(molecule), abs=1e-9)
    assert qshard.analyze(run=tmp_path, cluster=cluster).sector.spin_order == order


def test_a_search_in_the_other_order_goes_on_only_if_that_is_stated(cluster, tmp_path):
    terms = jordan_wigner(H2, "blocked")
    settings = {"electrons": (1, 1), "run": tmp_path, "cluster": cluster}
    qshard.exact(terms, spin_order="interleaved", **settings)
    with pytest.raises(qshard.InputError, match="another --spin-order"):
        qshard.exact(terms, **settings)


def test_terms_that_fit_both_orders_need_one(cluster, tmp_path):
    terms = qshard.PauliSum.from_terms([(1.0, "Z0"), (0.9, "Z1"), (0.2, "Z2"), (0.1, "Z3")])
    settings = {"electrons": (1, 1), "run": tmp_path, "cluster": cluster}
    with pytest.raises(qshard.InputError, match="in either spin order"):
        qshard.exact(terms, **settings)
    for stated in "blocked", None:
        found = qshard.exact(terms, spin_order=stated, **settings)
        assert found.energies[0] == pytest.approx(-0.2, abs=1e-9)
    assert qshard.analyze(run=tmp_path, cluster=cluster).sector.spin_order == "blocked"


def test_a_search_without_electrons_keeps_its_stated_order(cluster, tmp_path):
    terms = qshard.PauliSum.from_terms([(1.0, "Z0"), (1.0, "Z1"), (-1.0, "Z2"), (-1.0, "Z3")])
    qshard.exact(terms, spin_order="blocked", run=tmp_path, cluster=cluster)
    assert qshard.analyze(run=tmp_path, cluster=cluster).sector.sz == pytest.approx(1, abs=1e-9)


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("cut", [0, 1e-3])
@pytest.mark.parametrize("name", ["uccsd", "hardware-efficient"])
def test_a_state_is_analysed_in_the_order_of_the_terms(name, cut, order, cluster):
    circuit, values = foreign(name, H4, order)
    terms = jordan_wigner(H4, order)
    kept = terms.coefficients * (abs(terms.coefficients) > cut)
    terms = qshard.PauliSum.from_masks(terms.x, terms.z, kept)
    asked = {"density_matrices": True, "cluster": cluster}
    found = qshard.analyze(circuit, terms, values, **asked)
    wanted = qshard.analyze(circuit, H4, values, spin_order=order, **asked)
    assert found.sector.spin_squared == pytest.approx(wanted.sector.spin_squared, abs=1e-10)
    np.testing.assert_allclose(found.two_rdm, wanted.two_rdm, rtol=0, atol=1e-10)


def test_so_is_a_run_that_stored_no_order(cluster, tmp_path):
    circuit, values = foreign("uccsd", H2, "blocked")
    terms = jordan_wigner(H2, "blocked")
    qshard.train(circuit, terms, values, run=tmp_path, steps=1, cluster=cluster)
    sector = qshard.analyze(run=tmp_path, cluster=cluster).sector
    assert (sector.sz, sector.spin_squared) == pytest.approx((0, 0), abs=1e-10)
    wanted = qshard.ci_matrix(circuit, H2, values, spin_order="blocked", cluster=cluster)
    found = qshard.ci_matrix(run=tmp_path, electrons=(1, 1), cluster=cluster)
    np.testing.assert_allclose(found, wanted, rtol=0, atol=1e-10)
    found = qshard.transition(tmp_path, tmp_path, operators=[H2], cluster=cluster).operators[0]
    assert found == pytest.approx(qshard.status(tmp_path, cluster=cluster).energy, abs=1e-10)


@pytest.mark.parametrize("name", ["uccsd", "hardware-efficient", "adapt"])
@pytest.mark.parametrize("molecule", [H2, H4, replace(H4, electrons=(2, 1), occupied=None)])
def test_a_circuit_that_only_seems_blocked_is_refused(name, molecule, cluster):
    point = circuit, values = foreign(name, molecule, "blocked")
    for call in (
        lambda: qshard.analyze(circuit, None, values, cluster=cluster),
        lambda: qshard.ci_matrix(
            circuit, None, values, electrons=molecule.electrons, cluster=cluster
        ),
        lambda: qshard.transition(point, point, density_matrices=True, cluster=cluster),
    ):
        with pytest.raises(qshard.InputError, match="seems to be in blocked spin order"):
            call()


@pytest.mark.parametrize("order", ORDERS)
def test_determinants_are_placed_in_the_order_of_the_terms(order, cluster):
    circuit, values = foreign("uccsd", H4, order)
    asked = {"determinants": {"2200": 0.8, "2020": -0.6}, "cluster": cluster}
    found = qshard.evaluate(circuit, jordan_wigner(H4, order), values, **asked)
    wanted = qshard.evaluate(circuit, H4, values, spin_order=order, **asked)
    assert found.energy == pytest.approx(wanted.energy, abs=1e-10)


def test_determinants_are_not_placed_before_gates_that_only_seem_blocked():
    with pytest.raises(qshard.InputError, match="seems to be in blocked spin order"):
        qshard.start_from({"2200": 0.8, "2020": -0.6}, foreign("uccsd", H4, "blocked")[0])


@pytest.mark.parametrize("molecule", [H2, H4])
@pytest.mark.parametrize(("order", "other"), [ORDERS, ORDERS[::-1]])
def test_results_carry_the_order_of_a_molecule_s_terms(order, other, molecule, cluster, tmp_path):
    circuit, values = foreign("hardware-efficient", molecule, order)
    terms = jordan_wigner(molecule, order)
    status = qshard.train(circuit, terms, values, run=tmp_path, steps=1, cluster=cluster)
    written, _ = qshard.trained_circuit(tmp_path, cluster=cluster)
    assert order_of_params(status.params) == written.spin_order == order
    with pytest.raises(qshard.InputError, match=f"but {other} for the operator"):
        qshard.evaluate(circuit, jordan_wigner(molecule, other), status.params, cluster=cluster)
    warm = {
        "warm_start": tmp_path,
        "run": tmp_path.with_suffix(".2"),
        "steps": 1,
        "cluster": cluster,
    }
    with pytest.raises(qshard.InputError, match=f"are for {order} spin order"):
        qshard.train(circuit, molecule, spin_order=other, **warm)
    assert qshard.train(circuit, molecule, **warm).spin_order == order


def test_a_bound_circuit_seems_blocked_unless_it_is_a_product_of_dimers(cluster):
    circuit, values = foreign("uccsd", H4.with_occupation([0, 2], [1, 2]), "blocked")
    with pytest.raises(qshard.InputError, match="seems to be in blocked spin order"):
        qshard.analyze(circuit.bind(values + 0.1), cluster=cluster)
    builder = qshard.CircuitBuilder(8)
    for qubit in range(0, 8, 2):
        builder.h(qubit).x(qubit + 1).cx(qubit, qubit + 1).z(qubit)
    assert qshard.analyze(builder.build(), cluster=cluster).sector.spin_order == "interleaved"


def test_gates_and_terms_of_two_orders_are_refused(cluster):
    circuit, values = foreign("uccsd", H4, "interleaved")
    with pytest.raises(qshard.InputError, match="operator seems to be in blocked spin order"):
        qshard.analyze(circuit, jordan_wigner(H4, "blocked"), values, cluster=cluster)


def test_a_triplet_and_a_neel_state_are_no_blocked_references(cluster):
    circuit = Circuit(4, [], [Gate("x", (0,)), Gate("x", (2,))])
    chain = qshard.PauliSum.from_terms((1.0, f"{p}{k} {p}{k + 1}") for p in "XYZ" for k in range(3))
    for operator, electrons in (jordan_wigner(H2), None), (chain, None), (None, (2, 0)):
        found = qshard.analyze(circuit, operator, electrons=electrons, cluster=cluster)
        assert found.sector.sz == pytest.approx(1, abs=1e-10)


@pytest.mark.parametrize(("order", "other"), [ORDERS, ORDERS[::-1]])
@pytest.mark.parametrize("is_molecule", [False, True])
def test_a_run_meets_no_terms_in_the_other_order(order, other, is_molecule, cluster, tmp_path):
    circuit, values = foreign("hardware-efficient", H2, order)
    own, stated = (H2, order) if is_molecule else (jordan_wigner(H2, order), None)
    run, new = tmp_path / "run", {"run": tmp_path / "new", "cluster": cluster}
    qshard.train(circuit, own, values, run=run, steps=1, spin_order=stated, cluster=cluster)
    terms = jordan_wigner(H2, other)
    qshard.exact(terms, run=(state := tmp_path / "exact"), cluster=cluster)
    for call in (
        lambda: qshard.train(circuit, terms, warm_start=run, steps=1, **new),
        lambda: qshard.exact(terms, electrons=(1, 1), warm_start=run, **new),
        lambda: qshard.exact(terms, warm_start=run, **new),
        lambda: qshard.overlap(run, state, cluster=cluster),
        lambda: qshard.transition(run, state, density_matrices=True, cluster=cluster),
        lambda: qshard.transition(run, run, operators=[terms], cluster=cluster),
        lambda: qshard.analyze(run=run, observables=[terms], cluster=cluster),
    ):
        with pytest.raises(qshard.InputError, match=f"{order}.*{other}"):
            call()
    qshard.exact(H2, warm_start=run, **new)
    assert qshard.analyze(**new).sector.spin_order == order


def test_a_run_that_an_earlier_release_warmed_in_the_other_order_goes_on(
    cluster, tmp_path, monkeypatch
):
    circuit, values = foreign("hardware-efficient", H2, "blocked")
    source = {"run": tmp_path / "first", "spin_order": "blocked", "cluster": cluster}
    qshard.train(circuit, H2, values, steps=1, **source)
    warm = {"run": tmp_path / "second", "warm_start": source["run"], "cluster": cluster}
    with monkeypatch.context() as patch:
        patch.setattr(training, "require_same_order", lambda *_: None)
        qshard.train(circuit, H2, steps=1, spin_order="interleaved", **warm)
    assert qshard.train(circuit, H2, steps=2, spin_order="interleaved", **warm).step == 2


def test_an_observable_shows_the_order_too(cluster):
    circuit = qshard.CircuitBuilder(4).ry(np.pi, 0).cx(0, 2).ry(0.0, 1).cx(1, 2).build()
    found = qshard.analyze(circuit, observables=[jordan_wigner(H2, "blocked")], cluster=cluster)
    assert (found.sector.spin_order, found.sector.sz) == ("blocked", pytest.approx(0, abs=1e-10))


def coupled(bonds, letters):
    return [(1.0, f"{letter}{i} {letter}{j}") for i, j in bonds for letter in letters]


def turned_dimers():
    """Return a Néel state whose pairs turn, which keeps the blocked counts by chance."""
    builder = qshard.CircuitBuilder(4).x(0).x(2)
    angle = builder.parameter("angle")
    for qubit in 0, 2:
        builder.rxx(angle, qubit, qubit + 1).ryy(angle, qubit, qubit + 1)
    return builder.build()


@pytest.mark.parametrize(
    "terms",
    [
        coupled([(0, 1), (1, 2), (2, 3)], "XYZ"),
        coupled([(0, 1), (2, 3)], "XYZ"),
        coupled([(0, 1)], "XY"),
        [*coupled([(0, 1), (1, 2), (2, 3)], "Z"), (0.5, "X1")],
    ],
)
def test_a_spin_model_is_analysed_whatever_its_gates_keep(terms, cluster):
    point = turned_dimers(), qshard.PauliSum.from_terms(terms), [0.3]
    sector = qshard.analyze(*point, cluster=cluster).sector
    assert (sector.spin_order, sector.number) == ("interleaved", pytest.approx(2, abs=1e-10))
    with pytest.raises(qshard.InputError, match="seems to be in blocked spin order"):
        qshard.analyze(point[0], None, [0.3], cluster=cluster)


def test_free_electrons_are_no_spin_model(cluster):
    hopping = qshard.PauliSum.from_terms(coupled([(0, 1), (2, 3)], "XY"))
    found = qshard.analyze(turned_dimers(), hopping, [0.3], cluster=cluster)
    assert found.sector.spin_order == "blocked"


def test_what_needs_no_order_is_measured_without_the_spin(cluster, caplog):
    neel = qshard.CircuitBuilder(4).x(0).x(2).build()
    found = qshard.analyze(neel, correlations=True, cluster=cluster)
    np.testing.assert_allclose(found.correlations.sz, [-0.5, 0.5, -0.5, 0.5], rtol=0, atol=1e-10)
    assert found.sector is None and "seems to be in blocked spin order" in caplog.text
    found = qshard.analyze(neel, marginals=[0], cluster=cluster)
    assert found.marginals.tolist() == [0, 1]
    for needs_order in {"density_matrices": True}, {"observables": [H2]}:
        with pytest.raises(qshard.InputError, match="seems to be in blocked spin order"):
            qshard.analyze(neel, marginals=[0], cluster=cluster, **needs_order)
