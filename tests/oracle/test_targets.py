"""Every command returns the state that was asked for, and its figures are those of that state."""

from types import SimpleNamespace

import numpy as np
from numpy.testing import assert_allclose
from pyscf import fci

import qshard
from qshard.adapters.pyscf import FciSolver
from tests.oracle.dense_states import MARGIN, momentum_of
from tests.oracle.target_problems import dense_space, drawn, loaded, user_s_cas

SEEDS = range(60)


def near(found, wanted, limit):
    assert_allclose(found, wanted, atol=limit, rtol=0)


def check_wanted(case, space, states, limit):
    """The states are the target's lowest. Those of one level may be any that are orthogonal."""
    vectors = np.reshape(states, (case.count, -1))
    energies, _, spins = np.transpose([*map(space.moments, vectors)])
    near(vectors @ vectors.T, np.eye(case.count), 1e-8)
    near(vectors[:, ~space.has_irrep(case.irrep)], 0, 1e-8)
    if case.multiplicity:
        near(spins, (case.multiplicity**2 - 1) / 4, 0.005 * (case.multiplicity + 1))
    if (momentum := momentum_of(case.mole, case.irrep)) is not None:
        near(np.diag(vectors @ space.momentum @ vectors.T), momentum**2, MARGIN)
    near(energies, space.levels(case.multiplicity, case.irrep)[0][: case.count], limit)


def read_states(case, run, count, where):
    """Read a run's states, and compare their analyses with the oracle's."""
    states = [qshard.ci_matrix(run=run, state=k, **where) for k in range(count)]
    analyses = [qshard.analyze(run=run, state=k, variance=True, **where) for k in range(count)]
    space = dense_space(case, analyses[0].orbital_basis)
    for state, analysis in zip(states, analyses, strict=True):
        energy, residual, spin = space.moments(state)
        near(analysis.energy, energy, 1e-10 * case.unit)
        near(analysis.variance, residual**2, 1e-10 * case.unit**2)
        near(analysis.sector.spin_squared, spin, 1e-10)
        if case.mole:
            near(analysis.dipole_au, space.dipole(state), 1e-9)
    return space, states


def ask_exact(case, molecule, run, where):
    choices = {name: getattr(case, name) for name in ("steps", "tolerance", "vectors")}
    found = qshard.exact(molecule, run=run, states=case.count, **choices, **where)
    if not found.converged:
        assert case.steps
        if case.count == 1:  # More may be in other orbitals, which only a finished run shows.
            lowest = dense_space(case, molecule.orbital_basis).levels(case.multiplicity, case.irrep)
            assert all(energy > lowest[0][0] - 1e-8 * case.unit for energy in found.energies)
        return
    space, states = read_states(case, run, case.count, where)
    energies, residuals, spins = np.transpose([*map(space.moments, states)])
    near(found.energies, energies, 1e-10 * case.unit)
    if case.vectors != 2 or case.multiplicity:  # Otherwise the state was made only afterwards.
        near(found.residuals, residuals, 1e-9 * case.unit)
        near([spin * (spin + 1) for spin in found.spins], spins, 0.01)
    check_wanted(case, space, states, 1000 * case.tolerance if case.tolerance else 1e-8 * case.unit)


def ask_solve(case, molecule, run, where):
    options = {"ansatz": "adapt", "steps": case.steps or 300, **where}
    if case.command == "sweep":
        (point,) = qshard.sweep({"only": molecule}, run=run, **options)
        run = run / "only"
    relaxes = case.command == "relax"
    found = qshard.solve(molecule, run=run, states=case.count, optimize_orbitals=relaxes, **options)
    if case.command == "sweep":
        assert (point.energy, point.converged) == (found.energy, found.converged)
    space, states = read_states(case, run, case.count, where)
    energies, residuals, spins = np.transpose([*map(space.moments, states)])
    near(found.energies, energies, 1e-10 * case.unit)
    near(found.variances, residuals**2, 1e-10 * case.unit**2)
    near(found.spins_squared, spins, 1e-10)
    levels, intruder = space.levels(case.multiplicity, case.irrep)
    if found.exact_energies is None:
        assert relaxes and intruder < levels[case.count - 1] and not found.converged
        return
    near(found.exact_energies, levels[: case.count], 1e-8 * case.unit)
    near(found.error, energies[0] - levels[0], 1e-8 * case.unit)
    if found.converged:
        check_wanted(case, space, states, 1.6e-3 * min(1, 50 * case.unit))
    elif found.status.converged and abs(energies - found.exact_energies).max() < 1e-7 * case.unit:
        assert case.multiplicity, found.doubt


def ask_solver(case):
    with FciSolver(steps=300) as solver:
        solver.nroots = case.count
        if case.multiplicity:
            solver = fci.addons.fix_spin_(solver, ss=(case.multiplicity**2 - 1) / 4)
        if case.mole:
            solver.wfnsym, case.cas.fcisolver = case.irrep, solver
            energies, _, states, *_ = case.cas.kernel()
        else:
            energies, states = solver.kernel(*case.integrals, case.space[1], case.electrons)
    space, states = dense_space(case, case.basis), np.array(states).reshape(case.count, -1)
    near(energies, [space.moments(state)[0] for state in states], 1e-9 * case.unit)
    if solver.converged:
        check_wanted(case, space, states, 1.1e-5 * min(1, 50 * case.unit))
    else:
        levels, intruder = space.levels(case.multiplicity, case.irrep)
        spins = [
            space.moments(state)[2] - ((case.multiplicity or 1) ** 2 - 1) / 4 for state in states
        ]
        is_pure = intruder > np.max(energies) + 1e-3 and (
            max(spins) < 1e-3 or not case.multiplicity
        )
        assert not is_pure or abs(energies - levels[: case.count]).max() > 1e-7 * min(case.unit, 1)


def expects_refusal(case, message):
    """Too few states are refused, two cut pi shells, and an Lz that these orbitals cannot hold."""
    if "degenerate orbitals" in message:
        cas = case.cas
        gaps = np.diff(cas._scf.mo_energy)[[cas.ncore - 1, cas.ncore + cas.ncas - 1]]
        return case.source != "cas" and max(abs(gaps)) < 1e-6
    space = dense_space(case, case.basis)
    levels, intruder = space.levels(case.multiplicity, case.irrep)
    if "active space has" in message:
        return len(levels) < case.count
    if momentum_of(case.mole, case.irrep) is None:
        return False
    highest = levels[case.count - 1] if len(levels) >= case.count else np.inf
    if "penalty on Lz" in message:
        return case.command == "relax" and intruder < highest + 0.15
    are_the_user_s = case.command == "solver" or case.source not in ("geometry", "mole")
    cannot_be_averaged = are_the_user_s or space.lacking.max() > MARGIN
    is_in_the_way = intruder < highest + 1e-8
    names_cause = "not cylindrical" in message or "do not have the symmetry" in message
    return names_cause and cannot_be_averaged and is_in_the_way and not space.keeps_momentum(1e-11)


def test_the_state_is_the_wanted_one(seed, tmp_path, cluster):
    case, where = drawn(seed), {"cluster": cluster, "threads": 1}
    case.basis = None
    print(case)
    if case.mole:
        case.cas = cas = user_s_cas(case)
        case.basis = SimpleNamespace(
            mo_coeff=cas.mo_coeff[:, : cas.ncore + cas.ncas], ncore=cas.ncore
        )
    try:
        if case.command == "solver":
            return ask_solver(case)
        molecule = loaded(case, tmp_path)
        case.basis = molecule.orbital_basis
        (ask_exact if case.command == "exact" else ask_solve)(
            case, molecule, tmp_path / "run", where
        )
    except qshard.InputError as refusal:
        if not expects_refusal(case, str(refusal)):
            raise
    return None
