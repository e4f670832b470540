# Two values of H psi could change places unnoticed in a pass through rotated bases

State: fixed

**Found by** a model that damaged memory at random moments. The promise was then narrowed.

**How it showed.** One such swap moved a result by 1e-4.

**Cause.** Other passes add up the energy from their products, so the overlap after the adjoint shows a swap. A rotated pass takes its energy from that overlap itself.

**Fix.** Turns and moves keep the overlap of psi and lam. So each set of hops measures it before and after, and any change in between enters lam's sum, which is already checked. Unlike a checksum with weights, that needs to know nothing of layouts or borrowed columns. As in other passes, a swap does not show where psi is the same in both places. The cost is in [the seals' file](ranks-optimizer-scalars-not-sealed.md).

**Test.** `tests/rank/test_damage.py::test_values_of_h_psi_that_change_places_in_a_rotated_basis_are_detected`
