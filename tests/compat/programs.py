"""Runs of format 7 that programs began: a client's steps, evolutions, spectra and a stored start.

Some read the state of the run `ground`, and name it by its full path. So all are stored and
continued in a mount namespace, with their folder at `MOUNT`.
"""

import hashlib
import json
import shutil
import subprocess
import tempfile
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pytest

import qshard
from qshard import faults
from qshard.cluster.protocol.calls import RunRef
from tests.compat import runs
from tests.support import commands

FORMAT, MOUNT, GROUND = 7, Path("/mnt"), "ground"
_SITES, _TIMES = 4, (0.25, 0.5, 1.0, 1.25, 1.5, 2.0, 2.5)
_DOUBLE = qshard.PauliSum.from_terms([(0.25, ""), (-0.25, "Z0"), (-0.25, "Z1"), (0.25, "Z0 Z1")])


class _Interrupted(Exception):
    """Ends a call as its user would."""


def _chain():
    return qshard.hubbard(_SITES, u=8.0)


def _circuit(layers=1):
    circuit = qshard.build_ansatz("kupccgsd", _chain(), layers=layers).circuit
    return circuit, 0.3 * np.sin(np.arange(len(circuit.parameters)) ** 2.0)


def _client(run, steps, **resources):
    """With so many parameters a page of answers is short, and the stored steps fill one."""
    circuit, params = _circuit(layers=8)
    with qshard.open_run(circuit, _chain(), run=run, **resources) as objective:
        objective.value(params / 2)
        for _ in range(steps - 1):
            params = params - objective.value_and_gradient(params)[1] / 1024


def _evolution(run, steps, state=MOUNT / GROUND, times=_TIMES, **options):
    """Its times are its steps, so it has fewer only if it is interrupted."""

    def interrupt(row):
        if row.step == steps:
            raise _Interrupted

    evolve = partial(qshard.evolve, state, _chain(), times, {"double": _DOUBLE}, run=run, **options)
    if steps == len(times):
        evolve()
        return
    with tempfile.TemporaryDirectory() as armed, pytest.MonkeyPatch.context() as patch:
        patch.setenv(faults.FOLDER_VARIABLE, armed)
        faults.arm(Path(armed), "rank.request", "hang", step=steps + 1)
        with suppress(_Interrupted):
            evolve(save_state=2, on_step=interrupt)


def _trotter_steps(run, steps, **resources):
    hops = qshard.CircuitBuilder(2 * _SITES)
    for qubit in range(2 * _SITES - 2):
        hops.fermionic_single(0.2, qubit, qubit + 2).cp(0.3, qubit, qubit + 1)
    _evolution(run, steps, _circuit(), range(1, 8), step=hops.build(), **resources)


def _imaginary_time(run, steps, **resources):
    """It is stored after a time so long that the rows' errors need the spectrum's floor."""
    neel = qshard.CircuitBuilder(2 * _SITES)
    for qubit in 0, 3, 4, 7:
        neel.x(qubit)
    _evolution(run, steps, neel.build(), (1, 6, 12, 13, 14, 16), imaginary=True, **resources)


def _greens_function(run, steps, **resources):
    qshard.greens_function(MOUNT / GROUND, [1, 2], run=run, steps=steps, **resources)


def _spectrum(run, steps, **resources):
    hopping = qshard.PauliSum.from_terms([(0.5, "X0 Z1 Y2"), (-0.5, "Y0 Z1 X2")])
    options = {"hamiltonian": _chain(), "imaginary_part": hopping, "steps": steps}
    qshard.spectrum(_circuit(), _DOUBLE, run=run, **options, **resources)


def _from_a_stored_state(run, steps, **resources):
    gates = qshard.CircuitBuilder(2 * _SITES)
    gates.fermionic_double(gates.parameter(), 2, 3, 4, 5).fermionic_single(gates.parameter(), 1, 7)
    loss = qshard.Loss(_chain(), fidelities=[(-0.5, MOUNT / GROUND)])
    options = {"start": MOUNT / GROUND, "steps": steps, **resources}
    qshard.train(gates.build(), loss, [0.1, -0.2], run=run, **options)


def _from_a_stationary_point(run, steps, **resources):
    """It is a minimum, so the steps that leave it stay above it."""
    gates = qshard.CircuitBuilder(2 * _SITES)
    for qubit in range(2 * _SITES):
        gates.ry(gates.parameter(), qubit)
    fields = qshard.PauliSum.from_terms([(-1 - k / 8, f"Z{k}") for k in range(2 * _SITES)])
    qshard.train(gates.build(), fields, np.zeros(2 * _SITES), run=run, steps=steps, **resources)


class Program(NamedTuple):
    """`call` took its run to `stored_steps`, and a copy on to `steps`."""

    call: Callable
    stored_steps: int
    steps: int


PROGRAMS = {
    "client": Program(_client, 58, 61),
    "evolved": Program(_evolution, 3, 7),
    "trotter": Program(_trotter_steps, 3, 7),
    "imaginary": Program(_imaginary_time, 4, 6),
    "greens-function": Program(_greens_function, 10, 20),
    "spectrum": Program(_spectrum, 10, 30),
    "stored-start": Program(_from_a_stored_state, 2, 5),
    "stationary": Program(_from_a_stationary_point, 2, 5),
}


def outcome(run):
    """Return what must keep its bits: the history, and each step's gradient or row of numbers."""
    found = {"history": [[row["step"], row["energy"]] for row in runs.read_in_process(run)[1]]}
    if runs.newest_entry(run)["spec"]["kind"] == "train":
        found = runs.outcome(run, read=runs.read_in_process)
    with qshard.Connection() as connection:
        answers = connection.client.answers(connection.client.snapshot(RunRef(str(run))))
    text = _as_text([[each.point, each.value, each.numbers] for each in answers])
    return found | {"answers": hashlib.sha256(text.encode()).hexdigest()}


def readings(run):
    """Return what a user reads. LAPACK finds the poles, so these keep their bits only nearly."""
    match runs.newest_entry(run)["spec"]["kind"]:
        case "evolve":
            rows = qshard.read_evolution(run)
            found = [
                rows.times,
                rows.energies,
                rows.overlaps,
                rows.values["double"],
                rows.log_norms,
            ]
        case "spectrum":
            found = qshard.read_spectrum(run).at([-1 + 0.5j, 3 + 1j])
        case _:
            found = qshard.status(run).params
    return np.array(found, complex).ravel().view(float)


def _as_text(value):
    """In text, 0.0 and -0.0 differ."""
    return json.dumps(value, sort_keys=True, default=np.ndarray.tolist)


def _found_in(run):
    return {"bits": outcome(run), "readings": readings(run)}


def _assert_holds(run, wanted):
    assert _as_text(outcome(run)) == _as_text(wanted["bits"]), run
    np.testing.assert_allclose(readings(run), wanted["readings"], rtol=0, atol=1e-12, strict=True)


def store(folder, file):
    """Add the runs that the folder lacks, and write what they had and then got to the file."""
    subprocess.run(["mount", "--bind", folder, MOUNT], check=True)
    if not (MOUNT / GROUND).exists():
        qshard.exact(qshard.hubbard(_SITES, u=1.0), run=MOUNT / GROUND, vectors=4, threads=1)
    expected = {}
    for name, (call, stored_steps, steps) in PROGRAMS.items():
        if not (run := MOUNT / name).exists():
            call(run, stored_steps, ranks=2, threads=1)
            with tempfile.TemporaryDirectory() as scratch:
                call(copy := shutil.copytree(run, Path(scratch, name)), steps, ranks=2, threads=1)
                expected[name] = {"stored": _found_in(run), "resumed": _found_in(copy)}
    Path(file).write_text(_as_text(expected))


def open_and_go_on(name, folder):
    """Check that the run is whole, and that its program and `resume` get the release's bits."""
    (call, _, steps), wanted = PROGRAMS[name], runs.expected()[name]
    assert len(wanted["stored"]["bits"]["history"]) < len(wanted["resumed"]["bits"]["history"])
    for each in GROUND, name:
        shutil.copytree(runs.stored_runs()[each], Path(folder, each))
    subprocess.run(["mount", "--bind", folder, MOUNT], check=True)
    _assert_holds(run := MOUNT / name, wanted["stored"])
    verdict = qshard.verify(run)
    assert not verdict.problems and verdict.files == len([*run.glob("shards/*/*.shard")])
    qshard.write_report(run, MOUNT / "report.html")
    continued = [shutil.copytree(run, MOUNT / "by-its-program")]
    call(continued[0], steps, ranks=3, threads=1)
    if name != "client":  # Only its program knows the next point.
        commands.qshard("resume", run, "--steps", steps, "--ranks", 1, "--threads", 2)
        continued.append(run)
    for each in continued:
        _assert_holds(each, wanted["resumed"])
        assert not {"damaged", "repaired", "replanned"} & runs.notice_kinds(each)
