"""`simulate --run` outlasts the loss of its machines, and keeps the work of its checkpoint."""

import os
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil
import pytest
from msgspec.structs import replace

from qshard.cluster.protocol.options import Options
from qshard.errors import RefusedError
from qshard.rank.queries import Amplitudes
from qshard.rank.requests import Prepare
from tests.cluster.test_checkpoints import ForcedSave, lose_with_its_disk, went_on
from tests.cluster.test_replacing import Spot
from tests.support.clusters import LENIENT, descendant, said, small_problem
from tests.support.etcd import eventually


def simulate(cluster, run, heard, ranks):
    problem, params = small_problem(12, 400)
    request = Prepare(params, queries=(Amplitudes(np.array([0, 5, 1023])),))
    options = Options(ranks=ranks, min_ranks=ranks, threads=1)
    result = cluster.client.simulate(run, problem, request, options, heard.append)
    return result.outcome.answers[0].amplitudes.tobytes()


@pytest.mark.parametrize("comes_back", [True, False])
def test_a_started_simulation_waits_for_machines(standing, arm, comes_back):
    cluster, heard = standing(timeouts=replace(LENIENT, patience_s=600 if comes_back else 5)), []
    cluster.start(0, slots=0)
    cluster.start(1)
    wanted, fault = simulate(cluster, "twin", [], 1), arm("rank.request", "hang")
    with ThreadPoolExecutor(1) as pool:
        result = pool.submit(simulate, cluster, "a", heard, 1)
        eventually(lambda: fault.firings)
        cluster.kill(1)
        eventually(lambda: said(heard, "refused") or result.done())
        assert "goes on when enough ranks are back" in "".join(said(heard, "refused"))
        if comes_back:
            cluster.start(1)
            assert result.result() == wanted
        else:
            assert isinstance(result.exception(), RefusedError)


@pytest.fixture
def one_save(tmp_path, monkeypatch):
    """After its first save, no job can afford another before its end."""
    (tmp_path / "site").mkdir()
    (tmp_path / "site/sitecustomize.py").write_text(
        "from qshard.cluster.coordinator import durable_job\ndurable_job._WORK_PER_SAVE *= 1e9\n"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "site"), prepend=os.pathsep)


def test_a_checkpoint_after_an_unsaved_stage_outlives_a_disk(one_save, standing, arm):
    spot, heard = Spot(standing), []
    wanted = simulate(spot.cluster, "twin", [], 2)
    first_save = arm("shard.writing", "pause", rank=0)
    with ThreadPoolExecutor(1) as pool:
        result = pool.submit(simulate, spot.cluster, "a", heard, 2)
        rank = descendant(eventually(lambda: first_save.firings)[0].pid)

        def go_to_next_stage():
            beginning = arm("rank.request", "pause", rank=0)
            resume(rank)
            eventually(lambda: beginning.firings)

        go_to_next_stage()
        second_save = arm("shard.writing", "io_error", rank=0)
        go_to_next_stage()
        assert not second_save.firings
        second_save.disarm()
        save = ForcedSave(arm)
        resume(rank)
        lose_with_its_disk(spot.cluster, save.make().where["node"])
        assert result.result() == wanted
    assert went_on(spot.client) == [True] and not said(heard, "damaged")


def resume(process):
    eventually(lambda: process.status() == psutil.STATUS_STOPPED)
    process.resume()
