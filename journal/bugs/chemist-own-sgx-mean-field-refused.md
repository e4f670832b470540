# A run refused the SGX mean field that it began from

State: fixed

**Found by** following a lead of independent testing of the chemistry, by a model.

**How it showed.** `to_casscf` and `nuclear_gradient` said that the run's integrals differed by 1.9e-6, and asked for the mean field that they had been given. Fitting only the Coulomb terms did the same.

**Cause.** A run takes such a mean field's orbitals with exact integrals, but its CASSCF object was built with the approximations.

**Fix.** If the mean field as given does not have the run's integrals, it is taken as the run took it.

**Test.** `tests/api/test_approximate_exchange.py`
