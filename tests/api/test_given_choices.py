"""The weights of a molecule's states and the entries of its basis are used, or refused."""

import numpy as np
import pytest
from pyscf import gto, mcscf

import qshard
from qshard import InputError
from qshard.api import relaxation
from qshard.api.wanted import resolve
from qshard.chemistry import active_irreps

WATER = "O 0 0 0.12; H 0 0.76 -0.47; H 0 -0.76 -0.47"


@pytest.mark.parametrize("weights", [[0.0, 1.0], [0.7, 0.3]])
def test_a_cas_object_s_weights_are_used_or_refused(weights, cluster, tmp_path):
    field = gto.M(atom=WATER, basis="6-31g", verbose=0).RHF().run()
    cas = mcscf.CASSCF(field, 2, 2).fix_spin_(ss=0).set(conv_tol=1e-11)
    cas = (cas.state_average_(weights) if weights[0] else cas.state_specific_(1)).run()
    given = {"optimize_orbitals": True, "run": tmp_path, "cluster": cluster}
    with pytest.raises(InputError, match="same weight"):
        qshard.solve(cas, states=2, **given)
    with pytest.raises(InputError, match="weights for 2 states"):
        qshard.exact(cas, states=3, **given)
    found = qshard.exact(cas, states=2, **given)
    assert found.weights == weights
    assert np.dot(weights, found.energies) == pytest.approx(cas.e_tot, abs=1e-7)
    assert qshard.exact(cas, states=2, **given).energies == found.energies


@pytest.mark.parametrize("is_small", [True, False])
@pytest.mark.parametrize("weights", [(1.0, 0.0), (0.99, 0.01)])
def test_the_test_for_a_saddle_has_the_run_s_weights(weights, is_small, monkeypatch):
    """A state with hardly any weight must not choose the irreps, as it does with an equal one."""
    monkeypatch.setattr(active_irreps, "is_exact_quick", lambda _: is_small)
    molecule = qshard.load_molecule(WATER, basis="6-31g", active_space=(4, 4))

    def active_irreps_for(shares):
        found = relaxation.first_orbitals(resolve(molecule, len(shares)), None, shares)[1]
        return sorted(found.irreps[found.core :][:4])

    assert active_irreps_for(weights) == active_irreps_for((1.0,)) != active_irreps_for((0.5, 0.5))


def functions(atoms, basis):
    return qshard.load_molecule(f"H 0 0 0; {atoms}", basis=basis).orbitals


@pytest.mark.parametrize("atom", ["H-Bq", "ghost-H", "X-H"])
@pytest.mark.parametrize("key", ["H-Bq", "@H", "Gh(H)", "GHOST_H", "x-h"])
def test_an_entry_of_a_basis_is_used(key, atom):
    atoms = f"H 0 0 0.75; {atom} 0 0 0.3"
    assert functions(atoms, f"H: sto-3g, {key}: 6-31g") == 4
    assert functions(atoms, {"H": "sto-3g", key: "6-31g", "Li": "6-31g", "ghost-O": "6-31g"}) == 4


@pytest.mark.parametrize("key", ["Hydrogen", "0", "H2", "H(1)", "deafult"])
def test_an_entry_that_suits_no_atom_is_refused(key):
    with pytest.raises(InputError, match="no element and no atom"):
        functions("H(1) 0 0 0.75", {"default": "sto-3g", key: "6-31g"})


@pytest.mark.parametrize(
    ("space", "irrep", "is_saddle"),
    [((6, 4), None, True), ((6, 4), "A1", False), ((4, 4), None, False)],
)
@pytest.mark.parametrize("call", [qshard.exact, qshard.solve])
def test_a_saddle_is_not_called_converged(call, space, irrep, is_saddle, cluster, tmp_path):
    molecule = qshard.load_molecule(WATER, basis="6-31g", active_space=space, irrep=irrep)
    for _ in range(2):
        found = call(molecule, optimize_orbitals=True, run=tmp_path, cluster=cluster)
        assert found.status.converged and found.nuclear_gradient is not None
        assert found.converged != is_saddle and ("saddle" in (found.doubt or "")) == is_saddle
