"""A run of several states keeps its bits through faults between and inside its starts."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

import qshard
from tests.cluster.test_checkpoints import ForcedSave, went_on
from tests.cluster.test_durable_jobs import bits_of
from tests.cluster.test_replacing import Spot
from tests.support.clusters import descendant, said


@pytest.mark.parametrize("relaxes", [False, True])
def test_a_handover_a_checkpoint_and_damage_in_the_middle_start_change_no_bit(
    relaxes, standing, arm
):
    spot = Spot(standing)
    molecule = qshard.load_molecule("Li 0 0 0; H 0 0 2.4", active_space=(2, 5), irrep="A1")
    options = {"ranks": 2, "threads": 1, "exact": False, "cluster": spot.cluster.path}

    def bits(run):
        found = qshard.solve(
            molecule, run=run, states=3, steps=4, optimize_orbitals=relaxes, **options
        )
        return (
            found.energies.tobytes(),
            found.transition_dipoles_au.tobytes(),
            bits_of(spot.client, run),
        )

    twin, middle = bits("twin"), {"step": 3, "start": 1, "phase": "backward"}
    held = arm("rank.pause_point", "pause", rank=0, **middle)
    assert spot.moving_at(held, partial(bits, "moved")) == twin
    notices = spot.client.history("moved")
    assert said(notices, "handed_over") and not said(notices, "failed")

    damage, save = arm("memory.amplitude", "damage", step=2, start=1), ForcedSave(arm, **middle)
    with ThreadPoolExecutor(1) as pool:
        working = pool.submit(bits, "struck")
        descendant(save.make().pid).kill()
        assert working.result() == twin
    assert damage.firings and went_on(spot.client, "struck") == [True]
