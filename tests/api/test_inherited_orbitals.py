"""A state that is made from another is in that one's orbitals."""

import numpy as np
import pytest
from pyscf import gto

import qshard
from qshard.chemistry import jordan_wigner

CHAIN = "H 0 0 0; H 0 0 1; H 0 1.1 2; H 0.3 0 {}"
TURN = qshard.CircuitBuilder(8).fermionic_single(0.0, 0, 4).build()
FIELD = qshard.PauliSum.from_terms([(0.3, "Z0"), (0.3, "Z1")])


@pytest.fixture(scope="module")
def where():
    with qshard.Connection() as connection:
        yield {"cluster": connection}


def descendants(state, folder, where):
    """Each is the same state again."""
    yield qshard.evolve(state, None, [0], run=folder / "evolved", **where).state
    yield (stepped := qshard.evolve(state, None, [1], step=TURN, run=folder / "a", **where).state)
    yield qshard.evolve(stepped, FIELD, [0], run=folder / "twice", **where).state
    qshard.simulate(TURN, start=state, run=folder / "simulated", **where)
    yield folder / "simulated"


def molecule_of(kind, end=3.2):
    atoms = CHAIN.format(end)
    if kind == "unrestricted":
        return qshard.load_molecule(gto.M(atom=atoms, charge=1, spin=1, verbose=0).UHF().run())
    found = qshard.load_molecule(atoms, basis="6-31g", active_space=(4, 4))
    if kind == "integrals":
        parts = found.constant, found.one_body[0], found.two_body[0], found.electrons
        return qshard.Molecule.from_integrals(*parts)
    return found


@pytest.mark.parametrize("kind", ["relaxed", "integrals", "unrestricted"])
def test_they_compare_and_read_as_their_start_does(kind, where, tmp_path):
    given = {"optimize_orbitals": kind == "relaxed", **where}
    start = qshard.exact(molecule_of(kind), run=tmp_path / "start", **given)
    other = qshard.exact(molecule_of(kind, 3.6), run=tmp_path / "other", **given)
    wanted = qshard.analyze(run=start.run, density_matrices=True, **where)
    assert (wanted.dipole_au is None) == (kind == "integrals")
    for state in descendants(start[0], tmp_path, where):
        assert qshard.overlap(start[0], state, **where) == pytest.approx(1, abs=1e-10)
        with pytest.raises(qshard.InputError, match="different orbitals"):
            qshard.overlap(other[0], state, **where)
        found = qshard.analyze(run=getattr(state, "run", state), density_matrices=True, **where)
        assert found.one_rdm == pytest.approx(wanted.one_rdm, abs=1e-10)
        assert found.dipole_au == pytest.approx(wanted.dipole_au, abs=1e-10)


def test_a_state_in_optimised_orbitals_takes_a_hamiltonian_in_those(where, tmp_path):
    first = molecule_of("relaxed")
    start = qshard.exact(first, optimize_orbitals=True, run=tmp_path / "start", **where)
    relaxed = qshard.load_molecule(qshard.to_casscf(start.run, **where))
    found = qshard.evolve(start[0], relaxed, [1.0], **where)
    assert found.overlaps[0] == pytest.approx(np.exp(-1j * start.energies[0]), abs=1e-8)

    builder = qshard.CircuitBuilder(8)
    circuit = builder.fermionic_single(builder.parameter(), 0, 4).build()
    given = {"start": start[0], "run": tmp_path / "trained", **where}
    for steps in 2, 3:  # The second call goes on with the run.
        trained = qshard.train(circuit, jordan_wigner(relaxed) + FIELD, steps=steps, **given)
    assert trained.step == 3 and 0.99 < abs(qshard.overlap(start[0], given["run"], **where)) < 1
    for wrong in first, jordan_wigner(first):
        with pytest.raises(qshard.InputError, match="different orbitals"):
            qshard.evolve(start[0], wrong, [1.0], **where)
