"""Relaxes the orbitals inside a step: density matrices, Newton moves, and new tables for H psi.

Only rank 0 keeps the integrals over all orbitals. It sends the others those of the active ones.
"""

import math
from collections.abc import Callable
from functools import partial

import numpy as np

from qshard import codec
from qshard.arithmetic.integrals import SpinIntegrals
from qshard.arrays import Floats
from qshard.errors import CorruptionError
from qshard.model.relaxation import (
    OrbitalPairs,
    OrbitalStart,
    PackedIntegrals,
    Relaxation,
    RelaxedOrbitals,
)
from qshard.model.starts import mean_over_starts
from qshard.numerics.checksums import Checksum, hash_of
from qshard.orbitals.derivatives import Densities
from qshard.orbitals.newton import relaxed
from qshard.orbitals.self_test import check_relaxation
from qshard.orbitals.transformation import Transformation, Transformed
from qshard.rank.averaging import for_each_start
from qshard.rank.last_singles import traced
from qshard.rank.lone_work import lone_work
from qshard.rank.orbital_rotation import energy_from
from qshard.rank.sector_density import SpinDensities, measure_densities
from qshard.rank.state import LocalState

_FEWEST_ESTIMATED_DOUBLES = 1 << 19
_NEGLECTED_BY_ROOT_OF_GAIN, _LEAST_NEGLECTED, _MOST_NEGLECTED = 5e-3, 1e-8, 2e-4
"""Shares of psi's weight. The orbitals then miss about twice the square of it, in hartree."""
_LEAST_LAST_GAIN, _MOST_LAST_GAIN = 1e-5, 1e-3
"""While each step moves the orbitals far, they need not settle."""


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

    def relax_to_psi(self, norm: float) -> float | None:
        """Relax the orbitals for psi alone. Return any expectation that H psi must confirm."""
        share = self._neglected_share()
        return self._relax(step_densities(self._state, share), norm, is_exact=not share)

    def relax_to_mean(self, params: Floats, prepare: Callable[[Floats], float]) -> float | None:
        """Relax the orbitals for all starts. Return any mean energy that H psi must confirm.

        `prepare` makes a start's psi, and gives its norm.
        """
        state, share = self._state, self._neglected_share()

        def measure(point: Floats, _: bool) -> list[Floats]:
            norm = prepare(point)
            state.run("basis", "hamiltonian")
            found = [matrices / norm for matrices in step_densities(state, share)]
            return state.keep("density matrices", found)

        ones, twos = zip(*for_each_start(state, params, measure), strict=True)
        mean = SpinDensities(mean_over_starts(ones), mean_over_starts(twos))
        found = self._relax(mean, 1.0, is_exact=not share)
        return None if found is None else state.program.mean_of("hamiltonian", found, 1.0)

    def _neglected_share(self) -> float:
        """Agree on how much of psi the density matrices may leave out, since they only steer."""
        if self._state.program.plan.shape.stored_doubles < _FEWEST_ESTIMATED_DOUBLES:
            return 0.0
        own = self.start.kept.gain if self.start and self.start.kept else math.inf
        gain = codec.decode(self._state.mesh.all_gather(codec.encode(own))[0], float)
        share = min(_NEGLECTED_BY_ROOT_OF_GAIN * math.sqrt(gain), _MOST_NEGLECTED)
        return self._state.keep("shares", share) if share > _LEAST_NEGLECTED else 0.0

    def _relax(self, measured: SpinDensities, norm: float, is_exact: bool) -> float | None:
        """Move the orbitals to suit these matrices, and let H psi use them in this request."""
        state, encoded, self._at_trial = self._state, b"", None
        densities = spin_free(measured, norm)
        checksum = Checksum("density matrices", [*measured, *densities])
        if state.mesh.rank == 0:
            encoded = state.replay.result_of(bytes, self._move, densities)
        self._trial = trial = codec.decode(state.mesh.all_gather(encoded)[0], RelaxedOrbitals)
        take_orbitals(state, state.keep("orbitals", trial))
        expectation = energy_from(_by_spin(state, trial), *measured, norm) if is_exact else None
        checksum.check()
        return expectation

    def conclude(self, is_accepted: bool) -> RelaxedOrbitals | None:
        """End a step. A rejected trial's orbitals are dropped with its angles."""
        if self.start and (is_accepted or self.start.kept is None):
            self.start = OrbitalStart(self.start.integrals, self._trial)
            self._at_kept = self._at_trial
        self._at_trial = None
        return self.start.kept if self.start else None

    @lone_work()
    def _move(self, densities: Densities) -> bytes:
        start, space = self.start, self._state.program.plan.relaxation
        assert start and space
        self._source = self._source or Transformation(start.integrals, space, self._state.team)
        for checksum in self._source.checksums:
            self._state.custody.add(checksum)
        rotation = intact(start.kept).rotation if start.kept else np.eye(len(space.irreps))
        self._at_kept = self._at_kept or self._source.at(rotation)
        last_gain = min(
            max(start.kept.gain if start.kept else 0, _LEAST_LAST_GAIN), _MOST_LAST_GAIN
        )
        at, gradient_norm, gain = relaxed(self._source, self._at_kept, densities, last_gain)
        encoded = codec.encode(kept_orbitals(space, at, gradient_norm, gain))
        check_relaxation()
        for checksum in at.checksums:
            checksum.check()
        self._at_trial = at
        return encoded


def kept_orbitals(
    space: Relaxation, at: Transformed, gradient_norm: float, gain: float
) -> RelaxedOrbitals:
    """Pack orbitals with their active integrals, as a run stores them."""
    (constant,), one_body, two_body = at.active
    irreps = space.irreps[space.core : space.occupied]
    packed = OrbitalPairs(irreps).packed(lambda p, q: two_body[p, q][:, p, q])
    integrals = PackedIntegrals(irreps, float(constant), one_body, packed)
    return RelaxedOrbitals(at.rotation, space.core, integrals, gradient_norm, gain).with_checksum()


def step_densities(state: LocalState, neglected_share: float) -> SpinDensities:
    """Measure the real parts of psi's density matrices, after the forward sweep."""
    assert state.ownership.sector
    electrons = sum(state.ownership.sector.counts[0])
    measured = measure_densities(state, "singles", neglected_share=neglected_share)
    one, two = measured.one.real, measured.two.real
    return SpinDensities(traced(two, electrons) if electrons > 1 else one, two)


def spin_free(measured: SpinDensities, norm: float) -> Densities:
    """Sum the matrices of a state with this squared length over spin, and normalise them."""
    one, two = measured.summed()
    return Densities((one + one.T) / (2 * norm), two / norm)


def take_orbitals(state: LocalState, orbitals: RelaxedOrbitals | None) -> None:
    """Refill the tables of H psi for these orbitals, if there are any."""
    if orbitals:
        state.take_integrals(partial(_padded, state, orbitals))


def stay_in_orbitals(state: LocalState, orbitals: RelaxedOrbitals) -> None:
    """Refill the tables of H psi for orbitals that many requests use."""
    key = hash_of(intact(orbitals).integrals.arrays)
    state.take_lasting_integrals(key, partial(_padded, state, orbitals))


def _padded(state: LocalState, orbitals: RelaxedOrbitals) -> SpinIntegrals:
    idle = state.program.plan.shape.qubits // 2 - len(orbitals.integrals.irreps)
    return _by_spin(state, orbitals).with_idle_orbitals(idle)


def hamiltonian_bound(integrals: SpinIntegrals) -> float:
    """Return at least the length of H psi."""
    return math.fsum(float(np.abs(part).cumsum()[-1]) for part in integrals)


def _by_spin(state: LocalState, orbitals: RelaxedOrbitals) -> SpinIntegrals:
    """Add the penalty S-S+ or S+S-, and take off the constant that the plan adds afterwards."""
    plan, given = state.program.plan, intact(orbitals).integrals
    assert plan.relaxation and plan.shape.sector
    two_body, weight = np.stack([given.coulomb()] * 3), plan.relaxation.spin_penalty
    p, q = np.indices(given.one_body.shape)
    two_body[1, q, p, p, q] -= weight
    constant = given.constant - state.program.constants["hamiltonian"]
    constant += weight * min(plan.shape.sector.counts[0])
    return SpinIntegrals(constant, np.stack([given.one_body] * 2), two_body)


def intact(orbitals: RelaxedOrbitals) -> RelaxedOrbitals:
    """Return the orbitals, or raise if they no longer have their checksum."""
    if not orbitals.is_intact:
        raise CorruptionError("the orbitals are damaged in memory")
    return orbitals
