"""Prepares a molecule's orbitals to relax: which they are, and what symmetry they keep."""

import numpy as np
from msgspec.structs import replace

from qshard.arrays import Floats
from qshard.chemistry.axial import wanted_momentum
from qshard.chemistry.molecule import (
    LARGEST_ROUNDING,
    SYMMETRY_TOLERANCE,
    Molecule,
    SpinOrder,
    log,
    qubit_map,
)
from qshard.chemistry.occupation import reference_occupation
from qshard.chemistry.orbital_basis import OrbitalBasis
from qshard.chemistry.point_groups import PointGroup
from qshard.chemistry.pyscf_import import single_threaded_pyscf
from qshard.chemistry.pyscf_integrals import without_noise
from qshard.chemistry.states.pyscf_labels import nearest_irreps
from qshard.chemistry.surroundings import AllOrbitals, FixedOrbitalsError, Surroundings
from qshard.chemistry.symmetry import irreps_in
from qshard.model.adaptation import EXCITATIONS
from qshard.model.circuit import Circuit

_INTEGRAL_NOISE = 1e-7


def in_order(
    molecule: Molecule, found: AllOrbitals, order: list[int], rotation: Floats | None
) -> tuple[Molecule, AllOrbitals]:
    """Turn all orbitals, put them in this order, and take the active ones again."""
    require_own_integrals(molecule, found)
    found = (found if rotation is None else _rotated(found, rotation)).permuted(order)
    places = np.tile(range(found.core + molecule.orbitals), (2, 1))
    constant, one, two = _active_integrals(found, molecule.orbitals)
    terms = without_noise(constant, one[None], two[None], molecule.electrons)
    basis = found.basis.narrowed(*np.hsplit(places, [found.core]))
    return replace(
        molecule,
        constant=terms.constant,
        one_body=terms.one_body,
        two_body=terms.two_body,
        occupied=reference_occupation(molecule),
        mean_field_filling=None,
        point_group=_group_of(molecule, basis, found),
        orbital_basis=molecule.orbital_basis and basis,
        surroundings=Surroundings(lambda: found),
    ), found


def _rotated(found: AllOrbitals, rotation: Floats) -> AllOrbitals:
    with single_threaded_pyscf("optimised orbitals") as pyscf:
        turned = pyscf.ao2mo.full(found.pair_integrals(), rotation)
        by_pairs = pyscf.ao2mo.restore(4, turned, len(rotation))
    return found._replace(
        basis=found.basis.rotated(rotation),
        one_body=rotation.T @ found.one_body @ rotation,
        pair_integrals=lambda: by_pairs,
    )


def _group_of(molecule: Molecule, basis: OrbitalBasis, found: AllOrbitals) -> PointGroup | None:
    """Label the new active orbitals in the molecule's group, if all its orbitals have labels."""
    if not ((group := molecule.point_group) and any(found.irreps)):
        return None
    if not (group.is_linear or group.linear):
        return PointGroup(group.name, found.irreps[found.core :][: molecule.orbitals])
    assert basis.mole
    with single_threaded_pyscf("optimised orbitals") as pyscf:
        linear = nearest_irreps(
            pyscf, pyscf.M(**basis.mole, symmetry=True, verbose=0), basis.active
        )
    return linear if wanted_momentum(molecule) is not None else linear.abelian


def require_own_integrals(molecule: Molecule, found: AllOrbitals) -> None:
    """Refuse a molecule whose integrals do not follow from those over all its orbitals."""
    constant, one, two = _active_integrals(found, molecule.orbitals)
    one, two = one - molecule.one_body[0], two - molecule.two_body[0]
    differences = constant - molecule.constant, one, two
    if not (largest := np.abs(np.concatenate(differences, None)).max()) < _INTEGRAL_NOISE:
        raise FixedOrbitalsError(
            f"the molecule's integrals differ by {largest:.1e} from those of its source. It has a "
            "term outside get_hcore, energy_nuc and the repulsion, or one of them has changed"
        )


def _active_integrals(found: AllOrbitals, count: int) -> tuple[float, Floats, Floats]:
    core, active, size = slice(found.core), slice(found.core, None), found.core + count
    pairs, one = found.pair_numbers[:size, :size], found.one_body[:size, :size]
    two = found.pair_integrals()[pairs[..., None, None], pairs]
    fock = one + 2 * two[core, core].trace() - two[core, :, core].trace(0, 0, 2)
    constant = float(found.constant + (one + fock)[core, core].trace())
    return constant, fock[active, active], two[active, active, active, active]


def mixes_irreps(circuit: Circuit, irreps: tuple[int, ...], order: SpinOrder) -> bool:
    """Tell whether a gate moves electrons so that the state's irrep changes."""
    labels = np.zeros(circuit.qubits, np.int64)
    labels[qubit_map(len(irreps), order)] = irreps
    moves = (gate.qubits for gate in circuit.gates if gate.name in (*EXCITATIONS, "givens"))
    return any(np.bitwise_xor.reduce(labels[list(qubits)]) for qubits in moves)


def kept_irreps(found: AllOrbitals, unit: float) -> tuple[int, ...]:
    """Drop the point group if the integrals break it by more than a rounded geometry does.

    Orbitals without labels get those that their integrals show.
    """
    by_pairs = found.pair_integrals()
    if not any(found.irreps):
        return irreps_in(found.one_body, by_pairs, SYMMETRY_TOLERANCE * unit)
    labels = np.bitwise_xor.outer(found.irreps, found.irreps)
    of_pairs = labels[np.tril_indices(len(labels))]
    rows = (row[of_pairs != label] for label, row in zip(of_pairs, by_pairs, strict=True))
    largest = max(float(np.abs(forbidden).max(initial=0)) for forbidden in rows)
    largest = max(largest, np.abs(found.one_body[labels != 0]).max(initial=0))
    if largest > LARGEST_ROUNDING * unit:
        log.warning(
            "warning: integrals of up to %.1e break the point group, so the orbitals may too.",
            largest,
        )
        return (0,) * len(labels)
    if largest > SYMMETRY_TOLERANCE * unit:
        log.info("Integrals of up to %.1e are left out, as the point group forbids them.", largest)
    return found.irreps
