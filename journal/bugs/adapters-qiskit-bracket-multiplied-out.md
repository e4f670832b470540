# Brackets in Qiskit's angles were multiplied out

State: fixed

**Found by** independent testing of the fixes to the adapters, by a model.

**How it showed.** `w * (f - f0)` with `f0` near 1e10 was off by 5e-8, and `(f - g) + a` by 7e-7.

**Cause.** Angles were read through SymPy, which distributes factors and sorts summands.

**Fix.** An angle in which a sum is used further is built from the steps that Qiskit serialises, in their order. Simpler angles keep SymPy's
form, which is as exact, so that their stored runs still know the circuit. For the others `train` sees another circuit than the stored one,
and `resume` goes on with that.

**Test.** `tests/adapters/test_qiskit_parity.py::test_brackets_keep_their_digits`,
`tests/adapters/test_qiskit_parity.py::test_long_sums_of_parameters`
