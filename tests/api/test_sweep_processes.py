"""Sweeps of many small molecules in forked processes, and of exact states."""

import os
import signal
import threading

import numpy as np
import pytest

import qshard
from qshard.api import parameter_sweep
from qshard.api.connection import log

CURVE = {r: f"H 0 0 0; H 0 0 {r}" for r in (0.6, 0.8, 1.0, 1.2)}


@pytest.fixture
def loaders(monkeypatch, tmp_path):
    """Let two processes share four points, and list those that have loaded each point."""
    monkeypatch.setattr(parameter_sweep, "_POINTS_A_PROCESS", 2)
    monkeypatch.setattr(parameter_sweep, "usable_cores", lambda: 2)
    load = parameter_sweep.load_system

    def noting(source):
        (tmp_path / f"{os.getpid()}.pid").touch()
        log.warning("loading %s", source)
        return load(source)

    monkeypatch.setattr(parameter_sweep, "load_system", noting)
    return lambda: {int(path.stem) for path in tmp_path.glob("*.pid")}


def bits(rows):
    return [(row.point, row.state, row.step, row.energy, row.params.tobytes()) for row in rows]


def test_processes_give_the_rows_steps_and_warnings_of_one(loaders, tmp_path, caplog):
    steps, ended = [], []
    callbacks = {"on_step": lambda *step: steps.append(step), "on_point": ended.append}
    rows = qshard.sweep(CURVE, run=tmp_path / "forked", steps=1, **callbacks)
    assert len(loaders() - {os.getpid()}) == len(loaders()) == 2
    assert sorted((point, step.step) for point, step in steps) == [(str(r), 1) for r in CURVE]
    assert sorted(bits(ended)) == bits(rows)
    warned = sorted(caplog.messages)
    caplog.clear()
    assert bits(qshard.sweep(CURVE, run=tmp_path / "alone", steps=1, at_once=1)) == bits(rows)
    assert warned and warned == sorted(caplog.messages)


def test_a_killed_process_costs_only_time(loaders, tmp_path, monkeypatch):
    ended, caller = [], os.getpid()

    def kill_all(row):
        ended.append(row.point)
        for pid in loaders() if len(ended) == 1 else ():
            os.kill(pid, signal.SIGKILL)

    def solve_or_wait(molecule, *, run, **keywords):
        if os.getpid() != caller and run.endswith("1.2"):
            threading.Event().wait()
        return qshard.solve(molecule, run=run, **keywords)

    monkeypatch.setattr(parameter_sweep, "solve", solve_or_wait)
    rows = qshard.sweep(CURVE, run=tmp_path, on_point=kill_all)
    assert caller in loaders()
    assert sorted(ended) == [row.point for row in rows] == [*map(str, CURVE)]
    assert all(row.converged for row in rows)


def test_a_bad_point_of_any_process_stops_all_before_a_run_starts(loaders, tmp_path):
    with pytest.raises(qshard.InputError, match=r"point 1\.2: "):
        qshard.sweep(CURVE | {1.2: "H 0 0 0; Xx 0 0 1"}, run=tmp_path / "runs")
    assert loaders() > {os.getpid()} and not (tmp_path / "runs").exists()


def test_points_that_have_changed_places_keep_their_runs(loaders, tmp_path):
    first = qshard.sweep([*CURVE.values()], run=tmp_path)
    again = qshard.sweep([*CURVE.values()][::-1], run=tmp_path)
    assert [(x.run, x.energy) for x in again] == [(x.run, x.energy) for x in first[::-1]]


@pytest.mark.parametrize("solver", ["circuit", "exact"])
def test_several_states_in_optimised_orbitals_are_those_of_single_calls(solver, tmp_path, cluster):
    molecule = qshard.load_molecule(CURVE[0.8], basis="6-31g", active_space=(2, 2))
    options = {"states": 2, "optimize_orbitals": True, "cluster": cluster}
    (row,) = qshard.sweep([molecule], run=tmp_path, solver=solver, **options)
    call = qshard.exact if solver == "exact" else qshard.solve
    alone = call(molecule, run=tmp_path / "alone", **options)
    assert row.converged and row.energies == [*alone.energies] and row.energy == row.energies[0]
    assert np.array_equal(row.nuclear_gradient, alone.nuclear_gradient)


@pytest.mark.parametrize("keywords", [{"ansatz": "uccsd"}, {"starts": 2}, {"optimizer": "adam"}])
def test_exact_states_refuse_what_is_for_circuits(keywords, tmp_path):
    with pytest.raises(qshard.InputError, match="exact states take no"):
        qshard.sweep(CURVE, run=tmp_path, solver="exact", **keywords)
