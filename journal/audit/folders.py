"""What users do to a run's folder while a command works in it: python folders.py FOLDER"""

import os
import shutil
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import oracle
import psutil
from chaos import send
from commands import ask, claim, qshard
from oracle import Op


def command(operator, run, steps):
    return "train", "c.qasm", operator, "--params", "p.txt", "--run", run, "--steps", steps


@contextmanager
def training(run):
    """Frozen after a few steps. The block wakes it."""
    arguments = ["qshard", *map(str, command("a.txt", run, 3000)), "--json"]
    client = psutil.Popen(arguments, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    for _ in range(5):
        client.stdout.readline()
    send(signal.SIGSTOP, family := [client, *client.children(recursive=True)])
    try:
        yield client, lambda: send(signal.SIGCONT, family)
    finally:
        send(signal.SIGKILL, family)


def energies(run):
    return [row["energy"] for row in ask("history", run)]


def replaced(steps, operator):
    """`rm -rf RUN` and a new start, with the old command forgotten in another terminal."""
    run = f"replaced-{steps}-{operator}"
    with training(run) as (client, wake):
        reached = ask("status", run)[0]["step"]
        shutil.rmtree(run)
        ask(*command(operator, run, steps or reached), "--learning-rate", 0.02)
        before = energies(run)
        wake()
        _, errors = client.communicate(timeout=300)
    after = qshard("history", run, "--json")
    holds = client.returncode != 0 and [row["energy"] for row in after.rows] == before
    label = f"the old command leaves the new run of {len(before)} steps alone"
    claim(
        holds and qshard("verify", run).code == 0, f"{label}: {len(after.rows)} {errors[-200:]!r}"
    )


def removed():
    with training("removed") as (client, wake):
        shutil.rmtree("removed")
        wake()
        _, errors = client.communicate(timeout=300)
    holds = client.returncode != 0 and "Traceback" not in errors
    claim(holds, f"a removed run ends its command: {errors[-200:]!r}")


def copied():
    with training("original") as (client, wake):
        shutil.copytree("original", "copy")
        wake()
        (status,) = ask("status", "copy")
        claim(status["state"] != "running", f"a copy is {status['state']}")
        stopped, resumed = qshard("stop", "copy"), qshard("resume", "copy", "--steps", 3000)
        client.communicate(timeout=300)
    claim(client.returncode == 0, f"stopping a copy spares the original: {stopped}")
    claim(resumed.code == 0 and energies("copy") == energies("original"), f"it resumes: {resumed}")


def confused():
    ask(*command("a.txt", "trained", 2))
    ask("simulate", "c.qasm", "--run", "simulated")
    for line in (
        ("simulate", "c.qasm", "--run", "trained"),
        ("simulate", "c.qasm", "--params", "p.txt", "--run", "simulated"),
        ("resume", "simulated", "--steps", 3),
        command("a.txt", "simulated", 2),
    ):
        claim((answer := qshard(*line)).code == 2, f"{line}: {answer}")


def main(folder):
    Path(folder).mkdir(parents=True)
    os.chdir(folder)
    Path("c.qasm").write_text(oracle.qasm([Op("ry", [q], ["t0"]) for q in range(8)], 8, 1))
    for name, text in ("a.txt", "1.0 [Z0]"), ("b.txt", "100.0 [X1]"), ("p.txt", "0.3"):
        Path(name).write_text(text)
    with ThreadPoolExecutor(4) as pool:
        jobs = [pool.submit(replaced, n, file) for n in (1, 0, 900) for file in ("a.txt", "b.txt")]
        for job in jobs + [pool.submit(each) for each in (removed, copied, confused)]:
            if job.exception():
                claim(False, repr(job.exception()))


if __name__ == "__main__":
    main(*sys.argv[1:])
