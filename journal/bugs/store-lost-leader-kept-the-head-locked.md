# A leader that was lost inside a write kept the head locked

State: fixed

**Found by** the trial `outlive/in-turn/bucket`, before any release had a store.

**How it showed.** One gap between commits was 34 s. The new leader's reads of the run's head timed out.

**Cause.** boto3 sends a write's headers, and then its body. MinIO locks the key in between, and waited 30 s for the lost machine.

**Fix.** A conditional write is handed to the kernel in one piece ([figures](../store.md#a-log-in-a-bucket)).

**Test.** `tests/storage/test_bucket.py::test_a_conditional_write_is_handed_to_the_kernel_in_one_piece`
