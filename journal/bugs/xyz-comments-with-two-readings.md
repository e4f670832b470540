# Three XYZ comments changed values that they may not have meant

State: fixed

**Found by** independent testing of the inputs, by a model.

**How it showed.** `negative charge=2` gave a dication, `lambda=450 unit=nm` put the positions in nanometres, and `0 3.0` gave a triplet.

**Cause.** Each passed for a plain statement, though the last may be the number and distance of a scan.

**Fix.** They are refused unless an option states the value.

**Test.** `tests/formats/test_nothing_skipped.py::test_an_xyz_comment_with_two_readings`
