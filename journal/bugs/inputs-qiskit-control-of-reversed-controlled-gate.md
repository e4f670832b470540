# A reversed controlled gate that was controlled again, or renamed, still ran in its old order

State: partly fixed

**Found by** independent testing of the changes to the adapters, by a model.

**How it showed.** 0.318 for Qiskit's 1.345.

**Cause.** The first fix knew a reversal by the gate's name. A further `control` names the gate after its base, which was never reversed, and leaves no other mark.

**Fix.** A controlled gate's definition and its base are applied to one random state, and the definition is taken if they differ. That is done up to 12 qubits and 5,000 gates. Taking every larger gate's definition would be right too, but costs many times the gates, loses sectors and changes the plans of stored runs, so those stay open.

**Test.** `tests/adapters/test_qiskit_parity.py::test_a_reversed_gate_that_is_controlled_again`, whose wide case is an expected failure.
