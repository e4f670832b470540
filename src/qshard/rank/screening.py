"""The energy's derivative by each gate of a pool, if it were applied last with the angle 0."""

import math
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from qshard.arithmetic.grid_steps import NO_GRID
from qshard.arithmetic.plan import LAST_SINGLES, Plan
from qshard.arrays import Floats
from qshard.compiler.pool import rotation_sign
from qshard.model.circuit import Gate
from qshard.model.gates import IMAGINARY
from qshard.numerics.exact import to_float, to_floats, zero_sums
from qshard.rank.evaluation import total
from qshard.rank.health import Discrepancy, expect
from qshard.rank.measuring import measuring
from qshard.rank.pool_model import LARGEST_AMPLITUDES
from qshard.rank.queries import States
from qshard.rank.relaxation import hamiltonian_bound
from qshard.rank.sector_density import SpinDensities, measure_densities
from qshard.rank.state import Digest, LocalState
from qshard.state.layout import Shape, members_of

_FEWEST_ESTIMATED_DOUBLES = 1 << 19
"""The exact gradient of a smaller state takes less time than planning the round."""
_LEAST_NEGLECTED_SHARE, _MOST_NEGLECTED_SHARE, _NEGLECTED_BY_GAIN = 1e-6, 0.03, 1000
"""Shares of psi's weight. The last is multiplied by a round's gain over the weight of H."""
_ONLY_EMPTY_CORES, _SURELY_WEIGHED = 1e-30, 1e-6
"""This share spares every core with an amplitude of at least that size."""
_RESIDUE_OF_A_START = 1e-15
"""What the gates that choose one of several starts leave of the others, by rounding."""


class Screened(NamedTuple):
    """The energy, and what the pool's phase measured: densities, or a sum for each rotation."""

    energy: float
    measured: SpinDensities | Floats
    discrepancies: tuple[Discrepancy, ...] = ()
    is_estimated: bool = False

    def slopes(self, gates: Sequence[Gate], shape: Shape) -> Floats:
        """Compute the energy's derivative by each gate's angle."""
        if isinstance(self.measured, SpinDensities):
            return _slopes_from(self.measured, gates, shape)
        return np.asarray(2 * self.measured * list(map(rotation_sign, gates)))


def has_few_amplitudes(state: LocalState, largest: States) -> bool:
    """Say on every rank whether all of psi is among rank 0's `largest`, and no part is tiny."""
    parts = np.abs(largest.amplitudes.view(np.float64))
    parts = parts[parts > (_RESIDUE_OF_A_START if state.program.plan.starts else 0)]
    has_few = len(parts) < LARGEST_AMPLITUDES and (parts >= _SURELY_WEIGHED).all()
    return bool(state.mesh.all_reduce(np.array([has_few and state.mesh.rank == 0], np.int64))[0])


def neglected_share_after(last_gain: float, plan: Plan, is_sparse: bool) -> float:
    """Choose how much of psi an estimate leaves out. As the rounds gain less, it gets finer.

    The first measurement is exact. That is cheap if psi `is_sparse`, since most cores are empty.
    """
    assert plan.screening
    is_small = plan.shape.stored_doubles < _FEWEST_ESTIMATED_DOUBLES
    if is_small or plan.phases["pool"].kind != "density" or last_gain <= 0:
        return 0.0
    if last_gain == math.inf:
        return _ONLY_EMPTY_CORES if is_sparse else 0.0
    share = _NEGLECTED_BY_GAIN * last_gain / plan.screening.hamiltonian_bound
    return min(share, _MOST_NEGLECTED_SHARE) if share > _LEAST_NEGLECTED_SHARE else 0.0


def complete_state(state: LocalState, prepared: Digest) -> Digest:
    """Apply the singles that the forward sweep of even storage leaves out, and digest the state."""
    if not state.program.plan.shape.is_even:
        return prepared
    state.run(LAST_SINGLES, "forward")
    digest = state.digest_after_gates()
    expect(state.program.plan, "its norm", digest.norm, prepared.norm)
    return digest


def screen(state: LocalState, prepared: Digest, neglected_share: float = 0.0) -> Screened:
    """Measure the pool on the circuit's complete state, and check both vectors for damage."""
    plan, work = state.program.plan, state.work
    assert plan.screening and work.lam is not None
    work.steps = NO_GRID  # psi has the digest of a step, and nothing more is rounded.
    operator, phases = "hamiltonian", list(plan.screening.phases)
    if plan.shape.is_even:
        _, operator, *phases = phases
    with measuring(state, prepared, [operator]):
        state.run("basis", "hamiltonian")
        state.skip("singles")
        state.run(operator, "hamiltonian")
        lam_before = state.moments(work.lam)
        *earlier, last = phases
        for name in earlier:
            state.run(name, "hamiltonian")
        has_new_signs = earlier and plan.shape.sector  # A full vector is only permuted.
        sum_before = state.moments(work.lam)[0] if has_new_signs else lam_before[0]
        measured = state.keep("pool's derivatives", _measure(state, last, neglected_share))
    rows = np.stack(
        [work.energy_sum, work.lam_sum, *lam_before, sum_before, *state.moments(work.lam)]
    )
    expectation, added, held, square, before, after, square_after = map(
        to_float, total(state, rows)
    )
    checks = state.program.checks
    discrepancies = (
        *checks.square("the pool", square_after, square),
        *checks.sum(held, added, math.sqrt(square)),
        *checks.sum(after, before, math.sqrt(square)),
    )
    energy = state.program.mean_of("hamiltonian", expectation, prepared.norm)
    state.keep("results", energy)
    return Screened(energy, measured, discrepancies, neglected_share > _ONLY_EMPTY_CORES)


def _measure(state: LocalState, phase: str, neglected_share: float) -> SpinDensities | Floats:
    plan, work = state.program.plan, state.work
    assert plan.screening
    if plan.phases[phase].kind == "density":
        planned = plan.screening.hamiltonian_bound
        bound = hamiltonian_bound(state.integrals) if state.integrals else planned
        return measure_densities(state, phase, bound, neglected_share)
    circuit_sums, count = work.angle_sums, plan.screening.gates
    work.angles, work.angle_sums = np.zeros(count), zero_sums(count)
    state.run(phase, "hamiltonian")
    sums, work.angle_sums = work.angle_sums, circuit_sums
    slopes = to_floats(total(state, sums))
    slopes[list(plan.screening.negated)] *= -1
    return slopes


def _slopes_from(densities: SpinDensities, gates: Sequence[Gate], shape: Shape) -> Floats:
    """Compute the gates' derivatives from density matrices.

    For the gate exp(a/2 (T - T+)), the derivative is Re <H psi| T - T+ |psi>. For exp(i a/2 (T +
    T+)), it is -Im <H psi| T + T+ |psi>.
    """
    places = {
        qubit: (spin, orbital)
        for spin, side in enumerate(reversed(shape.sides))
        for orbital, qubit in enumerate(members_of(side.axes))
    }
    ones: NDArray[Any] = densities.one.transpose(0, 2, 1) - densities.one.conj()
    twos: NDArray[Any] = densities.two - densities.two.transpose(0, 2, 1, 4, 3).conj()
    parts = (ones.real, twos.real), (-ones.imag, -twos.imag)
    slopes = np.empty(len(gates))
    for number, gate in enumerate(gates):
        modes, sign = [places[qubit] for qubit in gate.qubits], -1.0 if gate.inverse else 1.0
        one, two = parts[gate.name.endswith(IMAGINARY)]
        if len(modes) == 2:
            (spin, p), (_, q) = modes
            slopes[number] = sign * one[spin, p, q]
            continue
        for first in 0, 2:
            if modes[first][0] > modes[first + 1][0]:
                modes[first], modes[first + 1], sign = modes[first + 1], modes[first], -sign
        (first_spin, p), (second_spin, q), (_, r), (_, s) = modes
        slopes[number] = sign * two[first_spin + second_spin, p, r, q, s]
    return slopes
