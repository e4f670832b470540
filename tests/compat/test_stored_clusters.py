"""A cluster that a release left in the middle of a run starts again, and finishes the run."""

import pytest

from tests.compat import clusters


@pytest.mark.parametrize("number", clusters.RUNS)
@pytest.mark.parametrize("ledger", clusters.LEDGERS)
def test_a_stored_cluster_goes_on_by_itself(number, ledger, tmp_path):
    file = clusters.unpack(number, ledger, tmp_path)
    clusters.call_in_namespaces(clusters.start_and_check, number, file)
