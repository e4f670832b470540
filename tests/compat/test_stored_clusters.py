"""A cluster that a release left in the middle of a run starts again, and finishes the run."""

import pytest

from tests.compat import clusters, forked_cluster, runs


@pytest.mark.parametrize(
    ("ledger", "number"), [(each, n) for n in runs.FOLDERS for each in clusters.ledgers_of(n)]
)
def test_a_stored_cluster_goes_on_by_itself(number, ledger, tmp_path):
    file = clusters.unpack(number, ledger, tmp_path)
    clusters.call_in_namespaces(clusters.start_and_check, number, file)


def test_a_fork_a_finished_search_and_a_checkpoint_in_optimised_orbitals_open_whole(tmp_path):
    file = clusters.unpack(forked_cluster.FORMAT, forked_cluster.NAME, tmp_path)
    clusters.call_in_namespaces(forked_cluster.start_and_check, file)
