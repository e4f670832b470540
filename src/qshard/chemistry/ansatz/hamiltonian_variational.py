"""The Hamiltonian variational ansatz (HVA): layers of evolution under a lattice's own terms.

Each bond and site has its own angle in each layer, which needs far fewer layers than shared ones.
"""

import math
from itertools import combinations

import numpy as np

from qshard.chemistry.ansatz.builder import Ansatz, AnsatzBuilder, MolecularBuilder
from qshard.chemistry.ansatz.jastrow import rotate_real_orbitals
from qshard.chemistry.bonds import Bond, dimers
from qshard.chemistry.lattices import SpinLattice
from qshard.chemistry.molecule import Molecule, SpinOrder
from qshard.errors import InputError
from qshard.model.circuit import Circuit, Gate

_NOISE = 0.1
_TIE_BREAK = 1e-3
"""A potential that rises along the sites, so that no level is degenerate."""


def hubbard_hva(molecule: Molecule, spin_order: SpinOrder, layers: int | None, seed: int) -> Ansatz:
    """From the ground state of the hopping alone, which is trained too: interactions, then hops.

    By default there are two layers for each site.
    """
    count, hopping = molecule.orbitals, molecule.one_body[0]
    if molecule.is_complex or np.count_nonzero(molecule.two_body[1]) > count * count:
        raise InputError("hva is for lattice models with real hopping, such as 'hubbard 3x2'")
    builder = MolecularBuilder(
        molecule.with_occupation(*map(range, molecule.electrons)), spin_order, seed
    )
    orbitals = np.linalg.eigh(hopping + _TIE_BREAK * np.diag(np.linspace(0, 1, count)))[1]
    orbitals *= np.where(orbitals[0] < 0, -1, 1)
    rotate_real_orbitals(builder, "start", orbitals)
    bonds = _in_rounds([b for b in combinations(range(count), 2) if molecule.one_body[:, *b].any()])
    for layer in range(layers or 2 * count):
        for site, pair in enumerate(zip(*builder.qubit, strict=True)):
            angle = builder.parameter(f"site{layer}_{site}", builder.noise(_NOISE))
            builder.gates.append(Gate("cp", pair, (angle,)))
        for spin, row in enumerate(builder.qubit):
            for p, q in bonds:
                angle = builder.spin_parameter(f"hop{layer}_{p}_{q}", spin, builder.noise(_NOISE))
                builder.gates.append(
                    Gate("fermionic_single_imag", (row[p], row[q]), (2.0 * angle,))
                )
    return builder.finish()


def heisenberg_hva(lattice: SpinLattice, layers: int | None, seed: int) -> Ansatz:
    """Build layers of exchange on every bond, after dimers. By default one for every two sites.

    On a plain antiferromagnetic grid the lowest state has the least total spin (Lieb and Mattis),
    and the circuit keeps the singlets' spin. Other couplings may favour any spin, so there the
    dimers and the ZZ rotations have angles of their own.
    """
    is_spin_known = lattice.j >= 0 and not lattice.j_by_bond
    builder = _singlets(lattice, seed) if is_spin_known else _free_dimers(lattice, seed)
    for layer in range(layers or lattice.qubits // 2):
        for p, q in _in_rounds(list(lattice.bonds))[::-1]:
            angle = along = builder.parameter(f"bond{layer}_{p}_{q}", builder.noise(_NOISE))
            if lattice.delta != 1 or not is_spin_known:
                along = builder.parameter(f"zz{layer}_{p}_{q}", builder.noise(_NOISE))
            builder.gates.append(Gate("xx_plus_yy", (p, q), (2.0 * angle, 0.0)))
            builder.gates.append(Gate("rzz", (p, q), (along,)))
    return builder.finish()


def _singlets(lattice: SpinLattice, seed: int) -> AnsatzBuilder:
    """Start from singlets on sites (0, 1), (2, 3) and so on. Spins left over are parallel."""
    pairs = min(lattice.down, lattice.qubits - lattice.down)
    rest = range(2 * pairs, lattice.qubits) if lattice.down > pairs else ()
    builder = AnsatzBuilder(lattice.qubits, [*range(0, 2 * pairs, 2), *rest], seed)
    builder.gates += [
        Gate("single_excitation", (k, k + 1), (math.pi / 2,)) for k in range(0, 2 * pairs, 2)
    ]
    return builder


def _free_dimers(lattice: SpinLattice, seed: int) -> AnsatzBuilder:
    """Start near singlets on the strongest bonds, or triplets on ferromagnetic ones.

    A pair whose sites are bound more strongly to others starts between the two, since those may
    align it, as in a ferrimagnet.
    """
    couplings, up = lattice.couplings, lattice.qubits - lattice.down
    pairs = dimers(lattice.qubits, couplings)[: min(lattice.down, up)]
    down = {p for p, _ in pairs}
    if lattice.down > up:
        down = set(range(lattice.qubits)) - {q for _, q in pairs}
    builder = AnsatzBuilder(lattice.qubits, sorted(down), seed)
    for p, q in pairs:
        nearby = [abs(j) for bond, j in couplings.items() if j and {p, q} & {*bond}]
        start = math.pi / 2 * couplings.get((p, q), 0.0) / max(nearby, default=1.0)
        angle = builder.parameter(f"dimer_{p}_{q}", start + builder.noise(_NOISE))
        builder.gates.append(Gate("single_excitation", (p, q), (angle,)))
    return builder


def neel_state(lattice: SpinLattice) -> Ansatz:
    """ADAPT-VQE starts here. On singlets, every generator of its pool has a gradient of zero."""
    return AnsatzBuilder(lattice.qubits, lattice.neel_sites).finish()


def spin_pool(lattice: SpinLattice) -> Circuit:
    """For ADAPT-VQE: the exchange of any two spins, and that of two pairs on any two bonds."""
    builder = AnsatzBuilder(lattice.qubits, ())
    moves: list[tuple[int, ...]] = [*combinations(range(lattice.qubits), 2)]
    for sites in sorted({tuple(sorted({*a, *b})) for a, b in combinations(lattice.bonds, 2)}):
        if len(sites) == 4:
            p, q, r, s = sites
            moves += [(p, q, r, s), (p, r, q, s), (p, s, q, r)]
    for move in moves:
        name = "single_excitation" if len(move) == 2 else "double_excitation"
        angle = 2.0 * builder.parameter("_".join(map(str, move)), 0.0)
        builder.gates.append(Gate(name, move, (angle,)))
    return builder.finish().circuit


def _in_rounds(bonds: list[Bond]) -> list[Bond]:
    """Greedy edge colouring: bonds that share no site come together, the shortest first."""
    ordered, waiting = [], sorted(bonds, key=lambda bond: (bond[1] - bond[0], bond))
    while waiting:
        used: set[int] = set()
        for bond in list(waiting):
            if used.isdisjoint(bond):
                used.update(bond)
                ordered.append(bond)
                waiting.remove(bond)
    return ordered
