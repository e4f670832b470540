"""Brick walls of gates between neighbours. They start near the reference determinant."""

from collections.abc import Iterable
from itertools import pairwise

import numpy as np

from qshard.chemistry.amplitudes import fock_matrix
from qshard.chemistry.ansatz.draft import Ansatz, Draft, MolecularDraft
from qshard.chemistry.molecule import Molecule, SpinOrder
from qshard.chemistry.occupation import filling
from qshard.model.circuit import Gate

_NOISE = 0.05


def hardware_efficient(
    qubits: int, layers: int = 4, filled: Iterable[int] = (), seed: int = 0
) -> Ansatz:
    """RY on every qubit, before and after each layer of CZ along the chain. It is real."""
    draft = Draft(qubits, filled, seed)
    for layer in range(layers + 1):
        if layer:
            draft.gates += [Gate("cz", pair) for pair in _bricks(range(qubits))]
        for qubit in range(qubits):
            angle = draft.parameter(f"ry{layer}_{qubit}", draft.noise(_NOISE))
            draft.gates.append(Gate("ry", (qubit,), (angle,)))
    return draft.finish()


def givens_fabric(
    molecule: Molecule, spin_order: SpinOrder, layers: int | None = None, seed: int = 0
) -> Ansatz:
    """Each brick moves a pair between two orbitals that are next in energy, then rotates them.

    By default there are as many layers as orbitals.
    """
    draft = MolecularDraft(molecule, spin_order, seed)
    levels = fock_matrix(molecule).diagonal().reshape(2, -1).sum(axis=0).round(6)
    chain = np.lexsort((levels, -filling(molecule).sum(axis=0))).tolist()
    for layer in range(layers or molecule.orbitals):
        for q, p in _bricks(chain):
            name, starts = f"{layer}_{q}_{p}", [draft.noise(_NOISE) for _ in range(3)]
            draft.gates.append(draft.pair_move(f"pair{name}", p, q, starts[0]))
            draft.gates += draft.orbital_rotation(f"single{name}", p, q, starts[1:])
    return draft.finish()


def _bricks(chain: Iterable[int]) -> list[tuple[int, int]]:
    """Even links and then odd ones, so that a gate's past widens by only two places a layer."""
    links = list(pairwise(chain))
    return links[::2] + links[1::2]
