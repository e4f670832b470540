"""The command line. Each time includes starting Python, and any processes."""

import os
from functools import partial

import qshard
from benchmarks.calls.yardsticks import (
    CHEMICAL,
    PROBLEM,
    Row,
    gives,
    has_largest,
    has_steps,
    has_steps_metric,
    holds_sector,
    is_hamiltonian,
    local,
    prints_energy,
)
from qshard import chemistry


def on_new_cluster(i):
    """A standing cluster's commands, but for `probe`, which is told how long to take."""
    file = i.fresh() / "cluster.toml"
    file.parent.mkdir()
    command, at = partial(i.command, ranks=False), f"--cluster {file}"
    command(f"cluster init {at} --port {20000 + os.getpid() % 10000}")
    command(f"cluster up {at} --nodes 1 --slots {i.ranks}")
    try:
        found = i.command(f"train {PROBLEM} {at} --run a --steps 1 --json")
        node = command(f"cluster status {at} --json")["nodes"][0]["name"]
        for line in f"cluster drain {node}", f"cluster lift {node}", "cluster clear", "delete a":
            command(f"{line} {at}")
    finally:
        command(f"cluster down {at}")
    return found


_COMPUTING = {
    "evaluate": (f"{PROBLEM} --gradient", prints_energy),
    "simulate": (
        "{i.qasm} --params {i.params} --largest 8",
        lambda i, found: has_largest(i, (complex(*each) for each in found["amplitudes"].values())),
    ),
    "analyze": (
        "{i.run} --variance --density-matrices {fresh}",
        gives("ffsim variance", lambda found: found["variance"]),
    ),
    "overlap": ("{i.run} {i.run}", lambda i, found: (found["overlap"], [1, 0])),
    "train": (f"{PROBLEM} --run {{fresh}} --steps 1", prints_energy),
    "solve": (
        "{i.fcidump} --run {fresh} --steps 1 --no-exact",
        lambda i, found: (found["reference_energy"], chemistry.reference_energy(i.molecule)),
    ),
    "sweep": (
        "{i.fcidump} --circuit {i.qasm} --params {i.params} --run {fresh} --steps 1",
        prints_energy,
    ),
    "demo": ("", lambda i, found: (abs(found["energy"] - found["exact_energy"]) < CHEMICAL, True)),
    "plan": (
        "{i.qasm} {i.fcidump}",
        lambda i, found: holds_sector(i, found["memory_per_rank_bytes"]),
    ),
}
_LOOKING = {
    "status": ("{i.long_run} --json", lambda i, found: has_steps(i, found["step"])),
    "history": ("{i.long_run} --json", lambda i, found: has_steps(i, found["step"])),
    "metrics": ("{i.long_run}", has_steps_metric),
    "resume": ("{i.long_run}", lambda i, _: has_steps(i, qshard.status(i.long_run).step)),
    "stop": ("{i.long_run}", lambda i, _: has_steps(i, qshard.status(i.long_run).step)),
    "verify": ("{i.run} --json", lambda i, found: (len(found["problems"]), 0)),
    "report": (
        "{i.long_run} --output {i.folder}/report",
        lambda i, _: ("<svg" in (i.folder / "report").read_text(), True),
    ),
    "export": (
        "{i.run} --output {i.folder}/export",
        lambda i, _: is_hamiltonian(i, i.folder / "export/hamiltonian.txt"),
    ),
    "ansatz": (
        "{i.fcidump} --output {i.folder}/ansatz",
        lambda i, _: is_hamiltonian(i, i.folder / "ansatz/hamiltonian.txt"),
    ),
}
ROWS = {
    **{
        f"qshard {name}": Row(
            lambda i, line=f"{name} {words} --json": i.command(line), "PySCF script", check
        )
        for name, (words, check) in _COMPUTING.items()
    },
    **{
        f"qshard {name}": local(
            lambda i, line=f"{name} {words}": i.command(line, ranks=False), "PySCF script", check
        )
        for name, (words, check) in _LOOKING.items()
    },
    "qshard cluster, 9 commands": Row(on_new_cluster, "`evaluate --gradient`", prints_energy),
}
