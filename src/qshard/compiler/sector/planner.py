"""The phases of a plan that stores one sector."""

from collections.abc import Iterator
from itertools import compress, count, pairwise, takewhile

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from qshard.arithmetic.operations import LoweredCircuit
from qshard.arithmetic.operator_passes import ClearPass
from qshard.arithmetic.plan import Phase, Plan
from qshard.arithmetic.reach import reached_by
from qshard.arithmetic.terms import terms_of
from qshard.chemistry.molecule import qubit_map
from qshard.compiler.gates.footprints import flipped_qubits
from qshard.compiler.pool import pool_rotations
from qshard.compiler.removal import Rules
from qshard.compiler.sector.density import plan_density
from qshard.compiler.sector.doubled_terms import with_doubled_terms
from qshard.compiler.sector.gates import (
    GatePlan,
    ending_with,
    has_mirror_symmetry,
    plan_gates,
    sign_passes,
)
from qshard.compiler.sector.late_terms import with_late_terms
from qshard.compiler.sector.leaving import leaving_terms
from qshard.compiler.sector.mode_order import conjugated, exchanged_modes
from qshard.compiler.sector.molecular.planner import plan_molecular
from qshard.compiler.sector.molecular.relaxing import relaxing_phases
from qshard.compiler.sector.paulis import plan_paulis
from qshard.compiler.sector.symmetry_noise import without_symmetry_noise
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.numerics.gf2 import echelon_form, union
from qshard.placement.sector_walk import sector_layout
from qshard.state.layout import Parities, Shape, mask_of


def with_sector_phases(
    plan: Plan, problem: Problem, circuit: LoweredCircuit, gradient: bool, rules: Rules
) -> Plan:
    """`plan` has everything but its phases."""
    shape, start = plan.shape, start_global_mask(plan)
    is_trained = problem.hamiltonian is not None
    may_be_late = is_trained and not (problem.adaptation or problem.repeats_operators)
    gates = plan_gates(
        circuit,
        shape,
        start,
        is_trained=is_trained,
        swaps_last=may_be_late,
        may_factor=not (problem.adaptation or problem.search),
    )
    assert shape.sector
    assert not any(map(shape.sector.label_of, _flips(gates, problem))), "a gate leaves the irrep"
    given = problem.space.flips if problem.space else ()
    flips = echelon_form({*map(flipped_qubits, circuit.operations), *circuit.start_flips, *given})

    def plan_operator(
        operator: PauliSum, entry: int, vectors: int, has_exact_zeros: bool = True
    ) -> tuple[Phase, float, list[int]]:
        """The phase, the weight of the rounding residue that it leaves out, and the CZ before it.

        With two vectors it ends in the layout of the `entry`, where the adjoint sweep begins.
        """
        unit = rules.unit_of(operator, gradient=False)
        terms = without_symmetry_noise(
            terms_of(operator, shape), shape, _flips(gates, problem), unit
        )
        keeps_basis = problem.adaptation or problem.repeats_operators
        if exchanged := [] if keeps_basis else exchanged_modes(terms, shape):
            terms = conjugated(terms, exchanged)
        unit = rules.unit_of(operator, vectors == 2)
        reached: Parities = ()
        if shape.global_bits and has_exact_zeros:  # Gates and terms may share a symmetry.
            moves = {*_flips(gates, problem), *np.unique(terms.x).tolist()}
            reached = reached_by([*sorted(moves), shape.imaginary_mask], circuit.initial, shape)
        is_closed = vectors == 2
        # A growing circuit keeps one plan of its operator, whatever its last gates are.
        idle = _idle_axes(gates, shape) if is_closed and not problem.adaptation else 0
        molecular = plan_molecular(terms, shape, entry, flips, vectors, unit, not reached, idle)
        paulis = plan_paulis(molecular.rest, shape, molecular.last_global_mask, is_closed)
        first = paulis[0] if paulis else ClearPass(tile=0)
        passes = molecular.passes or (ClearPass(tile=first.tile, global_axes=first.global_axes),)
        every = tuple(replace(stored, reached=reached) for stored in (*passes, *paulis))
        phase = Phase("operator", every, vectors, constant=operator.constant)
        return phase, molecular.cleanup, exchanged

    changes = (a.global_axes != b.global_axes for a, b in pairwise(gates.forward))
    stops, cleanup = tuple(compress(count(1), changes)), 0.0
    step = {"forward": Phase("gates", gates.forward, stops=stops, basis_state=circuit.initial)}
    if problem.relaxation:
        step |= relaxing_phases(problem, plan, gates.last_global_mask, 1 + gradient, rules)
        if gradient:
            step["backward"] = Phase("adjoint", gates.adjoint, 2, basis_state=circuit.initial)
    elif problem.hamiltonian is not None:
        home = gates.last_global_mask
        operator, cleanup, exchanged = plan_operator(problem.hamiltonian, home, 1 + gradient)
        if gradient and shape.sector:
            leaving = leaving_terms(terms_of(problem.hamiltonian, shape), shape.sector)
            operator = replace(operator, leaving=leaving)
        signs = sign_passes(exchanged, shape, home)
        step |= {"basis": Phase("gates", signs), "hamiltonian": operator}
        if gradient:
            forward = ending_with(gates.forward, operator.passes[0].global_axes)
            step["forward"] = replace(step["forward"], passes=forward)
            if signs and forward:
                step["basis"] = Phase(
                    "gates", sign_passes(exchanged, shape, forward[-1].global_axes)
                )
            adjoint = *signs, *gates.adjoint
            step["backward"] = Phase("adjoint", adjoint, 2, basis_state=circuit.initial)
    analysis, entry, has_exact_zeros = {}, gates.last_global_mask, True
    for number, observable in enumerate(problem.observables):
        phase, _, exchanged = plan_operator(observable, entry, 1, has_exact_zeros)
        has_exact_zeros &= not any(stored.turns_psi for stored in phase.passes)
        if before := sign_passes(exchanged, shape, entry):
            analysis[f"basis {number}"] = Phase("gates", before)
        analysis[f"observable {number}"] = phase
        entry = phase.passes[-1].global_axes or entry
        if after := sign_passes(exchanged, shape, entry):
            analysis[f"basis {number} undone"] = Phase("gates", after)
    if spins := problem.density_matrices:
        up, down = map(mask_of, qubit_map(problem.circuit.qubits // 2, spins).tolist())
        assert shape.sector.row_axes & (up | down) == up, "the sector's sides are not the spins"
        passes = plan_density(problem.circuit.qubits // 2, shape, gates.last_global_mask)
        analysis["density"] = Phase("density", passes, spin_order=spins)
    plan = replace(
        plan, combinations=gates.combinations, start=gates.start, product=gates.product or UNSET
    )
    plan = replace(plan, phases=step | analysis, analysis=tuple(analysis), cleanup=cleanup)
    if plan.relaxation or not (may_be_late and problem.hamiltonian):
        return plan
    doubled = has_mirror_symmetry(circuit, shape) and with_doubled_terms(
        plan, problem.hamiltonian, rules
    )
    return doubled or (with_late_terms(plan) if gradient else plan)


def start_global_mask(plan: Plan) -> int | None:
    """Return the axes that the user's layout makes global, if there is one."""
    shape, order = plan.shape, plan.start_layout
    return None if order is None else mask_of(sector_layout(shape, order)[shape.shard_bits :])


def _idle_axes(gates: GatePlan, shape: Shape) -> int:
    """Return the local rows that the adjoint does not need before it changes the global axes."""
    home = gates.last_global_mask
    first_stage = takewhile(lambda each: each.global_axes == home, gates.adjoint)
    return home and shape.sides[1].axes & ~(home | union(each.tile for each in first_stage))


def _flips(gates: GatePlan, problem: Problem) -> Iterator[int]:
    """List the flips of the circuit's start and rotations, and of those that may be added to it."""
    yield from gates.start.flips if gates.start else ()
    yield from sorted(gates.product.flips) if gates.product else ()
    yield from problem.space.flips if problem.space else ()
    yield from {rotation.x for each in gates.forward for rotation in each.rotations}
    if problem.adaptation:
        yield from {each.x for each in pool_rotations(problem.adaptation.pool)}
