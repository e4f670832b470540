# A reversed field got the run, and the dipole, of the first field

State: fixed

**Found by** independent testing of chemistry, by a model.

**How it showed.** H2 with optimised orbitals beside a point charge, solved again in the same run with the charge on its other side, had a dipole of
-0.208896 for +0.208923.

**Cause.** A mirror image has the same integrals in its own, mirrored orbitals. Only those and the eigenvalues of the one-electron terms were
compared.

**Fix.** `api/sameness.py` takes the one-electron terms back to the basis functions, where signs cancel. That alone would refuse a radical whose
degenerate orbitals Hartree-Fock happened to turn, so there the bare molecule's terms are subtracted first.

**Test.** `test_a_mirrored_charge_is_another_problem` in `tests/api/test_sameness.py`
