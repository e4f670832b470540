# Planning ADAPT-VQE's next round took memory that admission did not count

State: fixed

**Found by** a model, which measured the peak of each kind of request against what was reserved.

**How it showed.** With 24 orbitals on two ranks, the peak was 504 MiB for 347 reserved with a pool of 22 gates, and 966
for 955 with all 216,660. Tapered and irrep storage, the variance, observables, overlaps, saving over TCP and density
matrices of a full vector all stayed within their reservations.

**Cause.** Rank 0 decodes the whole problem and plans it again, and every rank is sent its bytes.

**Fix.** Admission adds 24 times the stored problem to each machine, and 5 times to each rank. `plan` knows no pool, so
the capacity page gives the figures.

**Test.** `tests/cluster/test_peak_memory.py::test_growing_a_circuit_stays_within_what_is_reserved`
