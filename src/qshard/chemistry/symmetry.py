"""A molecule's Abelian symmetry, found from which of its integrals vanish."""

from functools import reduce
from itertools import combinations_with_replacement

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from qshard.arrays import Floats, Ints
from qshard.chemistry.axial import axial_momentum, wanted_momentum
from qshard.chemistry.molecule import Molecule, Occupation
from qshard.chemistry.occupation import reference_occupation
from qshard.chemistry.point_groups import PointGroup, momentum_of
from qshard.model.symmetry import NEGLIGIBLE, kept_labels, label_of, labels_of
from qshard.numerics.gf2 import echelon_form, null_space, units

_LARGEST_FORBIDDEN = 1e-5
_MOST_PARITIES = 3
"""As in D2h, the largest Abelian point group."""


def symmetry_labels(molecule: Molecule) -> Ints:
    """An irreducible representation for each spin orbital, all alpha ones first.

    Symmetry allows an excitation if the labels of its spin orbitals XOR to zero. Each integral
    flips the occupation of a set of spin orbitals, and the allowed flips are the span of those
    sets over GF(2). Tiny integrals that the molecule's point group forbids are left out of it: they
    are noise, such as that of a rounded geometry.

    In restricted orbitals the flips of S^2 count too. Without exchange, as between distant atoms,
    H also keeps the spin of each fragment, but a state of definite total spin does not. So do
    those of Lz^2 if the target has an Lz, since distant atoms also keep their own reflections.
    """
    if molecule.relaxing_irreps:
        return np.tile(molecule.relaxing_irreps, 2)
    count = molecule.orbitals
    modes = 1 << np.arange(2 * count, dtype=np.int64)
    one, two = molecule.spinors or (molecule.one_body, molecule.two_body)
    hops = [bits[:, None] ^ bits for bits in modes.reshape(1 if molecule.spinors else 2, -1)]
    # Exchanging p and q gives the same flip, so only the largest of those integrals is kept.
    p, q = np.triu_indices(len(hops[0]))
    largest = np.abs(two)
    for _ in range(2):
        largest = np.moveaxis(np.maximum(largest[..., p, q], largest[..., q, p]), -1, two.ndim - 4)
    pairs = combinations_with_replacement([hop[p, q] for hop in hops], 2)
    flips = np.concatenate([*hops, *(np.bitwise_xor.outer(*pair) for pair in pairs)], None)
    sizes = np.concatenate([np.abs(one), largest], None) * (flips != 0)
    flips = np.unique(flips[sizes > NEGLIGIBLE * sizes.max()])
    if molecule.restricted:
        flips = np.union1d(flips, hops[0] ^ hops[1])
    group = molecule.point_group
    if molecule.target.irrep is not None or (group and _fits(molecule, group)):
        flips = flips[label_of(flips, _irreps(molecule)) == 0]
    labels = kept_labels(flips, 2 * count)
    if len(turns := _splitting_turns(molecule, labels)):
        return kept_labels(np.union1d(flips, turns), 2 * count)
    return labels


def _splitting_turns(molecule: Molecule, labels: Ints) -> Ints:
    """List the flips of the target's Lz^2 that lead from one of these symmetries to another."""

    def leaving(pairs: list[tuple[int, int]]) -> Ints:
        hops = np.array([1 << p | 1 << q for p, q in pairs], np.int64)
        flips = hops[:1] ^ hops
        return np.asarray(flips[label_of(flips, labels) != 0])

    if not (molecule.point_group and wanted_momentum(molecule) is not None):
        return leaving([])
    irreps = molecule.point_group.orbitals
    pairs = combinations_with_replacement(range(len(irreps)), 2)
    partners = [(p, q) for p, q in pairs if momentum_of(irreps[p]) and irreps[p] ^ irreps[q] == 1]
    axial = axial_momentum(molecule) if len(leaving(partners)) else None  # That takes longer.
    return leaving([(p, q) for p, q, _ in axial.elements] if axial else [])


def irreps_in(one_body: Floats, by_pairs: Floats, noise: float) -> tuple[int, ...]:
    """Label any number of real orbitals, so that the labels of each integral XOR to zero.

    `by_pairs` is (pq|rs) over the pairs p >= q. Integrals up to `noise` count as zero.
    """
    count, (p, q) = len(one_body), np.tril_indices(len(one_body))
    hops = np.array([1 << k for k in range(count)], object)
    hops = hops[p] ^ hops[q]
    flips = {*hops[abs(one_body[p, q]) > noise]}
    unseen = np.ones(len(hops), bool)
    for first in range(len(hops)):  # Pairs that a chain of integrals joins are of one irrep.
        waiting, unseen[first] = [first] * int(unseen[first]), False
        while waiting:
            joined = np.flatnonzero(unseen & (abs(by_pairs[waiting.pop()]) > noise))
            flips.update(hops[joined] ^ hops[first])
            waiting, unseen[joined] = waiting + joined.tolist(), False
    parities = null_space(units((1 << count) - 2), sorted(flips))
    return labels_of(echelon_form(parities[:_MOST_PARITIES]), count)


def with_point_group(molecule: Molecule, group: PointGroup) -> Molecule:
    """The molecule stays as it is if its integrals do not have that symmetry."""
    return replace(molecule, point_group=group) if _fits(molecule, group) else molecule


def _fits(molecule: Molecule, group: PointGroup) -> bool:
    limit = _LARGEST_FORBIDDEN * molecule.energy_unit
    return not molecule.spinors and asymmetry(molecule, group) < limit


def asymmetry(molecule: Molecule, group: PointGroup) -> float:
    """The largest integral that the group forbids."""
    irreps = np.array(group.abelian.orbitals)
    pairs = irreps[:, None] ^ irreps
    forbidden = (
        molecule.one_body[:, pairs != 0],
        molecule.two_body[:, pairs[..., None, None] != pairs],
    )
    return float(abs(np.concatenate(forbidden, None)).max(initial=0))


def determinant_of(occupation: Occupation, orbitals: int) -> int:
    """As a bit mask, with all alpha orbitals first."""
    return sum(1 << (spin * orbitals + k) for spin in (0, 1) for k in occupation[spin])


def is_of_target(molecule: Molecule, *parts: Ints) -> NDArray[np.bool_]:
    """Whether each determinant has the Abelian symmetry that the molecule's target asks for.

    The determinants may be given as `parts` that broadcast, such as alpha and beta strings.
    """
    fits = np.ones(np.broadcast(*parts).shape, bool)
    for labels, wanted in target_labels(molecule):
        fits &= reduce(np.bitwise_xor, (label_of(part, labels) for part in parts)) == wanted
    return fits


def target_labels(molecule: Molecule) -> list[tuple[Ints, int]]:
    """List the target's Abelian conditions: labels of the spin orbitals, and their wanted XOR."""
    target, conditions = molecule.target, []
    if target.irrep is not None:
        conditions.append((_irreps(molecule), target.irrep % 10))
    if target.keeps_reference and molecule.occupied:
        reference = determinant_of(molecule.occupied, molecule.orbitals)
        in_group = target.in_point_group and molecule.point_group
        labels = _irreps(molecule) if in_group else symmetry_labels(molecule)
        conditions.append((labels, int(label_of(np.array([reference]), labels)[0])))
    return conditions


def reference_irrep(molecule: Molecule) -> int:
    """Of the reference determinant, in the Abelian subgroup of the molecule's point group."""
    assert molecule.point_group
    return molecule.point_group.irrep_of(*reference_occupation(molecule))


def _irreps(molecule: Molecule) -> Ints:
    assert molecule.point_group
    return np.tile(molecule.point_group.abelian.orbitals, 2)
