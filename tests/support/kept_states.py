"""Small plans whose ranks keep states as large ones do, placed with any spare memory."""

import multiprocessing
from functools import cache
from random import Random

import numpy as np
import pytest

from qshard.arithmetic import mirror
from qshard.compiler.gates.mirroring import with_mirrored_sweeps
from qshard.compiler.planner import make_plan
from qshard.compiler.sector.stages import segments
from qshard.model.builder import CircuitBuilder
from qshard.model.problem import Problem
from qshard.placement import keeping
from qshard.placement.costs import Costs
from qshard.placement.placement import place
from qshard.placement.spare import useful_spare_bytes, with_spare
from qshard.rank.keeping import Keeper
from tests.compiler.pinned import excitations
from tests.rank import test_even_tour as even_tour
from tests.rank import test_late_terms as late_terms
from tests.rank import test_product_start as product_start
from tests.rank import test_sector_sweeps as sector_sweeps
from tests.support import random_problems as random

RANKS = 4


def keep_small_states(monkeypatch):
    """Let ranks keep a state of any size, however little it saves and whatever its tables take."""
    monkeypatch.setattr(keeping, "_TABLE_WORDS", np.zeros((2, 2)))
    monkeypatch.setattr(mirror, "FEWEST_KEPT_BYTES", 0)
    monkeypatch.setattr(keeping, "_LEAST_SAVED", 1e-9)
    monkeypatch.setattr(keeping, "MOVES_TO_KEEP", 0)


def count(counter):
    with counter.get_lock():
        counter.value += 1


def count_widenings(monkeypatch):
    """Return a counter of how often forked ranks widen their moduli after a miss."""
    counter, widen = multiprocessing.Value("i"), Keeper._widen
    monkeypatch.setattr(Keeper, "_widen", lambda own: count(counter) or widen(own))
    return counter


def placed(plan, ranks, share, **options):
    """Place the plan with this share of the spare memory that it can use."""
    placement = place(plan, ranks, **options)
    return with_spare(plan, placement, int(share * useful_spare_bytes(plan, placement)))


@cache
def case(kind):
    """Return a problem, its parameters, and its plan."""
    rng = np.random.default_rng(len(kind))
    if kind in ("lucj", "late terms"):
        name = "uccsd" if kind == "late terms" else kind
        (problem, params), plan = late_terms.problem_of(name), late_terms.planned(name, True)
        return problem, params, plan
    if kind == "even":
        (problem, params), plan = even_tour.problem_of("closed"), even_tour.planned("closed", 2)
        return problem, params, plan
    if kind == "product":
        (problem, params), plan = product_start.problem_of("lucj"), product_start.planned("lucj")
        return problem, params, plan
    if kind == "layers":
        circuit = layers(14)
        problem = Problem(circuit, random.random_pauli_sum(rng, 14, 40, max_weight=3))
    elif kind == "full":
        circuit = random.random_circuit(rng, 13, 90)
        problem = Problem(circuit, random.random_pauli_sum(rng, 13, 40))
    elif kind == "irrep":
        problem = excitations(8, 4, 40, irreps=2)
    else:
        problem = sector_sweeps.problem_of(kind, rng)[0]
    storage = {"layers": "full", "full": "full", "irrep": "irrep"}.get(kind, "sector")
    with pytest.MonkeyPatch.context() as patch:  # So small states get the plans of large ones.
        patch.setattr(segments, "PLANNED", Costs(450.0, 0.0, 0.0))
        plan = make_plan(problem, RANKS, storage=storage)
    params = rng.uniform(-1, 1, plan.parameter_count)
    return problem, params, plan if plan.shape.sector else with_mirrored_sweeps(plan)


def layers(qubits, depth=4):
    builder = CircuitBuilder(qubits)
    for layer in range(depth):
        for qubit in range(qubits):
            builder.add("rz" if layer == 2 else "ry", [qubit], [builder.parameter()])
            builder.ry(builder.parameter(), qubit)
        for qubit in range(qubits):
            builder.cz(qubit, (qubit + 1 + 2 * layer) % qubits)
    return builder.build()


def scrambled(qubits, depth):
    """Return a circuit with several remaps of a full state."""
    builder, rng = CircuitBuilder(qubits), Random(0)
    for _ in range(depth):
        order = rng.sample(range(qubits), qubits)
        for qubit in order:
            builder.ry(builder.parameter(), qubit)
        for pair in zip(order[::2], order[1::2], strict=False):
            builder.cp(builder.parameter(), *pair)
    return builder.build()
