# `overlap` refused one model at two couplings

State: fixed

**Found by** independent testing of the clients, by a model. It was never released.

**How it showed.** Two exact states of a Kanamori model, at U = 4 and 4.2 with one J, were "in different orbitals". Release 0.4.0 gave their fidelity.

**Cause.** Integrals without orbital coefficients were compared by their repulsion alone, and only a repulsion between densities counted as a model's.

**Fix.** They are also in one basis if they differ only in the repulsion between densities, and in the operators' norms. Equal one-electron integrals alone would not
do: a turn of degenerate orbitals keeps them, but it also keeps the norm. If both parts differ, nothing tells a model from two geometries, so the refusal stays,
and names `ci_matrix`.

Our first version let the whole repulsion differ. Independent testing of the clients, by a model, then got 0.786 for 0.9996 from a Hubbard ring's Hartree-Fock orbitals at two values of U:
the other U changed the norm, and so hid a turn of degenerate orbitals. Integrals cannot show their basis, so two values of J need `Molecule.from_integrals(..., on_sites=True)`, which states it.

**Test.** `tests/api/test_compared_models.py`

**Independent attempt**, by a model. Two Kanamori dimers with other U and J, at two fillings, matched PySCF's overlap to 2e-13. It found no fault.
