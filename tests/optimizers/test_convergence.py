"""L-BFGS descends at any scale and on a flat diagonal, and calls only a minimum converged."""

import numpy as np
import pytest
from msgspec.structs import replace

import qshard
from qshard import chemistry
from qshard.model import reference
from qshard.model.problem import Problem
from qshard.optimizers.curvatures import estimate_curvatures
from qshard.optimizers.retired import ended_without_evidence
from qshard.optimizers.scale import energy_factor
from qshard.optimizers.settings import OptimizerSettings
from qshard.optimizers.update import initial_state, update
from tests.optimizers.test_update import HISTORIES, bowl, descend

LBFGS = OptimizerSettings("lbfgs")


def hopping_chain(fields, unit=1.0):
    """Free fermions on four sites, a circuit that reaches their ground state, and its energy."""
    hops = np.array([1.0, 0.7, 1.3])
    terms = [(unit * h, f"Z{k}") for k, h in enumerate(fields)]
    terms += [(unit * t / 2, f"{p}{k} {p}{k + 1}") for k, t in enumerate(hops) for p in "XY"]
    builder = qshard.CircuitBuilder(4).x(0).x(2)
    for pair in [(0, 1), (2, 3), (2, 1), (0, 3)] * 3:
        builder.givens(builder.parameter(), *pair)
    levels = np.linalg.eigvalsh(np.diag(hops, -1) - 2 * np.diag(fields))
    return builder.build(), qshard.PauliSum.from_terms(terms), levels[:2].sum() + sum(fields)


def run_from(state, function, first_step=1, weight=1.0):
    """The last move, and the lowest energy."""
    lowest = np.inf
    for step in range(first_step, 600):
        energy, gradient = function(state.point)
        move = update(LBFGS, state, step, energy, gradient, 0, lambda rows: rows, weight)
        state, lowest = move.state, min(lowest, energy)
        assert np.isfinite(state.point).all()
        if move.converged or move.stalled:
            break
    return move, lowest


@pytest.fixture(scope="module")
def cluster():
    with qshard.Connection() as connection:
        yield connection


@pytest.mark.parametrize(
    ("field", "unit"),
    [(1e-7, 1), (1e-2, 1), (3, 1), (1e-4, 1e7), (3, 1e7), (1e-4, 1e-13), (3, 1e-13)],
)
def test_any_diagonal_at_any_scale(field, unit, cluster, tmp_path):
    circuit, hamiltonian, exact = hopping_chain(field * np.array([1, -0.6, 0.8, -1.1]), unit)
    status = qshard.train(
        circuit, hamiltonian, run=tmp_path / "run", steps=300, optimizer="lbfgs", cluster=cluster
    )
    assert status.converged and not status.stalled
    assert status.energy / unit == pytest.approx(exact, abs=1e-10)
    assert np.abs(status.params).max() < np.pi


@pytest.mark.parametrize("unit", [1e-7, 1e7])
def test_adapt_at_any_scale(unit, cluster, tmp_path):
    _, hamiltonian, exact = hopping_chain([0.5, -0.3, 0.4, -0.1], unit)
    pool = qshard.build_pool("qubit-excitation", qshard.heisenberg(4))
    start = qshard.CircuitBuilder(4).x(0).cx(0, 2).build()
    status = qshard.train(
        start, hamiltonian, run=tmp_path / "run", steps=400, pool=pool, cluster=cluster
    )
    assert status.converged and status.energy / unit == pytest.approx(exact, abs=1e-3)


def test_nearly_degenerate_levels_start_at_small_angles_and_get_no_curvatures():
    molecule = qshard.load_molecule("hubbard 6 u=1e-3")
    built = qshard.build_ansatz("uccsd", molecule)
    assert 0 < np.abs(built.params).max() <= np.pi
    assert estimate_curvatures(Problem(built.circuit, chemistry.jordan_wigner(molecule))) is None


def begun_by_the_last_release(function, start, curvatures=None):
    """Such a state has no factor for the energy, and nothing bounds its first move."""
    state = initial_state(LBFGS, start, curvatures)
    return update(LBFGS, state, 2, *function(start), 0, lambda rows: rows).state


def test_a_stored_run_with_useless_curvatures_goes_on_without_them():
    circuit, hamiltonian, exact = hopping_chain([0.0] * 4)

    def function(params):
        return reference.energy_and_gradient(circuit, hamiltonian, params)

    state = begun_by_the_last_release(function, np.zeros(12), np.full(12, 1e-8))
    for step in range(2, 11):
        state = update(LBFGS, state, step, *function(state.point), 0, lambda rows: rows).state
    assert ended_without_evidence(state)  # The next trial fails, and was that release's last.
    move, lowest = run_from(state, function, 11, weight=3.0)
    assert move.converged and lowest == pytest.approx(exact, abs=1e-10)
    assert not ended_without_evidence(move.state)


@pytest.mark.parametrize("seed", range(6))
def test_a_stored_run_survives_the_rounding_noise_of_a_large_objective(seed):
    rng = np.random.default_rng(seed)

    def function(x):
        energy, gradient = bowl(x)
        return 1e6 * energy, 1e6 * gradient + rng.normal(0, 1e-10, len(x))

    state = begun_by_the_last_release(function, rng.normal(size=3))
    move, lowest = run_from(state, function, 2, weight=1e7)
    assert not move.stalled and lowest == pytest.approx(1e6 * bowl(np.zeros(3))[0], rel=1e-14)


def test_a_stored_run_whose_lengths_have_underflowed_starts_afresh():
    state = begun_by_the_last_release(bowl, np.full(4, 0.5))
    state = replace(state, scalars=(*state.scalars[:13], 0.0, *state.scalars[14:]))
    move, lowest = run_from(state, bowl, 2)
    assert move.converged and lowest == pytest.approx(bowl(np.zeros(4))[0], abs=1e-12)


@pytest.mark.parametrize("history", HISTORIES)
def test_a_first_move_that_ten_trials_cannot_shorten_enough(history):
    settings = OptimizerSettings("lbfgs", learning_rate=1e12, history=history)

    def function(x):
        root = np.sqrt(1 + x @ x)
        return x @ x / (1 + root), x / root

    *_, (point, _, move) = descend(settings, function, np.array([1e-4, 2e-4]), 100)
    assert move.converged and np.abs(point).max() < 1e-11


@pytest.mark.parametrize("weight", [1e-30, 0.24, 0.25, 0.99, 1, 255, 256, 1023, 1024, 1e10])
def test_the_factor_is_a_power_of_four_that_normalises_the_weight(weight):
    factor = energy_factor(weight)
    assert 1 <= weight * factor < 256 and np.log2(factor) % 2 == 0


KINK = """OPENQASM 3.0; include "stdgates.inc"; input float[64] p; qubit[2] q;
ry(0.5 + sqrt(p * p + 1e-200)) q[0];"""


@pytest.mark.parametrize("grows", [False, True])
def test_a_search_that_fails_says_so(grows, cluster, tmp_path, caplog):
    """The lowest energy is at the kink, where the gradient is not small."""
    hamiltonian = qshard.PauliSum.from_terms([(-1.0, "Z0"), (-0.5, "Z1"), (0.3, "X1")])
    options = {"run": tmp_path / "run", "steps": 2000, "optimizer": "lbfgs", "cluster": cluster}
    options |= {"pool": ["Y1"], "limits": {"max_angles": 1}} if grows else {}
    status = qshard.train(qshard.parse_qasm(KINK), hamiltonian, [0.3], **options)
    assert (status.state, status.stalled, status.converged) == ("done", True, False)
    assert status.step < 2000 and abs(status.params[0]) < 1e-6
    assert "the optimizer stalled" in caplog.text
    again = qshard.resume(tmp_path / "run", steps=3000, cluster=cluster)
    assert (again.step, again.stalled) == (status.step, True)
