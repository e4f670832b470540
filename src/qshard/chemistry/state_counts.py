"""Counts the states of a molecule's target, without computing any."""

from collections import Counter

from qshard.chemistry.axial import axial_momentum
from qshard.chemistry.molecule import Molecule
from qshard.chemistry.point_groups import is_sine, momentum_of
from qshard.chemistry.symmetry import target_labels

_Kind = tuple[int, int]
"""Of a spin orbital or a determinant: a label, which combines by XOR, and Lz, which adds up."""


def target_state_count(molecule: Molecule) -> int:
    """Count the states with the target's spin and symmetry. That spin must be |Sz|.

    It is an upper bound if the target has both an Lz and more than its irrep in common with the
    reference.
    """
    conditions = target_labels(molecule)[-1:]  # The reference's labels are the finer ones.
    labels, wanted = conditions[0] if conditions else ([0] * molecule.qubits, 0)
    count = _multiplets(molecule, [(int(label), 0) for label in labels], wanted)
    return min(count, _axial_count(molecule)) if axial_momentum(molecule) else count


def _axial_count(molecule: Molecule) -> int:
    """Each state of a positive Lz stands for one x and one y component. The rest is Sigma."""
    irrep = molecule.target.irrep
    assert molecule.point_group and irrep is not None
    irreps, is_odd = molecule.point_group.orbitals * 2, irrep % 10 // 4
    kinds = [(each % 10 // 4, momentum_of(each) * (-1) ** is_sine(each)) for each in irreps]
    if wanted := momentum_of(irrep):
        return _multiplets(molecule, kinds, is_odd, wanted)
    others = range(2, sum(map(momentum_of, irreps)) // 2 + 1, 2)
    abelian = _multiplets(molecule, [(each % 10, 0) for each in irreps], irrep)
    return abelian - sum(_multiplets(molecule, kinds, is_odd, momentum) for momentum in others)


def _multiplets(molecule: Molecule, kinds: list[_Kind], label: int, momentum: int = 0) -> int:
    """Count the determinants of one kind, less those of the next Sz if the spin is fixed."""
    ups, downs = kinds[: molecule.orbitals], kinds[molecule.orbitals :]

    def determinants(alpha: int, beta: int, label: int) -> int:
        down = _strings(downs, beta)
        return sum(
            n * down[own ^ label, momentum - lz] for (own, lz), n in _strings(ups, alpha).items()
        )

    (alpha, beta), spin_flip = molecule.electrons, ups[0][0] ^ downs[0][0]
    count, step = determinants(alpha, beta, label), 1 if alpha >= beta else -1
    if molecule.target.multiplicity:
        count -= determinants(alpha + step, beta - step, label ^ spin_flip)
    return count


def _strings(kinds: list[_Kind], electrons: int) -> Counter[_Kind]:
    """Count the ways of each kind to fill so many of these orbitals."""
    if electrons < 0:
        return Counter()
    ways = [Counter([(0, 0)]), *(Counter[_Kind]() for _ in range(electrons))]
    for label, momentum in kinds:
        for filled in range(electrons, 0, -1):
            for (own, lz), count in ways[filled - 1].items():
                ways[filled][own ^ label, lz + momentum] += count
    return ways[electrons]
