import hashlib
import platform

import numpy as np
import pytest
from msgspec.structs import replace

from qshard.arithmetic.operations import Rotation, Sign, Unitary
from qshard.arithmetic.sector_gates import PhasedRotation, SectorShearPass
from qshard.compiler.sector.gates import plan_gates
from qshard.kernels.registers import WIDE
from qshard.placement.dealing import split
from qshard.state.layout import mask_of, members_of
from tests.support.instruction_sets import output_with_avx2
from tests.support.sector_gates import circuit_and_shape, use_shears
from tests.support.sectors import random_sector_state
from tests.sweeps.sector.test_gates import CASES, both_sweeps, check_sweeps

SHEARED = "interleaved", "blocked open shell", "dilute", "larger total count", "free qubits"


def drawn(case, kind, seed=0, gates=120, labels=()):
    """Givens rotations on any two qubits of a side, with signs from any qubits, and diagonals.

    The kinds are "real", "real turns" among complex phases, "imaginary" and "phased".
    """
    rng = np.random.default_rng([seed, *case.encode(), *kind.encode()])
    qubits, charges, ones = CASES[case]
    chosen = (rng.permutation(members_of(mask))[:n] for mask, n in zip(charges, ones, strict=True))
    initial, real = mask_of(np.concatenate(list(chosen)).tolist()), kind == "real"
    _, shape = circuit_and_shape(qubits, [], initial, charges, real)
    sector = replace(shape.sector, labels=labels)
    shape = replace(shape, sector=replace(sector, irrep=sector.label_of(initial)))
    sides = [members_of(side.axes & mask) for side in shape.sides for mask in charges]
    sides, operations = [side for side in sides if len(side) > 1], []
    while (number := len(operations)) < gates:
        a, b = rng.permutation(sides[number // 20 % len(sides)])[:2].tolist()
        x, z, choice = 1 << a | 1 << b, int(rng.integers(1 << qubits)), rng.random()
        if sector.label_of(x):
            continue
        if choice < 0.04:
            operations.append(Sign(mask_of(rng.choice(qubits, 3).tolist())))
        elif choice < 0.08:
            matrix, (cos, sin) = np.eye(4, dtype=complex), (0.6, -0.8)[:: rng.choice([1, -1])]
            matrix[1:3, 1:3] = [[cos, sin], [-sin, cos]]
            operations.append(Unitary((a, b), matrix))
        elif choice < 0.16 and not real:
            operations.append(Rotation(0, z | x | 1, ((1 << a, 1),), number))
        elif choice < 0.45 and kind == "phased":
            operations.append(Rotation(0, 1 << a, (), number))
        else:
            is_real = kind in ("real", "real turns") or choice < 0.7
            z = z & ~x | (1 << a if is_real else 0)
            operations.append(Rotation(x, z, ((x, 1),), number))
    circuit, _ = circuit_and_shape(qubits, operations, initial, charges, real)
    return rng, circuit, shape, rng.uniform(-7, 7, gates), random_sector_state(rng, shape)


def sheared_rotations(circuit, shape):
    passes = plan_gates(circuit, shape, None).adjoint
    return [turn for own in passes if isinstance(own, SectorShearPass) for turn in own.rotations]


@pytest.mark.parametrize("kind", ["real", "real turns", "imaginary", "phased"])
@pytest.mark.parametrize("case", SHEARED)
def test_shears_equal_the_reference_with_the_same_bits_on_any_placement(case, kind, monkeypatch):
    use_shears(monkeypatch)
    rng, circuit, shape, angles, lam = drawn(case, kind)
    shape = split(shape, kind == "phased", 0)
    turns = sheared_rotations(circuit, shape)
    assert len(turns) > 50
    assert any(isinstance(turn, PhasedRotation) for turn in turns) == (kind == "phased")
    check_sweeps(rng, circuit, shape, angles, lam, 0, monkeypatch)


@pytest.mark.parametrize("kind", ["real", "phased"])
def test_shears_on_one_irrep_do_so_too(kind, monkeypatch):
    use_shears(monkeypatch)
    labels = (0, 1, 1, 0, 2, 2, 0, 0, 1, 1, 0, 3, 3, 0)
    rng, circuit, shape, angles, lam = drawn("blocked open shell", kind, labels=labels)
    assert len(sheared_rotations(circuit, shape)) > 50
    check_sweeps(rng, circuit, shape, angles, lam, 0, monkeypatch)


@pytest.mark.parametrize("kind", ["real", "phased"])
def test_no_angle_divides_by_a_small_number(kind, monkeypatch):
    use_shears(monkeypatch)
    rng, circuit, shape, angles, lam = drawn("interleaved", kind, 1)
    angles = np.pi / 2 * rng.integers(-4, 5, len(angles)) + rng.choice([0, 1e-9], len(angles))
    check_sweeps(rng, circuit, shape, angles, lam, 0, monkeypatch)


def test_scales_stay_finite_in_a_pass_whose_rotations_all_shrink_the_same_one(monkeypatch):
    use_shears(monkeypatch)
    rng, _, shape, _, lam = drawn("interleaved", "real")
    operations = [Rotation(0b101, 1, ((0b101, 1),), number) for number in range(1100)]
    circuit, _ = circuit_and_shape(12, operations, 0b1111000011, CASES["interleaved"][1], True)
    (whole,) = plan_gates(circuit, shape, None).forward
    assert isinstance(whole, SectorShearPass)
    check_sweeps(rng, circuit, shape, np.full(1100, 1.5707), lam, 0, monkeypatch)


def fingerprint(monkeypatch):
    use_shears(monkeypatch)
    digest = hashlib.sha256()
    for kind in "real", "real turns", "phased":
        rng, circuit, shape, angles, lam = drawn("interleaved", kind)
        assert sheared_rotations(circuit, shape)
        psi, *_, sums = both_sweeps(
            plan_gates(circuit, shape, None), circuit, shape, angles, lam, rng
        )
        digest.update(psi.tobytes() + sums.tobytes())
    return digest.hexdigest()


@pytest.mark.skipif(platform.machine() != "x86_64", reason="AVX2 is an x86 instruction set")
def test_avx2_gives_the_same_bits(monkeypatch):
    found = output_with_avx2("tests.sweeps.sector.test_shears")
    assert found == ["False", fingerprint(monkeypatch)]


if __name__ == "__main__":
    print(WIDE, fingerprint(pytest.MonkeyPatch()))
