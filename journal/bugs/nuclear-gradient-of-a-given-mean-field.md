# A given mean field could spoil the nuclear gradient

State: fixed

**Found by** a model, with central differences of `solve`'s energies for 37 kinds of input. No release had it.

**How it showed.** With its own `_eri`, LiH's slope was off by 0.014 hartree a bohr. With `symmetry=True`, H3, H4 and water beside a point charge ended in PySCF's tracebacks.

**Cause.** Only the one-electron terms were checked for a known derivative. And PySCF projects the gradient of a symmetric molecule on its symmetric part, which drops the force of a degenerate state or of a charge off the axis.

**Fix.** The repulsion is checked too, and the CASSCF object never has PySCF's symmetry.

**Test.** `test_a_changed_repulsion_is_refused` and `test_a_force_that_breaks_the_symmetry_is_kept` in `tests/api/test_nuclear_gradient.py`.
