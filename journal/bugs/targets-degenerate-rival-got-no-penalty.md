# A state of another Lz at the same energy got no penalty

State: fixed

**Found by** the differential test of targets, by a model.

**How it showed.** Of three triplet Π states of NF at 27.6 Å, one had Lz² = 5.

**Cause.** A rival was a guess with little overlap with the wanted ones. Mixtures within one level all had more.

**Fix.** A rival is a guess whose Lz² is another.

**Test.** `tests/oracle/test_targets.py`
