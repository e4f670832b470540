"""Saving, verifying, restoring and sampling with guest shards: guests.py NEW_FOLDER SEED"""

import json
import random
import re
import subprocess
import sys
import time
from pathlib import Path

import stored
import workload
from commands import ask, claim
from machines import Machines, isolate, send
from recorder import QUERIES, training

ANSWERS = "amplitudes", "counts", "marginals"


def last(done):
    assert done.returncode == 0, done.stderr
    return json.loads(done.stdout.splitlines()[-1])


def answers(row):
    return json.dumps([row[key] for key in ANSWERS], sort_keys=True)


def check_files(machines, name, problem):
    """Returns the files of the guests and of the others."""
    manifest = last(machines.ask("status", name))["manifest"]
    shards, data = manifest["shards"], machines.folder / "data"
    attempts = (folder.name for folder in data.glob(f"*/shards/{name}/*"))
    newest = max(attempts, key=lambda attempt: [*map(int, re.findall(r"\d+", attempt)[:2])])
    named = {shard["file"].partition("/")[0] for shard in shards}
    claim(named == {newest}, f"{name}: the manifest names {named}, and the files are in {newest}")
    files = sorted(data.glob(f"*/shards/{name}/{newest}/*"), key=lambda file: file.name)
    owners = [shard["owner"] for shard in shards]
    first = next((k for k in range(1, len(owners)) if owners[k] < owners[k - 1]), len(owners))
    values = stored.doubles(files, manifest["layout"])
    error = stored.distance(values, stored.exact_state(problem, manifest["params"]))
    claim(
        first < len(files)
        and error < 1e-10
        and stored.digest(values) == manifest["state"]["digest"],
        f"{name}: {len(files) - first} guests on {max(owners) + 1} ranks, {error:.0e} from Qiskit",
    )
    return files[first:], files[:first]


def damaged_guests(machines, name, problem, draw):
    last(machines.ask(*training(problem, 8, name, 2, "never")))
    machines.kill(7)
    last(machines.ask("resume", name, "--steps", 4, "--save-state", "final"))
    guests, homes = check_files(machines, name, problem)
    for harm in "altered", "short", "missing", "swapped":
        guest = draw.choice(guests)
        home = next(each for each in homes if each.parent == guest.parent)
        data = bytearray(guest.read_bytes())
        if harm == "swapped":
            guest.write_bytes(home.read_bytes())
            home.write_bytes(data)
        elif harm == "missing":
            guest.unlink()
        else:
            data[draw.randrange(len(data))] ^= harm == "altered"
            guest.write_bytes(data[:-8] if harm == "short" else data)
        done = machines.ask("verify", name)
        found = json.loads(done.stdout)["problems"]
        claim(
            done.returncode == 1
            and len(found) == 1 + (harm == "swapped")
            and any(guest.name in line for line in found),
            f"{name}: a guest's file that is {harm} is named: {found}",
        )
        if harm == "swapped":
            machines.kill(6)
        claim(last(machines.ask("verify", name, "--repair"))["repaired"], f"{name}: repaired")
        if harm != "swapped":
            guests, homes = check_files(machines, name, problem)
    claim(not last(machines.ask("verify", name))["problems"], f"{name}: intact on six machines")
    machines.start(6)
    machines.start(7)
    last(machines.ask("cluster", "status", "--wait-for", 8))


def simulation(problem, run, ranks, *more):
    inputs = problem / "circuit.qasm", "--params", problem / "params.txt"
    return "simulate", *inputs, "--run", run, "--ranks", ranks, *QUERIES, *more


def interrupted(command, run):
    """Kills the command once it has saved another stage, and returns what is saved."""

    def saved():
        return (stored.entry(run) or {}).get("saved")

    before = saved()
    process = subprocess.Popen(list(map(str, command)), stdout=subprocess.DEVNULL)
    while saved() == before and process.poll() is None:
        time.sleep(0.002)
    process.kill()
    process.wait()
    return saved()


def moved_between_stages(machines, name, problem, twin):
    run, path = machines.folder / "ledger" / "runs" / name, []
    for ranks in 8, 7, 5, 7, 3, 6, 4, 7:
        saved = interrupted(machines.client(*simulation(problem, name, ranks)), run)
        ownership = saved["state"]["ownership"]
        path.append((len(ownership["bounds"]) - 1, saved["passes_done"], ownership.get("home", 0)))
        while last(machines.ask("cluster", "status"))["queue"]:
            time.sleep(0.1)
    claim(any(done and home for _, done, home in path), f"(ranks, passes, home) saved: {path}")
    for ranks in 7, 3, 8, 1, 5:
        done = machines.ask(*simulation(problem, name, ranks))
        claim(
            answers(last(done)) == answers(twin) and "from its start" not in done.stderr,
            f"{name}: restored on {ranks} ranks, with the twin's answers",
        )


def lost_between_stages(machines, name, problem, twin):
    client = subprocess.Popen(
        machines.client(*simulation(problem, name, 8)), stdout=subprocess.PIPE, text=True
    )
    data = machines.folder / "data"
    for node, victim in (7, None), (6, 3), (None, 4):
        seen = {*data.glob(f"m3/shards/{name}/*")}
        while len({*data.glob(f"m3/shards/{name}/*")} - seen) < 2 and client.poll() is None:
            time.sleep(0.002)
        if victim:
            send(machines.ranks(victim), 9)
            time.sleep(0.3)
        machines.kill(*[node] * bool(node))
    row = json.loads(client.communicate(timeout=600)[0])
    claim(
        answers(row) == answers(twin) and row["retries"] and row["active_ranks"] == 6,
        f"{name}: the twin's answers after {row['retries']} retries on {row['active_ranks']} ranks",
    )
    machines.start(6)
    machines.start(7)
    last(machines.ask("cluster", "status", "--wait-for", 8))
    row = last(machines.ask(*simulation(problem, name, 8)))
    claim(answers(row) == answers(twin), f"{name}: and again on {row['active_ranks']} ranks")


def main(folder, seed):
    draw, machines, twins = random.Random(seed), Machines(folder, 8), {}
    machines.start_all()
    for kind, qubits in ("real", 23), ("complex", 22):
        problem, deep = folder / f"{kind}-short", folder / f"{kind}-deep"
        workload.write(problem, qubits, 4, kind, seed)
        workload.write(deep, qubits, 100, kind, seed)
        damaged_guests(machines, kind, problem, draw)
        twins[deep] = ask(*simulation(deep, folder / f"{kind}-twin", 8))[0]
        lost_between_stages(machines, deep.name, deep, twins[deep])
    machines.kill(*range(8))
    machines = Machines(folder / "shared", 8, shared=True)
    machines.start_all()
    for deep, twin in twins.items():
        moved_between_stages(machines, deep.name, deep, twin)


if __name__ == "__main__":
    isolate()
    main(Path(sys.argv[1]).resolve(), int(sys.argv[2]))
