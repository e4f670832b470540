# Under `OMP_PROC_BIND`, all ranks of a Python program shared one core

State: fixed

**Found by** a model, which ran the release in a batch script's environment.

**How it showed.** After `load_molecule` of a geometry, every process that qshard started had one core, with no warning.

**Cause.** PySCF's OpenMP library binds the thread that loads it, and children inherit a thread's mask.

**Fix.** `cluster/node/affinity.py` asks the loaded OpenMP libraries for their places. If the thread is bound to one, children start on all of them,
without the binding variables, and the thread keeps its own mask. Noting the mask when qshard is imported would fail for a program that imports PySCF first.

**Independent attempt.** A model tried Intel's library, alone and beside GNU's, under six ways of binding. The cores were found each time.

**Test.** `tests/cluster/test_affinity.py`
