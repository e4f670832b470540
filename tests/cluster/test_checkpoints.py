"""A step goes on from a checkpoint after a loss. If that fails, the step is run again."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from shutil import rmtree

import pytest
from msgspec.structs import replace

import qshard
from faultlab.rig.live_files import found_in
from qshard.cluster.protocol.options import Options
from tests.cluster.test_durable_jobs import bits_of, new_kind, recur  # noqa: F401
from tests.cluster.test_handovers import GROWING
from tests.cluster.test_replacing import EAGER, Spot
from tests.cluster.test_saved_stages import simulate
from tests.support.clusters import (
    ADAM,
    assert_matches_reference_run,
    descendant,
    said,
    small_problem,
    train,
)
from tests.support.etcd import eventually


class ForcedSave:
    """Holds rank 0 at a pause point until the leader wants a checkpoint, and after the save."""

    def __init__(self, arm, **where):
        self._arm, self._point = arm, arm("rank.pause_point", "pause", rank=0, **where)

    def begin(self, cause=None):
        held = descendant(eventually(lambda: self._point.firings)[0].pid)
        pausing = self._arm("handover.order", "damage", order="PauseAt")  # It only counts.
        (cause or partial(self._arm, "position.due", "damage"))()
        eventually(lambda: pausing.firings)
        held.resume()

    def make(self):
        """Return when the ledger names the checkpoint. Rank 0 never goes on from it by itself."""
        going_on = self._arm("handover.rank", "hang", stage="GoOn", rank=0)
        named = self._arm("position.after", "damage")
        self.begin()
        eventually(lambda: named.firings)
        return eventually(lambda: going_on.firings)[0]


def checkpoint_files(cluster):
    return found_in(cluster.folder, "**/position-*/*")


def lose_with_its_disk(cluster, name):
    cluster.kill(int(name[1:]))
    rmtree(cluster.folder / "nodes" / name)


def went_on(client, run="a"):
    return ["goes on from" in message for message in said(client.history(run), "position")]


def finish(spot, planned_ranks=2):
    seen = [*spot.seen, *spot.events]
    assert_matches_reference_run(spot.client, "a", seen, planned_ranks=planned_ranks)
    assert not spot.client.verify("a").problems
    eventually(lambda: not checkpoint_files(spot.cluster))


def test_a_checkpoint_outlives_a_machine_its_disk_and_the_leader(standing, arm):
    """It is in the last step, after the ranks have written its shard files."""
    spot, save = Spot(standing, slots=2), ForcedSave(arm, step=2, phase="backward")
    spot.train(2, min_ranks=4)
    first = save.make().where["node"]
    assert len(checkpoint_files(spot.cluster)) == 8
    again = arm("rank.pause_point", "damage", step=2, phase="forward")
    spot.cluster.kill(0)
    lose_with_its_disk(spot.cluster, first)
    spot.cluster.start(0, slots=0)
    finish(spot, planned_ranks=4)
    assert went_on(spot.client) == [True] and not again.firings


def test_the_next_allocation_goes_on_from_the_checkpoint_of_the_last(standing, arm, tmp_path):
    cluster = standing(timeouts=replace(EAGER, refuse_s=600), shard_folder=str(tmp_path / "all"))
    cluster.start(0, slots=0, notice_s=600)
    cluster.start(1, 2, notice_s=600)
    save = ForcedSave(arm, step=2, phase="hamiltonian")
    train(cluster.client, "a", 3, ranks=2, min_ranks=2)

    def end_the_allocation():
        arm("position.outlasts_notice", "damage", times=1000)
        staying = arm("node.staying", "damage")
        for index in 1, 2:
            cluster.nodes[index].terminate()
        eventually(lambda: staying.firings)
        cluster.nodes[0].terminate()

    arm("handover.rank", "hang", stage="GoOn", rank=0, epoch=cluster.client.look_up("a")[1].epoch)
    save.begin(end_the_allocation)
    assert [cluster.nodes.pop(index).wait(100) for index in (0, 1, 2)] == [0, 0, 0]
    assert len(checkpoint_files(cluster)) == 2
    cluster.start(0, slots=0)
    cluster.start(3, 4)
    seen = list(train(cluster.client, "a", 3, ranks=2, min_ranks=2))
    assert_matches_reference_run(cluster.client, "a", cluster.client.history("a"), planned_ranks=2)
    assert seen and went_on(cluster.client) == [True]
    eventually(lambda: not checkpoint_files(cluster))


@pytest.mark.usefixtures("new_kind")
def test_every_kind_of_run_goes_on_from_a_checkpoint(standing, arm):
    spot = Spot(standing, spares=0)
    options = {"ranks": 2, "threads": 1, "exact": False, "cluster": spot.cluster.path}

    def grow(run):
        return qshard.solve("h2o", run=run, ansatz=GROWING, steps=3, **options).energy

    def relax(run, **more):
        water = qshard.load_molecule("h2o", active_space=(6, 5))
        return qshard.solve(
            water, run=run, steps=3, optimize_orbitals=True, **options, **more
        ).energy

    for number, (work, where) in enumerate(
        [
            (relax, {"step": 2, "phase": "hamiltonian"}),
            (partial(relax, states=2), {"step": 2, "phase": "backward"}),
            (grow, {"request": "grow", "phase": "hamiltonian"}),
            (grow, {"step": 2, "phase": "hamiltonian"}),
            (lambda run: simulate(spot.cluster, run)[0], {"request": "trial"}),
            (lambda run: simulate(spot.cluster, run)[0], {"request": "prepare"}),
            (lambda run: bool(recur(spot.client, run)), {"step": 4}),
            (lambda run: bool(recur(spot.client, run)), {"step": 6}),
        ]
    ):
        twin, struck = f"twin{number}", f"struck{number}"
        wanted, save = (work(twin), bits_of(spot.client, twin)), ForcedSave(arm, **where)
        with ThreadPoolExecutor(1) as pool:
            working = pool.submit(work, struck)
            descendant(save.make().pid).kill()
            assert (working.result(), bits_of(spot.client, struck)) == wanted
        assert went_on(spot.client, struck) == [True], where


def test_an_exact_search_goes_on_without_repeating_its_earlier_steps(standing, arm):
    spot = Spot(standing)
    terms = [(1.0, f"Z{qubit} Z{qubit + 1}") for qubit in range(9)]
    terms += [(2 + qubit / 3, f"X{qubit}") for qubit in range(10)] + [(0.3, "Z0")]

    def search(run):
        qshard.exact(
            qshard.PauliSum.from_terms(terms),
            run=run,
            states=2,
            tolerance=1e-2,
            ranks=2,
            min_ranks=2,
            threads=1,
            cluster=spot.cluster.path,
        )
        return bits_of(spot.client, run)

    wanted = search("twin")
    save = ForcedSave(arm, step=len(wanted[0]) - 3)
    with ThreadPoolExecutor(1) as pool:
        searching = pool.submit(search, "a")
        host = save.make().where["node"]
        repeated = arm("rank.request", "damage", step=1)
        lose_with_its_disk(spot.cluster, host)
        assert searching.result() == wanted
    assert went_on(spot.client) == [True] and not repeated.firings
    assert not spot.client.verify("a").problems


@pytest.mark.slow
def test_saving_and_fetching_take_no_copy_of_a_vector(standing, arm):
    spot, options = Spot(standing), Options(ranks=2, min_ranks=2, threads=1, storage="full")
    save = ForcedSave(arm, step=2, phase="backward")
    plain, restored = (arm("rank.report", "pause", step=step, rank=0) for step in (1, 2))
    events = spot.client.train("a", *small_problem(25, 120), ADAM, 2, "never", options)

    def peak_mib(firing):
        status = Path(f"/proc/{firing.pid}/status").read_text()
        descendant(firing.pid).resume()
        return int(status.partition("VmHWM:")[2].split()[0]) >> 10

    usual = peak_mib(eventually(lambda: plain.firings)[0])
    saving = peak_mib(saver := save.make())
    lose_with_its_disk(spot.cluster, saver.where["node"])
    restoring = peak_mib(eventually(lambda: restored.firings)[0])
    print(f"peaks of {usual}, {saving} and {restoring} MiB")
    assert list(events) and went_on(spot.client) == [True]
    assert usual > 2 * 128 and max(saving, restoring) < usual + 24


def test_a_fault_at_any_stage_of_a_checkpoint_costs_at_most_the_step(standing, arm):
    spot, runs = Spot(standing, spares=0), iter(range(100))

    def outcome_of(strike):
        run, save = f"run{next(runs)}", ForcedSave(arm, step=2, phase="hamiltonian")
        events = train(spot.client, run, 3, ranks=2, min_ranks=2)
        strike(save)
        assert_matches_reference_run(spot.client, run, list(events), planned_ranks=2)
        eventually(lambda: not checkpoint_files(spot.cluster))
        return went_on(spot.client, run)

    def after_a_kill(save, damage=int):
        rank = descendant(save.make().pid)
        damage()
        rank.kill()

    def alter(*copies):
        files = [path for path in checkpoint_files(spot.cluster) if path.name.startswith("000000")]
        for path in (files[copy] for copy in copies):
            *data, last = path.read_bytes()
            path.write_bytes(bytes([*data, last ^ 1]))

    for point, action, where, strike, wanted in [
        ("handover.rank", "kill", {"stage": "SavePosition"}, ForcedSave.begin, []),
        ("copy.sending", "kill", {"file": "000000.position"}, ForcedSave.begin, []),
        ("handover.order", "kill", {"order": "SavePosition"}, ForcedSave.begin, []),
        ("position.before", "kill", {}, ForcedSave.begin, []),
        ("position.writing", "disk_full", {"rank": 1}, ForcedSave.begin, [False]),
        ("copy.writing", "io_error", {"file": "000000.position.part"}, after_a_kill, [True]),
        ("handover.rank", "kill", {"stage": "RestorePosition"}, after_a_kill, [True]),
        ("handover.rank", "kill", {"stage": "load"}, after_a_kill, [True, True]),
        ("position.loaded", "damage", {}, after_a_kill, [True, False]),
        ("position.saving", "damage", {}, after_a_kill, [True, False]),
    ]:
        fault = arm(point, action, **where)
        assert outcome_of(strike) == wanted and fault.firings, (point, where)
    assert outcome_of(partial(after_a_kill, damage=partial(alter, 0))) == [True]
    assert outcome_of(partial(after_a_kill, damage=partial(alter, 0, 1))) == [False]


def test_a_step_is_recorded_and_restored_after_a_quick_test_of_its_machines(standing, arm):
    """A request is not recorded if it is like one that was far shorter than `settle_s`."""
    cluster = standing(timeouts=replace(EAGER, settle_s=600, refuse_s=600))
    cluster.start(0, slots=0)
    cluster.start(1, 2)
    options = {"ranks": 2, "min_ranks": 2, "save_state": "never"}
    list(train(cluster.client, "a", 1, **options))
    save = ForcedSave(arm, request="step", phase="backward")
    events = train(cluster.client, "a", 2, **options)
    lose_with_its_disk(cluster, save.make().where["node"])
    cluster.start(3)
    assert_matches_reference_run(cluster.client, "a", seen := list(events), planned_ranks=2)
    assert went_on(cluster.client) == [True] and "damaged" not in "".join(said(seen, "failed"))


@pytest.mark.parametrize("lost", [1, 2])
def test_a_checkpoint_of_unequal_machines_outlives_the_disk_of_each(standing, arm, lost):
    cluster = standing(timeouts=replace(EAGER, refuse_s=600))
    for index in 0, 1, 2:
        cluster.start(index, slots=index)
    save = ForcedSave(arm, step=2, phase="backward")
    events = train(cluster.client, "a", 2, ranks=3, min_ranks=3)
    save.make()
    lose_with_its_disk(cluster, f"n{lost}")
    cluster.start(3, slots=lost)
    assert_matches_reference_run(cluster.client, "a", list(events), planned_ranks=3)
    assert went_on(cluster.client) == [True]


def test_a_rank_that_dies_while_its_checkpoint_is_copied_costs_at_most_the_step(standing, arm):
    spot, save = Spot(standing, spares=0), ForcedSave(arm, step=2, phase="hamiltonian")
    spot.train(3, min_ranks=2)
    writing = arm("position.writing", "damage", rank=0)  # It only counts.
    copying = arm("copy.writing", "hang", file="000000.position.part")
    save.begin()
    eventually(lambda: copying.firings)
    descendant(writing.firings[0].pid).kill()
    finish(spot)


def test_a_checkpoint_outlives_the_only_machine_of_its_run(standing, arm):
    spot, save = Spot(standing, spares=0), ForcedSave(arm, step=2, phase="backward")
    events = train(spot.client, "a", 2, ranks=1)
    lose_with_its_disk(spot.cluster, save.make().where["node"])
    list(events)
    assert went_on(spot.client) == [True]
