"""A variance is measured in a storage that its Hamiltonian does not leave, if there is room."""

import pytest

import qshard
from qshard.forecast import sizing
from tests.compiler.pinned import excitations, molecule


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only a growing circuit is so planned"
)
def test_a_parity_that_a_fixed_circuit_keeps_by_chance_is_not_used(monkeypatch, cluster):
    def checked(*arguments, plan_for_job=sizing.plan_for_job, **options):
        plan = plan_for_job(*arguments, **options)
        assert not plan.phases["hamiltonian"].leaving, "these terms would be applied one by one"
        return plan

    monkeypatch.setattr(sizing, "plan_for_job", checked)
    circuit = excitations(12, 6, 40, irreps=2).circuit
    qshard.analyze(circuit, molecule(12), [0.1] * 40, variance=True, ranks=1, cluster=cluster)
