"""Broken copies of the product, each with a trial that must catch it.

The broken file is mounted over the real one, inside the trial's sandbox only.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from faultlab.rig.cluster import Setup
from faultlab.rig.edits import edit_product
from faultlab.rig.lab import Lab
from faultlab.trials import files, restarts, scripts, sharing


@dataclass(frozen=True)
class Mutant:
    file: str
    edits: dict[str, str]
    trial: Callable[[Lab], None]
    promise: int
    """The checker must find this one broken."""
    other_files: dict[str, dict[str, str]] = field(default_factory=dict)

    def run(self, lab: Lab) -> None:
        for file, edits in ({self.file: self.edits} | self.other_files).items():
            edit_product(lab, file, edits)
        self.trial(lab)


def _script(name: str, transport: str = "auto") -> Callable[[Lab], None]:
    faults = [f for group in scripts.ON_ONE_MACHINE.values() for f in group if f.name == name]
    return partial(scripts.on_one_machine, faults=faults, transport=transport)


_ONE_JOB_A_NODE = Setup(memory_gib=0.5)
_NO_STATE_CHECKSUM = {"rank/state.py": {"self.digest()).unexplained:": "self.digest()) is None:"}}
"""A second guard, which catches any amplitude that changes between two passes of gates."""
_COMMIT = "        await self.write(\n            lambda run, events: run.commit("
_ANNOUNCE = """\
        import asyncio
        from qshard.cluster.protocol.records import committed_of
        if record:
            self.publish(committed_of(record))
        await asyncio.sleep(0.01)
"""

MUTANTS = {
    "announce-before-commit": Mutant(
        "cluster/coordinator/durable_job.py",
        {_COMMIT: _ANNOUNCE + _COMMIT},
        _script("kill-before-commit"),
        promise=4,
    ),
    "ledger-overwrites": Mutant(
        "storage/directory.py",
        {
            "max(entries, default=-1) == number - 1": "True",
            "os.link(": "os.replace(",
        },
        restarts.late_commit,
        promise=4,
    ),
    "no-chunk-checksum": Mutant(
        "kernels/movement/records.py",
        {"+= 1\n    return is_done": "+= 1\n    return True"},
        _script("damage-forward-chunk", "tcp"),
        promise=10,
        other_files=_NO_STATE_CHECKSUM,
    ),
    "no-memory-check": Mutant(
        "rank/health.py",
        {"None:\n        raise CorruptionError(": "None:\n        CorruptionError("},
        _script("damage-psi-in-forward"),
        promise=8,
        other_files=_NO_STATE_CHECKSUM,
    ),
    "moments-dropped": Mutant(
        "procedures/training.py",
        {"start=manifest.optimizer": "start=replace(o := manifest.optimizer, vectors=0*o.vectors)"},
        _script("kill-rank"),
        promise=8,
    ),
    "memory-overbooked": Mutant(
        "cluster/coordinator/allocation.py",
        {"np.minimum(room[SLOTS], by_memory)": "room[SLOTS]"},
        partial(sharing.in_a_sandbox, setup=_ONE_JOB_A_NODE, faults=1, seed=0, clients=6),
        promise=12,
    ),
    "no-file-hash": Mutant(
        "storage/shard_files.py",
        {"hasher.hexdigest() == record.file_hash": "True"},
        files.damaged_shards,
        promise=6,
    ),
}
