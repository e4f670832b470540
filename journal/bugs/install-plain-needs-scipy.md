# A plain installation could not run the demo

State: fixed

**Found by** trying the README's first command in a fresh clone, by a model. It was never released.

**How it showed.** `./run demo`, `solve` and `exact` ended in "No module named 'scipy'" wherever no extra was installed.

**Cause.** A fix of this release imported SciPy at the top of `equivalent_orbitals.py`. SciPy comes only with the extras, and every test ran with all of them.

**Fix.** NumPy's singular value decomposition gives that rotation. One further import of SciPy stood before the check for PySCF, and now follows it.

**Test.** `tests/cli/test_plain_install.py` makes an environment with the runtime's packages alone, and imports every module outside the adapters there.
