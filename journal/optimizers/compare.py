"""Counts the evaluations that each optimizer needs on 12-qubit molecules.

It holds the two forms of SPSA that lost, and SciPy's L-BFGS-B as the yardstick.
Columns are millihartree above full CI after 1, 5, 30, 200 and all evaluations.
"""

import numpy as np
from scipy.optimize import minimize

import qshard
from qshard import chemistry
from qshard.optimizers.update import initial_state, update

BUDGET = 1500


def ours(function, start, **choices):
    settings = qshard.OptimizerSettings(**choices)
    state = initial_state(settings, start)
    for step in range(1, BUDGET + 1):
        state, _, converged = update(settings, state, step, *function(state.point), 0, lambda s: s)
        if converged:
            return


def scipy_lbfgs(function, start):
    limits = {"maxfun": BUDGET, "ftol": 0, "gtol": 1e-7}
    minimize(function, start, jac=True, method="L-BFGS-B", options=limits)


def plain_spsa(function, start, rate, one_sided=False):
    """Two evaluations a move, with a fixed gain."""
    rng, point = np.random.default_rng(0), start
    for _ in range(BUDGET // 2):
        signs = rng.choice([-1.0, 1.0], len(point))
        above, below = (1e-6, 0) if one_sided else (1e-3, -1e-3)
        change = function(point + above * signs)[0] - function(point + below * signs)[0]
        point = point - rate * change / (above - below) * signs


def lbfgs(**choices):
    return lambda f, x: ours(f, x, name="lbfgs", gradient_tolerance=1e-6, **choices)


METHODS = {
    "SciPy L-BFGS-B": scipy_lbfgs,
    "lbfgs": lbfgs(),
    "lbfgs, first step 0.1": lbfgs(learning_rate=0.1),
    "lbfgs, first step 1": lbfgs(learning_rate=1.0),
    "lbfgs, history 30": lbfgs(history=30),
    "adam 0.01": lambda f, x: ours(f, x),
    "spsa 0.01": lambda f, x: ours(f, x, name="spsa"),
    "spsa 0.1": lambda f, x: ours(f, x, name="spsa", learning_rate=0.1),
    "plain spsa 0.001": lambda f, x: plain_spsa(f, x, 0.001),
    "plain spsa 0.01": lambda f, x: plain_spsa(f, x, 0.01),
    "plain spsa 0.1": lambda f, x: plain_spsa(f, x, 0.1),
    "one-sided spsa 0.01": lambda f, x: plain_spsa(f, x, 0.01, one_sided=True),
}


def trace(method, ansatz, hamiltonian, cluster):
    energies = []

    def function(point):
        found = qshard.evaluate(ansatz.circuit, hamiltonian, point, gradient=True, cluster=cluster)
        energies.append(found.energy)
        return found.energy, found.gradient

    method(function, ansatz.params)
    return np.minimum.accumulate(energies)


def main():
    cases = ("h2o", "uccsd"), ("lih", "kupccgsd"), ("h2o", "lucj"), ("lih", "givens")
    with qshard.Connection() as cluster:
        for name, kind in cases:
            molecule = qshard.bundled_molecule(name)
            ansatz, exact = qshard.build_ansatz(kind, molecule), chemistry.exact_energy(molecule)
            hamiltonian = chemistry.jordan_wigner(molecule)
            print(f"{name}, {kind}, {len(ansatz.params)} parameters")
            for label, method in METHODS.items():
                errors = 1000 * (trace(method, ansatz, hamiltonian, cluster) - exact)
                shown = "".join(f"{errors[:count][-1]:10.4f}" for count in (1, 5, 30, 200, BUDGET))
                print(f"  {label:24}{shown}  ({len(errors)} evaluations)", flush=True)


if __name__ == "__main__":
    main()
