"""A variance is measured in a storage that its Hamiltonian does not leave, if there is room."""

import pytest

import qshard
from qshard.forecast import sizing
from tests.compiler.pinned import excitations, molecule


def test_a_parity_that_a_circuit_keeps_by_chance_is_used_only_for_want_of_memory(
    monkeypatch, cluster, caplog
):
    leaving = []

    def planned(*arguments, plan_for_job=sizing.plan_for_job, **options):
        plan = plan_for_job(*arguments, **options)
        leaving.append(bool(plan.phases["hamiltonian"].leaving))
        if len(leaving) == 1:
            raise qshard.RefusedError("refused: not enough memory")
        return plan

    monkeypatch.setattr(sizing, "plan_for_job", planned)
    given = excitations(12, 6, 40, irreps=2).circuit, molecule(12), [0.1] * 40
    narrow, wide = (qshard.analyze(*given, variance=True, ranks=1, cluster=cluster) for _ in "12")
    assert leaving == [False, True, False] and caplog.text.count("last digits may differ") == 1
    assert wide.variance == pytest.approx(narrow.variance, rel=1e-12, abs=0)
