import functools

import pytest
from msgspec.structs import replace

from qshard import faults
from qshard.cluster.client import Client
from tests.support import pauses
from tests.support.clusters import ENDLESS, LENIENT, QUICK, StandingCluster, reference_run


@pytest.fixture
def timeouts(request):
    """Lenient timeouts, except for those that the test's `impatient` mark names."""
    names = [name for mark in request.node.iter_markers("impatient") for name in mark.args]
    return replace(LENIENT, **{name: getattr(QUICK, name) for name in names})


@pytest.fixture
def arm(tmp_path, monkeypatch):
    """Arms points for the processes that the test starts afterwards."""
    reference_run(1)  # Compiles the kernels, which no test's deadline allows for.
    monkeypatch.setenv(faults.FOLDER_VARIABLE, str(tmp_path / "faults"))
    return functools.partial(pauses.arm, tmp_path / "faults")


@pytest.fixture
def client(arm, timeouts):
    with Client(timeouts=timeouts) as private:
        yield private


@pytest.fixture
def run(tmp_path):
    return str(tmp_path / "run")


@pytest.fixture
def standing(request, tmp_path, arm, timeouts):
    """Makes clusters whose machines count as equally quick, unless the test is marked `uneven`.

    On a crowded host the leader would otherwise move jobs off those that had bad luck.
    """
    clusters = []
    if not request.node.get_closest_marker("uneven"):
        arm("stragglers.ignored", "damage", times=ENDLESS)

    def make(coordinators=1, ledger="directory", timeouts=timeouts, **settings):
        clusters.append(StandingCluster(tmp_path, coordinators, ledger, timeouts, **settings))
        return clusters[-1]

    yield make
    for cluster in clusters:
        cluster.close()
