"""No result comes from unfinished work, and a partial one has bounds that cover what is missing."""

from contextlib import contextmanager, nullcontext
from functools import partial

import numpy as np
import pytest
from numpy.testing import assert_allclose

import qshard
from qshard import InputError, QshardError, faults
from qshard.api import runs
from tests.support.evolutions import neel, spin_on, trotter_step

CHAIN = qshard.hubbard(3, u=4.0)
START = neel(3).compose(trotter_step(3, 0.4, 1.0)).with_spin_order("interleaved")
Z = np.array([-1 + 0.5j, 2 - 0.3j])


@pytest.fixture
def stopping(tmp_path, monkeypatch):
    """Give a connection, and a way to make a call's run stop right after one of its steps."""
    monkeypatch.setenv(faults.FOLDER_VARIABLE, str(tmp_path / "faults"))

    @contextmanager
    def after(step, name, raises=True):
        def on_step(committed):
            if committed.step == step:
                qshard.stop(name(), cluster=connection)

        held = faults.arm(tmp_path / "faults", "rank.request", "hang", step=step + 1)
        failing = pytest.raises(QshardError, match=f"is stopped after {step} step")
        with failing if raises else nullcontext():
            yield on_step
        held.disarm()

    with qshard.Connection() as connection:
        yield connection, after


@pytest.mark.parametrize(
    "ask",
    [
        partial(qshard.greens_function, orbitals=[0, 1]),
        partial(qshard.greens_function, orbitals=[0, 2], diagonal=True),
        partial(qshard.spectrum, operator={str(k): spin_on(k) for k in range(3)}),
    ],
)
def test_a_spectrum_that_is_stopped_at_any_step_is_right_within_its_bounds(ask, stopping, tmp_path):
    cluster, after = stopping
    given = {"hamiltonian": CHAIN, "steps": 3, "cluster": cluster}
    whole, run = ask(START, **given), tmp_path / "r"
    assert not whole.unreached and np.isfinite(whole.error_at(Z)).all()
    for step in range(1, whole.status.step):
        with after(step, lambda: run) as on_step:
            ask(START, run=run, on_step=on_step, **given)
        part = qshard.read_spectrum(run, cluster=cluster)
        assert (abs(part.at(Z) - whole.at(Z)) <= part.error_at(Z) + 1e-12).all()
        assert qshard.write_report(run, tmp_path / "r.html", cluster=cluster)
        if part.unreached and isinstance(part, qshard.GreensFunction):
            with pytest.raises(QshardError, match="has no trace"):
                _ = part.trace
        elif isinstance(part, qshard.Spectrum):
            assert {*part.parts} == {*whole.parts} - {*part.unreached}
    assert step > 1 and np.array_equal(ask(START, run=run, **given).at(Z), whole.at(Z))


def test_an_evolution_that_is_stopped_at_any_time_gives_only_its_rows(stopping, tmp_path):
    cluster, after = stopping
    evolve = partial(qshard.evolve, START, CHAIN, [0.2, 0.4, 0.6], cluster=cluster)
    whole, run = evolve(), tmp_path / "r"
    for step in 1, 2:
        with after(step, lambda: run) as on_step:
            evolve(run=run, on_step=on_step, save_state=1)
        part = qshard.read_evolution(run, cluster=cluster)
        assert np.array_equal(part.overlaps, whole.overlaps[:step])
        with pytest.raises(InputError, match="has not saved its last state"):
            qshard.analyze(run=run, cluster=cluster)


def test_a_search_that_is_stopped_has_no_state_to_give(stopping, tmp_path):
    cluster, after = stopping
    chain, own = qshard.heisenberg(8), {"cluster": cluster}
    lowest, run = qshard.exact(chain, run=tmp_path / "whole", **own).energies[0], tmp_path / "r"
    readers = [
        partial(qshard.analyze, run=run),
        partial(qshard.evolve, run, None, [0.1]),
        partial(qshard.structure_factor, run, [1.0]),
        partial(qshard.evaluate, qshard.Circuit(8), chain, start=run),
    ]
    for step in 1, 2, 3:
        with after(step, lambda: run, raises=False) as on_step:
            found = qshard.exact(chain, run=run, on_step=on_step, save_state=1, **own)
        assert not found.converged and all(energy > lowest for energy in found.energies)
        for read in readers:
            with pytest.raises(InputError, match="has not found its states"):
                read(**own)


def test_a_stopped_training_gives_the_state_of_its_energy_or_none(stopping, tmp_path):
    cluster, after = stopping
    given, gates = {"run": (run := tmp_path / "r"), "cluster": cluster}, qshard.CircuitBuilder(6)
    start = qshard.exact(CHAIN, run=tmp_path / "start", cluster=cluster)[0]
    train = partial(qshard.train, gates.ry(gates.parameter(), 0).build(), CHAIN, [0.5], start=start)
    for step, save_state in (1, 1), (2, "never"):
        with after(step, lambda: run, raises=False) as on_step:
            status = train(steps=4, save_state=save_state, on_step=on_step, **given)
        assert (status.state, status.step) == ("stopped", step)
        if save_state == "never":
            with pytest.raises(InputError, match="has not saved its last state"):
                qshard.analyze(**given)
        else:
            assert_allclose(qshard.analyze(**given).energy, status.energy, rtol=0, atol=1e-10)


def test_nevpt2_fails_if_its_own_run_is_stopped(stopping, tmp_path, monkeypatch):
    cluster, after = stopping
    molecule = qshard.load_molecule("Li 0 0 0; H 0 0 1.6", active_space=(2, 2))
    qshard.exact(molecule, optimize_orbitals=True, run=tmp_path / "r", cluster=cluster)
    followed, follow = [], runs.follow

    def follow_and_stop(connection, events, _):
        followed.append(events.run.name)
        return follow(connection, events, on_step)

    monkeypatch.setattr(runs, "follow", follow_and_stop)
    with after(1, lambda: followed[-1]) as on_step:
        qshard.nevpt2(tmp_path / "r", cluster=cluster)


def test_a_program_s_run_has_no_state_before_its_first_point(cluster, tmp_path):
    circuit, run = qshard.build_ansatz("hva", CHAIN).circuit, tmp_path / "r"
    point = np.full(len(circuit.parameters), 0.3)
    readers = [
        partial(qshard.analyze, run=run),
        partial(qshard.trained_circuit, run),
        partial(qshard.overlap, run, START),
        partial(qshard.train, circuit, CHAIN, run=tmp_path / "s", steps=1, warm_start=run),
    ]
    with qshard.open_run(circuit, CHAIN, run=run, cluster=cluster) as objective:
        for read in readers:
            with pytest.raises(InputError, match="evaluated no point"):
                read(cluster=cluster)
        assert not len(qshard.status(run, cluster=cluster).params)
        value = objective.value(point)
    assert_allclose(qshard.analyze(run=run, cluster=cluster).energy, value, rtol=0, atol=1e-10)
