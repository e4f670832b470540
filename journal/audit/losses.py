"""Lost machines and disks, too few ranks, and a wrong secret: python losses.py FOLDER"""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import psutil
from chaos import Trial, marked, send
from commands import ask, claim, qshard


def await_state(trial, wanted):
    deadline = time.monotonic() + 200
    while time.monotonic() < deadline:
        if any(map(wanted, qshard("status", "adam", *trial.where, "--json").rows)):
            return
    raise TimeoutError


def lose(trial, *names):
    """Their processes and their disks."""
    ours = {each.pid: each for each in marked(trial.mark)}
    for node in ask("cluster", "status")[0]["nodes"]:
        if node["name"] in names:
            process = ours[node["pid"]]
            root = [process, *(each for each in process.parents() if each.pid in ours)][-1]
            send(signal.SIGKILL, family := [root, *root.children(recursive=True)])
            psutil.wait_procs(family, 5)
            shutil.rmtree(Path("cluster-data/nodes", node["name"]))


def play(trial):
    command = [*map(str, trial.train_command("adam", 10**6)), *trial.where, "--min-ranks", "4"]
    with Path("out").open("w") as out, Path("err").open("w") as err:
        client = subprocess.Popen(["qshard", *command, "--json"], stdout=out, stderr=err)
    await_state(trial, lambda status: status["step"] > 5)
    lose(trial, "node0", "node3")
    await_state(trial, lambda status: len(status["ranks"]) == 4)
    trial.up()
    await_state(trial, lambda status: len(status["ranks"]) == 6)
    qshard("cluster", "down")
    qshard("cluster", "up", "--nodes", 3, "--slots", 1, env=trial.env)
    await_state(trial, lambda status: status["state"] == "refused")
    trial.up()
    await_state(trial, lambda status: len(status["ranks"]) == 5)
    text = re.sub("[0-9a-f]{64}", "0" * 64, Path("cluster.toml").read_text())
    Path("wrong.toml").touch(0o600), Path("wrong.toml").write_text(text)
    for line in ("status", "adam"), ("stop", "adam"), ("evaluate", "a.qasm", "a.txt"):
        answer = qshard(*line, "--cluster", "wrong.toml", "--json")
        claim(answer.code and not answer.out, f"14: {line[0]} with another secret: {answer}")
    qshard("stop", "adam", *trial.where), client.wait(100)
    told, said = [*map(json.loads, Path("out").read_text().splitlines())], Path("err").read_text()
    claim("4 of 6" in said and re.search("3 healthy.*at least 4", said), "11: both are announced")
    claim(min(row["active_ranks"] for row in told) >= 4, "11: no step is below --min-ranks")
    for row in told:
        trial.note("step", run="adam", client=0, row=row)
    lose(trial, "node1")
    trial.up()
    answer = qshard("verify", "adam", *trial.where)
    claim(answer.code and "missing" in answer.out + answer.err, f"6: lost shards: {answer}")
    trial.judge("adam", ask("status", "adam", *trial.where)[0]["step"] + 5)


def main(folder):
    Path(folder).mkdir(parents=True)
    os.chdir(folder)
    trial = Trial("etcd", 0)
    try:
        qshard("cluster", "init", "--hosts", "127.0.0.1," * 3, "--ledger", "etcd", "--port", 9900)
        trial.up()
        play(trial)
        qshard("cluster", "down")
    finally:
        send(signal.SIGKILL, marked(trial.mark))


if __name__ == "__main__":
    main(*sys.argv[1:])
