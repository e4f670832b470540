"""The trials that train UCCSD, on half storage."""

import pytest

from faultlab.catalogue import SHORT
from faultlab.record import Concluded, only
from tests.faults.test_trials import kept_promises

pytestmark = [pytest.mark.slow, pytest.mark.timeout(7200)]


@pytest.mark.parametrize("name", [name for name in SHORT if "sector-electrons" in name])
def test_promises_hold(name, tmp_path):
    record = kept_promises(SHORT[name], tmp_path, "half")
    assert only(Concluded, record)[-1].found.status["manifest"]["half_storage"]
