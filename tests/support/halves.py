"""Circuits that end with single excitations, after gates that keep the excitation level even."""

from itertools import pairwise

import qshard
from tests.support.sectors import spin_qubits


def doubles_then_singles(rng, orbitals, electrons, spin_order="interleaved", doubles=25):
    """Build one whose angles are shared, scaled, curved or constant.

    Singles within the occupied or the empty orbitals lie among the doubles, and so do CZ gates.
    """
    builder, spins = qshard.CircuitBuilder(2 * orbitals), spin_qubits(orbitals, spin_order)
    occupied = {
        int(qubit)
        for qubits, count in zip(spins, electrons, strict=True)
        for qubit in rng.choice(qubits, count, replace=False)
    }
    parameters = [builder.parameter() for _ in range(doubles)]

    def angle():
        one, other = (parameters[number] for number in rng.integers(doubles, size=2))
        return [one, one, -0.5 * one + 0.1, one * other, 0.7][rng.integers(5)]

    def hop(spin):
        return rng.choice(spins[spin], 2, replace=False).tolist()

    for qubit in sorted(occupied):
        builder.x(qubit)
    for _ in range(2 * doubles):
        (p, r), (q, s) = map(hop, rng.integers(2, size=2))
        if len({p, q, r, s}) == 4 and len({p, q, r, s} & occupied) % 2 == 0:
            name = rng.choice(["fermionic_double", "double_excitation"])
            builder.add(str(name), [p, q, r, s], [angle()])
        elif len({p, r} & occupied) % 2 == 0:
            builder.single_excitation(angle(), p, r).cz(p, r)
    for spin, qubits in enumerate(spins):
        for pair in [*pairwise(qubits), hop(spin), hop(spin), hop(1 - spin)]:
            builder.fermionic_single(angle(), *pair)
    return builder.build()
