# Damaged integrals of optimised orbitals passed a handover, or the first sweep of new ranks

State: fixed

**Found by** independent testing of handovers, by a model.

**How it showed.** One bit of h[0, 0] flipped, and the rank then moved to a spare. All later steps were committed for another Hamiltonian, 0.025 hartree off.

**Cause.** Each rank sealed the integrals itself, at their first use. A successor thus vouched for whatever it was sent. Most transformed integrals had no seal.

**Fix.** The leader's hash of the request covers them from the start, and each request's last seal covers them in the next. A rank checks all of that before it leaves, and its position has a checksum. The transformed integrals are sealed whole.

**Test.** `tests/rank/test_resting_values.py`, for `orbitals`
