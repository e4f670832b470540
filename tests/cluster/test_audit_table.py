"""Every kind of run, with each defect, seating and event. A run is right, or rightly fails."""

import functools
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import product

import numpy as np
import psutil
import pytest

import qshard
from qshard.cluster.client import Client
from qshard.procedures.kinds import KINDS
from tests.cluster.test_audits import LASTING, PATIENT
from tests.cluster.test_handovers import GROWING
from tests.support.clusters import descendant, said, small_problem
from tests.support.etcd import eventually

ANGLE, DERIVATIVE, APPLIED = "defect.angle", "defect.derivative", "search.applied"
POINTS = np.array([1 + 2j, -1 + 2j])


def inputs():
    problem, params = small_problem()
    return problem.circuit, problem.hamiltonian, params


def _train(**where):
    return qshard.train(*inputs(), steps=6, optimizer="adam", **where).params


def _adapt(**where):
    return qshard.solve("h2o", ansatz=GROWING, steps=6, exact=False, **where).energy


def _client(**where):
    circuit, hamiltonian, params = inputs()
    with qshard.open_run(circuit, hamiltonian, **where) as objective:
        return [objective.value_and_gradient(params * scale)[1] for scale in (1, 0.9, 0.8, 0.7)]


def _simulate(**where):
    circuit, _, params = inputs()
    return [*qshard.simulate(circuit, params, amplitudes=range(16), **where).amplitudes.values()]


def _exact(**where):
    return qshard.exact(qshard.hubbard(6), tolerance=1e-6, **where).energies


def _evolve(**where):
    circuit, hamiltonian, params = inputs()
    observed = {"z": qshard.PauliSum.from_terms([(1, "Z0"), (0.5, "X3 X9")])}
    times = 0.1 * np.arange(1, 6)
    return qshard.evolve((circuit, params), hamiltonian, times, observed, **where).values["z"]


def _spectrum(**where):
    circuit, hamiltonian, params = inputs()
    operator = qshard.PauliSum.from_terms([(1, "Z0"), (0.5, "X3 X9")])
    found = qshard.spectrum((circuit, params), operator, hamiltonian=hamiltonian, steps=40, **where)
    return found.at(POINTS)


RUNS = {
    "train": (_train, (ANGLE, DERIVATIVE)),
    "adapt": (_adapt, (ANGLE, DERIVATIVE)),
    "client": (_client, (ANGLE, DERIVATIVE)),
    "simulate": (_simulate, (ANGLE,)),
    "exact": (_exact, (APPLIED,)),
    "evolve": (_evolve, (ANGLE, APPLIED)),
    "spectrum": (_spectrum, (ANGLE, APPLIED)),
}
"""For each kind, a call that gives its values, and the defects that its work passes through."""
SEATINGS = {"equal": (1, 1, 1), "2-1-1": (2, 1, 1)}
EVENTS = "nothing", "loss", "newcomer", "replan", "leader"


def _rows():
    """Each kind meets each of its defects with each event. The seatings take turns."""
    kinds = [(kind, defect) for kind, (_, own) in RUNS.items() for defect in ("", *own)]
    for (number, (kind, defect)), (turn, event) in product(enumerate(kinds), enumerate(EVENTS)):
        if event != "replan" or kind not in ("simulate", "client"):  # No command stops for it.
            seating = [*SEATINGS][(number + turn) % 2]
            marks = () if (number + turn) % 7 == 0 else pytest.mark.slow
            yield pytest.param(kind, defect, seating, event, marks=marks)


@functools.cache
def _right_values(kind, folder):
    return RUNS[kind][0](run=folder / kind, ranks=1)


def _machines(standing, seating):
    """n0 leads, and has no ranks. n4 stands by."""
    cluster = standing(timeouts=PATIENT)
    cluster.start(0, slots=0)
    for index, slots in enumerate((*seating, seating[-1]), 1):
        cluster.start(index, slots=slots)
    qshard.cluster_status(cluster.path, wait_for=5)
    cluster.client.drain("n4")
    return cluster


def _strike(cluster, event, firing):
    """Bring the event about while a rank of n3 is held in the middle of the run."""
    with Client(cluster.path) as operator:
        rank = descendant(firing.pid)
        if event == "newcomer":
            operator.lift("n4")
        if event in ("loss", "newcomer"):
            cluster.kill(3)
        if event == "replan":
            operator.stop("a")
        if event == "leader":
            descendant(operator.cluster_status().coordinator.pid).kill()
            with suppress(psutil.NoSuchProcess):
                rank.resume()


def test_every_kind_of_run_has_a_row():
    assert RUNS.keys() == KINDS.keys()


@pytest.mark.parametrize(("kind", "defect", "seating", "event"), [*_rows()])
def test_a_run_is_right_or_fails_for_its_faulty_machine(
    kind, defect, seating, event, standing, arm, tmp_path_factory
):
    wanted = _right_values(kind, tmp_path_factory.getbasetemp())
    cluster, faulty = _machines(standing, SEATINGS[seating]), "n4" if event == "newcomer" else "n2"
    where = {"run": "a", "cluster": cluster.path, "ranks": sum(SEATINGS[seating]), "threads": 1}
    compute = functools.partial(RUNS[kind][0], **where)
    fault = defect and arm(defect, "damage", times=LASTING * LASTING, node=faulty)
    moment = {"simulate": {}, "client": {"request": "evaluate"}}.get(kind, {"step": 3})
    held = event != "nothing" and arm("rank.request", "pause", node="n3", **moment)
    found = None
    with ThreadPoolExecutor(1) as pool:
        computing = pool.submit(compute)
        if held and eventually(lambda: held.firings or computing.done()) and held.firings:
            _strike(cluster, event, held.firings[0])
        try:
            if event == "replan":
                computing.exception()
                qshard.resume("a", replan=True, ranks=2, cluster=cluster.path)
                found = compute(ranks=2)
            else:
                found = computing.result()
        except qshard.QshardError:
            if not (fault and fault.firings):
                raise
    client = cluster.client
    assert fault or not held or held.firings
    assert {node.name for node in client.cluster_status().nodes if node.set_aside} <= {faulty}
    assert fault or not (
        said(client.history("a"), "set_aside") + said(client.history("a"), "repaired")
    )
    if found is None:
        assert client.status("a").state == "failed"
    else:
        np.testing.assert_allclose(found, wanted, atol=1e-9, rtol=0)
        assert not client.look_up("a")[1].audit.is_owed
    assert found is not None or event != "newcomer" or kind in ("simulate", "client")
