"""Problems that random ones do not reach, and a Python session in trouble: extremes.py FOLDER"""

import math
import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import oracle
import pennylane as qml
from commands import ask, claim
from oracle import Op
from problems import Dice, conserving, molecule
from scipy.stats import unitary_group

import qshard

TERMS = {(0, 1): 1.0, (3, 0): 0.5, (5, 7): -0.3, (8, 2): 0.7}


def compare(cluster, label, ops, qubits, params, terms=TERMS, scale=1.0, **options):
    Path("c.qasm").write_text(oracle.qasm(ops, qubits, len(params)))
    Path("h.txt").write_text(oracle.operator_text(terms))
    _, energy, gradient = oracle.solve(ops, qubits, np.array(params), terms)
    try:
        got = qshard.evaluate("c.qasm", "h.txt", params, gradient=True, cluster=cluster, **options)
    except qshard.QshardError as error:
        return claim(False, f"{label}: {error!r:.300}")
    error = max(abs(got.energy - energy), *abs(got.gradient - gradient)) / scale
    return claim(error < 1e-10 and not got.retries, f"{label}: {error:.0e}")


def deep(cluster):
    rng = np.random.default_rng(0)
    for angle in math.pi / 2, math.pi, math.pi / 2 + 1e-9, 3.0, 1e6:
        for names in ("ry", "ry"), ("rx", "ry"):
            ops = []
            for k in range(3000):
                a, b = rng.permutation(4)[:2].tolist()
                ops += [Op(names[k % 2], [a], [f"t{k % 2}"]), Op("cx", [a, b])]
            compare(cluster, f"3,000 {names} by {angle}", ops, 4, [angle, -angle], scale=30)
    for tiny in 9e-16, 9e-14, 2e-13:
        ops = [Op("ry", [0], ["t0"]), *[Op("ry", [0], [repr(tiny)]), Op("z", [1])] * 20_000]
        compare(cluster, f"20,000 angles of {tiny}", ops, 4, [1.0])


def scaled(cluster):
    dice = Dice(5)
    dice.constant = dice.special = 0.1
    ops, terms = conserving(dice, 14, False), molecule(dice, 14, False)
    for factor in 1e-20, 1e-12, 1e3, 1e6, 1e7:
        more = {key: weight * factor for key, weight in terms.items()}
        label = f"a molecule times {factor:g}"
        compare(cluster, label, ops, 14, [0.3] * 9, more, max(1, factor), ranks=3, threads=1)


def rounded_unitaries(cluster):
    matrix = unitary_group.rvs(8, random_state=1)
    builder, state = qshard.CircuitBuilder(3), np.eye(8)[0]
    for _ in range(2000):
        builder.unitary(0, 1, 2, matrix=matrix.round(12))
        state = matrix @ state
    got = qshard.simulate(builder.build(), amplitudes=range(8), cluster=cluster)
    error = max(abs(got.amplitudes[k] - state[k]) for k in range(8))
    claim(error < 1e-8 and not got.retries, f"2,000 matrices given to 12 digits: {error:.0e}")


def interrupted(cluster):
    """Ctrl-C in a notebook must not leave its answer for the next call."""
    builder = qshard.CircuitBuilder(18)
    angle = builder.parameter()
    for qubit in range(18):
        builder.ry(angle, qubit)
    circuit, operator = builder.build(), qshard.PauliSum.from_terms([(1.0, "Z17")])

    def error_at(x):
        got = qshard.evaluate(circuit, operator, [x], gradient=True, cluster=cluster, ranks=3)
        return abs(got.energy - math.cos(x))

    rng, errors = np.random.default_rng(1), [error_at(0.5)]
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    for _ in range(40):
        try:
            signal.setitimer(signal.ITIMER_REAL, rng.uniform(0.001, 0.1))
            for _ in range(1000):
                errors.append(error_at(rng.normal()))
        except KeyboardInterrupt:
            errors.append(error_at(rng.normal()))
    with ThreadPoolExecutor(6) as pool:
        errors += pool.map(error_at, rng.normal(size=60))
    claim(max(errors) < 1e-10, f"{len(errors)} answers between interrupts and from six threads")


def pennylane_device(_):
    def circuit(x):
        qml.BasisState(np.array([1, 1, 0, 0, 1, 0, 0, 0]), wires=list("abcdefgh"))
        qml.DoubleExcitation(x[0], wires=list("abcd"))
        qml.FermionicSingleExcitation(x[1] * x[0], wires=list("efgh"))
        qml.ctrl(qml.Rot(*x, wires="h"), "a", [0])
        qml.adjoint(qml.IsingXY(x[2], wires=["g", "b"]))
        qml.PauliRot(x[1] ** 2, "XYZ", wires=list("hca"))
        return qml.expval(qml.X("h") @ qml.Z("b") + 0.3 * qml.Z("a") + qml.Hadamard("e"))

    x = qml.numpy.array([0.4, -1.1, 0.8])
    devices = qml.device("default.qubit"), qml.device("qshard.qubit", ranks=3)
    theirs, ours = ([(f := qml.QNode(circuit, d))(x), *qml.grad(f)(x)] for d in devices)
    claim(np.abs(np.subtract(ours, theirs)).max() < 1e-10, "PennyLane's own device agrees")


def racing_commands(_):
    """Four commands start one new run at once, as a job array does, and one loses its reader."""
    ops = [Op(name, [q], ["t0"]) for q in range(8) for name in ("ry", "rx")]
    Path("r.qasm").write_text(oracle.qasm(ops, 8, 1))
    Path("r.txt").write_text(oracle.operator_text(TERMS))
    command = ["train", "r.qasm", "r.txt", "--steps", "300", "--ranks", "2", "--json", "--run"]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    racers = [subprocess.Popen(["qshard", *command, "race"], **pipes) for _ in range(4)]
    said = [racer.communicate(timeout=300) for racer in racers]
    told = [line for out, _ in said for line in out.splitlines()]
    print([(racer.returncode, err[-150:]) for racer, (_, err) in zip(racers, said, strict=True)])
    claim(any(racer.returncode == 0 for racer in racers), "one of four racing commands finishes")
    claim(len(told) == len(set(told)) <= 300, f"they report {len(told)} steps, none twice")
    piped = subprocess.Popen(["qshard", *command, "piped"], **pipes)
    piped.stdout.readline(), piped.stdout.close(), piped.wait(300)
    claim("Traceback" not in (errors := piped.stderr.read()), f"a closed pipe: {errors!r}")
    ask(*command, "piped"), ask(*command, "race")
    race, twin = ([row["energy"] for row in ask("history", run)] for run in ("race", "piped"))
    claim(race == twin and len(race) == 300, "both runs have the same bits")


def main(folder):
    Path(folder).mkdir(parents=True)
    os.chdir(folder)
    with qshard.Connection() as cluster:
        checks = scaled, interrupted, racing_commands, rounded_unitaries, pennylane_device, deep
        for check in checks:
            try:
                check(cluster)
            except Exception as error:
                claim(False, f"{check.__name__}: {error!r:.400}")


if __name__ == "__main__":
    main(*sys.argv[1:])
