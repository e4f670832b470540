"""Molecules and fermionic operators of ffsim, OpenFermion, PennyLane and Qiskit Nature.

Objects are recognised by the package and name of their class, so none of those is imported.
"""

from collections.abc import Iterator
from typing import Any

import numpy as np
from msgspec.structs import replace

from qshard.chemistry.energy_unit import energy_unit
from qshard.chemistry.mapping import LadderTerm, from_ladder_terms
from qshard.chemistry.molecule import Molecule, SpinOrder, electron_counts, qubit_map
from qshard.chemistry.occupation import reference_energy
from qshard.chemistry.spinors import molecule_from_spinors
from qshard.errors import InputError
from qshard.model.pauli import PauliSum

_NUMBERED_OPERATORS = {
    *("openfermion.FermionOperator", "openfermion.InteractionOperator"),
    *("pennylane.FermiWord", "pennylane.FermiSentence", "qiskit_nature.FermionicOp"),
}
_SAME_ENERGY = 1e-6
_SHARE_OF_1S = 0.8
"""Of the energy -Z^2 / 2. Any basis with core functions reaches more."""
_ACTIONS = {"+": 1, "-": 0}


def is_foreign_molecule(source: object) -> bool:
    return _kind(source).startswith(("ffsim.", "openfermion."))


def molecule_from_foreign(source: Any, electrons: tuple[int, int] | None) -> Molecule:
    """Convert a `MolecularData`, or a Hamiltonian, which does not know its `electrons`."""
    kind = _kind(source)
    if electrons is not None and kind != "ffsim.MolecularHamiltonianSpinless":
        electrons = electron_counts(electrons)
    if kind == "ffsim.MolecularData":
        integrals = source.one_body_integrals, source.two_body_integrals
        return Molecule.from_integrals(source.core_energy, *integrals, electrons or source.nelec)
    if kind == "openfermion.MolecularData":
        if source.one_body_integrals is None:
            raise InputError("the MolecularData has no integrals; load or compute them first")
        one, two = source.one_body_integrals, source.two_body_integrals.transpose(0, 3, 1, 2)
        counts = electrons or _counted_electrons(source)
        molecule = Molecule.from_integrals(source.nuclear_repulsion, one, two, counts)
        if electrons is None and source.hf_energy:
            _refuse_a_counted_core(molecule, float(source.hf_energy))
        if electrons is None and source.n_electrons == np.sum(source.protons) - source.charge:
            _require_innermost_shell(molecule, np.max(source.protons, initial=0))
        return molecule
    if not (kind.startswith("ffsim.") and "Hamiltonian" in kind):
        raise InputError(
            f"a {kind} is not a molecule; give a MolecularData or ffsim's Hamiltonians. Where an "
            "operator is taken, qshard.adapters.operators.from_openfermion converts a QubitOperator"
        )
    if electrons is None:
        raise InputError(
            f"a {kind} has no electron count; give electrons=(alpha, beta) to qshard.load_molecule"
        )
    if kind == "ffsim.DiagonalCoulombHamiltonian":
        one, two = np.array([source.one_body_tensor] * 2), np.zeros((3, *[source.norb] * 4))
        np.einsum("sppqq->spq", two)[:] = source.diag_coulomb_mats[[0, 1, 0]]
        # Its n_p n_p of one spin is n_p, which a normal-ordered product lacks.
        one = one + np.diag(source.diag_coulomb_mats[0].diagonal()) / 2
    elif kind == "ffsim.MolecularHamiltonianUnrestricted":
        one, two = source.one_body_tensors, source.two_body_tensors
    else:
        if hasattr(source, "to_molecular_hamiltonian"):
            source = source.to_molecular_hamiltonian()
        if not hasattr(source, "two_body_tensor"):
            raise InputError(f"a {kind} has no two-body tensor; convert it with from_fermionic")
        one, two = source.one_body_tensor, source.two_body_tensor
    if kind == "ffsim.MolecularHamiltonianSpinless":
        return molecule_from_spinors(source.constant, one, two, int(np.sum(electrons)))
    is_real = not np.iscomplex(one).any() and np.allclose(
        two, np.real(two).swapaxes(-1, -2), 0, 1e-9 * energy_unit(np.asarray(one), np.asarray(two))
    )
    return Molecule.from_integrals(source.constant, one, two, electrons, real_orbitals=is_real)


def _counted_electrons(data: Any) -> tuple[int, int]:
    """Return those of OpenFermion's `MolecularData`, which counts none in a geometry of text."""
    total, unpaired = int(data.n_electrons), int(data.multiplicity) - 1
    if total < 1:
        raise InputError(
            "the MolecularData has counted no electrons, as happens if its geometry is text; give "
            "it a list of atoms, or give electrons=(alpha, beta)"
        )
    if (total + unpaired) % 2:
        raise InputError(
            f"the MolecularData's {total} electrons cannot have its multiplicity of "
            f"{unpaired + 1}; correct that or its charge, or give electrons=(alpha, beta)"
        )
    return (total + unpaired) // 2, (total - unpaired) // 2


def _refuse_a_counted_core(molecule: Molecule, hartree_fock: float) -> None:
    """Refuse a count of electrons if fewer of them give the source's Hartree-Fock energy."""
    for core in range(1, min(molecule.electrons) + 1):
        alpha, beta = (count - core for count in molecule.electrons)
        valence = replace(molecule, electrons=(alpha, beta))
        energy = reference_energy(valence.with_occupation(range(alpha), range(beta)))
        if abs(energy - hartree_fock) < _SAME_ENERGY:
            raise InputError(
                f"the MolecularData counts {sum(molecule.electrons)} electrons, but its hf_energy "
                f"is that of {alpha + beta}, as with a frozen core or a core potential; give "
                f"electrons=({alpha}, {beta}), or the numbers that you mean"
            )


def _require_innermost_shell(molecule: Molecule, protons: int) -> None:
    """Refuse a count of all electrons if no orbital is as deep as the heaviest atom's 1s."""
    deepest = np.linalg.eigvalsh(molecule.one_body[0])[0]
    if protons > 2 and deepest > -_SHARE_OF_1S * protons**2 / 2:
        raise InputError(
            f"the MolecularData counts {sum(molecule.electrons)} electrons, but its integrals lack "
            "the innermost shell, as with a frozen core or a core potential; give "
            "electrons=(alpha, beta)"
        )


def foreign_geometry(source: Any) -> tuple[str, str | None] | None:
    """The text and basis of PennyLane's `Molecule`, or of atoms listed as PySCF takes them."""
    if _kind(source) == "pennylane.Molecule":
        settings = source.charge, source.mult, source.basis_name
        options = {"load_data": source.load_data, "normalize": source.normalize}
        usual = type(source)(source.symbols, source.coordinates, *settings, **options)
        given, standard = (np.concatenate([*x.l, *x.alpha, *x.coeff]) for x in (source, usual))
        if not np.array_equal(given, standard):
            raise InputError("this PennyLane Molecule has its own basis; give its Hamiltonian")
        atoms = [*zip(source.symbols, np.reshape(source.coordinates, (-1, 3)), strict=True)]
        return f"{source.charge} {source.mult}; units bohr; {_atom_lines(atoms)}", source.basis_name
    return (_atom_lines(source), None) if isinstance(source, list | tuple) else None


def _atom_lines(atoms: Any) -> str:
    try:
        return "; ".join(
            atom if isinstance(atom, str) else " ".join(map(str, [atom[0], *np.ravel(atom[1:])]))
            for atom in atoms
        )
    except (TypeError, ValueError, LookupError):
        raise InputError("a geometry lists atoms such as ('H', (0, 0, 0.74))") from None


def is_fermionic(operator: object) -> bool:
    return _kind(operator) in _NUMBERED_OPERATORS or _kind(operator) == "ffsim.FermionOperator"


def from_fermionic(
    operator: Any, spin_order: SpinOrder | None = None, orbitals: int | None = None
) -> PauliSum:
    """A Hermitian fermionic operator of another library, mapped by Jordan-Wigner.

    Mode k becomes qubit k for OpenFermion's `FermionOperator` and `InteractionOperator`,
    PennyLane's `FermiWord` and `FermiSentence`, and Qiskit Nature's `FermionicOp`. ffsim's
    `FermionOperator` names spins, and needs a `spin_order`. "blocked" also needs the `orbitals`.
    """
    if not is_fermionic(operator):
        raise InputError(f"a {type(operator).__name__} is no fermionic operator that qshard knows")
    if _kind(operator) in _NUMBERED_OPERATORS:
        if spin_order or orbitals:
            raise InputError("this operator numbers its modes, so it takes no spin order")
        return from_ladder_terms(_numbered_terms(operator))
    if spin_order is None or (spin_order == "blocked" and orbitals is None):
        raise InputError(
            "ffsim's operator names spins, not qubits; convert it with qshard.from_fermionic("
            "operator, 'interleaved'), or (operator, 'blocked', orbitals) for ffsim's own order"
        )
    used = [orbital for term in operator for _, _, orbital in term]
    if min(used, default=0) < 0 or (orbitals is not None and max(used, default=0) >= orbitals):
        raise InputError(f"the operator acts on orbitals {min(used)} to {max(used)}")
    qubit = qubit_map(orbitals or max(used, default=0) + 1, spin_order).tolist()
    return from_ladder_terms(
        (value, [(qubit[spin][orbital], int(creates)) for creates, spin, orbital in term])
        for term, value in operator.items()
    )


def _numbered_terms(operator: Any) -> Iterator[LadderTerm]:
    match _kind(operator).partition(".")[2]:
        case "FermionOperator":
            yield from ((value, term) for term, value in operator.terms.items())
        case "InteractionOperator":
            yield from ((operator[term], term) for term in operator)
        case "FermionicOp":
            for term, value in operator.terms():
                yield value, [(mode, _ACTIONS[sign]) for sign, mode in term]
        case name:
            for word, value in operator.items() if name == "FermiSentence" else [(operator, 1.0)]:
                yield value, [(mode, _ACTIONS[sign]) for (_, mode), sign in sorted(word.items())]


def _kind(source: object) -> str:
    """The package and name of its class, or of the nearest base class that is a library's."""
    for each in type(source).__mro__:
        package = each.__module__.partition(".")[0]
        if package in ("ffsim", "openfermion", "pennylane", "qiskit_nature"):
            return f"{package}.{each.__name__}"
    return ""
