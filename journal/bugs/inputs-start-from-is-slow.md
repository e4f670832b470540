# `start_from` took minutes for a 20-qubit state

State: fixed

**Found by** a model, which began a circuit in a CI vector.

**How it showed.** 2,000 determinants took 0.3 s, 16,000 took 15 s, and 63,504 were not done after two minutes.

**Cause.** For each determinant, NumPy unpacked the bits of a share of all earlier ones, about seven times, to choose the rotation's controls.

**Fix.** `kernels/determinants/trees.py` keeps the states as bit planes, and counts 64 at a time. 16,000 take 0.8 s, 63,504 take 7 s, and the limit of 100,000 takes 13 s.
The work is still quadratic. A trie would give other controls, and a stored run is known by its circuit, so the same command would no longer resume it.
The circuits have the same bytes as those of 0.4.1, compared for up to 16,000 determinants.

**Independent attempt.** On a busier machine, a model measured 18 s for 100,000 determinants: 7 s for the controls and 3 s for the tree, which are quadratic, and the rest linear.
Planning the result is linear, at 0.55 ms a determinant, so even at the limit it would take about three times as long (a forecast from 4,000). The same controls need counts over all earlier states
that match some bits. Caching the first counts, or sorting the states, was estimated to gain a factor of 2 and to stay quadratic, so neither was built.

**Test.** `tests/model/test_superposition.py` pins the choices. No test is timed.
