"""Unitary coupled cluster, as one product of fermionic excitations."""

from itertools import combinations

import numpy as np

from qshard.chemistry.amplitudes import ClusterAmplitudes
from qshard.chemistry.ansatz.builder import Ansatz, MolecularBuilder, excitation
from qshard.chemistry.ansatz.ordering import ordered_for_locality
from qshard.chemistry.molecule import Molecule, SpinOrder
from qshard.chemistry.symmetry import symmetry_labels

_ROUNDING = 1e-10
"""What is left of an amplitude that vanishes."""
_NOISE = 0.02


def uccsd(
    molecule: Molecule,
    spin_order: SpinOrder,
    amplitudes: ClusterAmplitudes,
    layers: int = 1,
    threshold: float = 0.0,
) -> Ansatz:
    """Doubles, then singles, that symmetry allows and whose amplitude reaches any `threshold`.

    A vanishing amplitude forbids nothing: on a lattice, most vanish at first order. Nor does the
    noise in a forbidden amplitude allow its gate, which would lose the symmetry.
    Each layer has its own parameters, which start at its share of the amplitudes.
    """
    builder, count = MolecularBuilder(molecule, spin_order), molecule.orbitals
    qubit = builder.qubit[0] + builder.qubit[1]
    filled, empty = amplitudes.filled.tolist(), amplitudes.empty.tolist()
    labels = symmetry_labels(molecule)
    single = labels[amplitudes.filled, None] ^ labels[amplitudes.empty]
    flips = amplitudes.filled[:, None] // count - amplitudes.empty // count
    flips *= not molecule.spinors
    allowed_singles = (single == 0) & (flips == 0)
    allowed_doubles = (single[:, None, :, None] == single[:, None, :]) & (
        flips[:, None, :, None] == -flips[:, None, :]
    )
    groups = (amplitudes.doubles, allowed_doubles), (amplitudes.singles, allowed_singles)
    for layer in range(layers):
        for tensor, allowed in groups:
            kept = allowed & ((np.abs(tensor) > max(threshold, _ROUNDING)) | (threshold == 0))
            gates, half = [], tensor.ndim // 2
            for index in np.argwhere(kept).tolist():
                if half == 1 or (index[0] < index[1] and index[2] < index[3]):
                    old, new = [filled[k] for k in index[:half]], [empty[k] for k in index[half:]]
                    label = "_".join(f"{k % count}{'ab'[k // count]}" for k in old + new)
                    amplitude = builder.parameter(f"t{layer}_{label}", tensor[*index] / layers)
                    gates.append(excitation(amplitude, *(qubit[k] for k in new + old)))
            builder.gates += ordered_for_locality(gates)
    return builder.finish_excitations()


def kupccgsd(
    molecule: Molecule,
    spin_order: SpinOrder,
    amplitudes: ClusterAmplitudes,
    layers: int = 2,
    threshold: float = 0.0,
    seed: int = 0,
) -> Ansatz:
    """Each layer moves pairs, and then single electrons, between all orbitals p and q.

    A `threshold` keeps a pair move only if (pq|pq) is above it, and a single one if h_pq is.
    Without one, moves that break the molecule's symmetry stay too: between layers they make
    correlations that pairs of the original orbitals cannot.
    """
    builder, count = MolecularBuilder(molecule, spin_order, seed), molecule.orbitals
    filled = {mode: place for place, mode in enumerate(amplitudes.filled.tolist())}
    empty = {mode: place for place, mode in enumerate(amplitudes.empty.tolist())}

    def pair_amplitude(p: int, q: int) -> complex:
        if not ({q, q + count} <= filled.keys() and {p, p + count} <= empty.keys()):
            return 0.0
        return complex(amplitudes.doubles[filled[q], filled[q + count], empty[p], empty[p + count]])

    for layer in range(layers):
        pairs, singles = [], []
        for q, p in combinations(range(count), 2):
            if not threshold or abs(molecule.two_body[1, p, q, p, q]) > threshold:
                start = (pair_amplitude(p, q) - pair_amplitude(q, p).conjugate()) / layers
                pairs.append(builder.pair_move(f"pair{layer}_{q}_{p}", p, q, start))
            if not threshold or np.abs(molecule.one_body[:, p, q]).max() > threshold:
                starts = builder.noise(_NOISE), builder.noise(_NOISE)
                singles += builder.orbital_rotation(f"single{layer}_{q}_{p}", p, q, starts)
        builder.gates += ordered_for_locality(pairs) + ordered_for_locality(singles)
    return builder.finish_excitations()
