"""Molecules from a geometry or from a PySCF object. What cannot be represented is refused here."""

import warnings
from math import comb
from typing import Any

from msgspec.structs import replace

from qshard.chemistry import hartree_fock
from qshard.chemistry.active_space import (
    Avas,
    OrbitalChoice,
    OrbitalList,
    frozen_and_active_counts,
    selected_space,
)
from qshard.chemistry.basis_sets import (
    BasisSets,
    atoms_without_core,
    basis_by_atom,
    core_potentials,
)
from qshard.chemistry.geometry import parse_geometry
from qshard.chemistry.molecule import MAX_ORBITALS, Molecule, log
from qshard.chemistry.point_groups import Target
from qshard.chemistry.pyscf_import import single_threaded_pyscf
from qshard.chemistry.pyscf_integrals import molecule_from_cas, molecule_from_mean_field
from qshard.chemistry.pyscf_periodic import molecule_from_k_points
from qshard.chemistry.pyscf_shells import check_whole_shells
from qshard.chemistry.pyscf_spinors import molecule_from_two_components
from qshard.chemistry.states.pyscf_labels import nearest_irreps
from qshard.errors import InputError
from qshard.paths import local_path

_OTHER_SPIN = 0.1
"""A difference in S^2 that no solver's tolerance explains."""


def molecule_from_geometry(
    atoms: str,
    basis: BasisSets = "sto-3g",
    charge: int | None = None,
    spin: int | None = None,
    active_space: OrbitalChoice = None,
    symmetric: bool = False,
    cylindrical: bool = False,
    unit: str | None = None,
) -> Molecule:
    """Run Hartree-Fock with PySCF, and return the molecule in its orbitals.

    Positions are in ångström unless the text or `unit` says otherwise. `spin` is the number of
    unpaired electrons.

    Charge and spin default to those that XYZ text states, and otherwise to 0. If `symmetric`, the
    orbitals keep the point group even where that costs accuracy. If `cylindrical`, those of a
    linear molecule are averaged about its axis.
    """
    geometry = parse_geometry(atoms, charge, spin, unit)
    charge, spin = geometry.charge or 0, geometry.spin or 0
    with single_threaded_pyscf("a molecule from its geometry") as pyscf, warnings.catch_warnings():
        warnings.simplefilter("ignore")
        try:
            basis = local_path(basis) if isinstance(basis, str) else basis  # It may be a file.
            chosen = basis_by_atom(pyscf, basis, symbols := [name for name, _ in geometry.atoms])
            potentials = core_potentials(pyscf, chosen, symbols)
            system = pyscf.M(
                atom=geometry.atoms,
                basis=chosen,
                ecp=potentials,
                charge=charge,
                spin=spin,
                verbose=0,
            )
        except InputError:
            raise
        except (RuntimeError, LookupError, ValueError, TypeError, AssertionError) as error:
            cause = (
                " ".join(str(error).split())
                or f"is a charge of {charge} or a spin of {spin} possible?"
            )
            raise InputError(f"PySCF cannot build the molecule in {basis!r}: {cause}") from None
        if lacking := atoms_without_core(system):
            raise InputError(
                f"the basis {basis!r} has no non-relativistic core functions for "
                f"{', '.join(lacking)}, and names no core potential; give load_molecule a PySCF "
                "molecule with its `ecp`, or a mean field with sfx2c1e()"
            )
        if potentials:
            core = sum(map(system.atom_nelec_core, range(system.natm)))
            log.info("The core potentials of %s replace %d electrons.", basis, core)
        _check_size_early(system, active_space)
        if symmetric:
            mean_field = hartree_fock.solve_molecule(pyscf, system.build(symmetry=True))
        else:
            mean_field = hartree_fock.solve_with_free_symmetry(
                pyscf, system, _is_truncated(system, active_space)
            )
        check_whole_shells(pyscf, mean_field, active_space, is_own=True)
        molecule = _in_full_group(pyscf, mean_field, active_space, cylindrical)
        return replace(molecule, target=Target())


def molecule_from_pyscf(
    system: Any, active_space: OrbitalChoice = None, cylindrical: bool = False
) -> Molecule:
    """The molecule that one of PySCF's objects describes.

    From a `Mole` or `Cell`, a mean field, or a CASCI or CASSCF object, which is not changed.

    Orbitals that it has are used as they are. `active_space` is (electrons, orbitals), and the
    lowest orbitals outside it are frozen. `cylindrical` is for a `Mole`, as for a geometry.
    """
    with single_threaded_pyscf("a PySCF molecule") as pyscf:
        if isinstance(system, pyscf.mcscf.casci.CASBase):
            _check_cas(pyscf, system, active_space)
            roots = int(getattr(system.fcisolver, "nroots", 1))
            molecule = replace(molecule_from_cas(pyscf, system), roots=roots)
            unmet = _other_states(pyscf, system, molecule) or molecule.target.unmet
            return replace(molecule, target=replace(molecule.target, unmet=unmet))
        is_mole, may_be_linear = isinstance(system, pyscf.gto.MoleBase), False
        if is_mole:
            system = system if system._built else system.copy().build()
            _check_size_early(system, active_space)
            is_truncated = _is_truncated(system, active_space)
            may_be_linear = not system.symmetry or system.groupname == system.topgroup
            system = hartree_fock.solve_molecule(pyscf, system, is_truncated)
        if not isinstance(system, pyscf.scf.hf.SCF):
            raise InputError(
                f"a {type(system).__name__} is not a molecule; of PySCF's objects, give a Mole, a "
                "Cell, a mean field, CASCI or CASSCF"
            )
        _check_mean_field(pyscf, system)
        is_own = is_mole or system.mo_coeff is None
        if system.mo_coeff is None:
            system = hartree_fock.solve_as_given(system)
        elif system.mo_occ is None:
            raise InputError("the mean field has orbitals but no occupations; set its `mo_occ`")
        elif not system.converged:
            log.warning("warning: the mean field has not converged. Its orbitals are used anyway.")
        if _has_k_points(system):
            return molecule_from_k_points(pyscf, system, active_space, is_own)
        if _has_two_components(pyscf, system):
            return molecule_from_two_components(pyscf, system, active_space, is_own)
        check_whole_shells(pyscf, system, active_space, is_own)
        if may_be_linear:
            molecule = _in_full_group(pyscf, system, active_space, cylindrical)
        else:
            molecule = molecule_from_mean_field(pyscf, system, selected_space(system, active_space))
        # A determinant that our own Hartree-Fock found says nothing of what is wanted.
        return replace(molecule, target=Target()) if is_mole else molecule


def _in_full_group(
    pyscf: Any, mean_field: Any, selection: OrbitalChoice, cylindrical: bool
) -> Molecule:
    """Names of irreps stay those of a linear molecule, even if Hartree-Fock took the subgroup."""
    linear = None if hasattr(mean_field, "cell") else hartree_fock.linear_copy(mean_field.mol)
    if linear and cylindrical:
        mean_field = hartree_fock.with_cylindrical_orbitals(mean_field)
    space = selected_space(mean_field, selection)
    molecule = molecule_from_mean_field(pyscf, mean_field, space)
    if not (linear and (group := molecule.point_group)) or group.is_linear:
        return molecule
    group = replace(group, linear=nearest_irreps(pyscf, linear, space.active[0]))
    return replace(molecule, point_group=group)


def _is_truncated(system: Any, active_space: OrbitalChoice) -> bool:
    """Whether the active space leaves out empty orbitals."""
    if isinstance(active_space, OrbitalList | Avas):
        return True
    size = active_space and frozen_and_active_counts(system.nelec, system.nao, active_space)
    return bool(size and sum(size) < system.nao)


def _check_size_early(system: Any, active_space: OrbitalChoice) -> None:
    """Saves an SCF whose result cannot fit. It may drop a few nearly dependent functions."""
    if system.nelectron < 1:
        raise InputError(f"with a charge of {system.charge} the molecule has no electrons")
    if isinstance(active_space, OrbitalList | Avas):
        return
    if active_space or system.nao > 2 * MAX_ORBITALS:
        frozen_and_active_counts(system.nelec, system.nao, active_space)


def _has_k_points(mean_field: Any) -> bool:
    return bool(mean_field.istype("KSCF") or any(getattr(mean_field, "kpt", ())))


def _has_two_components(pyscf: Any, mean_field: Any) -> bool:
    return isinstance(mean_field, pyscf.scf.ghf.GHF | pyscf.x2c.x2c.SCF)


def _check_mean_field(pyscf: Any, mean_field: Any) -> None:
    name = type(mean_field).__name__
    if isinstance(mean_field, pyscf.scf.dhf.DHF):
        raise InputError(
            f"{name} has four-component spinors; give a two-component mean field, such as X2C() or "
            "GHF().x2c1e(), or the integrals to molecule_from_spinors"
        )
    if hasattr(mean_field, "cell") and any(map(mean_field.istype, ("GHF", "KGHF"))):
        raise InputError(f"a periodic mean field must be restricted or unrestricted, not {name}")
    if not hasattr(mean_field, "with_x2c") and (lacking := atoms_without_core(mean_field.mol)):
        log.warning(
            "warning: the basis has no core functions for %s, and the molecule has no `ecp`.",
            ", ".join(lacking),
        )


def _check_cas(pyscf: Any, cas: Any, active_space: OrbitalChoice) -> None:
    name = type(cas).__name__
    if active_space:
        raise InputError(f"a {name} object has its own active space")
    if cas.mo_coeff is None:
        raise InputError(f"the {name} object has no orbitals; run its mean field first")
    if hasattr(cas.mol, "lattice_vectors"):
        raise InputError(f"for a periodic cell, give the mean field and active_space, not {name}")
    _check_mean_field(pyscf, cas._scf)
    optimises_orbitals = isinstance(cas, pyscf.mcscf.mc1step.CASSCF | pyscf.mcscf.umc1step.UCASSCF)
    if optimises_orbitals and not cas.converged:
        log.warning("warning: CASSCF has not converged. Its orbitals are used anyway.")


def _other_states(pyscf: Any, cas: Any, molecule: Molecule) -> str | None:
    """Say why a CAS object's several roots are not the lowest states of the molecule's target."""
    if len(getattr(cas.fcisolver, "fcisolvers", ())) > 1:
        return (
            "the CAS object mixes several solvers, and a run has one spin and symmetry. Ask for "
            "each solver's states, in the same orbitals, with mcscf.CASCI(cas._scf, cas.ncas, "
            "cas.nelecas).set(mo_coeff=cas.mo_coeff, fcisolver=solver)"
        )
    if molecule.target.multiplicity or not molecule.restricted or molecule.roots == 1:
        return None
    alpha, beta = molecule.electrons
    spin, size = abs(alpha - beta) / 2, comb(cas.ncas, alpha) * comb(cas.ncas, beta)
    vectors = cas.ci if isinstance(cas.ci, list | tuple) else [cas.ci]
    for vector in (each for each in vectors if getattr(each, "size", 0) == size):
        found, _ = pyscf.fci.spin_op.spin_square0(vector, cas.ncas, (alpha, beta))
        if abs(found - spin * (spin + 1)) > _OTHER_SPIN:
            return (
                f"a root of the CAS object has S^2 = {found:.2f}, and the states of a run have "
                "one spin. Choose it with fix_spin_(ss=...)"
            )
    return None
