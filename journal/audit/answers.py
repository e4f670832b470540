"""Compare qshard with the oracle: python answers.py FOLDER FIRST_SEED STOP_SEED [SECONDS]

The files of each failing problem stay in FOLDER.
"""

import logging
import sys
import time
from pathlib import Path

import numpy as np
import oracle
from problems import INPUTS, problem

import qshard


def errors(seed, folder, cluster):
    kind, ops, qubits, params, terms, options = problem(seed)
    files = [folder / f"{seed}.{ending}" for ending in ("qasm", "ham", "params")]
    texts = oracle.qasm(ops, qubits, INPUTS), oracle.operator_text(terms)
    for path, text in zip(files, [*texts, "\n".join(map(repr, params.tolist()))], strict=True):
        path.write_text(text)
    label = f"{seed} {kind} qubits={qubits} gates={len(ops)} terms={len(terms)} {options}"
    state, energy, gradient = oracle.solve(ops, qubits, params, terms)
    wanted = np.union1d(np.argsort(-abs(state))[:500], np.arange(0, state.size, 7)[:3000])
    try:
        both = qshard.evaluate(*files, gradient=True, cluster=cluster, **options)
        alone = qshard.evaluate(*files, cluster=cluster, **options)
        read = qshard.simulate(*files[::2], amplitudes=wanted.tolist(), cluster=cluster, **options)
    except Exception as error:
        return np.inf, f"{label} {error!r:.600}"
    found = {
        "energy": max(abs(both.energy - energy), abs(alone.energy - energy)),
        "gradient": abs(both.gradient - gradient).max(),
        "amplitudes": max(abs(read.amplitudes[k] - state[k]) for k in wanted.tolist()),
        "retries": both.retries + alone.retries + read.retries,
    }
    worst = np.max(list(found.values()))
    if worst <= 1e-10:
        for path in files:
            path.unlink()
    return worst, label + "".join(f" {name}={size:.1e}" for name, size in found.items())


def main(folder, first, stop, seconds="inf"):
    logging.getLogger("qshard").setLevel(logging.ERROR)
    Path(folder).mkdir(parents=True, exist_ok=True)
    end = time.monotonic() + float(seconds)
    with qshard.Connection() as cluster:
        for seed in range(int(first), int(stop)):
            if time.monotonic() > end:
                break
            worst, line = errors(seed, Path(folder), cluster)
            print("ok  " if worst <= 1e-10 else "FAIL", line, flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
