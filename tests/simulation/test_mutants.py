"""The simulation finds old faults by itself, in a copy of qshard whose fixes are taken out."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import qshard
from tests.simulation.scenario import FIRST_CHECKPOINT_SEED, FIRST_SPOT_SEED, FIRST_STEERED_SEED

_ALL_RUNS_OF_A_NAME_SHARE_ITS_STORAGE = {
    "storage/etcd/ledger.py": {"checked_name(NESTED + identity)": "NESTED"},
    "storage/names.py": {
        "if identity in name.deleted:": "if not name.identity:",
        "self._log.remove_nested(identity)  #": "pass  #",
    },
}
_RECEIPTS_ARE_IGNORED = {
    "cluster/coordinator/run_changes.py": {
        "if not has_receipt(receipts, call.request):\n                with": (
            "if True:\n                with"
        ),
        "next(each for each in receipts if each.request == call.request)": (
            "Receipt('', run.step, 0)"
        ),
        "receipts = [Receipt(call.request, 0, 0)]": "pass",
    }
}
_VACANCIES_ARE_IGNORED = {
    "storage/run.py": {"RunName(log).fill(": "vacancy = RunName(log).reserve(); RunName(log).fill("}
}
_EVERY_JOB_COUNTS_A_CRASH = {
    "cluster/coordinator/job_runner.py": {
        "clock.now(), job.key, worked_at):": "clock.now(), job.key):"
    }
}
_LOANS_ARE_NOT_EXTENDED = {
    "cluster/coordinator/allocation.py": {"while _extend_loans(queue):": "while False:"}
}
_CLIENTS_FILL_IN_THE_LENGTH = {
    "cluster/client/client.py": {
        "        if replan:\n": (
            "        goal = replace(goal, steps=steps or entry.activity.total_steps or None)\n"
            "        if replan:\n"
        )
    }
}
_ENDING_JOBS_TAKE_REQUESTS = {
    "cluster/coordinator/run_changes.py": {"if job and job.is_ending:": "if False:"}
}
_CLEAR_STOPS_ONE_RUN = {"cluster/client/client.py": {"stopped.append(run.name)": "break"}}


@pytest.mark.parametrize(
    ("edits", "problem"),
    [
        (_ALL_RUNS_OF_A_NAME_SHARE_ITS_STORAGE, "was replaced by another run"),
        (_RECEIPTS_ARE_IGNORED, "in place of step 1"),
        (_RECEIPTS_ARE_IGNORED, "was restarted, and nobody asked for that"),
        (_VACANCIES_ARE_IGNORED, "is back"),
        pytest.param(_EVERY_JOB_COUNTS_A_CRASH, "is in quarantine after", marks=pytest.mark.slow),
        pytest.param(_LOANS_ARE_NOT_EXTENDED, "wait for ever", marks=pytest.mark.slow),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_a_fault_is_found(tmp_path, edits, problem):
    assert_is_found(tmp_path, edits, problem, 0)


@pytest.mark.parametrize(
    ("edits", "problem"),
    [
        (_CLIENTS_FILL_IN_THE_LENGTH, "which no command brought"),
        pytest.param(_ENDING_JOBS_TAKE_REQUESTS, "to no effect", marks=pytest.mark.slow),
        (_CLEAR_STOPS_ONE_RUN, "went on through a confirmed stop"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_a_request_that_does_not_hold_is_found(tmp_path, edits, problem):
    assert_is_found(tmp_path, edits, problem, FIRST_STEERED_SEED)


def test_a_successor_that_is_trusted_untested_is_found(tmp_path):
    edits = {"cluster/coordinator/durable_job.py": {"while group.newcomers:": "while False:"}}
    assert_is_found(tmp_path, edits, "an untested machine computed", FIRST_SPOT_SEED)


_CHECKPOINTS_OUTLIVE_THEIR_STEP = {
    "storage/advance.py": {'fields["checkpoint"] = None': "pass"},
    "cluster/coordinator/checkpoints.py": {"if saved.inputs != inputs_of(": "if not inputs_of("},
}
_EVERY_MACHINE_IS_TRUSTED = {
    "cluster/coordinator/rank_group.py": {"verdicts = self.newcomers.values()": "verdicts = ()"}
}


@pytest.mark.parametrize(
    ("edits", "problem"),
    [
        (_CHECKPOINTS_OUTLIVE_THEIR_STEP, "a position of another step"),
        pytest.param(_EVERY_MACHINE_IS_TRUSTED, "work of an untested", marks=pytest.mark.slow),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_a_checkpoint_that_must_not_be_used_is_found(tmp_path, edits, problem):
    assert_is_found(tmp_path, edits, problem, FIRST_CHECKPOINT_SEED)


def assert_is_found(tmp_path, edits, problem, first_seed):
    copy = tmp_path / "qshard"
    shutil.copytree(Path(qshard.__file__).parent, copy, ignore=shutil.ignore_patterns("*.nb?"))
    for name, changes in edits.items():
        text = (copy / name).read_text()
        for old, new in changes.items():
            assert text.count(old) == 1, f"{name} no longer holds {old!r} once. Update this test"
            text = text.replace(old, new)
        (copy / name).write_text(text)
    seeds = str(first_seed), str(first_seed + 1000)
    search = subprocess.run(
        [sys.executable, "-m", "tests.simulation", *seeds, "--until", problem],
        cwd=Path(__file__).parents[2],
        env=os.environ | {"PYTHONPATH": str(tmp_path)},
        stdout=subprocess.PIPE,
        text=True,
    )
    print(search.stdout)
    assert search.returncode == 1 and problem in search.stdout
