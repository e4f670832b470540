"""Starts of several determinants, and gates to follow them."""

import numpy as np

import qshard


def random_determinants(rng, orbitals, electrons, count, is_complex=False):
    """As {(alpha, beta): coefficient}."""
    pairs = {}
    while len(pairs) < count:
        strings = (int(np.sum(1 << rng.choice(orbitals, k, replace=False))) for k in electrons)
        pairs[tuple(strings)] = None
    values = rng.normal(size=count) + (1j * rng.normal(size=count) if is_complex else 0)
    return dict(zip(pairs, values / np.linalg.norm(values), strict=True))


def add_excitations(builder, qubits, rng, count=12, phases=False):
    """They keep each interleaved spin's count, and are real unless with `phases`."""
    for _ in range(count):
        p, q, r, s = (2 * rng.choice(qubits // 2, 4, replace=False)).tolist()
        builder.fermionic_double(builder.parameter(), p, q + 1, r, s + 1).cz(p, s)
        builder.single_excitation(builder.parameter(), p + (spin := int(rng.integers(2))), q + spin)
        if phases:
            builder.rz(builder.parameter(), r).rzz(builder.parameter(), q, s + 1)
    return builder


def excitations(qubits, rng, **options):
    return add_excitations(qshard.CircuitBuilder(qubits), qubits, rng, **options).build()
