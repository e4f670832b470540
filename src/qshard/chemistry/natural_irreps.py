"""Chooses the irreps of an active space that is too large for a classical CASSCF.

The natural occupations of MP2 propose which orbitals should change places, and a selected CI of the
wanted states must confirm that this lowers their energy once the orbitals have relaxed. See
journal/orbital-saddles.md.
"""

from collections.abc import Callable
from functools import partial
from itertools import product
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from msgspec.structs import replace

from qshard.arrays import Floats, Ints
from qshard.chemistry.molecule import Molecule
from qshard.chemistry.occupation import reference_occupation
from qshard.chemistry.point_groups import PointGroup, Target
from qshard.chemistry.pyscf_integrals import without_noise
from qshard.chemistry.states.guesses import Guess, lowest_guesses

_LEAST_GAIN = 1e-3
"""Hartree. The selected CI cannot tell a smaller one."""
_MOST_EXCHANGES, _MOST_TRIALS = 4, 8
_RIVAL = 0.02
"""An orbital is tried in place of another if it has this share of its correlation."""
_MOST_RELAXATIONS, _SETTLED = 8, 2e-4

Relaxer: TypeAlias = Callable[[Floats, Floats, Floats], tuple[Floats, float]]
"""Takes a rotation of all orbitals and the two density matrices. Returns the rotation that suits
those best, and the energy gained."""


class Rearrangement(NamedTuple):
    """How a run's first orbitals follow from all of its source's."""

    order: list[int]
    rotation: Floats | None = None
    """Turns them before they are ordered. It keeps their irreps, and the reference determinant."""
    is_saddle: bool = False
    """Whether a classical CASSCF has found that they still relax to a saddle."""


def natural_order(
    pyscf: Any,
    field: Any,
    molecule: Molecule,
    shares: Floats,
    irreps: Ints,
    filled: Ints,
    relaxer_in: Callable[[list[int]], Relaxer],
) -> Rearrangement:
    """Order all orbitals so that the active ones have the irreps of the most correlated.

    `field` has the Hamiltonian over those orbitals, and `filled` is the reference at [spin, p].
    The energy is that of the lowest states, each with its share.
    """
    count, mean = len(shares), partial(np.average, axis=0, weights=shares)
    cas = pyscf.mcscf.CASCI(field, molecule.orbitals, molecule.electrons)
    places, active = np.arange(len(irreps)), cas.ncore + np.arange(cas.ncas)

    def states_in(orbitals: Floats, order: Ints) -> list[Guess]:
        return _lowest_states(pyscf, cas, molecule, count, orbitals[:, order], irreps[order])

    density = _mp2_density(pyscf, field, filled)
    if count > 1:  # The higher states need orbitals that hardly correlate the lowest.
        states = states_in(np.eye(len(places)), places)
        own = [_densities(pyscf, each, molecule)[0].diagonal() for each in states]
        density[active, active] += mean(own) - own[0]
    filling, is_active = filled.sum(axis=0), np.isin(places, active)
    natural, weights = _natural_orbitals(density, irreps, filling, is_active)

    def energy(order: Ints, start: Floats = natural) -> float:
        """Solve for the states and relax their orbitals in turns."""
        relax, back = relaxer_in(order.tolist()), np.argsort(order)
        rotation = start[np.ix_(order, order)]
        for _ in range(_MOST_RELAXATIONS):
            if len(states := states_in(rotation[np.ix_(back, back)], order)) < count:
                return np.inf
            ones, twos = zip(*(_densities(pyscf, each, molecule) for each in states), strict=True)
            rotation, gain = relax(rotation, mean(ones), mean(twos))
            if gain < _SETTLED:
                break
        return float(mean([each.estimate for each in states])) - gain

    order, lowest, path = places, None, [places]
    for _ in range(_MOST_EXCHANGES):
        if not (
            trials := [
                order[x] for x in _exchanges(weights[order], irreps[order], filling, is_active)
            ]
        ):
            break
        lowest = energy(order) if lowest is None else lowest
        gains = np.round([lowest - energy(trial) for trial in trials], 6)
        if not gains.max() > _LEAST_GAIN:
            break
        order, lowest = trials[gains.argmax()], lowest - gains.max()
        path.append(order)
    if lowest is None:
        return Rearrangement(order.tolist())
    # The given orbitals may relax to another minimum than the natural ones, a lower or a higher.
    ends = [(energy(each, np.eye(len(places))), Rearrangement(each.tolist())) for each in path]
    ends.append((lowest, Rearrangement(order.tolist(), natural)))
    enough = min(end for end, _ in ends) + _LEAST_GAIN
    return next(choice for end, choice in ends if end <= enough)


def _mp2_density(pyscf: Any, field: Any, filled: Ints) -> Floats:
    """Compute MP2's density matrix for any determinant, from its semicanonical orbitals."""
    unrestricted = pyscf.scf.uhf.UHF(field.mol)
    unrestricted.set(get_hcore=field.get_hcore, get_ovlp=field.get_ovlp, _eri=field._eri)
    order = np.argsort(-filled, kind="stable")
    occupations = np.take_along_axis(filled, order, axis=1).astype(float)
    orbitals = np.eye(filled.shape[1])[order].mT
    levels, orbitals = unrestricted.canonicalize(orbitals, occupations)
    unrestricted.set(mo_energy=levels, mo_coeff=orbitals, mo_occ=occupations, converged=True)
    with np.errstate(all="ignore"):  # An excited determinant may have levels that cancel.
        density = np.sum(pyscf.mp.UMP2(unrestricted).run().make_rdm1(ao_repr=True), axis=0)
    return np.asarray(np.nan_to_num(density))


def _natural_orbitals(
    density: Floats, irreps: Ints, filling: Ints, is_active: Any
) -> tuple[Floats, Floats]:
    """Turn the orbitals of each irrep and filling so that the active ones are most correlated.

    So are those near the Fermi level, from which a run sets out. Also return how far each one's
    occupation is from its filling.
    """
    natural, weights = np.eye(len(irreps)), np.zeros(len(irreps))
    change = density - np.diag(filling)
    for electrons, sign in (0, 1), (2, -1):
        for irrep in np.unique(irreps[filling == electrons]):
            own = np.flatnonzero((irreps == irrep) & (filling == electrons))[::-sign]
            own = own[np.argsort(is_active[own], kind="stable")]
            block = np.ix_(own, own)
            weights[own], natural[block] = np.linalg.eigh(sign * change[block])
    return natural, abs(weights).round(7).clip(1e-7)


def _exchanges(weights: Floats, irreps: Ints, filling: Ints, is_active: Any) -> list[Ints]:
    """List the likeliest exchanges of an irrep's least correlated active orbital for another's."""
    places, pairs = np.arange(len(irreps)), list[tuple[int, int]]()
    rising = np.argsort(weights, kind="stable")
    for electrons in 0, 2:
        alike = rising[filling[rising] == electrons]
        leaving = {irreps[p]: p for p in alike[::-1] if is_active[p]}
        entering = {irreps[q]: q for q in alike if not is_active[q]}
        pairs += product(leaving.values(), entering.values())
    pairs = [
        (p, q) for p, q in pairs if irreps[p] != irreps[q] and weights[q] > _RIVAL * weights[p]
    ]
    pairs.sort(key=lambda pair: round(weights[pair[0]] / weights[pair[1]], 3))
    return [np.select([places == p, places == q], [q, p], places) for p, q in pairs[:_MOST_TRIALS]]


def _lowest_states(
    pyscf: Any, cas: Any, molecule: Molecule, count: int, orbitals: Floats, irreps: Ints
) -> list[Guess]:
    """Estimate the wanted states in these orbitals. An irrep that is wanted is the reference's."""
    one_body, constant = cas.get_h1eff(orbitals)
    two_body = pyscf.ao2mo.restore(1, cas.get_h2eff(orbitals), cas.ncas)
    terms = without_noise(constant, one_body[None], two_body[None], molecule.electrons)
    group, occupied = (
        PointGroup.of("D2h", irreps[cas.ncore :][: cas.ncas]),
        reference_occupation(molecule),
    )
    irrep = None if molecule.target.irrep is None else group.irrep_of(*occupied)
    target = Target(molecule.target.multiplicity, irrep)
    trial = replace(terms, point_group=group, occupied=occupied, target=target)
    return lowest_guesses(trial, count, "blocked")[:count]


def _densities(pyscf: Any, state: Guess, molecule: Molecule) -> tuple[Floats, Floats]:
    """Compute a guess's density matrices, summed over spin."""
    solver, size = pyscf.fci.selected_ci, molecule.orbitals
    (beta, columns), (alpha, rows) = (
        np.unique(strings, return_inverse=True) for strings in np.divmod(state.states, 1 << size)
    )
    vector = np.zeros((len(alpha), len(beta))).view(solver.SCIvector)
    vector[rows, columns], vector._strs = state.amplitudes, (alpha, beta)
    given = vector, size, molecule.electrons
    return solver.make_rdm1(*given), solver.make_rdm2(*given)
