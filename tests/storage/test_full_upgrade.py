"""A ledger folder whose disk filled before it had positions and tallies."""

import shutil
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

from qshard.cluster.coordinator.ledger_positions import CountedPositions
from qshard.storage.directory import DirectoryLedger
from qshard.storage.ledger import UnavailableError
from qshard.storage.register import Register
from tests.compat.clusters import call_in_namespaces
from tests.support.runs import begun_run

TERMS = 6


def lead_in_turn(folder):
    """Leave a file for each term that begins."""

    def store_lease():
        (lease := Register(ledger.cluster_log("leader"), int)).load()
        lease.store(0)

    (disk := Path(folder, "disk")).mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", disk], check=True)
    begun_run((ledger := DirectoryLedger(disk)).run_log("a"))
    shutil.rmtree(disk / "reached")
    for _ in range(3):
        store_lease()
    with suppress(OSError), (disk / "filler").open("wb", buffering=0) as filler:
        while True:
            filler.write(bytes(4096))
    with suppress(UnavailableError):
        for term in range(TERMS):
            (positions := CountedPositions(ledger)).read()
            store_lease()
            Path(folder, f"term{term}").touch()
            ledger.raise_tallies()
            positions.read()
            positions.advance()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="new files take the lease's room")
def test_it_is_led_term_after_term(tmp_path):
    call_in_namespaces(lead_in_turn, tmp_path)
    assert len([*tmp_path.glob("term*")]) == TERMS
