# The nuclear gradient could be that of another energy

State: fixed

**Found by** a model, with central differences of `solve`'s energies. No release had it.

**How it showed.** With no error, LiH with an electric field added to `get_hcore` had a gradient of 0.0087 instead of 0.0172.
An H5 doublet with a spin penalty and a screened `uccsd` had 0.0010 instead of 0.0018.

**Cause.** PySCF differentiates only the terms that it knows, and only the integrals' values were compared with the run's.
With a penalty, the stationary energy is the one that includes it, while the reported one does not.

**Fix.** Both are refused. A given mean field's analytic slope is compared with a central difference at a fixed density, so no list of known classes is needed.
Penalties may add at most 0.05 mHa. That limit comes from the one case above, where 0.39 mHa moved the gradient by 8e-4, and is no bound. The right value would need the response of the angles and orbitals.

**Test.** `tests/api/test_nuclear_gradient.py`.
