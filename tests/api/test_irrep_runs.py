"""A run keeps its storage until it is planned anew."""

import pytest

import qshard


def test_adapt_goes_on_in_one_irrep_after_replanning(tmp_path):
    ansatz, run = {"name": "adapt", "max_angles": 12, "batch": 3}, tmp_path / "run"
    with qshard.Connection() as cluster:
        options = {"cluster": cluster, "ranks": 2, "threads": 1}
        whole = qshard.solve(
            "h2o", run=tmp_path / "whole", ansatz=ansatz, storage="sector", **options
        )
        qshard.solve("h2o", run=run, ansatz=ansatz, steps=4, storage="sector", **options)
        with pytest.raises(qshard.InputError, match="resume --replan --storage irrep"):
            qshard.resume(run, steps=200, storage="irrep", **options)
        status = qshard.resume(run, steps=200, storage="irrep", replan=True, **options)
        assert qshard.resume(run, storage=status.manifest["storage"], **options).step == status.step
    assert status.manifest["storage"] == "sector"
    assert status.manifest["state"]["shape"]["sector"]["labels"]
    assert len(status.params) == 12
    assert status.energy == pytest.approx(whole.energy, abs=1e-8)
