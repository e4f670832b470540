"""Every gate, modifier and degenerate form, fully planned, against the dense reference.

The reference multiplies the gate table's matrices, and shares nothing with the compiler.
`--oracle-seeds 0 400` runs 20,000 circuits.
"""

import math
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from qshard.compiler.planner import make_plan
from qshard.model import reference
from qshard.model.circuit import Circuit, Gate, checked_circuit
from qshard.model.expression import parameter
from qshard.model.problem import Problem
from qshard.placement.placement import place
from qshard.rank.program import Program
from qshard.rank.queries import Amplitudes
from qshard.rank.requests import Evaluate, Prepare
from qshard.rank.worker import Worker
from tests.support.meshes import run_on_mesh
from tests.support.random_problems import CONSERVING_GATES, random_gate, random_pauli_sum

SEEDS = range(12)
CIRCUITS_A_SEED, PARAMETERS = 50, 3
PLAIN = ["h", "h", "cx", "cx", "cz", "s", "rx", "ry", "rz", "x"]


def degenerate_angle(rng):
    """Each is of ordinary size, or is the same double however it is evaluated."""
    a, b = (parameter(int(k)) for k in rng.permutation(PARAMETERS)[:2])
    tiny = float(rng.choice([5e-324, 1e-310, 1e-305, 1e-30, 1e-14]))
    angles = [0.0, -0.0, tiny, 4 * math.pi, 1e15, 0.0 * a, a - a, tiny * a, tiny * a + b]
    angles += [tiny * a + 0.5, 1e-30 * (1e30 * a + 1e30), 0.3 * (a - b), 64.0 * a, 0.1 * (a + 400)]
    return angles[rng.integers(len(angles))]


def degenerate_gate(rng, qubits):
    """A rotation about no letter or about idle ones, a phase, or a matrix that does little."""
    order, kind = rng.permutation(qubits).tolist(), rng.integers(5)
    width = 0 if kind < 3 else int(rng.integers(1, min(qubits, 3) + 1))
    free = order[width:][: rng.choice([0, 1, 1, 1, 2])]
    controls = tuple((qubit, int(rng.integers(2))) for qubit in free)
    gate = Gate("gphase", tuple(order[:width]), (float(rng.uniform(-3, 3)),), controls)
    if kind == 4:
        diagonal = np.diag(rng.choice([1, 1, -1, 1j], 1 << width))
        matrix = diagonal[rng.permutation(1 << width)] if rng.integers(2) else diagonal
        return replace(gate, name="unitary", angles=(), matrix=matrix)
    letters = "".join(rng.choice(list("IIIXYZ"), width))
    return replace(gate, name="pauli_rotation", paulis=letters) if kind else gate


def random_circuit(rng):
    qubits, style = int(rng.integers(2, 8)), rng.integers(3)
    gates = [Gate("x", (k,)) for k in range(qubits) if style == 2 and rng.integers(2)]
    for _ in range(rng.integers(2, 14)):
        if rng.random() < 0.25:
            gate = degenerate_gate(rng, qubits)
        elif style == 0:
            gate = random_gate(rng, qubits, PARAMETERS)
        elif style == 1:
            gate = random_gate(rng, qubits, name=str(rng.choice(PLAIN)), modifiers=False)
        else:
            name = str(rng.choice(CONSERVING_GATES)) if qubits > 3 else "givens"
            gate = random_gate(rng, qubits, PARAMETERS, name)
        if len(gate.angles) == 1 and rng.random() < 0.2:
            gate = replace(gate, angles=(degenerate_angle(rng),))
        gates.append(gate)
    return checked_circuit(Circuit(qubits, [f"t{k}" for k in range(PARAMETERS)], gates))


def error_of(mesh, rng):
    circuit, params = random_circuit(rng), rng.uniform(-3, 3, PARAMETERS)
    operator = random_pauli_sum(rng, circuit.qubits, 4) if rng.integers(3) else None
    plan = make_plan(Problem(circuit, operator), 1, storage=str(rng.choice(["auto", "full"])))
    worker = Worker(Program(plan, place(plan, 1)), mesh, 1, Path())
    every = Amplitudes(np.arange(1 << circuit.qubits))
    (state,) = worker.handle(Prepare(params, queries=(every,))).outcome.answers
    errors = [*(state.amplitudes - reference.state(circuit, params))]
    if operator:
        found = worker.handle(Evaluate(params, gradient=True)).outcome
        errors += [found.energy - reference.expectation(circuit, operator, params)]
        errors += [*(found.gradient - reference.gradient(circuit, operator, params))]
    return np.abs(errors).max()


def test_a_planned_circuit_gives_what_its_matrices_do(seed):
    def serve(mesh):
        return [error_of(mesh, np.random.default_rng([seed, k])) for k in range(CIRCUITS_A_SEED)]

    (errors,) = run_on_mesh(serve, [1], deadline_s=1200)
    assert {k: error for k, error in enumerate(errors) if not error <= 1e-10} == {}
