"""The same problems as runs that move between ranks: moving.py FOLDER FIRST STOP [SECONDS]

A run that is resumed twice on other ranks must have its twin's bits, and its analysis the oracle's
values.
"""

import logging
import shutil
import sys
import time
from pathlib import Path

import numpy as np
import oracle
from commands import claim
from problems import INPUTS, Dice, problem

import qshard


def lowered(vector, mode):
    index = np.arange(vector.size)
    signs = (-1.0) ** np.bitwise_count(index & (1 << mode) - 1)
    return (vector * signs * (index >> mode & 1))[index ^ 1 << mode]


def analysis_error(run, ops, qubits, terms, cluster, **options):
    status, wires = qshard.status(run), list(range(qubits))[::-2][:5]
    state = oracle.state_of(ops, qubits, status.params).ravel()
    image = oracle.times_operator(terms, state)
    mean, weights = np.vdot(state, image).real, abs(state) ** 2
    asked = {"marginals": wires, "largest": 2, "density_matrices": qubits % 2 == 0}
    got = qshard.analyze(run=run, variance=True, cluster=cluster, **asked, **options)
    labels = sum((np.arange(state.size) >> wire & 1) << k for k, wire in enumerate(wires))
    errors = [got.energy - terms[0, 0] - mean, status.energy - terms[0, 0] - mean]
    errors += [(got.variance - np.vdot(image, image).real + mean**2) / max(1, mean**2)]
    errors += [*(got.marginals - np.bincount(labels, weights))]
    errors += [value - state[index] for index, value in got.amplitudes.items()]
    errors += [max(abs(value) ** 2 for value in got.amplitudes.values()) - weights.max()]
    if qubits % 2 == 0:
        holes = np.array([lowered(state, mode) for mode in range(qubits)])
        one = sum(holes[spin::2] @ holes[spin::2].conj().T for spin in (0, 1))
        errors += [*(got.one_rdm - one).ravel()]
    return np.abs(errors).max()


def check(seed, folder, cluster):
    kind, ops, qubits, params, terms, options = problem(seed)
    dice, (circuit, operator) = Dice(seed), (folder / "c.qasm", folder / "h.txt")
    circuit.write_text(oracle.qasm(ops, qubits, INPUTS))
    operator.write_text(oracle.operator_text(terms))
    common = {"optimizer": dice.pick(["adam", "lbfgs", "spsa"]), "cluster": cluster}
    twin, moved, counts = [], [], [options["ranks"]]
    inputs, run = (circuit, operator, params), folder / "run"
    qshard.train(*inputs, run=folder / "twin", steps=6, on_step=twin.append, **common, **options)
    qshard.train(*inputs, run=run, steps=2, on_step=moved.append, **common, **options)
    for steps in 4, 6:
        counts.append(dice.pick([1, 2, 3, 6, 9, 13]))
        others = {"ranks": counts[-1], "threads": dice.pick([1, 2])}
        others |= {"transport": dice.pick(["auto", "tcp"])}
        qshard.resume(run, steps=steps, on_step=moved.append, cluster=cluster, **others)
    bits = [[(s.energy, s.gradient_norm, s.retries) for s in steps] for steps in (twin, moved)]
    error = analysis_error(run, ops, qubits, terms, cluster, **others)
    holds = bits[0] == bits[1] and error < 1e-10 and not qshard.verify(run).problems
    claim(holds, f"{seed} {kind} {qubits=} ranks={counts} same={bits[0] == bits[1]} {error:.0e}")


def main(folder, first, stop, seconds="inf"):
    logging.getLogger("qshard").setLevel(logging.ERROR)
    end = time.monotonic() + float(seconds)
    with qshard.Connection() as cluster:
        for seed in range(int(first), int(stop)):
            if time.monotonic() > end:
                break
            (own := Path(folder, str(seed))).mkdir(parents=True)
            try:
                check(seed, own, cluster)
                shutil.rmtree(own)
            except qshard.QshardError as error:
                claim(False, f"{seed}: {error!r:.500}")


if __name__ == "__main__":
    main(*sys.argv[1:])
