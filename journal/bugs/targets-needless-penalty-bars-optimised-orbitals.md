# Optimised orbitals were refused for a penalty on Lz that was not needed

State: fixed

**Found by** the differential test of targets, by a model.

**How it showed.** The singlet Π and Δ states of NH were refused, although no other momentum lies below them.

**Cause.** A lower triplet set both penalties.

**Fix.** With optimised orbitals the one on Lz is left out unless such a state is among the lowest. Lz² is measured at the end.

**Test.** `tests/oracle/test_targets.py`
