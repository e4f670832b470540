# An XYZ file in atomic units was read in ångström if it named a basis or a charge

State: fixed

**Found by** independent testing of the chemistry inputs, by a model.

**How it showed.** `H2 STO-3G in atomic units`, `charge=0 mult=1 in a.u.` and `0 1 bohr` gave a bond that was 1.89 times too long, in
silence.

**Cause.** The `-3` of the basis, any slash, and the word charge each counted as a quantity to which the unit might belong.

**Fix.** Basis sets and the state are set aside before the unit is judged. A minus within a word, or a slash away from the unit, is no
quantity.

The opposite mistake was found with it: `SCF (a.u.)` passed for a formula with a unit, and was read in bohr. No release did that. A formula
must now have the file's elements, and a method or a basis alone beside `a.u.` is refused.

Further testing added `R(H-H) = 1.4 a.u.`, `at 1.4 a.u.`, `R=1.4, atomic units`, a state without equals signs, and `M06-2X`.

The patterns that read a unit from prose were [deleted later](../stated-not-guessed.md).

**Test.** `tests/chemistry/test_xyz_comments.py`
