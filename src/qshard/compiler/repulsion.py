"""Tells from a molecule's Pauli terms whether its electrons repel alike, whatever their spins."""

import numpy as np

from qshard.arithmetic.terms import terms_of
from qshard.arrays import Floats, Ints
from qshard.chemistry.molecule import SYMMETRY_TOLERANCE, SpinOrder, qubit_map
from qshard.chemistry.spin_terms import pair_energies
from qshard.compiler.operators.integrals import Integrals, integrals_of
from qshard.model.pauli import PauliSum
from qshard.state.layout import Shape

_PRINTED_ROUNDING = 1e-4
"""How far apart equal integrals may be, if they come from terms with six decimals."""
_TERMS_IN_AN_ERROR, _LARGEST_CUT = 24, 1.1e-3
"""Cutting or rounding moves a term by less than the least that is left, and so three integrals."""
_MOST_SPOILED = 0.2
_CONVERGED = 1e-6
"""How far the spins of a restricted state differ if an unrestricted mean field ends in it."""


def is_spin_free(hamiltonian: PauliSum, orbitals: int, spin_order: SpinOrder) -> bool:
    """Whether one (pq|rs) serves all pairs of spins, as it does if both have the same orbitals."""
    qubits = qubit_map(orbitals, spin_order)
    exchanged, paired = _misfits(_integrals(hamiltonian, qubits), qubits)
    return bool(max(abs(exchanged).max(), abs(paired).max()) <= SYMMETRY_TOLERANCE)


def is_unrestricted_molecule(operator: PauliSum, orbitals: int, spin_order: SpinOrder) -> bool:
    """Tell whether terms of unknown origin are a molecule's, with other orbitals for each spin.

    A molecule has only integrals over one and two electrons, and its orbitals repel each other.
    Any other operator may simply act differently on the two spins. A molecule whose terms no
    longer show the answer counts as unrestricted, since nothing is then summed over its spins.
    """
    qubits, energies = qubit_map(orbitals, spin_order), pair_energies(operator, 2 * orbitals)
    repulsions = energies[np.ix_(*qubits)]
    meet = abs(repulsions) > _PRINTED_ROUNDING  # A cut takes that of distant orbitals away.
    flips = _may_hold_spin_squared(operator, energies, qubits)
    repel = flips or ((repulsions >= 0).all() and meet.any(axis=1).all())
    moves_two = (np.bitwise_count(operator.x) == 4).any()
    is_penalised = _shows_a_penalty(operator, energies, qubits)
    if operator.qubits > 2 * orbitals or not (repel or is_penalised):
        return False
    if (densities_differ := _densities_differ(energies, qubits)) and not flips:
        return True
    if not meet.all():  # A penalty has then cancelled a repulsion, and with it the evidence.
        return is_penalised or densities_differ
    integrals = _integrals(operator, qubits)
    spoiled = integrals.rest.x  # Cutting or rounding leaves a few groups of terms no integral.
    if not (spoiled.all() and len(spoiled) <= _MOST_SPOILED * len(operator.x)):
        return densities_differ
    if len(spoiled):
        pairs = np.bitwise_xor.outer(*[1 << np.arange(qubits.size)] * 2)
        integrals.two_body[:, np.isin(np.bitwise_xor.outer(pairs, pairs), spoiled)] = np.nan
    exchanged, paired = map(np.nan_to_num, _misfits(integrals, qubits))
    is_rounded = (operator.coefficients.round(k) == operator.coefficients for k in (3, 4, 5))
    unit = max(10.0**-k * each.all() for k, each in enumerate(is_rounded, 3))
    tolerance = max(_PRINTED_ROUNDING, _TERMS_IN_AN_ERROR * unit)
    if orbitals > 2:  # Two have too few terms to tell other orbitals from a cut or a penalty.
        cut = min(abs(operator.coefficients).min(), _LARGEST_CUT)
        tolerance = max(tolerance, _TERMS_IN_AN_ERROR * cut)
        same = np.einsum("pr,qs->pqrs", *[np.eye(orbitals)] * 2)
        paired[0] -= paired[0, 0, 0, 1, 0, 1] * (same - same.swapaxes(2, 3))  # As Sz squared adds.
    is_unpaired = moves_two and abs(paired).max() > tolerance  # A cut may have taken the exchange.
    return bool(abs(exchanged).max() > _CONVERGED or is_unpaired)


def _may_hold_spin_squared(operator: PauliSum, energies: Floats, qubits: Ints) -> bool:
    """Tell whether every two orbitals swap their spins, and repel where those are alike.

    A penalty on S^2 leaves that so, while it may make unlike spins attract.
    """
    both, pairs = (1 << qubits).sum(axis=0), np.triu_indices(qubits.shape[1], 1)
    swaps = np.isin(np.add.outer(both, both)[pairs], operator.x)
    repel = all((energies[np.ix_(spin, spin)][pairs] > 0).all() for spin in qubits)
    return bool(len(swaps) and swaps.all() and repel)


def _shows_a_penalty(operator: PauliSum, energies: Floats, qubits: Ints) -> bool:
    """Tell whether some unlike spins do not repel, and a penalty on Sz explains that.

    It takes the same amount from each pair of unlike spins as it adds to each pair of like ones.
    """
    if qubits.shape[1] < 2 or any(
        (np.bitwise_count(operator.x & (1 << spin).sum()) & 1).any() for spin in qubits
    ):
        return False
    others, least_unlike = ~np.eye(qubits.shape[1], dtype=bool), energies[np.ix_(*qubits)].min()
    least_like = min(energies[np.ix_(spin, spin)][others].min() for spin in qubits)
    is_explained = least_like + least_unlike >= -_PRINTED_ROUNDING
    return bool(is_explained and least_unlike <= _PRINTED_ROUNDING < least_like)


def _densities_differ(energies: Floats, qubits: Ints) -> bool:
    """Tell from the repulsions alone, which outlast any cut, that the spins' orbitals differ.

    With shared orbitals, (pp|pp) + (qq|qq) - 2 (pp|qq) is the self-energy of a difference of two
    densities, and so not negative. A lattice model may break that, but like spins then repel as
    unlike ones do.
    """
    unlike = energies[np.ix_(*qubits)]
    own = unlike.diagonal()
    is_impossible = own + own[:, None] - unlike - unlike.T < -_LARGEST_CUT
    depends_on_spin = abs(energies[np.ix_(qubits[0], qubits[0])] - unlike) > _LARGEST_CUT
    return bool((is_impossible & depends_on_spin).any())


def _integrals(hamiltonian: PauliSum, qubits: Ints) -> Integrals:
    shape = Shape(qubits.size, real=False, global_bits=0)
    return integrals_of(terms_of(hamiltonian, shape), shape, int((1 << qubits[0]).sum()))


def _misfits(integrals: Integrals, qubits: Ints) -> tuple[Floats, Floats]:
    """Find what an exchange of the spins changes, and how like spins differ from unlike ones.

    Both are indexed by the integrals' real or imaginary part, a spin, and four orbitals.
    """
    (up, down), exchanged, paired = qubits, [], []
    for part in integrals.two_body:
        mixed = part[np.ix_(up, down, up, down)]
        alike = np.array([part[np.ix_(*[spin] * 4)] for spin in (up, down)])
        exchanged.append([alike[0] - alike[1], mixed - mixed.transpose(1, 0, 3, 2)])
        paired.append(alike - mixed + mixed.swapaxes(2, 3))
    return np.array(exchanged), np.array(paired)
