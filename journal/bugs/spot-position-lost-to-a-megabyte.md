# A saved position is refused where slightly less memory is free

State: open

**Found by** independent testing of spot machines, by a model.

**How it showed.** A replacement had 1 MiB less than the machine that left, and still room for the job. The step began again.

**Cause.** `Reservation._spare_bytes_for` holds a tenth of the free memory back, also from a position. The spare memory is part of the placement that a position must match.

**Fix.** None was tried yet. Grant a position's amount wherever it fits. The allocation's rule for shrinking must agree with that.

**Test.** `tests/open/test_spot.py::test_a_position_gets_its_spare_memory_wherever_that_fits` is expected to fail.
