# A run that lent psi was refused on smaller machines

State: fixed

**Found by** the author of lending, who recorded it as a limit. It was never released.

**How it showed.** A molecule's run on the full vector began on roomy machines, and was resumed on some that held its two vectors and little more. It was refused until `resume --replan`, which changed its last digits.

**Cause.** The buffers for two of the largest blocks counted as a need.

**Fix.** The buffers [take psi's own memory](../lent-psi.md#in-two-vectors), and the forward sweep runs again. A block that exceeds a rank's memory is spread over several ranks.

**Test.** `tests/cluster/test_lent_psi.py::test_a_run_moves_to_smaller_machines_with_the_same_bits`
