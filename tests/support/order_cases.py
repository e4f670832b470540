"""Random cases of a plan, a placement and an order, each compared with one rank and with NumPy.

`python -m tests.support.order_cases FIRST STOP` runs those with these seeds.
"""

import sys
import traceback
from collections import Counter
from functools import cache, partial
from pathlib import Path
from random import Random
from typing import NamedTuple

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.workloads.encodings import encoded, encoding_gates
from benchmarks.workloads.spin_models import ising
from qshard.chemistry import jordan_wigner
from qshard.compiler import full_planner
from qshard.compiler.planner import Planner, make_plan
from qshard.compiler.space_planner import planner_for
from qshard.model import reference
from qshard.model.loss import LossForm
from qshard.model.problem import Problem
from qshard.placement import placement as placing
from qshard.placement.moves import LentRound, PassRange
from qshard.placement.passes import sector_rotated
from qshard.placement.schedule import phases
from qshard.placement.spare import useful_spare_bytes, with_spare
from qshard.rank.loss_terms import LossTerms, TargetState
from qshard.rank.program import Program
from qshard.rank.queries import DensityMatrices, Expectations, Reduced
from qshard.rank.requests import Evaluate, Prepare
from qshard.rank.worker import Worker
from qshard.state.layout import mask_of
from tests.compiler.pinned import chain, ladder
from tests.rank.test_take_over import Relay
from tests.support import grids, kept_states
from tests.support import random_problems as random
from tests.support.lending import AMPLE, force_lending
from tests.support.meshes import run_on_mesh
from tests.support.operators import force_rotated_bases, random_molecule
from tests.support.orders import audit_footprints, shuffle_schedules
from tests.support.rotating import with_narrow_gates
from tests.support.schedules import allow_tiny_pieces
from tests.support.sectors import conserving_circuit, spin_qubits

MOST_RANKS = 17


class Subject(NamedTuple):
    """A plan with requests. NumPy gives the first of the numbers that answer them."""

    plan: object
    requests: list
    wanted: np.ndarray


def stepping(problem, plan, size=1.0):
    params = size * np.random.default_rng(5).uniform(-1, 1, plan.parameter_count)
    energy, gradient = reference.energy_and_gradient(problem.circuit, problem.hamiltonian, params)
    requests = [Evaluate(params, True), Evaluate(params)]
    plan = replace(plan, drift=None)  # NumPy tells whether what was removed shows at this point.
    return Subject(plan, requests, np.array([energy, *gradient, energy]))


def molecule_under_layers(encoding, rotations=("ry",), orbitals=7):
    operator = jordan_wigner(random_molecule(np.random.default_rng(3), orbitals), "interleaved")
    gates = encoding_gates(encoding, 2 * orbitals) if encoding != "jw" else []
    return Problem(ladder(2 * orbitals, 2, rotations).build(), encoded(0.1 * operator, gates))


@cache
def lending(encoding, unturned, ranks, rotations=("ry",)):
    problem = molecule_under_layers(encoding, rotations)
    with pytest.MonkeyPatch.context() as patch:
        force_lending(patch, unturned)
        patch.setattr(full_planner, "SWEPT_VECTOR_NANOSECONDS", 0)
        plan = Planner(problem).with_spare(AMPLE).plan(ranks)
    assert plan.lends_psi
    return problem, plan


def _touring(encoding, is_rotated):
    problem = molecule_under_layers(encoding, orbitals=8)
    with pytest.MonkeyPatch.context() as patch:
        if is_rotated:
            force_rotated_bases(patch)
        return stepping(problem, make_plan(problem, 16))


def _pauli_sum(real):
    rng = np.random.default_rng(real)
    circuit = random.random_circuit(rng, 16, 70, 9, real=real)
    problem = Problem(circuit, random.random_pauli_sum(rng, 16, 30, real, 5 if real else 16))
    return stepping(problem, make_plan(problem, 16))


def _tapered():
    problem = Problem(*ising(16))
    plan = make_plan(problem, 16, storage="irrep")
    assert plan.shape.tapering
    return stepping(problem, plan)


def _rotated_sector():
    rng = np.random.default_rng(7)
    circuit = conserving_circuit(rng, spin_qubits(8), [4, 3], 50, 9, real=False)
    problem = Problem(circuit, 0.1 * jordan_wigner(random_molecule(rng, 8), "interleaved"))
    return stepping(problem, with_narrow_gates(problem, 2, 3))


def _of_grids(kind, rounds):
    problem, _, plan, rounded = grids.case(kind)
    return stepping(problem, rounded if rounds else plan)


def _circuit_for(storage):
    rng = np.random.default_rng(len(storage))
    if storage == "sector":
        circuit = conserving_circuit(rng, spin_qubits(7), [3, 4], 60, 9, real=False)
    else:
        circuit = ladder(14, 2, ("ry", "rz")).build()
    return circuit, rng.uniform(-1, 1, len(circuit.parameters))


def _analysed(storage):
    circuit, params = _circuit_for(storage)
    operators = chain(14), molecule_under_layers("jw").hamiltonian
    problem = Problem(circuit, observables=operators, density_matrices="interleaved")
    request = Prepare(params, queries=(Expectations(), DensityMatrices()))
    wanted = [reference.expectation(circuit, operator, params) for operator in operators]
    return Subject(make_plan(problem, 8, storage=storage), [request], np.array(wanted))


def _reduced(storage):
    circuit, params = _circuit_for(storage)
    tensor, wanted = reference.state(circuit, params).reshape([2] * 14), []
    choices = (0, 5, 13), (7, 8, 9), (10, 11, 12)
    for qubits in choices:
        rows = np.moveaxis(tensor, [13 - qubit for qubit in qubits[::-1]], range(3)).reshape(8, -1)
        wanted += [(matrix := rows @ rows.conj().T).real + matrix.imag]
    plan = make_plan(Problem(circuit, reduced=tuple(map(mask_of, choices))), 8, storage=storage)
    return Subject(plan, [Prepare(params, queries=(Reduced(0, 8, False),))], np.ravel(wanted))


def _loss(storage):
    circuit, params = _circuit_for(storage)
    operator, other = molecule_under_layers("jw").hamiltonian, params[::-1] / 20 + params
    problem = Problem(circuit, operator, loss=LossForm(1, (), has_variance=True))
    plan = planner_for(problem, None, gradient=True, storage=storage).plan(8)
    psi = reference.state(circuit, params)
    image, energy = (
        reference.apply_terms(operator, psi),
        reference.expectation(circuit, operator, params),
    )
    variance = np.vdot(image, image).real - (energy - operator.constant) ** 2
    fidelity = abs(np.vdot(reference.state(circuit, other), psi)) ** 2
    request = Evaluate(params, True, loss=LossTerms(1.0, 0.25, (2.0,), (TargetState(other),)))
    return Subject(plan, [request], np.array([energy + variance / 4 + 2 * fidelity]))


SUBJECTS = {
    **{
        f"{kind}{', rounded' * k}": partial(_of_grids, kind, k)
        for kind in grids.PLANS
        for k in (0, 1)
    },
    "lent, jw": lambda: stepping(*lending("jw", 0, 4, ("ry", "rz"))),
    "lent, bk": lambda: stepping(*lending("bk", 2, 8)),
    "lent, bk, one stop": lambda: stepping(*lending("bk", 0, 2)),
    "lent, parity": lambda: stepping(*lending("parity", 1, 4, ("ry", "rz"))),
    "tour, jw": partial(_touring, "jw", True),
    "tour, bk": partial(_touring, "bk", False),
    "tour, parity": partial(_touring, "parity", True),
    "real Pauli sum": partial(_pauli_sum, True),
    "complex Pauli sum": partial(_pauli_sum, False),
    "tapered": _tapered,
    "rotated sector": _rotated_sector,
    "mirrored": lambda: stepping(*kept_states.case("layers")[::2]),
    **{
        f"{make.__name__[1:]}, {storage}": partial(make, storage)
        for make in (_analysed, _reduced, _loss)
        for storage in ("full", "sector")
    },
}


@cache
def subject(name):
    """Return a subject, and what one rank answers in the usual order."""
    found = SUBJECTS[name]()
    alone = answers(Program(found.plan, placing.place(found.plan, 1)), found.requests, [1])
    np.testing.assert_allclose(alone[: len(found.wanted)], found.wanted, rtol=0, atol=1e-10)
    return found, alone


class FitfulRelay(Relay):
    """Hands over at some pause points, the same ones on every rank."""

    def __init__(self, program, mesh, threads, seed):
        super().__init__(program, mesh, Path())
        self._arguments = program, mesh, threads, *self._arguments[3:]
        self.worker, self._rng = Worker(*self._arguments), Random(seed)

    def _leave(self):
        if self._rng.random() < 0.3 / (1 + self.handovers):
            super()._leave()


def answers(program, requests, machines, threads=1, moves_by=None):
    """Return all numbers of the outcomes. Ranks hand over by the seed `moves_by`, if given."""

    def serve(mesh):
        if moves_by is None:
            worker = Worker(program, mesh, threads, Path())
        else:
            worker = FitfulRelay(program, mesh, threads, moves_by)
        return [worker.handle(request).outcome for request in requests]

    numbers = []
    for outcome in run_on_mesh(serve, machines, threads=threads)[0]:
        numbers += [own for own in (outcome.energy, outcome.gradient) if own is not None]
        for answer in outcome.answers:
            numbers += [answer.values] if hasattr(answer, "values") else [answer.one, answer.two]
    return np.concatenate([np.ravel(own).view(float) for own in numbers])


def as_if_large(patch):
    """Let small states have pieces, excursions and kept states."""
    allow_tiny_pieces(patch)
    kept_states.keep_small_states(patch)
    patch.setattr(placing, "_FEWEST_EXCURSION_DOUBLES", 0)
    patch.setattr(placing, "_FEWEST_EXCURSION_BITS", 1)
    patch.setattr(sector_rotated, "_LOWEST_SLICED_ROW_BIT", 0)
    patch.setattr(phases, "LEAST_CORE_S", 0)


def any_placement(plan, rng, most_ranks):
    """Draw from all candidates, and not only the quickest. Return it with its machines."""
    ranks = min(rng.randint(1, most_ranks), placing.most_ranks(plan))
    together, owned = rng.choice([1, 1, 1, 2, 4]), placing.ownerships(plan, ranks)
    if rng.random() < 0.2:
        cores = tuple(rng.randint(1, 3) for _ in range(ranks))
        unequal = placing.weighted_ownerships(plan, cores, by_size=False)
        owned = [replace(own, cores=cores) for own in unequal] or owned
    options = placing.placements(plan, [rng.choice([*owned, owned[-1]])], together)
    travelling = [own for own in options if own.phases["forward"].excursions]
    placement = rng.choice(options + 2 * travelling)
    if rng.random() < 0.2:  # Remaps then go in hops.
        placement = replace(placement, costs=replace(placement.costs, message_nanoseconds=1e12))
    spare = int(rng.choice([0, 0, 0.5, 1, 1]) * useful_spare_bytes(plan, placement))
    ranks = placement.ownership.ranks
    machines = [min(together, ranks - first) for first in range(0, ranks, together)]
    return with_spare(plan, placement, spare), machines


def run_case(seed, name=None, most_ranks=MOST_RANKS, audits=True):
    """Raise unless the case has one rank's bits. Return words for what it has covered."""
    rng, name = Random(seed), name or list(SUBJECTS)[seed % len(SUBJECTS)]
    (plan, requests, _), alone = subject(name)
    with pytest.MonkeyPatch.context() as patch:
        as_if_large(patch)
        placement, machines = any_placement(plan, rng, most_ranks)
        program, threads = Program(plan, placement), rng.choice([1, 1, 2, 3])
        moves_by = seed if rng.random() < 0.2 else None
        shuffle_schedules(patch, seed)
        if audits and max(machines) == 1:
            audit_footprints(patch)
        found = answers(program, requests, machines, threads, moves_by)
        covered = _covered(program, machines) | {"handovers"} - {"handovers" * (moves_by is None)}
    assert found.tobytes() == alone.tobytes(), f"off by {np.abs(found - alone).max()}"
    return covered | {f"{sum(machines)} ranks", f"{threads} threads"}


def _covered(program, machines):
    plan, placement = program.plan, program.placement
    homes = [number for number, count in enumerate(machines) for _ in range(count)]
    scheduler = phases.PhaseScheduler(plan, placement.ownership, homes, placement.costs)
    words = {f"{plan.shape.storage_option} storage"}
    words |= {"unequal shares"} if placement.ownership.cores else set()
    for name, placed in placement.phases.items():
        schedule = scheduler.schedule(name, placed)
        words |= {type(action).__name__ for action in schedule.actions}
        words |= {f"{action.scope} shards" for action in schedule.actions}
        words |= {f"{plan.phases[name].kind} phase"}
        words |= {"displaced psi"} if placed.displaces_psi else set()
        if len([*schedule.instructions]) > 2 * len(schedule.tasks):
            words.add("slices")
        kinds = {*map(type, schedule.actions)}
        words |= (
            {"moves before lending"} if kinds > {LentRound} and PassRange not in kinds else set()
        )
    return words


if __name__ == "__main__":
    seen = Counter()
    for number in range(*map(int, sys.argv[1:])):
        try:
            seen.update(["passed", *run_case(number)])
        except Exception:
            seen["failed"] += 1
            print(f"case {number} failed:\n{traceback.format_exc()}", flush=True)
    print(dict(sorted(seen.items())))
    sys.exit(bool(seen["failed"]))
