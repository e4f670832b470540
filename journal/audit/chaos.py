"""Signals at random times under load: python chaos.py FOLDER local|directory|etcd SEED SECONDS

Victims come from `status --json`, or are any process that carries this script's mark. Timeouts
are the defaults. Each evaluation asks a new question, so that a stale or crossed answer shows.
"""

import json
import os
import random
import secrets
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import numpy as np
import oracle
import psutil
from commands import ask, claim, qshard
from problems import INPUTS, Dice, conserving, generic, molecule

import qshard as api

MARK = "QSHARD_AUDIT_MARK"
QUBITS = 14


def marked(mark):
    found = []
    for process in psutil.process_iter():
        with suppress(psutil.Error):
            if process.environ().get(MARK) == mark and process.status() != psutil.STATUS_ZOMBIE:
                found.append(process)
    return found


def send(number, processes):
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(number)


class Trial:
    def __init__(self, ledger, seed):
        self.rng, self.mark, self.over = random.Random(seed), secrets.token_hex(8), False
        self.env = os.environ | {MARK: self.mark}
        self.where = [] if ledger == "local" else ["--cluster", "cluster.toml"]
        self.record, self.lock, self.problems = [], threading.Lock(), []
        dice = Dice(seed)
        dice.constant, dice.special = 0.2, 0.0
        for name in "ab":
            ops = conserving(dice, QUBITS, False) if name == "a" else []
            while len(ops) < 150:
                ops += generic(dice, QUBITS) if name == "b" else conserving(dice, QUBITS, False)
            self.problems.append((name, ops, terms := molecule(dice, QUBITS, False)))
            Path(f"{name}.qasm").write_text(oracle.qasm(ops, QUBITS, INPUTS))
            Path(f"{name}.txt").write_text(oracle.operator_text(terms))
        Path("p.txt").write_text("0.3\n" * INPUTS)
        self.runs = {"adam": "ab"[seed % 2], "spsa": "ba"[seed % 2], "sgd": "b"}

    def note(self, kind, **fields):
        with self.lock, Path("record.jsonl").open("a") as file:
            self.record.append(entry := {"kind": kind, "at": time.time(), **fields})
            print(json.dumps(entry), file=file)

    def train_command(self, run, steps, name=None):
        files = f"{self.runs[run]}.qasm", f"{self.runs[run]}.txt", "--params", "p.txt"
        more = "--optimizer", run, "--ranks", 6, "--threads", 1, "--save-state", 3
        return ["train", *files, "--run", name or run, "--steps", steps, *more]

    def up(self):
        answer = qshard("cluster", "up", "--nodes", 4, "--slots", 2, env=self.env)
        self.note("up", code=answer.code, said=answer.err)

    def train(self, run):
        """Runs the same command again whenever it ends, and raises its goal when that is met."""
        goal = 40
        while not self.over:
            self.current = run
            command = [*map(str, self.train_command(run, goal)), *self.where, "--json"]
            with Path(f"{run}.err").open("w+") as errors:
                client = subprocess.Popen(
                    ["qshard", *command],
                    stdout=subprocess.PIPE,
                    stderr=errors,
                    env=None if self.where else self.env,
                )
                for line in client.stdout:
                    self.note("step", run=run, client=client.pid, row=json.loads(line))
                code, _ = client.wait(), errors.seek(0)
                self.note("exit", run=run, code=code, said=errors.read())
            goal += 100 * (code == 0)
        return goal

    def poll(self):
        while not self.over:
            run, asked = self.rng.choice(list(self.active)), time.time()
            answer = qshard("status", run, *self.where, "--json")
            self.note("status", run=run, asked=asked, said=answer.err, rows=answer.rows)

    def question(self, connection, seed):
        rng = np.random.default_rng(seed)
        while not self.over:
            name, ops, terms = self.problems[rng.integers(2)]
            params = rng.uniform(-2, 2, INPUTS)
            options = {"ranks": int(rng.integers(1, 7)), "threads": 1, "cluster": connection}
            try:
                got = api.evaluate(f"{name}.qasm", f"{name}.txt", params, gradient=True, **options)
            except api.QshardError as error:
                self.note("unanswered", said=str(error))
                continue
            _, energy, gradient = oracle.solve(ops, QUBITS, params, terms)
            error = max(abs(got.energy - energy), *abs(got.gradient - gradient))
            self.note("answer", params=params.tolist(), energy=got.energy, error=error)

    def strike(self):
        ours, rng = marked(self.mark), self.rng
        target = rng.choice(["any", "any", "any", "several", "rank", "coordinator", "tree", "all"])
        victims = rng.sample(ours, min(len(ours), 3 if target == "several" else 1))
        if target in ("rank", "coordinator"):
            rows = qshard("status", self.current, *self.where, "--json").rows
            listed = [row["ranks"] if target == "rank" else [row["coordinator"]] for row in rows]
            pids = {each["pid"] for group in listed for each in group if each}
            victims = [each for each in marked(self.mark) if each.pid in pids][-1:]
        elif target == "tree" and victims:
            with suppress(psutil.NoSuchProcess):
                victims += [each for each in victims[0].children(recursive=True) if each in ours]
        elif target == "all":
            victims = ours
        number = rng.choice([signal.SIGKILL] * 3 + [signal.SIGSTOP] * 3 + [signal.SIGTERM])
        if victims:
            self.note("fault", target=target, signal=number.name, pids=[p.pid for p in victims])
        send(number, victims)
        if number == signal.SIGSTOP:
            time.sleep(rng.choice([0.2, 2, 4, 12]))
            send(signal.SIGCONT, victims)
        time.sleep(rng.uniform(0, 3))
        if self.where:
            self.up()

    def entries(self, kind, run=None):
        return [e for e in self.record if e["kind"] == kind and run in (None, e.get("run"))]

    def judge(self, run, goal):
        ask(*self.train_command(run, goal), *self.where)
        twin = ask(*self.train_command(run, goal, f"twin-{run}"))
        history = {row["step"]: row for row in ask("history", run, *self.where)}
        told, energies = self.entries("step", run), {row["step"]: row["energy"] for row in twin}
        claim(list(history) == list(range(1, goal + 1)), f"9: {run} holds {goal} steps once each")
        claim(all(history[k]["energy"] == e for k, e in energies.items()), "8: twin's energies")
        kept = all(e["row"] == history[e["row"]["step"]] for e in told)
        claim(told and kept, f"4, 5: all {len(told)} reported steps are in the history unchanged")
        for client in {e["client"] for e in told}:
            steps = [e["row"]["step"] for e in told if e["client"] == client]
            if steps != list(range(steps[0], steps[-1] + 1)):
                claim(False, f"9: client {client} was told {steps}")
        (ours,), (theirs,) = ask("status", run, *self.where), ask("status", f"twin-{run}")
        claim(all(ours[key] == theirs[key] for key in ("params", "energy")), "8: twin's result")
        _, ops, terms = next(each for each in self.problems if each[0] == self.runs[run])
        seen = [(e, row) for e in self.entries("status", run) for row in e["rows"] if row["step"]]
        stale = [
            row
            for e, row in seen
            if any(t["at"] < e["asked"] and t["row"]["step"] > row["step"] for t in told)
        ]
        if seen:
            claim(not stale, f"5: {len(stale)} of {len(seen)} statuses are behind a reported step")
        errors = [
            abs(row["energy"] - oracle.solve(ops, QUBITS, np.array(row["params"]), terms)[1])
            for row in [ours, *(row for _, row in seen[:: len(seen) // 6 + 1])]
        ]
        claim(max(errors) < 1e-10, f"1, 6: energies belong to their params to {max(errors):.0e}")
        claim((verdict := qshard("verify", run, *self.where)).code == 0, f"6: verify {verdict}")

    def play(self, seconds):
        self.active = list(self.runs)[: 3 if self.where else 1]
        self.current = self.active[0]
        with ThreadPoolExecutor(8) as pool:
            goals = {run: pool.submit(self.train, run) for run in self.active}
            others = [pool.submit(self.poll)]
            if self.where:
                connection = api.Connection("cluster.toml")
                others += [pool.submit(self.question, connection, seed) for seed in range(3)]
            try:
                end = time.monotonic() + seconds
                while time.monotonic() < end:
                    self.strike()
            finally:
                self.over = True
            for each in others:
                each.result()
        for run, goal in goals.items():
            self.judge(run, goal.result())
        errors = [e["error"] for e in self.entries("answer")]
        if self.where:
            claim(errors and max(errors) < 1e-10, f"1, 9: {len(errors)} evaluations are right")
        claim(not self.entries("unanswered"), f"7: unanswered {self.entries('unanswered')}")
        logs = [path.read_text() for path in Path().rglob("node.log")]
        said = [e.get("said", "") for e in self.record]
        claim(not any("Traceback" in text for text in logs + said), "10: no traceback")
        exits = Counter(
            (e["code"], e["said"][-90:] * (e["code"] > 0)) for e in self.entries("exit")
        )
        print("faults", Counter(e["signal"] for e in self.entries("fault")), "exits", exits)


def main(folder, ledger, seed, seconds):
    Path(folder).mkdir(parents=True)
    os.chdir(folder)
    trial = Trial(ledger, int(seed))
    try:
        if trial.where:
            hosts, port = "127.0.0.1," * 3, 9000 + 16 * (int(seed) % 50)
            qshard("cluster", "init", "--hosts", hosts, "--ledger", ledger, "--port", port)
            trial.up()
        trial.play(float(seconds))
        if trial.where:
            qshard("cluster", "down")
        _, left = psutil.wait_procs(marked(trial.mark), 10)
        claim(not left, f"13: processes left behind: {left}")
    finally:
        send(signal.SIGKILL, marked(trial.mark))


if __name__ == "__main__":
    main(*sys.argv[1:])
