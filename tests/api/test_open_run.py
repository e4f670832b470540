"""A user's own optimizer gets its answers committed, and gets them back after an interruption."""

import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from numpy.testing import assert_allclose

import qshard
from qshard import InputError
from qshard.storage.directory import RunFolder
from qshard.storage.view import RunView
from tests.support import losses
from tests.support.clusters import said, steps_in
from tests.support.losses import CIRCUIT, HUBBARD, OTHER, START, descend

PROGRAM = """
import os, sys, qshard
from scipy.optimize import minimize
from tests.support.losses import CIRCUIT, HUBBARD, START

def watch(_):
    if objective.step >= int(sys.argv[2]):
        os.kill(os.getpid(), 9)

with qshard.open_run(CIRCUIT, HUBBARD, run=sys.argv[1], threads=1) as objective:
    found = minimize(objective.value_and_gradient, START, jac=True, method="BFGS", callback=watch)
print(found.x.tobytes().hex(), found.fun, found.nfev)
"""


def test_a_scipy_program_that_is_killed_goes_on_to_the_same_bits(tmp_path):
    def program(name, killed_at=10**6):
        command = [sys.executable, "-c", PROGRAM, tmp_path / name, str(killed_at)]
        return subprocess.run(
            command, cwd=Path(__file__).parents[2], capture_output=True, text=True
        )

    twin = program("twin")
    assert twin.returncode == 0, twin.stderr
    assert program("hit", 7).returncode == -signal.SIGKILL
    before = steps_in(qshard.history(tmp_path / "hit"))
    assert len(before) >= 7 and program("hit").stdout == twin.stdout
    after, (_, value, calls) = steps_in(qshard.history(tmp_path / "hit")), twin.stdout.split()
    assert after[: len(before)] == before and len(after) == int(calls) > len(before)
    found = qshard.status(tmp_path / "hit")
    assert (found.state, found.optimizer) == ("done", None) and found.energy <= float(value)
    assert (found.manifest["optimizer_owner"], [*found.manifest["optimizer_owners"]]) == (
        "client",
        [],
    )
    assert losses.energy_and_gradient(found.params)[0] == pytest.approx(found.energy, abs=1e-10)
    assert qshard.analyze(run=tmp_path / "hit").energy == pytest.approx(found.energy, abs=1e-10)
    assert (
        f"{found.energy:.10f}" in qshard.write_report(tmp_path / "hit", tmp_path / "h").read_text()
    )


def test_answers_come_from_pages_without_ranks_and_other_ranks_go_on(cluster, tmp_path):
    def opened(name, **options):
        return qshard.open_run(CIRCUIT, HUBBARD, run=tmp_path / name, cluster=cluster, **options)

    with opened("twin", ranks=2) as objective:
        twin = descend(objective, 72)
    energy, gradient = losses.energy_and_gradient(START)
    assert_allclose(
        [twin[0][0], *np.frombuffer(twin[0][1])], [energy, *gradient], atol=1e-10, rtol=0
    )
    with opened("r", ranks=2) as objective:
        descend(objective, 68)
    with opened("r") as objective:
        assert descend(objective, 68) == twin[:68]
    assert len(said(qshard.history(tmp_path / "r"), "started")) == 1
    with opened("r", ranks=1) as objective:
        assert descend(objective, 72) == twin
    with pytest.raises(InputError, match="closed"):
        objective.value(START)

    (page,) = (tmp_path / "r").glob("run-*/objects/answers-00000000")
    page.write_bytes(b"damaged")
    assert qshard.verify(tmp_path / "r", repair=True, cluster=cluster).repaired
    for file in page, page.with_name(page.name + ".copy"):
        file.unlink()
    assert "lost answers 1 to 64" in qshard.verify(tmp_path / "r", cluster=cluster).problems[0]
    with pytest.raises(qshard.QshardError, match="replay=False"), opened("r") as objective:
        descend(objective, 1)


def test_another_point_is_refused_with_the_way_out(cluster, tmp_path):
    where = {"run": tmp_path / "r", "cluster": cluster}
    with qshard.open_run(CIRCUIT, HUBBARD, **where) as objective:
        first, second = objective.value(START), objective.value_and_gradient(OTHER)[0]
        with pytest.raises(InputError, match="the circuit has 9 inputs"):
            objective.value(START[1:])
        with pytest.raises(InputError, match="finite"):
            objective.value(START * np.nan)
    with qshard.open_run(CIRCUIT, HUBBARD, **where) as objective:
        with pytest.raises(InputError, match="evaluation 1 was made without the gradient"):
            objective.value_and_gradient(START)
        assert objective.value(list(START)) == first
        with pytest.raises(InputError, match=r"2 was made at other parameters.*replay=False"):
            objective.value(np.nextafter(OTHER, 1))
        assert objective.value(OTHER) == second
    with qshard.open_run(CIRCUIT, HUBBARD, replay=False, **where) as objective:
        assert objective.value(OTHER) == pytest.approx(second, abs=1e-12) and objective.step == 3
    other = qshard.open_run(CIRCUIT, qshard.hubbard(4, u=5.0), **where)
    with pytest.raises(InputError, match="started with other inputs"), other:
        pass
    with pytest.raises(InputError, match="Run that program again"):
        qshard.resume(**where)
    assert qshard.resume(replan=True, **where).step == 3


def test_a_loss_with_calls_between_its_evaluations_and_a_stop(cluster, tmp_path):
    loss, run = qshard.Loss(HUBBARD, [(2.0, (CIRCUIT, OTHER))], 0.5), tmp_path / "r"
    wanted = qshard.evaluate(CIRCUIT, loss, START, gradient=True, cluster=cluster)
    with qshard.open_run(CIRCUIT, loss, run=run, cluster=cluster) as objective:
        value, gradient = objective.value_and_gradient(START)
        assert_allclose([value, *gradient], [wanted.energy, *wanted.gradient], rtol=0, atol=1e-10)
        assert abs(qshard.overlap(run, (CIRCUIT, START), cluster=cluster)) == pytest.approx(1)
        objective.value(OTHER)
        assert qshard.status(run, cluster=cluster).state == "running"
        qshard.stop(run, cluster=cluster)
        with pytest.raises(qshard.QshardError, match="was stopped"):
            objective.value(START)
    with qshard.open_run(CIRCUIT, loss, run=run, replay=False, cluster=cluster) as objective:
        assert objective.value(START) == value


def test_long_gradients_get_short_pages(cluster, tmp_path):
    builder = qshard.CircuitBuilder(2)
    for _ in range(3000):
        builder.ry(builder.parameter(), 0)
    operator, points = qshard.PauliSum.from_terms([(1.0, "Z0")]), np.eye(7, 3000) * np.arange(3000)
    for _ in range(2):
        with qshard.open_run(builder.build(), operator, run=tmp_path, cluster=cluster) as objective:
            found = [objective.value_and_gradient(point)[1][-1] for point in points]
        assert_allclose(found, -np.sin(np.arange(7)), rtol=0, atol=1e-10)
    assert len(RunView(RunFolder(tmp_path)).entry.answers.recent) <= 2


def test_a_program_that_survives_points_outside_the_domain_is_replayed(tmp_path, cluster):
    circuit = qshard.formats.parse_qasm(
        'OPENQASM 3; include "stdgates.inc"; input float p; qubit[2] q; ry(sqrt(p)) q[0];'
    )
    operator = qshard.PauliSum.from_terms([(1.0, "Z0")])

    def program():
        with qshard.open_run(circuit, operator, run=tmp_path / "r", cluster=cluster) as objective:
            first = objective.value([4.0])
            with pytest.raises(InputError, match="the value of an angle is not finite"):
                objective.value([-1.0])
            with pytest.raises(InputError, match="a derivative of an angle is not finite"):
                objective.value_and_gradient([0.0])
            return first, objective.value([0.0]), objective.value([9.0])

    assert_allclose(first := program(), np.cos([2, 0, 3]), rtol=0, atol=1e-14)
    assert program() == first
