"""Relaxes the orbitals inside a step: density matrices, Newton moves, and new tables for H psi.

Only rank 0 keeps the integrals over all orbitals. It sends the others those of the active ones.
"""

import math
from collections.abc import Callable

import numpy as np

from qshard import codec
from qshard.arithmetic.integrals import SpinIntegrals
from qshard.arrays import Floats
from qshard.errors import CorruptionError
from qshard.model.relaxation import OrbitalPairs, OrbitalStart, PackedIntegrals, RelaxedOrbitals
from qshard.model.starts import mean_over_starts
from qshard.numerics.seals import Seal
from qshard.orbitals.derivatives import Densities
from qshard.orbitals.newton import relaxed
from qshard.orbitals.transformation import Transformation, Transformed
from qshard.rank.averaging import for_each_start
from qshard.rank.last_singles import traced
from qshard.rank.orbital_rotation import energy_from
from qshard.rank.sector_density import SpinDensities, measure_densities
from qshard.rank.state import LocalState


class OrbitalKeeper:
    """Keeps the orbitals of the last accepted step, from which each later one relaxes.

    The integrals that it holds besides are a function of those orbitals, and only save time.
    """

    def __init__(self, state: LocalState) -> None:
        self._state = state
        self.start: OrbitalStart | None = None
        self._source: Transformation | None = None
        self._at_kept: Transformed | None = None
        self._at_trial: Transformed | None = None
        self._trial: RelaxedOrbitals | None = None

    def go_on_from(self, start: OrbitalStart | None) -> None:
        """Take what a request or a rank's predecessor gives, if it gives anything."""
        if start and self._state.mesh.rank == 0:
            self.start, self._source, self._at_kept = start, None, None

    def relax_to_psi(self, norm: float) -> float:
        """Relax the orbitals for psi alone. Return the expectation that H psi must confirm."""
        return self._relax_to(step_densities(self._state), norm)

    def _relax_to(self, measured: SpinDensities, norm: float) -> float:
        seal = Seal("density matrices", measured)
        self.relax(spin_free(measured, norm))
        assert self._trial
        expectation = energy_from(_by_spin(self._state, self._trial), *measured, norm)
        seal.check()
        return expectation

    def relax_to_mean(self, params: Floats, prepare: Callable[[Floats], float]) -> float:
        """Relax the orbitals for all starts. Return the mean energy that H psi must confirm.

        `prepare` makes a start's psi, and gives its norm.
        """

        def measure(point: Floats, _: bool) -> list[Floats]:
            norm = prepare(point)
            self._state.run("basis", "hamiltonian")
            return [matrices / norm for matrices in step_densities(self._state)]

        ones, twos = zip(*for_each_start(self._state, params, measure), strict=True)
        mean = SpinDensities(mean_over_starts(ones), mean_over_starts(twos))
        return self._state.program.mean_of("hamiltonian", self._relax_to(mean, 1.0), 1.0)

    def relax(self, densities: Densities) -> None:
        """Move the orbitals to suit these matrices, and let H psi use them in this request."""
        state, encoded, self._at_trial = self._state, b"", None
        if state.mesh.rank == 0:
            encoded = state.replay.result_of(bytes, self._move, densities)
        self._trial = codec.decode(state.mesh.all_gather(encoded)[0], RelaxedOrbitals)
        take_orbitals(state, self._trial)

    def conclude(self, is_accepted: bool) -> RelaxedOrbitals | None:
        """End a step. A rejected trial's orbitals are dropped with its angles."""
        if self.start and (is_accepted or self.start.kept is None):
            self.start = OrbitalStart(self.start.integrals, self._trial)
            self._at_kept = self._at_trial
        self._at_trial = None
        return self.start.kept if self.start else None

    def _move(self, densities: Densities) -> bytes:
        start, space = self.start, self._state.program.plan.relaxation
        assert start and space
        self._source = self._source or Transformation(start.integrals, space, self._state.team)
        rotation = _intact(start.kept).rotation if start.kept else np.eye(len(space.irreps))
        self._at_kept = self._at_kept or self._source.at(rotation)
        at, gradient_norm = relaxed(self._source, self._at_kept, densities)
        (constant,), one_body, two_body = at.active
        irreps = space.irreps[space.core : space.occupied]
        packed = OrbitalPairs(irreps).packed(lambda p, q: two_body[p, q][:, p, q])
        integrals = PackedIntegrals(irreps, float(constant), one_body, packed)
        orbitals = RelaxedOrbitals.of(at.rotation, space.core, integrals, gradient_norm)
        for seal in at.seal, self._at_kept.seal, *self._source.seals:
            seal.check()
        self._at_trial = at
        return codec.encode(orbitals)


def step_densities(state: LocalState) -> SpinDensities:
    """Measure the real parts of psi's density matrices, after the forward sweep."""
    assert state.ownership.sector
    electrons = sum(state.ownership.sector.counts[0])
    one, two = (matrices.real for matrices in measure_densities(state, "singles"))
    return SpinDensities(traced(two, electrons) if electrons > 1 else one, two)


def spin_free(measured: SpinDensities, norm: float) -> Densities:
    """Sum the matrices of a state with this squared length over spin, and normalise them."""
    one, two = measured.summed()
    return Densities((one + one.T) / (2 * norm), two / norm)


def take_orbitals(state: LocalState, orbitals: RelaxedOrbitals | None) -> None:
    """Refill the tables of H psi for these orbitals, if there are any."""
    if orbitals:
        idle = state.program.plan.shape.qubits // 2 - len(orbitals.integrals.irreps)
        state.take_integrals(lambda: _by_spin(state, orbitals).with_idle_orbitals(idle))


def hamiltonian_bound(integrals: SpinIntegrals) -> float:
    """Return at least the length of H psi."""
    return math.fsum(float(np.abs(part).cumsum()[-1]) for part in integrals)


def _by_spin(state: LocalState, orbitals: RelaxedOrbitals) -> SpinIntegrals:
    """Add the penalty S-S+ or S+S-, and take off the constant that the plan adds afterwards."""
    plan, given = state.program.plan, _intact(orbitals).integrals
    assert plan.relaxation and plan.shape.sector
    two_body, weight = np.stack([given.coulomb()] * 3), plan.relaxation.spin_penalty
    p, q = np.indices(given.one_body.shape)
    two_body[1, q, p, p, q] -= weight
    constant = given.constant - state.program.constants["hamiltonian"]
    constant += weight * min(plan.shape.sector.counts[0])
    return SpinIntegrals(constant, np.stack([given.one_body] * 2), two_body)


def _intact(orbitals: RelaxedOrbitals) -> RelaxedOrbitals:
    if not orbitals.is_intact:
        raise CorruptionError("the orbitals are damaged in memory")
    return orbitals
