# Damage to the plan or a table while the others were built was sealed in

State: partly fixed

**Found by** independent testing of the ranks' seals, by a model.

**How it showed.** A bit of the Hamiltonian's constant flipped in a job server that was building sweeps. Every step was 0.016 off.

**Cause.** The program took its only seal when all tables were finished, and the encoded plan was checked before the kernels were compiled.

**Fix.** The plan is sealed first, and each phase's tables when they are finished. The encoded plan is compared with its hash afterwards, also by ranks that were kept. A phase's tables are still unchecked while they themselves are built. Only building them twice would end that, and it has not been tried.

**Test.** `tests/rank/test_resting_values.py::test_damage_to_a_weight_while_tables_are_built_is_detected`, which is expected to fail for what remains.
