# An XYZ file "in atomic units" was read in ångström

State: fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** `H2 in a.u.` was 122 mHa off. `charge, multiplicity = 1, 2` gave a neutral singlet.

**Cause.** Atomic units may be those of an energy, so they counted only alone or behind a word for positions. The first number after
`multiplicity` was taken for it.

**Fix.** Beside nothing but a formula, or behind a bond length, they are bohr. Among other words, none of which is a number or a known
quantity, they are refused. The joint name, `2S+1=` and PySCF's `unit=B` are read.

The patterns that read a unit from prose were [deleted later](../stated-not-guessed.md).

**Test.** `tests/chemistry/test_xyz_comments.py`
