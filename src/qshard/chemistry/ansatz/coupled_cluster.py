"""Unitary coupled cluster, as one product of fermionic excitations."""

from itertools import combinations

import numpy as np

from qshard.chemistry.amplitudes import Amplitudes
from qshard.chemistry.ansatz.draft import Ansatz, MolecularDraft, excitation
from qshard.chemistry.ansatz.ordering import ordered_for_locality
from qshard.chemistry.molecule import Molecule, SpinOrder

_FORBIDDEN = 1e-10
"""What is left of an amplitude or integral that symmetry forbids."""
_NOISE = 0.02


def uccsd(
    molecule: Molecule,
    spin_order: SpinOrder,
    amplitudes: Amplitudes,
    layers: int = 1,
    threshold: float = 0.0,
) -> Ansatz:
    """Doubles, then singles, of those whose amplitude is above `threshold`.

    Each layer has its own parameters, which start at its share of the amplitudes.
    """
    draft, count = MolecularDraft(molecule, spin_order), molecule.orbitals
    qubit = draft.qubit[0] + draft.qubit[1]
    filled, empty = amplitudes.filled.tolist(), amplitudes.empty.tolist()
    for layer in range(layers):
        for tensor in (amplitudes.doubles, amplitudes.singles):
            gates, half = [], tensor.ndim // 2
            for index in np.argwhere(np.abs(tensor) > max(threshold, _FORBIDDEN)).tolist():
                if half == 1 or (index[0] < index[1] and index[2] < index[3]):
                    old, new = [filled[k] for k in index[:half]], [empty[k] for k in index[half:]]
                    label = "_".join(f"{k % count}{'ab'[k // count]}" for k in old + new)
                    amplitude = draft.parameter(f"t{layer}_{label}", tensor[*index] / layers)
                    gates.append(excitation(amplitude, *(qubit[k] for k in new + old)))
            draft.gates += ordered_for_locality(gates)
    return draft.finish()


def kupccgsd(
    molecule: Molecule,
    spin_order: SpinOrder,
    amplitudes: Amplitudes,
    layers: int = 2,
    threshold: float = 0.0,
    seed: int = 0,
) -> Ansatz:
    """Each layer moves pairs, and then single electrons, between all orbitals p and q.

    A pair move is kept if the integral (pq|pq) is above `threshold`, and a single one if h_pq is.
    """
    draft, count = MolecularDraft(molecule, spin_order, seed), molecule.orbitals
    filled = {mode: place for place, mode in enumerate(amplitudes.filled.tolist())}
    empty = {mode: place for place, mode in enumerate(amplitudes.empty.tolist())}

    def pair_amplitude(p: int, q: int) -> float:
        if not ({q, q + count} <= filled.keys() and {p, p + count} <= empty.keys()):
            return 0.0
        return float(amplitudes.doubles[filled[q], filled[q + count], empty[p], empty[p + count]])

    threshold = max(threshold, _FORBIDDEN)
    for layer in range(layers):
        pairs, singles = [], []
        for q, p in combinations(range(count), 2):
            if abs(molecule.two_body[1, p, q, p, q]) > threshold:
                start = (pair_amplitude(p, q) - pair_amplitude(q, p)) / layers
                pairs.append(draft.pair_move(f"pair{layer}_{q}_{p}", p, q, start))
            if np.abs(molecule.one_body[:, p, q]).max() > threshold:
                starts = draft.noise(_NOISE), draft.noise(_NOISE)
                singles += draft.orbital_rotation(f"single{layer}_{q}_{p}", p, q, starts)
        draft.gates += ordered_for_locality(pairs) + ordered_for_locality(singles)
    return draft.finish()
