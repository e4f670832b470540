# A bit that flipped while a variance was formed gave a wrong variance

State: fixed

**Found by** independent testing of the record of requests under faults, by a model.

**How it showed.** An exponent bit of H psi was flipped during `analyze` of a circuit that keeps a parity. The variance was off by up to 5e-4, with no retry.

**Cause.** The parts of H psi that a sector or a tapered vector does not store are formed and squared apart, and nothing compared them with what the kernels had added.

**Fix.** Their sum is compared as that of the stored part is, and a difference that rounding could explain repeats the evaluation. It costs one more trip through each such part.

**Test.** `tests/rank/test_damage.py::test_damage_to_the_part_of_h_psi_that_is_not_stored_is_detected`
