# A smaller space of PySCF's FCIDUMP passed over `ISYM=1`

State: fixed

**Found by** a review of the manual's limits, by a model.

**How it showed.** C2 with 4 electrons in 4 orbitals gave the lowest singlet of any symmetry, 5.7 mHa below the Ag state.

**Cause.** We had reasoned that the file's writer never solved that space, and so meant nothing for it.

**Fix.** It is refused like any other, where the two readings differ. The second script of [an earlier find](chemist-fcidump-active-space-differs-by-spin.md) demands the opposite of the same kind of file,
so no rule meets both. Its case is kept as a test with `ISYM` removed from the header.

**Test.** `tests/chemistry/test_constant_isym.py`
