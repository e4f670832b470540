"""`exact` takes the operators of OpenFermion and ffsim, with the electrons to search among."""

import numpy as np
import pytest

import qshard


@pytest.mark.parametrize("form", ["FermionOperator", "InteractionOperator"])
def test_openfermion_s_operators(form, cluster, tmp_path):
    openfermion = pytest.importorskip("openfermion")
    operator = openfermion.fermi_hubbard(3, 1, 1.0, 4.0, periodic=False)
    matrix = openfermion.jw_sz_restrict_operator(openfermion.get_sparse_operator(operator), 0.5, 3)
    if form == "InteractionOperator":
        operator = openfermion.get_interaction_operator(operator)
    found = qshard.exact(operator, electrons=(2, 1), run=tmp_path, cluster=cluster)
    assert found.energies[0] == pytest.approx(np.linalg.eigvalsh(matrix.toarray())[0], abs=1e-9)


@pytest.mark.parametrize("electrons", [(2, 2), (2, 1)])
@pytest.mark.parametrize("form", ["molecular_hamiltonian", "diagonal_coulomb_hamiltonian"])
def test_ffsim_s_hamiltonians_give_the_lowest_states_of_any_spin(
    form, electrons, cluster, tmp_path
):
    ffsim = pytest.importorskip("ffsim")
    settings = {"dtype": float} if form.startswith("molecular") else {"real": True}
    hamiltonian = getattr(ffsim.random, f"random_{form}")(4, seed=1, **settings)
    linear = ffsim.linear_operator(hamiltonian, 4, electrons)
    wanted = np.linalg.eigvalsh(linear @ np.eye(linear.shape[0], dtype=complex))[:4]
    for _ in range(2):
        found = qshard.exact(
            hamiltonian, electrons=electrons, states=4, run=tmp_path, cluster=cluster
        )
        np.testing.assert_allclose(found.energies, wanted, rtol=0, atol=1e-8)


def test_a_refusal_names_the_call_that_takes_the_input(cluster, tmp_path):
    ffsim, openfermion = map(pytest.importorskip, ["ffsim", "openfermion"])
    with pytest.raises(qshard.InputError, match="from_openfermion converts"):
        qshard.exact(openfermion.QubitOperator("Z0"), run=tmp_path, cluster=cluster)
    with pytest.raises(qshard.InputError, match=r"electrons=.* to qshard.load_molecule"):
        qshard.solve(ffsim.random.random_molecular_hamiltonian(2, seed=1), run=tmp_path)
