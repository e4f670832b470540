"""Chooses the storage of eigenvectors, and how many vectors a search keeps."""

import logging
import math
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from qshard.arithmetic.operations import LoweredCircuit, Rotation
from qshard.arithmetic.terms import is_real, terms_of
from qshard.compiler.lowering.lower import lower
from qshard.compiler.removal import rules_for
from qshard.compiler.sector.detection import find_sector
from qshard.compiler.sector.leaving import leaving_terms
from qshard.compiler.sector.subgroups import padded_size
from qshard.compiler.storage import measured_flips, spin_up_of, with_group
from qshard.errors import InputError
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.model.search import CONJUGATE_VECTORS, LANCZOS_VECTORS, EigenSearch, Space
from qshard.model.symmetry import kept_labels, label_of
from qshard.numerics.gf2 import null_space, units
from qshard.state.layout import MIN_SHARD_QUBITS, Shape, mask_of
from qshard.state.sector import Sector, Storage

log = logging.getLogger("qshard.api")

_FEWEST_PAIRS, _USUAL_PAIRS = 3, 12
"""Of Davidson's basis vectors and their images."""
_MOST_PAIRS, _TINY_BYTES = 24, 1 << 20
"""Vectors of up to this size get so many. A restart then keeps more of a crowd of states."""
_SPARE_BYTES = 1 << 30
"""A search takes more vectors than it must as long as all of them fit into this."""
_MOST_OF_MEMORY = 0.5
"""Beyond that, a molecule's state gets four if they take no more than this of the machines."""


class Span(NamedTuple):
    """The basis states in which a search looks."""

    qubits: int
    reference: int
    conserved: tuple[int, ...]
    """In each of these masks they have as many ones as the reference."""
    flips: tuple[int, ...]
    """They differ from it by sums of these."""

    @property
    def size(self) -> int:
        """The number of basis states that the counts allow."""
        ways = (
            math.comb(mask.bit_count(), (mask & self.reference).bit_count())
            for mask in self.conserved
        )
        return math.prod(ways) << (self.qubits - sum(self.conserved).bit_count())


def within_counts(qubits: int, reference: int, conserved: Sequence[int]) -> Span:
    flips = null_space(units((1 << qubits) - 1), conserved)
    return Span(qubits, reference, tuple(conserved), tuple(flips))


def span_of(problem: Problem) -> Span:
    """Return the span in which a stored search looks."""
    assert problem.space and problem.search
    reference, flips = problem.space.reference, problem.space.flips
    return Span(problem.circuit.qubits, reference, problem.search.conserved, flips)


def leaving_weight(operator: PauliSum, span: Span) -> float:
    """Add up the sizes of the terms whose flips lead out of a span."""
    is_leaving = label_of(operator.x, kept_labels(span.flips, span.qubits)) != 0
    return math.fsum(abs(operator.coefficients[is_leaving]))


def unseen_weight(problem: Problem) -> float:
    """Bound the part of a search's residuals that its ranks cannot see. It is 0 if negligible."""
    assert problem.search and problem.hamiltonian
    weight = leaving_weight(problem.hamiltonian, span_of(problem))
    return weight if weight > problem.search.resolution else 0.0


def with_whole_residuals(problem: Problem) -> Problem:
    """Let a search's last step measure the residuals with the terms that lead out of its span."""
    assert problem.search
    if not unseen_weight(problem):
        return problem
    return replace(problem, search=replace(problem.search, measures_leaving=True))


def require_conserved(operator: PauliSum, span: Span) -> None:
    """Refuse an operator that changes the number of electrons of either spin."""
    if not _keeps_counts(operator, span):
        raise InputError(
            "this operator does not keep the number of electrons of each spin. Leave out "
            "--electrons to search all states, or give the other --spin-order"
        )


def span_of_image(operator: PauliSum, span: Span) -> Span | None:
    """Widen a span to the counts that an operator keeps. None if it keeps them all."""
    if _keeps_counts(operator, span):
        return None
    total = within_counts(span.qubits, span.reference, [sum(span.conserved)])
    return total if _keeps_counts(operator, total) else within_counts(*span[:2], [])


def _keeps_counts(operator: PauliSum, span: Span) -> bool:
    sector = _sector_of(span, operator.x)
    shape = Shape(max(span.qubits, MIN_SHARD_QUBITS), is_real(operator), 0, sector)
    return not (sector and len(leaving_terms(terms_of(operator, shape), sector)))


def vector_count(
    space: Space,
    qubits: int,
    search: EigenSearch,
    given: int | None,
    memory_bytes: Callable[[], float],
) -> int:
    """Choose how many vectors a search keeps on machines of this total size, or check a choice.

    journal/exact-methods.md has the reasons.
    """
    planes = 1 if space.real else 2
    fewest, size = planes * search.count + 2 * _FEWEST_PAIRS, _vector_bytes(space, qubits)
    spare = _SPARE_BYTES // size - fewest
    if given is None and search.count == 1 and spare < 0:
        fits = CONJUGATE_VECTORS * size <= _MOST_OF_MEMORY * memory_bytes()
        return CONJUGATE_VECTORS if fits and search.level is not None else LANCZOS_VECTORS
    pairs = _MOST_PAIRS if size <= _TINY_BYTES else _USUAL_PAIRS
    vectors = given or fewest + min(max(spare, 0), 2 * (pairs - _FEWEST_PAIRS))
    if search.count == 1 and vectors in (LANCZOS_VECTORS, CONJUGATE_VECTORS):
        return vectors
    if vectors < fewest:
        raise InputError(
            f"--vectors is {vectors}, but Davidson's method needs at least {fewest} here. "
            f"One state can also be found in {LANCZOS_VECTORS} or {CONJUGATE_VECTORS}"
        )
    return vectors - (vectors - fewest) % 2


def space_holding(problem: Problem, span: Span, storage: Storage) -> Space:
    """Choose the storage of one vector that holds both the span and the circuit's state."""
    circuit = lower(problem.circuit, rules_for(problem))
    real = circuit.real and all(map(is_real, problem.operators))
    space = Space(real=real, vectors=1, reference=span.reference, flips=span.flips)
    flips, relaxes = measured_flips(problem), bool(problem.relaxation)
    sector = None if storage == "full" else _sector_of(span, flips, spin_up_of(problem), relaxes)
    if sector and not _conserves(circuit, span):
        log.info(
            "The circuit does not keep the same numbers of particles, so the full vector is stored."
        )
        sector = None
    if relaxes and not sector:
        raise InputError(
            "orbitals can be optimised only in a sector. Use --storage auto, and no warm start "
            "whose circuit changes the electrons of a spin"
        )
    if sector:
        moves = (
            Rotation(flip, 0, (), 0) for flip in (*span.flips, span.reference ^ circuit.initial)
        )
        circuit = replace(circuit, operations=(*circuit.operations, *moves))
        space = in_sector(space, with_group(sector, problem, circuit, storage))
    if not space.suits(storage):
        raise InputError(f"these eigenstates cannot use {storage} storage. Use --storage auto")
    return space


def space_for_reading(problem: Problem, stored: Problem) -> Space | None:
    """Choose the storage of one vector in which a problem measures the state of a `stored` one.

    That is the state's own, unless density matrices need other rows.
    """
    space, rows = stored.space, spin_up_of(problem)
    if not space:
        return None
    if rows and space.counts and space.row_axes & ((1 << stored.circuit.qubits) - 1) != rows:
        space = replace(space_holding(problem, span_of(stored), "auto"), real=space.real)
    return replace(space, vectors=1)


def in_sector(space: Space, sector: Sector) -> Space:
    """Return the space with this storage."""
    space = replace(space, row_axes=sector.row_axes, counts=sector.counts)
    return replace(space, labels=sector.labels, irrep=sector.irrep)


def _sector_of(
    span: Span, flips: np.ndarray, rows: int | None = None, is_square: bool = False
) -> Sector | None:
    """Find the sector of the span's counts. Of two, the first is that of the `rows` by default.

    If it `is_square`, the rows get half of any idle qubits.
    """
    circuit = LoweredCircuit(span.qubits, span.reference, (), (), True, (), span.conserved)
    rows = rows or (span.conserved[0] if len(span.conserved) == 2 else None)
    if rows and is_square:
        rows |= mask_of(range(span.qubits, MIN_SHARD_QUBITS, 2))
    return find_sector(circuit, max(span.qubits, MIN_SHARD_QUBITS), flips, rows)


def _conserves(circuit: LoweredCircuit, span: Span) -> bool:
    return all(
        sum(own for own in circuit.conserved if own & mask) == mask
        and (circuit.initial & mask).bit_count() == (span.reference & mask).bit_count()
        for mask in span.conserved
    )


def _vector_bytes(space: Space, qubits: int) -> int:
    return (8 if space.real else 16) * stored_amplitudes(space, qubits)


def stored_amplitudes(space: Space, qubits: int) -> int:
    """Count those of one vector, with its padding."""
    if not space.counts:
        return 1 << qubits
    columns = ((1 << max(qubits, MIN_SHARD_QUBITS)) - 1) & ~space.row_axes
    return padded_size(Sector(space.row_axes, columns, space.counts, space.labels, space.irrep))
