"""Real processes under faults. A failure's record and logs are in its temporary folder."""

from functools import partial

import pytest

from faultlab.catalogue import LONG, SHORT, run_trial, soak_setup
from faultlab.checker import check
from faultlab.mutants import MUTANTS
from faultlab.record import Concluded, Fired, Observed, only
from faultlab.rig.cluster import Cluster
from faultlab.rig.jobs import Job, compile_kernels
from faultlab.rig.lab import Lab
from faultlab.trials.long_steps import RANKS, blows_to_short_steps, setup_with, strike_late
from faultlab.trials.soak import soak

pytestmark = pytest.mark.timeout(7200)  # The harness has deadlines of its own, and says more.


@pytest.fixture(params=["full", "sector", pytest.param("irrep", marks=pytest.mark.slow)])
def storage(request):
    return request.param


def kept_promises(trial, folder, storage):
    record = run_trial(trial, folder, storage)
    violations = check(record)
    assert not violations, "\n".join([f"in {folder}:", *map(str, violations[:10])])
    return record


@pytest.mark.parametrize("name", SHORT)
def test_promises_hold(name, storage, tmp_path):
    if name.startswith(("script/direct", "script/spin-swap", "script/tour")) and storage == "full":
        pytest.skip("only a sector has these exchanges")
    if name.startswith("script/frames") and storage == "sector":
        pytest.skip("only the full vector has frame passes")
    if name.startswith(("script/frames", "script/spin-swap")) and storage == "irrep":
        pytest.skip("an irrep has neither frame passes nor spin swaps")
    if name.startswith("script/rotated-sector") and storage != "sector":
        pytest.skip("it is about a sector's tour")
    if name.startswith("script/rotated-vector") and storage != "full":
        pytest.skip("it is about the full vector's tour")
    if name == "growth/orbitals" and storage == "full":
        pytest.skip("orbitals cannot be optimised with full storage")
    if "tapered" in name and storage != "full":
        pytest.skip("only the full vector is tapered")
    if name.startswith(("exact", "store")) and storage != "sector":
        pytest.skip("its faults do not depend on the storage")
    record = kept_promises(SHORT[name], tmp_path, storage)
    is_training = not name.startswith(("restart/simulation", "exact"))
    assert only(Concluded if is_training else Observed, record)
    if name.startswith(("script", "store")):
        planned = [fault.name for fault in SHORT[name].keywords["faults"]]
        assert [fault.name for fault in only(Fired, record)] == planned


def test_promises_hold_on_an_irrep(tmp_path):
    """Its other trials are marked `slow`."""
    test_promises_hold("script/dense-electrons/local/tcp", "irrep", tmp_path)


@pytest.mark.parametrize("name", MUTANTS)
def test_a_broken_product_is_caught(name, storage, tmp_path):
    mutant = MUTANTS[name]
    record = run_trial(mutant.run, tmp_path, storage)
    assert only(Concluded, record)
    assert mutant.promise in {violation.promise for violation in check(record)}


@pytest.mark.slow
@pytest.mark.parametrize("name", LONG)
def test_long_trials(name, storage, tmp_path):
    if name.startswith("outlive/exact") and storage == "irrep":
        pytest.skip("its lattice has no point group")
    violations = check(run_trial(LONG[name], tmp_path, storage))
    may_be_late = (name, storage) == ("slow/cores/one", "sector")
    late = [each for each in violations if may_be_late and "is replaced within" in each.message]
    others = [each for each in violations if each not in late]
    assert not others, "\n".join([f"in {tmp_path}:", *map(str, others[:10])])
    if late:
        pytest.xfail("slow cores must first cost 3 s")


def cost_of(blow, ledger, storage, folder):
    with Lab(folder, storage) as lab:
        compile_kernels(lab)
        cluster = Cluster(lab, setup_with(ledger))
        job = Job("run", "wide", ranks=RANKS, min_ranks=RANKS, cluster=cluster.file)
        (cost,) = strike_late(cluster, job, [blow], mbit_s=3)
    return cost


@pytest.mark.slow
def test_a_cut_off_leader_of_a_folder_ledger_hands_over_in_time(tmp_path):
    cost = cost_of("silent-leader", "directory", "irrep", tmp_path)
    assert cost.is_within_limits, cost


@pytest.mark.slow
@pytest.mark.parametrize("ledger", ["directory", "etcd"])
def test_blows_to_short_steps(ledger, tmp_path):
    kept_promises(partial(blows_to_short_steps, ledger=ledger), tmp_path, "sector")


@pytest.mark.slow
@pytest.mark.parametrize("raised", [("silence_s", "stall_s"), ("silence_s",)])
def test_a_run_with_short_steps_outlasts_an_outage_if_silence_s_allows(raised, tmp_path):
    trial = partial(blows_to_short_steps, ledger="etcd", raised=raised)
    assert only(Fired, kept_promises(trial, tmp_path, "sector"))


@pytest.mark.slow
@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize("ledger", ["directory", "etcd"])
def test_long_soak(ledger, seed, storage, tmp_path):
    trial = partial(soak, setup=soak_setup(ledger), faults=250, seed=seed)
    record = kept_promises(trial, tmp_path, storage)
    assert len(only(Fired, record)) >= 250
