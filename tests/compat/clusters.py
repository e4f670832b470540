"""Standing clusters that lost power under a release, stored as archives of their folders.

etcd's members know each other by port, so each cluster runs in a network namespace of its own.
"""

import json
import subprocess
import sys
from pathlib import Path

from faultlab.rig.live_files import found_in
from tests.compat import runs, specification
from tests.support.commands import QSHARD, qshard, qshard_json
from tests.support.etcd import eventually
from tests.support.programs import require_programs

LEDGERS = "directory", "etcd"
FIRST_WITH_A_STORE = 7
RUNS = {
    1: ("real-adam", "complex-sgd"),
    2: ("sector-adam", "adapt-sector-sweep"),
    3: ("adapt-start", "irrep-real"),
    4: ("adapt-settling", "drift-sector"),
    5: ("states-orbitals", "half"),
    6: ("relaxed-water", "adam-from-zero"),
    7: ("lent-grid", "product-shears"),
}
"""By format. The first was at its `stored_steps`, on the way to its `steps`.
Since format 5 it has a checkpoint in the next step, and the second has unequal shares."""
FOLDER_MARK = "@FOLDER@"
"""Stands for the cluster's folder in the stored cluster file."""


def ledgers_of(number):
    return *LEDGERS, *["store"] * (number >= FIRST_WITH_A_STORE)


def archive_of(number, ledger):
    return runs.FOLDERS[number] / f"cluster-{ledger}.tar.xz"


def call_in_namespaces(function, *arguments):
    """All processes that the function started are killed when it returns."""
    require_programs("etcd", "ip")
    plain = [each if isinstance(each, int) else str(each) for each in arguments]
    call = f"{function.__name__}(*{plain})"
    module = function.__globals__["__spec__"].name
    unshare = "unshare --map-root-user --net --uts --pid --mount-proc --kill-child"
    script = 'ip link set lo up && hostname example && "$@"'
    python = sys.executable, "-c", f"from {module} import *; {call}"
    command = *unshare.split(), "sh", "-c", script, "sh", *python
    subprocess.run(command, check=True, cwd=runs.FOLDERS[1].parents[2])


def extract(number, ledger, folder):
    """Extract a stored cluster as this user. `tarfile` has no filter for that before 3.11.4."""
    folder.mkdir(parents=True, exist_ok=True)
    command = "tar", "--extract", "--no-same-owner", "--file", archive_of(number, ledger)
    subprocess.run([*command, "--directory", folder], check=True)


def unpack(number, ledger, folder):
    """As the release left it. A member takes its files for a copy unless the stamp fits,
    and a coordinator heeds its mark only if that names the ledger's place.
    """
    extract(number, ledger, folder)
    file = folder / "cluster.toml"
    file.write_text(file.read_text().replace(FOLDER_MARK, str(folder)))
    for stamp in folder.rglob("anchor.stamp"):
        anchor = stamp.with_suffix("").stat()
        stamp.write_text(f"{anchor.st_ino} {anchor.st_ctime_ns}\n")
    for mark in folder.rglob("ledger-mark/name*"):
        place = {"place": str(folder / "cluster-data/ledger")}
        mark.write_text(specification.label(json.loads(mark.read_text()) | place))
    return file


def start_and_check(number, file):
    """Both runs are whole, and the unfinished one goes on by itself if its plan allows."""
    cluster, (unfinished, finished) = ("--cluster", file), RUNS[number]
    qshard("cluster", "up", file, "--nodes", 4)
    if runs.needs_new_planner(unfinished):
        # The exit code depends on whether the leader refuses before the watch begins.
        watch = [*QSHARD, "status", unfinished, "--watch", *cluster]
        refusal = subprocess.run(watch, capture_output=True, text=True, timeout=600)
        assert refusal.returncode and "resume --replan" in refusal.stderr, refusal.stderr
        _replan(unfinished, cluster)
    else:
        qshard("status", unfinished, "--watch", *cluster)
        runs.assert_as_expected(unfinished, "resumed", unfinished, *cluster)
        # The notice says whether it was used. Another release or placement starts the step again.
        kinds = {row["kind"] for row in qshard_json("history", unfinished, "--notices", *cluster)}
        assert ("position" in kinds) == (number >= 5)
        eventually(lambda: not found_in(Path(file).parent, "**/position-*"))
    runs.assert_as_expected(finished, "stored", finished, *cluster)
    for name in unfinished, finished:
        (verdict,) = qshard_json("verify", name, *cluster)
        assert verdict["files"] and not verdict["problems"], verdict
    if runs.needs_new_planner(finished):
        _replan(finished, cluster)
    else:
        runs.train(finished, "--run", finished, "--steps", runs.TRAININGS[finished].steps, *cluster)
        runs.assert_as_expected(finished, "resumed", finished, *cluster)
    _delete_and_reuse(finished, unfinished, Path(file))


def _replan(name, cluster):
    """Check that a growing run of an earlier planner has waited, and then goes on closely."""
    runs.assert_as_expected(name, "stored", name, *cluster)
    options = "--steps", runs.TRAININGS[name].steps, "--ranks", runs.TRAININGS[name].ranks
    qshard("resume", name, "--replan", *options, *cluster)
    found, wanted = runs.outcome(name, *cluster), runs.expected()[name]["resumed"]
    runs.assert_as_replanned(name, found)
    assert len(found["history"]) == len(wanted["history"])
    assert abs(found["energy"] - wanted["energy"]) < 1e-9


def _delete_and_reuse(name, other, file):
    cluster = "--cluster", file
    assert found_in(file.parent, f"**/shards/{name}/*/*.shard")
    qshard("delete", name, *cluster)
    assert not found_in(file.parent, f"**/shards/{name}/*/*.shard")
    assert qshard_json("cluster", "status", file)[0]["runs"] == [other]
    qshard("solve", "lih", "--run", name, "--steps", 2, "--ranks", 1, *cluster)
    for each in name, other:
        qshard("verify", each, *cluster)
