# Damage to the plan or a table while the others were built was sealed in

State: partly fixed

**Found by** independent testing of the ranks' seals, by a model.

**How it showed.** A bit of the Hamiltonian's constant flipped in a job server that was building sweeps. Every step was 0.016 off.

**Cause.** The program took its only seal when all tables were finished, and the encoded plan was checked before the kernels were compiled.

**Fix.** The plan is sealed first, and each phase's tables when they are finished. The encoded plan is compared with its hash afterwards, also by ranks that were kept. Each phase's tables are built twice and compared, but for the few that hold addresses. For 22 plans of up to 32 qubits, that adds 0.01 to 0.17 s to a start.

**What remains.** The angles' tape, and the tables that a cache holds or a step refits, are built once, and are unchecked until they are finished.

**Test.** `tests/rank/test_resting_values.py::test_damage_to_a_weight_while_tables_are_built_is_detected`. For what remains, `tests/rank/test_unseen_damage.py::test_damage_to_a_cached_table_while_it_is_built_is_detected` is expected to fail.
