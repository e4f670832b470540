"""The worst root's error after 60 steps, for each variant of starts, pool and penalty.

python journal/several-states/variants.py CASE, from the repository's root with PYTHONPATH=.
"""

import sys

import numpy as np
from msgspec.structs import replace

import qshard
from benchmarks.several_states import CASES, exact_energies
from qshard.api.lowest_state import StateSearch
from qshard.api.several_states import aim_at_several, with_starts
from qshard.api.subspace import diagonalised
from qshard.chemistry import Ansatz, jordan_wigner
from qshard.chemistry.states.configurations import StartVectors
from qshard.chemistry.states.guesses import lowest_guesses
from qshard.model.problem import Problem
from qshard.rank.pool_model import PoolModel

options = CASES[sys.argv[1]]._asdict()
count = options.pop("states")
molecule = qshard.load_molecule(options.pop("atoms"), basis="6-31g", **options)
aim, exact = (
    aim_at_several(molecule, count, "adapt", "interleaved"),
    exact_energies(molecule, count),
)
hamiltonian = jordan_wigner(molecule)


def heavy_parts(least):
    """Each guess's configurations with at least this weight, orthogonalised."""
    guesses = lowest_guesses(aim.system, count, "interleaved")[:count]
    states = np.unique(np.concatenate([guess.states for guess in guesses]))
    up, down = states & 0x5555555555, states >> 1 & 0x5555555555
    which = np.unique((up & down) << 1 | up ^ down, return_inverse=True)[1]
    span = np.zeros((count, len(states)))
    for row, guess in zip(span, guesses, strict=True):
        row[states.searchsorted(guess.states)] = guess.amplitudes
        weights = np.bincount(which, row**2)
        row *= (weights >= min(least, weights.max()))[which]
    used = np.flatnonzero(abs(span).max(axis=0) > 1e-12)
    used = used[np.argsort(-abs(span[0, used]))]
    left, _, right = np.linalg.svd(span[:, used], full_matrices=False)
    return StartVectors(tuple(states[used].tolist()), tuple(map(tuple, (left @ right).tolist())))


def worst_error(starts=aim.state.starts, paired=True, penalties=aim.penalties):
    settings = qshard.AnsatzSettings("adapt")
    search = StateSearch(settings, 60, 0.0, qshard.Connection(), {}, True, 1.0, starts)
    cold = settings.build(aim.system)
    problem, params = with_starts(Problem(cold.circuit), cold.params, starts)
    objective = hamiltonian + penalties.operator(molecule, "interleaved")
    pool = qshard.build_pool("fermionic", aim.for_pool, paired=paired)
    found = search.trained(objective, Ansatz(problem.circuit, params), 60, pool)
    energy = search.energy_function(hamiltonian, found.circuit)
    means = diagonalised(lambda point: np.array([energy(point)]), found.params, starts).means
    return f"{1000 * abs(means[0] - exact).max():.2f} ({len(found.params)})"


row = {
    "chosen": worst_error(),
    "over 0.1": worst_error(heavy_parts(0.1)),
    "over 0.01": worst_error(heavy_parts(0.01)),
    "unpaired": worst_error(paired=False),
    "no penalty": worst_error(penalties=replace(aim.penalties, spin_squared=0.0)),
    "penalty 1": worst_error(penalties=replace(aim.penalties, spin_squared=1.0)),
}
usual = PoolModel.__init__
PoolModel.__init__ = lambda self, adaptation, largest, excess=0: usual(self, adaptation, largest)
row["one energy in the curvatures"] = worst_error()
print(sys.argv[1], aim.penalties.spin_squared, row)
