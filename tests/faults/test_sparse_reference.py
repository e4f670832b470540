"""The reference that skips zeros agrees with the one that does not."""

import pytest

from faultlab.rig.sparse_reference import sparse_expectation
from faultlab.rig.workloads import workload


@pytest.mark.parametrize(("name", "storage"), [("complex", "irrep"), ("parities", "full")])
def test_it_gives_the_dense_energy(name, storage):
    problem = workload(name, storage)
    params = problem.params(0)
    energy = sparse_expectation(problem.circuit, problem.hamiltonian, params)
    assert energy == pytest.approx(problem.energy(params), rel=0, abs=1e-12)
