# A smaller space of PySCF's FCIDUMP passed over `ISYM=1`

State: fixed

**Found by** a review of the manual's limits, by a model.

**How it showed.** C2 with 4 electrons in 4 orbitals gave the lowest singlet of any symmetry, 5.7 mHa below the Ag state.

**Cause.** We had reasoned that the file's writer never solved that space, and so meant nothing for it.

**Fix.** It is refused like any other, where the two readings differ. The second script of [an earlier find](chemist-fcidump-active-space-differs-by-spin.md) demands the opposite of the same kind of file,
so no rule meets both. Both files are PySCF's of C2 at 1.25 Å, with `ISYM=1` and the same irreps in the same space, whose lowest singlet has irrep 6. They differ only in the basis, and in being given to `exact` or to `solve`.
That script's control, a file that PySCF has cut down, was already refused by 0.4.0.

A test now takes both of that script's files through the command line. Each is refused, and each gives the script's energies, to its tolerances, with the advised `--irrep` and without `ISYM`.

**Test.** `tests/chemistry/test_constant_isym.py`
