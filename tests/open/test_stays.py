"""Open bugs whose fix would need more than the stored data has, or would refuse sound programs."""

from contextlib import suppress

import numpy as np

import qshard
from tests.compat import growing
from tests.compat.test_stored_runs import OUTDATED_IN_A_ROUND, copy_of
from tests.open.marks import expect, expect_no_error, open_bug
from tests.support.losses import CIRCUIT, HUBBARD, START


@open_bug("K215-blocked-circuit-read-interleaved")
def test_bare_parameters_of_a_blocked_run_give_its_energy_or_a_refusal(tmp_path, cluster):
    builder = qshard.CircuitBuilder(8)
    for qubit in range(8):
        builder.ry(builder.parameter(), qubit)
    given = builder.build(), HUBBARD
    where = {"run": tmp_path / "run", "cluster": cluster}
    run = qshard.train(*given, np.arange(8.0), steps=2, spin_order="blocked", **where)
    np.save(file := tmp_path / "params.npy", run.params)
    with suppress(qshard.InputError):
        found = qshard.evaluate(*given, file, cluster=cluster).energy
        expect(abs(found - run.energy) < 1e-10, (found, run.energy))


@open_bug("K252-old-runs-need-replan")
def test_a_growing_run_of_an_earlier_planner_goes_on_as_it_is(tmp_path):
    name = OUTDATED_IN_A_ROUND[0]
    with expect_no_error("resume --replan"):
        growing.train(name, copy_of(name, tmp_path), growing.STEPS)


@open_bug("K255-replay-refused-on-another-blas")
def test_a_program_is_replayed_whose_points_differ_in_their_last_bit(tmp_path, cluster):
    def value_at(point):
        with qshard.open_run(CIRCUIT, HUBBARD, run=tmp_path / "run", cluster=cluster) as objective:
            return objective.value(point)

    first = value_at(START)
    with expect_no_error("at other parameters"):
        assert abs(value_at(np.nextafter(START, 1)) - first) < 1e-10
