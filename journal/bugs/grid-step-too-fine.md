# With a grid, a Hamiltonian of 1e-295 was taken for damaged memory

State: fixed

**Found by** an independent attempt to break the grid, by a model. No release has a grid.

**How it showed.** Each gradient ended with "the squared length of H psi after the adjoint is nan". Weights down to 1e-160 worked, and all did without a grid.

**Cause.** lam's step follows the weight, and was subnormal. Rounding multiplies by its reciprocal, which was infinite.

**Fix.** A vector is not rounded to a step that is finer than any that the packer takes.

**Test.** `tests/rank/test_grid_bound.py::test_a_hamiltonian_near_the_smallest_doubles_is_not_taken_for_damage`
