"""What a state's qubits stand for is the same in every state that is made from it."""

import json
import pickle
from functools import cache, partial

import numpy as np
import pytest
from numpy.testing import assert_allclose
from pyscf import gto, scf

import qshard
from qshard import Circuit, CircuitBuilder, InputError, PauliSum
from qshard.chemistry import jordan_wigner
from qshard.cli.runs import export
from qshard.formats import parse_qasm, write_qasm
from qshard.model.meaning import Meaning
from qshard.model.spin_order import order_of_params
from tests.support.commands import qshard as command

CHAIN, PAIR = qshard.hubbard(3, u=4.0), qshard.hubbard(2, u=4.0)
FIELD = PauliSum.from_terms([(0.1, "Z0"), (-0.3, "Z3")])
BENT = "H 0 0 0; H 0 0 1.2; H 0 0.3 2.6"
Z = 1 + 0.5j


def molecule_of(method, atoms=BENT, spin=1):
    return qshard.load_molecule(method(gto.M(atom=atoms, spin=spin, verbose=0)).run())


def four_spins(keeps_sz):
    terms = [(-0.9 - k / 10, f"Z{k}") for k in range(6)] + [
        (-0.3, f"Z{k} Z{k + 1}") for k in (0, 2, 4)
    ]
    if not keeps_sz:
        return PauliSum.from_terms([*terms, (-1.0, "X0 X1 X2 X3"), (-1.0, "X2 X3 X4 X5")])
    hops = [(1.0, f"{a}{k} {a}{k + 2}") for k in range(4) for a in "XY"]
    both = [(0.4, f"{a}0 {a}2 {b}1 {b}3") for a in "XY" for b in "XY"]
    return PauliSum.from_terms([*terms, *hops, *both])


def trained(system, order, *, as_terms=False, ancillas=0, **where):
    ansatz = qshard.build_ansatz("uccsd", system, order)
    circuit = Circuit(system.qubits + ancillas).compose(ansatz.circuit).with_spin_order(None)
    angles = np.cos(np.arange(len(ansatz.params))) / 3
    if as_terms:
        return qshard.train(circuit, jordan_wigner(system, order), angles, steps=1, **where)
    return qshard.train(circuit, system, angles, steps=1, spin_order=order, **where)


def trained_on_spins(operator, **where):
    gates = CircuitBuilder(6)
    for k in range(5):
        gates.ry(gates.parameter(), k).cx(k, k + 1)
    return qshard.train(gates.build(), operator, np.arange(5) / 4, steps=1, **where)


STATES = {
    "lattice": lambda **x: qshard.exact(CHAIN, spin_order="blocked", **x),
    "lattice's terms": lambda **x: qshard.exact(jordan_wigner(CHAIN, "blocked") - 4 * FIELD, **x),
    "stated terms": lambda **x: qshard.exact(
        jordan_wigner(CHAIN, "interleaved"), spin_order="interleaved", **x
    ),
    "molecule's terms": lambda **x: trained(molecule_of(scf.ROHF), "blocked", as_terms=True, **x),
    "unrestricted": lambda **x: trained(molecule_of(scf.UHF), "blocked", **x),
    "unrestricted terms": lambda **x: qshard.exact(
        jordan_wigner(molecule_of(scf.UHF), "interleaved"), **x
    ),
    "spinors": lambda **x: qshard.solve(molecule_of(scf.GHF), ansatz="adapt", steps=8, **x),
    "ancillas": lambda **x: trained(PAIR, "blocked", ancillas=2, **x),
    "spins": lambda **x: trained_on_spins(qshard.heisenberg(6), **x),
    "four spins": lambda **x: trained_on_spins(four_spins(False), **x),
    "four spins on a ladder": lambda **x: qshard.exact(four_spins(True), **x),
}
CIRCUITS = {"molecule's terms", "unrestricted", "spinors", "ancillas", "spins", "four spins"}


def idle_gate():
    gates = CircuitBuilder(6)
    return gates.rz(gates.parameter(), 0).build()


def twice(start, run, cluster):
    qshard.evolve(start, FIELD, [0], run=(first := f"{run}-first"), cluster=cluster)
    qshard.simulate(Circuit(6), start=first, run=run, cluster=cluster)


DERIVATIONS = {
    "time 0": lambda start, **x: qshard.evolve(start, FIELD, [0], **x),
    "own Hamiltonian": lambda start, **x: qshard.evolve(start, None, [0], **x),
    "empty step": lambda start, **x: qshard.evolve(start, None, [1], step=Circuit(6), **x),
    "training": lambda start, **x: qshard.train(idle_gate(), FIELD, start=start, steps=1, **x),
    "twice": twice,
    "export": None,
}


def readings(subject, cluster):
    """Give each analysis of a run or of exported files, or None where it is refused."""
    own, is_run = {"cluster": cluster}, "run" in subject
    state = subject["run"] if is_run else (subject["circuit"], subject["params"])
    analyze = partial(qshard.analyze, **subject, **own)
    spectra = {"hamiltonian": FIELD + PauliSum.from_terms([(0.2, "Z1 Z4")]), "steps": 1, **own}

    def sector():
        found = analyze().sector
        if not found:
            return []
        return [found.number, found.sz, found.spin_order == "blocked", found.spin_squared or -1]

    readers = {
        "sector": sector,
        "densities": lambda: analyze(density_matrices=True).two_rdm,
        "correlations": lambda: analyze(correlations=True).correlations.spin_spin,
        "observables": lambda: analyze(observables=[PAIR]).observables,
        "structure factor": lambda: qshard.structure_factor(state, [2.0], **spectra).at(Z),
        "G": lambda: qshard.greens_function(state, [1], spin="down", **spectra).at(Z),
    }
    found = {}
    for name, read in readers.items():
        try:
            found[name] = np.array(read())
        except InputError:
            found[name] = None
    return found


@pytest.fixture(scope="module")
def original(cluster, tmp_path_factory):
    @cache
    def made(name):
        STATES[name](run=(run := tmp_path_factory.mktemp("state") / "r"), cluster=cluster)
        return run, readings({"run": run}, cluster)

    return made


@pytest.mark.parametrize(
    ("name", "derivation"),
    [(x, y) for x in STATES for y in DERIVATIONS if y != "export" or x in CIRCUITS],
)
def test_a_derivation_that_changes_nothing_keeps_every_answer(
    name, derivation, original, cluster, tmp_path
):
    run, wanted = original(name)
    if derive := DERIVATIONS[derivation]:
        derive(run, run=tmp_path / "r", cluster=cluster)
        subject = {"run": tmp_path / "r"}
    else:
        export(str(run), tmp_path)
        files = {
            "circuit": "circuit.qasm",
            "hamiltonian": "hamiltonian.txt",
            "params": "params.txt",
        }
        subject = {key: tmp_path / file for key, file in files.items()}
    for reader, found in readings(subject, cluster).items():
        if (name, reader) == ("spinors", "densities") and found is None:
            continue  # A stored vector cannot be widened to two qubits for each spinor.
        assert (found is None) == (wanted[reader] is None), reader
        if found is not None:
            assert_allclose(found, wanted[reader], rtol=0, atol=1e-10, err_msg=reader, strict=False)
            assert found.shape == wanted[reader].shape, reader


@pytest.mark.parametrize("name", ["four spins", "four spins on a ladder"])
def test_a_spin_model_is_not_taken_for_electrons(name, original, cluster):
    run, found = original(name)
    assert found["correlations"].shape == (6, 6)
    assert qshard.status(run, cluster=cluster).spin_order is None
    qshard.structure_factor(run, [1.0], positions=range(6), steps=1, cluster=cluster)


def test_the_terms_of_spinors_show_that_they_have_no_spin(cluster):
    molecule = molecule_of(scf.GHF, "H 0 0 0; H 0 0 1; H 0 0.2 2; H 0 0 3", 0)
    turn = np.linalg.qr(np.random.default_rng(1).normal(size=(2, 2)))[0]
    field = scf.RHF(gto.M(atom="H 0 0 0; H 0 0 1; H 0 0.2 2; H 0 0 3", verbose=0)).run().to_ghf()
    field.mo_coeff[:, :2] = field.mo_coeff[:, :2] @ turn
    for each in molecule, qshard.load_molecule(field):
        circuit = CircuitBuilder(8).x(0).x(1).x(2).x(3).build()
        found = qshard.analyze(circuit, jordan_wigner(each), density_matrices=True, cluster=cluster)
        assert found.sector.spin_squared is None and found.one_rdm.shape == (8, 8)


def test_a_start_settles_the_spin_order_or_is_refused(original, cluster, tmp_path):
    run, own = original("lattice's terms")[0], {"cluster": cluster}
    wanted = qshard.analyze(run=run, observables=[CHAIN], spin_order="blocked", **own).observables
    found = qshard.evaluate(Circuit(6), CHAIN, start=run, **own).energy
    trained = qshard.train(idle_gate(), CHAIN, start=run, steps=1, run=tmp_path / "r", **own)
    with qshard.open_run(idle_gate(), CHAIN, start=run, run=tmp_path / "s", **own) as objective:
        assert_allclose(
            [found, trained.energy, objective.value([0])], wanted * 3, atol=1e-10, rtol=0
        )
    interleaved = qshard.build_ansatz("hva", CHAIN).circuit
    for hamiltonian, start in (CHAIN, run), (qshard.Loss(CHAIN, [(1.0, run)]), None):
        with pytest.raises(InputError, match="blocked"):
            qshard.evaluate(interleaved, hamiltonian, start=start, **own)
    bare = CircuitBuilder(6).x(0).x(1).x(3).fermionic_single(0.1, 1, 2).build()
    with pytest.raises(InputError, match="seems to be in blocked"):
        qshard.evaluate(Circuit(6), CHAIN, start=bare, **own)


def test_a_smaller_model_acts_on_the_first_sites_in_either_order(cluster, tmp_path, caplog):
    found, own = [], {"cluster": cluster}
    for order in "interleaved", "blocked":
        state = qshard.exact(CHAIN, spin_order=order, run=tmp_path / order, **own)[0]
        end = qshard.evolve(state, PAIR, [1.0], {"again": PAIR}, run=tmp_path / f"{order}1", **own)
        green = qshard.greens_function(state, [1, 2], spin="down", hamiltonian=PAIR, steps=9, **own)
        energies = [*end.energies, *end.values["again"]]
        energies += [qshard.evaluate(Circuit(6), PAIR, start=state, **own).energy]
        energies += qshard.analyze(run=tmp_path / order, observables=[PAIR], **own).observables
        assert_allclose(energies, 0.7 - 5**0.5 / 2, rtol=0, atol=1e-9)
        matrix = qshard.analyze(run=end.run, density_matrices=True, **own).one_rdm
        found.append(np.append(matrix, green.at(Z)))
        assert "the first of the state's 3 orbitals" in caplog.text
        with pytest.raises(InputError, match="4 orbitals need 8"):
            qshard.evolve(state, qshard.hubbard(4, u=1.0), [1.0], **own)
    assert_allclose(*found, rtol=0, atol=1e-9)


def test_a_larger_model_takes_the_ancillas_for_further_sites(cluster, tmp_path):
    own, found = {"cluster": cluster}, []
    trained(PAIR, "interleaved", ancillas=2, run=(start := tmp_path / "start"), **own)
    circuit, params = qshard.trained_circuit(start, **own)
    bare = circuit.with_spin_order(None), params.copy()
    for name, state in ("run", start), ("bare", bare):
        qshard.evolve(state, CHAIN, [1.0], run=(run := tmp_path / name), **own)
        green = qshard.greens_function(state, [2], hamiltonian=CHAIN, steps=9, **own)
        matrix = qshard.ci_matrix(run=run, electrons=(1, 1), **own)
        found.append(np.append(matrix, green.at(Z)))
    assert found[0].shape == (10,)
    assert_allclose(*found, rtol=0, atol=1e-10)
    found = qshard.analyze(circuit, CHAIN, params, density_matrices=True, **own)
    assert found.one_rdm.shape == (3, 3)


def test_a_circuit_that_is_used_again_takes_the_order_of_its_new_terms(cluster, tmp_path):
    trained_on_spins(jordan_wigner(CHAIN, "interleaved"), run=tmp_path / "r", cluster=cluster)
    circuit, params = qshard.trained_circuit(tmp_path / "r", cluster=cluster)
    for terms, order in (FIELD, "interleaved"), (jordan_wigner(CHAIN, "blocked"), "blocked"):
        assert qshard.analyze(circuit, terms, params, cluster=cluster).sector.spin_order == order


def test_a_start_does_not_hide_that_free_electrons_hop_in_blocked_order(cluster, tmp_path):
    start, free = CircuitBuilder(6).x(0).x(1).build(), qshard.hubbard(3, u=0.0)
    qshard.evolve(start, jordan_wigner(free, "blocked"), [1], run=tmp_path / "r", cluster=cluster)
    with pytest.raises(InputError, match="seems to be in blocked"):
        qshard.analyze(run=tmp_path / "r", cluster=cluster)


def test_a_hamiltonian_cannot_turn_spins_into_electrons(original, cluster):
    for name, other in ("spins", CHAIN), ("lattice", qshard.heisenberg(6)):
        with pytest.raises(InputError, match="the state is one of"):
            qshard.evolve(original(name)[0], other, [1.0], cluster=cluster)


def test_an_exported_circuit_takes_the_orbitals_of_another_molecule(original, cluster):
    circuit, params = qshard.trained_circuit(original("molecule's terms")[0], cluster=cluster)
    unrestricted = molecule_of(scf.UHF)
    for hamiltonian in unrestricted, jordan_wigner(unrestricted, "blocked"):
        found = qshard.analyze(circuit, hamiltonian, params, cluster=cluster)
        assert found.sector.spin_squared is None


def test_files_and_pickles_keep_a_circuit_s_meaning():
    circuit = Circuit(6).with_meaning(Meaning("electrons", "blocked", 2, "separate"))
    text = write_qasm(circuit)
    assert parse_qasm(text).meaning == circuit.meaning
    assert pickle.loads(pickle.dumps(circuit)).meaning == circuit.meaning
    assert parse_qasm(text.replace("// spin_order=blocked", "")).meaning == Meaning()
    for damaged in text.replace("separate", "other"), text.replace('"sites":2', '"sites":4'):
        with pytest.raises(InputError, match="qshard_meaning"):
            parse_qasm(damaged)


def test_the_parameters_of_a_sweep_and_of_an_ansatz_carry_their_order(cluster, tmp_path):
    given = {"ansatz": "hardware-efficient", "spin_order": "blocked", "steps": 1}
    (row,) = qshard.sweep({"pair": PAIR}, run=tmp_path / "r", cluster=cluster, **given)
    assert order_of_params(pickle.loads(pickle.dumps(row)).params) == "blocked"
    assert order_of_params(qshard.build_ansatz("hva", PAIR, "blocked").params) == "blocked"
    words = "sweep", "hubbard 2x1 u=4", "--spin-order", "blocked", "--steps", 1, "--json"
    printed = command(*words, "--run", tmp_path / "s").stdout
    assert json.loads(printed.splitlines()[0])["spin_order"] == "blocked"


@pytest.mark.parametrize("as_terms", [False, True])
def test_to_qiskit_leaves_ancillas_in_place(as_terms, cluster, tmp_path):
    from qiskit.quantum_info import Statevector

    from qshard.adapters.qiskit import to_qiskit

    molecule, vectors = qshard.load_molecule("H 0 0 0; H 0 0 0.74"), []
    for ancillas in 0, 2:
        where = {"run": tmp_path / str(ancillas), "cluster": cluster}
        trained(molecule, "interleaved", as_terms=as_terms, ancillas=ancillas, **where)
        vectors.append(Statevector(to_qiskit(where["run"], spin_order="blocked")).data[:16])
    assert_allclose(*vectors, rtol=0, atol=1e-12)


@pytest.mark.parametrize("chain", [CHAIN, qshard.hubbard(4, u=4.0)])
def test_a_lattice_s_ansatz_starts_warm_in_the_other_order(chain, cluster, tmp_path):
    first = qshard.solve(chain, run=tmp_path / "a", steps=5, cluster=cluster)
    ansatz = {"name": "hva", "spin_order": "blocked"}
    given = {"ansatz": ansatz, "warm_start": tmp_path / "a", "cluster": cluster}
    second = qshard.solve(chain, run=tmp_path / "b", steps=1, **given)
    assert_allclose(second.energy, first.energy, rtol=0, atol=1e-10)
