"""Finds the storage in which an operator takes a state to its image, and that of the image alone.

H never leaves the second. Any other sector or irrep would only add zeros to each application.
"""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from qshard.arithmetic.terms import Terms, is_real, terms_of
from qshard.compiler.evolution_planner import EvolutionPlanner
from qshard.compiler.removal import Rules, rules_for
from qshard.compiler.search_space import in_sector
from qshard.compiler.sector.leaving import leaving_terms, reached_outside
from qshard.compiler.sector.paulis import can_stay
from qshard.errors import InputError
from qshard.model.evolution import EvolutionForm
from qshard.model.loss import StoredSpan
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.model.search import Space
from qshard.model.symmetry import labels_of, parities_of
from qshard.numerics.gf2 import dot, echelon_form, null_space, restrict, units
from qshard.state.sector import Counts, Sector, Storage


class Perturbation(NamedTuple):
    """An operator that need not be Hermitian: `real` plus i times `imaginary`."""

    real: PauliSum
    imaginary: PauliSum | None = None

    @property
    def parts(self) -> tuple[PauliSum, ...]:
        return (self.real,) if self.imaginary is None else (self.real, self.imaginary)

    @property
    def flips(self) -> list[int]:
        """The masks of qubits that its terms flip. A constant flips nothing, and so does a zero."""
        found = {flip for part in self.parts for flip in part.x.tolist()}
        has_constant = any(part.constant for part in self.parts)
        return sorted(found | {0} if has_constant or not found else found)


class Route(NamedTuple):
    """How one image is made. Applied in the first space, `probe` gives a vector of the second."""

    probe: Perturbation
    joint: Space
    image: Space


def state_rules(problem: Problem) -> Rules:
    """Return the rules for the state's circuit, by which all parts agree on what it conserves."""
    rules = rules_for(replace(problem, hamiltonian=None), strict=True)
    return rules if problem.hamiltonian is None else rules.for_any_operator()


class Router:
    """Routes operators that act on a problem's state, which may be stored with this `span`."""

    def __init__(self, problem: Problem, span: StoredSpan | None, storage: Storage) -> None:
        assert problem.hamiltonian is not None
        form = EvolutionForm(True, None, span)
        planner = EvolutionPlanner(problem, form, None, storage, True, state_rules(problem))
        self._shape = shape = planner.shapes(1)[0]
        self._own, self._qubits = planner.space_on(shape), problem.circuit.qubits
        self._hamiltonian = terms_of(problem.hamiltonian, shape)

    def routes(self, family: Sequence[Perturbation]) -> list[Route]:
        """Route operators whose images are to be orthogonal unless they share their space."""
        if (width := max(part.qubits for each in family for part in each.parts)) > self._qubits:
            raise InputError(
                f"the operator acts on qubit {width - 1}, but the state has only {self._qubits}"
            )
        if not (sector := self._shape.sector):
            return [self._route(each, [], [], (), 0) for each in family]
        counts = self._closed(pair for each in family for pair in self._reach(each, sector, 1))
        return [self._in_sector(each, sector, counts) for each in family]

    def _in_sector(self, probe: Perturbation, sector: Sector, counts: Counts) -> Route:
        first, *others = flips = probe.flips
        kept = null_space(parities_of(sector.labels), (first ^ each for each in others))
        image = _sector_with(sector, counts, kept, self._own.reference ^ first)
        if _member(image, self._qubits) is None:
            return self._route(Perturbation(PauliSum.from_terms([])), kept, kept, sector.counts, 0)
        if probe.imaginary is not None and not {*self._reach(probe, sector, -1)} & {*counts}:
            probe = Perturbation(2 * probe.real)  # Its adjoint adds nothing here, as for a ladder.
        sides = sector.row_axes, sector.column_axes, sector.row_axes | sector.column_axes
        changed = [
            side
            for side in sides
            if all(dot(side, each) for each in flips)
            and not any(dot(side, each) for each in self._own.flips)
        ]
        # Where a count changes by an odd number, its parity makes up for those that change.
        joint = null_space([*changed[:1], *kept], [first])
        return self._route(probe, joint, kept, counts, first)

    def _route(
        self, probe: Perturbation, joint: list[int], kept: list[int], counts: Counts, flip: int
    ) -> Route:
        real = self._own.real and probe.imaginary is None and is_real(probe.real)
        every, reference = units((1 << self._qubits) - 1), self._own.reference
        if not (own := self._shape.sector):
            space = Space(real=real, vectors=2, reference=reference, flips=tuple(every))
            return Route(probe, space, space)
        image = _sector_with(own, counts, kept, reference ^ flip)
        both = _sector_with(own, tuple(sorted({*counts, *own.counts})), joint, reference)
        flips = tuple(echelon_form(null_space(every, kept)))
        member = _member(image, self._qubits)
        assert member is not None
        space = Space(real=real, vectors=2, reference=member, flips=flips)
        return Route(probe, in_sector(space, both), in_sector(space, image))

    def _reach(self, probe: Perturbation, sector: Sector, sign: int) -> Counts:
        """List the counts to which the operator leads, or with the `sign` -1 its adjoint."""
        shape, plain = replace(self._shape, real=False), replace(sector, labels=(), irrep=0)
        terms, i = terms_of(probe.real, shape), shape.imaginary_mask
        if probe.imaginary is not None:
            other = terms_of(sign * probe.imaginary, shape)
            weights = np.where(other.x & i, -other.coefficients, other.coefficients)
            terms = terms.joined(Terms(other.x ^ i, other.z ^ i, weights))
        outside = reached_outside(terms, plain, 0).counts if len(terms) else ()
        return outside + sector.counts * bool(can_stay(np.array(probe.flips), plain).any())

    def _closed(self, pairs: Iterable[tuple[int, int]]) -> Counts:
        """Add the counts to which H leads from these, again and again."""
        assert self._shape.sector
        counts, more = set[tuple[int, int]](), set(pairs)
        while more:
            counts |= more
            sector = replace(self._shape.sector, counts=tuple(sorted(counts)), labels=(), irrep=0)
            leaving = leaving_terms(self._hamiltonian, sector)
            more = set(reached_outside(leaving, sector, 0).counts if len(leaving) else ())
        return tuple(sorted(counts))


def _sector_with(sides: Sector, counts: Counts, parities: list[int], like: int) -> Sector:
    """Make the sector of these counts, in which the parities are those of a basis state."""
    qubits = (sides.row_axes | sides.column_axes).bit_count()
    labels = labels_of(parities, qubits) if parities else ()
    return replace(sides, counts=counts, labels=labels, irrep=restrict(like, parities))


def _member(sector: Sector, qubits: int) -> int | None:
    """Find a basis state of the sector on so many qubits, if there is one."""
    found = {(0, 0, 0): 0}
    for qubit in units((1 << qubits) - 1):
        is_row, label = bool(qubit & sector.row_axes), sector.label_of(qubit)
        for (rows, columns, irrep), state in [*found.items()]:
            found.setdefault((rows + is_row, columns + (not is_row), irrep ^ label), state | qubit)
    wanted = ((*pair, sector.irrep) for pair in sector.counts)
    return next((found[each] for each in wanted if each in found), None)
