"""Times `qshard exact`, or PySCF's solver, on a half-filled hydrogen cluster without symmetry.

    python -m benchmarks.exact_speed 16 [--pyscf] [--vectors 2]

The goal at 16 orbitals: 8 times faster than PySCF on the same cores, in a fifth of its memory.
Each is a new process that reads the same FCIDUMP, and the memory is that of all its descendants.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import psutil

from benchmarks.workloads.molecules import hydrogen_cluster

_SAMPLING_S = 1.0
_PYSCF = """
import json, sys
from pyscf import fci
from pyscf.tools import fcidump
dump, solver, calls = fcidump.read(sys.argv[1], verbose=False), fci.direct_spin1.FCI(), []
solver.max_memory, solver.conv_tol, contract = 10**6, 1e-9, solver.contract_2e
solver.contract_2e = lambda *arguments: calls.append(1) or contract(*arguments)
energy, _ = solver.kernel(dump["H1"], dump["H2"], dump["NORB"], dump["NELEC"], ecore=dump["ECORE"])
print(json.dumps({"energies": [energy], "applications": len(calls)}))
"""


def measured(command: list[str], output: Path) -> dict[str, object]:
    began, peak = time.perf_counter(), 0
    with output.open("w") as file, psutil.Popen(command, stdout=file) as process:
        while True:
            with suppress(psutil.Error):
                family = process, *process.children(recursive=True)
                peak = max(peak, sum(member.memory_full_info().pss for member in family))
            with suppress(psutil.TimeoutExpired):
                if code := process.wait(_SAMPLING_S):
                    raise subprocess.CalledProcessError(code, command)
                break
    seconds, last = time.perf_counter() - began, json.loads(output.read_text().splitlines()[-1])
    figures = {"seconds": round(seconds, 1), "GiB": round(peak / 2**30, 2)}
    return figures | {"energy": last["energies"][0], "applications": last["applications"]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("orbitals", type=int)
    parser.add_argument("--pyscf", action="store_true")
    arguments, options = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as folder:
        hydrogen_cluster(arguments.orbitals).save(dump := Path(folder, "FCIDUMP"))
        own = ["-m", "qshard", "exact", str(dump), "--run", f"{folder}/run", "--json", *options]
        command = ["-c", _PYSCF, str(dump)] if arguments.pyscf else own
        print(json.dumps(measured([sys.executable, *command], Path(folder, "output"))))


if __name__ == "__main__":
    main()
