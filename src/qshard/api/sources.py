"""Loads a molecule or a lattice from whatever describes it."""

import os
from collections.abc import Iterable
from os import PathLike
from typing import Any

from msgspec.structs import replace

from qshard import chemistry, formats
from qshard.chemistry import Avas, Molecule, OrbitalList, SpinLattice
from qshard.chemistry.active_space import OrbitalChoice, active_part
from qshard.chemistry.axial import wanted_momentum
from qshard.chemistry.basis_sets import BasisSets
from qshard.chemistry.foreign import foreign_geometry, is_foreign_molecule, molecule_from_foreign
from qshard.chemistry.molecule import Averaging, GeometryRequest, log
from qshard.chemistry.states.momenta import needs_averaged_orbitals
from qshard.chemistry.states.pyscf_labels import has_chosen_wfnsym
from qshard.errors import InputError
from qshard.formats.fcidump import fcidump_molecule, is_fcidump
from qshard.formats.lattices import is_lattice, parse_lattice
from qshard.formats.text import read_text
from qshard.model.numbers import listed, whole_number, whole_numbers, whole_pair
from qshard.paths import FilePath, names_file

_ALREADY_CHOSEN = (
    "this molecule already has its basis, charge and spin; give a geometry to choose them"
)


def load_molecule(
    source: Any,
    *,
    basis: BasisSets | None = None,
    charge: int | None = None,
    spin: int | None = None,
    unit: str | None = None,
    active_space: tuple[int, int] | None = None,
    orbitals: Iterable[int] | None = None,
    frozen: Iterable[int] | None = None,
    avas: str | Iterable[str] | Avas | None = None,
    electrons: tuple[int, int] | None = None,
    occupied: tuple[Iterable[int], Iterable[int]] | None = None,
    multiplicity: int | None = None,
    irrep: int | str | None = None,
) -> Molecule:
    """Read a molecule's integrals and electrons, or compute them from a geometry.

    From an FCIDUMP or XYZ file, "Li 0 0 0; H 0 0 1.6", "lih", "hubbard 3x2", or an object.

    That is a PySCF molecule, cell, mean field or CAS object, a `MolecularData` of ffsim or
    OpenFermion, PennyLane's `Molecule`, a list of atoms such as ("H", (0, 0, 0.74)), or a
    Hamiltonian of ffsim with its `electrons` (alpha, beta).

    One of three keywords chooses an active space: `active_space` is (electrons, orbitals) around
    the Fermi level, `orbitals` lists them from 0, and `avas` names atomic ones, such as "N 2p".
    Beside `orbitals`, `frozen` lists the filled others, for a source that has only integrals.
    `occupied` gives the active orbitals that the reference fills, with up and with down spins.
    `basis` is one of PySCF's names, or a dictionary with one for each element.
    `spin` counts unpaired electrons. It and `charge` are 0 unless an XYZ file states them.
    Any other source has its own, which these must not contradict. `unit` is that of a geometry's
    positions: "angstrom" (the default), "bohr", "nm" or "pm".
    `multiplicity` and `irrep` choose the state, as in `Molecule.with_target`, but a source's own
    `wfnsym`, or `ISYM` above 1, holds for any multiplicity.
    """
    selection = _selection(active_space, orbitals, avas)
    found = _read(source, bool(selection)) if isinstance(source, str | PathLike) else source
    if geometry := foreign_geometry(found):
        found, basis = geometry[0], basis or geometry[1]
    if isinstance(found, SpinLattice):
        raise InputError("a lattice of spins has no orbitals; give it to solve or build_ansatz")
    own_charge = _charge_of(source)
    if is_foreign_molecule(found):
        found = molecule_from_foreign(found, electrons)
    elif electrons is not None:
        raise InputError("electrons= is for ffsim's Hamiltonians; give a charge and spin instead")
    if isinstance(found, str):
        if spin is None and multiplicity is not None:
            spin = max(whole_number(multiplicity, "the multiplicity") - 1, 0)
    elif unit is not None:
        raise InputError("a unit is that of a geometry's positions, and this source is no geometry")
    elif basis or charge not in (None, own_charge):
        raise InputError(_ALREADY_CHOSEN)
    core = None if frozen is None else whole_numbers(frozen, "the frozen orbitals")
    if core is not None and (orbitals is None or not isinstance(found, Molecule)):
        raise InputError("--frozen (frozen=) needs --orbitals, and integrals such as an FCIDUMP")
    has_orbitals = isinstance(found, Molecule) or hasattr(found, "mo_coeff")
    is_geometry = not isinstance(found, Molecule) and getattr(found, "mo_coeff", None) is None

    def loaded(cylindrical: bool) -> Molecule:
        if isinstance(found, str):
            choices = basis or "sto-3g", charge, spin, selection, irrep is not None, cylindrical
            molecule = chemistry.molecule_from_geometry(found, *choices, unit)
        elif isinstance(found, Molecule):
            molecule = active_part(found, selection, core) if selection else found
        else:
            molecule = chemistry.molecule_from_pyscf(found, selection, cylindrical)
        molecule = replace(molecule, is_from_geometry=True) if is_geometry else molecule
        if spin not in (None, molecule.electrons[0] - molecule.electrons[1]):
            raise InputError(f"{_ALREADY_CHOSEN}, or a multiplicity for a state of another spin")
        if multiplicity is None or irrep is not None:
            return molecule.with_target(multiplicity, irrep)
        return _with_multiplicity(molecule, multiplicity, found)

    molecule = loaded(cylindrical=False)
    if not has_orbitals and needs_averaged_orbitals(molecule):
        molecule = loaded(cylindrical=True)
    elif not has_orbitals and wanted_momentum(molecule) is not None:  # Higher states may need it.
        found = found if isinstance(found, str) else source.copy()
        molecule = replace(molecule, averaging=Averaging(molecule, lambda: loaded(True)))
    if occupied is not None:
        molecule = molecule.with_occupation(*occupied)
        if irrep is not None and molecule.target.irrep is None:
            raise InputError(f"the occupied orbitals do not have the symmetry {irrep}")
    if isinstance(found, str):
        mole = molecule.orbital_basis and molecule.orbital_basis.mole
        assert mole
        chosen = molecule.occupied if molecule.target.keeps_reference else None
        asked = mole["charge"], mole["spin"], selection, molecule.electrons, chosen
        state = molecule.target.multiplicity, irrep is not None and str(irrep).strip().lower()
        bare = replace(molecule, surroundings=None, averaging=None)
        return replace(molecule, request=GeometryRequest(bare, repr((asked, state))))
    is_as_loaded = molecule.request and molecule.request.is_of(molecule)
    return molecule if is_as_loaded else replace(molecule, request=None)


def _with_multiplicity(molecule: Molecule, multiplicity: int, source: Any) -> Molecule:
    """The irrep that the source asks for holds for another spin too, unless it is a default."""
    asked, group, changed = (
        molecule.target,
        molecule.point_group,
        molecule.with_target(multiplicity),
    )
    if group and asked.irrep is not None and changed.target.irrep is None:
        name = group.irrep_name(asked.irrep)
        is_numbered = group.name.startswith("ORBSYM")
        is_isym = is_numbered and asked.irrep  # Another molecule's may be PySCF's default.
        if has_chosen_wfnsym(source) if hasattr(source, "fcisolver") else is_isym:
            return molecule.with_target(multiplicity, name if is_numbered else asked.irrep)
        log.info("With this spin the state may have any symmetry; --irrep %s keeps it.", name)
    return replace(changed, target=replace(changed.target, unmet=asked.unmet))


def _charge_of(source: Any) -> int | None:
    """None where the source does not say, as integrals do not."""
    if isinstance(source, str):
        is_bundled = source.lower() in formats.BUNDLED_MOLECULES and not names_file(source)
        return 0 if is_bundled else None
    system = source.mol if hasattr(source, "mo_coeff") and hasattr(source, "mol") else source
    return getattr(system, "charge", None)


def load_system(source: Any, **options: Any) -> Molecule | SpinLattice:
    """Load a molecule as `load_molecule` does, or a lattice of spins, for qshard's own use."""
    if isinstance(source, str) and is_lattice(source) and not names_file(source):
        source = parse_lattice(source)
    if not isinstance(source, SpinLattice):
        molecule = load_molecule(source, **options)
        is_new = molecule.request and not isinstance(source, Molecule)
        return replace(molecule, is_unseen=True) if is_new else molecule
    if given := [name for name, value in options.items() if value is not None]:
        raise InputError(
            f"a lattice of spins has no orbitals, and takes no --{given[0].replace('_', '-')}. "
            "Its down=N sets how many spins are down"
        )
    return source


def _selection(
    size: tuple[int, int] | None,
    orbitals: Iterable[int] | None,
    avas: str | Iterable[str] | Avas | None,
) -> OrbitalChoice:
    if sum(each is not None for each in (size, orbitals, avas)) > 1:
        raise InputError("choose the active space in one way: by size, by orbitals or by AVAS")
    if size is not None:
        return whole_pair(size, "an active space's (electrons, orbitals)")
    if avas is None or isinstance(avas, Avas):
        return avas or (None if orbitals is None else OrbitalList.of(orbitals))
    return Avas((avas,) if isinstance(avas, str) else tuple(listed(avas, "avas")))


def _read(source: FilePath, for_active_space: bool) -> Molecule | SpinLattice | str:
    """A molecule, or the text of a geometry."""
    text = os.fspath(source)
    if names_file(source):
        text = read_text(text)
        return fcidump_molecule(text, str(source), for_active_space) if is_fcidump(text) else text
    if is_lattice(text):
        return parse_lattice(text)
    if text.lower() in formats.BUNDLED_MOLECULES:
        return formats.bundled_molecule(text)
    if len(text.replace(",", " ").split()) < 4:
        raise InputError(
            f"{text!r} is not a file, a geometry such as 'H 0 0 0; H 0 0 0.74', or one of "
            + ", ".join(formats.BUNDLED_MOLECULES)
        )
    return text
