"""Electron number and spin, as observables and as penalties."""

import math
from functools import lru_cache
from itertools import combinations, product

from qshard.chemistry.axial import AxialMomentum
from qshard.chemistry.mapping import from_ladder_terms
from qshard.chemistry.molecule import Molecule, SpinOrder, qubit_map
from qshard.errors import InputError
from qshard.model.pauli import PauliSum

_PURE_SPIN = 1e-3


def total_spin(spin_squared: float) -> float:
    """Solve S(S + 1) for S, and round it to a half if it is that near one."""
    spin = math.sqrt(spin_squared + 0.25) - 0.5
    return round(2 * spin) / 2 if abs(spin - round(2 * spin) / 2) < _PURE_SPIN else spin


def number_operator(orbitals: int, spin_order: SpinOrder = "interleaved") -> PauliSum:
    """The number of electrons in so many spatial orbitals."""
    return _counter(orbitals, spin_order, (1.0, 1.0))


def sz_operator(orbitals: int, spin_order: SpinOrder = "interleaved") -> PauliSum:
    """Half the number of alpha electrons, less half that of beta ones."""
    return _counter(orbitals, spin_order, (0.5, -0.5))


def spin_squared_operator(orbitals: int, spin_order: SpinOrder = "interleaved") -> PauliSum:
    """S^2, provided that both spins have the same orbitals."""
    sz = sz_operator(orbitals, spin_order)
    return _there_and_back(orbitals, spin_order, towards=0) + sz.squared() + sz


def penalty_operator(
    molecule: Molecule,
    spin_order: SpinOrder = "interleaved",
    *,
    number: float = 0.0,
    sz: float = 0.0,
    spin_squared: float = 0.0,
) -> PauliSum:
    """An operator that raises the energy of states with the wrong electron number or spin.

    To add to the Hamiltonian. It is never negative, and zero on the wanted states.

    The weights multiply (N - electrons)^2, (Sz - m)^2 and S^2 - |m|(|m| + 1), with m the
    molecule's Sz. The last is written S-S+ or S+S-, which equals it wherever Sz = m.
    """
    if not all(weight >= 0 for weight in (number, sz, spin_squared)):
        raise InputError("the weight of a penalty is a number that is not negative")
    if molecule.spinors and (sz or spin_squared):
        raise InputError("this Hamiltonian mixes the spins, so only the number can have a penalty")
    if spin_squared and not molecule.restricted:
        raise InputError("S^2 needs the same orbitals for both spins, but these are unrestricted")
    count, (alpha, beta) = molecule.orbitals, molecule.electrons
    penalty = PauliSum.from_terms([])
    if number:
        penalty += number * (number_operator(count, spin_order) - (alpha + beta)).squared()
    if sz:
        penalty += sz * (sz_operator(count, spin_order) - (alpha - beta) / 2).squared()
    if spin_squared:
        penalty += spin_squared * _there_and_back(count, spin_order, int(beta > alpha))
    return penalty


def state_penalty(
    molecule: Molecule, axial: AxialMomentum | None, spin_order: SpinOrder
) -> PauliSum:
    """0 on states with S = |Sz| and the wanted angular momentum, and at least 1 on the others."""
    weight = spin_weight(molecule) if molecule.target.multiplicity else 0.0
    penalty = penalty_operator(molecule, spin_order, spin_squared=weight)
    return penalty + axial.penalty(molecule.orbitals, spin_order) if axial else penalty


def spin_weight(molecule: Molecule) -> float:
    """Of a penalty on S^2 that raises the next higher spin by 1."""
    return 1 / (abs(molecule.electrons[0] - molecule.electrons[1]) + 2)


def spin_averaged(diagonal: PauliSum, orbitals: int, order: SpinOrder) -> PauliSum:
    """Make each term the same for all spins of its orbitals, so that the sum commutes with S^2."""
    pairs = (1 << qubit_map(orbitals, order)).sum(axis=0).tolist()
    masks, weights = [], []
    for mask, weight in zip(diagonal.z.tolist(), diagonal.coefficients.tolist(), strict=True):
        images = [mask]
        for both in (pair for pair in pairs if pair & mask):
            images += [image ^ both for image in images if image & both != both]
        masks += images
        weights += [weight / len(images)] * len(images)
    return PauliSum.from_masks([0] * len(masks), masks, weights, diagonal.constant)


def spin_of_sites(sites: int) -> PauliSum:
    """Return S^2 of qubits that are each a spin."""
    pairs = combinations(range(sites), 2)
    terms = ((0.5, f"{axis}{p} {axis}{q}") for p, q in pairs for axis in "XYZ")
    return PauliSum.from_terms(terms) + 0.75 * sites


def _counter(orbitals: int, spin_order: SpinOrder, weights: tuple[float, float]) -> PauliSum:
    rows = zip(weights, qubit_map(orbitals, spin_order).tolist(), strict=True)
    return from_ladder_terms((weight, [(k, 1), (k, 0)]) for weight, row in rows for k in row)


@lru_cache(4)
def _there_and_back(orbitals: int, spin_order: SpinOrder, towards: int) -> PauliSum:
    """Flips one spin towards alpha (0) or beta (1), and then one back."""
    qubits = qubit_map(orbitals, spin_order).tolist()
    there, back = qubits[towards], qubits[1 - towards]
    return from_ladder_terms(
        (1.0, [(back[p], 1), (there[p], 0), (there[q], 1), (back[q], 0)])
        for p, q in product(range(orbitals), repeat=2)
    )
