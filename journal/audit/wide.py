"""Molecules of 22 to 24 qubits, which take other kernels: wide.py FOLDER FIRST STOP [SECONDS]

The circuit acts on two scattered halves of the qubits, so the oracle needs only two small states.
"""

import logging
import sys
import time
from dataclasses import replace
from pathlib import Path

import numpy as np
import oracle
from commands import claim
from oracle import Op
from problems import INPUTS, Dice, conjugated, conserving, generic, molecule, spoiled

import qshard


def packed(mask, wires):
    return sum((mask >> wire & 1) << place for place, wire in enumerate(wires))


def seen_from(own, others, state, terms):
    """The operator on the `own` qubits, with the mean taken over the `others`."""
    result, means, index = {}, {}, np.arange(state.size)
    for (x, z), weight in terms.items():
        a, b = far = packed(x, others), packed(z, others)
        if far not in means:
            signed = state * (-1.0) ** np.bitwise_count(index & b) * 1j ** ((a & b).bit_count() % 4)
            means[far] = np.vdot(state[index ^ a], signed).real
        near = packed(x, own), packed(z, own)
        result[near] = result.get(near, 0.0) + weight * means[far]
    return result


def check(seed, folder, cluster):
    dice = Dice(seed)
    dice.constant, n, blocked = 0.3, dice.pick([11, 12]), dice.odds(0.5)
    orbitals, make = dice.some(range(n), n), dice.pick([conserving, conserving, generic])
    halves = [
        [p + n * spin if blocked else 2 * p + spin for p in part for spin in (0, 1)]
        for part in (orbitals[:6], orbitals[6:])
    ]
    parts = [make(dice, len(wires), *[False] * (make is conserving)) for wires in halves]
    params, terms = (
        dice.rng.normal(size=INPUTS),
        spoiled(dice, molecule(dice, 2 * n, blocked), 2 * n),
    )
    gradient = 0
    for own, other in (0, 1), (1, 0):
        state = oracle.state_of(parts[other], len(halves[other]), params).ravel()
        seen = seen_from(halves[own], halves[other], state, terms)
        _, energy, share = oracle.solve(parts[own], len(halves[own]), params, seen)
        gradient += share
    ops = [
        replace(op, qubits=[w[q] for q in op.qubits], controls=[(w[q], v) for q, v in op.controls])
        for w, part in zip(halves, parts, strict=True)
        for op in part
    ]
    fenwick = [(q, q | q + 1) for q in range(2 * n) if q | q + 1 < 2 * n]
    for pair in (pairs := dice.pick([[], [], fenwick, [(q, q + 1) for q in range(2 * n - 1)]])):
        ops, terms = [*ops, Op("cx", list(pair))], conjugated(terms, *pair)
    files = folder / f"{seed}.qasm", folder / f"{seed}.ham"
    files[0].write_text(oracle.qasm(ops, 2 * n, INPUTS))
    files[1].write_text(oracle.operator_text(terms))
    options = {"ranks": dice.pick([1, 2, 3, 4, 7]), "transport": dice.pick(["auto", "tcp"])}
    got = qshard.evaluate(*files, params, gradient=True, cluster=cluster, **options)
    error = max(abs(got.energy - energy), *abs(got.gradient - gradient))
    label = f"{seed} {make.__name__} qubits={2 * n} encoded={bool(pairs)} {options} {error:.0e}"
    claim(error < 1e-10 and not got.retries, f"{label} of {abs(gradient).max():.0e}")


def main(folder, first, stop, seconds="inf"):
    logging.getLogger("qshard").setLevel(logging.ERROR)
    Path(folder).mkdir(parents=True, exist_ok=True)
    end = time.monotonic() + float(seconds)
    with qshard.Connection() as cluster:
        for seed in range(int(first), int(stop)):
            if time.monotonic() < end:
                check(seed, Path(folder), cluster)


if __name__ == "__main__":
    main(*sys.argv[1:])
