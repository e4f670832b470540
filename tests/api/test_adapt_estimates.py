"""What a leader makes of poor estimates of the pool's gradient. A small sector plays the ranks."""

import numpy as np
import pytest

import qshard
from qshard.api.in_process import training
from qshard.api.in_process.sector import SmallSector
from qshard.api.pools import with_pool
from qshard.chemistry import exact_energy, jordan_wigner
from qshard.model import reference
from qshard.model.problem import Problem
from qshard.rank.growing import next_round

LIH = qshard.bundled_molecule("lih")
HAMILTONIAN = jordan_wigner(LIH, "interleaved")


@pytest.fixture
def train(monkeypatch):
    def train(estimate, optimizer, steps):
        """Return the final energy, and for each measurement of the pool whether it was exact."""
        are_exact = []

        def measure(request, problem, model, energy, slopes):
            is_estimated = request.may_estimate and len(request.chosen) > 0
            are_exact.append(not is_estimated)
            if is_estimated:
                slopes = estimate(len(request.chosen), slopes)
            return next_round(request, problem, model, energy, slopes, is_estimated)

        monkeypatch.setattr(training, "next_round", measure)
        start, pool = qshard.build_ansatz("adapt", LIH), qshard.build_pool("fermionic", LIH)
        problem = with_pool(Problem(start.circuit, HAMILTONIAN), pool, {"batch": 1}, optimizer)
        sector = SmallSector.of(start.circuit, [HAMILTONIAN], pool, "interleaved")
        found = training.trained(sector, problem, start.params, optimizer, steps)
        return reference.expectation(found.circuit, HAMILTONIAN, found.params), are_exact

    return train


def test_an_estimate_that_chooses_a_useless_generator_does_not_end_the_run(train):
    def mislead(chosen, slopes):
        """Make four rounds append a generator whose true slope is zero."""
        if chosen > 4:
            return slopes
        is_useless = np.arange(len(slopes)) == np.flatnonzero(slopes == 0)[-1]
        return 0.1 * is_useless

    energy, are_exact = train(mislead, qshard.OptimizerSettings("lbfgs"), 500)
    assert energy - exact_energy(LIH) < 2e-4 and are_exact[-1]


def test_a_long_run_measures_the_pool_exactly_after_every_50_steps(train):
    slow = qshard.OptimizerSettings("sgd", learning_rate=1e-3)
    _, are_exact = train(lambda _, slopes: slopes, slow, 90)
    assert are_exact == [True, False, False, True, False], "each round takes about 20 steps"
