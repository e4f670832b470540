"""The steps and rounds of a run that nobody can resume, so that none is written anywhere."""

import math

import numpy as np
from msgspec.structs import replace

from qshard.api.in_process.sector import Rotations, SmallSector, mean_of
from qshard.arrays import Floats, Ints
from qshard.chemistry import Ansatz
from qshard.cluster.coordinator.growing import after_step, settling_after
from qshard.model.problem import Problem
from qshard.optimizers.curvatures import estimate_curvatures
from qshard.optimizers.method import alone, length_of
from qshard.optimizers.settings import OptimizerSettings
from qshard.optimizers.update import initial_state, update
from qshard.rank.growing import next_round
from qshard.rank.pool_model import LARGEST_AMPLITUDES, PoolModel
from qshard.rank.requests import Grow, Outcome
from qshard.storage.growth import Growth


def trained(
    sector: SmallSector, problem: Problem, params: Floats, settings: OptimizerSettings, steps: int
) -> Ansatz:
    """What `train` would find, to rounding."""
    hamiltonian, adaptation, gates = problem.hamiltonian, problem.adaptation, sector.circuit
    assert hamiltonian
    matrix, weight = sector.matrix(hamiltonian), math.fsum(abs(hamiltonian.coefficients))
    state = initial_state(settings, params, estimate_curvatures(problem))
    growth, energy = Growth(is_last=adaptation is None), math.inf
    for step in range(1, steps + 1):
        point = state.point
        psi = sector.state(gates, point)
        lam = matrix.times(psi)
        found = hamiltonian.constant + mean_of(psi, lam)
        gradient = sector.gradient(gates, point, psi, lam)
        state, accepted, converged, stalled = update(
            settings, state, step, found, gradient, 0, alone, weight
        )
        outcome = Outcome(energy=found, accepted=accepted, converged=converged, stalled=stalled)
        outcome = replace(outcome, gradient_norm=length_of(gradient, alone))
        growth = after_step(growth, found if step == 1 else energy, outcome)
        if accepted or step == 1:
            params, energy, vectors = point, found, (psi, lam)
        if growth.is_last and (converged or stalled):
            break
        if not (adaptation and growth.is_due and step < steps):
            continue
        model = PoolModel(adaptation, sector.largest(vectors[0], LARGEST_AMPLITUDES))
        request = Grow(params, b"", growth.chosen, settings, state)
        grown = next_round(request, problem, model, energy, sector.pool_slopes(*vectors))
        if grown.optimizer is None or not energy < growth.energy:
            if growth.has_converged or stalled:
                break
            growth = replace(growth, settling=settling_after(grown, energy))
            continue
        gates = _followed_by(gates, sector.pool, grown.generators, len(params))
        state, params = grown.optimizer, np.pad(params, (0, len(grown.generators)))
        chosen = np.concatenate([growth.chosen, grown.generators])
        growth = replace(growth, chosen=chosen, energy=energy, is_last=grown.is_last, settling=None)
    return Ansatz(
        (problem.grown(growth.chosen.tolist()) if adaptation else problem).circuit, params
    )


def _followed_by(gates: Rotations, pool: Rotations, generators: Ints, first: int) -> Rotations:
    """The generators' parameters are numbered from `first`."""
    numbers, members = np.nonzero(generators[:, None] == pool.owners)
    added = pool.moves[members], first + numbers, pool.factors[members], pool.constants[members]
    return Rotations._make(map(np.concatenate, zip(gates, added, strict=True)))
