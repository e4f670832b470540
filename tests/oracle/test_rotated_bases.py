"""Seeded molecules that are large enough for rotated bases have PySCF's answers."""

from dataclasses import dataclass
from itertools import product

import numpy as np
from pyscf.fci import direct_uhf

import qshard
from qshard.chemistry import Molecule, jordan_wigner
from qshard.compiler.planner import make_plan
from qshard.model.problem import Problem
from tests.oracle.molecular_problems import MolecularProblem
from tests.oracle.problems import Dice
from tests.support.rotating import is_rotated

SEEDS = range(6)
KINDS = "restricted", "unrestricted", "some zeros", "graded", "tiny", "huge"
ORBITALS = 12


@dataclass
class UnrestrictedProblem(MolecularProblem):
    def hamiltonian_times(self, matrix):
        if np.iscomplexobj(matrix):
            return self.hamiltonian_times(matrix.real) + 1j * self.hamiltonian_times(matrix.imag)
        sector = ORBITALS, self.electrons
        absorbed = direct_uhf.absorb_h1e(self.one_body, self.two_body, *sector, 0.5)
        return np.array(direct_uhf.contract_2e(absorbed, matrix.copy(), *sector))


def drawn_integrals(dice, kind):
    one = dice.rng.normal(size=(2, *[ORBITALS] * 2)) / 4
    two = dice.rng.normal(size=(3, *[ORBITALS] * 4)) / 100
    if kind == "graded":
        two *= 10 * 10.0 ** -dice.rng.integers(100, size=two.shape)
    one = one + one.swapaxes(1, 2)
    for first in 1, 3:
        two = two + two.swapaxes(first, first + 1)
    two[::2] = two[::2] + two[::2].transpose(0, 3, 4, 1, 2)
    if kind == "restricted":
        one[:], two[:] = one[0], two[0]
    if kind == "some zeros":
        p, q = dice.some(range(ORBITALS), 2)
        one[0] = two[dice.pick([0, 2])] = two[1, p, q] = two[1, q, p] = 0.0
    unit = {"tiny": 4.4e-18, "huge": 2.2e5}.get(kind, 1.0)
    return unit * one, unit * two, unit


def drawn_gates(dice):
    """Enough singles to fill the sector, and some doubles and phases that entangle the spins."""
    orbitals, gates = range(ORBITALS), []
    for _, spin in product(range(20), (0, 1)):
        gates.append(("fermionic_single", [(p, spin) for p in dice.some(orbitals, 2)]))
    for name in ["fermionic_double"] * 4 + ["cp"] * dice.pick([0, 0, 3]):
        (p, r), (q, s) = dice.some(orbitals, 2), dice.some(orbitals, 2)
        modes = [(p, 0), (q, 1), (r, 0), (s, 1)]
        gates.insert(dice.pick(range(20, 40)), (name, modes[: 2 if name == "cp" else 4]))
    return gates


def test_a_seeded_dense_molecule_has_pyscf_s_answers(seed, cluster):
    dice, kind = Dice(seed), KINDS[seed % len(KINDS)]
    (one, two, unit), gates = drawn_integrals(dice, kind), drawn_gates(dice)
    electrons = dice.pick([(5, 4), (4, 5), (8, 7), (7, 4), (4, 6)])
    occupied = [dice.some(range(ORBITALS), count) for count in electrons]
    order, params = dice.pick(["interleaved", "blocked"]), dice.rng.uniform(1, 2, len(gates))
    labels = np.zeros(ORBITALS, int)
    problem = UnrestrictedProblem(dice, labels, 0.0, one, two, occupied, order, gates, params)
    circuit = problem.circuit()
    operator = jordan_wigner(Molecule.from_integrals(0.0, one, two, electrons), order)
    options = {"ranks": dice.pick([1, 1, 2, 3, 4]), "storage": "sector"}
    plan = make_plan(Problem(circuit, operator), **options)
    assert is_rotated(plan) == (kind != "huge"), "only huge integrals exceed the budget"

    options |= {"threads": dice.pick([1, 2]), "cluster": cluster}
    energy, gradient = problem.energy_and_gradient(params)
    lam = problem.hamiltonian_times(problem.state(params)) / unit
    trained = qshard.evaluate(circuit, operator, params, gradient=True, **options)
    analysed = qshard.analyze(
        circuit, operator, params, variance=True, observables=[operator] * 2, **options
    )
    assert trained.retries == analysed.retries == 0
    found = [trained.energy, *analysed.observables, *trained.gradient, analysed.variance / unit]
    wanted = [energy] * 3 + [*gradient, unit * np.vdot(lam, lam).real - energy**2 / unit]
    np.testing.assert_allclose(found, wanted, rtol=0, atol=1e-10 * unit)
