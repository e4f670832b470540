# k-points that were no mesh, or in another order, gave a wrong Hamiltonian

State: fixed

**Found by** review of the chemistry inputs, by a model.

**How it showed.** The points 0, 1/2, 1/4, 3/4 gave an exact energy 10 mHa above that of 0, 1/4, 1/2, 3/4. The points 0 and 1/4 were
accepted.

**Cause.** PySCF's table of conserved momenta takes any list of the right length for a mesh in its usual order, and otherwise puts the first
point where none fits. Hartree-Fock's energy needs none of those integrals, so its check passed.

**Fix.** The table is computed from the points. A list in which a momentum has no place, or two, is refused.

**Test.** `tests/chemistry/test_k_point_lists.py`
