"""Davidson's method, for the lowest state that is orthogonal to those already found.

After psi and lam, a rank's vectors hold the found states, each followed by i times itself if they
are complex, and then pairs of a basis vector and the operator times it. All algebra is real.

In four vectors the basis is the estimate alone, and each direction is made conjugate to the last.
The one state then takes the estimate's place.
"""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from qshard.arrays import Floats, Numbers
from qshard.model.search import CONJUGATE_VECTORS, EigenSearch
from qshard.numerics.eigen import eigh, product
from qshard.rank.algebra.operators import Operators, Staged
from qshard.rank.algebra.trips import LAM, PSI, HeldVector, VectorTrip
from qshard.rank.eigen.progress import DavidsonBasis, Eigenvalue
from qshard.rank.health import expect
from qshard.rank.state import LocalState
from qshard.rank.transition import multiply_by_i

_LEAST_DENOMINATOR = 0.1
"""Of the preconditioner, in the search's unit. A positive one always leads downhill."""
_ORTHONORMAL = 1e-13
_MOST_ROUNDS = 6
_DEPENDENT = 1e-20
"""The share of a direction's square that rounding leaves, if the others span it."""
_NEGLIGIBLE_COUPLING = 1e-10


class Davidson:
    """One search's vectors, as Davidson's method uses them. It keeps `roots` current."""

    def __init__(self, operators: Operators, search: EigenSearch, roots: list[Eigenvalue]) -> None:
        self._operators, self._search, self._roots = operators, search, roots
        self._planes = 1 if operators.state.program.plan.shape.real else 2
        first_pair = 2 + self._planes * search.count
        if len(operators.state.vectors) == CONJUGATE_VECTORS:
            self._planes, first_pair = 1, 2
        self._pairs = range(first_pair, len(operators.state.vectors) - 1, 2)

    @property
    def found_slots(self) -> range:
        return range(2, 2 + self._planes * len(self._roots))

    @property
    def root_slots(self) -> range:
        return self.found_slots[:: self._planes]

    def begin(self) -> DavidsonBasis:
        return DavidsonBasis(np.zeros((0, 0)), np.zeros((0, len(self.found_slots))), np.zeros(0))

    def advance(self, subspace: DavidsonBasis) -> Eigenvalue | None:
        """Add the direction in psi to the basis, unless it is in its span, and find the next."""
        if not (staged := self._orthonormalise(subspace)):
            return None
        trip, size = self._operators.apply(staged), len(subspace.state)
        others = *self._known(trip, size), trip.read(PSI)
        products = [trip.dot(other, trip.read(LAM)) for other in others]
        trip.run()
        couplings, column = np.split([value() for value in products], [len(self.found_slots)])
        subspace.matrix = np.pad(subspace.matrix, (0, 1))
        subspace.matrix[-1] = subspace.matrix[:, -1] = column
        subspace.couplings = np.vstack([subspace.couplings, couplings])
        values, vectors = self._operators.state.keep("eigenvectors", eigh(subspace.matrix))
        residual = self._next_direction(subspace, values, vectors.real.T)
        return Eigenvalue(float(values[0]) + self._operators.constant, residual)

    def gather(self, subspace: DavidsonBasis) -> None:
        """Make psi the subspace's lowest state."""
        trip = self._operators.trip()
        basis = map(trip.read, self._pairs[: len(subspace.state)])
        trip.write(PSI, trip.combine(zip(subspace.state, basis, strict=True)))
        trip.run()

    def keep(self, subspace: DavidsonBasis, root: Eigenvalue) -> None:
        """Diagonalise among the state in psi and the found ones of its spin, and keep them all."""
        candidates = [*self._roots, root]
        couplings: Numbers = product(subspace.state[None], subspace.couplings)[0]
        is_left_out = abs(couplings) < _NEGLIGIBLE_COUPLING * self._search.unit
        spins = np.array([other.spin_squared or 0.0 for other in candidates])
        has_its_spin = abs(spins - spins[-1]) < 1
        is_left_out |= np.repeat(~has_its_spin[:-1], self._planes)
        left_out = math.fsum(abs(couplings[is_left_out]))
        couplings = np.where(is_left_out, 0.0, couplings).view(
            complex if self._planes == 2 else float
        )
        matrix = np.diag([other.energy - root.energy for other in candidates]).astype(
            couplings.dtype
        )
        matrix[:-1, -1], matrix[-1, :-1] = couplings, couplings.conj()
        energies, vectors = _eigh_among(matrix, has_its_spin)
        rows = vectors.T.copy().view(float)
        self._times_i(PSI)
        trip = self._operators.trip()
        sources = [*map(trip.read, (*self.found_slots, *range(self._planes)))]
        residuals = np.repeat([other.residual for other in candidates], self._planes)
        self._roots[:] = (
            Eigenvalue(
                root.energy + float(energy),
                math.fsum(abs(row) * residuals) + left_out,
                candidates[int(abs(row).argmax()) // self._planes].spin_squared,
            )
            for energy, row in zip(energies, rows, strict=True)
        )
        for slot, row in zip(self.root_slots, rows, strict=True):
            trip.write(slot, trip.combine(zip(row, sources, strict=True)))
        trip.run()
        for slot in self.root_slots:
            self._times_i(slot)

    def _times_i(self, slot: int) -> None:
        """Make the next vector i times this unit vector, if they are complex."""
        if self._planes == 2:
            operators = self._operators
            operators.state.replay.result_of(None, _copy_times_i, operators.state, slot)
            operators.digests.pop(slot + 1, None)
            trip = operators.trip()
            both = trip.combine([(1.0, trip.read(slot)), (1.0, trip.read(slot + 1))])
            square = trip.dot(both, both)
            trip.run()
            expect(operators.state.program.plan, "the square of 1 + i times it", square(), 2.0)

    def _known(self, trip: VectorTrip, size: int) -> list[HeldVector]:
        return [*map(trip.read, (*self.found_slots, *self._pairs[:size]))]

    def _orthonormalise(self, subspace: DavidsonBasis) -> Staged | None:
        """Take the found states and the basis out of psi, as often as rounding makes necessary."""
        *overlaps, square = subspace.products or [1.0]
        share = 1.0
        for _ in range(_MOST_ROUNDS):
            left = max(
                square - math.fsum(value * value for value in overlaps), _ORTHONORMAL * square
            )
            if not square or (share := share * left / square) < _DEPENDENT:
                return None
            trip, scale = self._operators.trip(), 1 / math.sqrt(left)
            known = self._known(trip, len(subspace.state))
            terms = zip((-scale * value for value in overlaps), known, strict=False)
            psi = trip.combine([(scale, trip.read(PSI)), *terms])
            products = [trip.dot(psi, other) for other in (*known, psi)]
            staged = self._operators.stage(trip, psi)
            trip.run()
            *overlaps, square = (value() for value in products)
            if max(map(abs, [*overlaps, square - 1])) < _ORTHONORMAL:
                return staged
            share *= square
        return None

    def _next_direction(self, subspace: DavidsonBasis, energies: Floats, states: Floats) -> float:
        """Store the new basis, leave the preconditioned residual in psi, and return its length."""
        operators, trip, size = self._operators, self._operators.trip(), len(subspace.state)
        energy, momentum = float(energies[0]), None
        found, slots = [*map(trip.read, self.found_slots)], [*self._pairs[:size], PSI]
        basis = [*map(trip.read, slots)]
        images = [trip.read(slot + 1, operators.bound) for slot in slots]
        couplings = product(states[:1], subspace.couplings)[0].real
        factors = np.concatenate([states[0], -energy * states[0], -couplings])
        terms = zip(factors, (*images, *basis, *found), strict=True)
        residual = trip.project(trip.combine(terms, operators.bound))
        square = trip.dot(residual, residual)
        previous, subspace.state, first_new = np.append(subspace.state, 0.0), states[0].copy(), size
        if size == len(self._pairs) == 1:
            (last,), (image,) = (
                _rotated(trip, states[1:], basis),
                _rotated(trip, states[1:], images),
            )
            momentum = trip.combine([(-1.0, image), (energy, last)], operators.bound)
            trip.write(LAM, last)
        if size == len(self._pairs):
            kept, first_new = _restart_basis(states, previous, max(1, (size - 1) // 2))[:size], 0
            basis, images = _rotated(trip, kept, basis), _rotated(trip, kept, images)
            subspace.matrix = product(kept, product(subspace.matrix, kept.T)).real
            subspace.couplings = product(kept, subspace.couplings).real
            subspace.state = np.eye(len(kept))[0]
        for place in range(first_new, len(basis)):
            trip.write(self._pairs[place], basis[place])
            trip.write(self._pairs[place] + 1, images[place])
        least = _LEAST_DENOMINATOR * self._search.unit
        direction = trip.precondition(residual, energy + operators.constant, least)
        trip.write(PSI, direction)
        products = [trip.dot(direction, other) for other in (*found, *basis, direction)]
        coupling = trip.dot(direction, momentum) if momentum else None
        trip.run()
        if coupling and (gap := float(energies[1]) - energy):
            trip, factor = operators.trip(), coupling() / gap
            both = (1.0, trip.read(PSI)), (factor, trip.read(LAM))
            trip.write(PSI, direction := trip.combine(both, direction.bound + abs(factor)))
            products = [trip.dot(direction, other) for other in (*self._known(trip, 1), direction)]
            trip.run()
        subspace.products = [value() for value in products]
        for slot in LAM, *range(self._pairs[0] + 2 * len(basis), len(operators.state.vectors)):
            operators.digests.pop(slot, None)
        return math.sqrt(square())


def _eigh_among(matrix: Numbers, chosen: NDArray[np.bool_]) -> tuple[Floats, Numbers]:
    """Diagonalise one block. Rounding would mix the other, diagonal rows into equal levels."""
    energies, vectors = matrix.diagonal().real.copy(), np.eye(len(matrix), dtype=matrix.dtype)
    energies[chosen], vectors[np.ix_(chosen, chosen)] = eigh(matrix[np.ix_(chosen, chosen)])
    order = np.argsort(energies, kind="stable")
    return energies[order], vectors[:, order]


def _copy_times_i(state: LocalState, slot: int) -> None:
    state.vectors[slot + 1][:] = state.vectors[slot]
    multiply_by_i(state, state.vectors[slot + 1])


def _restart_basis(states: Floats, previous: Floats, count: int) -> Floats:
    """Return the `count` lowest states, and what else the previous estimate has of the basis."""
    outside = product(states[count:], previous[:, None]).real.T
    if not (length := math.sqrt(math.fsum(outside[0] * outside[0]))):
        return states[:count]
    return np.vstack([states[:count], product(outside / length, states[count:]).real])


def _rotated(trip: VectorTrip, rows: Floats, vectors: Sequence[HeldVector]) -> list[HeldVector]:
    return [trip.combine(zip(row, vectors, strict=True), vectors[0].bound) for row in rows]
