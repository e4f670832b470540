"""Every key, flag and exit code that scripts rely on, and bad input: python interface.py FOLDER"""

import gzip
import os
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import oracle
from commands import ask, claim, qshard
from oracle import Op

QUBITS = 10
OPS = [
    op
    for layer in range(2)
    for q in range(QUBITS)
    for op in (Op("ry", [q], [f"t{(q + 3 * layer) % 7}"]), Op("crz", [q, (q + 3) % 10], ["t7"]))
]
TERMS = {(0, 0): -7.5} | {(3 << q, q % 2 << q): 0.3 + q / 9 for q in range(9)} | {(0, 513): 1.0}
START = np.linspace(0.1, 1.9, 8)
STEP_KEYS = {"step", "energy", "seconds", "retries", "active_ranks", "bytes_sent"}
FILES = "c.qasm", "h.txt", "--params", "p.txt"
THIN = "--threads", 1


def evaluating():
    _, energy, gradient = oracle.solve(OPS, QUBITS, START, TERMS)
    for ranks, active in (1, 1), (3, 3), (11, 11), (16, 16), (19, 16):
        answer = qshard("evaluate", *FILES, "--gradient", "--ranks", ranks, *THIN, "--json")
        (row,) = answer.rows
        error = max(abs(row["energy"] - energy), *abs(gradient - row["gradient"]))
        claim(error < 1e-10 and row["active_ranks"] == active, f"evaluate on {ranks}: {error:.0e}")
        claim({"seconds", "setup_seconds", "bytes_sent"} <= row.keys(), "evaluate's keys")
        claim(
            ("spare" in answer.err.lower()) == (ranks > active), f"spares are announced: {answer}"
        )
    (row,) = ask("evaluate", "c.qasm", "h.gz", "--spares", 1, "--ranks", 2, "--min-ranks", 2)
    energy = oracle.solve(OPS, QUBITS, 0 * START, TERMS)[1]
    claim(abs(row["energy"] - energy) < 1e-10, "gzip, no --params, spares")


def simulating():
    state = oracle.state_of(OPS, QUBITS, START).ravel()
    command = "simulate", "c.qasm", "--params", "p.txt", "--amplitudes", "0,5,1023,5"
    rows = [
        ask(*command, "--shots", 200_000, "--seed", 4, *THIN, *more)[0]
        for more in ((), ("--ranks", 5, "--transport", "tcp", "--layout", "9,8,7,6,5,4,3,2,1,0"))
    ]
    for row in rows:
        error = max(abs(complex(*row["amplitudes"][str(k)]) - state[k]) for k in (0, 5, 1023))
        claim(error < 1e-10 and {"seconds", "setup_seconds"} <= row.keys(), "simulate")
        counts = np.array([row["counts"].get(str(k), 0) for k in range(1024)])
        means = 200_000 * abs(state) ** 2
        score = ((counts - means) ** 2 / means)[means > 10].mean()
        claim(counts.sum() == 200_000 and 0.8 < score < 1.2, f"samples: chi squared {score:.2f}")
    claim(rows[0]["counts"] == rows[1]["counts"], "a seed gives the same counts on any ranks")


def planning():
    for files in FILES[:1], FILES[:2]:
        (row,) = ask("plan", *files, "--ranks", 4)
        phases = {"forward", "hamiltonian", "backward"}
        holds = all(row[key].keys() >= phases for key in ("remaps", "exchanged_shards"))
        claim(holds and row["memory_per_rank_bytes"] > 0, f"plan {files}")


def training(optimizer):
    def train(run, steps, *more):
        chosen = "--optimizer", optimizer, "--learning-rate", 0.05, "--ranks", 3, *THIN
        return ask("train", *FILES, "--run", run, "--steps", steps, *chosen, *more)

    whole = train(f"{optimizer}-twin", 12, "--save-state", "never")
    parts = train(optimizer, 3) + train(optimizer, 3) + train(optimizer, 5, "--save-state", 2)
    parts += ask("resume", optimizer, "--steps", 8, "--ranks", 1)
    parts += ask("resume", optimizer, "--steps", 12, "--ranks", 6, "--transport", "tcp", *THIN)
    claim(all(row.keys() >= STEP_KEYS for row in parts), "train's keys")
    found, wanted = ([(row["step"], row["energy"]) for row in rows] for rows in (parts, whole))
    claim(found == wanted, f"{optimizer} in five commands has the bits of one")
    (status,) = ask("status", optimizer)
    claim({"state", "step", "manifest", "coordinator", "ranks"} <= status.keys(), "status's keys")
    energy = oracle.solve(OPS, QUBITS, np.array(status["params"]), TERMS)[1]
    claim(abs(status["energy"] - energy) < 1e-10, f"{optimizer}: energy belongs to params")
    claim(qshard("verify", optimizer).code == 0, "verify")
    shutil.copytree(optimizer, f"{optimizer} é copy")
    rows = ask("resume", f"{optimizer} é copy", "--steps", 14, "--replan", *THIN)
    claim([row["step"] for row in rows] == [13, 14], "a copied run goes on with --replan")
    if optimizer in ("sgd", "adam"):
        x, mean, square = START, 0, 0
        for step, row in enumerate(whole, 1):
            _, energy, slope = oracle.solve(OPS, QUBITS, x, TERMS)
            mean, square = 0.9 * mean + 0.1 * slope, 0.999 * square + 0.001 * slope**2
            adam = mean / (1 - 0.9**step) / (np.sqrt(square / (1 - 0.999**step)) + 1e-8)
            x, error = x - 0.05 * (slope if optimizer == "sgd" else adam), energy - row["energy"]
        claim(abs(error) < 1e-9, f"{optimizer} follows the textbook: {error:.0e}")


HEAD = 'OPENQASM 3.0;\ninclude "stdgates.inc";\n'
TEXTS = {
    "empty": "",
    "binary": "\0\1\2" * 50,
    "page.html": "<!DOCTYPE html><html>404</html>",
    "pointer": "version https://git-lfs.github.com/spec/v1\noid sha256:00\nsize 12\n",
    "wide.qasm": HEAD + "qubit[44] q; h q;",
    "wider.qasm": HEAD + "qubit[60] q; h q;",
    "none.qasm": HEAD,
    "fixed.qasm": HEAD + "qubit[10] q; h q;",
    "log.qasm": HEAD + "input float a; qubit[10] q; ry(log(a)) q[0];",
    "root.qasm": HEAD + "input float a; qubit[10] q; ry(sqrt(a)) q[0];",
    "steep.qasm": HEAD + "input float a; qubit[10] q; ry(1e12 * a) q[0];",
    "divided.qasm": HEAD + "qubit[10] q; ry(1.0/0) q[0];",
    "twice.qasm": HEAD + "qubit[10] q; cx q[1], q[1];",
    "far.txt": "1.0 [Z10]",
    "nan.txt": "nan [Z0]",
    "huge.txt": "1e30 [Z0] +\n1.0 [X1]",
    "vast.txt": "1e308 [Z0] +\n1e308 [Z0]",
    "large.txt": "1e9 [Z0] +\n1.0 [X1]",
    "larger.txt": "1e12 [Z0] +\n1.0 [X1]",
    "constant.txt": "2.5 []",
    "zero.txt": "0.0 [Z0]",
    "imaginary.txt": "1j [Z0]",
    "short.txt": "1\n2\n",
    "nans.txt": "nan\n" * 8,
    "commas.txt": "0,5\n" * 8,
    "giant.txt": "1e300\n" * 8,
    "one.txt": "0.5\n",
}
CODES = {
    0: """evaluate c.qasm constant.txt --gradient --ranks 3 | evaluate c.qasm zero.txt --gradient
        evaluate fixed.qasm h.txt --gradient --ranks 2 | evaluate c.qasm large.txt --gradient
        evaluate windows.qasm windows.txt | train c.qasm constant.txt --run k --steps 3
        train c.qasm zero.txt --run l --steps 3 --optimizer lbfgs | evaluate root.qasm h.txt
        evaluate c.qasm h.txt --params giant.txt --gradient | simulate c.qasm | status done
        train c.qasm h.txt --run a/b/c --steps 1 | history done""",
    2: """evaluate missing h.txt | evaluate c.qasm missing | evaluate h.txt c.qasm
        evaluate . h.txt | evaluate empty h.txt | evaluate c.qasm empty | evaluate binary h.txt
        evaluate c.qasm page.html | evaluate c.qasm pointer | evaluate c.qasm cut.gz
        evaluate none.qasm h.txt | evaluate log.qasm h.txt | evaluate root.qasm h.txt --gradient
        evaluate divided.qasm h.txt | evaluate twice.qasm h.txt | evaluate c.qasm far.txt
        evaluate c.qasm nan.txt | evaluate c.qasm imaginary.txt | evaluate c.qasm vast.txt
        evaluate c.qasm larger.txt --gradient
        evaluate c.qasm huge.txt | evaluate c.qasm huge.txt --gradient
        evaluate c.qasm h.txt --params short.txt | evaluate c.qasm h.txt --params nans.txt
        evaluate c.qasm h.txt --params commas.txt | evaluate c.qasm h.txt --params empty
        evaluate c.qasm h.txt --ranks 0 | evaluate c.qasm h.txt --threads 0
        evaluate c.qasm h.txt --spares -1 | evaluate c.qasm h.txt --transport mpi
        evaluate c.qasm h.txt --layout 0,1 | evaluate c.qasm h.txt --layout a,b
        evaluate c.qasm h.txt --cluster missing | evaluate c.qasm h.txt --cluster h.txt
        simulate c.qasm --amplitudes 1024 | simulate c.qasm --amplitudes -1
        simulate c.qasm --shots -1 | simulate c.qasm --marginals 1,1 | plan c.qasm --ranks 0
        train c.qasm h.txt --run m --steps -1 | train c.qasm h.txt --run h.txt --steps 1
        train c.qasm h.txt --run h.txt/x --steps 1 | train c.qasm h.txt --steps 1
        train c.qasm h.txt --run n --steps 1 --learning-rate nan
        train c.qasm h.txt --run o --steps 1 --save-state 0
        train c.qasm h.txt --run p --steps 1 --optimizer newton
        train c.qasm h.txt --run done --steps 9 --optimizer sgd
        train steep.qasm h.txt --params one.txt --run v --steps 3 --ranks 3 --optimizer lbfgs
        train c.qasm zero.txt --run done --steps 9
        train c.qasm h.txt --run done --steps 9 --params p.txt
        resume missing | status missing | verify missing | status h.txt | resume documents
        cluster status missing | node --cluster missing | frobnicate""",
    3: """simulate wide.qasm | evaluate wide.qasm h.txt --ranks 4
        train wide.qasm h.txt --run q --steps 1 | plan wide.qasm --ranks 2 --memory-gib 8""",
    None: """simulate wider.qasm
        train fixed.qasm h.txt --run r --steps 2 | train c.qasm h.txt --run s --steps 0
        train c.qasm h.txt --params p.txt --run t --steps 4 --optimizer sgd --learning-rate 1e308
        train log.qasm h.txt --params one.txt --run u --steps 40 --optimizer sgd --learning-rate 9
        evaluate c.qasm h.txt --ranks 2 --min-ranks 3
        simulate c.qasm --shots 5 --seed -1 | simulate c.qasm --shots 5 --seed 99999999999999999999
        train c.qasm h.txt --run documents --steps 1 --save-state 1
        evaluate c.qasm h.txt --ranks 17 --min-ranks 17 --threads 1""",
}


def exit_code(case):
    code, line = case
    answer = qshard(*line.split(), *["--json"] * (not line.startswith(("node", "stop", "hist"))))
    clean = "Traceback" not in answer.err and "damaged" not in answer.err
    finite = '"energy":null' not in answer.out.replace(" ", "") and "NaN" not in answer.out
    holds = answer.code in ((0, 2, 3) if code is None else (code,))
    claim(holds and clean and finite, f"{line} -> {answer}")


def main(folder):
    Path(folder).mkdir(parents=True)
    os.chdir(folder)
    texts = {"c.qasm": oracle.qasm(OPS, QUBITS, 8), "h.txt": oracle.operator_text(TERMS)}
    for name, text in (TEXTS | texts | {"p.txt": "\n".join(map(repr, START.tolist()))}).items():
        Path(name).write_text(text)
    for name, text in zip(("windows.qasm", "windows.txt"), texts.values(), strict=True):
        Path(name).write_text(text, encoding="utf-8-sig", newline="\r\n")
    Path("h.gz").write_bytes(packed := gzip.compress(texts["h.txt"].encode()))
    Path("cut.gz").write_bytes(packed[:-20])
    own = [Path("documents", name, "thesis.tex") for name in ("", "shards/x", "log", "objects")]
    for path in own:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text("mine")
    ask("train", "c.qasm", "h.txt", "--run", "done", "--steps", 3)
    cases = [
        (code, line.strip())
        for code, lines in CODES.items()
        for line in lines.replace("|", "\n").splitlines()
    ]
    with ThreadPoolExecutor(6) as pool:
        jobs = [pool.submit(training, name) for name in ("adam", "lbfgs", "sgd", "spsa")]
        jobs += [pool.submit(each) for each in (evaluating, simulating, planning)]
        for job in jobs + [pool.submit(exit_code, case) for case in cases]:
            if job.exception():
                claim(False, repr(job.exception()))
    for line in "stop done", "resume done", "resume done --steps 1":
        exit_code((0, line))
    claim(all(path.exists() for path in own), "a user's files in a run's folder are kept")


if __name__ == "__main__":
    main(*sys.argv[1:])
