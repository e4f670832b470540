"""Computes a bare molecule's integrals in orbitals that were found earlier."""

from msgspec.structs import replace

from qshard.chemistry.active_space import ActiveSpace
from qshard.chemistry.molecule import Molecule
from qshard.chemistry.orbital_basis import OrbitalBasis
from qshard.chemistry.pyscf_import import single_threaded_pyscf
from qshard.chemistry.pyscf_integrals import active_terms, without_noise
from qshard.chemistry.pyscf_surroundings import surroundings_of
from qshard.chemistry.surroundings import Surroundings


def in_given_orbitals(
    molecule: Molecule, basis: OrbitalBasis, every: OrbitalBasis | None, irreps: tuple[int, ...]
) -> Molecule:
    """Put a geometry's molecule into real, restricted orbitals over its own basis functions.

    If they are to relax, `every` has the empty ones too, and `irreps` labels all of those.
    """
    assert molecule.orbital_basis and molecule.orbital_basis.mole
    core, active, around = basis.core[None], basis.active[None], molecule.surroundings
    with single_threaded_pyscf("a molecule from its geometry") as pyscf:
        field = pyscf.scf.hf.RHF(pyscf.M(**molecule.orbital_basis.mole, verbose=0))
        space = ActiveSpace(core, active, ((), ()), core[..., :0])
        terms = without_noise(*active_terms(pyscf, field, space), molecule.electrons)
        if every:
            find = surroundings_of(field, every.mo_coeff, basis.ncore).find
            around = Surroundings(lambda: find()._replace(irreps=irreps))
    return replace(
        molecule,
        constant=terms.constant,
        one_body=terms.one_body,
        two_body=terms.two_body,
        orbital_basis=basis,
        surroundings=around,
    )
