"""`FciSolver` is called as PySCF's own solver is, and keeps to `max_memory`."""

import copy
import inspect
import pickle

import numpy as np
import pytest
from pyscf import fci, gto, mcscf, mrpt

import qshard
from qshard.adapters import pyscf as adapter
from qshard.adapters.pyscf import FciSolver

OWN = fci.direct_spin1.FCISolver


@pytest.fixture
def cas():
    field = gto.M(atom="Li 0 0 0; H 0 0 1.6", basis="6-31g", verbose=0).RHF().run()
    cas = mcscf.CASCI(field, 2, 2)
    with FciSolver(mol=field.mol) as cas.fcisolver:
        yield cas


@pytest.mark.parametrize(
    "name", [name for name in vars(FciSolver) if name[0] != "_" and hasattr(OWN, name)]
)
def test_each_method_has_the_arguments_of_pyscf_in_their_order(name):
    def arguments(solver):
        parameters = inspect.signature(getattr(solver, name)).parameters.values()
        return [item.name if item.kind != item.VAR_KEYWORD else "**" for item in parameters]

    assert arguments(FciSolver) == arguments(OWN)


def test_the_limit_of_a_call_overrides_the_attribute(cas):
    solver, integrals = cas.fcisolver, (cas.get_h1eff()[0], cas.get_h2eff(), 2, 2)
    assert not isinstance(solver.kernel(*integrals, max_memory=0)[1], np.ndarray)
    assert isinstance(solver.kernel(*integrals)[1], np.ndarray)
    solver.max_memory = 0
    assert isinstance(solver.kernel(*integrals, max_memory=1)[1], np.ndarray)
    assert not isinstance(solver.kernel(*integrals)[1], np.ndarray)


def test_nevpt2_has_its_value_or_names_the_memory_that_it_needs(cas, monkeypatch):
    monkeypatch.setattr(adapter, "_BYTES_FOR_AN_AMPLITUDE", 10**10)
    with pytest.raises(qshard.RefusedError, match=r"NEVPT2.*40,000 MB.*max_memory"):
        mrpt.NEVPT(cas.run(max_memory=8000)).kernel()
    expected = mrpt.NEVPT(mcscf.CASCI(cas._scf, 2, 2).run()).kernel()
    assert mrpt.NEVPT(cas.run(max_memory=64_000)).kernel() == pytest.approx(expected, abs=1e-5)


@pytest.mark.parametrize(
    "name",
    [
        *("make_rdm1", "make_rdm1s", "make_rdm12", "make_rdm12s", "make_rdm2", "make_rdm123"),
        *("make_rdm123s", "make_rdm1234", "spin_square", "contract_ss", "contract_1e", "energy"),
        *("contract_2e", "trans_rdm1", "trans_rdm1s", "trans_rdm12", "trans_rdm12s", "large_ci"),
    ],
)
def test_without_the_matrix_a_method_has_its_value_or_names_the_cause(name, cas):
    one, two = cas.get_h1eff()[0], cas.get_h2eff()

    def called(solver, state):
        values = dict.fromkeys(["fcivec", "cibra", "ciket"], state)
        values |= {"norb": 2, "nelec": (1, 1), "h1e": one, "f1e": one, "eri": two}
        wanted = inspect.signature(getattr(OWN, name)).parameters.keys() & values
        return getattr(solver, name)(**{key: values[key] for key in wanted})

    state = cas.fcisolver.kernel(one, two, 2, 2, max_memory=0)[1]
    own = "make_rdm1", "make_rdm1s", "make_rdm12", "make_rdm2", "trans_rdm1", "trans_rdm12"
    if name in (*own, "spin_square"):
        expected = called(OWN(), cas.fcisolver.ci_matrix(state))
        for part, other in zip(called(cas.fcisolver, state), expected, strict=True):
            assert part == pytest.approx(other, abs=1e-9)
    else:
        with pytest.raises(qshard.RefusedError, match="max_memory"):
            called(cas.fcisolver, state)


def test_casscf_and_its_forces_need_no_matrix(cas):
    own, inside = (mcscf.CASSCF(cas._scf, 2, 2) for _ in range(2))
    inside.fcisolver = cas.fcisolver.set(max_memory=0)
    assert inside.run().e_tot == pytest.approx(own.run().e_tot, abs=1e-6)
    assert not isinstance(inside.ci, np.ndarray)
    assert inside.Gradients().kernel() == pytest.approx(own.Gradients().kernel(), abs=1e-4)


def test_the_tuning_attributes_may_be_given_as_keywords(cas):
    integrals = cas.get_h1eff()[0], cas.get_h2eff(), 2, 2
    tuning = {"conv_tol": 1e-9, "conv_tol_residual": 1e-5, "threads": 1}
    expected = OWN().kernel(*integrals, **tuning)[0]
    assert cas.fcisolver.kernel(*integrals, **tuning)[0] == pytest.approx(expected, abs=1e-6)


def test_the_first_argument_may_be_the_molecule(cas):
    wanted = mcscf.CASCI(cas._scf, 2, 2).kernel()[0]
    with FciSolver(cas.mol) as cas.fcisolver:
        assert cas.fcisolver.mol is cas.mol
        assert cas.kernel()[0] == pytest.approx(wanted, abs=1e-7)
    with pytest.raises(qshard.InputError, match="expected a name"):
        FciSolver(cas._scf)


@pytest.mark.parametrize("ranks", [None, 2])
@pytest.mark.parametrize("copied", [copy.deepcopy, lambda x: pickle.loads(pickle.dumps(x))])
def test_a_copy_of_a_cas_object_solves_by_itself(cas, copied, ranks):
    with FciSolver(ranks=ranks) as cas.fcisolver:
        energy, other = cas.kernel()[0], copied(cas)
    with other.fcisolver:
        np.testing.assert_allclose(other.make_rdm1(), cas.make_rdm1(), rtol=0, atol=1e-10)
        assert other.kernel()[0] == pytest.approx(energy, abs=1e-7)
