# One flipped bit in OpenFermion's binary file crashed Python

State: fixed

**Found by** independent testing of the input files, by a model.

**How it showed.** 5 of 856 single flips ended in a segmentation fault.

**Cause.** `marshal.loads` trusts its input, and a reference could point at a tuple that was still being built.

**Fix.** A reader in Python takes the few types that such a file has. The format has no checksum, so a flipped digit of a coefficient still cannot be seen.

**Test.** `tests/formats/test_whole_operators.py::test_no_flipped_bit_of_a_binary_operator_crashes_python`
