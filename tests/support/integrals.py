"""Random one- and two-electron operators, and plans that apply them to a given sector."""

from itertools import combinations, product

import numpy as np

from qshard.arithmetic.plan import ARITHMETIC_VERSION, Phase, Plan
from qshard.arithmetic.terms import terms_of
from qshard.chemistry.mapping import from_ladder_terms
from qshard.compiler.sector.molecular.planner import plan_molecular
from qshard.state.layout import Shape, mask_of
from qshard.state.sector import Sector


def random_operator(rng, spins, *, real=True, charges=None, modulus=1):
    """With no symmetry but Hermiticity and the count of each spin.

    If the qubits have `charges`, their sum is conserved up to multiples of `modulus`.
    """
    ups, downs = spins
    singles = [[(qubit,) for qubit in side] for side in spins]
    doubles = [list(combinations(side, 2)) for side in spins] + [list(product(ups, downs))]
    return _hermitian(rng, singles + doubles, real, charges, modulus)


def spin_orbit_operator(rng, spins, mixed_electrons, *, real=True):
    """Its terms that move one electron, or those that move up to two, keep only the total count."""
    every = sorted(spins[0] + spins[1])
    mixing = [list(combinations(every, count + 1)) for count in range(mixed_electrons)]
    return random_operator(rng, spins, real=real) + _hermitian(rng, mixing, real)


def _hermitian(rng, groups, real, charges=None, modulus=1):
    """Terms that move electrons from each set of modes to each other set of its group."""
    terms = []
    for modes in groups:
        for after, before in product(modes, repeat=2):
            change = 0 if charges is None else charges[[*after]].sum() - charges[[*before]].sum()
            if after <= before and change % modulus == 0:
                value = complex(rng.normal(), 0 if real else rng.normal()) / 10
                factors = [(mode, 1) for mode in after] + [(mode, 0) for mode in before[::-1]]
                adjoint = [(mode, 1 - action) for mode, action in factors[::-1]]
                terms += [(value, factors), (value.conjugate(), adjoint)]
    return from_ladder_terms(terms)


def sector_shape(spins, counts, *, real=True, global_bits=(0, 0), labels=(), irrep=0):
    """The first spin makes the rows."""
    sector = Sector(mask_of(spins[0]), mask_of(spins[1]), tuple(counts), tuple(labels), irrep)
    return Shape(sum(map(len, spins)), real, sum(global_bits), sector, global_bits[0])


def molecular_plan(operator, shape, vectors=2):
    """It has no gates, and the molecular passes must take the whole operator."""
    found = plan_molecular(terms_of(operator, shape), shape, 0, vectors=vectors)
    assert not len(found.rest)
    phases = {"forward": Phase("gates"), "hamiltonian": Phase("operator", found.passes, vectors)}
    return Plan(ARITHMETIC_VERSION, shape, shape.qubits, 0, (), 0.0, 0, None, phases)


def expected_lam(operator, psi, stored):
    """Without the constant, and from only the `stored` basis states."""
    states = np.flatnonzero(stored)
    lam = np.zeros(len(psi), complex)
    factors = operator.coefficients * 1j ** np.bitwise_count(operator.x & operator.z)
    for x in np.unique(operator.x):
        own = operator.x == x
        signs = 1.0 - 2 * (np.bitwise_count(states[:, None] & operator.z[own]) & 1)
        lam[states ^ x] += (signs * factors[own]).sum(axis=1) * psi[states]
    return lam * stored
