"""The passes that give the energy's derivative by every gate of a pool, applied last at angle 0.

For fermionic excitations in a sector of two spins, those derivatives are elements of the transition
density matrices between H psi and psi. Any other pool gets an adjoint sweep over its gates.
"""

import numpy as np
from msgspec.structs import replace

from qshard.arithmetic.operations import LoweredCircuit, Rotation
from qshard.arithmetic.plan import Phase, Plan
from qshard.chemistry.ansatz.ordering import locality_order
from qshard.compiler.gates.stages import backwards, plan_stages
from qshard.compiler.gates.tiles import plan_passes
from qshard.compiler.parities import keeps_parities
from qshard.compiler.sector.density import plan_density
from qshard.compiler.sector.gates import plan_gates
from qshard.compiler.sector.molecular.even_tour import is_all_rotated
from qshard.model.circuit import Circuit
from qshard.model.gates import GATES
from qshard.model.problem import Problem
from qshard.placement.dealing import split
from qshard.state.layout import Shape


def plan_pool(pool: Circuit, rotations: list[Rotation], shape: Shape) -> Phase:
    if _follows_from_densities(pool, shape):
        # A fifth of each spin may be global, so that the run can go on with more ranks.
        orbitals = pool.qubits // 2
        columns, rows = (max(side.global_bits, orbitals // 5) for side in shape.sides)
        return Phase("density", plan_density(orbitals, split(shape, rows, columns), 0), vectors=2)
    # At angle 0 the gates change nothing, so any order gives the same derivatives.
    order = locality_order(np.array([each.x for each in rotations], np.int64))
    operations = tuple(rotations[number] for number in order)
    if shape.sector:
        circuit = LoweredCircuit(pool.qubits, 0, operations, (), shape.real, ())
        return Phase("adjoint", plan_gates(circuit, shape, None, is_pool=True).adjoint, vectors=2)
    stages = backwards(plan_stages(operations, shape))
    return Phase("adjoint", plan_passes(stages, shape, adjoint=True), vectors=2)


def with_level(plan: Plan, problem: Problem, start: LoweredCircuit, wants_even: bool) -> Plan:
    """Let the rounds of a first plan keep the excitation level even, if its start and pool allow.

    That halves what their sweeps send. It also lets the grown circuit take even storage: during
    the run if it `wants_even`, and whenever it is trained again.
    """
    assert plan.screening and problem.adaptation
    has_fixed_places = problem.adaptation.limits.batch == 1
    suits = (
        plan.shape.real
        and plan.phases["pool"].kind == "density"
        and not (has_fixed_places or problem.relaxation or start.start)
        and all(keeps_parities(operation, [start.initial]) for operation in start.operations)
    )
    takes_even = wants_even and is_all_rotated(plan.phases["hamiltonian"].passes)
    screening = replace(plan.screening, level=start.initial, takes_even=takes_even)
    return replace(plan, screening=screening) if suits else plan


def _follows_from_densities(pool: Circuit, shape: Shape) -> bool:
    sector = shape.sector
    if not sector or len(sector.counts) > 1 or shape.qubits != pool.qubits:
        return False

    def keeps_spins(modes: tuple[int, ...]) -> bool:
        ups = [sector.row_axes >> mode & 1 for mode in modes]
        return 2 * sum(ups[: len(ups) // 2]) == sum(ups)

    return 2 * sector.row_axes.bit_count() == pool.qubits and all(
        GATES[gate.name].fermionic and keeps_spins(gate.qubits) for gate in pool.gates
    )
