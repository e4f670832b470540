# The limit on gates was not kept when a repeat count was an argument

State: fixed

**Found by** independent testing of the input files, by a model.

**How it showed.** Ten lines expanded to 41 million gates, and took all memory.

**Cause.** A call's size was estimated before its arguments were known, and copies were not paid for.

**Fix.** The gates that are really made are counted too, before each is copied.

**Test.** `tests/formats/test_qasm_classical.py::test_repeats_that_are_arguments_count_against_the_limit`
