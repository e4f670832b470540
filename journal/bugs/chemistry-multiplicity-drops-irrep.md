# `multiplicity=` dropped the source's `ISYM` or `wfnsym`

State: fixed

**Found by** review of the chemistry inputs, by a model.

**How it showed.** Water's FCIDUMP with `ISYM=4`, or a CASCI with `wfnsym="A2"`, gave the lowest triplet of any symmetry with
`multiplicity=3`, in silence. An `ISYM` that could not be applied no longer kept the result from being called converged.

**Cause.** `load_molecule` called `with_target`, which begins a new target when the spin changes.

**Fix.** It keeps the source's irrep, and what could not be applied. Keeping every irrep would be wrong: nearly all files have `ISYM=1`,
and PySCF's `kernel` fills in the mean field's irrep, so the triplet of water would have become ³A1 in place of ³B1. Those defaults are
still dropped, and a message names the option that keeps them.

The first fix kept too much, as independent testing by a model showed: PySCF's default counted as chosen in a loaded `Molecule`, and after
`cas.ci = None`, so singlet CH2 was 55 mHa high. A molecule now keeps only an FCIDUMP's irrep, and the solver's `orbsym` tells whether it
has run. No release had that bug.

`solve` also refused an earlier release's run of such a command. It now goes on if the run's state has the irrep that is asked for. A run of
another irrep is not the answer to that command, and goes on with `resume`, or with its own `--irrep`.

**Test.** `tests/chemistry/test_irrep_of_another_spin.py`
