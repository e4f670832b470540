"""Adam follows its formulas from a Hartree-Fock state, whose singles have tiny derivatives."""

import itertools

import numpy as np
import pytest
from pyscf import ao2mo, gto, scf

import qshard
from qshard import codec
from qshard.arithmetic.plan import Plan
from qshard.chemistry import jordan_wigner
from qshard.compiler.recent import recent_results
from qshard.model import reference
from qshard.model.problem import Problem
from qshard.optimizers.first_gradient import first_gradient
from qshard.optimizers.noise import refined
from tests.compat.runs import stored_object
from tests.support.rotating import force_rotated_sectors, is_rotated
from tests.support.searches import random_operator

ATOMS, STEPS = 6, 12
HOPS = list(itertools.product(range(3), range(3, 6)))


def hydrogen_chain(slope):
    """Make a chain whose singles have this derivative, or 0 if they break its inversion."""
    atoms = [("H", (0, 0, k)) for k in range(ATOMS)]
    field = scf.RHF(gto.M(atom=atoms, basis="sto-3g", verbose=0)).run()
    is_odd = np.indices((ATOMS, ATOMS)).sum(axis=0) % 2 == 1
    one = field.mo_coeff.T @ field.get_hcore() @ field.mo_coeff
    two = ao2mo.restore(1, ao2mo.restore(8, ao2mo.full(field.mol, field.mo_coeff), ATOMS), ATOMS)
    two *= is_odd[:, :, None, None] == is_odd
    mean = 2 * np.einsum("pqii", two[:, :, :3, :3]) - np.einsum("piiq", two[:, :3, :3])
    one[:3, 3:] = slope - mean[:3, 3:]
    one = (np.triu(one) + np.triu(one, 1).T) * ~is_odd
    return qshard.Molecule.from_integrals(field.energy_nuc(), one, two, (3, 3))


def pairs_and_singles():
    builder, breaks = qshard.CircuitBuilder(2 * ATOMS), []
    for qubit in range(ATOMS):
        builder.x(qubit)
    for old, new in HOPS:
        builder.fermionic_double(builder.parameter(), 2 * new, 2 * new + 1, 2 * old, 2 * old + 1)
    for (old, new), spin in itertools.product(HOPS, (0, 1)):
        builder.fermionic_single(builder.parameter(), 2 * new + spin, 2 * old + spin)
        breaks.append((old + new) % 2 == 1)
    return builder.build(), np.array([False] * len(HOPS) + breaks)


@pytest.fixture
def rotated_bases(monkeypatch):
    force_rotated_sectors(monkeypatch)
    yield
    recent_results.cache_clear()


@pytest.mark.parametrize(("slope", "ranks"), [(2e-9, 1), (2e-9, 2), (2e-14, 1)])
def test_adam_follows_its_formulas_from_hartree_fock(slope, ranks, tmp_path, rotated_bases):
    (circuit, breaks), molecule, run = pairs_and_singles(), hydrogen_chain(slope), tmp_path / "run"
    steps, operator = [], jordan_wigner(molecule)
    done = qshard.train(
        circuit, molecule, run=run, steps=STEPS, ranks=ranks, storage="sector", on_step=steps.append
    )
    assert is_rotated(codec.decode(codec.encode(stored_object(run, "plan")), Plan))
    point, mean, square, move = np.zeros((4, len(breaks)))
    for number, step in zip(range(1, STEPS + 1), steps, strict=True):
        point = point - 0.01 * move
        energy, gradient = reference.energy_and_gradient(circuit, operator, point)
        if number == 1:  # Adam would magnify the reference's own rounding too.
            singles = gradient[len(HOPS) :]
            singles[:] = slope * np.sign(singles)
        assert abs(step.energy - energy) < 1e-10
        mean, square = 0.9 * mean + 0.1 * gradient, 0.999 * square + 0.001 * gradient**2
        move = mean / (1 - 0.9**number) / (np.sqrt(square / (1 - 0.999**number)) + 1e-8)
    np.testing.assert_allclose(done.params, point, rtol=0, atol=1e-10)
    assert not np.array(done.params)[breaks].any()


def rotations(last=lambda builder: builder):
    builder = qshard.CircuitBuilder(4)
    a, b, c, d = (builder.parameter() for _ in range(4))
    builder.x(0).x(3).swap(0, 1).ry(2 * a - b, 0).rx(b, 1).rz(c, 2).crx(c, 1, 2).cry(d, 0, 3)
    return last(builder.fermionic_single(d + a, 0, 3).fermionic_double(-d, 0, 2, 1, 3)).build()


def test_it_is_the_gradient_of_any_rotations_by_zero():
    circuit, operator = rotations(), random_operator(4, "XYZ", terms=200)
    wanted = reference.gradient(circuit, operator, np.zeros(4))
    assert abs(wanted).min() > 1e-3
    found = first_gradient(Problem(circuit, operator), np.zeros(4))
    np.testing.assert_allclose(found, wanted, rtol=0, atol=1e-13)


@pytest.mark.parametrize("last", [lambda builder: builder.h(2), lambda builder: builder.ry(0.1, 2)])
def test_there_is_none_for_a_superposition(last):
    assert first_gradient(Problem(rotations(last), random_operator(4, "XYZ")), np.zeros(4)) is None


def test_it_never_overrules_a_measured_derivative():
    gradient, _ = refined(np.array([0.5, 1e-9]), np.array([0.6, 1e-9 + 1e-15]), 1.0, 1.0)
    assert gradient.tolist() == [0.5, 1e-9 + 1e-15]
