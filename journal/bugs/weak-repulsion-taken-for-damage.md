# Even storage took a weak repulsion's rounding for damage

State: fixed

**Found by** an independent attempt (by a model) to break even storage, before its release. It scaled the repulsion of 12 orbitals by 1e-10.

**How it showed.** Every attempt ended with "the weights for the step's integrals are damaged in memory", and the job gave up after 21. On 7 orbitals, two-electron integrals of 1e-5 in terms with 15 decimals were enough.

**Cause.** The planner accepts a fit that misses up to 3.2e-12, since rounded coefficients lack the exact symmetry of real orbitals. Each step fits again, and misses that residue too. But its check allowed only a share of the largest two-electron integral.

**Fix.** The check also allows 16 times the residue that the plan has accepted. Steps at random angles missed 0.08 to 1.2 times that. For an ordinary molecule this adds well under 1% to the limit, and two ranks' fits must still agree bit for bit.

**Test.** `test_rounded_coefficients_beside_a_weak_repulsion_are_not_taken_for_damage` in `tests/rank/test_even_tour.py`
