"""Finds the shells that a geometry would have, if its positions had more than two decimals.

Such rounding splits a shell by up to 20 mHa, so energies cannot tell it from its neighbours. But
the operations of the lost point group still turn its orbitals into each other.
"""

from collections.abc import Iterator
from itertools import product
from typing import Any

import numpy as np

from qshard.arrays import Floats, Ints

_ROUNDING = 0.018
"""In ångström. Two decimals move an atom and its image apart by less."""
_LEAST_COUPLING, _WIDEST_SHELL = 0.3, 0.05


def unsplit_levels(system: Any, levels: Floats, fillings: Floats, orbitals: Floats) -> Floats:
    """Give the orbitals of each such shell one energy. Each array's first axis is the spin."""
    from scipy.sparse.csgraph import connected_components  # It comes with PySCF.

    places = system.atom_coords(unit="angstrom")
    if system.natm < 3 or system.cart or abs(places - places.round(2)).max() > 1e-7:
        return levels
    kinds = np.unique(
        [repr(system._basis.get(name)) for name, _ in system._atom], return_inverse=True
    )[1]
    operations = [*_near_symmetries(places - places.mean(axis=0), kinds)]
    if all((images[images] == np.arange(system.natm)).all() for _, images in operations):
        return levels  # The group is Abelian.
    overlap, found = system.intor("int1e_ovlp"), levels.copy()
    moves = [overlap @ _on_functions(system, *each) for each in operations]
    for own, filling, columns in zip(found, fillings, orbitals, strict=True):
        couplings = np.max([abs(columns.conj().T @ move @ columns) for move in moves], axis=0)
        is_near = (abs(own - own[:, None]) < _WIDEST_SHELL) & (filling == filling[:, None])
        shells = connected_components((couplings > _LEAST_COUPLING) & is_near, directed=False)[1]
        own[:] = (np.bincount(shells, own) / np.bincount(shells))[shells]
    return found


def _near_symmetries(places: Floats, kinds: Ints) -> Iterator[tuple[Floats, Ints]]:
    """Yield the matrices that take the atoms nearly to others of their kind, and those others."""
    from scipy.linalg import orthogonal_procrustes

    lengths = np.linalg.norm(places, axis=1)
    areas = np.linalg.norm(np.cross(places[first := int(lengths.argmax())], places), axis=1)
    if areas[second := int(areas.argmax())] < 10 * _ROUNDING * lengths[first]:
        return  # The molecule is linear.
    alike = [
        np.flatnonzero((kinds == kinds[k]) & (abs(lengths - lengths[k]) < 2 * _ROUNDING))
        for k in (first, second)
    ]

    def frame(one: int, other: int, hand: int) -> Floats:
        return np.array([places[one], places[other], hand * np.cross(places[one], places[other])])

    for one, other, hand in product(alike[0].tolist(), alike[1].tolist(), (1, -1)):
        turn = orthogonal_procrustes(frame(first, second, 1), frame(one, other, hand))[0]
        gaps = np.linalg.norm((places @ turn)[:, None] - places, axis=2)
        images = np.where(kinds == kinds[:, None], gaps, np.inf).argmin(axis=1)
        if len({*images.tolist()}) == len(images):
            normals = frame(first, second, 1)[2:], frame(one, other, hand)[2:]  # For flat ones.
            given, wanted = (
                np.vstack([places, normals[0] / 100]),
                [*places[images], *normals[1] / 100],
            )
            turn = orthogonal_procrustes(given, np.array(wanted))[0]
            if np.linalg.norm(places @ turn - places[images], axis=1).max() < _ROUNDING:
                yield turn, images


def _on_functions(system: Any, turn: Floats, images: Ints) -> Floats:
    """Write an operation as a matrix whose columns are the images of the basis functions."""
    hand, ends = np.sign(np.linalg.det(turn)), system.aoslice_by_atom()[:, 2:]
    momenta = np.repeat(system._bas[:, 1], np.diff(system.ao_loc_nr()))
    turned = system.ao_rotation_matrix(hand * turn) * hand**momenta
    moved = np.empty_like(turned)
    moved[np.concatenate([np.arange(*ends[image]) for image in images])] = turned
    return np.asarray(moved)
