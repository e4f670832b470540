# A reversed controlled gate that was controlled again, or renamed, still ran in its old order

State: fixed

**Found by** independent testing of the changes to the adapters, by a model.

**How it showed.** 0.318 for Qiskit's 1.345.

**Cause.** The first fix knew a reversal by the gate's name. A further `control` names the gate after its base, which was never reversed, and leaves no other mark.

**Fix.** A gate's base is taken only if it is shown to agree with the definition, which is otherwise used itself (`controls.py`). Up to 12 qubits and 5,000 gates both are applied to one random state. Larger gates, and those with unbound parameters, are controlled again from their base, and the two definitions compared. Taking every such gate's definition would be right too, but costs many times the gates, loses sectors and changes the plans of stored runs. That now happens only to a wide gate whose controls were added in an unusual series of steps.

**Cost.** Once for each distinct gate in a conversion: 0.01 to 0.6 s of processor time for gates of 13 to 15 qubits with one to three controls, and 0.6 s for a controlled matrix on 6 qubits.

**Test.** `tests/adapters/test_qiskit_parity.py::test_a_reversed_gate_that_is_controlled_again`, `::test_a_reversed_gate_that_is_renamed`
