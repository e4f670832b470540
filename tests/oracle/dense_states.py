"""A molecule's states by dense diagonalisation. Only PySCF takes part, and no label of qshard's."""

import numpy as np
from pyscf import ao2mo, fci, mcscf, scf, symm

MARGIN = 0.5
"""Of Lz^2, in orbitals that are not cylindrical."""


def momentum_of(mole, irrep):
    """Return the |Lz| that an irrep's name stands for, if it is one of a linear molecule."""
    if irrep is None or mole.groupname not in ("Dooh", "Coov"):
        return None
    return int(irrep[1]) if irrep[0] == "E" else 0


class DenseSpace:
    """The matrices of H and S^2 over all determinants, in PySCF's order."""

    def __init__(self, constant, one, two, electrons):
        self.shape = len(one), tuple(electrons)
        self.strings = [fci.cistring.make_strings(range(len(one)), count) for count in electrons]
        self.size = len(self.strings[0]) * len(self.strings[1])
        both = fci.direct_spin1.absorb_h1e(one, two, *self.shape, 0.5)
        self.integrals, self.constant, self.mole = (one, two), constant, None
        self.hamiltonian = self.dense(lambda x: fci.direct_spin1.contract_2e(both, x, *self.shape))
        self.spin = self.dense(lambda x: fci.spin_op.contract_ss(x, *self.shape))

    @classmethod
    def in_orbitals(cls, mole, orbitals, core, electrons):
        """Build it for a `Mole` in its frozen and active orbitals, with Lz^2 and the dipole."""
        active = np.array(orbitals[:, core:])
        cas = mcscf.casci.CASCI(scf.hf.RHF(mole), active.shape[1], electrons, core)
        one, constant = cas.get_h1eff(np.array(orbitals))
        space = cls(constant, one, ao2mo.restore(1, ao2mo.full(mole, active), len(one)), electrons)
        space.mole, space.core, space.active = mole, np.array(orbitals[:, :core]), active
        axis = mole.atom_coord(1) - mole.atom_coord(0)
        with mole.with_common_origin(mole.atom_coord(0)):
            turn = np.tensordot(axis / np.linalg.norm(axis), mole.intor("int1e_cg_irxp"), 1)
        inside, images = active.T @ turn @ active, turn @ active
        whole = images.T @ np.linalg.solve(mole.intor("int1e_ovlp"), images)
        space.lacking = np.diag(whole - inside.T @ inside)
        unpaired = (space.strings[0][:, None] ^ space.strings[1]).reshape(-1, 1)
        space.unpaired = unpaired >> np.arange(len(one)) & 1
        turned = space.one_electron(inside)
        empty = np.linalg.inv(mole.intor("int1e_ovlp")) - orbitals @ orbitals.T
        to_empty, from_core = turn.T @ empty @ turn, space.core.T @ turn @ active
        outside = space.one_electron(active.T @ to_empty @ active - from_core.T @ from_core)
        constant = 2 * np.trace(space.core.T @ to_empty @ space.core) + 2 * np.sum(from_core**2)
        space.momentum = turned.T @ turned + outside + constant * np.eye(space.size)
        return space

    def dense(self, apply):
        return np.array([np.ravel(apply(unit)) for unit in np.eye(self.size)]).T

    def one_electron(self, matrix):
        return self.dense(lambda x: fci.direct_nosym.contract_1e(matrix, x, *self.shape))

    def dipole(self, state):
        one = fci.direct_spin1.make_rdm1(state, *self.shape)
        density = 2 * self.core @ self.core.T + self.active @ one @ self.active.T
        return scf.hf.dip_moment(self.mole, density, unit="au", verbose=0)

    def has_irrep(self, irrep):
        """Mark the determinants that have it in the Abelian subgroup."""
        if irrep is None:
            return np.ones(self.size, bool)
        mole = self.mole
        labels = symm.label_orb_symm(mole, mole.irrep_id, mole.symm_orb, self.active, check=False)
        found = np.bitwise_xor.reduce(self.unpaired * (np.array(labels) % 10), axis=1)
        return found == symm.irrep_name2id(mole.groupname, irrep) % 10

    def keeps_momentum(self, limit):
        change = self.hamiltonian @ self.momentum
        return abs(change - change.T).max() < limit and self.lacking.max() < MARGIN

    def levels(self, multiplicity, irrep):
        """Return the target's energies, and the lowest of its Abelian irrep that has another Lz."""
        basis = np.eye(self.size)[:, self.has_irrep(irrep)]
        wanted = momentum_of(self.mole, irrep)
        if multiplicity:
            values, vectors = np.linalg.eigh(basis.T @ self.spin @ basis)
            basis = basis @ vectors[:, abs(4 * values + 1 - multiplicity**2) < 0.1]
        energies, states = np.linalg.eigh(basis.T @ self.hamiltonian @ basis)
        if wanted is None:
            return energies + self.constant, np.inf
        squared = basis.T @ self.momentum @ basis
        if self.keeps_momentum(1e-9):
            values, vectors = np.linalg.eigh(squared)
            is_wanted = abs(values - wanted**2) < MARGIN
            parts = (basis @ vectors[:, chosen] for chosen in (is_wanted, ~is_wanted))
            own, others = (np.linalg.eigvalsh(x.T @ self.hamiltonian @ x) for x in parts)
        else:
            is_wanted = abs(np.diag(states.T @ squared @ states) - wanted**2) < MARGIN
            own, others = energies[is_wanted], energies[~is_wanted]
        return own + self.constant, others.min(initial=np.inf) + self.constant

    def moments(self, state):
        """Return a state's energy, the length of (H - E) psi, and its S^2."""
        vector = np.ravel(state)
        energy = vector @ self.hamiltonian @ vector
        residual = np.linalg.norm(self.hamiltonian @ vector - energy * vector)
        return energy + self.constant, residual, vector @ self.spin @ vector
