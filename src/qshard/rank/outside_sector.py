"""The part of H psi that a sector does not store. It adds to the variance and to nothing else."""

from dataclasses import replace
from functools import partial

import numpy as np

from qshard.arithmetic.terms import Terms
from qshard.arrays import Floats, Ints
from qshard.compiler.sector.leaving import reached_outside
from qshard.compiler.sector.paulis import can_stay
from qshard.compiler.sector.squares import narrow_and_wide, staying_products
from qshard.kernels.state.sums import add_each_square, clear
from qshard.numerics.exact import carry, zero_sums
from qshard.rank.state import LocalState
from qshard.state.sector import Sector
from qshard.state.strings import labels_of
from qshard.sweeps.binding import Binding
from qshard.sweeps.sector.paulis import SectorPauliSweep


class Images:
    """Exact sums over the vectors that are squared, by which they are checked as lam is."""

    def __init__(self) -> None:
        self.sums = zero_sums(3)
        """Of what the kernels added to them, of their entries afterwards, and of their squares."""
        self.added = self.sums[0]

    def square(self, state: LocalState, image: Floats) -> Ints:
        square = exact_square(state, image)
        self.sums[1:] += state.moments(image)
        carry(self.sums)
        return square


def square_outside(state: LocalState, terms: Terms, images: Images, factor: float = 1.0) -> Ints:
    """This rank's share of that part's squared length, as an exact sum. It clears lam.

    The `terms` of H that leave the sector are multiplied by `factor`.
    Terms of different labels lead to different irreps. Within a label, the narrow terms N are
    applied to psi. What the wide terms W add is the mean of (N + W)^2 - N^2, less what that counts
    inside the sector.
    """
    plan, square = state.program.plan, zero_sums()
    sector = plan.shape.sector
    assert sector
    terms = Terms(terms.x, terms.z, factor * terms.coefficients)
    binding = Binding(state.layout, plan.shape, state.ownership, is_adjoint=False)
    square_on = partial(_square_on, state, images, binding)
    labels = labels_of(terms.x, sector.labels)
    for label in np.unique(labels).tolist():
        own = terms[labels == label]
        narrow, wide = narrow_and_wide(own, sector, label)
        square += square_on(narrow, reached_outside(narrow, sector, label))
        if len(wide):
            work = replace(state.work, lam=None, energy_sum=square, lam_sum=zero_sums())
            for products in staying_products(wide, narrow, sector):
                SectorPauliSweep([products], binding).run(work)
                carry(square)
        if len(wide) and can_stay(wide.x, sector).any():
            square += square_on(narrow[can_stay(narrow.x, sector)], sector)
            square -= square_on(own[can_stay(own.x, sector)], sector)
    assert state.work.lam is not None
    state.scan(clear, state.work.lam)
    return square


def exact_square(state: LocalState, values: Floats) -> Ints:
    """The sum of their squares, with the same bits however they are split among ranks."""
    totals = zero_sums(state.team.size)
    state.scan(add_each_square, values, totals)
    square: Ints = totals.sum(axis=0)
    return square


def _square_on(
    state: LocalState, images: Images, binding: Binding, terms: Terms, targets: Sector
) -> Ints:
    """Of the terms times psi, on those states."""
    square, work = zero_sums(), replace(state.work, lam_sum=images.added)
    if len(terms) and targets.size:
        for image in SectorPauliSweep([terms], binding).images(work, targets):
            square += images.square(state, image)
            carry(square)
    return square
