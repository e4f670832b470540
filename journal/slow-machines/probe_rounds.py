"""The probe's rate and forecast beside a real step, on links that lose packets.

python -m journal.slow-machines.probe_rounds WORKLOAD MACHINES MBIT LOST_PER_1000 PYTHON...
"""

import json
import subprocess
import sys
import tempfile
from contextlib import closing
from pathlib import Path

from benchmarks.limited_links import Cluster, Network
from faultlab.rig.sandbox import Sandbox
from tests.support.programs import require_programs


def ask(cluster, *words):
    output = cluster.start(*words, "--json", stdout=subprocess.PIPE).communicate()[0]
    return json.loads(output.splitlines()[-1])


def main(workload, machines, mbit_s, loss, *pythons):
    require_programs("ip", "nft")
    workload = Path(workload).resolve()
    files = workload / "circuit.qasm", workload / "FCIDUMP"
    with tempfile.TemporaryDirectory() as folder, closing(Sandbox()) as sandbox:
        network = Network(sandbox, int(machines), 1)
        network.limit(int(mbit_s))
        chain = f"type filter hook postrouting priority 0\nnumgen random mod 1000 < {loss} drop\n"
        sandbox.shell('echo "$1" | nft --file -', "table ip loss { chain c { " + chain + "}\n}")
        for port, python in enumerate(pythons, 7340):
            cluster = Cluster(network, python, Path(folder), port)
            for seconds in 4, 20:
                words = "-m", "qshard", "cluster", "probe", cluster.file, "--seconds", seconds
                words, own = [python, *words, "--json"], {"PYTHONPATH": ""}
                command = sandbox.spawn(words, "hub", own, stdout=subprocess.PIPE)
                found = json.loads(command.communicate()[0])["hardware"]
                rate, trip_s = 8e-6 * found["network_bytes_per_s"], found["round_trip_s"]
                forecast_s = ask(cluster, "plan", *files, "--ranks", machines)["step_seconds"]
                print(python, seconds, f"s: {rate:.0f} Mbit/s, {trip_s:.4f}, {forecast_s:.1f} s")
            steps = cluster.train(workload, "run", 1, ["--ranks", machines])
            print("steps:", *steps, sep="\n", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
