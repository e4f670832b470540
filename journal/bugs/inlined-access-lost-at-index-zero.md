# An inlined kernel could lose a load or a store

State: fixed

**Found by** a prototype of a packer for the wire, which silently lost a word. A scan of release 0.4.1's compiled kernels found no such access.

**How it showed.** With Numba 0.68 and LLVM 22, a function that stores a byte at an integer address plus an index worked when called from Python. Inlined into a caller that passed the index 0, it stored nothing.

**Cause.** While LLVM makes machine code, it moves an address's arithmetic next to the access. If the address is a shifted integer, it casts the *index* to a pointer and adds the rest. That is harmless for machine code. But Numba
links this rewritten function into its callers and optimises it again. An index of 0 is then a null pointer, and an access from there is undefined.
We first blamed the rewriting of loops, and nine loops did not show the fault. It needs an access in another basic block than its address.

**Fix.** `instruction` in `kernels/vector.py` marks every function that uses one with `null_pointer_is_valid`, and LLVM hands that on to whatever inlines it. Only instructions make pointers from integers.

**Test.** `tests/kernels/test_addresses.py`
