"""Settings of another library are refused as bad input."""

import pytest
from scipy.optimize import minimize

import qshard


@pytest.mark.parametrize("keyword", ["optimizer", "ansatz", "penalties"])
@pytest.mark.parametrize("foreign", [minimize, (minimize, minimize)])
def test_foreign_settings_are_refused(keyword, foreign, tmp_path, cluster):
    with pytest.raises(qshard.InputError, match="mapping of its fields"):
        qshard.solve("lih", run=tmp_path / "run", cluster=cluster, **{keyword: foreign})
