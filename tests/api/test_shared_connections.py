"""Each call on a connection is answered for its own inputs, as they were when it was made."""

import copy
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import qshard
from qshard import codec
from qshard.api.inputs import load_circuit
from qshard.cluster.client import session as sessions
from qshard.model.matrices import rotation
from qshard.model.problem import Problem

Z = qshard.PauliSum.from_terms([(1.0, "Z0")])


def turned(angle):
    builder = qshard.CircuitBuilder(1)
    return builder.unitary(0, matrix=rotation("Y", angle)).ry(builder.parameter(), 0).build()


@pytest.mark.parametrize("gradient", [False, True])
def test_a_call_that_overtakes_another_threads_planning_gets_its_own_answer(gradient, monkeypatch):
    """The first thread is held between making its plan and hashing it."""
    is_hashing, may_go_on, sent = threading.Event(), threading.Event(), []

    class Held:
        @staticmethod
        def content_hash(plan):
            if threading.current_thread() is not threading.main_thread():
                is_hashing.set()
                assert may_go_on.wait(300)
            return codec.content_hash(plan)

    compute = sessions.calls.Compute
    monkeypatch.setattr(sessions, "codec", Held)
    with qshard.Connection() as cluster, ThreadPoolExecutor(1) as pool:
        qshard.evaluate(turned(0.0), Z, [0.0], cluster=cluster)
        leader = type(cluster.client._backend.leader())
        ask = leader.ask
        monkeypatch.setattr(
            leader,
            "ask",
            lambda self, call, *rest, **options: (
                sent.append(call) or ask(self, call, *rest, **options)
            ),
        )
        for angle in 0.3, 0.9:
            is_hashing.clear(), may_go_on.clear()
            held = pool.submit(qshard.evaluate, turned(angle), Z, [0.1], cluster=cluster)
            assert is_hashing.wait(300)
            try:
                found = qshard.evaluate(turned(angle), Z, [0.2], gradient=gradient, cluster=cluster)
            finally:
                may_go_on.set()
            assert held.result().energy == pytest.approx(np.cos(angle + 0.1), abs=1e-12)
            assert found.energy == pytest.approx(np.cos(angle + 0.2), abs=1e-12)
            found = qshard.evaluate(turned(angle), Z, [0.0], gradient=True, cluster=cluster)
            assert found.gradient[0] == pytest.approx(-np.sin(angle), abs=1e-12)
    uploads = [each for each in sent if isinstance(each, compute) and each.plan]
    assert uploads and all(each.plan_hash == codec.content_hash(each.plan) for each in uploads)


def test_a_matrix_that_is_changed_after_a_call_changes_no_later_answer(cluster):
    circuit = turned(0.4)
    kept = copy.deepcopy(circuit)
    qshard.evaluate(circuit, Z, [0.0], cluster=cluster)
    circuit.gates[0].matrix[:] = rotation("Y", 2.0)
    found = qshard.evaluate(kept, Z, [0.0], gradient=True, cluster=cluster)
    assert (found.energy, *found.gradient) == pytest.approx((np.cos(0.4), -np.sin(0.4)), abs=1e-12)


def test_a_session_plans_the_problem_as_it_was_given(cluster):
    operator = 3.0 * Z
    session = cluster.session(Problem(turned(0.0), operator), qshard.api.connection.Options())
    operator.coefficients[0] = 7.0
    assert session.request(sessions.Evaluate(np.zeros(1))).outcome.energy == pytest.approx(3.0)


def test_circuits_that_are_made_from_one_share_no_matrix_with_it():
    builder = qshard.CircuitBuilder.from_circuit(circuit := turned(0.4))
    built = builder.build()
    others = load_circuit(circuit), circuit.inverse(), circuit.bind([0]), circuit.compose(circuit)
    matrices = [
        gate.matrix for each in (circuit, built, builder.build(), *others) for gate in each.gates
    ]
    matrices = [each for each in matrices if each is not None]
    assert len({each.ctypes.data for each in matrices}) == len(matrices) == 8
