# `solve` of a spin lattice with another `down` returned the run of the old one

State: fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** Under one run name, six spins with one down got the energy of three down, as converged and exact. So did `sweep`.

**Cause.** The filling is in neither the Hamiltonian nor the recipe. A sweep compared the Néel energies, which are all 0 at `delta=0`.

**Fix.** The stored circuit begins with one X gate for each spin that is down, so those are counted. That needs no new field, and holds for
the runs of every release. Determinants with another filling are refused too, which `down=0` had let pass.

**Test.** `tests/api/test_lattice_filling.py`
