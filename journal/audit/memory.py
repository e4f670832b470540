"""Each process's peak memory through steps, saves and a restore: python memory.py FOLDER"""

import os
import re
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import oracle
import psutil
from commands import ask, claim
from oracle import Op

QUBITS = 26


def peaks(*command):
    client, found = psutil.Popen(["qshard", *map(str, command)], stdout=subprocess.DEVNULL), {}
    while client.poll() is None:
        with suppress(psutil.Error, OSError, TypeError):
            for each in client, *client.children(recursive=True):
                text = Path(f"/proc/{each.pid}/status").read_text()
                found[each.pid] = int(re.search(r"VmHWM:\s*(\d+)", text)[1]) << 10
        time.sleep(0.05)
    assert client.returncode == 0
    return max(found.values())


def main(folder):
    Path(folder).mkdir(parents=True)
    os.chdir(folder)
    layer = [Op(name, [q], ["t0"]) for q in range(QUBITS) for name in ("ry", "rx")]
    layer += [Op("cx", [q, (q + 7) % QUBITS]) for q in range(QUBITS)]
    terms = {(3 << q, 1): 1.0 for q in range(QUBITS - 1)} | {(2**QUBITS - 1, 0): 1.0}
    Path("c.qasm").write_text(oracle.qasm(layer * 2, QUBITS, 1))
    Path("h.txt").write_text(oracle.operator_text(terms))
    Path("p.txt").write_text("0.4")
    for ranks, transport in (8, "auto"), (8, "tcp"), (5, "auto"):
        common = "c.qasm", "h.txt", "--ranks", ranks, "--threads", 2
        forecast = ask("plan", *common)[0]["memory_per_rank_bytes"]
        more = "--params", "p.txt", "--transport", transport, "--save-state", 1, "--json"
        run = "--run", f"{ranks}-{transport}"
        peak = max(peaks("train", *common, *more, *run, "--steps", steps) for steps in (2, 3))
        label = f"{ranks} ranks, {transport}: {peak >> 20} MiB, forecast {forecast >> 20}"
        claim(peak <= forecast and peak < 16 << QUBITS, label)


if __name__ == "__main__":
    main(*sys.argv[1:])
